package service_test

import (
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/internal/job/jobpb"
)

func TestReuseWithOverwriteDeletesTheFilesThatAnInputNoLongerWrites(t *testing.T) {
	t.Parallel()
	f := newFixture(t, startCluster(t, 1))
	spec := f.newPublishingSpec(mapPhase(`read names; [ "$names" != fail ]; for name in $names; do echo 1 >"$MOBULA_OUTPUT_DIR/$name"; done`))
	runAgain := func(inputs map[string]string, expectedState api.JobState, expectedNames string) {
		f.putObjects(inputs)
		status, _ := f.runToEnd(spec, expectedState)
		spec.Reuse, spec.Overwrite = status.ID, true
		require.Equal(t, expectedNames, f.listPublishedNames())
	}
	runAgain(map[string]string{"in/a": "a1 edited moved\n", "in/b": "b1\n", "in/c": "c1\n"}, api.JobSucceeded, "a1 b1 c1 edited moved")
	// A client's object stays, even with the same bytes, and so does a name that another input has taken.
	runAgain(map[string]string{"published/edited": "1\n", "in/a": "a2\n", "in/d": "moved\n"}, api.JobSucceeded, "a2 b1 c1 edited moved")
	// The second job has reused b1 in place. A failed input keeps its files until it succeeds.
	runAgain(map[string]string{"in/b": "\n", "in/c": "fail\n"}, api.JobFailed, "a2 c1 edited moved")
	runAgain(map[string]string{"in/c": "c2\n"}, api.JobSucceeded, "a2 c2 edited moved")
	// A run has left the input out.
	allInputs := spec.Inputs
	spec.Inputs = []string{f.getURL("in/a")}
	runAgain(nil, api.JobSucceeded, "a2 c2 edited moved")
	spec.Inputs = allInputs
	subsetID := spec.Reuse
	runAgain(map[string]string{"in/c": "c4\n"}, api.JobSucceeded, "a2 c4 edited moved")
	// The last run is not the reused one, so it might be the later one. Another step's files of the same input stay.
	otherStep := f.newPublishingSpec(mapPhase(`: >"$MOBULA_OUTPUT_DIR/c.stats"`))
	otherStep.Inputs = []string{f.getURL("in/c")}
	f.runToEnd(otherStep, api.JobSucceeded)
	spec.Reuse = subsetID
	f.putObjects(map[string]string{"in/c": "c2\n"})
	spec.Reuse = f.requireStaleFiles(spec, "c4")
	require.Equal(t, "a2 c.stats c2 c4 edited moved", f.listPublishedNames())
	require.NoError(t, f.objects.DeleteObject(t.Context(), f.bucket, "published/c4", nil))
	runAgain(nil, api.JobSucceeded, "a2 c.stats c2 edited moved")
	// Files under another prefix are no duplicates.
	spec.Publish = f.getURL("other/")
	runAgain(map[string]string{"in/c": "c3\n"}, api.JobSucceeded, "a2 c.stats c2 edited moved")
}

// runToError returns the status of a job that must fail as a whole.
func (f *fixture) runToError(spec api.JobSpec) *api.JobStatus {
	status := f.waitForStatus(f.submitJob(spec), func(status *api.JobStatus) bool { return status.State.IsFinal() })
	require.Equal(f, api.JobFailed, status.State)
	require.NotEmpty(f, status.Error)
	return status
}

// requireStaleFiles returns the ID of a job whose error must name exactly these published files.
func (f *fixture) requireStaleFiles(spec api.JobSpec, names ...string) string {
	status, prefix := f.runToError(spec), f.getURL("published/")
	require.Contains(f, status.Error, ": "+prefix+strings.Join(names, ", "+prefix)+";")
	return status.ID
}

func (f *fixture) listPublishedNames() string {
	return strings.ReplaceAll(strings.Join(f.listKeys(f.bucket, "published/"), " "), "published/", "")
}

