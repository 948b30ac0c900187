package topology

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/internal/devcluster"
	"github.com/mobula-store/mobula/test/harness"
)

// The low bandwidth keeps the site joining during the faults.
func TestSiteReturnsThroughKillsPausesAndALostDisk(t *testing.T) {
	f := newTopologyFixture(t, devcluster.Options{})
	ctx := t.Context()
	f.runAdmin("site", "remove", west, "--temporary", "--yes")
	for range 200 {
		harness.WaitUntil(t, func(t *assert.CollectT) { assert.NoError(t, f.putNewObject(ctx, f.East, 20_000)) })
	}
	f.waitForStatus(func(t *assert.CollectT, status *api.ClusterStatus) { assertVoters(t, status, east, east, witness) })
	f.runAdmin("settings", "set", "repair-bandwidth=10KB")
	harness.WaitUntil(t, func(t *assert.CollectT) {
		_, err := f.East.AddSite(ctx, west, api.ChangeRequest{Apply: true})
		assert.NoError(t, err)
	})
	waitForJoin := func() *api.ClusterStatus {
		return f.waitForStatus(func(t *assert.CollectT, status *api.ClusterStatus) {
			assertFiveVoters(t, status)
			require.NotNil(t, status.Sites[1].Join)
			assert.Empty(t, status.Sites[1].Join.UnverifiedNodes)
			assert.NotZero(t, status.Sites[1].PendingRepairCount)
		})
	}
	waitForJoin()
	stopLoad := f.startLoad(east, west)
	for group := range 2 {
		leader := waitForJoin().Groups[group].Leader
		require.NoError(t, f.Kill(ctx, leader))
		require.NoError(t, f.Start(ctx, leader))
	}
	paused := []string{waitForJoin().Groups[1].Leader, "west-storage-2"}
	require.NoError(t, f.Pause(paused...))
	time.Sleep(4 * time.Second)
	require.NoError(t, f.Resume(paused...))
	waitForJoin()

	require.NoError(t, f.Kill(ctx, "west-storage-1"))
	require.NoError(t, os.RemoveAll(f.GetDataDirectory("west-storage-1")))
	f.runAdmin("settings", "set", "repair-bandwidth=")
	stopLoad() // Writes may fail during the faults.
	require.NoError(t, f.Start(ctx, "west-storage-1"))
	f.waitForStatus(func(t *assert.CollectT, status *api.ClusterStatus) {
		assert.True(t, status.TwoSiteDurability)
		assertFiveVoters(t, status)
	})
	require.NoError(t, f.Kill(ctx, east))
	f.requireObjects(f.West)
}
