package service_test

import (
	"context"
	"errors"
	"io"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
	"github.com/mobula-store/mobula/internal/cluster/clustertest"
	"github.com/mobula-store/mobula/internal/job"
	"github.com/mobula-store/mobula/internal/job/jobpb"
	"github.com/mobula-store/mobula/internal/maintenance/recovery"
	"github.com/mobula-store/mobula/internal/maintenance/topology"
	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
)

// The release stands for a restore of the shards from before the job.
func TestJobWhosePinsAreLostFails(t *testing.T) {
	t.Parallel()
	f := newFixture(t, startCluster(t, 1))
	f.putNumbers(3)
	id := f.submitJob(f.newSpec(mapPhase("sleep 600")))
	f.waitForStatus(id, func(status *api.JobStatus) bool { return status.RunningCount > 0 })
	snapshotID := f.getRecord(id).Plan.SnapshotId
	require.NoError(t, f.cluster.GetGateway(clustertest.West).Objects.Metadata.ReleaseSnapshot(t.Context(), snapshotID))
	f.cluster.KillNode("east-gateway-1")
	f.useGateway(clustertest.West)
	status := f.waitForStatus(id, func(status *api.JobStatus) bool { return status.State != api.JobRunning })
	require.Equal(t, api.JobFailed, status.State)
	require.Contains(t, status.Error, "pinned inputs were lost")
	require.Equal(t, status.InputCount, status.SucceededCount+status.FailedCount)
	require.True(t, status.InputCount == 3 || status.InputCountIsLowerBound, "%+v", status)
}

// The copied record stands for one that a restore has returned to a checkpoint, or to before the first.
func TestAbortedJobTellsWhetherItsInputCountIsExact(t *testing.T) {
	t.Parallel()
	f := newFixture(t, startCluster(t, 1))
	f.putNumbers(3)
	original := f.submitJob(f.newSpec(mapPhase("cat")))
	f.waitForEnd(original, api.JobSucceeded)
	for id, checkpoint := range map[string]*jobpb.Progress{
		"none": nil, "partial": {InputCount: 2, IsInputCountPartial: true}, "exact": {InputCount: 3},
	} {
		plan := f.getRecord(original).Plan
		plan.Id, plan.SnapshotId = id, id+".lost"
		record := &jobpb.Record{Plan: plan, State: jobpb.State_STATE_RUNNING, OwnerName: f.user.Name, Progress: checkpoint}
		require.NoError(t, job.PutRecord(t.Context(), f.objects.Metadata, record))
		status := f.waitForStatus(id, func(status *api.JobStatus) bool { return status.State.IsFinal() })
		require.Equal(t, checkpoint.GetInputCount(), status.InputCount, id)
		require.Equal(t, id != "exact", status.InputCountIsLowerBound, id)
		require.Error(t, f.jobs.ScanResults(t.Context(), f.user, id, false, func(*api.TaskResult) error { return nil }), id)
		require.Error(t, f.jobs.WriteOutputs(t.Context(), f.user, id, "", 0, io.Discard), id)
	}
}

// EndJobs has the effect of a restore on jobs, and keeps the scheduler's connections and the rows.
func TestSchedulerThatOutlivesARestoreCommitsNoResult(t *testing.T) {
	t.Parallel()
	f := newFixture(t, startCluster(t, 1))
	f.putNumbers(3)
	records := f.objects.Metadata
	for _, isRetry := range []bool{false, true} {
		id := f.submitJob(f.newSpec(mapPhase("sleep 600")))
		if isRetry {
			require.NoError(t, f.jobs.CancelJob(t.Context(), f.user, id))
			f.waitForEnd(id, api.JobCancelled)
			var err error
			id, err = f.jobs.RetryJob(t.Context(), f.user, id, &api.RetryRequest{})
			require.NoError(t, err)
		}
		f.waitForStatus(id, func(status *api.JobStatus) bool { return status.RunningCount > 0 })
		// The shard of the job's record is last, so the scheduler finds the cancellation only after the fence.
		for offset := range records.GetShardCount() {
			shardID := (records.ComputeShard(0, id) + 1 + offset) % records.GetShardCount()
			end := &metadatapb.RecoveryChange{Operation: &metadatapb.RecoveryChange_EndJobs{EndJobs: true}}
			require.NoError(t, records.ChangeRecovery(t.Context(), shardID, end))
		}
		countsAtRestore, err := records.CountResults(t.Context(), id)
		require.NoError(t, err)
		status := f.waitForStatus(id, func(status *api.JobStatus) bool { return status.State != api.JobRunning })
		counts, err := records.CountResults(t.Context(), id)
		require.NoError(t, err)
		require.Equal(t, countsAtRestore, counts, "isRetry: %t", isRetry)
		require.Equal(t, api.JobFailed, status.State)
		require.Contains(t, status.Error, "a restore of the metadata")
	}
}

// The scheduler outlives the restore, and has counted results that the shards no longer have.
func TestRestoreEndsARunningJobWhoseResultsCanBeReused(t *testing.T) {
	t.Parallel()
	f := newFixture(t, startCluster(t, 1))
	numbers := f.putNumbers(60)
	id := f.submitJob(f.newSpec(mapPhase(randomOutput)))
	f.waitForStatus(id, isUnderWay)
	backup, nodes := t.TempDir(), f.objects.Member.GetMap().ListNodes(clusterpb.Role_ROLE_METADATA)
	restartMetadata := func(change func(backupDirectory, directory string) error) {
		for _, node := range nodes {
			f.cluster.KillNode(node.Name)
		}
		for _, node := range nodes {
			require.NoError(t, change(filepath.Join(backup, node.Name), f.cluster.GetConfig(node.Name).DataDirectory))
			f.cluster.StartNode(node.Name)
		}
	}
	restartMetadata(func(backupDirectory, directory string) error { return os.CopyFS(backupDirectory, os.DirFS(directory)) })
	f.waitForStatus(id, func(status *api.JobStatus) bool { return status.SucceededCount >= 30 })
	restartMetadata(func(backupDirectory, directory string) error {
		return errors.Join(os.RemoveAll(directory), os.Rename(backupDirectory, directory))
	})
	// A group whose loss is noticed late needs another restore.
	f.waitUntil("the job has ended", func() bool {
		ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
		defer cancel()
		_, _ = recovery.NewService(f.objects, topology.NewAdministrator(f.objects)).RestoreMetadata(ctx, &api.ChangeRequest{Apply: true})
		status, err := f.jobs.GetStatus(ctx, f.user, id, 0)
		return err == nil && status.State != api.JobRunning
	})
	require.Contains(t, []jobpb.State{jobpb.State_STATE_FAILED, jobpb.State_STATE_CANCELLED}, f.getRecord(id).State)
	spec := f.newSpec(mapPhase(randomOutput))
	spec.Reuse = id
	f.requireOneOutputPerInput(f.submitJob(spec), numbers)
}
