package blob

import (
	"bytes"
	"context"
	"io"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/internal/blob/blobpb"
	"github.com/mobula-store/mobula/internal/checksum"
	"github.com/mobula-store/mobula/internal/chunkpool"
	"github.com/mobula-store/mobula/internal/rpc"
)

func isRead(operation errorfs.Op) bool { return operation.Kind == errorfs.OpFileReadAt }

func countOpenCopies(store *Store) int {
	store.mutex.RLock()
	defer store.mutex.RUnlock()
	return len(store.openCopies)
}

func flipDataBit(t *testing.T, node testNode, offset int64) {
	flipBit(t, node.store.fs, listFiles(node.store.fs, memoryDirectory, dataSuffix)[0], offset)
}

// One damaged copy is read from the other; two damaged copies without parity give an error.
func TestReaderSwitchesCopiesOnDamage(t *testing.T) {
	t.Parallel()
	c, data := newTestCluster(t, vfs.NewMem(), manualTuning), makeData(1, 8*chunkSize)
	blob := c.storeBlob(t, 1, data)
	var reportedNodes sync.Map
	c.client.SetDamageHandler(func(_ *blobpb.Blob, damaged *blobpb.Copy) { reportedNodes.Store(rpc.NodeID(damaged.Node), true) })
	flipDataBit(t, c.east, 2*chunkSize)
	flipDataBit(t, c.west, 7*chunkSize)
	actual, err := readBlob(t.Context(), c.client, blob, 0, blob.Size)
	require.NoError(t, err)
	requireSameBytes(t, data, actual)
	waitUntil(t, "the nearest copy is reported", func() bool {
		_, _ = readBlob(t.Context(), c.client, blob, 2*chunkSize, 1)
		_, found := reportedNodes.Load(c.east.id)
		return found
	})

	flipDataBit(t, c.east, 7*chunkSize)
	removeParity(t, c.east.store)
	actual, err = readBlob(t.Context(), c.client, blob, 0, blob.Size)
	require.NoError(t, err)
	requireSameBytes(t, data, actual)

	removeParity(t, c.west.store)
	actual, err = readBlob(t.Context(), c.client, blob, 0, blob.Size)
	requireCode(t, rpc.Corrupt, err)
	require.True(t, bytes.HasPrefix(data[:7*chunkSize], actual))
}

func TestReaderErrorCodes(t *testing.T) {
	t.Parallel()
	c, data := newTestCluster(t, vfs.NewMem(), manualTuning), makeData(1, 100)
	requireReadCode := func(expected rpc.Code, blob *blobpb.Blob) {
		t.Helper()
		_, err := readBlob(t.Context(), c.client, blob, 0, blob.Size)
		requireCode(t, expected, err)
	}
	blob := describeBlob(1, data, c.east, c.west)
	requireReadCode(rpc.Absent, blob)
	require.NoError(t, storeData(c.east.store, 1, makeData(2, 100)))
	requireReadCode(rpc.Corrupt, blob)
	require.NoError(t, storeData(c.west.store, 1, data))
	requireReadCode(rpc.OK, blob)
	require.NoError(t, c.west.store.Close())
	requireReadCode(rpc.NotReady, blob)
	_, err := c.client.OpenReader(t.Context(), blob, 1, blob.Size)
	requireCode(t, rpc.Invalid, err)
}

func TestReaderRanksSources(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, vfs.NewMem(), manualTuning)
	neighbor := addStorageNode(t, c.network, "east-2", "east", Config{FS: vfs.NewMem()}, manualTuning)
	sources := c.east.client.makeSources(describeBlob(1, nil, c.east, neighbor, c.west))
	getRank := func(i int) int { return sources[i].getRank(c.east.client.transport) }
	require.IsIncreasing(t, []int{getRank(0), getRank(1), getRank(2)})
	neighbor.client.transport.Close()
	requireCode(t, rpc.Unreachable, c.east.client.DeleteCopies(t.Context(), neighbor.id, nil))
	waitUntil(t, "the suspect ranks last", func() bool { return getRank(1) > getRank(2) })
}

func TestReaderHedgesAStalledDisk(t *testing.T) {
	t.Parallel()
	disk := newBlockingFS(isRead)
	defer disk.unblock()
	c, large, small := newTestCluster(t, disk, manualTuning), makeData(1, 6*chunkSize), makeData(2, 100)
	largeBlob, smallBlob := c.storeBlob(t, 1, large), c.storeBlob(t, 2, small)
	reader, err := c.client.OpenReader(t.Context(), largeBlob, 0, largeBlob.Size)
	require.NoError(t, err)
	defer reader.Close()
	disk.isEnabled.Store(true)
	actual, err := io.ReadAll(reader)
	require.NoError(t, err)
	requireSameBytes(t, large, actual)
	actual, err = readBlob(t.Context(), c.client, smallBlob, 0, smallBlob.Size)
	require.NoError(t, err)
	requireSameBytes(t, small, actual)

	c.client.progressTimeout = 50 * time.Millisecond
	_, err = readBlob(t.Context(), c.client, describeBlob(2, small, c.east), 0, 1)
	requireCode(t, rpc.Unreachable, err)
}

