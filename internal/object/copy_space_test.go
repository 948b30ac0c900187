package object_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/internal/cluster"
	"github.com/mobula-store/mobula/internal/cluster/clustertest"
	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
	"github.com/mobula-store/mobula/internal/node"
	"github.com/mobula-store/mobula/internal/node/nodetest"
	"github.com/mobula-store/mobula/internal/object"
)

func TestCopyNeedsOnlyItsSizeOnAnotherNode(t *testing.T) {
	const size = 8 << 20
	t.Parallel()
	// The source's nodes have no room for the copy, and the other node of each site has room for one.
	f := &stagingFixture{t: t, Cluster: nodetest.New(t, nodetest.Options{
		ShardCount: 1, Configure: func(config *node.Config) { config.StorageCapacityBytes = size * 7 / 4 },
	})}
	f.east = f.GetGateway(clustertest.East).Objects
	var err error
	f.bucket, err = f.east.CreateBucket(t.Context(), "bucket", cluster.AdministratorID)
	require.NoError(t, err)
	content := strings.Repeat("a", size)
	require.EventuallyWithT(t, func(c *assert.CollectT) {
		assert.NoError(c, f.putObject(t.Context(), "source", content, nil))
	}, clustertest.Timeout, 100*time.Millisecond)
	require.EventuallyWithT(t, func(c *assert.CollectT) {
		_, err := f.east.CopyObject(t.Context(), object.CopyRequest{
			SourceBucket: f.bucket, SourceKey: "source", Bucket: f.bucket, Key: "copy",
			Prepare: func(source *metadatapb.Object) (*metadatapb.Attributes, error) { return source.Attributes, nil },
		})
		assert.NoError(c, err)
	}, clustertest.Timeout, 100*time.Millisecond)
	f.requireContent(f.east, "copy", content)
}
