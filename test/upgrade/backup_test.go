package upgrade

import (
	"os"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/internal/format"
	"github.com/mobula-store/mobula/test/harness"
)

func TestBackupOfAReleaseRestores(t *testing.T) {
	runForEachRelease(t, func(t *testing.T, r release) {
		if r.version == 1 {
			return // It has no backups.
		}
		c, ctx, directory := writeContents(t, startReleaseCluster(t, r)), t.Context(), t.TempDir()
		runAdmin := func(binary string, arguments ...string) {
			output, err := c.NewCommand(east, binary, append([]string{"admin"}, arguments...)...).CombinedOutput()
			require.NoError(t, err, "%s", output)
		}
		c.startRunningJob()
		runAdmin(c.Options.Binary, "backup", directory)
		require.NoError(t, c.Down(ctx))
		startCurrentBinary(c.Cluster)
		var metadataNodes []string
		for _, node := range c.Status.Nodes {
			if node.HasRole("metadata") {
				metadataNodes = append(metadataNodes, node.Name)
			}
		}
		require.NoError(t, c.Kill(ctx, metadataNodes...))
		for _, name := range metadataNodes {
			require.NoError(t, os.RemoveAll(c.GetDataDirectory(name)))
		}
		require.NoError(t, c.Start(ctx, metadataNodes...))

		runAdmin(harness.Binary, "restore", directory)
		suspended, err := c.East.ListSuspendedKeys(ctx)
		require.NoError(t, err)
		resumption := []string{"key", "resume"}
		for _, key := range suspended {
			resumption = append(resumption, key.AccessKey)
		}
		runAdmin(harness.Binary, resumption...)
		harness.RequireObjects(t, c.West, c.objects)
		c.completeUpload(c.openUpload, c.firstPart)
		c.requireVersions()
		c.requireGrants()
		harness.WaitUntil(t, func(t *assert.CollectT) {
			status, err := c.East.GetJobStatus(ctx, c.runningJob)
			require.NoError(t, err)
			assert.NotEqual(t, api.JobRunning, status.State)
		})
		runAdmin(harness.Binary, "fsck", "--verify")
	})
}

func TestRestoreWithEmptyGatewaysKeepsTheFinalization(t *testing.T) {
	c, ctx, directory := startReleaseCluster(t, previousRelease), t.Context(), t.TempDir()
	_, err := c.East.BackUpMetadata(ctx, directory)
	require.NoError(t, err)
	require.NoError(t, c.Down(ctx))
	startCurrentBinary(c)
	finalizeUpgrade(t, c)
	var emptied []string
	for _, node := range c.Status.Nodes {
		if !node.HasRole("storage") {
			emptied = append(emptied, node.Name)
		}
	}
	require.NoError(t, c.Kill(ctx, emptied...))
	for _, name := range emptied {
		require.NoError(t, os.RemoveAll(c.GetDataDirectory(name)))
	}
	require.NoError(t, c.Start(ctx, emptied...))
	for _, arguments := range [][]string{{"admin", "restore", directory, "--no-salvage"}, {"admin", "key", "resume", "--all"}} {
		output, err := c.NewCommand(east, harness.Binary, arguments...).CombinedOutput()
		require.NoError(t, err, "%s", output)
	}
	status, err := c.East.GetUpgradeStatus(ctx)
	require.NoError(t, err)
	require.EqualValues(t, format.Current, status.ActiveVersion)
}
