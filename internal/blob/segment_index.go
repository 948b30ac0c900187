package blob

import (
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/mobula-store/mobula/internal/checksum"
)

// An index file is a sequence of frames:
//
//	crc[4] kind[1] payloadSize[4] payload
//
// crc is the CRC-32C of the rest of the frame, seeded with the segment's salt. The file of a sealed segment starts
// with a table frame, which lists the live records as shard[4] writer[8] sequence[8] location[8]. Each deletion
// frame lists offset[4] of records deleted later. Without a valid table, recovery scans the segment.
const (
	tableFrame    = 1
	deletionFrame = 2

	frameHeaderSize = 9
	tableRowSize    = encodedKeySize + 8
)

func encodeFrame(salt uint32, kind byte, payload []byte) []byte {
	frame := make([]byte, frameHeaderSize, frameHeaderSize+len(payload))
	frame[4] = kind
	littleEndian.PutUint32(frame[5:], uint32(len(payload)))
	frame = append(frame, payload...)
	littleEndian.PutUint32(frame, checksum.UpdateBlock(salt, frame[4:]))
	return frame
}

// decodeFrame decodes the frame at the start of content.
func decodeFrame(content []byte, salt uint32) (kind byte, payload []byte, valid bool) {
	if len(content) < frameHeaderSize {
		return 0, nil, false
	}
	end := frameHeaderSize + int(littleEndian.Uint32(content[5:]))
	if end > len(content) || littleEndian.Uint32(content) != checksum.UpdateBlock(salt, content[4:end]) {
		return 0, nil, false
	}
	return content[4], content[frameHeaderSize:end], true
}

// segmentIndex is the valid prefix of an index file.
type segmentIndex struct {
	hasTable       bool
	entries        []entry
	deletedOffsets map[int64]bool
	validSize      int
	// unknownKind is the kind of an intact frame that this binary cannot read, or 0.
	unknownKind byte
}

func decodeSegmentIndex(content []byte, number, salt uint32) segmentIndex {
	result := segmentIndex{deletedOffsets: map[int64]bool{}}
	for {
		kind, payload, valid := decodeFrame(content[result.validSize:], salt)
		if !valid {
			return result
		}
		switch kind {
		case tableFrame:
			result.hasTable = true
			result.entries = make([]entry, 0, len(payload)/tableRowSize)
			for row := range slices.Chunk(payload, tableRowSize) {
				k := decodeKey(row)
				result.entries = append(result.entries, entry{k.writer, k.sequence, k.shard, number, littleEndian.Uint64(row[encodedKeySize:])})
			}
		case deletionFrame:
			for offset := range slices.Chunk(payload, 4) {
				result.deletedOffsets[int64(littleEndian.Uint32(offset))] = true
			}
		default:
			result.unknownKind = kind
			return result
		}
		result.validSize += frameHeaderSize + len(payload)
	}
}

// flushIndexFile brings the index file of g up to date. The caller holds compactionMutex.
func (s *Store) flushIndexFile(g *segment) error {
	s.mutex.Lock()
	deletedOffsets, rewrite := g.deletedOffsets, g.sealed && g.needsTable
	g.deletedOffsets, g.needsTable = nil, g.needsTable && !rewrite
	s.mutex.Unlock()

	var err, parityErr error
	if rewrite {
		parityErr = s.syncSegmentParity(g)
		err = s.writeTable(g)
	} else if len(deletedOffsets) > 0 {
		err = s.appendDeletions(g, deletedOffsets)
	}
	if err != nil {
		s.mutex.Lock()
		g.needsTable = true
		s.mutex.Unlock()
	}
	return errors.Join(err, parityErr)
}

func (s *Store) writeTable(g *segment) error {
	entries := s.collectLiveEntries(g)
	payload := make([]byte, 0, len(entries)*tableRowSize)
	for _, e := range entries {
		payload = littleEndian.AppendUint64(appendKey(payload, e.getKey()), e.location)
	}
	frame := encodeFrame(g.salt, tableFrame, payload)
	g.indexFileSize = int64(len(frame))
	return replaceFile(s.fs, s.makeIncomingPath(), g.path+indexSuffix, frame)
}

func (s *Store) appendDeletions(g *segment, offsets []uint32) error {
	payload := make([]byte, 0, 4*len(offsets))
	for _, offset := range offsets {
		payload = littleEndian.AppendUint32(payload, offset)
	}
	file, err := s.fs.OpenReadWrite(g.path+indexSuffix, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	frame := encodeFrame(g.salt, deletionFrame, payload)
	if _, err = file.WriteAt(frame, g.indexFileSize); err == nil {
		g.indexFileSize += int64(len(frame))
	}
	return errors.Join(err, file.Close())
}
