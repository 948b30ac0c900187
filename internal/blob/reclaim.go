package blob

// Compaction needs free space for the records that it relocates. If other files have taken the reserve, it gets that
// space from the segment itself, by deallocating the blocks without live records, and from a ballast file.

import (
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	ballastName = "ballast"
	// ballastBytes holds one batch of relocated records and its preallocation.
	ballastBytes = 4 << 20
	// diskBlockSize aligns holes, so that no block with live bytes is rewritten.
	diskBlockSize = 4096
)

// ensureBallast creates the ballast if the disk has room above the reserve. The caller holds compactionMutex.
func (s *Store) ensureBallast() error {
	if s.hasBallast || s.space.diskFreeBytes.Load() < ballastBytes {
		return nil
	}
	file, err := s.fs.OpenReadWrite(s.ballastPath, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	s.hasBallast = true
	// A file system without preallocation gets an empty ballast.
	_ = file.Preallocate(0, ballastBytes)
	return file.Close()
}

// reclaimInPlace frees space without needing any. live holds all live entries of the sealed segment g,
// in order of offset. After a crash, a deleted record may come back as a corrupt one. The caller holds compactionMutex.
func (s *Store) reclaimInPlace(g *segment, live []entry) error {
	s.removePaths(s.ballastPath)
	s.hasBallast = false
	// A hole invalidates the parity of its chunk, which a damaged record needs.
	_, isDamaged, err := s.findDamagedChunks(g, live)
	if err != nil {
		return err
	}
	file, err := s.fs.OpenReadWrite(g.path+segmentSuffix, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	g.needsParityCheck.Store(true)
	punchRange := func(start, end int64) {
		start, end = roundUp(start, diskBlockSize), end/diskBlockSize*diskBlockSize
		for ; start < end && err == nil; start = roundUp(start+1, chunkSize) {
			if !isDamaged[start/chunkSize] {
				err = punchHole(file, start, min(end, roundUp(start+1, chunkSize))-start)
			}
		}
	}
	var offset int64
	for _, e := range live {
		punchRange(offset, e.getOffset())
		offset = e.getOffset() + e.getRecordSize()
	}
	punchRange(offset, g.size)
	return errors.Join(err, file.Close())
}
