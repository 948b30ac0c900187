// Package gunzip decodes gzip (RFC 1952 and 1951) and BGZF in constant memory. See journal/gzip-decoder.md.
//
// It accepts any sequence of gzip files and complete BGZF files, and zeros after them. That is the project's
// definition of an intact file, and GNU gzip decodes each such file to the same bytes without a message.
package gunzip

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
)

const (
	// Magic starts each member: two identifying bytes and the method, DEFLATE.
	Magic = "\x1f\x8b\x08"
	// MaxBlockBytes bounds a BGZF block, and its content.
	MaxBlockBytes = 64 << 10
	// InputBufferBytes bounds each read of the source.
	InputBufferBytes = 128 << 10

	// chunkBytes is about the largest result of Next. With the input and the tables it fits in a core's L2 cache.
	chunkBytes   = 128 << 10
	historyBytes = 32 << 10
	trailerBytes = 8
)

var (
	// ErrNoEOFMarker is the end of the input after a BGZF block that is not empty.
	ErrNoEOFMarker error = truncationError("the file lacks its EOF marker")

	errTruncated   = truncationError("the file ends inside its data")
	errInvalidData = CorruptionError("invalid compressed data")
	errChecksum    = CorruptionError("wrong checksum")
)

// CorruptionError is any defect of the input other than a truncation, which wraps io.ErrUnexpectedEOF.
type CorruptionError string

func (e CorruptionError) Error() string { return string(e) }

type truncationError string

func (e truncationError) Error() string { return string(e) }

func (truncationError) Unwrap() error { return io.ErrUnexpectedEOF }

// Reader keeps its buffers from one input to the next. The zero value is ready for Reset and Decompress.
type Reader struct {
	inflater
	stream
	inputBuffer, outputBuffer, field []byte
}

// stream is the state of one input.
type stream struct {
	// These describe the current member, or the last one. blockEnd is 0 unless that is a BGZF block.
	isInMember                        bool
	memberOffset, blockEnd, totalSize int64
	checksum                          uint32

	hasMember, hasPadding, hasOtherThanBlocks bool
	// unread is what Read has left of the last chunk.
	unread []byte
	err    error
}

// Reset starts to decode source.
func (r *Reader) Reset(source io.Reader) {
	if r.inputBuffer == nil {
		r.inputBuffer, r.outputBuffer = make([]byte, InputBufferBytes), make([]byte, historyBytes+chunkBytes)
	}
	r.bitReader, r.stream = bitReader{source: source, input: r.inputBuffer[:0]}, stream{}
	r.output = r.outputBuffer
}

// Next returns the next decoded bytes, which are valid until the next call and may be empty. They belong to one member.
// A BGZF block is returned whole, after its checks. The error is io.EOF only at the end of an intact input.
func (r *Reader) Next() ([]byte, error) {
	if r.isInMember {
		r.size, r.memberStart = copy(r.output, r.output[r.size-historyBytes:r.size]), 0
	} else {
		r.size = 0
	}
	start := r.size
	if r.err == nil {
		r.err = r.decodeMember()
	}
	if r.err != nil {
		r.isInMember = false
		return nil, r.err
	}
	return r.output[start:r.size], nil
}

// Read copies the results of Next.
func (r *Reader) Read(data []byte) (count int, err error) {
	for len(r.unread) == 0 && err == nil {
		r.unread, err = r.Next()
	}
	count = copy(data, r.unread)
	r.unread = r.unread[count:]
	return count, err
}

// Decompress decodes an intact input without padding to at most maxSize bytes. It uses the memory of buffer, if that is
// large enough.
func (r *Reader) Decompress(buffer, input []byte, maxSize int) (output []byte, ok bool) {
	if cap(buffer) < maxSize+outputPaddingBytes {
		buffer = make([]byte, maxSize+outputPaddingBytes)
	}
	r.bitReader, r.stream = bitReader{input: input, sourceErr: io.EOF}, stream{}
	r.output, r.size = buffer[:maxSize+outputPaddingBytes], 0
	for r.err == nil && !r.isInMember {
		r.err = r.decodeMember()
	}
	if !errors.Is(r.err, io.EOF) || r.hasPadding || r.size > maxSize {
		return buffer[:0], false
	}
	return r.output[:r.size], true
}

