package maintenance_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/internal/blob/blobpb"
	"github.com/mobula-store/mobula/internal/maintenance"
	"github.com/mobula-store/mobula/internal/maintenance/topology"
	"github.com/mobula-store/mobula/internal/node"
	"github.com/mobula-store/mobula/internal/node/nodetest"
	"github.com/mobula-store/mobula/internal/rpc"
)

// newFixtureWithCapacity gives each storage node space for capacity objects of largeSize.
func newFixtureWithCapacity(t *testing.T, nodeCount int, capacity uint64, config maintenance.Config) *fixture {
	return newFixture(t, nodetest.Options{ShardCount: 2, StorageNodesPerSite: nodeCount, Configure: func(nodeConfig *node.Config) {
		nodeConfig.StorageCapacityBytes = capacity*largeSize + largeSize/2
	}}, config)
}

func (f *fixture) putLargeObjects(count int) {
	for index := range count {
		f.putObject(fmt.Sprint(index), generateBytes(index, largeSize))
	}
}

func TestRestoreLinksMoreMovedCopiesThanTheFreeSpaceHolds(t *testing.T) {
	f, directory := newFixtureWithCapacity(t, 2, 6, maintenance.Config{}), t.TempDir()
	f.runWithoutHedges(func() { f.putLargeObjects(5) })
	_, err := f.client.BackUpMetadata(f.ctx, directory)
	require.NoError(t, err)
	for _, name := range []string{"east-storage-1", "west-storage-1"} {
		f.applyChange((*topology.Administrator).DrainNode, name, api.ChangeRequest{})
		f.applyChange((*topology.Administrator).RemoveNode, name, api.ChangeRequest{})
		f.StopNode(name)
	}
	f.restoreAllGroups(directory)
	f.waitUntil(func(c *assert.CollectT) {
		status := f.readRecoveryStatus(c)
		assert.False(c, status.Checking || status.UnreadableCount > 0)
	})
}

// The objects stay readable in west, so repair copies them again, and the check links none.
func TestRollbackRepairsMoreMovedCopiesThanTheFreeSpaceHolds(t *testing.T) {
	f, directory := newFixtureWithCapacity(t, 2, 7, maintenance.Config{}), t.TempDir()
	f.runWithoutHedges(func() { f.putLargeObjects(4) })
	_, err := f.client.BackUpMetadata(f.ctx, directory)
	require.NoError(t, err)
	f.applyChange((*topology.Administrator).DrainNode, "east-storage-1", api.ChangeRequest{})
	f.applyChange((*topology.Administrator).RemoveNode, "east-storage-1", api.ChangeRequest{})
	f.StopNode("east-storage-1")
	// A copy that is made before the shards take writes is not linked, and would take the only free space.
	f.StopNode("east-storage-2")
	f.restoreAllGroups(directory)
	f.waitUntil(func(c *assert.CollectT) {
		assert.NotContains(c, strings.Join(f.readStatus().Problems, "; "), "joining replicas")
	})
	f.StartNode("east-storage-2")
	f.waitUntil(func(c *assert.CollectT) {
		for index := range 4 {
			assert.True(c, slices.ContainsFunc(f.getBlob(fmt.Sprint(index)).Copies, func(stored *blobpb.Copy) bool {
				return rpc.NodeID(stored.Node) == rpc.ComputeNodeID("east-storage-2")
			}), "object %d has no copy in east", index)
		}
	})
}

func TestDrainCountsTheBytesOfAnEarlierDrain(t *testing.T) {
	f := newFixtureWithCapacity(t, 3, 4, maintenance.Config{Disabled: true})
	f.StopNode("east-storage-3")
	f.putLargeObjects(5)
	f.StartNode("east-storage-3")
	f.waitUntil(func(c *assert.CollectT) {
		assert.Positive(c, f.objects.Member.GetNodeStatus(rpc.ComputeNodeID("east-storage-1")).GetStoredBytes())
	})
	f.applyChange((*topology.Administrator).DrainNode, "east-storage-1", api.ChangeRequest{})
	f.waitUntil(func(c *assert.CollectT) {
		plan, err := topology.NewAdministrator(f.objects).DrainNode(f.ctx, "east-storage-2", &api.ChangeRequest{})
		require.NoError(c, err)
		assert.Contains(c, strings.Join(plan.Problems, "; "), "already leaving")
	})
}
