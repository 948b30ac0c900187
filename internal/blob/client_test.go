package blob

import (
	"bytes"
	"math/rand/v2"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/internal/blob/blobpb"
	"github.com/mobula-store/mobula/internal/checksum"
	"github.com/mobula-store/mobula/internal/chunkpool"
	"github.com/mobula-store/mobula/internal/rpc"
	"github.com/mobula-store/mobula/internal/rpc/rpctest"
)

func TestWriteAndReadRangesOnDisk(t *testing.T) {
	t.Parallel()
	network := rpctest.NewNetwork(t)
	node := addStorageNode(t, network, "west-1", "west", Config{Directory: t.TempDir()}, defaultTuning)
	remoteClient := NewClient(network.AddNode("gateway", "east"))
	random := rand.New(rand.NewPCG(1, 1))
	for sequence, size := range []int{0, 1, 5000, chunkSize, chunkSize + 1, 3 * chunkSize, 5*chunkSize + blockSize - 1, 40*chunkSize + 4097} {
		data := makeData(sequence, size)
		client := []*Client{node.client, remoteClient}[sequence%2]
		blob := describeBlob(sequence, data, node)
		for _, sizeHint := range []int64{-1, blob.Size} {
			writer := client.NewWriter(t.Context(), node.id, blob.Id, sizeHint, Part{})
			require.NoError(t, writeChunks(writer, data))
			require.NoError(t, writer.Commit(blob.Checksum, nil))
			writer.Abort()
		}
		for i := range 8 {
			offset, length := 0, size
			if i > 0 {
				offset = random.IntN(size + 1)
				length = random.IntN(size-offset+1) >> (i % 3 * 4)
			}
			actual, err := readBlob(t.Context(), client, blob, int64(offset), int64(length))
			require.NoError(t, err)
			requireSameBytes(t, data[offset:offset+length], actual, size, offset, length)
		}
		if size > MaxSmallSize {
			requirePlainFile(t, node.store, sequence, data)
		} else {
			actual, err := node.store.ReadSmall(blob.Id, nil)
			require.NoError(t, err)
			requireSameBytes(t, data, actual)
		}
	}
	require.EqualValues(t, 8, node.store.GetUsage().CopyCount)
	require.Len(t, listFiles(vfs.Default, node.store.largeDirectory, dataSuffix), 4)
	require.Empty(t, listFiles(vfs.Default, node.store.incomingDirectory, ""))
	require.Zero(t, remoteClient.readWindowBytes.Load())
	require.Zero(t, remoteClient.writeWindowBytes.Load())
}

// requirePlainFile checks the content and mode of the copy's file.
func requirePlainFile(t *testing.T, store *Store, sequence int, expected []byte) {
	t.Helper()
	file, err := store.OpenFile(t.Context(), makeID(sequence))
	require.NoError(t, err)
	defer file.Close()
	actual, err := os.ReadFile(file.Path)
	require.NoError(t, err)
	requireSameBytes(t, expected, actual)
	info, err := os.Stat(file.Path)
	require.NoError(t, err)
	require.EqualValues(t, 0o444, info.Mode().Perm())
	require.NoError(t, file.Verify(t.Context(), 0, int64(len(expected))))
}

