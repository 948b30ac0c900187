package maintenance_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/internal/cluster"
	"github.com/mobula-store/mobula/internal/maintenance"
	"github.com/mobula-store/mobula/internal/node"
	"github.com/mobula-store/mobula/internal/node/nodetest"
	"github.com/mobula-store/mobula/internal/rpc"
)

func TestNodeWithASlowDiskIsNamedAndGetsNoCopies(t *testing.T) {
	slowDisk := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileSyncData || operation.Kind == errorfs.OpFileSync {
			time.Sleep(200 * time.Millisecond)
		}
		return nil
	}))
	f := newFixture(t, nodetest.Options{ShardCount: 1, StorageNodesPerSite: 2, Configure: func(config *node.Config) {
		if config.Name == "east-storage-1" {
			config.FS = slowDisk
		} else if strings.Contains(config.Name, "storage") {
			config.FS = vfs.NewMem()
		}
	}}, maintenance.Config{Disabled: true})
	slow := rpc.ComputeNodeID("east-storage-1")
	require.Eventually(t, func() bool {
		f.putObjects("key", 4)
		return f.objects.Member.IsSlow(slow)
	}, time.Minute, time.Millisecond)
	status := f.readStatus()
	index := slices.IndexFunc(status.Nodes, func(node api.NodeStatus) bool { return node.Name == "east-storage-1" })
	require.True(t, status.Nodes[index].Slow)
	for range 10 {
		nodes, err := f.objects.Member.ChooseNodes(cluster.PlacementRequest{Size: 1, CopiesPerSite: 1})
		require.NoError(t, err)
		require.NotContains(t, nodes, slow)
	}
	nodes, err := f.objects.Member.ChooseNodes(cluster.PlacementRequest{Size: 1, CopiesPerSite: 2})
	require.NoError(t, err)
	require.Contains(t, nodes, slow, "a write that needs the node still uses it")
}
