package scheduler

import (
	"crypto/md5"
	"crypto/rand"
	"fmt"
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/internal/blob/blobpb"
	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
	"github.com/mobula-store/mobula/internal/cluster/clustertest"
	"github.com/mobula-store/mobula/internal/invocation"
	"github.com/mobula-store/mobula/internal/job"
	"github.com/mobula-store/mobula/internal/job/jobpb"
	"github.com/mobula-store/mobula/internal/job/service"
	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
	"github.com/mobula-store/mobula/internal/rpc"
)

// queueFixture is a scheduler without agents, so its jobs stay queued.
type queueFixture struct {
	*testing.T
	*Scheduler
	jobs *service.Service
	user *clusterpb.User
}

// newQueueFixture stores inputCount inputs, all in one shard.
func newQueueFixture(t *testing.T, inputCount int) *queueFixture {
	objects, _ := startMetadataCluster(t)
	logger := slog.New(slog.DiscardHandler)
	started, err := New(objects, logger)
	require.NoError(t, err)
	t.Cleanup(started.Close)
	clustertest.UseHostImage(t, objects.Member)
	user, _, err := objects.Member.CreateUser(t.Context(), "user", false)
	require.NoError(t, err)
	bucket, err := objects.CreateBucket(t.Context(), "runs", user.Id)
	require.NoError(t, err)
	var group errgroup.Group
	group.SetLimit(256)
	for number := 0; inputCount > 0; number++ {
		if key := fmt.Sprint("in/", number); objects.Metadata.ComputeShard(bucket.Id, key) == 0 {
			inputCount--
			group.Go(func() error {
				ticket, digest := objects.Metadata.OpenTicket(0), md5.Sum(nil)
				defer ticket.Close()
				input := &metadatapb.Object{Key: key, Blob: &blobpb.Blob{Id: ticket.ID}, Md5: digest[:]}
				return objects.Metadata.PutObject(t.Context(), ticket, metadatapb.NewBucketRef(bucket), input, nil)
			})
		}
	}
	require.NoError(t, group.Wait())
	return &queueFixture{t, started, service.NewService(objects, logger), user}
}

func (f *queueFixture) submitJob(reusedID string) string {
	spec := api.JobSpec{Phases: []api.Phase{{Type: api.Map, Command: "cat"}}, Inputs: []string{"s3://runs/in/"}, Output: "s3://runs/out/", Reuse: reusedID}
	id, err := f.jobs.SubmitJob(f.Context(), f.user, &api.SubmitRequest{Spec: spec})
	require.NoError(f, err)
	return id
}

func (f *queueFixture) waitForStatus(id string, isSatisfied func(*api.JobStatus) bool) (status *api.JobStatus) {
	require.Eventually(f, func() bool {
		status, _ = f.jobs.GetStatus(f.Context(), f.user, id, 0)
		return status != nil && isSatisfied(status)
	}, time.Minute, 10*time.Millisecond)
	return status
}

func hasEnded(status *api.JobStatus) bool { return status.State != api.JobRunning }

func TestQueuedJobsShareTheSchedulersMemory(t *testing.T) {
	const inputCount, pageRowCount = 3000, 1024
	f := newQueueFixture(t, inputCount)
	f.mutex.Lock()
	f.memory.listedLimit, f.memory.reusableLimit = 0, 0
	f.mutex.Unlock()
	cancelJob := func(id string) {
		require.NoError(t, f.jobs.CancelJob(t.Context(), f.user, id))
		status := f.waitForStatus(id, hasEnded)
		require.Equal(t, api.JobCancelled, status.State, status.Error)
		require.EqualValues(t, inputCount, status.FailedCount)
	}
	ids := []string{f.submitJob(""), f.submitJob("")}
	for _, id := range ids {
		var r *runner
		f.waitForStatus(id, func(*api.JobStatus) bool {
			f.mutex.Lock()
			defer f.mutex.Unlock()
			r = f.runners[id]
			return r != nil
		})
		require.NoError(t, r.waitFor(r.listed))
		counts, err := queryLoop(r, func() [2]int { return [2]int{r.machine.unfinishedCount, int(r.getProgress().InputCount)} })
		require.NoError(t, err)
		require.LessOrEqual(t, counts[0], pageRowCount)
		require.Equal(t, inputCount, counts[1])
		cancelJob(id)
	}
	id := f.submitJob(ids[0])
	f.waitForStatus(id, func(status *api.JobStatus) bool { return status.Waiting == reuseWaitingReason })
	cancelJob(id)
	require.Eventually(t, func() bool { return f.GetJobCount() == 0 }, time.Minute, 10*time.Millisecond)
	require.Zero(t, f.memory.listedSize.Load())
}

