package sandbox

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"slices"

	"golang.org/x/sys/unix"
)

const (
	statBlockBytes = 512
	// minEntryBytes is charged for each file, so that the disk limit also bounds inodes.
	minEntryBytes = 4 << 10
	// maxDirectoryDepth bounds the descriptors of a walk.
	maxDirectoryDepth = 256
)

var errTooDeep = errors.New("directories are nested too deeply")

func openDirectory(parent int, name string) (int, error) {
	descriptor, err := unix.Openat(parent, name, unix.O_RDONLY|unix.O_DIRECTORY|unix.O_NOFOLLOW|unix.O_CLOEXEC, 0)
	if err != nil {
		return -1, fmt.Errorf("open directory %s: %w", name, err)
	}
	return descriptor, nil
}

func listDirectory(directory int) (names []string, err error) {
	if _, err := unix.Seek(directory, 0, io.SeekStart); err != nil {
		return nil, err
	}
	var buffer [4 << 10]byte
	for {
		count, err := unix.Getdents(directory, buffer[:])
		if count <= 0 {
			return names, err
		}
		_, _, names = unix.ParseDirent(buffer[:count], -1, names)
	}
}

func listPath(path string) ([]string, error) {
	directory, err := openDirectory(unix.AT_FDCWD, path)
	if err != nil {
		return nil, err
	}
	defer unix.Close(directory)
	return listDirectory(directory)
}

// treeWalk visits files that a task has made. It follows no symbolic link.
type treeWalk struct {
	// removes may be set only when no task is running.
	removes bool
	// root is the directory at depth 0.
	root      int
	usedBytes int64
	// observe, unless nil, is called with each entry.
	observe func(*unix.Stat_t)
}

// visit measures or removes the named entries and everything below them.
func (w *treeWalk) visit(directory int, names []string, depth int) error {
	for _, name := range names {
		var stat unix.Stat_t
		err := unix.Fstatat(directory, name, &stat, unix.AT_SYMLINK_NOFOLLOW)
		if err == nil {
			err = w.visitEntry(directory, name, &stat, depth)
		}
		// A running task changes the tree under the walk.
		if err != nil && (w.removes || errors.Is(err, errTooDeep)) {
			return err
		}
	}
	return nil
}

func (w *treeWalk) visitEntry(parent int, name string, stat *unix.Stat_t, depth int) error {
	if w.observe != nil {
		w.observe(stat)
	}
	if stat.Mode&unix.S_IFMT != unix.S_IFDIR {
		w.usedBytes += max(stat.Blocks*statBlockBytes/max(int64(stat.Nlink), 1), minEntryBytes)
		if w.removes {
			return unix.Unlinkat(parent, name, 0)
		}
		return nil
	}
	w.usedBytes += max(stat.Blocks*statBlockBytes, minEntryBytes)
	if w.removes && stat.Mode&0o700 != 0o700 {
		if err := unix.Fchmodat(parent, name, 0o700, 0); err != nil {
			return err
		}
	}
	if depth == maxDirectoryDepth {
		if w.removes {
			// The next pass removes it from there.
			return unix.Renameat(parent, name, w.root, rand.Text())
		}
		return errTooDeep
	}
	directory, err := openDirectory(parent, name)
	if err != nil {
		return err
	}
	defer unix.Close(directory)
	names, err := listDirectory(directory)
	if err != nil {
		return err
	}
	if err := w.visit(directory, names, depth+1); err != nil || !w.removes {
		return err
	}
	return unix.Unlinkat(parent, name, unix.AT_REMOVEDIR)
}

// listExcept lists a directory without the given names.
func listExcept(directory int, excluded []string) ([]string, error) {
	names, err := listDirectory(directory)
	return slices.DeleteFunc(names, func(name string) bool { return slices.Contains(excluded, name) }), err
}

// removeContents empties a directory, whatever modes and depth a task has left in it.
func removeContents(path string) error {
	directory, err := openDirectory(unix.AT_FDCWD, path+"/.")
	if err != nil {
		return err
	}
	defer unix.Close(directory)
	return removeExcept(directory, nil)
}

// removeExcept removes all entries but the given ones.
func removeExcept(directory int, kept []string) error {
	walk := treeWalk{removes: true, root: directory}
	for {
		names, err := listExcept(directory, kept)
		if len(names) == 0 || err != nil {
			return err
		}
		if err := walk.visit(directory, names, 0); err != nil {
			return err
		}
	}
}
