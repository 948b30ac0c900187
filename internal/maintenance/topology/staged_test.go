package topology_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/internal/blob/blobpb"
	"github.com/mobula-store/mobula/internal/cluster"
	"github.com/mobula-store/mobula/internal/maintenance/topology"
	"github.com/mobula-store/mobula/internal/metadata"
	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
	"github.com/mobula-store/mobula/internal/node/nodetest"
	"github.com/mobula-store/mobula/internal/rpc"
)

// One named node is dead, and the other has restarted and lacks its copy. Only the dead node's removal decides the write.
func TestDeadNodeOfAnUndecidableStagedWriteCanBeRemoved(t *testing.T) {
	t.Parallel()
	const dead, restarted, earlierIncarnation = "west-storage-1", "east-storage-1", 1
	c := nodetest.New(t, nodetest.Options{ShardCount: 1})
	ctx, cancel := context.WithTimeout(t.Context(), 25*time.Second)
	defer cancel()
	objects := c.GetGateway("east").Objects
	bucket, err := objects.CreateBucket(ctx, "runs", cluster.AdministratorID)
	require.NoError(t, err)
	c.KillNode(dead)

	ticket := objects.Metadata.OpenTicket(0)
	stored := &blobpb.Blob{Id: ticket.ID, Size: 1}
	for _, name := range []string{restarted, dead} {
		stored.Copies = append(stored.Copies, &blobpb.Copy{Node: uint32(rpc.ComputeNodeID(name)), Id: ticket.ID})
	}
	record := &metadatapb.Object{Key: "key", Blob: stored, Md5: make([]byte, 16)}
	put, err := objects.Metadata.StagePut(t.Context(), ticket, metadatapb.NewBucketRef(bucket), record, []uint64{earlierIncarnation, earlierIncarnation})
	require.NoError(t, err)
	require.NoError(t, put.Wait(ctx))
	ticket.Close()
	require.True(t, objects.Member.WaitUntil(ctx, func() bool { return !objects.Member.IsLive(rpc.ComputeNodeID(dead)) }))

	administrator := topology.NewAdministrator(objects)
	_, err = administrator.RemoveNode(ctx, dead, &api.ChangeRequest{Apply: true, Force: true})
	require.ErrorContains(t, err, "no other intact copy")
	plan, err := administrator.RemoveNode(ctx, dead, &api.ChangeRequest{Apply: true, Force: true, AcceptDataLoss: true})
	require.NoError(t, err)
	require.EqualValues(t, 1, plan.CopyCount, "the staged copy may be that of a confirmed write")
	_, err = objects.GetObject(ctx, bucket, "key")
	require.ErrorIs(t, err, metadata.ErrNoSuchKey)
}
