package filter

import (
	"path"
	"slices"
	"strings"
)

// ComputeBasename returns what basename prints, or nil unless arguments are NAME and at most a SUFFIX. The program
// reads no input, and its arguments differ in each task, so it is no Filter.
func ComputeBasename(arguments []string) []byte {
	isOption := func(argument string) bool { return strings.HasPrefix(argument, "-") }
	if len(arguments) == 0 || len(arguments) > 2 || slices.ContainsFunc(arguments, isOption) {
		return nil
	}
	name := arguments[0]
	if name != "" {
		name = path.Base(name)
	}
	if len(arguments) == 2 && name != arguments[1] {
		name = strings.TrimSuffix(name, arguments[1])
	}
	return append([]byte(name), '\n')
}
