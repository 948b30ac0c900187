package maintenance_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
	"github.com/mobula-store/mobula/internal/maintenance"
	"github.com/mobula-store/mobula/internal/metadata"
	"github.com/mobula-store/mobula/internal/node/nodetest"
	"github.com/mobula-store/mobula/internal/rpc"
)

func (f *fixture) countReferences(t require.TestingT, name string) int64 {
	references, err := maintenance.CountReferences(f.ctx, f.objects, rpc.ComputeNodeID(name), 0)
	require.NoError(t, err)
	return references.CopyCount
}

func TestLostNodeIsReplacedAndEmptiedOnItsReturn(t *testing.T) {
	f := newFixture(t, nodetest.Options{StorageNodesPerSite: 3}, maintenance.Config{RepairDelay: 2 * time.Second})
	f.putObjects("key", 100)
	before := map[string]int64{}
	for _, name := range []string{"west-storage-1", "west-storage-2", "west-storage-3"} {
		before[name] = f.countReferences(t, name)
	}
	f.KillNode("west-storage-1")
	f.waitForCopies(oneCopyPerSite)
	require.Positive(t, before["west-storage-1"])
	require.Greater(t, f.countReferences(t, "west-storage-2"), before["west-storage-2"])
	require.Greater(t, f.countReferences(t, "west-storage-3"), before["west-storage-3"])

	f.StartNode("west-storage-1")
	f.waitUntil(func(c *assert.CollectT) { assert.Zero(c, f.GetNode("west-storage-1").Store.GetUsage().CopyCount) })
	f.checkCopies(t, oneCopyPerSite)
}

func TestOutageStartsNoRepair(t *testing.T) {
	const delay = 3 * time.Second
	f := newFixture(t, nodetest.Options{StorageNodesPerSite: 3}, maintenance.Config{RepairDelay: delay})
	f.putObjects("key", 60)
	before := f.countReferences(t, "west-storage-3")
	f.StopNode("west-storage-1")
	f.StopNode("west-storage-2")
	time.Sleep(2 * delay)
	require.Equal(t, before, f.countReferences(t, "west-storage-3"))
	// One node that stays down after the outage is lost.
	f.StartNode("west-storage-2")
	f.waitForCopies(oneCopyPerSite)
}

func TestCutDuringRepairNeverCountsAPartialCopy(t *testing.T) {
	f := newFixture(t, nodetest.Options{RoundTrip: 60 * time.Millisecond}, maintenance.Config{RepairDelay: time.Second})
	f.putObject("key", generateBytes(1, 48<<20))
	lost := f.getNodeName(f.getBlob("key").Copies[1])
	target := map[string]string{"west-storage-1": "west-storage-2", "west-storage-2": "west-storage-1"}[lost]
	f.StopNode(lost)
	require.Eventually(t, func() bool { return f.hasIncomingFile(target) }, recoveryTimeout, time.Millisecond)
	f.cutLink("east", "west")
	time.Sleep(2 * time.Second)
	for _, stored := range f.getBlob("key").Copies {
		if f.getNodeName(stored) == target {
			require.NoError(t, f.GetNode(target).Store.CheckCopy(f.ctx, stored.Id, true))
		}
	}
	f.Links.SetCuts()
	f.waitForCopies(oneCopyPerSite)
}

func TestDrainedNodeIsEmptiedAndLaterRefilled(t *testing.T) {
	const name = "east-storage-1"
	f := newFixture(t, nodetest.Options{}, maintenance.Config{RebalanceThreshold: 1 << 20})
	f.putObjects("key", 200)
	f.startUpload("upload", generateBytes(1, 3000))
	require.NoError(t, f.objects.Member.SetNodeState(f.ctx, rpc.ComputeNodeID(name), clusterpb.NodeState_NODE_STATE_DRAINING))
	f.waitUntil(func(c *assert.CollectT) { assert.Zero(c, f.GetNode(name).Store.GetUsage().CopyCount) })
	require.Zero(t, f.countReferences(t, name))
	f.checkCopies(t, oneCopyPerSite)

	require.NoError(t, f.objects.Member.SetNodeState(f.ctx, rpc.ComputeNodeID(name), clusterpb.NodeState_NODE_STATE_ACTIVE))
	f.waitUntil(func(c *assert.CollectT) {
		assert.Greater(c, f.GetNode(name).Store.GetStoredBytes(), uint64(2*largeSize))
	})
	f.waitForCopies(oneCopyPerSite)
}

