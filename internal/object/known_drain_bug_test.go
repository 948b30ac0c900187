package object_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/internal/cluster"
	"github.com/mobula-store/mobula/internal/cluster/clustertest"
	"github.com/mobula-store/mobula/internal/node"
	"github.com/mobula-store/mobula/internal/node/nodetest"
	"github.com/mobula-store/mobula/internal/object"
	"github.com/mobula-store/mobula/internal/testenv"
)

func TestKnownBugUploadOutlastsTheDrainTimeout(t *testing.T) {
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
	testenv.ExpectBug(t, "K32", err)
}
