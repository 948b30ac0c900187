// Package audit keeps a log of the changes that a gateway has made, on that gateway's disk.
//
// A request only appends to a buffer. One goroutine writes the buffers, so no request waits for a disk or another node.
//
//	STREAM-UNIX_NANOSECONDS.1.zst    Zstandard frames of auditpb.Record, each after its length as a uvarint
//	start                            The time of the log's creation in Unix milliseconds, in decimal
//
// The stream "writes" has the new versions of objects, and "changes" everything else. Each has half of the capacity, so
// that a flood of uploads displaces no deletion. Every start begins new files.
// Lost records leave a record of their own, from which a lookup warns.
package audit

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/klauspost/compress/zstd"

	"github.com/mobula-store/mobula/internal/durable"
	"github.com/mobula-store/mobula/internal/gateway/audit/auditpb"
	"github.com/mobula-store/mobula/internal/wait"
)

const (
	// DefaultCapacityBytes holds about 80 million records in each stream.
	DefaultCapacityBytes = 4 << 30
	// flushInterval is the most that a killed process or a power loss loses.
	flushInterval = 250 * time.Millisecond
	// maxBufferBytes bounds the records that wait for a stalled disk. Past it, each user may add userReserveBytes,
	// and all together reserveBytes. Further records are counted and dropped.
	maxBufferBytes   = 64 << 20
	reserveBytes     = 16 << 20
	userReserveBytes = 256 << 10
	// A file holds at most a filesPerStream-th of its stream's capacity, and maxFileBytes.
	filesPerStream = 8
	maxFileBytes   = 16 << 20
	fileSuffix     = ".1.zst"
)

// Log is safe for concurrent use. A nil Log records nothing.
type Log struct {
	directory       string
	streamBytes     int64
	logger          *slog.Logger
	writes, changes stream
	// isDirty wakes the goroutine that flushes, and hasNewFile the one that evicts.
	isDirty, hasNewFile chan struct{}
	// evictionMutex guards the streams' userShares. It precedes fileMutex.
	evictionMutex sync.Mutex

	// fileMutex guards encoder and the streams' files.
	fileMutex sync.Mutex
	encoder   *zstd.Encoder

	cancel  context.CancelFunc
	flusher sync.WaitGroup
}

type stream struct {
	name string

	mutex        sync.Mutex
	buffer       []byte
	droppedCount int
	// droppedUnixMs is the time of the last drop.
	droppedUnixMs int64
	// reservedBytes has what each user has added past maxBufferBytes.
	reservedBytes map[string]int

	// userShares caches measureUserShares by file name.
	userShares map[string]map[string]float64
	// knownFiles has the time of each file's last write, by name. Log.fileMutex guards it.
	knownFiles map[string]time.Time
	// unwrittenLosses goes into the next frame. Log.fileMutex guards it.
	unwrittenLosses losses
	// file is nil until the next flush. spare and frame are reused buffers.
	file         *os.File
	fileBytes    int64
	spare, frame []byte
}

func newEncoder(destination io.Writer) (*zstd.Encoder, error) {
	return zstd.NewWriter(destination,
		zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1), zstd.WithWindowSize(1<<18))
}

// Open returns a Log that keeps about capacityBytes in directory. It writes nothing before the first record.
func Open(directory string, capacityBytes int64, logger *slog.Logger) (*Log, error) {
	encoder, err := newEncoder(nil)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(context.Background())
	l := &Log{
		directory: directory, streamBytes: capacityBytes / 2, logger: logger, encoder: encoder, cancel: cancel,
		writes: stream{name: "writes"}, changes: stream{name: "changes"}, isDirty: make(chan struct{}, 1),
		hasNewFile: make(chan struct{}, 1),
	}
	l.detectAllRemovals() // It learns the files of earlier processes.
	l.flusher.Go(func() { l.runEvictions(ctx) })
	l.flusher.Go(func() { l.runFlushes(ctx) })
	return l, nil
}

// Close writes and syncs the remaining records.
func (l *Log) Close() error {
	l.cancel()
	l.flusher.Wait()
	l.detectAllRemovals()
	err := l.flush()
	l.fileMutex.Lock()
	defer l.fileMutex.Unlock()
	return errors.Join(err, l.writes.closeFile(), l.changes.closeFile())
}

// Append copies record. isWrite selects the stream of new versions.
func (l *Log) Append(record *auditpb.Record, isWrite bool) {
	if l == nil {
		return
	}
	s := &l.changes
	if isWrite {
		s = &l.writes
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.buffer) >= maxBufferBytes && !s.takeReserve(record) {
		s.droppedCount, s.droppedUnixMs = s.droppedCount+1, time.Now().UnixMilli()
		return
	}
	if len(s.buffer) == 0 {
		wait.Notify(l.isDirty)
	}
	s.buffer = appendRecord(s.buffer, record)
}

