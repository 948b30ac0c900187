package maintenance_test

import (
	"context"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/internal/cluster"
	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
	"github.com/mobula-store/mobula/internal/node/nodetest"
	"github.com/mobula-store/mobula/internal/object"
	"github.com/mobula-store/mobula/internal/rpc"
)

// A copy of a shard proves to its next start that the shard has existed, so none may be stored before that.
func TestRestartsBeforeAndAfterTheFirstStartOfAShardReportNoLoss(t *testing.T) {
	t.Parallel()
	clusterSlots <- struct{}{}
	t.Cleanup(func() { <-clusterSlots })
	f := &fixture{t: t, ctx: t.Context(), expected: map[string][]byte{}}
	f.Cluster = nodetest.New(t, nodetest.Options{StorageNodesPerSite: 1, ExtraMetadataSites: []string{"east"}, StartsNoNode: true})
	names, random := f.ListNodeNames(), rand.New(rand.NewPCG(1, 2))
	restartNodes := func(absentName string) {
		for _, name := range names {
			f.StopNode(name)
		}
		for _, index := range random.Perm(len(names)) {
			if names[index] != absentName {
				f.StartNode(names[index])
			}
		}
		f.objects = f.GetGateway("east").Objects
	}

	f.StartNode("east-gateway-1")
	topology := f.GetGateway("east").Member.GetTopology()
	absentIndex := slices.IndexFunc(names, func(name string) bool {
		return strings.Contains(name, "metadata") && !slices.Contains(topology.GetReplicas(cluster.ControlGroup), rpc.ComputeNodeID(name))
	})
	absentID := rpc.ComputeNodeID(names[absentIndex])
	absentShard := slices.IndexFunc([]uint32{0, 1}, func(shardID uint32) bool {
		return slices.Contains(topology.GetReplicas(cluster.GetShardGroup(shardID)), absentID)
	})
	require.GreaterOrEqual(t, absentShard, 0)
	restartNodes(names[absentIndex])
	f.waitUntil(func(c *assert.CollectT) {
		assert.True(c, f.objects.Member.IsLive(rpc.ComputeNodeID("east-storage-1")) && f.objects.Member.IsLive(rpc.ComputeNodeID("west-storage-1")))
	})
	ctx, cancel := context.WithTimeout(f.ctx, 2*time.Second)
	defer cancel()
	bucket, err := f.objects.CreateBucket(ctx, "early", cluster.AdministratorID)
	if err == nil {
		key := "key"
		for f.objects.Metadata.ComputeShard(bucket.Id, key) != uint32(absentShard) {
			key += "+"
		}
		writer := f.objects.NewWriter(ctx, bucket, key, object.WriteOptions{})
		_, _ = writer.Write([]byte("data"))
		_, err = writer.CommitObject(&metadatapb.Attributes{}, nil)
		writer.Close()
	}
	require.True(t, rpc.IsTransient(err), "%v", err)

	restartNodes("")
	f.WaitReady()
	f.waitUntil(func(c *assert.CollectT) { assert.NoError(c, f.GetGateway("east").CheckReady(f.ctx)) })
	f.client = f.newClient(f.EastURL)
	require.NoError(t, f.client.CreateBucket(f.ctx, bucketName))
	f.bucket = f.objects.Member.GetMap().GetBucket(bucketName)
	f.putObjects("key", 4)

	restartNodes("")
	f.WaitReady()
	f.waitForCopies(oneCopyPerSite)
}
