package compression

import (
	"bufio"
	"errors"
	"fmt"
	"io"

	"github.com/klauspost/compress/zstd"
)

const zstdBlockHeaderSize, zstdChecksumSize, zstdRunLengthBlock = 3, 4, 1

// zstdSource follows the frames and blocks of the bytes that it passes on (RFC 8878). So it finds a truncation also where the
// decoder lacks a dictionary, and inside a frame's magic number, which the decoder takes for a regular end.
type zstdSource struct {
	reader *bufio.Reader
	// remainingSize is the unread part of the current frame header, block or skippable frame.
	remainingSize          int64
	isInFrame, hasChecksum bool
	err                    error
}

func (s *zstdSource) Read(buffer []byte) (count int, _ error) {
	if s.err == nil && s.remainingSize == 0 {
		s.err = s.measureUnit()
	}
	if s.err != nil {
		return 0, s.err
	}
	if count, s.err = s.reader.Read(buffer[:min(int64(len(buffer)), s.remainingSize)]); s.err == io.EOF { //nolint:errorlint // A wrapped io.EOF is the source's failure.
		s.err = io.ErrUnexpectedEOF
	}
	s.remainingSize -= int64(count)
	return count, s.err
}

// measureUnit sets remainingSize. It returns io.EOF at the end of an intact file.
func (s *zstdSource) measureUnit() error {
	next, err := s.reader.Peek(zstd.HeaderMaxSize)
	switch {
	case err != nil && err != io.EOF, len(next) == 0 && !s.isInFrame: //nolint:errorlint // A wrapped io.EOF is the source's failure.
		return err
	case s.isInFrame && len(next) < zstdBlockHeaderSize:
		return io.ErrUnexpectedEOF
	case s.isInFrame:
		fields := int64(next[0]) | int64(next[1])<<8 | int64(next[2])<<16
		if s.isInFrame, s.remainingSize = fields&1 == 0, fields>>3; fields>>1&3 == zstdRunLengthBlock {
			s.remainingSize = 1
		}
		if s.remainingSize += zstdBlockHeaderSize; !s.isInFrame && s.hasChecksum {
			s.remainingSize += zstdChecksumSize
		}
		return nil
	}
	var header zstd.Header
	if err := header.Decode(next); errors.Is(err, zstd.ErrMagicMismatch) {
		return ErrTrailingData
	} else if err != nil {
		return err
	}
	s.isInFrame, s.hasChecksum, s.remainingSize = !header.Skippable, header.HasCheckSum, int64(header.HeaderSize)+int64(header.SkippableSize)
	return nil
}

func (s *zstdSource) translateError(cause error) error {
	switch {
	case errors.Is(cause, zstd.ErrWindowSizeExceeded), errors.Is(cause, zstd.ErrDecoderSizeExceeded):
		return fmt.Errorf("%w: %w", ErrWindowTooLarge, cause)
	case errors.Is(cause, zstd.ErrUnknownDictionary):
		if _, err := io.Copy(io.Discard, s); err != nil {
			return err
		}
		return fmt.Errorf("%w: %w", ErrUnsupported, cause)
	case cause == io.EOF && s.err != nil: //nolint:errorlint // A wrapped io.EOF reports a truncation.
		return s.err
	}
	return cause
}
