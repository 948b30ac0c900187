package excerpt

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestBufferKeepsTheEndsOfItsStream(t *testing.T) {
	source := rand.NewChaCha8([32]byte{1})
	random := rand.New(source)
	var buffer, inner Buffer
	for range 100 {
		buffer.Reset()
		var stream []byte
		for range random.IntN(8) {
			data := make([]byte, random.IntN(3*PartSize)>>random.IntN(8))
			_, _ = source.Read(data)
			if stream = append(stream, data...); random.IntN(2) == 0 {
				_, _ = buffer.Write(data)
				continue
			}
			inner.Reset()
			_, _ = inner.Write(data)
			head, tail := inner.CopyParts()
			buffer.Append(head, tail, inner.GetSize())
		}
		head, tail := buffer.CopyParts()
		headSize := min(len(stream), PartSize)
		require.EqualValues(t, len(stream), buffer.GetSize())
		require.True(t, bytes.Equal(stream[:headSize], head))
		require.True(t, bytes.Equal(stream[max(headSize, len(stream)-PartSize):], tail))
	}
}

func TestBytesAfterAGapDoNotJoinTheHead(t *testing.T) {
	var buffer Buffer
	buffer.Append([]byte("first"), []byte("last"), 100)
	_, _ = buffer.Write([]byte("!"))
	head, tail := buffer.CopyParts()
	require.Equal(t, []any{"first", "last!", int64(101)}, []any{string(head), string(tail), buffer.GetSize()})
}
