package maintenance_test

import (
	"maps"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/client"
	"github.com/mobula-store/mobula/internal/blob/blobpb"
	"github.com/mobula-store/mobula/internal/maintenance"
	"github.com/mobula-store/mobula/internal/maintenance/topology"
	"github.com/mobula-store/mobula/internal/node/nodetest"
)

func (f *fixture) readRecoveryStatus(t require.TestingT) *api.RecoveryStatus {
	status, err := f.client.GetClusterStatus(f.ctx)
	require.NoError(t, err)
	require.NotNil(t, status.Recovery)
	return status.Recovery
}

// The copies move twice: while their objects exist, and while only the backup retains them.
func TestBackupStaysCompleteAcrossDeletesAndMoves(t *testing.T) {
	f, directory := newFixture(t, nodetest.Options{ShardCount: 2, StorageNodesPerSite: 3}, maintenance.Config{}), t.TempDir()
	f.putObjects("key", 30)
	listed := maps.Clone(f.expected)
	_, err := f.client.BackUpMetadata(f.ctx, directory)
	require.NoError(t, err)
	removeNodes := func(names ...string) {
		for _, name := range names {
			f.applyChange((*topology.Administrator).DrainNode, name, api.ChangeRequest{})
		}
		for _, name := range names {
			f.applyChange((*topology.Administrator).RemoveNode, name, api.ChangeRequest{})
			f.StopNode(name)
		}
	}
	removeNodes("east-storage-1", "west-storage-1")
	f.deleteAllObjects()
	require.NoError(t, f.client.DeleteBucket(f.ctx, bucketName))
	removeNodes("east-storage-2", "west-storage-2")
	f.collectGarbage()
	require.EqualValues(t, len(listed), f.readRecoveryStatus(t).Backups[0].RetainedCount)

	// The second restore shows that the first has kept the retention.
	for range 2 {
		f.restoreAllGroups(directory)
		f.waitUntil(func(c *assert.CollectT) {
			_, err := f.client.DeleteKeptCopies(f.ctx)
			assert.NoError(c, err)
		})
		f.expected, f.bucket = maps.Clone(listed), f.objects.Member.GetMap().GetBucket(bucketName)
		f.waitForCopies(oneCopyPerSite)
		f.waitForHealth(api.HealthHealthy, "")
		f.deleteAllObjects()
		f.collectGarbage()
	}
}

func TestBackupEndsAtItsLimitAndItsRestoreSaysSo(t *testing.T) {
	f, directory := newFixture(t, nodetest.Options{ShardCount: 2}, maintenance.Config{}), t.TempDir()
	f.putObject("first", generateBytes(1, 1000))
	f.putObject("second", generateBytes(2, 1000))
	_, err := f.client.CreateBackup(f.ctx, directory, client.BackupOptions{MaxRetainedBytes: new(int64(1500))})
	require.NoError(t, err)
	require.NoError(t, f.client.DeleteObject(f.ctx, bucketName, "first"))
	f.collectGarbage()
	backup := f.readRecoveryStatus(t).Backups[0]
	require.Equal(t, []any{api.BackupComplete, int64(1000)}, []any{backup.State, backup.RetainedBytes})
	require.EqualValues(t, 4, f.countStoredCopies())

	require.NoError(t, f.client.DeleteObject(f.ctx, bucketName, "second"))
	f.waitForHealth(api.HealthDegraded, "no longer complete")
	f.waitUntil(func(c *assert.CollectT) { assert.Zero(c, f.countStoredCopies()) })
	f.restoreAllGroups(directory)
	f.waitForHealth(api.HealthUnavailable, "2 restored objects have no intact copy")
	for key := range f.expected {
		f.waitUntil(func(c *assert.CollectT) { assert.NoError(c, f.client.DeleteObject(f.ctx, bucketName, key)) })
	}
	f.waitUntil(func(c *assert.CollectT) { assert.Zero(c, f.readRecoveryStatus(c).UnreadableCount) })
	require.NoError(t, f.client.ReleaseBackup(f.ctx, backup.ID))
	f.waitForHealth(api.HealthHealthy, "")
}

func TestDeletionOfALostObjectLeavesOnlyItsBackupDamaged(t *testing.T) {
	f := newFixture(t, nodetest.Options{ShardCount: 1}, maintenance.Config{})
	f.putObject("key", generateBytes(1, 1000))
	backup, err := f.client.BackUpMetadata(f.ctx, t.TempDir())
	require.NoError(t, err)
	copies := f.getBlob("key").Copies
	f.deleteAllObjects()
	for _, stored := range copies {
		require.NoError(t, f.GetNode(f.getNodeName(stored)).Store.DeleteCopies([]*blobpb.WriteID{stored.Id}))
	}
	hasCopies, err := new(maintenance.CentralSiteScan).Advance(f.ctx, f.objects, "west")
	require.True(t, hasCopies, "the lost object would keep a site joining: %v", err)
	f.waitForHealth(api.HealthDegraded, "lists deleted objects that have no intact copy")
	require.NoError(t, f.client.ReleaseBackup(f.ctx, backup.ID))
	f.waitForHealth(api.HealthHealthy, "")
}

func TestBackupIsDamagedWhileAllHoldersOfARetainedBlobAreDown(t *testing.T) {
	f := newFixture(t, nodetest.Options{ShardCount: 1}, maintenance.Config{Disabled: true})
	f.runWithoutHedges(func() { f.putObject("key", generateBytes(1, 1000)) })
	_, err := f.client.BackUpMetadata(f.ctx, t.TempDir())
	require.NoError(t, err)
	f.deleteAllObjects()
	f.StopNode("east-storage-1")
	f.StopNode("west-storage-1")
	f.waitForHealth(api.HealthDegraded, "lists deleted objects that have no intact copy")
	f.StartNode("west-storage-1")
	f.waitUntil(func(c *assert.CollectT) {
		assert.Equal(c, api.BackupComplete, f.readRecoveryStatus(c).Backups[0].State)
	})
}
