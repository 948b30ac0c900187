package blob

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/internal/blob/blobpb"
	"github.com/mobula-store/mobula/internal/checksum"
	"github.com/mobula-store/mobula/internal/rpc"
)

func TestStorageNodeNeitherDeletesNorReplacesAnotherNodesCopy(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, vfs.NewMem(), manualTuning)
	transport := c.network.AddStorageNode("west-2", "west")
	client, ctx := NewClient(transport), t.Context()
	original, other := makeData(1, 100), makeData(2, 100)
	require.NoError(t, storeData(c.east.store, 1, original))
	source := c.storeBlob(t, 2, other)
	putCopy := func(sequence int, data []byte) error {
		request := &blobpb.PutRequest{Copies: []*blobpb.SmallCopy{{Id: makeID(sequence), Data: data, Checksum: checksum.Compute(data)}}}
		response, err := putMethod.Call(ctx, transport, c.east.id, request)
		require.NoError(t, err)
		return decodeResultError(response.Results[0])
	}

	requireCode(t, rpc.Denied, client.DeleteCopies(ctx, c.east.id, makeIDs(1)))
	_, commitErr := commitMethod.Call(ctx, transport, c.east.id, &blobpb.CommitRequest{Id: makeID(1)})
	for name, err := range map[string]error{
		"put":       putCopy(1, other),
		"commit":    commitErr,
		"replicate": client.Replicate(ctx, c.east.id, makeID(1), source),
		"compose":   client.Compose(ctx, c.east.id, makeID(1), makeIDs(2), source.Checksum, nil),
	} {
		require.ErrorContains(t, err, "exists", name)
	}
	requireStored(t, c.east.store, 1, original)

	for range 2 {
		require.NoError(t, putCopy(3, other))
		require.NoError(t, client.Replicate(ctx, c.east.id, makeID(4), source))
		require.NoError(t, client.Compose(ctx, c.east.id, makeID(5), makeIDs(2), source.Checksum, nil))
	}
	for sequence := 3; sequence <= 5; sequence++ {
		requireStored(t, c.east.store, sequence, other)
	}
}

func TestOneCallerAtATimeCreatesACopy(t *testing.T) {
	table, k := creationTable{creations: map[key]creation{}}, makeKey(makeID(1))
	for range 2 {
		require.NoError(t, table.beginCreation(k, 1))
	}
	for range 2 {
		requireCode(t, rpc.NotReady, table.beginCreation(k, 2))
		table.endCreation(k)
	}
	require.Empty(t, table.creations)
	require.NoError(t, table.beginCreation(k, 2))
}