func TestReuseWithOverwriteDeletesTheFilesThatAReducerNoLongerWrites(t *testing.T) {
	t.Parallel()
	running := startCluster(t, 1)
	const writeNames = `for name in $(cat); do echo 1 >"$MOBULA_OUTPUT_DIR/$name"; done`
	for _, pattern := range []string{"", "in/(.)"} {
		f := newFixture(t, running)
		reduce := api.Phase{Type: api.Reduce, Command: writeNames, GroupByKey: pattern}
		spec := f.newPublishingSpec(mapPhase(`read names; [ "$names" != fail ]; echo $names`), reduce)
		spec.AllowPartial = true
		runAgain := func(inputs map[string]string, expectedState api.JobState, expectedNames string) {
			f.putObjects(inputs)
			status, _ := f.runToEnd(spec, expectedState)
			spec.Reuse, spec.Overwrite = status.ID, true
			require.Equal(t, expectedNames, f.listPublishedNames())
		}
		runAgain(map[string]string{"in/b": "b1 edited\n", "in/c": "c1\n"}, api.JobSucceeded, "b1 c1 edited")
		// The new group takes the number of the first. A client's object stays.
		runAgain(map[string]string{"in/a": "a1\n", "in/b": "b2\n", "in/c": "c2\n", "published/edited": "1\n"},
			api.JobSucceeded, "a1 b2 c2 edited")
		runAgain(map[string]string{"in/c": "fail\n"}, api.JobFailed, "a1 b2 c2 edited")
		runAgain(map[string]string{"in/c": "c3\n"}, api.JobSucceeded, "a1 b2 c3 edited")
		spec.Phases[1].Command = `cat >"$MOBULA_OUTPUT_DIR/second$MOBULA_GROUP"`
		f.runToEnd(spec, api.JobSucceeded)
		require.Contains(t, f.listPublishedNames(), "a1 b2 c3 edited second")
	}
}

func TestReuseFailsWhileThePrefixHasFilesOfAnotherSheet(t *testing.T) {
	t.Parallel()
	f := newFixture(t, startCluster(t, 1))
	merge := api.Phase{Type: api.ReduceFiles, Command: `echo >"$MOBULA_OUTPUT_DIR/$sample.bam"`, GroupBy: "sample"}
	newSpec := func(rows, reusedID string) api.JobSpec {
		spec := f.newTableSpec("sample\n"+rows, mapPhase(`echo >"$MOBULA_OUTPUT_DIR/$sample.lane"`), merge)
		spec.Publish, spec.Overwrite, spec.Reuse = f.getURL("published/"), true, reusedID
		spec.Output = spec.Publish + "stdout/"
		return spec
	}
	// Neither an unrelated run of the same commands nor the stdout of a related one counts.
	f.runToEnd(newSpec("batch\n", ""), api.JobSucceeded)
	first, _ := f.runToEnd(newSpec("a\n", ""), api.JobSucceeded)
	second, _ := f.runToEnd(newSpec("a\ntypo\n", first.ID), api.JobSucceeded)
	staleList := ": " + f.getURL("published/typo.bam") + ", " + f.getURL("published/typo.lane") + ";"
	var failed *api.JobStatus
	for _, reusedID := range []string{first.ID, second.ID} {
		failed = f.runToError(newSpec("a\nb\n", reusedID))
		require.Contains(t, failed.Error, staleList)
	}
	require.Contains(t, f.listPublishedNames(), "typo.bam typo.lane")
	for _, key := range []string{"published/typo.bam", "published/typo.lane"} {
		require.NoError(t, f.objects.DeleteObject(t.Context(), f.bucket, key, nil))
	}
	status, _ := f.waitForEnd(f.retryJob(failed.ID, api.Limits{}), api.JobSucceeded)
	require.EqualValues(t, 2, status.ReusedCount)
	f.runToEnd(newSpec("a\nb\n", status.ID), api.JobSucceeded)
}