func (s *stream) takeReserve(record *auditpb.Record) bool {
	if len(s.buffer) >= maxBufferBytes+reserveBytes || s.reservedBytes[record.User] >= userReserveBytes {
		return false
	}
	if s.reservedBytes == nil {
		s.reservedBytes = map[string]int{}
	}
	s.reservedBytes[record.User] += record.SizeVT()
	return true
}

func appendRecord(buffer []byte, record *auditpb.Record) []byte {
	size := record.SizeVT()
	buffer = slices.Grow(binary.AppendUvarint(buffer, uint64(size)), size)
	buffer = buffer[:len(buffer)+size]
	_, _ = record.MarshalToSizedBufferVT(buffer) // A Record has no field whose encoding can fail.
	return buffer
}

func (l *Log) runFlushes(ctx context.Context) {
	for hasFailed := false; ; {
		select {
		case <-l.isDirty:
		case <-ctx.Done():
			return
		}
		wait.Pause(ctx, flushInterval)
		err := l.flush()
		if err != nil && !hasFailed {
			l.logger.Error("the audit log is not being written", "error", err)
		}
		hasFailed = err != nil
	}
}

func (l *Log) flush() error {
	l.fileMutex.Lock()
	defer l.fileMutex.Unlock()
	return errors.Join(l.flushStream(&l.changes), l.flushStream(&l.writes))
}

// flushStream keeps the records after an error, for another file.
func (l *Log) flushStream(s *stream) error {
	s.mutex.Lock()
	records, droppedCount, droppedUnixMs := s.buffer, s.droppedCount, s.droppedUnixMs
	s.buffer, s.spare, s.droppedCount = s.spare[:0], nil, 0
	s.mutex.Unlock()
	if droppedCount > 0 {
		s.unwrittenLosses.droppedUnixMs = droppedUnixMs
		l.logger.Error("records of the audit log were dropped", "record_count", droppedCount)
	}
	s.closeRemovedFile()
	err := l.writeFrame(s, records)
	s.mutex.Lock()
	if err == nil {
		s.spare, s.reservedBytes = records, nil
		s.mutex.Unlock()
		return nil
	}
	s.buffer = append(records, s.buffer...)
	s.mutex.Unlock()
	wait.Notify(l.isDirty)
	return errors.Join(err, s.closeFile())
}

func (l *Log) writeFrame(s *stream, records []byte) error {
	if len(records) == 0 && s.unwrittenLosses == (losses{}) {
		return nil
	}
	if s.file == nil || s.fileBytes >= min(l.streamBytes/filesPerStream, maxFileBytes) {
		if err := l.startFile(s); err != nil {
			return err
		}
	}
	s.frame = l.encoder.EncodeAll(s.unwrittenLosses.appendRecords(records), s.frame[:0])
	count, err := s.file.Write(s.frame)
	if s.fileBytes += int64(count); err != nil && s.fileBytes == 0 {
		_ = s.removeFile(s.file.Name()) // A full disk must not collect an empty file for each attempt.
	}
	if err == nil {
		err = s.file.Sync()
	}
	if err == nil {
		s.unwrittenLosses, s.knownFiles[filepath.Base(s.file.Name())] = losses{}, time.Now()
	}
	return err
}

func (s *stream) closeFile() (err error) {
	if s.file != nil {
		err = errors.Join(s.file.Sync(), s.file.Close())
	}
	s.file, s.fileBytes = nil, 0
	return err
}

// listFiles returns a stream's files, newest first.
func (l *Log) listFiles(s *stream) (files []os.FileInfo, err error) {
	entries, err := os.ReadDir(l.directory)
	if errors.Is(err, os.ErrNotExist) {
		return nil, nil
	}
	for _, entry := range slices.Backward(entries) {
		if strings.HasPrefix(entry.Name(), s.name+"-") && strings.HasSuffix(entry.Name(), fileSuffix) {
			if info, err := entry.Info(); err == nil { // It may have been removed since.
				files = append(files, info)
			}
		}
	}
	return files, err
}

func (l *Log) startFile(s *stream) (err error) {
	if err := errors.Join(s.closeFile(), os.MkdirAll(l.directory, 0o700)); err != nil {
		return err
	}
	wait.Notify(l.hasNewFile) // Also if this fails, since an eviction may free a full disk.
	if err := l.detectRemovals(s); err != nil {
		return err
	}
	name := fmt.Sprintf("%s-%020d%s", s.name, time.Now().UnixNano(), fileSuffix)
	if s.file, err = os.OpenFile(filepath.Join(l.directory, name), os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600); err != nil {
		return err
	}
	if err = errors.Join(durable.SyncDirectory(vfs.Default, l.directory), durable.SyncDirectory(vfs.Default, filepath.Dir(l.directory))); err != nil {
		_ = os.Remove(s.file.Name()) // Each attempt would leave an empty file.
	}
	return err
}
