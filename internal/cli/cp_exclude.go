package cli

import (
	"slices"
	"strings"

	"github.com/bmatcuk/doublestar/v4"
	"github.com/spf13/cobra"
)

func (o *copyOptions) addExcludeFlag(command *cobra.Command) {
	command.Flags().StringArrayVar(&o.exclusions, "exclude", nil,
		"skip the files and directories that match `GLOB`: a name at any depth, or with a / a path below SRC; may repeat")
}

func (o *copyOptions) validateExclusions() error {
	for _, pattern := range o.exclusions {
		if !o.recursive {
			return usageErrorf("--exclude needs -r")
		}
		if pattern == "" || isURL(pattern) || !doublestar.ValidatePattern(pattern) {
			return usageErrorf("--exclude is %q; expected a glob such as '*.tmp' or 'logs/**'", pattern)
		}
	}
	return nil
}

// isExcluded reports whether a pattern matches relativePath or one of its directories. A directory's path ends in a slash.
func (o *copyOptions) isExcluded(relativePath string) bool {
	return slices.ContainsFunc(o.exclusions, func(pattern string) bool {
		pattern, isDirectoryOnly := strings.CutSuffix(pattern, "/")
		if !strings.Contains(pattern, "/") {
			pattern = "**/" + pattern
		}
		pattern = strings.TrimPrefix(strings.TrimPrefix(pattern, "./"), "/")
		for index := range len(relativePath) {
			if relativePath[index] == '/' && doublestar.MatchUnvalidated(pattern, relativePath[:index]) {
				return true
			}
		}
		return !isDirectoryOnly && doublestar.MatchUnvalidated(pattern, relativePath)
	})
}
