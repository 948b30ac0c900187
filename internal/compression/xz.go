package compression

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"

	"github.com/mikelolasagasti/xz"
)

// A stream's footer has a CRC-32 of its next six bytes, and then xzFooterMagic.
const xzFooterSize, xzFooterMagic = 12, "YZ"

// xzSource keeps the last bytes before any trailing zeros, which show a truncation also where the decoder lacks a filter.
type xzSource struct {
	reader    *bufio.Reader
	tail      [xzFooterSize]byte
	zeroCount int
}

func (s *xzSource) Read(buffer []byte) (int, error) {
	count, err := s.reader.Read(buffer)
	data := bytes.TrimRight(buffer[:count], "\x00")
	if len(data) > 0 {
		s.appendTail(make([]byte, min(s.zeroCount, xzFooterSize)))
		s.appendTail(data[max(0, len(data)-xzFooterSize):])
		s.zeroCount = 0
	}
	s.zeroCount += count - len(data)
	return count, err
}

func (s *xzSource) appendTail(data []byte) {
	keptSize := copy(s.tail[:], s.tail[len(data):])
	copy(s.tail[keptSize:], data)
}

func (s *xzSource) hasFooter() bool {
	return string(s.tail[10:]) == xzFooterMagic && binary.LittleEndian.Uint32(s.tail[:]) == crc32.ChecksumIEEE(s.tail[4:10])
}

func (s *xzSource) translateError(cause error) error {
	switch {
	case errors.Is(cause, xz.ErrMemlimit):
		return fmt.Errorf("%w: %w", ErrWindowTooLarge, cause)
	// A CRC protects each of these options, so no corruption has caused them.
	case errors.Is(cause, xz.ErrOptions), errors.Is(cause, xz.ErrUnsupportedCheck):
		if _, err := io.Copy(io.Discard, s); err != nil {
			return err
		} else if !s.hasFooter() {
			return io.ErrUnexpectedEOF
		}
		return fmt.Errorf("%w: %w", ErrUnsupported, cause)
	case errors.Is(cause, xz.ErrBuf):
		if _, err := s.reader.Peek(1); err != nil {
			return io.ErrUnexpectedEOF
		}
	}
	return cause
}