func TestWriterFailsOnAStalledDisk(t *testing.T) {
	t.Parallel()
	disk := newBlockingFS(func(operation errorfs.Op) bool { return operation.Kind == errorfs.OpFileWriteAt })
	defer disk.unblock()
	c, chunk := newTestCluster(t, disk, manualTuning), makeData(1, chunkSize)
	c.client.progressTimeout = 200 * time.Millisecond
	disk.isEnabled.Store(true)
	writer := c.client.NewWriter(t.Context(), c.east.id, makeID(1), -1, Part{})
	for range maxWindowChunks {
		require.NoError(t, writer.WriteChunk(chunkpool.Slice{Data: chunk}))
	}
	requireCode(t, rpc.Unreachable, writer.WriteChunk(chunkpool.Slice{Data: chunk}))
}

// It is not parallel, because the package's CPU-bound tests can delay a renewal beyond the short lease.
func TestLeasesOutliveSlowClients(t *testing.T) {
	tuning := manualTuning
	tuning.leaseTimeout = time.Second
	c, data := newTestCluster(t, vfs.NewMem(), tuning), makeData(1, 4*chunkSize)
	c.client.renewalInterval = 20 * time.Millisecond
	require.NoError(t, storeData(c.west.store, 1, data))
	blob := describeBlob(1, data, c.west)
	slowReader, err := c.client.OpenReader(t.Context(), blob, 0, blob.Size)
	require.NoError(t, err)
	silentClient := NewClient(c.network.AddNode("silent", "east"))
	silentClient.renewalInterval = time.Hour
	_, err = silentClient.OpenReader(t.Context(), blob, 0, blob.Size)
	require.NoError(t, err)
	slowWriter := c.client.NewWriter(t.Context(), c.east.id, makeID(2), -1, Part{})
	require.NoError(t, writeChunks(slowWriter, data))
	require.NoError(t, c.west.store.DeleteCopies(makeIDs(1)))

	time.Sleep(2 * tuning.leaseTimeout)
	require.NoError(t, slowWriter.Commit(checksum.Compute(data), nil))
	actual, err := io.ReadAll(slowReader)
	require.NoError(t, err)
	requireSameBytes(t, data, actual)
	waitUntil(t, "the deleted copy is removed", func() bool { return len(listDataFiles(c.west.store)) == 0 })
}

// htslib opens unbounded ranges and then closes the connection.
func TestAbandonedReadsAreBounded(t *testing.T) {
	t.Parallel()
	var readCount atomic.Int64
	c := newTestCluster(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if isRead(operation) {
			readCount.Add(1)
		}
		return nil
	})), manualTuning)
	data := makeData(1, 8*chunkSize)
	require.NoError(t, storeData(c.east.store, 1, data))
	blob := describeBlob(1, data, c.east)
	const readerCount = 1000
	for i := range int64(readerCount) {
		ctx, cancel := context.WithCancel(t.Context())
		opened, err := c.client.OpenReader(ctx, blob, i*997, blob.Size-i*997)
		require.NoError(t, err)
		prefix := make([]byte, 1000)
		_, err = io.ReadFull(opened, prefix)
		require.NoError(t, err)
		requireSameBytes(t, data[i*997:][:1000], prefix)
		require.LessOrEqual(t, opened.(*reader).requestedEnd-i*997, int64(firstChunkSize))
		if i%2 == 0 {
			require.NoError(t, opened.Close())
			defer cancel()
		} else {
			cancel()
		}
	}
	require.LessOrEqual(t, readCount.Load(), int64(3*readerCount), "each reader costs a header, its CRCs and one chunk")
	waitUntil(t, "every lease is released", func() bool { return countOpenCopies(c.east.store) == 0 })
	require.Zero(t, c.client.readWindowBytes.Load())
}

func TestReadAheadIsBoundedByConsumedBytes(t *testing.T) {
	t.Parallel()
	c, data := newTestCluster(t, vfs.NewMem(), manualTuning), makeData(1, 12*chunkSize)
	c.network.SetRoundTrip(10 * time.Millisecond)
	require.NoError(t, storeData(c.west.store, 1, data))
	opened, err := c.client.OpenReader(t.Context(), describeBlob(1, data, c.west), 0, int64(len(data)))
	require.NoError(t, err)
	defer opened.Close()
	r, maxFetchCount := opened.(*reader), 0
	for consumedBytes := int64(0); consumedBytes < int64(len(data)); {
		count, err := io.CopyN(io.Discard, r, blockSize)
		require.NoError(t, err)
		consumedBytes += count
		require.LessOrEqual(t, r.fetchBytes, consumedBytes)
		maxFetchCount = max(maxFetchCount, len(r.fetches))
	}
	require.Positive(t, maxFetchCount)
}

func TestInlineBlobIsVerified(t *testing.T) {
	inline := &blobpb.Blob{Id: &blobpb.WriteID{}, Size: 5, Checksum: checksum.Compute([]byte("ACGTA")), Data: []byte("ACGTA")}
	reader, err := NewClient(nil).OpenReader(t.Context(), inline, 1, 3)
	require.NoError(t, err)
	data, err := io.ReadAll(reader)
	require.NoError(t, err)
	require.Equal(t, "CGT", string(data))
	inline.Data[4] = 'C'
	_, err = NewClient(nil).OpenReader(t.Context(), inline, 1, 3)
	require.Equal(t, rpc.Corrupt, rpc.GetCode(err))
}
