package service_test

import (
	"errors"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
	"github.com/mobula-store/mobula/internal/job/jobpb"
	jobplan "github.com/mobula-store/mobula/internal/job/plan"
	"github.com/mobula-store/mobula/internal/job/service"
	"github.com/mobula-store/mobula/internal/rpc"
	"github.com/mobula-store/mobula/internal/testenv"
)

func (f *fixture) retryJob(id string, limits api.Limits) string {
	retryID, err := f.jobs.RetryJob(f.Context(), f.user, id, &api.RetryRequest{Limits: limits})
	require.NoError(f, err)
	return retryID
}

// The test compares the copies' IDs, since a task on a full store fails with OutOfSpace only after 30 s.
func TestKnownBugRetryStoresAKeptOutputAgain(t *testing.T) {
	t.Parallel()
	f := newFixture(t, startCluster(t, 1))
	f.putNumbers(2)
	spec := f.newSpec(mapPhase(`read n; [ $n = 000 ]; head -c 1M /dev/urandom`))
	first, firstResults := f.runToEnd(spec, api.JobFailed)
	retry, retryResults := f.waitForEnd(f.retryJob(first.ID, api.Limits{}), api.JobFailed)
	require.EqualValues(t, 1, retry.ReusedCount)
	listCopyIDs := func(result *api.TaskResult) (ids []string) {
		for _, stored := range f.getObject(strings.TrimPrefix(result.Output, f.getURL(""))).Blob.Copies {
			ids = append(ids, stored.Id.String())
		}
		require.NotEmpty(t, ids)
		return ids
	}
	var violation error
	if !slices.Contains(listCopyIDs(firstResults[0]), listCopyIDs(retryResults[0])[0]) {
		violation = errors.New("the retry has stored new copies of the output that it kept")
	}
	testenv.ExpectBug(t, "N661", violation)
}

func TestRetryReplacesOnlyTheFilesOfItsPredecessors(t *testing.T) {
	t.Parallel()
	f := newGatedFixture(t)
	f.putNumbers(2)
	spec := f.newPublishingSpec(
		mapPhase(`read n; if [ $n = 001 ]; then cat `+f.gatePath+`; fi; echo $n >$MOBULA_OUTPUT_DIR/$n`),
		reduceFilesPhase(`cat $MOBULA_INPUT_DIR/* >$MOBULA_OUTPUT_DIR/cohort`))
	spec.AllowPartial = true
	first, _ := f.runToEnd(spec, api.JobFailed)
	status, _ := f.waitForEnd(f.retryJob(first.ID, api.Limits{}), api.JobFailed)
	require.Zero(t, status.FailedReducerCount)
	require.NoError(t, f.jobs.RemoveJob(t.Context(), f.user, status.ID))

	other, _ := f.runToEnd(spec, api.JobFailed)
	_, results := f.waitForEnd(f.retryJob(other.ID, api.Limits{}), api.JobFailed)
	require.Equal(t, api.OutputConflict, results[0].Error.Code)

	f.openGate()
	f.waitForEnd(f.retryJob(first.ID, api.Limits{}), api.JobSucceeded)
	require.Equal(t, "000\n001\n", f.readObject(f.getURL("published/cohort")))

	require.NoError(t, os.Remove(f.gatePath))
	spec.Publish = f.getURL("edited/")
	first, _ = f.runToEnd(spec, api.JobFailed)
	f.openGate()
	f.putObjects(map[string]string{"edited/cohort": "edited"})
	_, results = f.waitForEnd(f.retryJob(first.ID, api.Limits{}), api.JobFailed)
	require.Equal(t, api.OutputConflict, results[2].Error.Code)
	require.Equal(t, "edited", f.readObject(f.getURL("edited/cohort")))
}

func TestReusedOutputIsReadWhereItsCopiesHaveMoved(t *testing.T) {
	t.Parallel()
	f := newFixture(t, startCluster(t, 1))
	f.putNumbers(1)
	status, _ := f.runToEnd(f.newSpec(mapPhase(storedOutput), reducePhase("cat", 1)), api.JobSucceeded)
	reusable, err := service.ListReusableOutputs(t.Context(), f.objects, &jobpb.Record{Plan: f.getRecord(status.ID).Plan, RetryOfId: status.ID}, nil)
	require.NoError(t, err)
	reused, err := reusable.FindOutput(jobplan.ComputeTaskKey(f.getURL("in/000"), 0))
	require.NoError(t, err)
	for _, stored := range reused.Blob.Copies {
		stored.Node++
	}
	var output strings.Builder
	require.NoError(t, service.CopyReusedOutput(t.Context(), f.objects, reused, &output))
	require.Equal(t, f.readOutputs(status.ID), output.String())
}

func TestJobKeepsItsRightsWhenAGrantIsSplit(t *testing.T) {
	t.Parallel()
	f := newFixture(t, startCluster(t, 1))
	other := newFixture(t, f.cluster)
	other.putObjects(map[string]string{"in/a/1": "", "in/b/1": "", "in/c/asset": ""})
	setGrant := func(prefix string, isGranted bool) {
		grant := &clusterpb.Grant{BucketId: other.bucket.Id, GranteeId: f.user.Id, Prefix: prefix}
		change := &clusterpb.AccessChange{Operation: &clusterpb.AccessChange_DeleteGrant{DeleteGrant: grant}}
		if isGranted {
			change.Operation = &clusterpb.AccessChange_PutGrant{PutGrant: grant}
		}
		require.NoError(t, f.objects.Member.ChangeAccess(t.Context(), change))
	}
	setGrant("in/", true)
	spec := f.newSpec(mapPhase("exit 1"))
	spec.Inputs, spec.Assets = []string{other.getURL("in/a/"), other.getURL("in/b/1")}, []api.Asset{{URL: other.getURL("in/c/asset")}}
	status, _ := f.runToEnd(spec, api.JobFailed)
	prefixes := []string{"in/a/", "in/b/", "in/c/"}
	for _, prefix := range prefixes {
		setGrant(prefix, true)
	}
	setGrant("in/", false)
	_, results := f.waitForEnd(f.retryJob(status.ID, api.Limits{}), api.JobFailed)
	require.Equal(t, api.NonZeroExit, results[0].Error.Code)
	for _, prefix := range prefixes {
		setGrant(prefix, false)
		_, err := f.jobs.RetryJob(t.Context(), f.user, status.ID, &api.RetryRequest{})
		require.Equal(t, rpc.Denied, rpc.GetCode(err), prefix)
		setGrant(prefix, true)
	}
}
