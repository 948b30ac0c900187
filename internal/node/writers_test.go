package node_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
	"github.com/mobula-store/mobula/internal/cluster/clustertest"
	"github.com/mobula-store/mobula/internal/node"
	"github.com/mobula-store/mobula/internal/node/nodetest"
	"github.com/mobula-store/mobula/internal/rpc"
)

// A shard expires every writer of a node but the one that the node reports.
func TestMetadataRoleWritesAsTheWriterThatItsNodeReports(t *testing.T) {
	t.Parallel()
	c := nodetest.New(t, nodetest.Options{ShardCount: 1, Configure: func(config *node.Config) { config.Maintenance.Disabled = true }})
	gateway := c.GetGateway(clustertest.East)
	// The topology controller fences the shard after this change.
	require.NoError(t, gateway.Member.SetNodeState(t.Context(), rpc.ComputeNodeID("east-storage-1"), clusterpb.NodeState_NODE_STATE_DRAINING))
	require.EventuallyWithT(t, func(collector *assert.CollectT) {
		writers, err := gateway.Objects.Metadata.ListWriters(t.Context(), 0)
		require.NoError(collector, err)
		metadataWriterCount := 0
		for _, writer := range writers {
			if name := gateway.Member.GetMap().GetNode(writer.Node).GetName(); strings.Contains(name, "metadata") {
				metadataWriterCount++
				assert.Equal(collector, c.GetNode(name).Objects.Metadata.GetWriterID(0), writer.ID, name)
			}
		}
		assert.Positive(collector, metadataWriterCount)
	}, clustertest.Timeout, 50*time.Millisecond)
}