func TestComposeOnDisk(t *testing.T) {
	t.Parallel()
	node := addStorageNode(t, rpctest.NewNetwork(t), "east-1", "east", Config{Directory: t.TempDir()}, manualTuning)
	contents := map[int][]byte{}
	for sequence, size := range []int{2*chunkSize + 17, 300, 0, chunkSize + blockSize + 1, 700_000} {
		contents[sequence] = makeData(sequence, size)
		require.NoError(t, storeData(node.store, sequence, contents[sequence]))
	}
	compose := func(sequence int, sources ...int) {
		contents[sequence] = nil
		for _, source := range sources {
			contents[sequence] = append(contents[sequence], contents[source]...)
		}
		require.NoError(t, node.client.Compose(t.Context(), node.id, makeID(sequence), makeIDs(sources...), checksum.Compute(contents[sequence]), nil))
	}
	compose(10, 0, 1, 2, 3, 4, 0)
	partial, err := node.store.openLargeCopy(makeKey(makeID(10)))
	require.NoError(t, err)
	for range 3 {
		_, err = partial.advanceConsolidation(t.Context())
		require.NoError(t, err)
	}
	require.NoFileExists(t, node.store.getPartPath(partial.path+partsSuffix, packedPart+1)+dataSuffix, "the first part is released early")
	partial.release()
	compose(11, 1, 10, 4) // A partly consolidated source.
	compose(12, 10)
	compose(13, 0)
	compose(14, 1, 2, 4)
	compose(15, 4, 4)
	compose(16)
	requireCode(t, rpc.Corrupt, node.client.Compose(t.Context(), node.id, makeID(20), makeIDs(0, 1), 1, nil))
	requireCode(t, rpc.Absent, node.client.Compose(t.Context(), node.id, makeID(20), makeIDs(0, 99), 1, nil))
	require.NoError(t, node.client.DeleteCopies(t.Context(), node.id, makeIDs(0, 1, 2, 3, 4)))
	compose(13, 0) // A repeated call succeeds without its sources.

	for sequence := 10; sequence <= 16; sequence++ {
		expected := contents[sequence]
		actual, err := readBlob(t.Context(), node.client, describeBlob(sequence, expected, node), 0, int64(len(expected)))
		require.NoError(t, err)
		requireSameBytes(t, expected, actual, sequence)
		if len(expected) > MaxSmallSize {
			requirePlainFile(t, node.store, sequence, expected)
		} else {
			actual, err := node.store.ReadSmall(makeID(sequence), nil)
			require.NoError(t, err)
			requireSameBytes(t, expected, actual)
		}
	}
	require.Len(t, listFiles(vfs.Default, node.store.largeDirectory, ""), 4*5)
	// A reader ends its lease in the background, and a leased copy keeps its files.
	waitUntil(t, "every lease is released", func() bool { return countOpenCopies(node.store) == 0 })
	require.NoError(t, node.store.DeleteCopies(makeIDs(10, 11, 12, 13, 14, 15, 16)))
	require.NoError(t, node.store.Compact(t.Context()))
	require.Empty(t, listDataFiles(node.store))
	require.Zero(t, node.store.space.usedBytes.Load())
}

func TestBatchCalls(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, vfs.NewMem(), manualTuning)
	small, large := makeData(1, 4000), makeData(2, 2*chunkSize)
	results := make(chan error, 1)
	buffer := slices.Clone(small)
	c.client.StartPut(c.east.id, makeID(1), buffer, checksum.Compute(small), nil, func(_ uint64, err error) { results <- err })
	clear(buffer)
	require.NoError(t, <-results)
	c.client.StartPut(c.east.id, makeID(3), buffer, checksum.Compute(small), nil, func(_ uint64, err error) { results <- err })
	requireCode(t, rpc.Corrupt, <-results)
	require.NoError(t, storeData(c.east.store, 2, large))

	ranges, err := c.client.ReadRanges(t.Context(), c.east.id, []Range{
		{ID: makeID(1), Offset: 10, Length: 20}, {ID: makeID(2), Offset: 7, Length: chunkSize}, {ID: makeID(3), Offset: 0, Length: 1},
		{ID: makeID(1), Offset: 3999, Length: 2}, {ID: makeID(2), Offset: 0, Length: chunkSize + 1},
	})
	require.NoError(t, err)
	requireSameBytes(t, small[10:30], ranges[0].Data)
	requireSameBytes(t, large[7:chunkSize+7], ranges[1].Data)
	for i, expected := range []rpc.Code{rpc.OK, rpc.OK, rpc.Absent, rpc.Invalid, rpc.Invalid} {
		requireCode(t, expected, ranges[i].Err)
	}
	_, err = c.client.ReadRanges(t.Context(), c.east.id, slices.Repeat([]Range{{ID: makeID(2), Offset: 0, Length: chunkSize}}, 17))
	requireCode(t, rpc.Invalid, err)

	requireChecks := func(verify bool, expected ...rpc.Code) {
		t.Helper()
		checks, err := c.client.CheckCopies(t.Context(), c.east.id, makeIDs(1, 2, 3), verify)
		require.NoError(t, err)
		for i := range expected {
			requireCode(t, expected[i], checks[i])
		}
	}
	requireChecks(true, rpc.OK, rpc.OK, rpc.Absent)
	flipBit(t, c.east.store.fs, listFiles(c.east.store.fs, memoryDirectory, segmentSuffix)[0], 100)
	flipBit(t, c.east.store.fs, listFiles(c.east.store.fs, memoryDirectory, dataSuffix)[0], 2*chunkSize-1)
	requireChecks(false, rpc.OK, rpc.OK, rpc.Absent)
	requireChecks(true, rpc.Corrupt, rpc.Corrupt, rpc.Absent)
	requireChecks(false, rpc.Corrupt, rpc.Corrupt, rpc.Absent)
	require.NoError(t, c.client.DeleteCopies(t.Context(), c.east.id, makeIDs(1, 2, 3)))
	requireChecks(false, rpc.Absent, rpc.Absent, rpc.Absent)
}

