package maintenance_test

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/internal/blob/blobpb"
	"github.com/mobula-store/mobula/internal/cluster"
	"github.com/mobula-store/mobula/internal/maintenance"
	"github.com/mobula-store/mobula/internal/maintenance/topology"
	"github.com/mobula-store/mobula/internal/node"
	"github.com/mobula-store/mobula/internal/node/nodetest"
)

var loneSiteOptions = nodetest.Options{ShardCount: 2, StorageNodesPerSite: 2}

func (f *fixture) listCopiesInSite(key, site string) []*blobpb.Copy {
	return slices.DeleteFunc(f.getBlob(key).Copies, func(stored *blobpb.Copy) bool { return !strings.HasPrefix(f.getNodeName(stored), site) })
}

// formatWestCopies returns the node and the ID of each object's copies in west.
func (f *fixture) formatWestCopies() map[string]string {
	copies := map[string]string{}
	for key := range f.expected {
		copies[key] = fmt.Sprint(f.listCopiesInSite(key, "west"))
	}
	return copies
}

func (f *fixture) waitForSingleCopies(expectedCount int) (status *api.ClusterStatus) {
	f.t.Helper()
	f.waitUntil(func(c *assert.CollectT) {
		status = f.readStatus()
		assert.False(c, status.MoreMayHaveSingleCopy)
		assert.EqualValues(c, expectedCount, status.SingleCopyCount)
	})
	return status
}

func (f *fixture) addWest() {
	f.applyChange((*topology.Administrator).AddSite, "west", api.ChangeRequest{})
	f.waitUntil(func(c *assert.CollectT) { assert.True(c, f.readStatus().TwoSiteDurability) })
}

func TestSecondCopiesLeaveTheSurvivorWritable(t *testing.T) {
	const capacityBytes, objectSize, objectCount = 16 << 20, 128 << 10, 140 // 55% of a site
	options := loneSiteOptions
	options.Configure = func(config *node.Config) { config.StorageCapacityBytes = capacityBytes }
	f := newFixture(t, options, maintenance.Config{})
	for index := range objectCount {
		f.putObject(fmt.Sprint("old", index), generateBytes(index, objectSize))
	}
	f.waitUntil(func(c *assert.CollectT) {
		plan, err := f.client.RemoveSite(f.ctx, "west", api.ChangeRequest{})
		require.NoError(c, err)
		assert.Contains(c, strings.Join(plan.Warnings, "; "), "second copies stop at 85% full")
	})
	f.applyChange((*topology.Administrator).RemoveSite, "west", api.ChangeRequest{})
	f.waitUntil(func(c *assert.CollectT) {
		singleCount := 0
		for key := range f.expected {
			singleCount += 2 - len(f.listCopiesInSite(key, "east"))
		}
		status := f.readStatus()
		assert.EqualValues(c, singleCount, status.SingleCopyCount)
		assert.Contains(c, strings.Join(status.Problems, "; "), fmt.Sprintf("second copies stop at 85%% full: %d (", singleCount))
		for _, name := range []string{"east-storage-1", "east-storage-2"} {
			fillPercent := 100 * f.GetNode(name).Store.GetStoredBytes() / capacityBytes
			require.LessOrEqual(t, fillPercent, uint64(cluster.ExtraCopyFillPercent), name)
			assert.Greater(c, fillPercent, uint64(cluster.ExtraCopyFillPercent-3), name)
		}
	})
	f.putObject("new", generateBytes(objectCount, 1<<20))
}

func TestReturnedSiteKeepsItsCopies(t *testing.T) {
	f := newFixture(t, loneSiteOptions, maintenance.Config{})
	f.putObjects("old", 20)
	expected := f.formatWestCopies()
	f.applyChange((*topology.Administrator).RemoveSite, "west", api.ChangeRequest{})
	f.waitForSingleCopies(0)
	f.waitForCopies(map[string]int{"east": 2, "west": 1})

	deleted := f.listCopiesInSite("old5", "west")[0]
	require.NoError(t, f.client.DeleteObject(f.ctx, bucketName, "old5"))
	delete(f.expected, "old5")
	delete(expected, "old5")
	f.collectGarbage()
	require.False(t, f.GetNode(f.getNodeName(deleted)).Store.IsIndexed(deleted.Id))
	f.checkCopies(t, map[string]int{"east": 2, "west": 1})

	f.addWest()
	f.waitForCopies(map[string]int{"east": 1, "west": 1})
	require.Equal(t, expected, f.formatWestCopies())
}