func TestRebalancingWaitsForALostSite(t *testing.T) {
	const name = "east-storage-1"
	f := newFixture(t, nodetest.Options{}, maintenance.Config{RebalanceThreshold: 1 << 20, RepairDelay: time.Hour})
	f.StopNode(name)
	f.putObjects("key", 200)
	westNodes := slices.DeleteFunc(f.ListNodeNames(), func(name string) bool { return !strings.HasPrefix(name, "west") })
	for _, westNode := range westNodes {
		f.KillNode(westNode)
	}
	f.waitUntil(func(c *assert.CollectT) { assert.False(c, f.GetNode("east-storage-2").Member.IsSiteReachable("west")) })
	f.StartNode(name)
	hasCopies := func() bool { return f.GetNode(name).Store.GetUsage().CopyCount > 0 }
	require.Never(t, hasCopies, 10*time.Second, 10*time.Millisecond)
	for _, westNode := range westNodes {
		f.StartNode(westNode)
	}
	require.Eventually(t, hasCopies, recoveryTimeout, 10*time.Millisecond)
}

func TestExistingObjectsFollowCopiesPerSite(t *testing.T) {
	f := newFixture(t, nodetest.Options{StorageNodesPerSite: 3}, maintenance.Config{})
	f.putObjects("key", 60)
	require.NoError(t, f.objects.Member.SetCopiesPerSite(f.ctx, f.bucket.Id, 2))
	f.waitForCopies(map[string]int{"east": 2, "west": 2})

	// Both copies that the plan keeps are corrupt, and nothing knows of that yet.
	f.waitForFirstScrub()
	for _, kept := range f.getBlob("key1").Copies[:2] {
		f.corruptLargeCopy(kept, 100)
	}
	require.NoError(t, f.objects.Member.SetCopiesPerSite(f.ctx, f.bucket.Id, 1))
	f.waitForCopies(oneCopyPerSite)
	f.restartAndCheckCopies()
}

func TestCopiesFollowTheDataSites(t *testing.T) {
	f := newFixture(t, nodetest.Options{}, maintenance.Config{})
	f.putObjects("key", 60)
	require.NoError(t, f.objects.Member.SetDataSites(f.ctx, []string{"east"}))
	f.StopNode("west-storage-1")
	f.waitForSingleCopies(0)
	f.putObjects("later", 20)

	f.StartNode("west-storage-1")
	require.NoError(t, f.objects.Member.SetDataSites(f.ctx, []string{"east", "west"}))
	f.waitForCopies(oneCopyPerSite)
	f.WaitReady()
	f.restartAndCheckCopies()
}

func TestRemovalPlannedUnderAnOldMapIsRefused(t *testing.T) {
	f := newFixture(t, nodetest.Options{}, maintenance.Config{Disabled: true})
	member := f.objects.Member
	require.NoError(t, member.SetCopiesPerSite(f.ctx, f.bucket.Id, 2))
	f.putObject("key", generateBytes(1, 3000))
	require.NoError(t, member.SetCopiesPerSite(f.ctx, f.bucket.Id, 1))
	plannedEpoch, stored := member.GetMap().GetPlacementEpoch(), f.getBlob("key")

	require.NoError(t, member.SetCopiesPerSite(f.ctx, f.bucket.Id, 2))
	require.NoError(t, f.objects.Metadata.FencePlacement(f.ctx, member.GetMap()))
	require.ErrorIs(t, f.objects.Metadata.RemoveCopy(f.ctx, plannedEpoch, stored, stored.Copies[0]), metadata.ErrStalePlacement)
	f.checkCopies(t, map[string]int{"east": 2, "west": 2})
}
