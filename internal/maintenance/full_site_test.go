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

// moveCopy replaces the copy of key in site with one on targetName.
func (f *fixture) moveCopy(key, site, targetName string) {
	target := rpc.ComputeNodeID(targetName)
	f.waitUntil(func(c *assert.CollectT) {
		_, err := maintenance.HasKeptCopies(f.ctx, f.objects, target) // The node takes note of a new epoch.
		require.NoError(c, err)
		record, err := f.objects.GetObject(f.ctx, f.bucket, key)
		require.NoError(c, err)
		index := slices.IndexFunc(record.Blob.Copies, func(stored *blobpb.Copy) bool { return strings.HasPrefix(f.getNodeName(stored), site) })
		_, err = maintenance.CopyToNode(f.ctx, f.objects, record.Blob, maintenance.NewCopy{Node: target, Replaced: record.Blob.Copies[index]})
		assert.NoError(c, err)
	})
}

// removeFirstStorageNode moves the copies itself. Two scans of a drain can each make the same copy, and the orphans that
// a restore then keeps would take the free space.
func (f *fixture) removeFirstStorageNode(site string) {
	for key := range f.expected {
		f.moveCopy(key, site, site+"-storage-2")
	}
	name := site + "-storage-1"
	f.applyChange((*topology.Administrator).DrainNode, name, api.ChangeRequest{})
	f.applyChange((*topology.Administrator).RemoveNode, name, api.ChangeRequest{})
	f.StopNode(name)
}

func TestRestoreLinksMoreMovedCopiesThanTheFreeSpaceHolds(t *testing.T) {
	f, directory := newFixtureWithCapacity(t, 2, 6, maintenance.Config{}), t.TempDir()
	f.runWithoutHedges(func() { f.putLargeObjects(5) })
	_, err := f.client.BackUpMetadata(f.ctx, directory)
	require.NoError(t, err)
	f.removeFirstStorageNode("east")
	f.removeFirstStorageNode("west")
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
	f.removeFirstStorageNode("east")
	f.restoreAllGroups(directory)
	f.waitUntil(func(c *assert.CollectT) {
		_, _ = f.client.CollectGarbage(f.ctx) // Two scans may repair the same object. This deletes the orphan before its sweep, and no kept copy.
		for index := range 4 {
			assert.True(c, slices.ContainsFunc(f.getBlob(fmt.Sprint(index)).Copies, func(stored *blobpb.Copy) bool {
				return rpc.NodeID(stored.Node) == rpc.ComputeNodeID("east-storage-2")
			}), "object %d has no copy in east", index)
		}
	})
}

// N1175: the restore keeps the moved copy and the orphan, and deletes neither before the object has a new copy.
func TestKnownBugOrphanOfADrainFillsANodeAfterARollback(t *testing.T) {
	f, directory := newFixtureWithCapacity(t, 2, 2, maintenance.Config{Disabled: true}), t.TempDir()
	f.runWithoutHedges(func() { f.putLargeObjects(1) })
	_, err := f.client.BackUpMetadata(f.ctx, directory)
	require.NoError(t, err)
	stored, target := f.getBlob("0"), rpc.ComputeNodeID("east-storage-2")
	f.moveCopy("0", "east", "east-storage-2")

	// The open ticket keeps a sweep from deleting the second scan's copy before the rollback.
	ticket := f.objects.Metadata.OpenTicket(stored.Id.Shard)
	f.waitUntil(func(c *assert.CollectT) {
		// An attempt whose reply was lost has filled the node too.
		if err := f.objects.Blobs.ReplicateWithReserve(f.ctx, target, ticket.ID, f.getBlob("0"), 0); err != nil {
			assert.ErrorContains(c, err, "out of space")
		}
	})
	f.restoreAllGroups(directory)
	ticket.Close()
	f.waitUntil(func(c *assert.CollectT) {
		_, err := f.client.CollectGarbage(f.ctx)
		require.NoError(c, err)
		hasKeptCopies, err := maintenance.HasKeptCopies(f.ctx, f.objects, target)
		require.NoError(c, err)
		assert.True(c, hasKeptCopies)
	})
	f.waitUntil(func(c *assert.CollectT) {
		_, err := maintenance.CopyToNode(f.ctx, f.objects, f.getBlob("0"), maintenance.NewCopy{Node: target})
		assert.Error(t, err, "the node had space for the repair")
		assert.ErrorContains(c, err, "out of space")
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

// No collector runs, so the later backup has the replaced copies in its garbage queue, and the earlier one names them.
func TestRollbackDeletesNoCopyThatALaterBackupNeeds(t *testing.T) {
	f := newFixture(t, nodetest.Options{ShardCount: 1, StorageNodesPerSite: 2, Configure: func(config *node.Config) {
		if strings.HasSuffix(config.Name, "-storage-2") {
			config.StorageCapacityBytes = 2*largeSize + largeSize/2
		}
	}}, maintenance.Config{Disabled: true})
	sites, earlier, later := []string{"east", "west"}, t.TempDir(), t.TempDir()
	moveCopies := func(key, nodeSuffix string) {
		for _, site := range sites {
			f.moveCopy(key, site, site+nodeSuffix)
		}
	}
	f.runWithoutHedges(func() { f.putLargeObjects(2) })
	_, err := f.client.BackUpMetadata(f.ctx, earlier)
	require.NoError(t, err)
	moveCopies("0", "-storage-2")
	moveCopies("1", "-storage-2")
	duplicates := f.getBlob("1").Copies
	_, err = f.client.BackUpMetadata(f.ctx, later)
	require.NoError(t, err)

	// A pass visits the copy of "0" before that of "1", which gets a successor.
	f.restoreAllGroups(earlier)
	moveCopies("1", "-storage-1")
	f.waitUntil(func(c *assert.CollectT) {
		for _, duplicate := range duplicates {
			assert.False(c, f.GetNode(f.getNodeName(duplicate)).Store.IsIndexed(duplicate.Id))
		}
	})
	f.restoreAllGroups(later)
	delete(f.expected, "1")
	f.waitUntil(func(c *assert.CollectT) {
		_, err := f.client.CollectGarbage(f.ctx)
		assert.NoError(c, err)
	})
	f.checkCopies(t, oneCopyPerSite)
}
