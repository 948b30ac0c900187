package cli

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"strings"

	"github.com/mobula-store/mobula/internal/glob"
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
	var err error
	if isURL(destination) {
		for key := range c.destinationKeys {
			if relativePath := key[len(to.key):]; !c.sourcePaths[relativePath] && !c.exclusions.Matches(relativePath) {
				extras = append(extras, key)
			}
		}
	} else if extras, err = listExtraFiles(destination, c.sourcePaths, c.exclusions); err != nil {
		return fmt.Errorf("list %s: %w; nothing was deleted", destination, err)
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

// extraFileFinder walks a local destination. A file there can have several paths, through links to directories.
type extraFileFinder struct {
	root        string
	sourcePaths sourceListing
	exclusions  glob.Exclusions
	// sourcePathsByDirectory has the local directories to which the source's directories resolve.
	sourcePathsByDirectory map[fileID][]string
	// linkPathsByDirectory has the targets of the links that the walk has met.
	linkPathsByDirectory map[fileID][]string
	// isTraversed marks the source's directories, those with a file that is excluded behind a link, and the ones above them.
	isTraversed map[fileID]bool
	// isFound marks the source's files that the walk has met.
	isFound    map[string]bool
	candidates []string
}

// listExtraFiles returns the relative paths of the files and links in root that no path of the source leads to or through, and that
// are not excluded under any of their paths. It follows no link, and the result is the same before and after the downloads.
func listExtraFiles(root string, sourcePaths sourceListing, exclusions glob.Exclusions) ([]string, error) {
	if _, err := os.Stat(root); errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	f := &extraFileFinder{root, sourcePaths, exclusions, map[fileID][]string{}, map[fileID][]string{}, map[fileID]bool{}, map[string]bool{}, nil}
	for relativePath := range sourcePaths {
		if !isDirectoryPath(relativePath) {
			continue
		}
		if info, err := os.Stat(joinLocalPath(root, relativePath)); err == nil {
			f.sourcePathsByDirectory[getFileID(info)] = append(f.sourcePathsByDirectory[getFileID(info)], relativePath)
			f.isTraversed[getFileID(info)] = true
		}
	}
	if _, err := f.walkDirectory([]string{""}, nil); err != nil {
		return nil, err
	}
	// A link may follow its target in the walk, so only a second one knows the paths that an exclusion may match.
	if linkPaths := f.linkPathsByDirectory; len(exclusions) > 0 && len(linkPaths) > 0 {
		f.candidates, f.linkPathsByDirectory = nil, map[fileID][]string{}
		if _, err := f.walkDirectory([]string{""}, linkPaths); err != nil {
			return nil, err
		}
	}
	// Where names ignore case, the directory lists a source's file in another spelling.
	isSourceFile := map[fileID]bool{}
	for relativePath := range sourcePaths {
		if isDirectoryPath(relativePath) || f.isFound[relativePath] {
			continue
		}
		if info, err := os.Lstat(joinLocalPath(root, relativePath)); err == nil {
			isSourceFile[getFileID(info)] = true
		}
	}
	return slices.DeleteFunc(f.candidates, func(relativePath string) bool {
		if info, err := os.Lstat(joinLocalPath(root, relativePath)); err != nil || isSourceFile[getFileID(info)] {
			return true
		}
		target, err := os.Stat(joinLocalPath(root, relativePath))
		return err == nil && f.isTraversed[getFileID(target)]
	}), nil
}

// walkDirectory collects the candidates in the directory that has the given paths, of which the first has no link.
// linkPaths is the linkPathsByDirectory of an earlier walk.
func (f *extraFileFinder) walkDirectory(paths []string, linkPaths map[fileID][]string) (isTraversed bool, err error) {
	info, err := os.Stat(joinLocalPath(f.root, paths[0]))
	if err != nil {
		return false, err
	}
	sourcePaths := f.sourcePathsByDirectory[getFileID(info)]
	isTraversed = len(sourcePaths) > 0
	defer func() { f.isTraversed[getFileID(info)] = isTraversed }()
	for _, path := range slices.Concat(sourcePaths, linkPaths[getFileID(info)]) {
		if !slices.Contains(paths, path) {
			paths = append(paths, path)
		}
	}
	if paths[0] != "" && slices.ContainsFunc(paths, f.exclusions.Matches) {
		return true, nil // It may hold a directory of the source.
	}
	entries, err := os.ReadDir(joinLocalPath(f.root, paths[0]))
	if err != nil {
		return false, err
	}
	for _, entry := range entries {
		isLink := entry.Type()&fs.ModeSymlink != 0
		isKept := !isLink && !entry.Type().IsRegular() || isPartialDownload(entry)
		var directoryPaths []string
		for index, path := range paths {
			path += entry.Name()
			if f.sourcePaths[path] {
				f.isFound[path] = true
			}
			// A link may lead to a directory that is not mounted.
			isExcluded := f.exclusions.Matches(path) || isLink && f.exclusions.Matches(path+"/")
			isKept = isKept || isExcluded || f.sourcePaths[path] || f.sourcePaths[path+"/"]
			isTraversed = isTraversed || isExcluded && index > 0
			directoryPaths = append(directoryPaths, path+"/")
		}
		if isLink {
			f.recordLink(directoryPaths)
		}
		if entry.IsDir() {
			isChildTraversed, err := f.walkDirectory(directoryPaths, linkPaths)
			if err != nil {
				return false, err
			}
			isTraversed = isTraversed || isChildTraversed
		} else if !isKept {
			f.candidates = append(f.candidates, paths[0]+entry.Name())
		}
	}
	return isTraversed, nil
}

// recordLink adds the paths of a link to linkPathsByDirectory. They end in a slash, so they resolve only to a directory.
func (f *extraFileFinder) recordLink(paths []string) {
	if target, err := os.Stat(joinLocalPath(f.root, paths[0])); err == nil && target.IsDir() {
		f.linkPathsByDirectory[getFileID(target)] = append(f.linkPathsByDirectory[getFileID(target)], paths...)
	}
}
