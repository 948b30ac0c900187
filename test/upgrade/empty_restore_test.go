package upgrade

import (
	"os"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/client"
	"github.com/mobula-store/mobula/internal/devcluster"
	"github.com/mobula-store/mobula/test/harness"
)

func TestRestoreWithoutABackupFinalizesNoUpgrade(t *testing.T) {
	c := harness.StartCluster(t, devcluster.Options{Binary: getReleaseBinary(t, previousRelease), StorageNodes: 2, ShardCount: 1})
	ctx := t.Context()
	require.NoError(t, c.East.CreateBucket(ctx, "runs"))
	_, err := c.East.PutObject(ctx, "runs", "key", []byte("data"), client.PutOptions{})
	require.NoError(t, err)
	require.NoError(t, c.Down(ctx))
	startCurrentBinary(c)

	var names []string
	for _, node := range c.Status.Nodes {
		if node.HasRole("metadata") {
			names = append(names, node.Name)
		}
	}
	require.NoError(t, c.Kill(ctx, names...))
	for _, name := range names {
		require.NoError(t, os.RemoveAll(c.GetDataDirectory(name)))
	}
	require.NoError(t, c.Start(ctx, names...))
	harness.WaitUntil(t, func(t *assert.CollectT) {
		_, restoreErr := c.East.RestoreMetadata(ctx, api.ChangeRequest{Apply: true})
		status, err := c.East.GetClusterStatus(ctx)
		require.NoError(t, err)
		assert.Equal(t, api.HealthHealthy, status.Health, "%q; the restore returned %v", status.Problems, restoreErr)
	})
	status, err := c.East.GetUpgradeStatus(ctx)
	require.NoError(t, err)
	require.EqualValues(t, 4, status.ActiveVersion)
}
