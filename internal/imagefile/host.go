package imagefile

import (
	"path"
	"slices"
	"strings"
)

// HostPatterns match the programs that tasks see of a node, and the configuration without which they do not start.
var HostPatterns = []string{
	"/usr", "/bin", "/sbin", "/lib", "/lib32", "/lib64",
	"/etc/alternatives", "/etc/ld.so.cache", "/etc/os-release",
	"/etc/R", "/etc/fonts", "/etc/java*", "/etc/perl", "/etc/python3*", "/etc/matplotlibrc",
}

// DefaultPathMarker stands for the sandbox's own PATH in that of an image.
const DefaultPathMarker = "$PATH"

// IsHostPath reports whether HostPatterns match the clean absolute path name or one of its ancestors.
func IsHostPath(name string) bool {
	for ; strings.Trim(name, "/.") != ""; name = path.Dir(name) {
		if slices.ContainsFunc(HostPatterns, func(pattern string) bool {
			isMatch, _ := path.Match(pattern, name) // The patterns are valid.
			return isMatch
		}) {
			return true
		}
	}
	return false
}
