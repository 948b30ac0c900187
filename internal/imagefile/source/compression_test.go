package source

import (
	"bytes"
	"compress/gzip"
	"errors"
	"fmt"
	"io"
	"strings"
	"testing"

	"github.com/klauspost/compress/zstd"
	"github.com/stretchr/testify/require"
)

const archiveContent = "the bytes of a tar archive"

// checkDecompression returns an error unless readDecompressed yields archiveContent.
func checkDecompression(t *testing.T, compressed []byte) error {
	var content strings.Builder
	if err := readDecompressed(t.Context(), bytes.NewReader(compressed), &content, func(io.Reader) error { return nil }); err != nil {
		return err
	}
	if content.String() != archiveContent {
		return fmt.Errorf("the content is %q, expected %q", content.String(), archiveContent)
	}
	return nil
}

func TestZstdArchiveMayStartWithASkippableFrame(t *testing.T) {
	const skippableFrame = "\x50\x2a\x4d\x18\x04\x00\x00\x00size" // RFC 8878, section 3.1.2.
	encoder, err := zstd.NewWriter(nil)
	require.NoError(t, err)
	defer encoder.Close()
	frame := encoder.EncodeAll([]byte(archiveContent), nil)
	require.NoError(t, checkDecompression(t, frame))
	require.NoError(t, checkDecompression(t, append([]byte(skippableFrame), frame...)))
}

func TestGzipArchiveMayEndInZeros(t *testing.T) {
	var member bytes.Buffer
	writer := gzip.NewWriter(&member)
	_, err := io.WriteString(writer, archiveContent)
	require.NoError(t, errors.Join(err, writer.Close()))
	require.NoError(t, checkDecompression(t, member.Bytes()))
	padded := append(member.Bytes(), make([]byte, 512)...)
	require.NoError(t, checkDecompression(t, padded))
	require.ErrorContains(t, checkDecompression(t, append(padded, 'x')), "other data follows")
}
