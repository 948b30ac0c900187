package blob

// A reader that has tried every copy asks for a correction with the parity. The copy stays flagged, so it is repaired.

import (
	"github.com/mobula-store/mobula/internal/checksum"
	"github.com/mobula-store/mobula/internal/rpc"
)

// correctBlocks is readBlocks for a range that has failed there. It reports whether it has filled destination.
func (s *Store) correctBlocks(path string, fileSize int64, destination []byte, offset int64) bool {
	for len(destination) > 0 {
		start := offset / blockSize * blockSize
		block := make([]byte, min(blockSize, fileSize-start))
		if readBlocks(s.fs, path, fileSize, block, start) != nil {
			var crc [4]byte
			if readPathAt(s.fs, path+crcSuffix, crc[:], getCRCOffset(start)) != nil {
				return false
			}
			block = s.correctRange(damagedRange{
				dataPath: path + dataSuffix, parityPath: path + paritySuffix, coveredSize: fileSize,
				offset: start, length: int64(len(block)),
				isIntact: func(block []byte) bool { return checksum.ComputeBlock(block) == littleEndian.Uint32(crc[:]) },
			})
			if block == nil {
				return false
			}
		}
		count := copy(destination, block[offset-start:])
		destination, offset = destination[count:], offset+int64(count)
	}
	return true
}

// readCorrected is readAt that also uses the parity.
func (c *largeCopy) readCorrected(destination []byte, offset int64) error {
	s := c.store
	return c.forEachExtent(destination, offset, func(path string, fileSize int64, part []byte, offset int64) error {
		err := s.recordCorruption(c.entry, readBlocks(s.fs, path, fileSize, part, offset))
		if rpc.GetCode(err) == rpc.Corrupt && s.correctBlocks(path, fileSize, part, offset) {
			return nil
		}
		return err
	})
}

// correctRecord returns the small copy k, or else damage, the error of its record.
func (s *Store) correctRecord(k key, damage error) (openCopy, error) {
	s.mutex.RLock()
	e, err := s.findEntry(k)
	g := s.segments[e.number]
	s.mutex.RUnlock()
	if err != nil || e.isLarge() {
		return openCopy{}, damage
	}
	record := s.correctSegmentRange(g, e.getOffset(), e.getRecordSize(), func(record []byte) bool {
		_, _, err := g.decodeRecord(e, record)
		return err == nil
	})
	if record == nil {
		return openCopy{}, damage
	}
	data, header, _ := g.decodeRecord(e, record) // isIntact has accepted it.
	return openCopy{key: k, size: e.getSize(), checksum: header.checksum, data: data, label: header.label}, nil
}

// correctHeader returns bytes that start with the valid header at offset of g, or nil.
func (s *Store) correctHeader(g *segment, offset int64) []byte {
	length := min(maxHeaderSize, g.paritySize.Load()-offset)
	if length < recordHeaderSize {
		return nil
	}
	return s.correctSegmentRange(g, offset, length, func(content []byte) bool {
		_, valid := decodeRecordHeader(content, g.salt)
		return valid
	})
}

func (s *Store) correctSegmentRange(g *segment, offset, length int64, isIntact func([]byte) bool) []byte {
	return s.correctRange(damagedRange{
		dataPath: g.path + segmentSuffix, parityPath: g.path + paritySuffix, coveredSize: g.paritySize.Load(),
		offset: offset, length: length, isIntact: isIntact,
	})
}
