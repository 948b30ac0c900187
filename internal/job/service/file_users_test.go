package service_test

import (
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/internal/format"
	"github.com/mobula-store/mobula/internal/invocation"
	"github.com/mobula-store/mobula/internal/job"
	"github.com/mobula-store/mobula/internal/job/jobpb"
	"github.com/mobula-store/mobula/internal/job/service"
	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
	"github.com/mobula-store/mobula/internal/rpc"
	"github.com/mobula-store/mobula/internal/wait"
)

// randomFileCommand publishes a file with a new name, and fails for every input but in/000.
const randomFileCommand = `mktemp "$MOBULA_OUTPUT_DIR/XXXXXXXX"; grep -q 000 || exit 3`

func (f *fixture) addPinUser(ownerID string, retry *jobpb.Record) {
	require.NoError(f, job.PutRecord(f.Context(), f.objects.Metadata, retry))
	_, err := job.UpdateRecord(f.Context(), f.objects.Metadata, f.getRecord(ownerID), func(owner *jobpb.Record) error {
		owner.PinUserIds = append(owner.PinUserIds, retry.Plan.Id)
		return nil
	})
	require.NoError(f, err)
}

// undoRegistrations has the effect of a restore of the shard with job id's record.
func (f *fixture) undoRegistrations(id string) {
	record := f.getRecord(id)
	record.PinUserIds, record.ReusingJobIds = nil, nil
	require.NoError(f, job.PutRecord(f.Context(), f.objects.Metadata, record))
}

// deleteOutputs makes the next job or retry run its tasks instead of reusing them.
func (f *fixture) deleteOutputs() {
	for _, key := range f.listKeys(f.bucket, "out/") {
		require.NoError(f, f.objects.DeleteObject(f.Context(), f.bucket, key, nil))
	}
}

func (f *fixture) requireRetryConflict(id, conflictingID string) {
	_, err := f.jobs.RetryJob(f.Context(), f.user, id, &api.RetryRequest{})
	require.ErrorContains(f, err, conflictingID)
	require.Equal(f, rpc.Conflict, rpc.GetCode(err))
}

func TestRetryIsRefusedOnceAJobReusesItsFiles(t *testing.T) {
	t.Parallel()
	f := newFixture(t, startCluster(t, 1))
	f.putNumbers(2)
	spec := f.newPublishingSpec(mapPhase(randomFileCommand))
	first, _ := f.runToEnd(spec, api.JobFailed)
	spec.Reuse, spec.Inputs = first.ID, []string{f.getURL("in/000")}
	copyingSpec := spec
	copyingSpec.Publish = f.getURL("copies/")
	f.runToEnd(copyingSpec, api.JobSucceeded)
	retry, _ := f.waitForEnd(f.retryJob(first.ID, api.Limits{}), api.JobFailed)

	spec.Reuse = retry.ID
	reusing, _ := f.runToEnd(spec, api.JobSucceeded)
	require.EqualValues(t, 1, reusing.ReusedCount)
	f.requireRetryConflict(first.ID, reusing.ID)
	require.NoError(t, f.jobs.RemoveJob(t.Context(), f.user, reusing.ID))
	f.requireRetryConflict(retry.ID, reusing.ID)
}

func TestRetryFindsAnUnregisteredReusingJob(t *testing.T) {
	t.Parallel()
	f := newFixture(t, startCluster(t, 1))
	f.putNumbers(2)
	spec := f.newPublishingSpec(mapPhase(randomFileCommand))
	first, _ := f.runToEnd(spec, api.JobFailed)
	spec.Reuse, spec.Inputs = first.ID, []string{f.getURL("in/000")}
	reusing, _ := f.runToEnd(spec, api.JobSucceeded)
	f.undoRegistrations(first.ID)
	f.requireRetryConflict(first.ID, reusing.ID)
	record := f.getRecord(first.ID)
	record.FormatVersion = format.Version2
	body, err := record.MarshalVT()
	require.NoError(t, err)
	_, err = f.objects.Metadata.PutJob(t.Context(), &metadatapb.Job{Id: first.ID, OwnerId: f.user.Id, Revision: record.Revision, Body: body})
	require.NoError(t, err)
	f.requireRetryConflict(first.ID, reusing.ID)
}

func TestRetryIsRefusedAfterASuccessfulRetry(t *testing.T) {
	t.Parallel()
	f := newGatedFixture(t)
	f.putNumbers(1)
	first, _ := f.runToEnd(f.newPublishingSpec(mapPhase(randomFileCommand), reducePhase("cat "+f.gatePath, 1)), api.JobFailed)
	f.openGate()
	retry, _ := f.waitForEnd(f.retryJob(first.ID, api.Limits{}), api.JobSucceeded)
	f.requireRetryConflict(first.ID, retry.ID)
	require.Len(t, f.listKeys(f.bucket, "published/"), 1)
	f.undoRegistrations(first.ID)
	f.requireRetryConflict(first.ID, retry.ID)
}

