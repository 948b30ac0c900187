package shuffle

import (
	"bytes"
	"encoding/binary"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTextDetectorIgnoresWriteBoundaries(t *testing.T) {
	for content, expected := range map[string]bool{
		"a\tb\r\nc": true, "\ufeffé€😀\ufffd": true, "a\x00": false, "\x1b[0m": true, "\x7f": true, "\f": true, "a\u0085b": true,
		"caf\xe9": true, "caf\xe9 x": true, "a\x01b": true, "\x02😀é": true, "\x01\x02\x03": false, "\x1f\x8b\x08\x00": false,
		"\x02😀\xf0\x9f\x98": false, "text\x14\xed\xa0\x80": false, "text\xc0\x80\x05": false, "text\xe9\x05": false,
	} {
		for size := 1; size <= len(content); size++ {
			var detector TextDetector
			for chunk := range slices.Chunk([]byte(content), size) {
				_, _ = detector.Write(chunk)
			}
			require.Equal(t, expected, detector.IsText(), "%q in writes of %d bytes", content, size)
		}
	}
}

func TestPlainASCIIHasNoByteThatTheDetectorCounts(t *testing.T) {
	for _, filler := range []byte{'\a', 0x0f, ' ', 0x7f} {
		for value := range 256 {
			for position := range 8 {
				word := bytes.Repeat([]byte{filler}, 8)
				word[position] = byte(value)
				expected := 0x07 <= value && value <= 0x0f || 0x20 <= value && value <= 0x7f
				require.Equal(t, expected, isPlainASCII(binary.LittleEndian.Uint64(word)), "%q", word)
				require.False(t, expected && isRareControl(byte(value)))
			}
		}
	}
}
