package service_test

import (
	"errors"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/internal/job"
	"github.com/mobula-store/mobula/internal/job/publish"
	"github.com/mobula-store/mobula/internal/metadata"
)

// randomInit leaves other files in each run. They are large enough to spread through the nodes' tree.
const randomInit = "cat /proc/sys/kernel/random/uuid >panel; ln panel link; head -c 1M /dev/urandom >filler"

func (f *fixture) requireEqualLines(id string, expectedCount int) {
	output := f.readOutputs(id)
	first, _, _ := strings.Cut(output, "\n")
	require.NotEmpty(f, first)
	require.Equal(f, strings.Repeat(first+"\n", expectedCount), output)
}

func (f *fixture) retryToEnd(id string, expectedState api.JobState) *api.JobStatus {
	retryID, err := f.jobs.RetryJob(f.Context(), f.user, id, &api.RetryRequest{})
	require.NoError(f, err)
	status, _ := f.waitForEnd(retryID, expectedState)
	return status
}

func TestAllTasksSeeTheFilesOfOneInit(t *testing.T) {
	t.Parallel()
	f := newFixture(t, startCluster(t, 3))
	f.putNumbers(40)
	spec := f.newSpec(mapPhase("echo >>panel; wc -l <link; md5sum <filler"), reducePhase("{ md5sum <filler; cat; } | sort -u | wc -l", 1))
	spec.Init = randomInit
	status, _ := f.runToEnd(spec, api.JobSucceeded)
	require.Equal(t, "2\n", f.readOutputs(status.ID))
	require.EqualValues(t, 40, status.SucceededCount)

	record, err := job.GetRecord(t.Context(), f.objects.Metadata, status.ID)
	require.NoError(t, err)
	location := publish.GetInitLocation(record.Plan, record.Init.Archive)
	f.waitUntil("the archive is deleted", func() bool {
		_, err := f.objects.GetObject(t.Context(), location.Bucket, location.Key)
		return errors.Is(err, metadata.ErrNoSuchKey)
	})
}

func TestInitFilesOutlastTheirNodeAndScheduler(t *testing.T) {
	t.Parallel()
	f := newGatedFixture(t)
	f.putNumbers(2)
	spec := f.newSpec(mapPhase("if grep -q 001; then " + f.gateCommand + "; fi; cat panel"))
	spec.Init = randomInit
	id := f.submitJob(spec)
	f.waitForStatus(id, func(status *api.JobStatus) bool { return status.SucceededCount == 1 })
	for _, name := range []string{"east-gateway-1", "east-storage-1", "west-storage-1"} {
		f.cluster.KillNode(name)
	}
	f.cluster.StartNode("west-storage-1")
	f.cluster.StartNode("east-storage-1")
	f.useGateway("west")
	f.openGate()
	f.waitForEnd(id, api.JobSucceeded)
	f.requireEqualLines(id, 2)
}

func TestInitRunsAgainIfItsNodeOrSchedulerDiesFirst(t *testing.T) {
	t.Parallel()
	f := newGatedFixture(t)
	f.putNumbers(8)
	spec := f.newSpec(mapPhase("cat panel"))
	spec.Init = randomInit + "; " + f.gateCommand
	id := f.submitJob(spec)
	isRunningInit := func(status *api.JobStatus) bool {
		return strings.Contains(status.Waiting, "init command") && status.InputCount == 8
	}
	f.waitForStatus(id, isRunningInit)
	f.cluster.KillNode("east-gateway-1")
	f.useGateway("west")
	f.waitForStatus(id, isRunningInit)
	for _, name := range []string{"east-storage-1", "west-storage-1"} {
		f.cluster.KillNode(name)
		f.cluster.StartNode(name)
	}
	f.openGate()
	f.waitForEnd(id, api.JobSucceeded)
	f.requireEqualLines(id, 8)
}

