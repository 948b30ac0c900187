package object_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/internal/cluster"
	"github.com/mobula-store/mobula/internal/cluster/clustertest"
	"github.com/mobula-store/mobula/internal/metadata"
	"github.com/mobula-store/mobula/internal/node"
	"github.com/mobula-store/mobula/internal/node/nodetest"
	"github.com/mobula-store/mobula/internal/object"
)

func TestUndecidableWriteBlocksListings(t *testing.T) {
	f := newStagingFixture(t)
	f.KillNode(eastStore)
	f.KillNode(westStore)
	f.abandonWrite("key", "new").ticket.Close()
	f.StartNode(eastStore)
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
	defer cancel()
	_, err := f.east.ListObjects(ctx, f.bucket, metadata.ListOptions{Limit: 10})
	require.Error(t, err)
}

func TestTwoCopiesOnTwoNodesNeedBothForAWrite(t *testing.T) {
	f := newStagingFixture(t)
	require.NoError(t, f.east.Member.SetCopiesPerSite(t.Context(), f.bucket.Id, 2))
	require.NoError(t, f.putObject(t.Context(), "before", "data", nil))
	stoppedID := f.GetNode(eastStore).Objects.Member.GetTransport().Self().ID
	f.KillNode(eastStore)
	require.Eventually(t, func() bool { return !f.east.Member.IsStoreLive(stoppedID) }, time.Minute, 10*time.Millisecond)
	err := f.putObject(t.Context(), "after", "data", nil)
	require.ErrorIs(t, err, cluster.ErrTooFewStorageNodes)
}

func TestUploadThatOutlastsTheDrainTimeoutOfBothNodesFails(t *testing.T) {
	t.Parallel()
	c := nodetest.New(t, nodetest.Options{ShardCount: 1, StorageNodesPerSite: 1, Configure: func(config *node.Config) { config.DrainTimeout = time.Millisecond }})
	objects := c.GetGateway(clustertest.East).Objects
	bucket, err := objects.CreateBucket(t.Context(), "bucket", cluster.AdministratorID)
	require.NoError(t, err)
	writer := objects.NewWriter(t.Context(), bucket, "key", object.WriteOptions{SizeHint: -1})
	defer writer.Close()
	_, err = writer.Write(make([]byte, 2<<20))
	require.NoError(t, err)
	for _, name := range []string{eastStore, westStore} {
		c.StopNode(name)
		c.StartNode(name)
		c.WaitReady()
	}
	_, err = writer.CommitObject(nil, nil)
	require.Error(t, err)
}
