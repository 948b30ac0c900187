package source

import (
	"bufio"
	"bytes"
	"compress/bzip2"
	"context"
	"io"

	"github.com/klauspost/compress/gzip"
	"github.com/klauspost/compress/zstd"
	"github.com/mikelolasagasti/xz"

	"github.com/mobula-store/mobula/internal/contextio"
)

const readBufferSize = 256 << 10

// readDecompressed passes the content of a plain or compressed stream to consume. It then reads the rest,
// so the stream's own checksum is verified, and a hash of either form covers all of it.
func readDecompressed(
	ctx context.Context,
	source io.Reader,
	observer io.Writer,
	consume func(io.Reader) error,
) (err error) {
	buffered := bufio.NewReaderSize(source, readBufferSize)
	content := io.Reader(buffered)
	switch magic, peekErr := buffered.Peek(10); {
	case peekErr != nil && peekErr != io.EOF: //nolint:errorlint // A wrapped EOF is a truncated source, not its end.
		return peekErr
	case bytes.HasPrefix(magic, []byte("\x1f\x8b")):
		content, err = gzip.NewReader(buffered)
	case bytes.HasPrefix(magic, []byte("\xfd7zXZ\x00")):
		content, err = xz.NewReader(buffered, xz.DefaultDictMax)
	case bytes.HasPrefix(magic, []byte("BZh")) && bytes.HasSuffix(magic, []byte("1AY&SY")):
		content = bzip2.NewReader(buffered)
	case bytes.HasPrefix(magic, []byte("\x28\xb5\x2f\xfd")):
		decoder, err := zstd.NewReader(buffered)
		if err != nil {
			return err
		}
		defer decoder.Close()
		content = decoder
	}
	if err != nil {
		return err
	}
	content = io.TeeReader(contextio.NewReader(ctx, content), observer)
	if err := consume(content); err != nil {
		return err
	}
	_, err = io.Copy(io.Discard, content)
	return err
}
