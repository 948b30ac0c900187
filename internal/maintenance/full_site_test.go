package maintenance_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/api"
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