func TestTemporaryRemovalCopiesOnlyWhatChanged(t *testing.T) {
	f := newFixture(t, loneSiteOptions, maintenance.Config{})
	f.putObjects("old", 20)
	expected, oldCount := f.formatWestCopies(), 0
	for key := range f.expected {
		oldCount += len(f.listCopiesInSite(key, "west"))
	}
	damaged, emptied := f.listCopiesInSite("old1", "west")[0], "west-storage-1"
	if f.getNodeName(damaged) == emptied {
		emptied = "west-storage-2"
	}
	f.StopNode(emptied)
	f.applyChange((*topology.Administrator).RemoveSite, "west", api.ChangeRequest{Temporary: true})
	f.putObject("new", []byte("data"))
	require.Len(t, f.listCopiesInSite("new", "east"), 2)
	status := f.waitForSingleCopies(oldCount)
	require.True(t, status.RemovalIsTemporary)
	require.False(t, status.TwoSiteDurability)
	problems, err := f.runFsck(false)
	require.NoError(t, err)
	require.Empty(t, problems)

	// No scrub and no removal of a surplus copy reads this one.
	f.corruptLargeCopy(damaged, 100)
	require.NoError(t, os.RemoveAll(f.GetConfig(emptied).DataDirectory))
	f.StartNode(emptied)
	f.addWest()
	problems, err = f.runFsck(true)
	require.NoError(t, err)
	require.Empty(t, problems, "two_site_durability preceded the repair")
	f.waitForCopies(map[string]int{"east": 1, "west": 1})
	actual := f.formatWestCopies()
	delete(actual, "new")
	require.Equal(t, expected, actual)
	require.False(t, f.readStatus().RemovalIsTemporary)
}

func TestPlainRemovalFollowsATemporaryOne(t *testing.T) {
	f := newFixture(t, loneSiteOptions, maintenance.Config{})
	f.putObject("old", []byte("data"))
	f.applyChange((*topology.Administrator).RemoveSite, "west", api.ChangeRequest{Temporary: true})
	f.waitForSingleCopies(1)
	f.applyChange((*topology.Administrator).RemoveSite, "west", api.ChangeRequest{})
	f.waitForCopies(map[string]int{"east": 2, "west": 1})
	f.waitForSingleCopies(0)

	f.applyChange((*topology.Administrator).DrainNode, f.getNodeName(f.listCopiesInSite("old", "west")[0]), api.ChangeRequest{})
	f.waitForCopies(map[string]int{"east": 2})
}

func TestPlanOfASiteReturnLeavesOutGarbage(t *testing.T) {
	// Without maintenance no garbage is deleted, and no shard counts its single copies.
	f := newFixture(t, loneSiteOptions, maintenance.Config{Disabled: true})
	f.runWithoutHedges(func() {
		for _, key := range []string{"kept", "replaced", "replaced", "replaced"} {
			f.putObject(key, generateBytes(1, 4096))
		}
	})
	f.applyChange((*topology.Administrator).RemoveSite, "west", api.ChangeRequest{Temporary: true})
	f.putObject("replaced", generateBytes(2, 4096))
	f.waitUntil(func(c *assert.CollectT) {
		plan, err := topology.NewAdministrator(f.objects).AddSite(f.ctx, "west", &api.ChangeRequest{})
		require.NoError(c, err)
		assert.Contains(c, strings.Join(plan.Actions, "\n"), "verify and keep the 1 copies")
		assert.Contains(c, strings.Join(plan.Actions, "\n"), "make at most 2 copies")
	})
}
