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

// remoteFilesRecordName is the same for the files whose ctimes come from another machine's clock.
const remoteFilesRecordName = "remote-files"

// systemRecordName is like toolRecordName, and has the ctimes of systemPatterns at the start of the last runner.
// Its modification time is that of the last start of the node at which they differed.
const systemRecordName = "system-image"

// systemPatterns has files whose ctimes tell two images of a root file system apart. Tests replace it.
var systemPatterns = append([]string{
	"/usr/*", "/var/lib/dpkg/status", "/var/lib/rpm/rpmdb.sqlite", "/var/lib/rpm/Packages", "/lib/apk/db/installed",
}, imagefile.HostPatterns...)

// maxServerClockLag is how far the clock of a file server is taken to be behind at most.
const maxServerClockLag = 15 * time.Minute

// recordSystem notices a root file system that was replaced while the node was down, whose ctimes may precede the node's results.
// While it runs, the ctimes themselves date a change.
func (m *Manager) recordSystem(isStart bool) error {
	var current []byte
	for _, path := range expandPatterns(systemPatterns) {
		var status syscall.Stat_t
		if syscall.Lstat(path, &status) == nil {
			current = fmt.Appendln(current, path, status.Ctim)
		}
	}
	_, err := m.recordState(systemRecordName, current, true, isStart)
	return err
}

// updateSystemRecord calls recordSystem if the result of describeMountSources has changed, as it does with most installations.
func (m *Manager) updateSystemRecord(mountSources string) {
	if m.recordedMountSources.Swap(mountSources) != mountSources {
		_ = m.recordSystem(false) // An outdated record counts as a change at the next start.
	}
}

// recordToolDirectories returns the modification time of toolRecordName.
func (m *Manager) recordToolDirectories() (time.Time, error) {
	var current []byte
	for _, directory := range m.config.ToolDirectories {
		var status syscall.Stat_t
		_ = syscall.Stat(directory, &status) // An absent directory is described by zeros.
		current = fmt.Appendln(current, status.Ino, directory)
	}
	return m.recordState(toolRecordName, current, true, true) // No task has run on a new node.
}

// recordState stores current in the file name, and returns when that last changed. With isInitial its creation is no change.
// Without isChange, nothing is.
func (m *Manager) recordState(name string, current []byte, isInitial, isChange bool) (time.Time, error) {
	m.toolRecordMutex.Lock()
	defer m.toolRecordMutex.Unlock()
	path := filepath.Join(m.config.Directory, name)
	if recorded, readErr := os.ReadFile(path); readErr != nil || !slices.Equal(recorded, current) {
		earlier, _ := os.Stat(path)
		err := os.WriteFile(path, current, 0o600)
		if errors.Is(readErr, fs.ErrNotExist) && err == nil && isInitial {
			err = os.Chtimes(path, time.Time{}, time.Unix(0, 0))
		} else if earlier != nil && err == nil && !isChange {
			err = os.Chtimes(path, time.Time{}, earlier.ModTime())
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
	system, err := os.Stat(filepath.Join(m.config.Directory, systemRecordName))
	if err != nil {
		return lastChange, err
	}
	lastChange = selectLaterTime(lastChange, system.ModTime())
	roots := expandPatterns(imagefile.HostPatterns)
	for _, directory := range m.config.ToolDirectories {
		roots = append(roots, resolveHostPath(directory))
	}
	var fixedFiles, remoteFiles []byte
	var lastRemoteChange time.Time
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
		lastChange, lastRemoteChange = selectLaterTime(lastChange, state.lastChange), selectLaterTime(lastRemoteChange, state.lastRemoteChange)
		if state.fixedFileSum != 0 {
			fixedFiles = fmt.Appendln(fixedFiles, state.fixedFileSum, root)
		}
		if state.remoteFileSum != 0 {
			remoteFiles = fmt.Appendln(remoteFiles, state.remoteFileSum, root)
		}
	}
	// Such files may have changed at any time before the walk that first saw them as they are.
	fixedChange, fixedErr := m.recordState(fixedFilesRecordName, fixedFiles, len(fixedFiles) == 0, true)
	remoteChange, remoteErr := m.recordState(remoteFilesRecordName, remoteFiles, len(remoteFiles) == 0, true)
	if bound := lastRemoteChange.Add(maxServerClockLag); bound.Before(remoteChange) {
		remoteChange = bound
	}
	return selectLaterTime(lastChange, selectLaterTime(fixedChange, remoteChange)), errors.Join(fixedErr, remoteErr)
}

func selectLaterTime(first, second time.Time) time.Time {
	if second.After(first) {
		return second
	}
	return first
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
	// remoteFileSum and lastRemoteChange cover those for which hasRemoteTimes is.
	remoteFileSum    uint64
	lastRemoteChange time.Time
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

// hasRemoteTimes reports whether a server may set the ctimes of the file system of path. Tests replace it.
var hasRemoteTimes = func(path string) bool {
	const lustreMagic, gpfsMagic, beeGFSMagic = 0x0bd00bd0, 0x47504653, 0x19830326
	var status unix.Statfs_t
	types := []int64{
		unix.NFS_SUPER_MAGIC, unix.CIFS_SUPER_MAGIC, unix.SMB2_SUPER_MAGIC, unix.CEPH_SUPER_MAGIC, unix.FUSE_SUPER_MAGIC,
		unix.V9FS_MAGIC, unix.AFS_FS_MAGIC, unix.AFS_SUPER_MAGIC, lustreMagic, gpfsMagic, beeGFSMagic,
	}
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
	start, isFixedByDevice, isRemoteByDevice := time.Now(), map[uint64]bool{}, map[uint64]bool{}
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
			isFixedByDevice[status.Dev], isRemoteByDevice[status.Dev] = hasFixedTimes(path), hasRemoteTimes(path)
		}
		switch change := time.Unix(status.Ctim.Unix()); {
		case isFixedByDevice[status.Dev]:
			description := fmt.Appendln(nil, path, status.Ino, status.Mode, status.Size, status.Mtim)
			state.fixedFileSum = checksum.Update(state.fixedFileSum, description)
		case isRemoteByDevice[status.Dev]:
			state.remoteFileSum = checksum.Update(state.remoteFileSum, fmt.Appendln(nil, path, status.Size, status.Ctim))
			state.lastRemoteChange = selectLaterTime(state.lastRemoteChange, change)
		default:
			state.lastChange = selectLaterTime(state.lastChange, change)
		}
		return nil
	})
	if err == nil {
		scan.start, scan.state = start, state
	}
	return state, err
}
