package compression

import (
	"bufio"
	"compress/bzip2"
	"encoding/binary"
	"errors"
	"io"
)

// bzip2Reader accepts zeros after the last stream. One Read consumes a whole block.
type bzip2Reader struct {
	source  recentBytesReader
	content io.Reader
	err     error
}

func newBzip2Reader(source *bufio.Reader) *bzip2Reader {
	r := &bzip2Reader{source: recentBytesReader{Reader: source}}
	r.content = bzip2.NewReader(&r.source)
	return r
}

func (r *bzip2Reader) Read(buffer []byte) (count int, _ error) {
	if r.err != nil {
		return 0, r.err
	}
	switch count, r.err = r.content.Read(buffer); {
	case errors.Is(r.err, io.ErrUnexpectedEOF) && r.source.endsWithOneZero():
		r.err = io.EOF
	case errors.Is(r.err, bzip2.StructuralError("bad magic value in continuation file")):
		r.err = r.skipPadding()
	}
	return count, r.err
}

// skipPadding consumes the rest of the file, which must be zeros, as a tape or a block device leaves them. It then returns io.EOF.
func (r *bzip2Reader) skipPadding() error {
	for uint16(r.source.recentBytes) == 0 {
		if _, err := r.source.ReadByte(); err != nil {
			return err
		}
	}
	return ErrTrailingData
}

// recentBytesReader keeps the last bytes that the bzip2 decoder, which takes single ones, has read.
type recentBytesReader struct {
	*bufio.Reader
	// recentBytes has the last eight, and earlierBytes the eight before them.
	earlierBytes, recentBytes uint64
}

func (r *recentBytesReader) ReadByte() (byte, error) {
	value, err := r.Reader.ReadByte()
	if err == nil {
		r.earlierBytes, r.recentBytes = r.earlierBytes<<8|r.recentBytes>>56, r.recentBytes<<8|uint64(value)
	}
	return value, err
}

// endsWithOneZero reports whether the last bytes are the end magic of a stream, its checksum, up to seven bits of padding
// and a zero. The decoder has then verified that checksum, and has taken the zero for the start of another stream.
func (r *recentBytesReader) endsWithOneZero() bool {
	const checksumBits, magicBits = 32, 48
	endMagic := binary.BigEndian.Uint64([]byte("\x00\x00" + bzip2EndMagic))
	for shift := 8 + checksumBits; shift < 16+checksumBits && byte(r.recentBytes) == 0; shift++ {
		if (r.earlierBytes<<(64-shift)|r.recentBytes>>shift)&(1<<magicBits-1) == endMagic {
			return true
		}
	}
	return false
}
