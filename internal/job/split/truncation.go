package split

import (
	"bufio"
	"bytes"
	"errors"
	"io"
)

// IsTruncatedGzip reports whether source is gzip that ends inside a member or BGZF without its EOF marker.
func IsTruncatedGzip(source io.Reader) bool {
	buffered := bufio.NewReaderSize(source, bufferSize)
	if start, _ := buffered.Peek(len(gzipMagic)); !bytes.Equal(start, gzipMagic) {
		return false
	}
	_, err := io.Copy(io.Discard, &gzipReader{source: buffered, endsFile: true})
	return errors.Is(err, io.ErrUnexpectedEOF) || errors.Is(err, errNoEOFMarker)
}