func TestReuseFailsWhileThePrefixHasFilesOfARemovedJob(t *testing.T) {
	t.Parallel()
	f := newFixture(t, startCluster(t, 1))
	merge := api.Phase{Type: api.ReduceFiles, Command: `echo >"$MOBULA_OUTPUT_DIR/$sample.bam"`, GroupBy: "sample"}
	newSpec := func(rows, reusedID string) api.JobSpec {
		spec := f.newTableSpec("sample\n"+rows, mapPhase(`echo >"$MOBULA_OUTPUT_DIR/$sample.lane"`), merge)
		spec.Publish, spec.Overwrite, spec.Reuse = f.getURL("published/"), true, reusedID
		spec.Output = spec.Publish + "stdout/"
		return spec
	}
	staleList := ": " + f.getURL("published/typo.bam") + ", " + f.getURL("published/typo.lane") + ";"
	requireStaleFiles := func(reusedID string) string {
		status := f.runToError(newSpec("a\nb\n", reusedID))
		require.Contains(t, status.Error, staleList)
		return status.ID
	}
	removeJobs := func(ids ...string) {
		for _, id := range ids {
			require.NoError(t, f.jobs.RemoveJob(t.Context(), f.user, id))
		}
	}
	// The files of an unrelated job, those under another --publish prefix, and stdout outputs do not count.
	unrelated, _ := f.runToEnd(newSpec("batch\n", ""), api.JobSucceeded)
	first, _ := f.runToEnd(newSpec("a\ntypo\n", ""), api.JobSucceeded)
	nestedSpec := newSpec("a\n", first.ID)
	nestedSpec.Publish += "nested/"
	nested, _ := f.runToEnd(nestedSpec, api.JobSucceeded)
	secondID := requireStaleFiles(first.ID)
	retryID := f.retryJob(secondID, api.Limits{})
	f.waitForStatus(retryID, func(status *api.JobStatus) bool { return status.State.IsFinal() })
	thirdID := requireStaleFiles(retryID)
	// The chain to the first job leads through a removed retry and a removed job with --reuse.
	removeJobs(retryID, secondID)
	requireStaleFiles(thirdID)
	removeJobs(first.ID, unrelated.ID, nested.ID)
	lastID := requireStaleFiles(thirdID)
	// A client's object does not count either.
	f.putObjects(map[string]string{"published/typo.bam": "\n"})
	require.NoError(t, f.objects.DeleteObject(t.Context(), f.bucket, "published/typo.lane", nil))
	f.runToEnd(newSpec("a\nb\n", lastID), api.JobSucceeded)
}

func TestRetryDeletesTheFilesThatItsTasksNoLongerHave(t *testing.T) {
	t.Parallel()
	f := newFixture(t, startCluster(t, 1))
	f.putNumbers(2)
	// The cancellation deletes the stored output of in/000, which runs again. The inline one of in/001 is reused.
	spec := f.newSpec(mapPhase(`mktemp "$MOBULA_OUTPUT_DIR/XXXXXXXX"; if grep -q 000; then seq 200; fi`), reducePhase("sleep 1000", 1))
	spec.Publish = f.getURL("parts/")
	ids := []string{f.submitJob(spec)}
	// The second retry is one of the first retry, and the third one of the first job again.
	for _, retriedIndex := range []int{0, 1, 0, 0} {
		id := ids[len(ids)-1]
		f.waitForStatus(id, func(status *api.JobStatus) bool { return status.CurrentPhase == 1 })
		require.NoError(t, f.jobs.CancelJob(t.Context(), f.user, id))
		_, results := f.waitForEnd(id, api.JobCancelled)
		var urls []string
		for _, key := range f.listKeys(f.bucket, "parts/") {
			urls = append(urls, f.getURL(key))
		}
		require.ElementsMatch(t, append(results[0].Files, results[1].Files...), urls)
		f.waitUntil("the intermediate outputs are deleted", func() bool { return !f.hasIntermediates(id) })
		retryID, err := f.jobs.RetryJob(t.Context(), f.user, ids[retriedIndex], &api.RetryRequest{})
		require.NoError(t, err)
		ids = append(ids, retryID)
	}
}

// Format version 2 let retries overlap.
func TestRetryKeepsTheFilesThatAnotherRetryHasReused(t *testing.T) {
	t.Parallel()
	f := newGatedFixture(t)
	f.putNumbers(1)
	f.openGate()
	// The cancellation deletes a stored output, so every retry runs the map again.
	spec := f.newSpec(mapPhase(f.gateCommand+`; mktemp "$MOBULA_OUTPUT_DIR/XXXXXXXX"; seq 200`), reducePhase("sleep 1000", 1))
	spec.Publish = f.getURL("parts/")
	isReducing := func(status *api.JobStatus) bool { return status.CurrentPhase == 1 }
	id := f.submitJob(spec)
	f.waitForStatus(id, isReducing)
	require.NoError(t, f.jobs.CancelJob(t.Context(), f.user, id))
	_, results := f.waitForEnd(id, api.JobCancelled)
	f.waitUntil("the intermediate outputs are deleted", func() bool { return !f.hasIntermediates(id) })
	require.NoError(t, os.Remove(f.gatePath))
	retryID := f.retryJob(id, api.Limits{})
	// This record stands for a retry that has reused the file in place. No scheduler lists it.
	f.addPinUser(id, &jobpb.Record{Plan: &jobpb.Plan{Id: "sibling"}, State: jobpb.State_STATE_SUCCEEDED, CleanedUp: true})
	f.openGate()
	f.waitForStatus(retryID, isReducing)
	keys := f.listKeys(f.bucket, "parts/")
	require.Len(t, keys, 2)
	require.Contains(t, keys, strings.TrimPrefix(results[0].Files[0], f.getURL("")))
}

