package job_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
	"github.com/mobula-store/mobula/internal/job"
	"github.com/mobula-store/mobula/internal/testenv"
)

func TestSucceededJobFailsOnceItsResultsAreLost(t *testing.T) {
	t.Parallel()
	f := newFixture(t, startCluster(t, 1))
	f.putNumbers(2)
	var id string
	for range 2 {
		status, _ := f.runToEnd(f.newSpec(mapPhase("cat")), api.JobSucceeded)
		id = status.ID
		require.NoError(t, f.objects.Metadata.DeleteResults(t.Context(), id))
	}
	status, err := f.jobs.GetStatus(t.Context(), f.user, id, 0)
	require.NoError(t, err)
	require.Contains(t, status.Error, "has undone 2 of the job's results")
	intact, _ := f.runToEnd(f.newSpec(reducePhase("cat", 1)), api.JobSucceeded)
	f.jobs.FailJobsWithLostResults(t.Context())
	statuses, err := f.jobs.ListJobs(t.Context(), f.user)
	require.NoError(t, err)
	require.Len(t, statuses, 3)
	for _, status := range statuses {
		require.Equal(t, status.ID == intact.ID, status.State == api.JobSucceeded)
	}
}

func TestListingsDoNotScanRemovedJobs(t *testing.T) {
	t.Parallel()
	f := newFixture(t, startCluster(t, 1))
	f.putNumbers(1)
	f.runJob(f.newSpec(mapPhase("cat")))
	removed, _ := f.runToEnd(f.newSpec(mapPhase("cat")), api.JobSucceeded)
	require.NoError(t, f.jobs.RemoveJob(t.Context(), f.user, removed.ID))
	f.waitUntil("the removed job is cleaned up", func() bool { return f.getRecord(removed.ID).CleanedUp })
	records, err := job.ListRecords(t.Context(), f.objects.Metadata, 0, false)
	require.NoError(t, err)
	require.Len(t, records, 1)
	usages, err := f.jobs.SumCPUTimes(t.Context(), 0)
	require.NoError(t, err)
	require.EqualValues(t, 2, usages[0].JobCount)
}

func TestQuotaBoundsTheIntermediatesOfARunningJob(t *testing.T) {
	t.Parallel()
	f := newFixture(t, startCluster(t, 1))
	f.putNumbers(1)
	f.setQuota(&clusterpb.Quota{StorageBytes: new(int64(9 << 20))})
	for _, command := range []string{"head -c 19M /dev/zero", "head -c 19M /dev/zero >$MOBULA_OUTPUT_DIR/file"} {
		_, results := f.runToEnd(f.newSpec(mapPhase(command), reduceFilesPhase("wc -c")), api.JobFailed)
		require.Equal(t, api.QuotaExceeded, results[0].Error.Code)
	}
	f.runJob(f.newSpec(mapPhase("head -c 17M /dev/zero"), reducePhase("wc -c", 1)))
}

func TestKnownBugResultsOfARunningJobShift(t *testing.T) {
	t.Parallel()
	f := newGatedFixture(t)
	f.putNumbers(2)
	id := f.submitJob(f.newSpec(mapPhase("if grep -q 000; then " + f.gateCommand + "; fi")))
	f.waitForStatus(id, func(status *api.JobStatus) bool { return status.SucceededCount == 1 })
	var firstInput string
	require.NoError(t, f.jobs.ScanResults(t.Context(), f.user, id, false, func(result *api.TaskResult) error { firstInput = result.Input; return nil }))
	f.openGate()
	var violation error
	if _, results := f.waitForEnd(id, api.JobSucceeded); results[1].Input == firstInput {
		violation = fmt.Errorf("skip=1 repeats %s and omits %s", firstInput, results[0].Input)
	}
	testenv.ExpectBug(t, "K23", violation)
}
