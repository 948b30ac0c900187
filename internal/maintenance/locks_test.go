package maintenance_test

import (
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/client"
	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
	"github.com/mobula-store/mobula/internal/maintenance"
	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
	"github.com/mobula-store/mobula/internal/node/nodetest"
)

func (f *fixture) enableLock(t *testing.T, retention *client.DefaultRetention) {
	require.NoError(t, f.client.SetVersioning(f.ctx, bucketName, client.VersioningEnabled))
	require.NoError(t, f.client.EnableObjectLock(f.ctx, bucketName, retention))
}

func TestGatewayWhoseClockIsAheadCannotEndARetention(t *testing.T) {
	// The gateway's clock is the real one, and ahead of those of the replicas by skew.
	var skew atomic.Int64
	getTime := func() time.Time { return time.Now().Add(-time.Duration(skew.Load())) }
	f := newFixture(t, nodetest.Options{ShardCount: 1}, maintenance.Config{GetTime: getTime})
	f.enableLock(t, nil)
	f.putObject("key", []byte("data"))
	lock := &metadatapb.Lock{Mode: clusterpb.RetentionMode_RETENTION_MODE_COMPLIANCE, RetainUntilUnixMs: time.Now().UnixMilli()}
	version, err := f.objects.SetLock(f.ctx, f.bucket, &metadatapb.SetLock{Key: "key", Lock: lock})
	require.NoError(t, err)
	skew.Store(int64(time.Hour))
	require.ErrorContains(t, f.client.DeleteVersion(f.ctx, bucketName, "key", version.VersionId), "compliance mode")
	skew.Store(0)
	require.NoError(t, f.client.DeleteVersion(f.ctx, bucketName, "key", version.VersionId))
}

func TestRollbackIsRefusedWhileItWouldShortenARetention(t *testing.T) {
	f := newFixture(t, nodetest.Options{ShardCount: 1}, maintenance.Config{Disabled: true})
	f.enableLock(t, &client.DefaultRetention{Mode: client.RetentionCompliance, Days: 1})
	f.putObject("key", []byte("data"))
	earlier, later := t.TempDir(), t.TempDir()
	_, err := f.client.BackUpMetadata(f.ctx, earlier)
	require.NoError(t, err)
	extended := client.Retention{Mode: client.RetentionCompliance, Until: time.Now().UTC().AddDate(1, 0, 0).Truncate(time.Second)}
	require.NoError(t, f.client.SetRetention(f.ctx, bucketName, "key", "", extended, false))
	plan, err := f.client.RestoreBackup(f.ctx, earlier, api.ChangeRequest{Apply: true, Force: true, AcceptDataLoss: true})
	require.NoError(t, err)
	require.False(t, plan.Applied)
	require.Contains(t, strings.Join(plan.Problems, "\n"), `of key "key"`)

	_, err = f.client.BackUpMetadata(f.ctx, later)
	require.NoError(t, err)
	f.restoreAllGroups(later)
	f.restoreAllGroups(later) // The shard has a later epoch now, and no later lock.
	lock, err := f.client.GetVersionLock(f.ctx, bucketName, "key", "")
	require.NoError(t, err)
	require.Equal(t, extended, lock.Retention)
}

func TestRestoreKeepsTheDefaultRetentionThatAGatewayKnows(t *testing.T) {
	f, backup := newFixture(t, nodetest.Options{ShardCount: 1}, maintenance.Config{Disabled: true}), t.TempDir()
	f.restartNodes(clusterpb.Role_ROLE_METADATA, func(name, directory string) {
		require.NoError(t, os.CopyFS(filepath.Join(backup, name), os.DirFS(directory)))
	})
	f.WaitReady()
	expected := &client.DefaultRetention{Mode: client.RetentionCompliance, Years: 2}
	f.enableLock(t, expected)
	f.putObject("after", []byte("after"))
	f.restartNodes(clusterpb.Role_ROLE_METADATA, func(name, directory string) {
		require.NoError(t, os.RemoveAll(directory))
		require.NoError(t, os.Rename(filepath.Join(backup, name), directory))
	})
	f.restoreMetadata()
	_, actual, err := f.client.GetObjectLock(f.ctx, bucketName)
	require.NoError(t, err)
	require.Equal(t, expected, actual)
}

