package inputcheck

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"
	"math/bits"

	"github.com/mobula-store/mobula/internal/compression"
)

// From version 3 on, a CRC covers each container's header and each block as it is stored, so nothing is decompressed.
// Version 2.1 has no checksums, and only its structure is checked.

const (
	cramDefinitionSize, cramVersionOffset = 26, 4
	// cramEOFPosition is the alignment start of the EOF container.
	cramEOFPosition = 4542278
	// cramHeaderSlack is how far the file's header may exceed its container, whose size htslib understates in version 2.1.
	cramHeaderSlack = 16
	// An ITF-8 integer has at most 5 bytes, and an LTF-8 integer 9.
	maxITF8Size, maxLTF8Size = 5, 9
)

var (
	errNoEOFContainer = missingEndError("EOF container")
	errContainerSize  = errors.New("a container's blocks do not have its size")
)

// cramParser reads fields, and returns zeros after its first error.
type cramParser struct {
	*decoder
	hasCRCs  bool
	checksum uint32
	err      error
}

func hasCRAMChecksums(definition []byte) bool { return definition[cramVersionOffset] >= 3 }

func (d *decoder) decodeCRAM() error {
	p := cramParser{decoder: d}
	p.hasCRCs = hasCRAMChecksums(p.readBytes(cramDefinitionSize))
	isEOF := p.parseContainer(true)
	for p.err == nil && !d.isAtEnd() {
		if next, _ := d.source.Peek(cramDefinitionSize); isEOF && compression.DetectFormat(next) == compression.CRAM {
			p.hasCRCs = hasCRAMChecksums(p.readBytes(cramDefinitionSize))
			isEOF = p.parseContainer(true)
		} else {
			isEOF = p.parseContainer(false)
		}
	}
	if p.err == nil && !isEOF {
		return errNoEOFContainer
	}
	return p.err
}

// parseContainer reports whether the container is the EOF container.
func (p *cramParser) parseContainer(isFileHeader bool) (isEOF bool) {
	p.checksum = 0
	size := int64(binary.LittleEndian.Uint32(p.readBytes(4)))
	_, position, _, recordCount := p.readITF8(), p.readITF8(), p.readITF8(), p.readITF8()
	p.readInteger(maxLTF8Size) // The record counter.
	p.readInteger(maxLTF8Size) // The number of bases.
	blockCount := p.readITF8()
	// A negative count must fail the checksum here, and not consume the rest of the file.
	for landmarkCount := int32(p.readITF8()); landmarkCount > 0 && p.err == nil; landmarkCount-- {
		p.readITF8()
	}
	p.verifyChecksum()
	end := p.getOffset() + size
	var slack int64
	if isFileHeader {
		slack = cramHeaderSlack
	} else if p.hasCRCs {
		slack = crc32.Size * blockCount // When samtools reheader converts version 2.1, it keeps each container's size.
	}
	// Padding may follow the blocks of the file's header. Elsewhere, some writers miscount the blocks.
	hasNextBlock := func() bool {
		if isFileHeader {
			return p.getOffset() < end && blockCount > 0
		}
		return p.getOffset() < end || p.getOffset() > end && blockCount > 0
	}
	for ; p.err == nil && hasNextBlock(); blockCount-- {
		p.parseBlock(end + slack)
	}
	p.skipBytes(end - p.getOffset())
	return recordCount == 0 && position == cramEOFPosition
}

func (p *cramParser) parseBlock(containerEnd int64) {
	p.checksum = 0
	p.readBytes(2) // The method and the content type.
	_, size, _ := p.readITF8(), p.readITF8(), p.readITF8()
	if p.err == nil && p.getOffset()+size > containerEnd {
		p.err = errContainerSize
	}
	p.skipBytes(size)
	p.verifyChecksum()
}

// readBytes returns a buffer that the next call overwrites.
func (p *cramParser) readBytes(size int) []byte {
	field := p.buffer[:size]
	if p.err == nil {
		p.err = p.ctx.Err()
	}
	if p.err == nil {
		_, p.err = io.ReadFull(p.source, field)
	}
	if p.err != nil {
		clear(field)
	}
	p.checksum = crc32.Update(p.checksum, crc32.IEEETable, field)
	return field
}

func (p *cramParser) skipBytes(size int64) {
	for ; size > 0 && p.err == nil; size -= int64(len(p.buffer)) {
		p.readBytes(int(min(size, int64(len(p.buffer)))))
	}
}

func (p *cramParser) readITF8() int64 { return p.readInteger(maxITF8Size) }

// readInteger reads an integer whose first byte starts with a one for each further byte.
func (p *cramParser) readInteger(maxSize int) int64 {
	first := p.readBytes(1)[0]
	restSize := min(bits.LeadingZeros8(^first), maxSize-1)
	value := int64(first & (0xff >> restSize))
	for index, next := range p.readBytes(restSize) {
		if maxSize == maxITF8Size && index == maxITF8Size-2 {
			return value<<4 | int64(next&0x0f)
		}
		value = value<<8 | int64(next)
	}
	return value
}

func (p *cramParser) verifyChecksum() {
	if expected := p.checksum; p.hasCRCs && binary.LittleEndian.Uint32(p.readBytes(4)) != expected && p.err == nil {
		p.err = errChecksum
	}
}
