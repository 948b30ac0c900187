// Package volatile turns SIGKILL into a power loss for the Raft log and the blob segments, by keeping their
// unsynced writes in the process's memory. Only binaries that package mutation builds contain it.
package volatile

import (
	"errors"
	"path/filepath"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// maxUnsyncedBytes stands for the kernel's writeback.
const maxUnsyncedBytes = 4 << 20

// FS buffers the files that it creates in directories named "log" and "segments".
type FS struct{ vfs.FS }

// Create implements vfs.FS.
func (f FS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := f.FS.Create(name, category)
	return wrapFile(name, file), err
}

// ReuseForWrite implements vfs.FS.
func (f FS) ReuseForWrite(oldName, newName string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := f.FS.ReuseForWrite(oldName, newName, category)
	return wrapFile(newName, file), err
}

func wrapFile(name string, file vfs.File) vfs.File {
	if file == nil || !slices.Contains([]string{"log", "segments"}, filepath.Base(filepath.Dir(name))) {
		return file
	}
	return &bufferedFile{File: file}
}

// bufferedFile holds one contiguous range of unsynced bytes.
type bufferedFile struct {
	vfs.File
	mutex    sync.Mutex
	unsynced []byte
	// start is the offset of unsynced, and position that of the next Write.
	start, position int64
}

func (f *bufferedFile) Write(data []byte) (int, error) {
	count, err := f.WriteAt(data, f.position)
	f.position += int64(count)
	return count, err
}

func (f *bufferedFile) WriteAt(data []byte, offset int64) (int, error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if offset != f.start+int64(len(f.unsynced)) || len(f.unsynced) > maxUnsyncedBytes {
		if err := f.writeBack(); err != nil {
			return 0, err
		}
		f.start = offset
	}
	f.unsynced = append(f.unsynced, data...)
	return len(data), nil
}

func (f *bufferedFile) ReadAt(buffer []byte, offset int64) (int, error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	end := offset + int64(len(buffer))
	if offset >= f.start && end <= f.start+int64(len(f.unsynced)) {
		return copy(buffer, f.unsynced[offset-f.start:]), nil
	}
	if end > f.start {
		if err := f.writeBack(); err != nil {
			return 0, err
		}
	}
	return f.File.ReadAt(buffer, offset)
}

// writeBack requires the mutex.
func (f *bufferedFile) writeBack() error {
	count, err := f.File.WriteAt(f.unsynced, f.start)
	f.start, f.unsynced = f.start+int64(count), f.unsynced[:0]
	return err
}

func (f *bufferedFile) flush() error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.writeBack()
}

func (f *bufferedFile) Sync() error { return errors.Join(f.flush(), f.File.Sync()) }

func (f *bufferedFile) SyncData() error { return errors.Join(f.flush(), f.File.SyncData()) }

func (f *bufferedFile) Close() error { return errors.Join(f.flush(), f.File.Close()) }
