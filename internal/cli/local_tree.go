package cli

import (
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
)

// localTree has the directories that a command has met, by their paths without links. Each is read at most once.
type localTree map[string]*localDirectory

type localDirectory struct {
	path string
	id   fileID
	// entries are sorted by name. They and readErr are set once isRead is.
	entries []fs.DirEntry
	readErr error
	isRead  bool
}

// localEntry is a name in a directory, which is what a deletion removes.
type localEntry struct {
	directory *localDirectory
	name      string
}

func (e localEntry) getPath() string { return filepath.Join(e.directory.path, e.name) }

func (e localEntry) getClaim() fileClaim { return fileClaim{e.directory.id, e.name} }

// findDirectory takes a clean path without links.
func (t localTree) findDirectory(path string) (*localDirectory, error) {
	if t[path] == nil {
		info, err := os.Stat(path)
		if err != nil {
			return nil, err
		}
		t[path] = &localDirectory{path: path, id: getFileID(info)}
	}
	return t[path], nil
}

func (d *localDirectory) listEntries() ([]fs.DirEntry, error) {
	if !d.isRead {
		d.entries, d.readErr = os.ReadDir(d.path)
		d.isRead = true
	}
	return d.entries, d.readErr
}

// isListed reports whether the directory has name in this spelling.
func (d *localDirectory) isListed(name string) bool {
	entries, _ := d.listEntries()
	_, isFound := slices.BinarySearchFunc(entries, name, func(entry fs.DirEntry, name string) int { return strings.Compare(entry.Name(), name) })
	return isFound
}

// resolvePath follows path from the directory at start as the kernel does. It returns the links and the file that it has met, also with an error.
// target is nil without an error if path leads to a file or into a loop.
func (t localTree) resolvePath(start, path string) (target *localDirectory, route []localEntry, err error) {
	if filepath.IsAbs(path) {
		start = "/"
	}
	directory, err := t.findDirectory(start)
	for path != "" && err == nil {
		if filepath.IsAbs(path) {
			directory, err = t.findDirectory("/")
			path = strings.TrimLeft(path, "/")
			continue
		}
		name, remainder, _ := strings.Cut(path, "/")
		entry := localEntry{directory, name}
		path = strings.TrimLeft(remainder, "/")
		var info fs.FileInfo
		if info, err = os.Lstat(entry.getPath()); err != nil {
			break
		} else if info.IsDir() {
			directory, err = t.findDirectory(entry.getPath())
			continue
		}
		if route = append(route, entry); info.Mode()&fs.ModeSymlink == 0 || len(route) > maxSymbolicLinkCount {
			return nil, route, nil
		}
		var linkTarget string
		linkTarget, err = os.Readlink(entry.getPath())
		path = linkTarget + "/" + path
	}
	if err != nil {
		return nil, route, err
	}
	return directory, route, nil
}
