package object_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/internal/blob/blobpb"
	"github.com/mobula-store/mobula/internal/rpc"
)

func TestCopyThatIsLostWhileItsWriteWaitsForTheOtherIsReplaced(t *testing.T) {
	f, small := newStagingFixture(t), newSmallCopy(nil, "content")
	east, west := rpc.ComputeNodeID(eastStore), rpc.ComputeNodeID(westStore)
	stored, err := f.east.StoreSlowly(t.Context(), f.bucket, small, east, west,
		func(node rpc.NodeID) {
			f.storeCopy(map[rpc.NodeID]string{east: eastStore, west: westStore}[node], small.Id, "content")
		},
		func() { assert.NoError(t, f.east.Blobs.DeleteCopies(t.Context(), east, []*blobpb.WriteID{small.Id})) })
	require.NoError(t, err)
	require.Len(t, stored.Copies, 2)
	for _, named := range stored.Copies {
		results, err := f.east.Blobs.CheckCopies(t.Context(), rpc.NodeID(named.Node), []*blobpb.WriteID{named.Id}, true)
		require.NoError(t, err)
		require.NoError(t, results[0])
	}
}
