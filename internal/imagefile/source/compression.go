package source

import (
	"bufio"
	"context"
	"io"

	"github.com/mobula-store/mobula/internal/compression"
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
) error {
	buffered := bufio.NewReaderSize(source, readBufferSize)
	header, err := buffered.Peek(compression.HeaderSize)
	if err != nil && err != io.EOF { //nolint:errorlint // A wrapped EOF is a truncated source, not its end.
		return err
	}
	decoder := compression.Decoder{WindowSize: compression.MaxWindowSize}
	content, err := decoder.Open(compression.DetectFormat(header), buffered)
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