func TestRetriesThatPublishNeverOverlap(t *testing.T) {
	t.Parallel()
	f := newFixture(t, startCluster(t, 1))
	f.putNumbers(1)
	spec := f.newSpec(mapPhase("sleep 1000"))
	spec.Publish = f.getURL("parts/")
	cancelJob := func(id string) {
		require.NoError(t, f.jobs.CancelJob(t.Context(), f.user, id))
		f.waitForStatus(id, func(status *api.JobStatus) bool { return status.State == api.JobCancelled })
	}
	id := f.submitJob(spec)
	cancelJob(id)
	retryID, err := f.jobs.RetryJob(t.Context(), f.user, id, &api.RetryRequest{Token: "first"})
	require.NoError(t, err)
	resentID, err := f.jobs.RetryJob(t.Context(), f.user, id, &api.RetryRequest{Token: "first"})
	require.NoError(t, err)
	require.Equal(t, retryID, resentID)
	_, err = f.jobs.RetryJob(t.Context(), f.user, id, &api.RetryRequest{})
	require.ErrorContains(t, err, retryID)
	cancelJob(retryID)
	_, err = f.jobs.RetryJob(t.Context(), f.user, id, &api.RetryRequest{})
	require.NoError(t, err)
}

// removeToTombstone removes the job, and waits until its results are deleted.
func (f *fixture) removeToTombstone(id string) {
	require.NoError(f, f.jobs.RemoveJob(f.Context(), f.user, id))
	f.waitUntil("the job is a tombstone", func() bool { return len(f.getRecord(id).Plan.Stages) == 0 })
}

func TestReuseDeletesTheReplacedFilesOfARemovedJob(t *testing.T) {
	t.Parallel()
	f := newFixture(t, startCluster(t, 1))
	spec := f.newPublishingSpec(mapPhase(`read names; for name in $names; do echo 1 >"$MOBULA_OUTPUT_DIR/$name"; done`))
	allInputs := spec.Inputs
	runJob := func(spec api.JobSpec, inputs map[string]string) string {
		f.putObjects(inputs)
		spec.Overwrite, spec.Inputs = true, nil
		for key := range inputs {
			spec.Inputs = append(spec.Inputs, f.getURL(key))
		}
		status, _ := f.runToEnd(spec, api.JobSucceeded)
		return status.ID
	}
	spec.Output = spec.Publish + "stdout/"
	firstID := runJob(spec, map[string]string{"in/a": "old edited\n", "in/b": "b\n", "in/absent": "absent\n"})
	sameMapsID := runJob(spec, map[string]string{"in/a": "unrelated\n"})
	otherStepID := runJob(f.newPublishingSpec(mapPhase(`: >"$MOBULA_OUTPUT_DIR/stats"`)), map[string]string{"in/a": "\n"})
	spec.Reuse = firstID
	nestedSpec := spec
	nestedSpec.Publish += "nested/"
	nestedID := runJob(nestedSpec, map[string]string{"in/a": "a\n"})
	// This job leaves in/a out, so only removed jobs have results with its files.
	spec.Reuse = runJob(spec, map[string]string{"in/b": "b\n"})
	for _, id := range []string{firstID, sameMapsID, otherStepID, nestedID} {
		f.removeToTombstone(id)
	}
	stdoutKeys := f.listKeys(f.bucket, "published/stdout/")
	require.NotEmpty(t, stdoutKeys)
	require.NoError(t, f.objects.DeleteObject(t.Context(), f.bucket, "in/absent", nil))
	f.putObjects(map[string]string{"in/a": "new\n", "published/edited": "1\n"})
	spec.Inputs, spec.Overwrite, spec.Output = allInputs, true, f.getURL("stdout/")
	f.requireStaleFiles(spec, "absent", "unrelated")
	require.Equal(t, stdoutKeys, f.listKeys(f.bucket, "published/stdout/"))
	require.Regexp(t, `^absent b edited nested/a new stats( stdout/\S+)+ unrelated$`, f.listPublishedNames())
}

