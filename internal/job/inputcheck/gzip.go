package inputcheck

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"

	"github.com/klauspost/compress/flate"
)

// The gzip packages refuse a name or a comment of over 511 bytes, which RFC 1952 allows, so the framing is parsed here.

const (
	gzipHeaderSize, gzipTrailerSize, gzipFlagsOffset = 10, 8, 3

	gzipHeaderCRCFlag = 1 << 1
	gzipExtraFlag     = 1 << 2
	gzipNameFlag      = 1 << 3
	gzipCommentFlag   = 1 << 4
	gzipReservedFlags = 0xe0

	bgzfHeaderSize, maxBGZFBlockSize = 18, 64 << 10
	bgzfSubfieldHeader               = "BC\x02\x00"
)

var (
	errNoEOFMarker = missingEndError("EOF marker")
	errChecksum    = errors.New("wrong checksum")
)

// gzipMember describes a member that has been decoded.
type gzipMember struct{ isBGZF, isEmpty bool }

// needsSuccessor is true for each BGZF block other than the EOF marker.
func (m gzipMember) needsSuccessor() bool { return m.isBGZF && !m.isEmpty }

// decodeGzip accepts any sequence of gzip files and complete BGZF files, and zeros after them.
func (d *decoder) decodeGzip() error {
	for previous := (gzipMember{}); ; {
		next, _ := d.source.Peek(1)
		switch {
		case len(next) == 0 && previous.needsSuccessor():
			return errNoEOFMarker
		case len(next) == 0, next[0] == 0 && !previous.needsSuccessor():
			return d.skipPadding()
		}
		var err error
		if previous, err = d.decodeGzipMember(previous.needsSuccessor()); err != nil {
			return err
		}
	}
}

// blockReader inflates a BGZF block, and fails once that has passed end. htslib reads no further, whereas a run of
// equal bytes can be valid Huffman codes for any length.
type blockReader struct {
	*decoder
	end int64
}

func (r blockReader) Read(buffer []byte) (int, error) {
	count, err := r.inflater.Read(buffer)
	if excessSize := r.getOffset() - r.end; excessSize > 0 {
		r.margin += excessSize
		return count, errors.New("the compressed data exceeds its block")
	}
	return count, err
}

func (d *decoder) decodeGzipMember(requiresBGZF bool) (member gzipMember, _ error) {
	start := d.getOffset()
	blockSize, err := d.readGzipHeader()
	if err != nil {
		return member, err
	}
	if member.isBGZF, d.margin = blockSize > 0, minMargin; member.isBGZF {
		d.margin = maxBGZFBlockSize
	} else if requiresBGZF {
		return member, errors.New("a gzip member follows a block that is no EOF marker")
	}
	if d.inflater == nil {
		d.inflater = flate.NewReader(d.source)
	} else if err := d.inflater.(flate.Resetter).Reset(d.source, nil); err != nil {
		return member, err
	}
	checksum := crc32.NewIEEE()
	content := io.Reader(d.inflater)
	if member.isBGZF {
		content = blockReader{d, start + blockSize}
	}
	size, err := d.copyContent(checksum, content)
	if _, isCorrupt := errors.AsType[flate.CorruptInputError](err); isCorrupt {
		return member, errors.New("invalid compressed data") // The error's offset counts from the member's start.
	}
	var trailer [gzipTrailerSize]byte
	if err == nil {
		_, err = io.ReadFull(d.source, trailer[:])
	}
	switch actualSize := d.getOffset() - start; {
	case err != nil:
		return member, err
	case binary.LittleEndian.Uint32(trailer[:]) != checksum.Sum32(),
		binary.LittleEndian.Uint32(trailer[4:]) != uint32(size):
		return member, errChecksum
	case member.isBGZF && actualSize != blockSize:
		return member, fmt.Errorf("a block has %d bytes, expected %d", actualSize, blockSize)
	}
	member.isEmpty = size == 0
	return member, nil
}

// readGzipHeader returns the size of a BGZF block, or 0 for another member.
func (d *decoder) readGzipHeader() (blockSize int64, err error) {
	checksum := crc32.NewIEEE()
	source := io.TeeReader(d.source, checksum)
	// readField returns zeros after an error.
	readField := func(size int) []byte {
		field := make([]byte, size)
		if err == nil {
			_, err = io.ReadFull(source, field)
		}
		return field
	}
	header := readField(gzipHeaderSize)
	flags := header[gzipFlagsOffset]
	if err == nil && (!bytes.HasPrefix(header, []byte(gzipMagic)) || flags&gzipReservedFlags != 0) {
		return 0, errors.New("invalid header of a member, or other data after the last one")
	}
	if flags&gzipExtraFlag != 0 {
		blockSize = findBGZFBlockSize(readField(int(binary.LittleEndian.Uint16(readField(2)))))
	}
	for _, flag := range []byte{gzipNameFlag, gzipCommentFlag} {
		for flags&flag != 0 && readField(1)[0] != 0 {
		}
	}
	if flags&gzipHeaderCRCFlag != 0 {
		if expected := uint16(checksum.Sum32()); binary.LittleEndian.Uint16(readField(2)) != expected && err == nil {
			return 0, errChecksum
		}
	}
	return blockSize, err
}

// IsIntactIfDecodable reports whether data has no damage that a plain gzip decoder would miss: it is gzip without any
// BGZF block, or a chain of BGZF blocks that ends in an empty one. It decodes nothing.
func IsIntactIfDecodable(data []byte) bool {
	if DetectFormat(data) == Gzip {
		return !bytes.Contains(data, []byte(bgzfSubfieldHeader))
	}
	for DetectFormat(data) == BGZF {
		size := int(findBGZFBlockSize(data[gzipHeaderSize+2 : bgzfHeaderSize]))
		if size >= len(data) {
			return size == len(data) && binary.LittleEndian.Uint32(data[size-4:]) == 0
		}
		data = data[size:]
	}
	return false
}

// findBGZFBlockSize returns 0 unless the subfields of a member's extra field include BGZF's.
func findBGZFBlockSize(extra []byte) int64 {
	for len(extra) >= len(bgzfSubfieldHeader)+2 {
		if bytes.HasPrefix(extra, []byte(bgzfSubfieldHeader)) {
			return 1 + int64(binary.LittleEndian.Uint16(extra[len(bgzfSubfieldHeader):]))
		}
		extra = extra[min(len(extra), len(bgzfSubfieldHeader)+int(binary.LittleEndian.Uint16(extra[2:]))):]
	}
	return 0
}
