package jobs

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/internal/devcluster"
	"github.com/mobula-store/mobula/test/harness"
)

func TestRestoreEndsAllJobs(t *testing.T) {
	directory := t.TempDir()
	checkRestoredJobs(t, 2, func(c *harness.Cluster) {
		_, err := c.East.BackUpMetadata(t.Context(), directory)
		require.NoError(t, err)
	}, func(c *harness.Cluster) {
		_, err := c.East.RestoreBackup(t.Context(), directory, api.ChangeRequest{Apply: true, AcceptDataLoss: true})
		require.NoError(t, err)
	})
}

func TestRestoreFromOldReplicasEndsAllJobs(t *testing.T) {
	oldDisks := t.TempDir()
	// All nodes stop, so that they save their marks.
	restartNodes := func(c *harness.Cluster, change func(directory, oldDirectory string) error) {
		require.NoError(t, c.Stop(t.Context(), "east", "west", "witness"))
		for _, node := range c.Status.Nodes {
			if slices.Contains(node.Roles, "metadata") {
				require.NoError(t, change(node.DataDirectory, filepath.Join(oldDisks, node.Name)))
			}
		}
		require.NoError(t, c.Start(t.Context(), "east", "west", "witness"))
	}
	checkRestoredJobs(t, 1, func(c *harness.Cluster) {
		restartNodes(c, func(directory, oldDirectory string) error { return os.CopyFS(oldDirectory, os.DirFS(directory)) })
		require.NoError(t, c.WaitUntilReady(t.Context()))
	}, func(c *harness.Cluster) {
		// Deleting garbage gives the storage nodes marks of the current term.
		for range 2 {
			harness.PutObjects(t, c.East, map[string][]byte{"garbage": []byte("data")})
		}
		harness.WaitUntil(t, func(collect *assert.CollectT) {
			_, err := c.East.CollectGarbage(t.Context())
			assert.NoError(collect, err)
		})
		restartNodes(c, func(directory, oldDirectory string) error {
			return errors.Join(os.RemoveAll(directory), os.Rename(oldDirectory, directory))
		})
		harness.WaitUntil(t, func(collect *assert.CollectT) {
			_, restoreErr := c.East.RestoreMetadata(t.Context(), api.ChangeRequest{Apply: true})
			status, err := c.East.GetClusterStatus(t.Context())
			require.NoError(collect, err, "restore: %v", restoreErr)
			for _, group := range status.Groups {
				assert.True(collect, group.Leader != "" && !group.MetadataLost, "restore: %v", restoreErr)
			}
		})
	})
}

// restoreRemovedJob backs up a job with an intermediate output, removes the job and restores the backup.
// It returns a function that counts the missing copies of that output.
func restoreRemovedJob(t *testing.T, isRunning, usesOldReplicas bool) func(require.TestingT) int64 {
	c, ctx, directory := harness.StartCluster(t, devcluster.Options{ShardCount: 1, StorageNodes: 1}), t.Context(), t.TempDir()
	require.NoError(t, c.East.CreateBucket(ctx, bucket))
	harness.PutObjects(t, c.East, map[string][]byte{"input": []byte("0"), "slow": []byte("3000")})
	inputs, expectedRecordCount := []string{"s3://runs/input"}, 3
	if isRunning {
		inputs, expectedRecordCount = append(inputs, "s3://runs/slow"), 2
	}
	id, err := c.East.SubmitJob(ctx, &api.JobSpec{
		Phases: []api.Phase{{Type: api.Map, Command: "sleep $(cat); seq 3000"}, {Type: api.Reduce, Command: "wc -l"}}, Inputs: inputs,
	})
	require.NoError(t, err)
	harness.WaitUntil(t, func(t *assert.CollectT) {
		status, err := c.East.GetJobStatus(ctx, id)
		require.NoError(t, err)
		assert.True(t, status.SucceededCount == 1 && (isRunning || status.State == api.JobSucceeded), "%+v", status)
	})
	if usesOldReplicas {
		changeMetadataDisks(t, c, func(name string) error {
			return os.CopyFS(filepath.Join(directory, name), os.DirFS(c.GetDataDirectory(name)))
		})
	} else {
		_, err = c.East.BackUpMetadata(ctx, directory)
		require.NoError(t, err)
	}
	harness.WaitUntil(t, func(t *assert.CollectT) { assert.NoError(t, c.East.CancelJob(ctx, id)) })
	harness.WaitUntil(t, func(t *assert.CollectT) { assert.NoError(t, c.East.RemoveJob(ctx, id)) })
	countRecords := func(t require.TestingT) (recordCount, lostCount int64) {
		summary, err := c.East.CheckCopies(ctx, false, func(problem *api.FsckProblem) error {
			if problem.Kind == api.ProblemMissing && problem.IntactCopyCount == 0 && strings.HasPrefix(problem.URL, "s3://_intermediate/"+id) {
				lostCount++
			}
			return nil
		})
		require.NoError(t, err)
		require.Zero(t, summary.UnreachableCount)
		return summary.RecordCount, lostCount
	}
	harness.WaitUntil(t, func(t *assert.CollectT) {
		recordCount, _ := countRecords(t)
		require.EqualValues(t, expectedRecordCount, recordCount, "the inputs and any final output remain")
		report, err := c.East.CollectGarbage(ctx)
		require.NoError(t, err)
		require.Empty(t, report.SkippedNodes)
	})
	if usesOldReplicas {
		changeMetadataDisks(t, c, func(name string) error {
			return errors.Join(os.RemoveAll(c.GetDataDirectory(name)), os.Rename(filepath.Join(directory, name), c.GetDataDirectory(name)))
		})
		harness.WaitUntil(t, func(t *assert.CollectT) {
			_, restoreErr := c.East.RestoreMetadata(ctx, api.ChangeRequest{Apply: true})
			_, err := c.East.GetJobStatus(ctx, id)
			assert.NoError(t, err, "restore: %v", restoreErr)
		})
	} else {
		_, err = c.East.RestoreBackup(ctx, directory, api.ChangeRequest{Apply: true, AcceptDataLoss: true})
		require.NoError(t, err)
	}
	return func(t require.TestingT) int64 {
		_, lostCount := countRecords(t)
		return lostCount
	}
}