func TestFullSchedulerLeavesTheStartToTheGateway(t *testing.T) {
	f := newQueueFixture(t, 1)
	f.mutex.Lock()
	f.memory.uncountedJobLimit = 0
	f.mutex.Unlock()
	id := f.submitJob("")
	f.waitForStatus(id, func(status *api.JobStatus) bool { return status.Scheduler != "" })
	record, err := job.GetRecord(t.Context(), f.objects.Metadata, id)
	require.NoError(t, err)
	record.Plan.Id, record.Revision, record.Epoch = "new", 0, 0
	_, err = f.handleNotify(t.Context(), 0, record)
	require.Equal(t, rpc.Conflict, rpc.GetCode(err))
}

func TestRunningJobsAreLimited(t *testing.T) {
	f := newQueueFixture(t, 1)
	cancelledID := f.submitJob("")
	require.NoError(t, f.jobs.CancelJob(t.Context(), f.user, cancelledID))
	f.waitForStatus(cancelledID, hasEnded)
	f.Close()
	addRunningJobs := func(ownerID uint64, count int) {
		var group errgroup.Group
		group.SetLimit(256)
		for range count {
			group.Go(func() error {
				return job.PutRecord(t.Context(), f.objects.Metadata, &jobpb.Record{Plan: &jobpb.Plan{Id: rand.Text(), OwnerId: ownerID}, State: jobpb.State_STATE_RUNNING})
			})
		}
		require.NoError(t, group.Wait())
	}
	var invocationID uint64
	submitJob := func(user *clusterpb.User, token string) (string, error) {
		invocationID++
		spec := api.JobSpec{Phases: []api.Phase{{Type: api.Map, Command: "cat"}}, Inputs: []string{"s3://runs/in/"}, Output: "s3://runs/out/"}
		return f.jobs.SubmitJob(service.WithAttempt(t.Context(), &invocation.Attempt{ID: invocationID, Number: 1}), user, &api.SubmitRequest{Token: token, Spec: spec})
	}
	addRunningJobs(f.user.Id, 2999)
	lastID, err := submitJob(f.user, "last")
	require.NoError(t, err)
	_, err = submitJob(f.user, "excess")
	require.ErrorContains(t, err, "the limit is 3000")
	require.Equal(t, rpc.Conflict, rpc.GetCode(err))
	for range 2 {
		spec := api.JobSpec{Phases: []api.Phase{{Type: api.Map, Command: "cat"}}, Inputs: []string{"s3://runs/in/"}}
		_, err = f.jobs.SubmitJob(t.Context(), f.user, &api.SubmitRequest{Token: "excess", Spec: spec})
		require.ErrorContains(t, err, "the limit is 3000", "a refusal without an invocation ID leaves the token usable too")
	}
	snapshots, err := f.objects.Metadata.ListSnapshots(t.Context())
	require.NoError(t, err)
	require.Len(t, snapshots, 2, "the refused job pins nothing")
	_, err = f.jobs.RetryJob(t.Context(), f.user, cancelledID, &api.RetryRequest{})
	require.ErrorContains(t, err, "the limit is 3000")
	resentID, err := submitJob(f.user, "last")
	require.NoError(t, err)
	require.Equal(t, lastID, resentID)

	administrator, _, err := f.objects.Member.CreateUser(t.Context(), "other", true)
	require.NoError(t, err)

	last, err := job.GetRecord(t.Context(), f.objects.Metadata, lastID)
	require.NoError(t, err)
	last.State = jobpb.State_STATE_SUCCEEDED
	require.NoError(t, job.PutRecord(t.Context(), f.objects.Metadata, last))
	_, err = submitJob(f.user, "excess")
	require.NoError(t, err, "the refusal leaves the token usable")

	addRunningJobs(administrator.Id, 499)
	_, err = submitJob(administrator, "")
	require.NoError(t, err)
	_, err = submitJob(administrator, "")
	require.ErrorContains(t, err, "the cluster is nearly full with 3500 of 4000, and the rest are reserved for users with fewer than 5; the user has 500")
	third, _, err := f.objects.Member.CreateUser(t.Context(), "third", true)
	require.NoError(t, err)
	addRunningJobs(third.Id+1, 499)
	_, err = submitJob(third, "")
	require.NoError(t, err)
	_, err = submitJob(third, "")
	require.ErrorContains(t, err, "the limit is 4000")
}

func TestPermanentErrorEndsTheJob(t *testing.T) {
	f := newQueueFixture(t, 1)
	record, err := job.GetRecord(t.Context(), f.objects.Metadata, f.submitJob(""))
	require.NoError(t, err)
	record.Plan.Id, record.Revision, record.Plan.SnapshotIndexes = "malformed", 0, append(record.Plan.SnapshotIndexes, 1)
	require.NoError(t, job.PutRecord(t.Context(), f.objects.Metadata, record))
	status := f.waitForStatus(record.Plan.Id, hasEnded)
	require.Equal(t, api.JobFailed, status.State)
	require.Contains(t, status.Error, "indexes for")
}
