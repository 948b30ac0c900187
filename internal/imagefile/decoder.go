package imagefile

import (
	"bytes"
	"crypto/sha256"
	"hash"
	"io"
	"sync/atomic"

	"github.com/klauspost/compress/s2"
)

const (
	readAheadChunkCount = 4
	// maxArchiveBytes also bounds the headers.
	maxArchiveBytes = MaxContentBytes + MaxEntryCount*(16<<10)
)

// decoder decompresses and hashes a stream ahead of its consumer, in another goroutine.
type decoder struct {
	source sourceReader
	// hash and err may be read once chunks has been closed.
	hash    hash.Hash
	err     error
	chunks  chan *bytes.Buffer
	unused  chan *bytes.Buffer
	stopped chan struct{}
	current *bytes.Buffer
}

// sourceReader records the error of its reader, which S2 may replace.
type sourceReader struct {
	reader io.Reader
	err    atomic.Pointer[error]
}

func (s *sourceReader) Read(data []byte) (int, error) {
	count, err := s.reader.Read(data)
	if err != nil && err != io.EOF { //nolint:errorlint // A wrapped EOF is a truncated source, not its end.
		s.err.CompareAndSwap(nil, &err)
	}
	return count, err
}

func startDecoder(source io.Reader) *decoder {
	d := &decoder{
		source: sourceReader{reader: source}, hash: sha256.New(), current: &bytes.Buffer{}, stopped: make(chan struct{}),
		chunks: make(chan *bytes.Buffer, readAheadChunkCount+1), unused: make(chan *bytes.Buffer, readAheadChunkCount+1),
	}
	for range readAheadChunkCount {
		d.unused <- &bytes.Buffer{}
	}
	decompressor := s2.NewReader(&d.source, s2.ReaderMaxBlockSize(chunkSize))
	go func() {
		defer close(d.chunks)
		d.err = d.decodeChunks(io.LimitReader(decompressor, maxArchiveBytes))
		if err := d.source.err.Load(); err != nil {
			d.err = *err
		}
	}()
	return d
}

func (d *decoder) decodeChunks(archive io.Reader) error {
	for {
		select {
		case <-d.stopped:
			return io.ErrClosedPipe
		case chunk := <-d.unused:
			chunk.Reset()
			_, err := io.CopyN(chunk, archive, chunkSize)
			d.hash.Write(chunk.Bytes())
			if d.chunks <- chunk; err != nil {
				return err
			}
		}
	}
}

func (d *decoder) Read(data []byte) (int, error) {
	for d.current.Len() == 0 {
		next, isOpen := <-d.chunks
		if !isOpen {
			return 0, d.err
		}
		d.unused <- d.current
		d.current = next
	}
	return d.current.Read(data)
}

// classifyError returns the source's error if it has failed, and otherwise err as ErrInvalid.
func (d *decoder) classifyError(err error) error {
	if sourceErr := d.source.err.Load(); sourceErr != nil {
		return *sourceErr
	}
	return newInvalidError("%s", err.Error())
}

func (d *decoder) close() {
	select {
	case <-d.stopped:
	default:
		close(d.stopped)
	}
	for range d.chunks { //nolint:revive // Waits for the goroutine.
	}
}
