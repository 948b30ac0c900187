package simulation

import (
	"encoding/binary"
	"errors"
	"io"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// disk is an in-memory file system that survives a power loss in part. MemFS holds the directories, and in each
// file only the index of its inode, because it copies a whole file at each sync.
type disk struct {
	*vfs.MemFS
	// maxSyncDelay, if positive, lets a power loss come between a write and the end of its SyncData.
	maxSyncDelay   time.Duration
	extraSyncDelay atomic.Int64
	// mutex guards inodes and their contents.
	mutex  sync.Mutex
	inodes []*inode
}

// cloneAfterCrash returns what a power loss would leave: the synced state, and about keptPercent of the rest.
func (d *disk) cloneAfterCrash(random *rand.Rand, keptPercent int) *disk {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	clone := &disk{MemFS: d.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: keptPercent, RNG: random})}
	for _, n := range d.inodes {
		clone.inodes = append(clone.inodes, n.cloneAfterCrash(random, keptPercent))
	}
	return clone
}

func (*disk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{TotalBytes: 1 << 40, AvailBytes: 1 << 40}, nil
}

func (d *disk) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	entry, err := d.MemFS.Create(name, category)
	return d.attachInode(entry, category, err)
}

func (d *disk) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	entry, err := d.MemFS.Open(name, options...)
	return d.attachInode(entry, vfs.WriteCategoryUnspecified, err)
}

func (d *disk) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	entry, err := d.MemFS.OpenReadWrite(name, category, options...)
	return d.attachInode(entry, category, err)
}

func (d *disk) ReuseForWrite(oldName, newName string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if err := d.Rename(oldName, newName); err != nil {
		return nil, err
	}
	return d.OpenReadWrite(newName, category)
}

func (d *disk) Stat(name string) (vfs.FileInfo, error) {
	opened, err := d.Open(name)
	if err != nil {
		return nil, err
	}
	defer opened.Close()
	return opened.Stat()
}

// attachInode leaves a directory as it is.
func (d *disk) attachInode(entry vfs.File, category vfs.DiskWriteCategory, err error) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	if info, err := entry.Stat(); err != nil || info.IsDir() {
		return entry, err
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	var index [8]byte
	if _, err := entry.ReadAt(index[:], 0); err == nil {
		return &file{File: entry, disk: d, category: category, inode: d.inodes[binary.BigEndian.Uint64(index[:])]}, nil
	}
	created := &inode{}
	binary.BigEndian.PutUint64(index[:], uint64(len(d.inodes)))
	// The write fails for an empty file that is opened for reading, which then needs no lasting inode.
	if _, err := entry.Write(index[:]); err == nil {
		d.inodes = append(d.inodes, created)
	}
	return &file{File: entry, disk: d, category: category, inode: created}, entry.Sync()
}

// file is an open regular file.
type file struct {
	vfs.File
	disk     *disk
	inode    *inode
	category vfs.DiskWriteCategory
	position int64
}

func (f *file) ReadAt(buffer []byte, offset int64) (int, error) {
	f.disk.mutex.Lock()
	defer f.disk.mutex.Unlock()
	return f.inode.readAt(buffer, offset)
}

func (f *file) Read(buffer []byte) (int, error) {
	count, err := f.ReadAt(buffer, f.position)
	if f.position += int64(count); count > 0 && errors.Is(err, io.EOF) {
		err = nil
	}
	return count, err
}

func (f *file) WriteAt(data []byte, offset int64) (int, error) {
	f.disk.mutex.Lock()
	defer f.disk.mutex.Unlock()
	f.inode.writeAt(data, offset)
	return len(data), nil
}

func (f *file) Write(data []byte) (int, error) {
	count, err := f.WriteAt(data, f.position)
	f.position += int64(count)
	return count, err
}

func (f *file) Sync() error {
	f.disk.mutex.Lock()
	defer f.disk.mutex.Unlock()
	f.inode.sync()
	return nil
}

// SyncData takes no time for Pebble's files, which have a category. Pebble calls it under a sync.Mutex, which would stop the clock.
func (f *file) SyncData() error {
	if f.category == vfs.WriteCategoryUnspecified && f.disk.maxSyncDelay > 0 {
		time.Sleep(rand.N(f.disk.maxSyncDelay))
	}
	if f.category == vfs.WriteCategoryUnspecified {
		time.Sleep(time.Duration(f.disk.extraSyncDelay.Load()))
	}
	return f.Sync()
}

type fileInfo struct {
	vfs.FileInfo
	size int64
}

func (i fileInfo) Size() int64 { return i.size }

func (f *file) Stat() (vfs.FileInfo, error) {
	info, err := f.File.Stat()
	f.disk.mutex.Lock()
	defer f.disk.mutex.Unlock()
	return fileInfo{info, f.inode.current.size}, err
}
