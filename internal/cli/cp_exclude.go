package cli

import (
	"os"
	"path/filepath"
	"strings"

	"github.com/spf13/cobra"

	"github.com/mobula-store/mobula/internal/glob"
)

func (o *copyOptions) addExcludeFlag(command *cobra.Command) {
	command.Flags().StringArrayVar(&o.excludedPatterns, "exclude", nil,
		"skip the files and directories that match `GLOB`: a name at any depth, or with a / a path below SRC; may repeat")
}

func (o *copyOptions) parseExclusions() error {
	for _, pattern := range o.excludedPatterns {
		if !o.recursive {
			return usageErrorf("--exclude needs -r")
		}
		if pattern == "" || isURL(pattern) || strings.HasPrefix(pattern, "../") || strings.HasPrefix(pattern, "~/") {
			return usageErrorf("--exclude is %q; expected a glob below SRC, such as '*.tmp' or 'logs/**'", pattern)
		}
		exclusions, err := glob.ParseExclusions(pattern)
		if err != nil {
			return usageErrorf("--exclude is %q: %v", pattern, err)
		}
		o.exclusions = append(o.exclusions, exclusions...)
	}
	return nil
}

// rejectRootedExclusions fails for a pattern that starts with the path of an argument, unless an argument has a
// subdirectory of that path. Such a pattern matches nothing, so the files that it names would be replaced or deleted.
func (c *copier) rejectRootedExclusions() error {
	for _, argument := range c.arguments {
		for _, root := range listRootPaths(argument) {
			root = strings.Trim(root, "/") + "/"
			if !c.exclusions.SelectsPartOf(root) {
				continue
			}
			if exists, err := c.hasSubdirectory(root); err != nil {
				return err
			} else if !exists {
				return usageErrorf("an --exclude starts with %q, the path of %s, and so matches nothing; write it relative to that directory", root, argument)
			}
		}
	}
	return nil
}

// listRootPaths returns the paths by which a user may refer to argument.
func listRootPaths(argument string) []string {
	if name, err := parseURL(argument); err == nil {
		return []string{name.key, name.bucket + "/" + name.key}
	}
	// A path that cannot be determined is empty, and starts no pattern.
	workingDirectory, _ := os.Getwd()
	absolutePath, _ := filepath.Abs(argument)
	relativePath, _ := filepath.Rel(workingDirectory, absolutePath)
	resolvedPath, _ := filepath.EvalSymlinks(absolutePath)
	return []string{absolutePath, relativePath, resolvedPath}
}

// hasSubdirectory reports whether the source or the destination has relativePath, which ends in a slash.
func (c *copier) hasSubdirectory(relativePath string) (bool, error) {
	for _, argument := range c.arguments {
		if name, err := parseURL(argument); err == nil {
			keys := readableKeys{bucketKeys{c.invocation, name.bucket, listObjects}}
			if exists, err := glob.HasPrefix(keys, name.asPrefix().key+relativePath); exists || err != nil {
				return exists, prefixError(argument, err)
			}
		} else if _, err := os.Stat(joinLocalPath(argument, relativePath)); err == nil {
			return true, nil
		}
	}
	return false, nil
}
