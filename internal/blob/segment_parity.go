package blob

// A segment's parity follows its records in the background. Stored parity may be all that is left of a bad sector, so
// it is only extended by the appended bytes, or replaced for a chunk whose live records are all intact.
//
// Since format version 5 the file ends in coveredSize[8], the part of the segment that it covers.

import (
	"errors"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/mobula-store/mobula/internal/chunkpool"
	"github.com/mobula-store/mobula/internal/format"
	"github.com/mobula-store/mobula/internal/rpc"
)

const parityTrailerSize = 8

// readSegment is readSectors for the file of g. Its error concerns the whole file or the process.
func (s *Store) readSegment(g *segment, buffer []byte, offset int64) (unreadableOffsets []int64, err error) {
	path := g.path + segmentSuffix
	if err := readPathAt(s.fs, path, buffer, offset); rpc.GetCode(err) != rpc.Corrupt {
		return nil, err
	}
	// The page cache fails a whole folio for one of its sectors.
	file, err := s.uncachedFS.Open(path)
	if err != nil {
		return nil, classifyReadError(path, err)
	}
	defer file.Close()
	return readSectors(file, buffer, offset), nil
}

// extendSegmentParity covers the first size bytes of g. The caller holds compactionMutex.
func (s *Store) extendSegmentParity(g *segment, size int64) error {
	if err := s.space.checkFreeBytes(getParityOffset(size-g.paritySize.Load()) + 2*chunkParitySize); err != nil {
		return nil //nolint:nilerr // A later pass adds the parity once there is space.
	}
	file, err := s.fs.OpenReadWrite(g.path+paritySuffix, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	defer file.Close()
	buffer := chunkpool.Allocate()
	defer buffer.Release()
	for start := g.paritySize.Load(); start < size; start = g.paritySize.Load() {
		chunkOffset := start / chunkSize * chunkSize
		chunk := buffer.Memory[:min(chunkSize, size-chunkOffset)]
		var parity chunkParity
		if start > chunkOffset && readFull(file, parity[:], getParityOffset(start)) != nil {
			start, parity = chunkOffset, chunkParity{}
		}
		sectorOffset := start / sectorSize * sectorSize
		if _, err := s.readSegment(g, chunk[sectorOffset-chunkOffset:], sectorOffset); err != nil {
			return err
		}
		clear(chunk[:start-chunkOffset])
		parity.addChunk(chunk)
		// One write, so that a crash of the process does not separate the parity from its trailer.
		content, end := parity[:], chunkOffset+int64(len(chunk))
		if format.GetActive() >= format.Version5 {
			content = littleEndian.AppendUint64(content, uint64(end))
		}
		if _, err := file.WriteAt(content, getParityOffset(start)); err != nil {
			g.needsParityCheck.Store(true)
			return err
		}
		g.paritySize.Store(end)
	}
	return nil
}

// readParitySize returns the part of g that its stored parity covers. Without a trailer, it takes the last chunk for complete.
func (s *Store) readParitySize(g *segment) int64 {
	info, err := s.fs.Stat(g.path + paritySuffix)
	if err != nil {
		return 0
	}
	maxSize := info.Size() / chunkParitySize * chunkSize
	var trailer [parityTrailerSize]byte
	if readPathAt(s.fs, g.path+paritySuffix, trailer[:], getParityOffset(maxSize)) == nil {
		if size := int64(littleEndian.Uint64(trailer[:])); size > 0 && size <= maxSize && size > maxSize-chunkSize {
			return size
		}
	}
	return min(maxSize, g.size)
}

// syncSegmentParity makes the parity of g durable, if it has any.
func (s *Store) syncSegmentParity(g *segment) error {
	file, err := s.fs.Open(g.path + paritySuffix)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}

// recordVerification requests one check of the parity of g for each pass over its live records.
func (s *Store) recordVerification(g *segment, e entry) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if g.verifiedBytes == 0 {
		g.needsParityCheck.Store(true)
	}
	if g.verifiedBytes += e.getRecordSize(); g.verifiedBytes >= g.liveBytes {
		g.verifiedBytes = 0
	}
}

// findDamagedChunks returns the part of g that its parity covers, and the indexes of the chunks with a damaged record among live.
func (s *Store) findDamagedChunks(g *segment, live []entry) (content []byte, isDamaged map[int64]bool, err error) {
	content, isDamaged = make([]byte, g.paritySize.Load()), map[int64]bool{}
	if _, err := s.readSegment(g, content, 0); err != nil {
		return nil, nil, err
	}
	for _, e := range live {
		start, end := e.getOffset(), e.getOffset()+e.getRecordSize()
		if end <= int64(len(content)) {
			if _, _, err := g.decodeRecord(e, content[start:end]); err == nil {
				continue
			}
		}
		for offset := start; offset < min(end, int64(len(content))); offset = (offset/chunkSize + 1) * chunkSize {
			isDamaged[offset/chunkSize] = true
		}
	}
	return content, isDamaged, nil
}

// renewSegmentParity replaces the stale or damaged parity of intact chunks. The caller holds compactionMutex.
func (s *Store) renewSegmentParity(g *segment) error {
	content, isDamaged, err := s.findDamagedChunks(g, s.collectLiveEntries(g))
	for offset := int64(0); offset < int64(len(content)); offset += chunkSize {
		if !isDamaged[offset/chunkSize] {
			s.refreshParity(g.path, content[offset:min(offset+chunkSize, int64(len(content)))], offset)
		}
	}
	return err
}
