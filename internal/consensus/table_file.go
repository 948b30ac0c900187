package consensus

// Keys are spread evenly over the groups, so their databases fill together and would flush and compact together,
// on every core of the host. So each table is written in one of a few slots, which the databases share in order of
// arrival. Flushes have their own, as a write stall follows if they wait for long. See journal/compaction.md.

import (
	"bufio"
	"errors"
	"runtime"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	tableSuffix      = ".sst"
	tableBufferBytes = 128 << 10
	// coresPerSlot gives each kind of background work up to a quarter of the cores, and at least one.
	coresPerSlot = 4
	// The categories in which Pebble creates tables.
	compactionCategory vfs.DiskWriteCategory = "pebble-compaction"
	flushCategory      vfs.DiskWriteCategory = "pebble-memtable-flush"
)

// tableSlots holds a semaphore for flushes and one for compactions.
type tableSlots struct {
	flushes, compactions chan struct{}
	pacer                *compactionPacer
	diskPacer            *diskPacer
}

func newTableSlots(memtableBytes int) tableSlots {
	return tableSlots{flushes: newSlots(), compactions: newSlots(), pacer: new(compactionPacer), diskPacer: newDiskPacer(memtableBytes)}
}

// newSlots returns the semaphore of one kind of background work.
func newSlots() chan struct{} { return make(chan struct{}, max(runtime.GOMAXPROCS(0)/coresPerSlot, 1)) }

// createTable calls create once a slot is free. Closing the file frees it.
func (s tableSlots) createTable(category vfs.DiskWriteCategory, create func() (vfs.File, error)) (vfs.File, error) {
	slots := s.compactions
	if category == flushCategory {
		slots = s.flushes
	}
	slots <- struct{}{}
	release := sync.OnceFunc(func() { <-slots })
	file, err := create()
	if err != nil {
		release()
		return nil, err
	}
	table := &tableFile{File: file, buffer: bufio.NewWriterSize(file, tableBufferBytes), releaseSlot: release, diskPacer: s.diskPacer}
	if category == compactionCategory {
		table.pacer, table.sliceStart = s.pacer, time.Now()
	}
	return table, nil
}

// tableFile buffers a new table, which Pebble writes in order and with a system call for each 4 KiB.
// Pebble reads a table only after it has synced and closed it.
type tableFile struct {
	vfs.File
	buffer      *bufio.Writer
	releaseSlot func()
	diskPacer   *diskPacer
	// pacer is nil unless a compaction writes the table.
	pacer      *compactionPacer
	sliceStart time.Time
}

func (f *tableFile) Write(data []byte) (int, error) {
	if len(data) > f.buffer.Available() {
		delay := f.diskPacer.reserveWrite()
		time.Sleep(delay)
		f.sliceStart = f.sliceStart.Add(delay)
	}
	if f.pacer != nil {
		f.sliceStart = f.pacer.pauseIfDue(f.sliceStart)
	}
	return f.buffer.Write(data)
}

// checkSync frees the slot after a failure, because Pebble then never closes the file.
func (f *tableFile) checkSync(err error) error {
	if err != nil {
		f.releaseSlot()
	}
	return err
}

func (f *tableFile) Sync() error { return f.checkSync(errors.Join(f.buffer.Flush(), f.File.Sync())) }

func (f *tableFile) SyncData() error {
	return f.checkSync(errors.Join(f.buffer.Flush(), f.File.SyncData()))
}

func (f *tableFile) SyncTo(length int64) (fullSync bool, err error) {
	if err = f.buffer.Flush(); err == nil {
		fullSync, err = f.File.SyncTo(length)
	}
	return fullSync, f.checkSync(err)
}

func (f *tableFile) Close() error {
	defer f.releaseSlot()
	return errors.Join(f.buffer.Flush(), f.File.Close())
}
