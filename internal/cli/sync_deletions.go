package cli

import (
	"errors"
	"fmt"
	"os"
	"strings"
)

// sourceListing has the relative paths of a source that are not excluded, and the directories of all its keys, which end in a slash.
type sourceListing map[string]bool

// add does nothing to a nil listing.
func (l sourceListing) add(relativePath string) {
	if l == nil {
		return
	}
	l[relativePath] = true
	for end := len(relativePath); end > 0; {
		end = strings.LastIndexByte(relativePath[:end-1], '/') + 1
		l[relativePath[:end]] = true
	}
}

// addDirectories records the directories of an excluded key, which may be links in a local destination.
func (l sourceListing) addDirectories(relativePath string) {
	if end := strings.LastIndexByte(relativePath, '/'); end > 0 && isRelativePath(relativePath[:end]) {
		l.add(relativePath[:end+1])
	}
}

func (l sourceListing) hasFiles() bool {
	for relativePath := range l {
		if !isDirectoryPath(relativePath) {
			return true
		}
	}
	return false
}

func isDirectoryPath(relativePath string) bool {
	return relativePath == "" || strings.HasSuffix(relativePath, "/")
}

// deleteExtras plans every deletion of sync --delete before it prints or executes the first.
func (c *copier) deleteExtras(source, destination string) error {
	to, _ := parseURL(destination)
	to = to.asPrefix()
	var extras []string
	var notice string
	var err error
	if isURL(destination) {
		for key := range c.destinationKeys {
			if relativePath := key[len(to.key):]; !c.sourcePaths[relativePath] && !c.exclusions.Matches(relativePath) {
				extras = append(extras, key)
			}
		}
	} else if extras, notice, err = listExtraFiles(destination, c.sourcePaths, c.exclusions); err != nil {
		return fmt.Errorf("list %s: %w; nothing was deleted", destination, err)
	} else if notice != "" {
		fmt.Fprintln(c.stderr, "mobula:", notice)
	}
	switch {
	case len(extras) == 0:
		return nil
	case !c.sourcePaths.hasFiles():
		return fmt.Errorf("%s has no files to copy, as if it were not mounted; nothing was deleted", source)
	case isURL(destination):
		return prefixError(destination, c.plan.deleteObjects(c.ctx, c.client, to.bucket, extras))
	}
	root, err := os.OpenRoot(destination)
	if err != nil {
		return err
	}
	defer root.Close()
	for _, relativePath := range extras {
		if !c.plan.record("delete", joinLocalPath(destination, relativePath)) {
			err = errors.Join(err, root.Remove(relativePath))
		}
	}
	return err
}
