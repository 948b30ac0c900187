package sandbox

// An overlay copies a file up under the name by which a task changes it, which would part it from its other names. So the
// files of Init that have several names are copied up, and linked again, before a task starts.

import (
	"errors"
	"fmt"
	"hash/fnv"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// listHardLinks returns the relative paths of each regular file below directory that has several there.
func listHardLinks(directory string) (groups [][]string, err error) {
	indexByInode := map[uint64]int{}
	err = filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
		var info fs.FileInfo
		if err == nil && entry.Type().IsRegular() {
			info, err = entry.Info()
		}
		if errors.Is(err, unix.ENAMETOOLONG) {
			return nil // No archive holds such a path, so only a shell sees it.
		}
		if err != nil || info == nil || info.Sys().(*syscall.Stat_t).Nlink == 1 {
			return err
		}
		inode := info.Sys().(*syscall.Stat_t).Ino
		if _, isListed := indexByInode[inode]; !isListed {
			indexByInode[inode], groups = len(groups), append(groups, nil)
		}
		groups[indexByInode[inode]] = append(groups[indexByInode[inode]], path[len(directory):])
		return nil
	})
	return slices.DeleteFunc(groups, func(paths []string) bool { return len(paths) == 1 }), err
}

// restoreHardLinks acts on a new overlay, and records the state of its upper layer.
func (w *workspace) restoreHardLinks() (err error) {
	if len(w.hardLinks) == 0 {
		return nil
	}
	for _, paths := range w.hardLinks {
		for _, path := range paths[1:] {
			parent, err := os.Stat(initLayer + filepath.Dir(path))
			if err == nil {
				err = errors.Join(os.Remove(workPath+path), os.Link(workPath+paths[0], workPath+path),
					os.Chtimes(workPath+filepath.Dir(path), time.Time{}, parent.ModTime()))
			}
			if err != nil {
				return fmt.Errorf("restore a hard link of the init command: %w", err)
			}
		}
	}
	// A task's change must get a later ctime, which has the resolution of the coarse clock.
	for start, now := time.Now(), (unix.Timespec{}); unix.ClockGettime(unix.CLOCK_REALTIME_COARSE, &now) == nil; {
		if now.Nano() > start.UnixNano() || time.Since(start) > 20*time.Millisecond {
			break
		}
		time.Sleep(time.Millisecond)
	}
	w.work.kept, err = listDirectory(w.work.descriptor)
	w.linkDigest, w.linkBytes, _ = w.describeHardLinks()
	return err
}

// describeHardLinks returns a digest of the entries that restoreHardLinks has made, which any change to them alters,
// and their disk use.
func (w *workspace) describeHardLinks() (digest uint64, usedBytes int64, isTooDeep bool) {
	if len(w.hardLinks) == 0 {
		return 0, 0, false
	}
	hash := fnv.New64a()
	walk := treeWalk{observe: func(stat *unix.Stat_t) { fmt.Fprintln(hash, stat.Ino, stat.Ctim) }}
	err := walk.visit(w.work.descriptor, w.work.kept, 0)
	return hash.Sum64(), walk.usedBytes, err != nil
}

func (w *workspace) hasChangedHardLinks() bool {
	digest, _, _ := w.describeHardLinks()
	return digest != w.linkDigest
}