func TestRunningRetryRefusesOtherUsersOfItsFiles(t *testing.T) {
	t.Parallel()
	f := newFixture(t, startCluster(t, 1))
	f.putNumbers(1)
	spec := f.newPublishingSpec(mapPhase("sleep 1000"))
	cancelJob := func(id string) {
		require.NoError(t, f.jobs.CancelJob(t.Context(), f.user, id))
		f.waitForEnd(id, api.JobCancelled)
	}
	id := f.submitJob(spec)
	cancelJob(id)
	retryID := f.retryJob(id, api.Limits{})
	spec.Reuse = id
	_, err := f.jobs.SubmitJob(t.Context(), f.user, &api.SubmitRequest{Spec: spec})
	require.ErrorContains(t, err, retryID)

	sendAttempt := func(invocationID uint64, number uint32) error {
		ctx := service.WithAttempt(t.Context(), &invocation.Attempt{ID: invocationID, Number: number})
		_, err := f.jobs.RetryJob(ctx, f.user, id, &api.RetryRequest{Token: "token"})
		return err
	}
	require.ErrorContains(t, sendAttempt(1, 2), retryID)
	cancelJob(retryID)
	require.Equal(t, rpc.Conflict, rpc.GetCode(sendAttempt(1, 1)), "the refusal voids the delayed first attempt")
	require.NoError(t, sendAttempt(2, 1), "a new call may use the token")
}

func TestRetryVoidsInterruptedSubmissions(t *testing.T) {
	t.Parallel()
	f := newFixture(t, startCluster(t, 1))
	f.putNumbers(1)
	first, _ := f.runToEnd(f.newPublishingSpec(mapPhase("exit 3")), api.JobFailed)
	f.addPinUser(first.ID, &jobpb.Record{Plan: &jobpb.Plan{Id: "retry"}, PinOwnerId: first.ID, CleanedUp: true})
	owner := f.getRecord(first.ID)
	owner.ReusingJobIds = []string{"reusing"}
	require.NoError(t, job.PutRecord(t.Context(), f.objects.Metadata, owner))
	f.retryJob(first.ID, api.Limits{})
	for _, id := range []string{"retry", "reusing"} {
		require.Equal(t, jobpb.State_STATE_REJECTED, f.getRecord(id).State, id)
	}
}

func TestRetryKeepsAFileThatItsJobHasOnlyRepeated(t *testing.T) {
	t.Parallel()
	gated := newGatedFixture(t)
	fixtures, ids := map[string]*fixture{}, map[string]string{}
	for _, laterName := range []string{"file", "renamed"} {
		f := newFixture(t, gated.cluster)
		f.putNumbers(1)
		spec := f.newPublishingSpec(mapPhase(`grep -q 000 || exit 3; cd "$MOBULA_OUTPUT_DIR"; if [ -e ` + gated.gatePath + ` ]; then echo 2 >` + laterName + `; else echo 1 >file; fi`))
		first, _ := f.runToEnd(spec, api.JobSucceeded)
		f.putNumbers(2)
		spec.Reuse = first.ID
		repeating, _ := f.runToEnd(spec, api.JobFailed)
		require.EqualValues(t, 1, repeating.SucceededCount)
		f.deleteOutputs()
		fixtures[laterName], ids[laterName] = f, repeating.ID
	}
	gated.openGate()
	for laterName, f := range fixtures {
		f.waitForEnd(f.retryJob(ids[laterName], api.Limits{}), api.JobFailed)
		require.Equal(t, "1\n", f.readObject(f.getURL("published/file")), laterName)
	}
}

func TestRepeatedFilesKeepConcurrentTags(t *testing.T) {
	t.Parallel()
	f := newFixture(t, startCluster(t, 1))
	f.putNumbers(1)
	spec := f.newPublishingSpec(mapPhase(`seq 1000 | tee "$MOBULA_OUTPUT_DIR"/{0..15}`))
	first, _ := f.runToEnd(spec, api.JobSucceeded)
	spec.Reuse = first.ID
	var taggers errgroup.Group
	stopped := make(chan struct{})
	for _, key := range f.listKeys(f.bucket, "published/") {
		taggers.Go(func() error {
			for number := 0; !wait.IsClosed(stopped); number++ {
				tags := []*metadatapb.Pair{{Name: "number", Value: strconv.Itoa(number)}}
				_, err := f.objects.SetVersionTags(t.Context(), f.bucket, &metadatapb.SetTags{Key: key, Tags: tags})
				// Each read leaves the publication time to commit before the next tagging.
				for readCount := 0; readCount < 4 && err == nil; readCount++ {
					var stored *metadatapb.Object
					if stored, err = f.objects.GetObject(t.Context(), f.bucket, key); err == nil {
						if actual := stored.Attributes.Tags; len(actual) != 1 || actual[0].Value != tags[0].Value {
							t.Errorf("%s has the tags %v, expected %v", key, actual, tags)
						}
					}
				}
				if rpc.IsTransient(err) {
					return nil // A tagging with an unknown outcome could apply after the next one.
				} else if err != nil {
					return err
				}
			}
			return nil
		})
	}
	defer func() { close(stopped); require.NoError(t, taggers.Wait()) }()
	for range 3 {
		f.putNumbers(1)
		status, _ := f.runToEnd(spec, api.JobSucceeded)
		require.Zero(t, status.ReusedCount)
	}
}
