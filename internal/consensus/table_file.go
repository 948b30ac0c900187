package consensus

import (
	"bufio"
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	tableSuffix      = ".sst"
	tableBufferBytes = 128 << 10
)

// tableFile buffers a new table, which Pebble writes in order and with a system call for each 4 KiB.
// Pebble reads a table only after it has synced and closed it.
type tableFile struct {
	vfs.File
	buffer *bufio.Writer
}

func newTableFile(file vfs.File) *tableFile {
	return &tableFile{File: file, buffer: bufio.NewWriterSize(file, tableBufferBytes)}
}

func (f *tableFile) Write(data []byte) (int, error) { return f.buffer.Write(data) }

func (f *tableFile) Sync() error { return errors.Join(f.buffer.Flush(), f.File.Sync()) }

func (f *tableFile) SyncData() error { return errors.Join(f.buffer.Flush(), f.File.SyncData()) }

func (f *tableFile) SyncTo(length int64) (fullSync bool, err error) {
	if err := f.buffer.Flush(); err != nil {
		return false, err
	}
	return f.File.SyncTo(length)
}

func (f *tableFile) Close() error { return errors.Join(f.buffer.Flush(), f.File.Close()) }
