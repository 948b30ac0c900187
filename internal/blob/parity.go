package blob

// Parity recovers the bytes of a bad sector in a copy that has no other source. PATH.parity has, for each chunk of
// PATH.data or PATH.segment, stripeCount sectors: sector N is the XOR of the chunk's sectors whose index is N modulo
// stripeCount. Bytes past the file's end count as zeros.
//
// No small write waits for parity, which may be missing, stale or damaged: a correction counts only if it passes the bytes' own
// checksum. It is never written back either, since a task that has read the file must still see its verification fail.
// See journal/parity.md.

import (
	"bytes"
	"crypto/subtle"
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	paritySuffix = ".parity"

	sectorSize      = 4096
	stripeCount     = 3
	chunkParitySize = stripeCount * sectorSize
)

// chunkParity is the parity of one chunk.
type chunkParity [chunkParitySize]byte

func getParityOffset(dataOffset int64) int64 { return dataOffset / chunkSize * chunkParitySize }

// addChunk applies at most chunkSize bytes that start at a chunk's boundary.
func (p *chunkParity) addChunk(chunk []byte) {
	for row := range slices.Chunk(chunk, chunkParitySize) {
		subtle.XORBytes(p[:], p[:], row)
	}
}

// getStripe returns the sector that covers the one at dataOffset.
func (p *chunkParity) getStripe(dataOffset int64) []byte {
	return p[dataOffset%chunkSize%chunkParitySize:][:sectorSize]
}

func writeParity(file vfs.File, chunk []byte, dataOffset int64) error {
	var parity chunkParity
	parity.addChunk(chunk)
	_, err := file.WriteAt(parity[:], getParityOffset(dataOffset))
	return err
}

// refreshParity stores the parity of a verified chunk of the block file at path, unless that is there.
// A failure leaves it to the next scrub.
func (s *Store) refreshParity(path string, chunk []byte, offset int64) {
	var expected, stored chunkParity
	expected.addChunk(chunk)
	if readPathAt(s.uncachedFS, path+paritySuffix, stored[:], getParityOffset(offset)) == nil && stored == expected {
		return
	}
	if s.space.checkFreeBytes(chunkParitySize) != nil {
		return
	}
	file, err := s.fs.OpenReadWrite(path+paritySuffix, vfs.WriteCategoryUnspecified)
	if err == nil {
		err = errors.Join(writeParity(file, chunk, offset), file.Close())
	}
	if err != nil {
		s.logger.Warn("parity was not stored", "path", path, "error", err)
	}
}

// readSectors fills buffer, with zeros in place of the sectors that cannot be read. It returns their offsets.
func readSectors(file vfs.File, buffer []byte, offset int64) (unreadableOffsets []int64) {
	if readFull(file, buffer, offset) == nil {
		return nil
	}
	for sector := range slices.Chunk(buffer, sectorSize) {
		if count, _ := file.ReadAt(sector, offset); count < len(sector) {
			clear(sector[count:])
			unreadableOffsets = append(unreadableOffsets, offset)
		}
		offset += sectorSize
	}
	return unreadableOffsets
}

// damagedRange is bytes of a file that have failed their check.
type damagedRange struct {
	dataPath, parityPath string
	// coveredSize is the part of the file that the parity includes.
	coveredSize    int64
	offset, length int64
	isIntact       func(content []byte) bool
}

// correctRange returns the intact bytes of r, or nil. It finds them if the damage lies within stripeCount consecutive
// sectors, and the rest of their stripes is intact.
func (s *Store) correctRange(r damagedRange) []byte {
	end := r.offset + r.length
	if end > r.coveredSize {
		return nil
	}
	file, err := s.uncachedFS.Open(r.dataPath)
	if err != nil {
		return nil
	}
	defer file.Close()
	start := r.offset / chunkSize * chunkSize
	chunks := make([]byte, roundUp(end, chunkSize)-start)
	readSectors(file, chunks[:min(int64(len(chunks)), r.coveredSize-start)], start)
	// Each stripe of a syndrome is the difference between its damaged sector and the right one.
	syndromes := make([]chunkParity, len(chunks)/chunkSize)
	for index := range syndromes {
		offset := int64(index) * chunkSize
		if readPathAt(s.uncachedFS, r.parityPath, syndromes[index][:], getParityOffset(start+offset)) == nil {
			syndromes[index].addChunk(chunks[offset:][:chunkSize])
		}
	}
	// Bit N of mask selects the Nth sector from first. A second call undoes the first.
	applySyndromes := func(first int64, mask int) {
		for offset := first; mask != 0 && offset < int64(len(chunks)); offset, mask = offset+sectorSize, mask>>1 {
			if sector := chunks[offset:][:sectorSize]; mask&1 != 0 {
				subtle.XORBytes(sector, sector, syndromes[offset/chunkSize].getStripe(offset))
			}
		}
	}
	content := chunks[r.offset-start : end-start]
	for first := (r.offset - start) / sectorSize * sectorSize; first < end-start; first += sectorSize {
		for mask := 1; mask < 1<<stripeCount; mask += 2 {
			if applySyndromes(first, mask); r.isIntact(content) {
				return bytes.Clone(content)
			}
			applySyndromes(first, mask)
		}
	}
	return nil
}
