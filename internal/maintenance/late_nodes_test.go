package maintenance_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/client"
	"github.com/mobula-store/mobula/internal/maintenance"
)

// The default limit is 3 objects. The backup retains 4, and one node of a site has less than 3 free.
func TestBackupStaysCompleteWhileStorageNodesStartLate(t *testing.T) {
	f := newFixtureWithCapacity(t, 5, 3, maintenance.Config{})
	f.putLargeObjects(4)
	f.waitUntil(func(c *assert.CollectT) {
		for _, site := range f.readStatus().Sites[:2] {
			assert.Less(c, site.FreeBytes, uint64(14*largeSize))
		}
	})
	_, err := f.client.BackUpMetadata(f.ctx, t.TempDir())
	require.NoError(t, err)
	f.deleteAllObjects()
	names, isLate := f.ListNodeNames(), map[string]bool{"east-storage-2": true, "east-storage-3": true, "east-storage-4": true, "east-storage-5": true}
	for _, name := range names {
		f.StopNode(name)
	}
	for _, name := range names {
		if !isLate[name] {
			f.StartNode(name)
		}
	}
	f.waitUntil(func(c *assert.CollectT) { f.readRecoveryStatus(c) })
	time.Sleep(4 * time.Second) // The limit is checked every second.
	f.waitUntil(func(c *assert.CollectT) {
		assert.Equal(c, api.BackupComplete, f.readRecoveryStatus(c).Backups[0].State)
	})
}

func TestLostNodeKeepsNoBackupOnAFullSite(t *testing.T) {
	f := newFixtureWithCapacity(t, 2, 4, maintenance.Config{})
	f.StopNode("east-storage-2")
	f.putLargeObjects(4)
	_, err := f.client.BackUpMetadata(f.ctx, t.TempDir())
	require.NoError(t, err)
	f.deleteAllObjects()
	time.Sleep(3 * time.Second) // The limit is checked every second.
	require.Equal(t, api.BackupComplete, f.readRecoveryStatus(t).Backups[0].State, "the node may only be rebooting")

	f.setSetting(t, api.RepairDelaySetting, "1s")
	f.waitUntil(func(c *assert.CollectT) {
		require.Equal(c, api.BackupOverLimit, f.readRecoveryStatus(c).Backups[0].State)
		_, err = f.client.PutObject(f.ctx, bucketName, "later", generateBytes(0, largeSize), client.PutOptions{})
		assert.NoError(c, err)
	})
}
