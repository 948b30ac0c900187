package maintenance_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/internal/consensus"
	"github.com/mobula-store/mobula/internal/consensus/consensuspb"
	"github.com/mobula-store/mobula/internal/maintenance"
	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
	"github.com/mobula-store/mobula/internal/node/nodetest"
)

// The test takes the steps of a rollback's gateway that is paused between its fence and the installations.
func TestEndedRollbackInstallsNoBackup(t *testing.T) {
	const backupID = 7
	f := newFixture(t, nodetest.Options{ShardCount: 1}, maintenance.Config{Disabled: true})
	clusterMap, transport := f.objects.Member.GetMap(), f.objects.Member.GetTransport()
	for _, group := range clusterMap.ListGroups() {
		f.waitUntil(func(c *assert.CollectT) {
			chunk := &consensuspb.RestoreChunk{Group: uint32(group), BackupId: backupID, Last: true}
			_, err := consensus.RestoreChunkMethod.Call(f.ctx, transport, clusterMap.GetReplicas(group)[0], chunk)
			assert.NoError(c, err)
		})
	}
	fence := &metadatapb.RecoveryChange{Operation: &metadatapb.RecoveryChange_AddLockFence{AddLockFence: 1}}
	require.NoError(t, f.objects.Metadata.ChangeRecovery(f.ctx, 0, fence))
	f.waitUntil(func(c *assert.CollectT) {
		_, err := f.client.RestoreMetadata(f.ctx, api.ChangeRequest{Apply: true})
		assert.NoError(c, err)
	})
	f.putObject("later", []byte("data"))

	for _, group := range clusterMap.ListGroups() {
		f.objects.Member.InspectHosts(f.ctx, clusterMap.GetReplicas(group), []consensus.GroupID{group})
		request := &consensuspb.InstallRequest{Group: uint32(group), BackupId: backupID}
		_, err := consensus.InstallBackupMethod.Call(f.ctx, transport, clusterMap.GetReplicas(group)[0], request)
		require.ErrorContains(t, err, "has not received backup")
	}
}
