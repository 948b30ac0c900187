package gunzip

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
)

// The gzip packages refuse a name or a comment of over 511 bytes, which RFC 1952 allows.

const (
	// BlockHeaderBytes is the size of a BGZF block's usual header.
	BlockHeaderBytes = headerBytes + 2 + blockSubfieldBytes

	headerBytes, flagsOffset = 10, 3

	headerCRCFlag = 1 << 1
	extraFlag     = 1 << 2
	nameFlag      = 1 << 3
	commentFlag   = 1 << 4
	reservedFlags = 0xe0

	// BGZF's subfield of the extra field ends in the block's size less one.
	blockSubfieldHeader = "BC\x02\x00"
	blockSubfieldBytes  = 6
)

type memberHeader struct {
	// blockSize is 0 unless the member is a BGZF block. isStandardBlock is set if its header has no other field.
	blockSize       int64
	isStandardBlock bool
}

func (r *Reader) readHeader() (header memberHeader, _ error) {
	var checksum uint32
	isComplete := true
	// readField returns zeros after the end of the input. The result is valid until the next call.
	readField := func(size int) []byte {
		r.field = append(r.field[:0], make([]byte, size)...)
		isComplete = isComplete && r.readBytes(r.field)
		checksum = crc32.Update(checksum, crc32.IEEETable, r.field)
		return r.field
	}
	start := readField(headerBytes)
	flags := start[flagsOffset]
	if isComplete && (!bytes.HasPrefix(start, []byte(Magic)) || flags&reservedFlags != 0) {
		return header, CorruptionError("invalid header of a member, or other data after the last one")
	}
	if flags&extraFlag != 0 {
		extra := readField(int(binary.LittleEndian.Uint16(readField(2))))
		header.blockSize = findBlockSize(extra)
		header.isStandardBlock = header.blockSize > 0 && flags == extraFlag && len(extra) == blockSubfieldBytes
	}
	for _, flag := range []byte{nameFlag, commentFlag} {
		for flags&flag != 0 && readField(1)[0] != 0 {
		}
	}
	if expected := uint16(checksum); flags&headerCRCFlag != 0 {
		if binary.LittleEndian.Uint16(readField(2)) != expected && isComplete {
			return header, errChecksum
		}
	}
	if !isComplete {
		return header, r.getEndError()
	}
	return header, nil
}

// ParseBlockSize returns 0 unless data starts with the header of a BGZF block.
func ParseBlockSize(data []byte) int64 {
	if len(data) < BlockHeaderBytes || !bytes.HasPrefix(data, []byte(Magic)) || data[flagsOffset]&extraFlag == 0 {
		return 0
	}
	return findBlockSize(data[headerBytes+2 : BlockHeaderBytes])
}

// findBlockSize returns 0 unless the subfields of a member's extra field include BGZF's.
func findBlockSize(extra []byte) int64 {
	for len(extra) >= blockSubfieldBytes {
		if bytes.HasPrefix(extra, []byte(blockSubfieldHeader)) {
			return 1 + int64(binary.LittleEndian.Uint16(extra[len(blockSubfieldHeader):]))
		}
		extra = extra[min(len(extra), len(blockSubfieldHeader)+int(binary.LittleEndian.Uint16(extra[2:]))):]
	}
	return 0
}