// Each check of a shard begins with a query of its replicas' clocks. The hold is set during the first of those calls,
// then during the second, and so on, until a rollback is applied.
func TestRollbackKeepsEachLockThatIsConfirmedDuringIt(t *testing.T) {
	var remainingCallCount atomic.Int64
	var setHold func()
	getTime := func() time.Time {
		if remainingCallCount.Add(-1) == 0 {
			setHold()
		}
		return time.Now()
	}
	f := newFixture(t, nodetest.Options{ShardCount: 2}, maintenance.Config{Disabled: true, GetTime: getTime})
	f.enableLock(t, nil)
	key, directory := "key", t.TempDir()
	for f.objects.Metadata.ComputeShard(f.bucket.Id, key) != 0 {
		key += "x"
	}
	f.putObject(key, []byte("data"))
	_, err := f.client.BackUpMetadata(f.ctx, directory)
	require.NoError(t, err)
	changeHold := func(state metadatapb.LegalHold) error {
		_, err := f.objects.SetLock(f.ctx, f.bucket, &metadatapb.SetLock{Key: key, Lock: &metadatapb.Lock{LegalHold: state}})
		return err
	}
	results := make(chan error, 1)
	setHold = func() { results <- changeHold(metadatapb.LegalHold_LEGAL_HOLD_ON) }
	for callNumber := int64(1); ; callNumber++ {
		remainingCallCount.Store(callNumber)
		plan, err := f.client.RestoreBackup(f.ctx, directory, api.ChangeRequest{Apply: true, AcceptDataLoss: true})
		if remainingCallCount.Swap(-1) <= 0 && <-results == nil {
			f.waitUntil(func(c *assert.CollectT) {
				lock, err := f.client.GetVersionLock(f.ctx, bucketName, key, "")
				require.NoError(c, err)
				require.True(c, lock.HasLegalHold, "the hold that was confirmed during call %d is lost", callNumber)
			})
		}
		// No fence outlasts a rollback, whether that was applied or refused.
		f.waitUntil(func(c *assert.CollectT) { require.NoError(c, changeHold(metadatapb.LegalHold_LEGAL_HOLD_OFF)) })
		if err == nil && plan.Applied {
			return
		}
		require.Less(t, callNumber, int64(100), "no rollback is applied: %v, %v", err, plan)
	}
}

func TestRestoreWithoutABackupEndsAnInterruptedRollback(t *testing.T) {
	f := newFixture(t, nodetest.Options{ShardCount: 1}, maintenance.Config{Disabled: true})
	f.enableLock(t, nil)
	f.putObject("key", []byte("data"))
	fence := &metadatapb.RecoveryChange{Operation: &metadatapb.RecoveryChange_AddLockFence{AddLockFence: 1}}
	require.NoError(t, f.objects.Metadata.ChangeRecovery(f.ctx, 0, fence))
	hold := &metadatapb.SetLock{Key: "key", Lock: &metadatapb.Lock{LegalHold: metadatapb.LegalHold_LEGAL_HOLD_ON}}
	_, err := f.objects.SetLock(f.ctx, f.bucket, hold)
	require.ErrorContains(t, err, "admin restore --yes")

	f.restoreMetadata()
	_, err = f.objects.SetLock(f.ctx, f.bucket, hold)
	require.NoError(t, err)
}

// A node that has installed the backup and crashed would undo these writes at its return.
func TestInterruptedRollbackConfirmsNoWriteUntilEveryNodeHasAnswered(t *testing.T) {
	const spareNode = "east-metadata-3"
	f := newFixture(t, nodetest.Options{ShardCount: 1, ExtraMetadataSites: []string{"east"}}, maintenance.Config{Disabled: true})
	fence := &metadatapb.RecoveryChange{Operation: &metadatapb.RecoveryChange_AddLockFence{AddLockFence: 1}}
	require.NoError(t, f.objects.Metadata.ChangeRecovery(f.ctx, 0, fence))
	_, err := f.client.PutObject(f.ctx, bucketName, "key", []byte("data"), client.PutOptions{})
	require.ErrorContains(t, err, "admin restore --yes")
	f.waitForHealth(api.HealthReadOnly, "rollback")
	_, err = f.client.BackUpMetadata(f.ctx, t.TempDir())
	require.ErrorContains(t, err, "a rollback has not ended")

	f.StopNode(spareNode)
	f.waitUntil(func(c *assert.CollectT) {
		plan, err := f.client.RestoreMetadata(f.ctx, api.ChangeRequest{})
		require.NoError(c, err)
		assert.Contains(c, strings.Join(plan.Problems, "; "), spareNode)
	})
	f.StartNode(spareNode)
	f.restoreMetadata()
	f.putObject("key", []byte("data"))
}

// The shard is as a rollback leaves it that was interrupted after the control group had returned to the backup.
func TestInterruptedRollbackIsNotEndedWhileAShardHasObjectsOfAnUndoneBucket(t *testing.T) {
	f, _ := newFixtureWithLostBucket(t)
	fence := &metadatapb.RecoveryChange{Operation: &metadatapb.RecoveryChange_AddLockFence{AddLockFence: 1}}
	require.NoError(t, f.objects.Metadata.ChangeRecovery(f.ctx, 0, fence))
	_, err := f.client.RestoreMetadata(f.ctx, api.ChangeRequest{Apply: true, Force: true})
	require.ErrorContains(t, err, "repeat the rollback")
	f.waitUntil(func(c *assert.CollectT) {
		_, err := f.client.RestoreMetadata(f.ctx, api.ChangeRequest{Apply: true, AcceptDataLoss: true})
		assert.NoError(c, err)
	})
	f.putObject("key", []byte("data"))
}
