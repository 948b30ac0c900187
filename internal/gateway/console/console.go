// Package console serves the web console's static files.
//
// The files hold no data and need no signature. The page calls the JSON API with requests that it
// signs itself. It builds all elements with textContent, and the Content-Security-Policy forbids
// inline scripts, HTML sinks and other origins, so users' text cannot become markup.
package console

import (
	"embed"
	"io/fs"
	"net/http"
	"strings"
)

// Path is the console's URL without the final slash. No bucket name starts with an underscore.
const Path = "/_mobula/console"

const securityPolicy = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self'; " +
	"base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'"

//go:embed assets
var assets embed.FS

// HasPath reports whether path belongs to the console.
func HasPath(path string) bool { return path == Path || strings.HasPrefix(path, Path+"/") }

// NewHandler returns the handler of the paths that HasPath accepts.
func NewHandler() http.Handler {
	files, _ := fs.Sub(assets, "assets") // It fails only for an invalid name.
	server := http.StripPrefix(Path, http.FileServerFS(files))
	return http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		if request.URL.Path == Path {
			http.Redirect(response, request, Path+"/", http.StatusFound)
			return
		}
		header := response.Header()
		header.Set("Content-Security-Policy", securityPolicy)
		header.Set("X-Content-Type-Options", "nosniff")
		header.Set("Cache-Control", "no-cache")
		server.ServeHTTP(response, request)
	})
}
