package service_test

import (
	"cmp"
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
	"github.com/mobula-store/mobula/internal/job"
	"github.com/mobula-store/mobula/internal/job/jobpb"
	"github.com/mobula-store/mobula/internal/rpc"
)

// A storage node stands in for a scheduler that still holds the final record that a restore has undone.
func TestStatusTakesNoEndFromTheScheduler(t *testing.T) {
	t.Parallel()
	f := newFixture(t, startCluster(t, 1))
	f.putNumbers(1)
	id := f.submitJob(f.newSpec(mapPhase("cat")))
	f.waitForEnd(id, api.JobSucceeded)
	final, scheduler := f.getRecord(id), f.objects.Member.GetMap().ListNodes(clusterpb.Role_ROLE_STORAGE)[0]
	job.StatusMethod.Handle(f.cluster.GetNode(scheduler.Name).Member.GetTransport(), func(context.Context, rpc.NodeID, *jobpb.StatusRequest) (*jobpb.Record, error) {
		return final, nil
	})
	_, err := job.UpdateRecord(t.Context(), f.objects.Metadata, final, func(record *jobpb.Record) error {
		record.State, record.Scheduler = jobpb.State_STATE_RUNNING, scheduler.Id
		return nil
	})
	require.NoError(t, err)
	status, err := f.jobs.GetStatus(t.Context(), f.user, id, 0)
	require.NoError(t, err)
	require.Equal(t, api.JobRunning, status.State)
	statuses := f.listJobs(api.JobQuery{}).Jobs
	require.Equal(t, api.JobRunning, statuses[0].State)
}

// The final record, which counts a lost result, appears while the gateway waits for the scheduler.
func TestStatusWithoutASchedulerVerifiesASuccess(t *testing.T) {
	t.Parallel()
	f := newFixture(t, startCluster(t, 1))
	f.putNumbers(1)
	id := f.submitJob(f.newSpec(mapPhase("cat")))
	f.waitUntil("the job is cleaned up", func() bool { return f.getRecord(id).CleanedUp })
	scheduler := f.objects.Member.GetMap().ListNodes(clusterpb.Role_ROLE_STORAGE)[0]
	running, err := job.UpdateRecord(t.Context(), f.objects.Metadata, f.getRecord(id), func(record *jobpb.Record) error {
		record.State, record.Scheduler = jobpb.State_STATE_RUNNING, scheduler.Id
		return nil
	})
	require.NoError(t, err)
	job.StatusMethod.Handle(f.cluster.GetNode(scheduler.Name).Member.GetTransport(), func(context.Context, rpc.NodeID, *jobpb.StatusRequest) (*jobpb.Record, error) {
		_, err := job.UpdateRecord(t.Context(), f.objects.Metadata, running, func(record *jobpb.Record) error {
			record.State, record.Progress.InputCount, record.Progress.SucceededCount = jobpb.State_STATE_SUCCEEDED, 2, 2
			return nil
		})
		return nil, cmp.Or(err, rpc.Errorf(rpc.NotReady, "the job is not running on this scheduler"))
	})
	status := f.waitForStatus(id, func(status *api.JobStatus) bool { return status.State != api.JobRunning })
	require.Equal(t, api.JobFailed, status.State)
}
