package sandbox

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/mobula-store/mobula/internal/imagefile"
)

// toolRecordName is a file in Config.Directory that lists the tool directories with their inodes. Its modification time
// is when that list last changed, which no ctime shows after the rename of a parent or the switch of a link.
const toolRecordName = "tool-directories"

// recordToolDirectories returns the modification time of toolRecordName.
func (m *Manager) recordToolDirectories() (time.Time, error) {
	m.toolRecordMutex.Lock()
	defer m.toolRecordMutex.Unlock()
	var current []byte
	for _, directory := range m.config.ToolDirectories {
		var status syscall.Stat_t
		_ = syscall.Stat(directory, &status) // An absent directory is described by zeros.
		current = fmt.Appendln(current, status.Ino, directory)
	}
	path := filepath.Join(m.config.Directory, toolRecordName)
	if recorded, readErr := os.ReadFile(path); readErr != nil || !slices.Equal(recorded, current) {
		err := os.WriteFile(path, current, 0o600)
		if errors.Is(readErr, fs.ErrNotExist) && err == nil {
			err = os.Chtimes(path, time.Time{}, time.Unix(0, 0)) // No task has run on a new node.
		}
		if err != nil {
			return time.Time{}, err
		}
	}
	info, err := os.Stat(path)
	if err != nil {
		return time.Time{}, err
	}
	return info.ModTime(), nil
}

// FindHostChange returns when a file that tasks on the host can see last changed. It visits all of them.
func (m *Manager) FindHostChange() (lastChange time.Time, err error) {
	start := time.Now()
	if lastChange, err = m.recordToolDirectories(); err != nil {
		return lastChange, err
	}
	roots := expandPatterns(imagefile.HostPatterns)
	for _, directory := range m.config.ToolDirectories {
		roots = append(roots, resolveHostPath(directory))
	}
	for _, root := range roots {
		var hiddenPaths []string
		for _, path := range toAbsolutePaths(append([]string{m.config.Directory}, m.config.PrivatePaths...)) {
			if resolved := resolveHostPath(string(path)); isInDirectory(resolved, root) {
				hiddenPaths = append(hiddenPaths, resolved)
			}
		}
		change, err := findTreeChange(root, hiddenPaths, start)
		if err != nil {
			return lastChange, err
		}
		if change.After(lastChange) {
			lastChange = change
		}
	}
	return lastChange, nil
}

func resolveHostPath(path string) string {
	if resolved, err := filepath.EvalSymlinks(path); err == nil {
		return resolved
	}
	return path
}

func expandPatterns(patterns []string) (paths []string) {
	for _, pattern := range patterns {
		matches, _ := filepath.Glob(pattern) // It fails only for a malformed pattern.
		paths = append(paths, matches...)
	}
	return paths
}

// treeScan is the latest walk of one tree. All callers that waited for it share it.
type treeScan struct {
	mutex             sync.Mutex
	start, lastChange time.Time
}

// treeScans holds a *treeScan by its root and hidden paths.
var treeScans sync.Map

// findTreeChange returns the latest ctime, which no installer can preserve, in a walk that began after minStart.
func findTreeChange(root string, hiddenPaths []string, minStart time.Time) (lastChange time.Time, err error) {
	stored, _ := treeScans.LoadOrStore(fmt.Sprintf("%q %q", root, hiddenPaths), &treeScan{})
	scan := stored.(*treeScan)
	scan.mutex.Lock()
	defer scan.mutex.Unlock()
	if scan.start.After(minStart) {
		return scan.lastChange, nil
	}
	start := time.Now()
	err = filepath.WalkDir(root, func(path string, entry fs.DirEntry, err error) error {
		var info fs.FileInfo
		if err == nil {
			info, err = entry.Info()
		}
		switch {
		case errors.Is(err, fs.ErrPermission), errors.Is(err, fs.ErrNotExist) && path == root:
			return nil // Tasks cannot see it either.
		case err != nil:
			return err
		case slices.Contains(hiddenPaths, path) && entry.IsDir():
			return fs.SkipDir
		}
		if change := time.Unix(info.Sys().(*syscall.Stat_t).Ctim.Unix()); change.After(lastChange) {
			lastChange = change
		}
		return nil
	})
	if err == nil {
		scan.start, scan.lastChange = start, lastChange
	}
	return lastChange, err
}
