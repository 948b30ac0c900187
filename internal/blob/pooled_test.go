package blob

import (
	"bytes"
	"hash/maphash"
	"io"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/internal/blob/blobpb"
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

func TestOnlyRepeatedChunksOfStreamsFillThePageCache(t *testing.T) {
	s := &server{history: &readHistory{seed: maphash.MakeSeed()}}
	request := &blobpb.ReadRequest{Id: makeID(1), Offset: chunkSize}
	require.Equal(t, throughCache, s.selectReadMode(request), "a short range")
	request.Lease = 1
	require.Equal(t, pastCache, s.selectReadMode(request))
	require.Equal(t, throughCache, s.selectReadMode(request))
	request.Id = makeID(2)
	require.Equal(t, pastCache, s.selectReadMode(request))
}

func TestDirectAndCachedReadsReturnTheSameRanges(t *testing.T) {
	c := newTestCluster(t, vfs.NewMem(), makeBackgroundTuning())
	node := addStorageNode(t, c.network, "east-2", "east", Config{FS: vfs.Default, Directory: t.TempDir()}, makeBackgroundTuning())
	data := makeData(1, 3*chunkSize+700_001)
	require.NoError(t, storeData(node.store, 1, data))
	for _, offset := range []int{0, 0, 1, 1, 4096, blockSize + 5} {
		for _, end := range []int{len(data), len(data) - 1, 2 * chunkSize} {
			read, err := readBlob(t.Context(), c.client, describeBlob(1, data, node), int64(offset), int64(end-offset))
			require.NoError(t, err)
			requireSameBytes(t, data[offset:end], read)
		}
	}
}
