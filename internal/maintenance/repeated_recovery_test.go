package maintenance_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/internal/maintenance"
	"github.com/mobula-store/mobula/internal/maintenance/recovery"
	"github.com/mobula-store/mobula/internal/maintenance/topology"
	"github.com/mobula-store/mobula/internal/node/nodetest"
)

func TestResentRestoreSucceedsAfterItWasApplied(t *testing.T) {
	f, directory := newFixture(t, nodetest.Options{ShardCount: 1, StorageNodesPerSite: 1}, maintenance.Config{Disabled: true}), t.TempDir()
	backup, err := f.client.BackUpMetadata(f.ctx, directory)
	require.NoError(t, err)
	resendRestore := func(apply bool) (*api.RestorePlan, error) {
		request := &api.RestoreRequest{Change: api.ChangeRequest{Apply: apply}, Backup: *backup, Uploads: backup.Groups}
		west := f.GetGateway("west").Objects
		return recovery.NewService(west, topology.NewAdministrator(west)).RestoreBackup(f.ctx, request)
	}
	_, err = resendRestore(true)
	require.ErrorContains(t, err, "no Raft group has lost metadata")

	f.restoreAllGroups(directory)
	f.waitUntil(func(c *assert.CollectT) {
		applied, err := resendRestore(true)
		require.NoError(c, err)
		assert.True(c, applied.Plan.Applied)
		assert.Empty(c, applied.Plan.Actions)
		assert.Empty(c, applied.Plan.StoppedGroups)
	})
	preview, err := resendRestore(false)
	require.NoError(t, err)
	require.Contains(t, strings.Join(preview.Plan.Problems, "; "), "mobula admin salvage")
}