func TestReuseNamesTheFilesOfAReducerThatMayHaveHadMoreInputs(t *testing.T) {
	t.Parallel()
	running := startCluster(t, 1)
	const writeNames = `for name in $(cat); do echo 1 >"$MOBULA_OUTPUT_DIR/$name"; done`
	expectedNames := map[string]string{"": "a1 a2 b1 second", "in/(.)": "a1 a2 b1 seconda secondb"}
	for pattern, staleNames := range map[string][]string{"": {"a1", "b1"}, "in/(.)": {"a1"}} {
		f := newFixture(t, running)
		spec := f.newPublishingSpec(mapPhase("cat"), api.Phase{Type: api.Reduce, Command: writeNames, GroupByKey: pattern})
		runAgain := func() string {
			status, _ := f.runToEnd(spec, api.JobSucceeded)
			spec.Reuse, spec.Overwrite = status.ID, true
			return status.ID
		}
		f.putObjects(map[string]string{"in/a": "a1\n", "in/b": "b1\n"})
		removedIDs := []string{runAgain()}
		spec.Phases[1].Command = `cat >"$MOBULA_OUTPUT_DIR/second$MOBULA_GROUP"`
		removedIDs = append(removedIDs, runAgain())
		spec.Phases[1].Command = "cat"
		runAgain()
		f.putObjects(map[string]string{"in/a": "a2\n"})
		spec.Phases[1].Command, spec.Inputs = writeNames, []string{f.getURL("in/a")}
		f.requireStaleFiles(spec, staleNames...)
		for _, id := range removedIDs {
			f.removeToTombstone(id)
		}
		f.requireStaleFiles(spec, staleNames...)
		require.Equal(t, expectedNames[pattern], f.listPublishedNames())
	}
}

func TestRetryDeletesTheReplacedFilesOfARemovedRetry(t *testing.T) {
	t.Parallel()
	f := newFixture(t, startCluster(t, 1))
	f.putNumbers(1)
	// The cancellation deletes the stored output, so every retry runs the map again.
	spec := f.newPublishingSpec(mapPhase(`mktemp "$MOBULA_OUTPUT_DIR/XXXXXXXX"; seq 200`), reducePhase("sleep 1000", 1))
	cancelInReduce := func(id string) string {
		f.waitForStatus(id, func(status *api.JobStatus) bool { return status.CurrentPhase == 1 })
		require.NoError(t, f.jobs.CancelJob(t.Context(), f.user, id))
		_, results := f.waitForEnd(id, api.JobCancelled)
		require.Equal(t, results[0].Files, []string{f.getURL("published/" + f.listPublishedNames())})
		f.waitUntil("the intermediate outputs are deleted", func() bool { return !f.hasIntermediates(id) })
		return id
	}
	firstID := cancelInReduce(f.submitJob(spec))
	f.removeToTombstone(cancelInReduce(f.retryJob(firstID, api.Limits{})))
	cancelInReduce(f.retryJob(firstID, api.Limits{}))
}

func TestReuseNamesTheReplacedFilesOfAJobThatVersion3HasRemoved(t *testing.T) {
	t.Parallel()
	f := newFixture(t, startCluster(t, 1))
	spec := f.newPublishingSpec(mapPhase(`read name; echo 1 >"$MOBULA_OUTPUT_DIR/$name"`))
	spec.Output = spec.Publish + "stdout/"
	f.putObjects(map[string]string{"in/a": "old\n", "in/b": "b\n"})
	first, _ := f.runToEnd(spec, api.JobSucceeded)
	allInputs := spec.Inputs
	spec.Reuse, spec.Overwrite, spec.Inputs = first.ID, true, []string{f.getURL("in/b")}
	second, _ := f.runToEnd(spec, api.JobSucceeded)
	f.removeToTombstone(first.ID)
	f.updateRecord(first.ID, func(record *jobpb.Record) { record.Plan = &jobpb.Plan{Id: first.ID} })
	f.putObjects(map[string]string{"in/a": "new\n"})
	spec.Reuse, spec.Inputs = second.ID, allInputs
	failed := f.runToError(spec)
	require.Contains(t, failed.Error, ": "+f.getURL("published/old")+";")
	require.Contains(t, f.listPublishedNames(), "b new old ")
	require.NoError(t, f.objects.DeleteObject(t.Context(), f.bucket, "published/old", nil))
	spec.Reuse = failed.ID
	f.runToEnd(spec, api.JobSucceeded)
}
