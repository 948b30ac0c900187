package api

import (
	"errors"
	"fmt"
	"io"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/internal/checksum"
)

var errPrefixChecksum = errors.New("the bytes before offset do not have prefix_checksum")

// resumedStream takes a job's outputs from their start. It passes on the bytes after the prefix that the client has
// received in earlier replies, once that prefix has the client's checksum. A broken reply has no trailer to verify it.
type resumedStream struct {
	*outputStream
	remainingPrefixSize int64
	prefixSum           uint64
	expectedChecksum    string
}

func (s *resumedStream) Write(data []byte) (int, error) {
	prefixSize := int(min(s.remainingPrefixSize, int64(len(data))))
	if prefixSize > 0 {
		s.prefixSum, s.remainingPrefixSize = checksum.Update(s.prefixSum, data[:prefixSize]), s.remainingPrefixSize-int64(prefixSize)
	}
	if prefixSize == len(data) {
		return prefixSize, nil
	}
	if !s.begun {
		if err := s.checkPrefix(); err != nil {
			return 0, err
		}
	}
	count, err := s.outputStream.Write(data[prefixSize:])
	return prefixSize + count, err
}

func (s *resumedStream) checkPrefix() error {
	if actual := api.FormatChecksum(s.prefixSum); s.remainingPrefixSize > 0 || actual != s.expectedChecksum {
		return fmt.Errorf("%w %.40q, but %s", errPrefixChecksum, s.expectedChecksum, actual)
	}
	return nil
}

// writeFromOffset calls write for the bytes from offset on. Unless prefixChecksum is empty, the earlier ones must have it.
func (s *outputStream) writeFromOffset(offset int64, prefixChecksum string, write func(offset int64, output io.Writer) error) error {
	if prefixChecksum == "" {
		return write(offset, s)
	}
	resumed := &resumedStream{outputStream: s, remainingPrefixSize: offset, expectedChecksum: prefixChecksum}
	if err := write(0, resumed); err != nil {
		return err
	}
	return resumed.checkPrefix()
}
