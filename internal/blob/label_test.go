package blob

import (
	"bytes"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/internal/blob/blobpb"
	"github.com/mobula-store/mobula/internal/checksum"
	"github.com/mobula-store/mobula/internal/rpc"
)

// makeLabel returns a label of the maximum size for sequence 1.
func makeLabel(sequence int) []byte { return makeData(-sequence, maxLabelSize/max(sequence, 1)) }

func storeLabeledData(store *Store, sequence int, data []byte) error {
	return store.storeStream(makeID(sequence), bytes.NewReader(data), int64(len(data)), checksum.Compute(data), makeLabel(sequence))
}

func requireLabel(t *testing.T, store *Store, sequence int, expected []byte) {
	t.Helper()
	_, label, err := store.ReadHeader(makeID(sequence))
	require.NoError(t, err)
	require.Equal(t, expected, label)
}

func TestReplicationKeepsALabelAndCompositionReplacesIt(t *testing.T) {
	t.Parallel()
	for _, size := range []int{0, 3000, MaxSmallSize, 2*chunkSize + 5} {
		c, data := newTestCluster(t, vfs.NewMem(), manualTuning), makeData(1, size)
		require.NoError(t, storeLabeledData(c.west.store, 1, data))
		source := &blobpb.Blob{Id: makeID(1), Size: int64(size), Checksum: checksum.Compute(data), Copies: []*blobpb.Copy{{Node: uint32(c.west.id), Id: makeID(1)}}}
		require.NoError(t, c.client.Replicate(t.Context(), c.east.id, makeID(2), source))
		require.NoError(t, c.client.Compose(t.Context(), c.east.id, makeID(3), makeIDs(2), source.Checksum, makeLabel(3)))
		requireLabel(t, c.east.store, 2, makeLabel(1))
		requireLabel(t, c.east.store, 3, makeLabel(3))
		requireStored(t, c.east.store, 3, data)
		require.NoError(t, c.east.store.DeleteCopies(makeIDs(2, 3)))
		require.Empty(t, listFiles(c.east.store.fs, c.east.store.largeDirectory, ""))
	}
}

func TestLargeCopyOutlivesItsLabel(t *testing.T) {
	t.Parallel()
	store, data := openTestStore(t, Config{FS: vfs.NewMem()}, manualTuning), makeData(1, chunkSize+1)
	require.NoError(t, storeLabeledData(store, 1, data))
	path := listFiles(store.fs, store.largeDirectory, labelSuffix)[0]
	flipBit(t, store.fs, path, frameHeaderSize)
	requireLabel(t, store, 1, nil)
	require.NoError(t, store.fs.Remove(path))
	requireLabel(t, store, 1, nil)
	requireStored(t, store, 1, data)
}

func TestLabelAboveTheLimitIsRefused(t *testing.T) {
	t.Parallel()
	store := openTestStore(t, Config{FS: vfs.NewMem()}, manualTuning)
	for _, data := range [][]byte{nil, makeData(1, chunkSize+1)} {
		requireCode(t, rpc.Invalid, store.storeStream(makeID(1), bytes.NewReader(data), int64(len(data)), checksum.Compute(data), make([]byte, maxLabelSize+1)))
	}
	require.Empty(t, listDataFiles(store))
}
