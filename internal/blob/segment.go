package blob

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/mobula-store/mobula/internal/checksum"
	"github.com/mobula-store/mobula/internal/durable"
	"github.com/mobula-store/mobula/internal/rpc"
)

const (
	segmentSuffix     = ".segment"
	indexSuffix       = ".index"
	segmentNameFormat = "%08x-%08x"
)

// segment is an append-only file of small copies.
type segment struct {
	number, salt uint32
	// path has no suffix.
	path string
	file vfs.File
	// references counts the segment table and the reads in progress.
	references atomic.Int32
	// paritySize is the part of the file that its parity covers. It changes under Store.compactionMutex.
	paritySize atomic.Int64
	// needsParityCheck requests renewSegmentParity.
	needsParityCheck atomic.Bool

	// Guarded by Store.mutex.
	size, liveBytes int64
	// verifiedBytes is the progress of the current pass of the scrub.
	verifiedBytes int64
	// A sealed segment gains no more index entries.
	sealed bool
	// needsTable means that the index file must be rewritten once the segment is sealed.
	needsTable bool
	// deletedOffsets are the deletions that the index file lacks.
	deletedOffsets []uint32

	// Guarded by Store.compactionMutex.
	indexFileSize int64
	// observedSize is size at the previous maintenance pass.
	observedSize int64
	// compactionTime is the earliest time of a background compaction, or zero if there is too little garbage.
	compactionTime time.Time
	// isUnlinked is set once checkName has failed. Compaction then relocates the records.
	isUnlinked bool
}

func (s *Store) newSegment(number, salt uint32) *segment {
	g := &segment{number: number, salt: salt, path: s.fs.PathJoin(s.segmentDirectory, fmt.Sprintf(segmentNameFormat, number, salt))}
	g.references.Store(1)
	return g
}

// createSegment adds an empty segment whose directory entry is durable.
func (s *Store) createSegment() (*segment, error) {
	g := s.newSegment(s.lastNumber.Add(1), rand.Uint32())
	var err error
	if g.file, err = s.fs.Create(g.path+segmentSuffix, vfs.WriteCategoryUnspecified); err != nil {
		return nil, err
	}
	if err := durable.SyncDirectory(s.fs, s.segmentDirectory); err != nil {
		g.release()
		s.removePaths(g.path + segmentSuffix)
		return nil, err
	}
	g.needsTable = true
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.segments[g.number] = g
	return g, nil
}

func (g *segment) release() {
	if g.references.Add(-1) == 0 {
		_ = g.file.Close() // Every acknowledged write has been synced.
	}
}

// checkName returns Corrupt if the open file has been removed or replaced, so that a restart would not find its records.
func (g *segment) checkName(fileSystem vfs.FS) error {
	path := g.path + segmentSuffix
	named, err := fileSystem.Stat(path)
	if err != nil {
		return classifyReadError(path, err)
	}
	opened, err := g.file.Stat()
	if err != nil {
		return classifyReadError(path, err)
	}
	namedInode, _ := named.Sys().(*syscall.Stat_t)
	if openedInode, _ := opened.Sys().(*syscall.Stat_t); namedInode != nil && openedInode != nil && namedInode.Ino != openedInode.Ino {
		return rpc.Errorf(rpc.Corrupt, "%s has been replaced by another file", path)
	}
	return nil
}

// readRecord returns the verified data and header of e.
func (g *segment) readRecord(e entry, buffer []byte) ([]byte, recordHeader, error) {
	record := slices.Grow(buffer[:0], int(e.getRecordSize()))[:e.getRecordSize()]
	if !readCached(g.file, record, e.getOffset()) {
		if err := readFull(g.file, record, e.getOffset()); err != nil {
			return nil, recordHeader{}, classifyReadError(g.path+segmentSuffix, err)
		}
	}
	return g.decodeRecord(e, record)
}

func (g *segment) decodeRecord(e entry, record []byte) ([]byte, recordHeader, error) {
	header, valid := decodeRecordHeader(record, g.salt)
	data := record[e.getHeaderSize():]
	if !valid || header.key != e.getKey() || header.size != len(data) || header.checksum != checksum.Compute(data) {
		return nil, recordHeader{}, rpc.Errorf(rpc.Corrupt, "copy %v at offset %d of %s fails its checksum", e.getKey(), e.getOffset(), g.path+segmentSuffix)
	}
	return data, header, nil
}

// discardRecord turns the record of e into garbage. The caller holds Store.mutex.
func (g *segment) discardRecord(e entry) {
	g.liveBytes -= e.getRecordSize()
	g.deletedOffsets = append(g.deletedOffsets, uint32(e.getOffset()))
}

// collectLiveEntries returns the entries that point into g. Records that are appended meanwhile may be absent.
func (s *Store) collectLiveEntries(g *segment) []entry {
	const entriesPerLock = 8192
	var entries []entry
	for cursor, done := (key{}), false; !done; {
		done = true
		visitedCount := 0
		s.mutex.RLock()
		for e := range s.index.iterateFrom(cursor) {
			if visitedCount++; visitedCount > entriesPerLock {
				cursor, done = e.getKey(), false
				break
			}
			if e.number == g.number && !e.isLarge() {
				entries = append(entries, e)
			}
		}
		s.mutex.RUnlock()
	}
	return entries
}