func TestRestoreDropsTheIntermediateOutputsOfAnEndedJob(t *testing.T) {
	countMissingCopies := restoreRemovedJob(t, false, false)
	harness.WaitUntil(t, func(t *assert.CollectT) { assert.Zero(t, countMissingCopies(t)) })
}

func TestRestoreDropsTheIntermediateOutputsOfARunningJob(t *testing.T) {
	countMissingCopies := restoreRemovedJob(t, true, false)
	harness.WaitUntil(t, func(t *assert.CollectT) { assert.Zero(t, countMissingCopies(t)) })
}

// checkRestoredJobs cancels an overwriting job between saveMetadata and restoreMetadata.
func checkRestoredJobs(t *testing.T, shardCount int, saveMetadata, restoreMetadata func(*harness.Cluster)) {
	c, ctx := harness.StartCluster(t, devcluster.Options{ShardCount: shardCount, StorageNodes: 1}), t.Context()
	require.NoError(t, c.East.CreateBucket(ctx, bucket))
	harness.PutObjects(t, c.East, map[string][]byte{"input": []byte("data")})
	submitJob := func(overwrites bool) string {
		id, err := c.East.SubmitJob(ctx, &api.JobSpec{
			Phases: []api.Phase{{Type: api.Map, Command: "sleep 3600"}}, Inputs: []string{"s3://runs/input"},
			Output: fmt.Sprintf("s3://runs/outputs-%t/", overwrites), Publish: "s3://runs/published/", Overwrite: overwrites,
		})
		require.NoError(t, err)
		return id
	}
	overwritingID, otherID := submitJob(true), submitJob(false)
	saveMetadata(c)
	require.NoError(t, c.East.CancelJob(ctx, overwritingID))
	restoreMetadata(c)
	for _, id := range []string{overwritingID, otherID} {
		harness.WaitUntil(t, func(t *assert.CollectT) {
			status, err := c.East.GetJobStatus(ctx, id)
			require.NoError(t, err)
			assert.Contains(t, []api.JobState{api.JobCancelled, api.JobFailed}, status.State)
		})
	}
}

func changeMetadataDisks(t *testing.T, c *harness.Cluster, changeDisk func(name string) error) {
	var names []string
	for _, node := range c.Status.Nodes {
		if node.HasRole("metadata") {
			names = append(names, node.Name)
		}
	}
	require.NoError(t, c.Stop(t.Context(), names...))
	for _, name := range names {
		require.NoError(t, changeDisk(name))
	}
	require.NoError(t, c.Start(t.Context(), names...))
}

func TestRestoreFromOldReplicasDropsIntermediateOutputs(t *testing.T) {
	countMissingCopies := restoreRemovedJob(t, false, true)
	harness.WaitUntil(t, func(t *assert.CollectT) { assert.Zero(t, countMissingCopies(t)) })
}

func TestRestoreDropsThePinsOfARemovedJob(t *testing.T) {
	c, ctx, directory := harness.StartCluster(t, devcluster.Options{ShardCount: 1, StorageNodes: 1}), t.Context(), t.TempDir()
	require.NoError(t, c.East.CreateBucket(ctx, bucket))
	harness.PutObjects(t, c.East, map[string][]byte{"input": []byte("old")})
	id, err := c.East.SubmitJob(ctx, &api.JobSpec{Phases: []api.Phase{{Type: api.Map, Command: "exit 3"}}, Inputs: []string{"s3://runs/input"}})
	require.NoError(t, err)
	harness.WaitUntil(t, func(t *assert.CollectT) {
		status, err := c.East.GetJobStatus(ctx, id)
		require.NoError(t, err)
		assert.Equal(t, api.JobFailed, status.State)
	})
	harness.PutObjects(t, c.East, map[string][]byte{"input": []byte("new")})
	backup, err := c.East.BackUpMetadata(ctx, directory)
	require.NoError(t, err)
	require.NoError(t, c.East.ReleaseBackup(ctx, backup.ID))
	require.NoError(t, c.East.RemoveJob(ctx, id))
	harness.WaitUntil(t, func(t *assert.CollectT) {
		summary, err := c.East.CheckCopies(ctx, false, func(*api.FsckProblem) error { return nil })
		require.NoError(t, err)
		require.EqualValues(t, 1, summary.RecordCount)
		report, err := c.East.CollectGarbage(ctx)
		require.NoError(t, err)
		require.Empty(t, report.SkippedNodes)
	})
	_, err = c.East.RestoreBackup(ctx, directory, api.ChangeRequest{Apply: true, AcceptDataLoss: true})
	require.NoError(t, err)
	harness.WaitUntil(t, func(t *assert.CollectT) {
		summary, err := c.East.CheckCopies(ctx, false, func(*api.FsckProblem) error { return nil })
		require.NoError(t, err)
		assert.Zero(t, summary.MissingCount+summary.UnreachableCount)
	})
}
