package service_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/internal/invocation"
	"github.com/mobula-store/mobula/internal/job/jobpb"
	"github.com/mobula-store/mobula/internal/job/service"
	"github.com/mobula-store/mobula/internal/rpc"
)

func TestRejectionVoidsEarlierAttemptsOfASubmission(t *testing.T) {
	t.Parallel()
	f := newFixture(t, startCluster(t, 1))
	submitAttempt := func(invocationID uint64, number uint32) (string, error) {
		ctx := service.WithAttempt(t.Context(), &invocation.Attempt{ID: invocationID, Number: number})
		return f.jobs.SubmitJob(ctx, f.user, &api.SubmitRequest{Token: "token", Spec: f.newSpec(mapPhase("cat"))})
	}
	for _, invocationID := range []uint64{1, 2} {
		// A proxy's duplicate has the number of its original.
		_, err := submitAttempt(invocationID, uint32(invocationID))
		require.ErrorContains(t, err, "matches no object")
	}
	f.putNumbers(1)
	for _, invocationID := range []uint64{1, 2} {
		_, err := submitAttempt(invocationID, 1)
		require.Equal(t, rpc.Conflict, rpc.GetCode(err))
	}
	jobs := f.listJobs(api.JobQuery{}).Jobs
	require.Empty(t, jobs)
	id, err := submitAttempt(3, 1)
	require.NoError(t, err, "a new call may use the token")
	f.waitForEnd(id, api.JobSucceeded)
}

func TestReleaseOfAnAbandonedSnapshotLeavesTheTokenUsable(t *testing.T) {
	t.Parallel()
	f := newFixture(t, startCluster(t, 1))
	f.putNumbers(1)
	request := &api.SubmitRequest{Token: "token", Spec: f.newSpec(mapPhase("cat"))}
	var slowStarts []func() error
	for range 2 {
		startJob, err := f.jobs.PrepareSubmission(t.Context(), f.user, request)
		require.NoError(t, err)
		slowStarts = append(slowStarts, startJob)
	}
	require.NoError(t, service.ReleaseAbandonedSnapshots(t.Context(), f.objects.Metadata, time.Now().Add(time.Hour), func(string) bool { return true }))
	snapshots, err := f.objects.Metadata.ListSnapshots(t.Context())
	require.NoError(t, err)
	require.Empty(t, snapshots)
	for _, startJob := range slowStarts {
		assert.True(t, rpc.IsTransient(startJob()), "a job must not start over a released snapshot")
	}
	id, err := f.jobs.SubmitJob(t.Context(), f.user, request)
	require.NoError(t, err)
	f.waitForEnd(id, api.JobSucceeded)
}

func TestInterruptedRetryKeepsItsToken(t *testing.T) {
	t.Parallel()
	f := newFixture(t, startCluster(t, 1))
	f.putNumbers(1)
	id := f.submitJob(f.newSpec(mapPhase("false")))
	f.waitForEnd(id, api.JobFailed)
	request := &api.RetryRequest{Token: "retry-token"}
	record, err := f.jobs.RecordRetry(t.Context(), f.user, f.getRecord(id), request)
	require.NoError(t, err)
	require.EventuallyWithT(t, func(c *assert.CollectT) {
		assert.NoError(c, service.CleanUp(t.Context(), f.objects.Metadata, f.getRecord(record.Plan.Id), time.Now().Add(time.Hour)))
	}, time.Minute, 10*time.Millisecond)
	require.Equal(t, jobpb.State_STATE_REJECTED, f.getRecord(record.Plan.Id).State)
	for range 2 {
		retryID, err := f.jobs.RetryJob(t.Context(), f.user, id, request)
		require.NoError(t, err)
		require.Equal(t, record.Plan.Id, retryID)
		_, results := f.waitForEnd(retryID, api.JobFailed)
		require.Len(t, results, 1)
	}
}

func TestInterruptedQueuedSubmissionKeepsItsToken(t *testing.T) {
	t.Parallel()
	f := newFixture(t, startCluster(t, 1))
	numbers := f.putNumbers(2)
	request := &api.SubmitRequest{Token: "token", Spec: f.newSuccessor("out/", f.submitJob(f.newSpec(mapPhase("cat"))))}
	record, err := f.jobs.RecordQueuedJob(t.Context(), f.user, request)
	require.NoError(t, err)
	id := record.Plan.Id
	require.True(t, f.hasIntermediates(id))
	f.waitUntil("the submission is cleaned up", func() bool {
		_ = service.CleanUp(t.Context(), f.objects.Metadata, f.getRecord(id), time.Now().Add(time.Hour))
		return f.getRecord(id).CleanedUp
	})
	require.False(t, f.hasIntermediates(id))
	repeatedID, err := f.jobs.SubmitJob(t.Context(), f.user, request)
	require.NoError(t, err)
	require.Equal(t, id, repeatedID)
	f.waitForEnd(id, api.JobSucceeded)
	require.Equal(t, numbers, f.readOutputs(id))
}
