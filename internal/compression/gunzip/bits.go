package gunzip

import (
	"encoding/binary"
	"errors"
	"io"
)

const wordBytes = 8

// bitReader reads from the lowest bit of each byte. Beyond the end of its source it reads zeros.
type bitReader struct {
	source io.Reader
	// sourceErr is set once nothing can follow input.
	sourceErr error
	// input starts at inputOffset of the source.
	input       []byte
	inputOffset int64
	// buffer has count bits, which precede the byte at position. Its higher bits are zeros or the following ones.
	position int
	buffer   uint64
	count    uint
}

// readSource reads until size bytes follow position, or the source has ended. It keeps the bytes that are in buffer.
func (r *bitReader) readSource(size int) {
	for r.position+size > len(r.input) && r.sourceErr == nil {
		start := max(0, r.position-wordBytes)
		keptSize := copy(r.input, r.input[start:])
		var count int
		count, r.sourceErr = r.source.Read(r.input[keptSize:cap(r.input)])
		r.input, r.inputOffset, r.position = r.input[:keptSize+count], r.inputOffset+int64(start), r.position-start
	}
}

// refill buffers at least 56 bits.
func (r *bitReader) refill() {
	var word uint64
	if r.position+wordBytes <= len(r.input) {
		word = binary.LittleEndian.Uint64(r.input[r.position:])
	} else {
		var padded [wordBytes]byte
		r.readSource(wordBytes)
		copy(padded[:], r.input[min(r.position, len(r.input)):])
		word = binary.LittleEndian.Uint64(padded[:])
	}
	r.buffer |= word << r.count
	r.position, r.count = r.position+int(63-r.count)/8, r.count|56
}

// takeBits consumes bits that are buffered.
func (r *bitReader) takeBits(count uint) int {
	value := int(r.buffer & (1<<count - 1))
	r.buffer, r.count = r.buffer>>count, r.count-count
	return value
}

// alignToByte empties the buffer, and continues at the first byte of which no bit has been consumed.
func (r *bitReader) alignToByte() {
	r.position, r.buffer, r.count = r.position-int(r.count/8), 0, 0
}

// peekBytes follows alignToByte. It returns some of the next bytes, and none only at the end.
func (r *bitReader) peekBytes() []byte {
	r.readSource(1)
	return r.input[min(r.position, len(r.input)):]
}

// readBytes follows alignToByte. It reports whether it has filled data. Otherwise isBeyondEnd holds.
func (r *bitReader) readBytes(data []byte) bool {
	for len(data) > 0 {
		count := copy(data, r.peekBytes())
		if data, r.position = data[count:], r.position+max(count, 1); count == 0 {
			return false
		}
	}
	return true
}

// getOffset returns the number of the source's bytes of which a bit has been consumed.
func (r *bitReader) getOffset() int64 {
	return r.inputOffset + int64(min(r.position-int(r.count/8), len(r.input)))
}

// isBeyondEnd reports whether a bit has been consumed that the source lacks.
func (r *bitReader) isBeyondEnd() bool { return r.position-int(r.count/8) > len(r.input) }

// getEndError is called when the source has ended too early.
func (r *bitReader) getEndError() error {
	if errors.Is(r.sourceErr, io.EOF) {
		return errTruncated
	}
	return r.sourceErr
}
