package auth

import (
	"net/http"
	"net/url"
	"strings"
)

// maxQueryParameters bounds the work that an unauthenticated query string can cause.
const maxQueryParameters = 128

// Parameter is one decoded query parameter.
type Parameter struct{ Name, Value string }

// Query is a decoded query string. Names are unique, so the signed and the interpreted values cannot differ.
type Query []Parameter

// ParseQuery appends the parameters of rawQuery to query. Unlike url.ParseQuery it accepts semicolons.
func ParseQuery(query Query, rawQuery string) (Query, error) {
	for field := range strings.SplitSeq(rawQuery, "&") {
		if field == "" {
			continue
		}
		if len(query) == maxQueryParameters {
			return nil, Errorf(http.StatusBadRequest, "InvalidArgument", "the query has more than %d parameters", maxQueryParameters)
		}
		rawName, rawValue, _ := strings.Cut(field, "=")
		name, nameErr := url.QueryUnescape(rawName)
		value, valueErr := url.QueryUnescape(rawValue)
		if nameErr != nil || valueErr != nil {
			return nil, Errorf(http.StatusBadRequest, "InvalidURI", "query parameter %q has invalid percent-encoding", rawName)
		}
		if query.Has(name) {
			return nil, Errorf(http.StatusBadRequest, "InvalidArgument", "query parameter %q is repeated", name)
		}
		query = append(query, Parameter{name, value})
	}
	return query, nil
}

// Lookup returns the value of the parameter name, and whether it is present.
func (q Query) Lookup(name string) (string, bool) {
	for _, parameter := range q {
		if parameter.Name == name {
			return parameter.Value, true
		}
	}
	return "", false
}

// Get returns the value of the parameter name, or "".
func (q Query) Get(name string) string {
	value, _ := q.Lookup(name)
	return value
}

// Has reports whether the parameter name is present.
func (q Query) Has(name string) bool {
	_, present := q.Lookup(name)
	return present
}

// IsPresigned reports whether the query carries a Signature Version 4.
func (q Query) IsPresigned() bool { return q.Has("X-Amz-Algorithm") }

var unreservedBytes = func() (table [256]bool) {
	for _, character := range "ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789-_.~" {
		table[character] = true
	}
	return table
}()

// AppendEscapedPath appends path with every byte percent-encoded, except RFC 3986's unreserved ones and "/".
func AppendEscapedPath(buffer []byte, path string) []byte { return appendEscaped(buffer, path, true) }

func appendEscaped(buffer []byte, text string, keepSlash bool) []byte {
	const digits = "0123456789ABCDEF"
	start := 0
	for index := range len(text) {
		if character := text[index]; !unreservedBytes[character] && (character != '/' || !keepSlash) {
			buffer = append(buffer, text[start:index]...)
			buffer = append(buffer, '%', digits[character>>4], digits[character&15])
			start = index + 1
		}
	}
	return append(buffer, text[start:]...)
}

// GetHeader is header.Get for a name that is already in canonical form.
func GetHeader(header http.Header, canonicalName string) string {
	if values := header[canonicalName]; len(values) > 0 {
		return values[0]
	}
	return ""
}
