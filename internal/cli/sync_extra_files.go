package cli

// A local file can have any number of paths, through links. sync --delete removes a file or link only if no path that
// the source has, or that an exclusion matches, leads to or through it. See journal/deletions-through-links.md.

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path"
	"slices"
	"strings"

	"github.com/mobula-store/mobula/internal/glob"
)

// extraFileFinder collects candidates by their own paths, and then drops those that another path needs.
type extraFileFinder struct {
	tree        localTree
	root        *localDirectory
	sourcePaths sourceListing
	exclusions  glob.Exclusions
	// candidates has the relative path of each name.
	candidates map[fileClaim]string
	// isWalked marks the directories that may have candidates.
	isWalked map[fileID]bool
	// isKeptFile marks the files that a directory lists in another spelling, as it does where names ignore case.
	isKeptFile map[fileID]bool
	// isReplaced marks the source's files. A link there leads nowhere after the download, and so in a dry run.
	isReplaced map[fileClaim]bool
}

// listExtraFiles returns the relative paths of the files and links in root that can be deleted.
// notice describes those that only an exclusion of another path keeps.
func listExtraFiles(root string, sourcePaths sourceListing, exclusions glob.Exclusions) (extras []string, notice string, err error) {
	f := &extraFileFinder{localTree{}, nil, sourcePaths, exclusions, map[fileClaim]string{}, map[fileID]bool{}, map[fileID]bool{}, map[fileClaim]bool{}}
	var route []localEntry
	if f.root, route, err = f.tree.resolvePath(".", root); errors.Is(err, fs.ErrNotExist) {
		return nil, "", nil
	} else if f.root == nil {
		return nil, "", err
	}
	if err := f.collectCandidates(f.root, "", exclusions.GetRootState()); err != nil || len(f.candidates) == 0 {
		return nil, "", err
	}
	f.keepEntries(route)
	if err := f.keepSourcePaths(); err != nil || len(f.candidates) == 0 {
		return nil, "", err
	}
	candidateCount := len(f.candidates)
	example, err := keepExcludedPaths(f)
	if err != nil {
		return nil, "", err
	} else if example != "" {
		notice = fmt.Sprintf("kept %d of the files and links that the source lacks, because an excluded path leads to or through them, as %s", candidateCount-len(f.candidates), example)
	}
	return slices.DeleteFunc(slices.Sorted(maps.Values(f.candidates)), func(relativePath string) bool {
		info, err := os.Lstat(joinLocalPath(root, relativePath))
		return err != nil || f.isKeptFile[getFileID(info)]
	}), notice, nil
}

// collectCandidates follows no link, and reads no excluded directory.
func (f *extraFileFinder) collectCandidates(directory *localDirectory, relativeDirectory string, state glob.ExclusionState) error {
	f.isWalked[directory.id] = true
	entries, err := directory.listEntries()
	if err != nil {
		return err
	}
	for _, listed := range entries {
		entry, relativePath := localEntry{directory, listed.Name()}, relativeDirectory+listed.Name()
		switch next := f.advanceState(state, listed); {
		case next == glob.AllExcluded || isPartialDownload(listed):
		case listed.IsDir():
			child, err := f.tree.findDirectory(entry.getPath())
			if err == nil {
				err = f.collectCandidates(child, relativePath+"/", next)
			}
			if err != nil {
				return err
			}
		case (listed.Type().IsRegular() || listed.Type() == fs.ModeSymlink) && !f.sourcePaths[relativePath]:
			f.candidates[entry.getClaim()] = relativePath
		}
	}
	return nil
}

// advanceState takes every link for a directory, since it may lead to one that is not mounted.
func (f *extraFileFinder) advanceState(state glob.ExclusionState, entry fs.DirEntry) glob.ExclusionState {
	return f.exclusions.AdvanceState(state, entry.Name(), entry.IsDir() || entry.Type() == fs.ModeSymlink)
}

// keepEntries drops entries from the candidates, and returns the relative path of one that it has dropped.
func (f *extraFileFinder) keepEntries(entries []localEntry) (keptPath string) {
	for _, entry := range entries {
		if !f.isWalked[entry.directory.id] {
			continue
		}
		keptPath = cmp.Or(keptPath, f.candidates[entry.getClaim()])
		delete(f.candidates, entry.getClaim())
		if entry.directory.isListed(entry.name) {
			continue
		}
		if info, err := os.Lstat(entry.getPath()); err == nil {
			f.isKeptFile[getFileID(info)] = true
		}
	}
	return keptPath
}

// keepSourcePaths keeps the source's files, and the links that lead to its directories.
func (f *extraFileFinder) keepSourcePaths() error {
	directories := map[string]*localDirectory{"": f.root}
	// A directory sorts before its entries.
	for _, relativePath := range slices.Sorted(maps.Keys(f.sourcePaths)) {
		parentPath, name := path.Split(strings.TrimSuffix(relativePath, "/"))
		switch entry := (localEntry{directories[parentPath], name}); {
		case entry.directory == nil || name == "":
		case isDirectoryPath(relativePath):
			target, route, err := f.tree.resolvePath(entry.directory.path, name)
			// Only excluded keys can lie in a directory that the downloads could not enter.
			if err != nil && !errors.Is(err, fs.ErrPermission) && !errors.Is(err, fs.ErrNotExist) {
				return err
			}
			directories[relativePath] = target
			f.keepEntries(route)
		default:
			f.isReplaced[entry.getClaim()] = true
			f.keepEntries([]localEntry{entry})
		}
	}
	return nil
}
