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

	"golang.org/x/sys/unix"

	"github.com/mobula-store/mobula/internal/checksum"
	"github.com/mobula-store/mobula/internal/imagefile"
)

// toolRecordName is a file in Config.Directory that lists the tool directories with their inodes. Its modification time
// is when that list last changed, which no ctime shows after the rename of a parent or the switch of a link.
const toolRecordName = "tool-directories"

// fixedFilesRecordName is like toolRecordName, and has a digest of the files whose ctimes are fixed.
const fixedFilesRecordName = "files-with-fixed-times"

// recordToolDirectories returns the modification time of toolRecordName.
func (m *Manager) recordToolDirectories() (time.Time, error) {
	var current []byte
	for _, directory := range m.config.ToolDirectories {
		var status syscall.Stat_t
		_ = syscall.Stat(directory, &status) // An absent directory is described by zeros.
		current = fmt.Appendln(current, status.Ino, directory)
	}
	return m.recordState(toolRecordName, current, true) // No task has run on a new node.
}

// recordState stores current in the file name, and returns when that last changed. With isInitial its creation is no change.
func (m *Manager) recordState(name string, current []byte, isInitial bool) (time.Time, error) {
	m.toolRecordMutex.Lock()
	defer m.toolRecordMutex.Unlock()
	path := filepath.Join(m.config.Directory, name)
	if recorded, readErr := os.ReadFile(path); readErr != nil || !slices.Equal(recorded, current) {
		err := os.WriteFile(path, current, 0o600)
		if errors.Is(readErr, fs.ErrNotExist) && err == nil && isInitial {
			err = os.Chtimes(path, time.Time{}, time.Unix(0, 0))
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
	var fixedFiles []byte
	for _, root := range roots {
		var hiddenPaths []string
		for _, path := range toAbsolutePaths(append([]string{m.config.Directory}, m.config.PrivatePaths...)) {
			if resolved := resolveHostPath(string(path)); isInDirectory(resolved, root) {
				hiddenPaths = append(hiddenPaths, resolved)
			}
		}
		state, err := findTreeChange(root, hiddenPaths, start)
		if err != nil {
			return lastChange, err
		}
		if state.lastChange.After(lastChange) {
			lastChange = state.lastChange
		}
		if state.fixedFileSum != 0 {
			fixedFiles = fmt.Appendln(fixedFiles, state.fixedFileSum, root)
		}
	}
	// Such files may have changed at any time before the walk that first saw them as they are.
	change, err := m.recordState(fixedFilesRecordName, fixedFiles, len(fixedFiles) == 0)
	if change.After(lastChange) {
		lastChange = change
	}
	return lastChange, err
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

// treeState is the result of a walk.
type treeState struct {
	// lastChange is the latest ctime, which no installer can preserve.
	lastChange time.Time
	// fixedFileSum covers the entries for which hasFixedTimes is true.
	fixedFileSum uint64
}

// treeScan is the latest walk of one tree. All callers that waited for it share it.
type treeScan struct {
	mutex sync.Mutex
	start time.Time
	state treeState
}

// hasFixedTimes reports whether the file system of path takes its ctimes from an image. Tests replace it.
var hasFixedTimes = func(path string) bool {
	var status unix.Statfs_t
	types := []int64{unix.SQUASHFS_MAGIC, unix.EROFS_SUPER_MAGIC_V1, unix.CRAMFS_MAGIC, unix.ISOFS_SUPER_MAGIC}
	return unix.Statfs(path, &status) == nil && slices.Contains(types, status.Type)
}

// treeScans holds a *treeScan by its root and hidden paths.
var treeScans sync.Map

// findTreeChange returns the result of a walk that began after minStart.
func findTreeChange(root string, hiddenPaths []string, minStart time.Time) (state treeState, err error) {
	stored, _ := treeScans.LoadOrStore(fmt.Sprintf("%q %q", root, hiddenPaths), &treeScan{})
	scan := stored.(*treeScan)
	scan.mutex.Lock()
	defer scan.mutex.Unlock()
	if scan.start.After(minStart) {
		return scan.state, nil
	}
	start, isFixedByDevice := time.Now(), map[uint64]bool{}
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
		status := info.Sys().(*syscall.Stat_t)
		if _, isKnown := isFixedByDevice[status.Dev]; !isKnown && entry.Type() != fs.ModeSymlink {
			isFixedByDevice[status.Dev] = hasFixedTimes(path)
		}
		if change := time.Unix(status.Ctim.Unix()); isFixedByDevice[status.Dev] {
			description := fmt.Appendln(nil, path, status.Ino, status.Mode, status.Size, status.Mtim)
			state.fixedFileSum = checksum.Update(state.fixedFileSum, description)
		} else if change.After(state.lastChange) {
			state.lastChange = change
		}
		return nil
	})
	if err == nil {
		scan.start, scan.state = start, state
	}
	return state, err
}
