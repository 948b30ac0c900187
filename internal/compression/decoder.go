package compression

import (
	"bufio"
	"errors"
	"fmt"
	"io"

	"github.com/klauspost/compress/zstd"
	"github.com/mikelolasagasti/xz"

	"github.com/mobula-store/mobula/internal/compression/gunzip"
)

// MaxWindowSize admits zstd --long=31, and the largest dictionary of xz.
const MaxWindowSize = 2 << 30

var (
	// ErrTrailingData is anything but a further stream or padding after a stream.
	ErrTrailingData = errors.New("other data follows the compressed data")
	// ErrWindowTooLarge means that the file needs more than Decoder.WindowSize.
	ErrWindowTooLarge = errors.New("the window exceeds the limit")
	// ErrUnsupported is a valid feature that the decoder lacks. The rest of the file has been read, and has a regular end.
	ErrUnsupported = errors.New("unsupported feature")
)

// Decoder keeps its buffers from one file to the next. It starts no goroutine.
type Decoder struct {
	// WindowSize bounds the memory of xz and zstd. It must not change.
	WindowSize int64

	xzReader   *xz.Reader
	zstdReader *zstd.Decoder
}

// Open returns the content of source, which is valid until the next call. It ends with io.EOF only for an intact file.
// For CRAM and for the empty format it is source itself.
func (d *Decoder) Open(format Format, source *bufio.Reader) (content io.Reader, err error) {
	switch format {
	case Gzip, BGZF:
		reader := new(gunzip.Reader)
		reader.Reset(source)
		return reader, nil
	case Bzip2:
		return newBzip2Reader(source), nil
	case XZ:
		if d.xzReader == nil {
			d.xzReader, _ = xz.NewReader(nil, uint32(d.WindowSize)) // It has nothing to read yet.
		}
		stored := &xzSource{reader: source}
		return &translatingReader{d.xzReader, stored.translateError}, stored.translateError(d.xzReader.Reset(stored))
	case Zstd:
		if d.zstdReader == nil {
			d.zstdReader, err = zstd.NewReader(nil, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxWindow(uint64(d.WindowSize)))
		}
		if err != nil {
			return nil, fmt.Errorf("zstd decoder with a window of %d bytes: %w", d.WindowSize, err)
		}
		stored := &zstdSource{reader: source}
		return &translatingReader{d.zstdReader, stored.translateError}, d.zstdReader.Reset(stored)
	}
	return source, nil
}

// translatingReader replaces a library's errors with those of this package.
type translatingReader struct {
	content        io.Reader
	translateError func(error) error
}

func (r *translatingReader) Read(buffer []byte) (int, error) {
	count, err := r.content.Read(buffer)
	return count, r.translateError(err)
}
