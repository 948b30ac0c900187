package blob

import (
	"bytes"
	"io"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/internal/checksum"
	"github.com/mobula-store/mobula/internal/chunkpool"
)

// overwriteFreeBuffers does to the pool what other transfers would.
func overwriteFreeBuffers() {
	for range 8 {
		buffer := chunkpool.Allocate()
		defer buffer.Release()
		clear(buffer.Memory[:])
	}
}

// slowWriter lets other transfers run before it takes each chunk.
type slowWriter struct{ content []byte }

func (w *slowWriter) Write(data []byte) (int, error) {
	overwriteFreeBuffers()
	w.content = append(w.content, data...)
	return len(data), nil
}

func TestChunksAreNotReusedWhileInFlight(t *testing.T) {
	c := newTestCluster(t, vfs.NewMem(), makeBackgroundTuning())
	data := makeData(1, 6*chunkSize+600_000)
	writer := c.client.NewWriter(t.Context(), c.east.id, makeID(1), int64(len(data)), Part{})
	for piece := range slices.Chunk(data, chunkSize) {
		chunk := chunkpool.AllocateSlice(len(piece))
		copy(chunk.Data, piece)
		require.NoError(t, writer.WriteChunk(chunk))
		chunk.Buffer.Release()
		overwriteFreeBuffers()
	}
	require.NoError(t, writer.Commit(checksum.Compute(data), []byte("label")))

	reader, err := c.client.OpenReader(t.Context(), describeBlob(1, data, c.east), 0, int64(len(data)))
	require.NoError(t, err)
	defer reader.Close()
	start := make([]byte, 3*chunkSize/2)
	_, err = io.ReadFull(reader, start)
	require.NoError(t, err)
	destination := &slowWriter{bytes.Clone(start)}
	_, err = io.Copy(destination, reader)
	require.NoError(t, err)
	requireSameBytes(t, data, destination.content)
}
