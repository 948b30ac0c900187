package tree

import (
	"bufio"
	"fmt"
	"io"
	"os"

	"github.com/klauspost/compress/s2"
)

const spoolBlockSize = 256 << 10

// spool holds the content of archives' files in one unlinked temporary file, each as an S2 stream.
type spool struct {
	file     *os.File
	buffered *bufio.Writer
	size     int64
	encoder  *s2.Writer
	decoder  *s2.Reader
}

func (s *spool) Write(data []byte) (int, error) {
	count, err := s.buffered.Write(data)
	s.size += int64(count)
	if err != nil {
		err = fmt.Errorf("write a temporary file; TMPDIR selects its directory: %w", err)
	}
	return count, err
}

// storeContent copies size bytes of content, and returns the function that reads them again.
func (s *spool) storeContent(content io.Reader, size int64) (open func() (io.ReadCloser, error), err error) {
	if s.file == nil {
		if s.file, err = os.CreateTemp("", "mobula-image-"); err != nil {
			return nil, err
		}
		_ = os.Remove(s.file.Name()) // Where that fails for an open file, close repeats it.
		s.buffered = bufio.NewWriterSize(s.file, spoolBlockSize)
		s.encoder = s2.NewWriter(nil, s2.WriterConcurrency(1), s2.WriterBlockSize(spoolBlockSize))
		s.decoder = s2.NewReader(nil, s2.ReaderMaxBlockSize(spoolBlockSize))
	}
	offset := s.size
	s.encoder.Reset(s)
	// The wrapper hides the encoder's ReadFrom, which takes a truncated source for a complete one.
	if _, err := io.CopyN(struct{ io.Writer }{s.encoder}, content, size); err != nil {
		return nil, err
	}
	if err := s.encoder.Flush(); err != nil {
		return nil, err
	}
	length := s.size - offset
	return func() (io.ReadCloser, error) {
		s.decoder.Reset(io.NewSectionReader(s.file, offset, length))
		return io.NopCloser(s.decoder), s.buffered.Flush()
	}, nil
}

func (s *spool) close() {
	if s.file != nil {
		_ = s.file.Close() // Its content is no longer needed.
		_ = os.Remove(s.file.Name())
	}
}
