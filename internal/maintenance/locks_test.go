package maintenance_test

import (
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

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
