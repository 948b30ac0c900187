// Package version identifies the running build.
package version

import (
	"cmp"
	"runtime"
	"runtime/debug"
)

// release is set by scripts/release through the linker.
var release string

// Build describes the executable.
type Build struct {
	Version string `json:"version"`
	// Commit is empty for a build outside a Git checkout.
	Commit    string `json:"commit,omitempty"`
	GoVersion string `json:"go_version"`
	Platform  string `json:"platform"`
}

// GetBuild returns the release version, or else the module version that the Go toolchain recorded.
func GetBuild() Build {
	build := Build{Version: release, GoVersion: runtime.Version(), Platform: runtime.GOOS + "/" + runtime.GOARCH}
	if info, ok := debug.ReadBuildInfo(); ok {
		build.Version = cmp.Or(release, info.Main.Version)
		for _, setting := range info.Settings {
			if setting.Key == "vcs.revision" {
				build.Commit = setting.Value
			}
		}
	}
	return build
}