func TestReplicateUsesTheIntactCopy(t *testing.T) {
	t.Parallel()
	for suffix, size := range map[string]int{segmentSuffix: 3000, dataSuffix: 3*chunkSize + 5} {
		c := newTestCluster(t, vfs.NewMem(), manualTuning)
		data := makeData(1, size)
		blob := c.storeBlob(t, 1, data)
		flipBit(t, c.east.store.fs, listFiles(c.east.store.fs, memoryDirectory, suffix)[0], int64(size-1))
		require.NoError(t, c.client.Replicate(t.Context(), c.east.id, makeID(2), blob))
		requireStored(t, c.east.store, 2, data)

		require.NoError(t, c.west.store.DeleteCopies([]*blobpb.WriteID{blob.Id}))
		require.NoError(t, c.client.Replicate(t.Context(), c.east.id, makeID(2), blob), "a repeated call needs no source")
		removeParity(t, c.east.store)
		requireCode(t, rpc.Corrupt, c.client.Replicate(t.Context(), c.east.id, makeID(3), blob))
		requireCode(t, rpc.Absent, c.east.store.CheckCopy(t.Context(), makeID(3), false))
		require.Empty(t, listFiles(c.east.store.fs, c.east.store.incomingDirectory, ""))
	}
}

func TestUploadAcceptsChunksInAnyOrder(t *testing.T) {
	t.Parallel()
	store := openTestStore(t, Config{Directory: t.TempDir()}, manualTuning)
	data := makeData(1, 4*chunkSize+9)
	chunks := slices.Collect(slices.Chunk(data, chunkSize))
	commitChunks := func(order ...int) error {
		u := store.newUpload(-1)
		defer u.release()
		for _, i := range order {
			require.NoError(t, u.writeChunk(chunks[i], int64(i)*chunkSize))
		}
		return u.commit(makeID(1), int64(len(data)), checksum.Compute(data), nil)
	}
	requireCode(t, rpc.Invalid, commitChunks(4, 0, 3, 1))
	require.Empty(t, listDataFiles(store))
	require.NoError(t, commitChunks(4, 2, 0, 3, 1))
	requirePlainFile(t, store, 1, data)
}

// It is not parallel, because the package's CPU-bound tests can delay a renewal beyond the short lease.
func TestUncommittedWritesAreRemoved(t *testing.T) {
	tuning := manualTuning
	tuning.leaseTimeout = time.Second
	data := makeData(1, 3*chunkSize)
	for name, endWrite := range map[string]func(*testing.T, testCluster, *Writer){
		"abort": func(_ *testing.T, _ testCluster, w *Writer) { w.Abort() },
		"wrong checksum": func(t *testing.T, _ testCluster, w *Writer) {
			requireCode(t, rpc.Corrupt, w.Commit(1, nil))
		},
		"short chunk before the last": func(t *testing.T, _ testCluster, w *Writer) {
			require.NoError(t, w.WriteChunk(chunkpool.Slice{Data: data[:1]}))
			requireCode(t, rpc.Invalid, w.WriteChunk(chunkpool.Slice{Data: data[:1]}))
		},
		// A copy that was cut off in the middle must never count as stored.
		"site link cut": func(t *testing.T, c testCluster, w *Writer) {
			c.network.Partition([2]string{"east", "west"})
			_ = writeChunks(w, data)
			requireCode(t, rpc.Unreachable, w.Commit(checksum.Compute(bytes.Repeat(data, 2)), nil))
		},
		"node restart": func(t *testing.T, c testCluster, w *Writer) {
			for len(w.acknowledgements) > 0 {
				w.waitForOldestChunk()
			}
			addStorageNode(t, c.network, "west-1", "west", Config{FS: vfs.NewMem()}, tuning)
			require.True(t, rpc.IsTransient(w.Commit(checksum.Compute(data), nil)))
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newTestCluster(t, vfs.NewMem(), tuning)
			c.client.renewalInterval = 20 * time.Millisecond
			writer := c.client.NewWriter(t.Context(), c.west.id, makeID(1), -1, Part{})
			require.NoError(t, writeChunks(writer, data))
			waitUntil(t, "the upload has files", func() bool { return len(listDataFiles(c.west.store)) == 3 })
			endWrite(t, c, writer)
			waitUntil(t, "the upload is removed", func() bool {
				return len(listDataFiles(c.west.store)) == 0 && c.west.store.space.usedBytes.Load() == 0
			})
			require.Zero(t, c.west.store.GetUsage().CopyCount)
		})
	}
}
