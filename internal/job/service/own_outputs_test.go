package service_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/internal/testenv"
)

func TestJobWithOtherArgumentsDoesNotReadItsOwnOutputs(t *testing.T) {
	t.Parallel()
	running := startCluster(t, 1)
	for _, c := range []struct {
		phase         api.Phase
		first, second []string
	}{
		{mapPhase("cat"), []string{"in/**/[0-9]*"}, []string{"in/**"}},
		{mapPhase(`cat >"$MOBULA_OUTPUT_DIR/copy"`), []string{"in/000"}, []string{"in/*"}},
		{reducePhase("cat", 1), []string{"in/**"}, []string{"in/**", "more/"}},
		{reducePhase("cat", 1), []string{"in/0*"}, []string{"in/"}},
		{reducePhase("cat", 1), []string{"in/0*"}, []string{"in/**/*"}},
		{reducePhase("cat", 1), []string{"in/000"}, []string{"in/?0?", "in/o*/"}},
	} {
		f := newFixture(t, running)
		f.putObjects(map[string]string{"in/000": "\n", "more/a": "\n"})
		spec := api.JobSpec{Phases: []api.Phase{c.phase}, Output: f.getURL("in/out/"), Publish: f.getURL("in/")}
		setInputs := func(arguments ...string) *api.JobSpec {
			spec.Inputs = nil
			for _, argument := range arguments {
				spec.Inputs = append(spec.Inputs, f.getURL(argument))
			}
			return &spec
		}
		first, _ := f.runToEnd(*setInputs(c.first...), api.JobSucceeded)
		f.removeToTombstone(first.ID)
		_, err := f.jobs.DryRunJob(t.Context(), f.user, setInputs(c.second...))
		require.ErrorContains(t, err, "the same commands", c.second)
		_, err = f.jobs.DryRunJob(t.Context(), f.user, setInputs("in/out/", "more/"))
		require.NoError(t, err, "the next round of an iteration")
		spec.Assets = []api.Asset{{URL: f.getURL("in/000")}}
		_, err = f.jobs.DryRunJob(t.Context(), f.user, &spec)
		require.NoError(t, err, "an asset is no input")
	}
}

// runTotal reduces the inputs to in/out/, and returns the specification.
func (f *fixture) runTotal(inputs ...string) *api.JobSpec {
	spec := api.JobSpec{Phases: []api.Phase{reducePhase("cat", 1)}, Output: f.getURL("in/out/")}
	for _, key := range inputs {
		spec.Inputs = append(spec.Inputs, f.getURL(key))
	}
	status, _ := f.runToEnd(spec, api.JobSucceeded)
	f.waitUntil("the clock has passed the submission", func() bool { return time.Now().UnixMilli() > f.getRecord(status.ID).SubmittedUnixMs })
	return &spec
}

func TestRunningTotalReadsALaterBatchThatEarlierGlobsMatch(t *testing.T) {
	t.Parallel()
	f := newFixture(t, startCluster(t, 1))
	f.putObjects(map[string]string{"in/1.txt": "\n"})
	spec := f.runTotal("in/*.txt")
	f.putObjects(map[string]string{"in/2.txt": "\n"})
	spec.Inputs = []string{f.getURL("in/out/"), f.getURL("in/2*")}
	f.runToEnd(*spec, api.JobSucceeded)
}

func TestRetryHasTheInputsOfItsFirstJobInTheCheckOfOwnOutputs(t *testing.T) {
	t.Parallel()
	f := newGatedFixture(t)
	f.putObjects(map[string]string{"in/1.txt": "\n"})
	spec := api.JobSpec{
		Phases: []api.Phase{reducePhase("cat; test -e "+f.gatePath, 1)}, Output: f.getURL("in/out/"), Inputs: []string{f.getURL("in/*.txt")},
	}
	first, _ := f.runToEnd(spec, api.JobFailed)
	f.waitUntil("the clock has passed the submission", func() bool { return time.Now().UnixMilli() > f.getRecord(first.ID).SubmittedUnixMs })
	f.putObjects(map[string]string{"in/2.txt": "\n"})
	f.openGate()
	retryID := f.retryJob(first.ID, api.Limits{})
	f.waitForEnd(retryID, api.JobSucceeded)
	checkSelections := func() {
		spec.Inputs = []string{f.getURL("in/out/"), f.getURL("in/2*")}
		_, err := f.jobs.DryRunJob(t.Context(), f.user, &spec)
		require.NoError(t, err, "a running total")
		spec.Inputs = []string{f.getURL("in/out/"), f.getURL("in/1*")}
		_, err = f.jobs.DryRunJob(t.Context(), f.user, &spec)
		require.ErrorContains(t, err, "the same commands")
	}
	checkSelections()
	f.removeToTombstone(retryID)
	f.removeToTombstone(first.ID)
	checkSelections()
}

func TestReduceDoesNotReadTheOutputOfAQueuedRun(t *testing.T) {
	t.Parallel()
	f := newGatedFixture(t)
	f.putObjects(map[string]string{"in/source": "1\n"})
	first := f.submitJob(f.newPublishingSpec(mapPhase(f.gateCommand + `; cat >"$MOBULA_OUTPUT_DIR/1.txt"`)))
	spec := f.newSuccessor("published/*.txt", first)
	spec.Output = f.getURL("published/sum/")
	id := f.submitJob(spec)
	f.openGate()
	f.waitForEnd(id, api.JobSucceeded)
	spec.After, spec.Inputs = nil, []string{f.getURL("published/**")}
	_, err := f.jobs.DryRunJob(t.Context(), f.user, &spec)
	require.ErrorContains(t, err, "the same commands")
	f.removeToTombstone(id)
	_, err = f.jobs.DryRunJob(t.Context(), f.user, &spec)
	require.ErrorContains(t, err, "the same commands")
}

func TestKnownBugReduceWithOtherGlobsOverReplacedInputsReadsItsOutput(t *testing.T) {
	t.Parallel()
	f := newFixture(t, startCluster(t, 1))
	f.putObjects(map[string]string{"in/1.txt": "\n"})
	spec := f.runTotal("in/*.txt")
	f.putObjects(map[string]string{"in/1.txt": "\n"})
	spec.Inputs = []string{f.getURL("in/**/*")}
	_, err := f.jobs.DryRunJob(t.Context(), f.user, spec)
	testenv.ExpectBugIf(t, "N356", err == nil, "the job's own output is among its inputs")
}
