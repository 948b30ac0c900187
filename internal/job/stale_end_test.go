package job_test

import (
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
}
