package consensus

// Pebble treats a failed write or sync of its manifest as fatal, and a node's other roles share the
// process. So a lack of space becomes a wait, which the host sees as a stalled disk and which ends by
// itself, and any other fatal error takes the host's replicas out of service instead of the process.

import (
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/mobula-store/mobula/internal/durable"
)

const (
	spaceRetryInterval = 250 * time.Millisecond
	// spaceWarningInterval separates the log messages of a full disk.
	spaceWarningInterval = time.Minute
)

// spaceWaitingFS repeats the operations that fail for lack of space. A sync is never repeated.
type spaceWaitingFS struct {
	vfs.FS
	logger     *slog.Logger
	tableSlots tableSlots
	// waiterCount is the number of operations that wait for space.
	waiterCount       atomic.Int64
	lastWarningUnixMs atomic.Int64
}

func isOutOfSpace(err error) bool {
	return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT)
}

func (fs *spaceWaitingFS) retryUntilSpace(operation func() error) error {
	err := operation()
	if !isOutOfSpace(err) {
		return err
	}
	fs.waiterCount.Add(1)
	defer fs.waiterCount.Add(-1)
	for ; isOutOfSpace(err); err = operation() {
		last, now := fs.lastWarningUnixMs.Load(), time.Now().UnixMilli()
		if now-last > spaceWarningInterval.Milliseconds() && fs.lastWarningUnixMs.CompareAndSwap(last, now) {
			fs.logger.Error("the metadata disk is full; this node's replicas wait for space", "error", err)
		}
		time.Sleep(spaceRetryInterval)
	}
	return err
}

func (fs *spaceWaitingFS) openFile(open func() (vfs.File, error)) (vfs.File, error) {
	file := &spaceWaitingFile{fs: fs}
	err := fs.retryUntilSpace(func() (err error) {
		file.File, err = open()
		return err
	})
	if err != nil {
		return nil, err
	}
	return file, nil
}

func (fs *spaceWaitingFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	create := func() (vfs.File, error) {
		return fs.openFile(func() (vfs.File, error) { return fs.FS.Create(name, category) })
	}
	if strings.HasSuffix(name, tableSuffix) {
		return fs.tableSlots.createTable(category, create)
	}
	return create()
}

func (fs *spaceWaitingFS) ReuseForWrite(oldName, newName string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return fs.openFile(func() (vfs.File, error) { return fs.FS.ReuseForWrite(oldName, newName, category) })
}

func (fs *spaceWaitingFS) Rename(oldName, newName string) error {
	return fs.retryUntilSpace(func() error { return fs.FS.Rename(oldName, newName) })
}

func (fs *spaceWaitingFS) MkdirAll(directory string, mode os.FileMode) error {
	return fs.retryUntilSpace(func() error { return fs.FS.MkdirAll(directory, mode) })
}

// RemoveAll renames a directory that a damaged inode keeps from being removed, so that its name is free again.
func (fs *spaceWaitingFS) RemoveAll(directory string) error {
	err := fs.FS.RemoveAll(directory)
	damagedPath := fs.PathJoin(fs.PathDir(directory), fmt.Sprintf("damaged-%016x", rand.Uint64()))
	if !durable.IsDamageError(err) || fs.Rename(directory, damagedPath) != nil {
		return err
	}
	fs.logger.Error("an unused directory cannot be removed; check the file system, and then delete it", "directory", damagedPath, "error", err)
	return nil
}

func (fs *spaceWaitingFS) Unwrap() vfs.FS { return fs.FS }

type spaceWaitingFile struct {
	vfs.File
	fs *spaceWaitingFS
}

func (f *spaceWaitingFile) Write(data []byte) (written int, err error) {
	err = f.fs.retryUntilSpace(func() error {
		count, err := f.File.Write(data[written:])
		written += count
		return err
	})
	return written, err
}

// IsOutOfSpace reports whether a write of this host waits for disk space.
func (h *Host) IsOutOfSpace() bool { return h.disk.waiterCount.Load() > 0 }

// WatchDiskFailure returns a channel that receives once an error of the disk has stopped a replica. Only a new Host starts it again.
func (h *Host) WatchDiskFailure() <-chan struct{} { return h.diskFailed }

// IsDiskError reports whether err is the failure of a system call that may succeed later without an operator.
func IsDiskError(err error) bool {
	_, isErrno := errors.AsType[syscall.Errno](err)
	return isErrno && !errors.Is(err, os.ErrPermission)
}

// databaseLogger is Pebble's logger.
type databaseLogger struct {
	libraryLogger
	host *Host
}

// Fatalf fails the host. Pebble's state is undefined afterwards, so the calling goroutine never continues.
func (l databaseLogger) Fatalf(format string, values ...any) {
	err := fmt.Errorf("fatal database error: "+format, values...)
	l.host.loop.post(func() { l.host.loop.failDisk(err) })
	if report := l.host.config.OnFatalError; report != nil {
		report(err)
	}
	select {}
}

// databaseFS makes a failed sync of a directory a fatal error of the database. Pebble would panic at some of them.
type databaseFS struct {
	vfs.FS
	logger databaseLogger
}

func (fs databaseFS) OpenDir(name string) (vfs.File, error) {
	directory, err := fs.FS.OpenDir(name)
	if err != nil {
		return nil, err
	}
	return databaseDirectory{directory, fs.logger}, nil
}

func (fs databaseFS) Unwrap() vfs.FS { return fs.FS }

type databaseDirectory struct {
	vfs.File
	logger databaseLogger
}

func (d databaseDirectory) Sync() error {
	if err := d.File.Sync(); err != nil {
		d.logger.Fatalf("directory sync failed: %v", err)
	}
	return nil
}

// syncBeforeMarker orders the changes of the markers that name the manifest and the format. Pebble creates a
// manifest and a marker, and removes the old marker, before it syncs the directory. A power loss could keep only
// the later steps.
func (fs databaseFS) syncBeforeMarker(name string) error {
	if !strings.HasPrefix(fs.PathBase(name), "marker.") {
		return nil
	}
	return durable.SyncDirectory(fs, fs.PathDir(name))
}

func (fs databaseFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if err := fs.syncBeforeMarker(name); err != nil {
		return nil, err
	}
	return fs.FS.Create(name, category)
}

func (fs databaseFS) Remove(name string) error {
	if err := fs.syncBeforeMarker(name); err != nil {
		return err
	}
	return fs.FS.Remove(name)
}