// GetOffset returns how many bytes have been decoded. A BGZF block is never decoded beyond its declared end.
func (r *Reader) GetOffset() int64 {
	if _, isCorrupt := errors.AsType[CorruptionError](r.err); isCorrupt && r.blockEnd > r.memberOffset {
		return min(r.getOffset(), r.blockEnd)
	}
	return r.getOffset()
}

// IsInBlock reports whether the last valid header was that of a BGZF block.
func (r *Reader) IsInBlock() bool { return r.blockEnd > 0 }

// HasOnlyBlocks reports whether each member so far is a BGZF block that htslib accepts as one.
func (r *Reader) HasOnlyBlocks() bool { return !r.hasOtherThanBlocks }

// HasPadding reports whether zeros follow the last member. gzip -f copies those.
func (r *Reader) HasPadding() bool { return r.hasPadding }

// decodeMember appends to r.output until a member ends or the output is full.
func (r *Reader) decodeMember() error {
	if !r.isInMember {
		if err := r.startMember(); err != nil {
			return err
		}
	}
	start := r.size
	isComplete, isValid := r.inflate()
	r.checksum = crc32.Update(r.checksum, crc32.IEEETable, r.output[start:r.size])
	r.totalSize += int64(r.size - start)
	r.hasOtherThanBlocks = r.hasOtherThanBlocks || r.totalSize > MaxBlockBytes
	switch {
	// htslib reads no further, whereas a run of equal bytes can be valid Huffman codes for any length.
	case r.IsInBlock() && r.getOffset() > r.blockEnd:
		return CorruptionError("the compressed data exceeds its block")
	case r.isBeyondEnd():
		return r.getEndError()
	case !isValid:
		return errInvalidData
	case isComplete:
		return r.finishMember()
	}
	return nil
}

func (r *Reader) startMember() error {
	needsBlock := r.IsInBlock() && r.totalSize > 0
	r.memberOffset = r.getOffset()
	switch next := r.peekBytes(); {
	case len(next) == 0 && (!r.hasMember || !errors.Is(r.sourceErr, io.EOF)):
		return r.getEndError()
	case len(next) == 0 && needsBlock:
		return ErrNoEOFMarker
	case len(next) == 0:
		return io.EOF
	case next[0] == 0 && r.hasMember && !needsBlock:
		return r.skipPadding()
	}
	header, err := r.readHeader()
	if err != nil {
		return err
	}
	if r.blockEnd = 0; header.blockSize > 0 {
		r.blockEnd = r.memberOffset + header.blockSize
	} else if needsBlock {
		return CorruptionError("a gzip member follows a block that is no EOF marker")
	}
	r.hasMember, r.isInMember, r.totalSize, r.checksum = true, true, 0, 0
	r.hasOtherThanBlocks = r.hasOtherThanBlocks || !header.isStandardBlock
	r.startInflation()
	return nil
}

func (r *Reader) finishMember() error {
	var trailer [trailerBytes]byte
	r.alignToByte()
	switch {
	case !r.readBytes(trailer[:]):
		return r.getEndError()
	case binary.LittleEndian.Uint32(trailer[:]) != r.checksum,
		binary.LittleEndian.Uint32(trailer[4:]) != uint32(r.totalSize):
		return errChecksum
	case r.IsInBlock() && r.getOffset() != r.blockEnd:
		return CorruptionError(fmt.Sprintf("a block has %d bytes, expected %d",
			r.getOffset()-r.memberOffset, r.blockEnd-r.memberOffset))
	}
	r.isInMember = false
	return nil
}

// skipPadding consumes the rest of the input, which must be zeros, as a tape or a block device leaves them.
func (r *Reader) skipPadding() error {
	r.hasPadding = true
	for next := r.peekBytes(); len(next) > 0; next = r.peekBytes() {
		for _, value := range next {
			if r.position++; value != 0 {
				return CorruptionError("other data follows the compressed data")
			}
		}
	}
	return r.sourceErr
}