func TestCancelEndsInit(t *testing.T) {
	t.Parallel()
	f := newGatedFixture(t)
	f.putNumbers(2)
	spec := f.newSpec(mapPhase("cat panel"))
	spec.Init = randomInit + "; " + f.gateCommand
	id := f.submitJob(spec)
	f.waitForStatus(id, func(status *api.JobStatus) bool { return strings.Contains(status.Waiting, "init command") })
	require.NoError(t, f.jobs.CancelJob(t.Context(), f.user, id))
	_, results := f.waitForEnd(id, api.JobCancelled)
	require.Equal(t, api.Cancelled, results[0].Error.Code)
	f.openGate()
	f.requireEqualLines(f.retryToEnd(id, api.JobSucceeded).ID, 2)
}

func TestFailedInitFailsEveryTask(t *testing.T) {
	t.Parallel()
	f := newFixture(t, startCluster(t, 1))
	f.putNumbers(3)
	for command, expected := range map[string]api.TaskError{
		"echo cause >&2; exit 7":                                     {Code: api.NonZeroExit, ExitCode: 7, Stderr: "cause\n"},
		"for _ in {1..30}; do mkdir $(printf %0200d 0); cd 0*; done": {Code: api.InvalidOutput},
	} {
		spec := f.newSpec(mapPhase("cat"), reducePhase("cat", 1))
		spec.Init = command
		status, results := f.runToEnd(spec, api.JobFailed)
		require.EqualValues(t, 3, status.FailedCount)
		for _, result := range results {
			require.Contains(t, result.Error.Message, "init command: ")
			require.Equal(t, expected, api.TaskError{Code: result.Error.Code, ExitCode: result.Error.ExitCode, Stderr: result.Error.Stderr})
		}
	}
}

func TestRetryAndReuseNeverMixTheFilesOfTwoInits(t *testing.T) {
	t.Parallel()
	f := newFixture(t, startCluster(t, 1))
	f.putNumbers(4)
	// One task fails, unless it has a second core.
	spec := f.newSpec(mapPhase("if grep -q 001; then [ $(nproc) = 2 ]; fi; cat panel"))
	spec.Init = randomInit
	failed, _ := f.runToEnd(spec, api.JobFailed)
	retryID, err := f.jobs.RetryJob(t.Context(), f.user, f.retryToEnd(failed.ID, api.JobFailed).ID, &api.RetryRequest{Limits: api.Limits{CPU: 2}})
	require.NoError(t, err)
	status, _ := f.waitForEnd(retryID, api.JobSucceeded)
	require.EqualValues(t, 3, status.ReusedCount)
	f.requireEqualLines(retryID, 4)

	spec.Reuse, spec.Limits.CPU = failed.ID, 2
	status, _ = f.runToEnd(spec, api.JobSucceeded)
	require.Zero(t, status.ReusedCount)
	f.requireEqualLines(status.ID, 4)

	spec.Reuse, spec.Init = "", "echo 7 >panel; touch -d @$RANDOM panel"
	status, _ = f.runToEnd(spec, api.JobSucceeded)
	spec.Reuse = status.ID
	status, _ = f.runToEnd(spec, api.JobSucceeded)
	require.EqualValues(t, 4, status.ReusedCount)
}

func TestInitThatLeavesANamedFileFails(t *testing.T) {
	t.Parallel()
	f := newFixture(t, startCluster(t, 1))
	f.putNumbers(1)
	spec := f.newPublishingSpec(mapPhase("cat"))
	spec.Init = `mkdir "$MOBULA_OUTPUT_DIR/empty"`
	f.runToEnd(spec, api.JobSucceeded)
	spec.Init = `echo index >"$MOBULA_OUTPUT_DIR/genome.idx"`
	_, results := f.runToEnd(spec, api.JobFailed)
	require.Equal(t, api.InvalidOutput, results[0].Error.Code)
	require.Contains(t, results[0].Error.Message, "genome.idx")
}
