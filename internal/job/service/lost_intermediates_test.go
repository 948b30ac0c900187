package service_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/internal/blob/blobpb"
	"github.com/mobula-store/mobula/internal/node"
	"github.com/mobula-store/mobula/internal/node/nodetest"
	"github.com/mobula-store/mobula/internal/rpc"
)

func TestOnlyIntermediatesWithoutAnyCopyAreEvicted(t *testing.T) {
	t.Parallel()
	f := newFixture(t, nodetest.New(t, nodetest.Options{Jobs: true, StorageNodesPerSite: 1, Configure: func(config *node.Config) { config.TaskSlots, config.Maintenance.Disabled = 2, true }}))
	f.putNumbers(3)
	status, _ := f.runToEnd(f.newSpec(mapPhase(storedOutput), reducePhase("cat", 1)), api.JobSucceeded)
	bucket := f.getRecord(status.ID).Plan.IntermediateBucket
	keys := f.listKeys(bucket, status.ID)
	require.Len(t, keys, 3)
	for deletedCount, key := range keys {
		hidden, err := f.objects.GetObject(t.Context(), bucket, key)
		require.NoError(t, err)
		for _, stored := range hidden.Blob.Copies[:deletedCount] {
			require.NoError(t, f.objects.Blobs.DeleteCopies(t.Context(), rpc.NodeID(stored.Node), []*blobpb.WriteID{stored.Id}))
		}
	}
	f.jobs.EvictLostIntermediates(t.Context())
	require.Equal(t, keys[:2], f.listKeys(bucket, status.ID))

	f.cluster.StopNode("east-storage-1")
	f.cluster.StopNode("west-storage-1")
	f.jobs.EvictLostIntermediates(t.Context())
	require.Equal(t, keys[:2], f.listKeys(bucket, status.ID), "a node that does not answer may have its copy")
}
