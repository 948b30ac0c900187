package service_test

import (
	"bytes"
	"crypto/md5"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/internal/blob"
	"github.com/mobula-store/mobula/internal/checksum"
	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
	"github.com/mobula-store/mobula/internal/job"
	"github.com/mobula-store/mobula/internal/job/jobpb"
	"github.com/mobula-store/mobula/internal/job/service"
	"github.com/mobula-store/mobula/internal/metadata"
	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
	"github.com/mobula-store/mobula/internal/rpc"
)

func TestJobsOnAHealthyCluster(t *testing.T) {
	t.Parallel()
	running := startCluster(t, 2)
	for name, test := range map[string]func(*fixture){
		"map": testMap, "phase combinations": testPhaseCombinations, "large objects": testLargeObjects, "selectors": testSelectors,
		"snapshot": testSnapshot, "failure and retry": testFailureAndRetry, "timeout and retry": testTimeoutAndRetry,
		"partial reduce": testPartialReduce, "sidecars": testSidecars,
		"assets and init": testAssetsAndInit, "cancel": testCancel, "token": testToken, "rights": testRights, "long key": testLongKey,
		"shuffle ranges": testShuffleRanges, "expiry by snapshot": testExpiryBySnapshot, "retry rights": testRetryRights, "shell": testShell,
		"join": testJoin, "stderr": testStderrOfSuccessfulTasks,
		"changed output": testChangedOutput, "retention": testRetention, "abandoned submission": testAbandonedSubmission,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(newFixture(t, running))
		})
	}
}

func testMap(f *fixture) {
	expected := f.putNumbers(100)
	spec := f.newSpec(mapPhase("cat"))
	spec.OutputSuffix = ".txt"
	id := f.submitJob(spec)
	status, results := f.waitForEnd(id, api.JobSucceeded)
	require.EqualValues(f, 100, status.InputCount)
	require.Equal(f, expected, f.readOutputs(id))
	key := "out/" + id + "/" + f.bucket.Name + "/in/007.txt"
	require.Equal(f, &api.TaskResult{
		Input: f.getURL("in/007"), InputETag: fmt.Sprintf("%x", md5.Sum([]byte("007\n"))), Status: "succeeded", Output: f.getURL(key), Node: results[7].Node,
		Seconds: results[7].Seconds, PeakMemoryBytes: results[7].PeakMemoryBytes,
	}, results[7])
	require.Len(f, f.listKeys(f.bucket, "out/"), 100)
	output := f.getObject(key)
	inputURL, inputVersion := output.DescribeInput()
	require.Equal(f, []string{id, f.getURL("in/007"), f.getObject("in/007").FormatVersion()}, []string{output.Attributes.Provenance.JobId, inputURL, inputVersion})
	var tail bytes.Buffer
	require.NoError(f, f.jobs.WriteOutputs(f.Context(), f.user, id, "", 201, &tail))
	require.Equal(f, expected[201:], tail.String())
	record := f.getRecord(id)
	f.waitUntil("the pins are released", func() bool { return !f.isPinned(record) })
}

func testPhaseCombinations(f *fixture) {
	f.putObjects(map[string]string{"in/a": "x\t1\ny\t2\n", "in/b": "", "in/c": "x\t3\nz\t4", "in/d": "\ny\t5\n"})
	concatenation := "x\t1\ny\t2\nx\t3\nz\t4\n\ny\t5\n"
	const groupValues = `awk 'NF {values[$1] = values[$1] $2} END {for (key in values) print key, values[key]}'`
	for _, test := range []struct {
		expected string
		phases   []api.Phase
	}{
		{concatenation, []api.Phase{reducePhase("cat", 1)}},
		{concatenation, []api.Phase{mapPhase("cat"), reducePhase("cat", 1)}},
		{"x\t1\n", []api.Phase{mapPhase("cat"), reducePhase("head -1", 1)}},
		{"a 2\nb 0\nc 1\nd 1\n", []api.Phase{mapPhase("grep -v z"), mapPhase(`echo $(basename $MOBULA_INPUT) $(grep -c . $MOBULA_INPUT_FILE)`)}},
		{"x 13\ny 25\nz 4\n", []api.Phase{mapPhase("cat"), reducePhase(groupValues, 3), reducePhase("sort", 1)}},
		{"X 13\nY 25\nZ 4\n", []api.Phase{reducePhase(groupValues, 4), mapPhase("tr a-z A-Z"), reducePhase("sort", 1)}},
		{strings.Repeat("ran\n", 9), []api.Phase{mapPhase("true"), reducePhase("echo ran", 9)}},
	} {
		id := f.submitJob(f.newSpec(test.phases...))
		f.waitForEnd(id, api.JobSucceeded)
		require.Equal(f, test.expected, f.readOutputs(id), "%v", test.phases)
		f.waitUntil("the intermediate outputs are deleted", func() bool { return !f.hasIntermediates(id) })
	}
}

func testLargeObjects(f *fixture) {
	var large strings.Builder
	for index := range 400_000 {
		fmt.Fprintf(&large, "%07d\n", index)
	}
	f.putObjects(map[string]string{"in/a": "first\n", "in/b": large.String(), "in/c": "last\n"})
	expected := "first\n" + large.String() + "last\n"
	require.True(f, expected == f.runJob(f.newSpec(mapPhase("cat"), mapPhase(`cat "$MOBULA_INPUT_FILE"`))))
	require.Equal(f, fmt.Sprintf("%x  -\n", md5.Sum([]byte(expected))), f.runJob(f.newSpec(mapPhase("cat"), reducePhase("md5sum", 1))))
	require.Equal(f, "400002\n", f.runJob(f.newSpec(reducePhase("cat", 2), reducePhase("sort -u | wc -l", 1))))
	require.Equal(f, "first\n", f.runJob(f.newSpec(reducePhase("head -1", 1))))
}

func testSelectors(f *fixture) {
	f.putObjects(map[string]string{"a/1.vcf": "12", "a/b/2.vcf": "345", "a/3.txt": "6", "a/directory/": "", "odd [name]*$(id)": "7"})
	spec := api.JobSpec{
		Phases:        []api.Phase{mapPhase(`echo "$MOBULA_INPUT"`)},
		Inputs:        []string{f.getURL("a/**/*.vcf"), f.getURL("a/b/"), f.getURL("a/1.vcf"), f.getURL("missing")},
		LiteralInputs: []string{f.getURL("odd [name]*$(id)")},
	}
	description, err := f.jobs.DryRunJob(f.Context(), f.user, &spec)
	require.NoError(f, err)
	require.Equal(f, &api.DryRun{InputCount: 4, InputBytes: 6, Missing: []string{f.getURL("missing")}}, description)
	id := f.submitJob(spec)
	status, results := f.waitForEnd(id, api.JobFailed)
	require.Equal(f, api.InputNotFound, results[2].Error.Code)
	require.Equal(f, f.getURL("a/1.vcf\n")+f.getURL("a/b/2.vcf\n")+f.getURL("odd [name]*$(id)\n"), f.readOutputs(id))
	require.Equal(f, fmt.Sprintf("s3://mobula-user-%d/jobs/%s/", f.user.Id, id), status.Output)

	for expected, change := range map[string]func(*api.JobSpec){
		"a/directory/ matches no object": func(spec *api.JobSpec) { spec.Inputs = []string{f.getURL("a/"), f.getURL("a/directory/")} },
		"missing does not exist":         func(spec *api.JobSpec) { spec.Assets = []api.Asset{{URL: f.getURL("missing")}} },
		"fit on no node":                 func(spec *api.JobSpec) { spec.Limits.CPU = 3 },
		"bucket absent does not exist":   func(spec *api.JobSpec) { spec.Output = "s3://absent/" },
	} {
		request := &api.SubmitRequest{Spec: spec}
		change(&request.Spec)
		_, err = f.jobs.SubmitJob(f.Context(), f.user, request)
		require.ErrorContains(f, err, expected)
	}
	statuses := f.listJobs(api.JobQuery{}).Jobs
	require.Equal(f, []*api.JobStatus{status}, statuses)
}

// An input that is overwritten during a job is read at its pinned version.
func testSnapshot(f *fixture) {
	expected := f.putNumbers(30)
	spec := f.newSpec(mapPhase("cat"))
	spec.Init = "sleep 1"
	id := f.submitJob(spec)
	f.putObjects(map[string]string{"in/028": "overwritten\n", "in/new": "new\n"})
	require.NoError(f, f.objects.DeleteObject(f.Context(), f.bucket, "in/029", nil))
	f.waitForEnd(id, api.JobSucceeded)
	require.Equal(f, expected, f.readOutputs(id))
}

// The first job's disk limit fails one input; the retry has a larger one.
// A time limit would also fail the other inputs when the machine is busy, because tasks have the lowest priority.
func testFailureAndRetry(f *fixture) {
	f.putNumbers(12)
	spec := f.newSpec(mapPhase(`read n; if [ $n = 005 ]; then head -c 1M /dev/zero > scratch; sleep 3; fi; echo $n $MOBULA_JOB_ID`), reducePhase("cat", 1))
	spec.Limits.DiskBytes = 64 << 10
	id := f.submitJob(spec)
	status, results := f.waitForEnd(id, api.JobFailed)
	require.EqualValues(f, 1, status.FailedCount)
	require.Equal(f, api.DiskLimitExceeded, results[5].Error.Code)
	require.Equal(f, []any{1, 0, api.UpstreamFailed}, []any{*results[12].Phase, *results[12].Reducer, results[12].Error.Code})
	require.Empty(f, f.readOutputs(id))

	f.putObjects(map[string]string{"in/005": "overwritten\n"})
	retry := &api.RetryRequest{Token: "retry", Limits: api.Limits{DiskBytes: 8 << 20}}
	retryID, err := f.jobs.RetryJob(f.Context(), f.user, id, retry)
	require.NoError(f, err)
	record := f.getRecord(id)
	f.waitForStatus(retryID, func(status *api.JobStatus) bool { return status.SucceededCount >= 11 })
	require.NoError(f, f.jobs.RemoveJob(f.Context(), f.user, id))
	resentID, err := f.jobs.RetryJob(f.Context(), f.user, id, retry)
	require.NoError(f, err, "after the removal of the first job")
	require.Equal(f, retryID, resentID)
	f.waitForEnd(retryID, api.JobSucceeded)
	var expected strings.Builder
	for index := range 12 {
		fmt.Fprintf(&expected, "%03d %s\n", index, map[bool]string{false: id, true: retryID}[index == 5])
	}
	require.Equal(f, expected.String(), f.readOutputs(retryID))
	f.waitUntil("the shared pins are released", func() bool { return !f.isPinned(record) })
	require.False(f, f.hasIntermediates(id))
	_, err = f.jobs.GetStatus(f.Context(), f.user, id, 0)
	require.Equal(f, rpc.Absent, rpc.GetCode(err))
}

// The job has no task that must finish within the short timeout.
func testTimeoutAndRetry(f *fixture) {
	expected := f.putNumbers(1)
	spec := f.newSpec(mapPhase("sleep 2; cat"))
	spec.Limits.TimeoutSeconds = 1
	id := f.submitJob(spec)
	_, results := f.waitForEnd(id, api.JobFailed)
	require.Equal(f, api.Timeout, results[0].Error.Code)
	retryID, err := f.jobs.RetryJob(f.Context(), f.user, id, &api.RetryRequest{Limits: api.Limits{TimeoutSeconds: 60}})
	require.NoError(f, err)
	f.waitForEnd(retryID, api.JobSucceeded)
	require.Equal(f, expected, f.readOutputs(retryID))
}

func testPartialReduce(f *fixture) {
	f.putNumbers(3)
	spec := f.newSpec(mapPhase(`read n; echo $n; if [ $n = 001 ]; then echo bad sample >&2; exit 2; fi`), reducePhase("cat", 1))
	spec.AllowPartial = true
	id := f.submitJob(spec)
	_, results := f.waitForEnd(id, api.JobFailed)
	require.Equal(f, []any{api.NonZeroExit, 2, "bad sample\n"}, []any{results[1].Error.Code, results[1].Error.ExitCode, results[1].Error.Stderr})
	require.Equal(f, "000\n002\n", f.readOutputs(id))
}

// A file and its index or mate must reach the task together.
func testSidecars(f *fixture) {
	f.putObjects(map[string]string{"in/a_R1.fq": "a1 ", "in/a_R2.fq": "a2 ", "in/a_R1.fq.idx": "index\n", "in/b_R1.fq": "b1", "in/b_R1.fq.idx": ""})
	spec := f.newSpec(mapPhase(`cat - "${MOBULA_INPUT_FILE%1.fq}2.fq" "$MOBULA_INPUT_FILE.idx"`))
	spec.Sidecars = []string{"_R1.fq=_R2.fq", ".idx"}
	for _, inputs := range [][]string{{f.getURL("in/*_R1.fq")}, {f.getURL("in/a_R1.fq"), f.getURL("in/b_R1.fq")}} {
		spec.Inputs = inputs
		description, err := f.jobs.DryRunJob(f.Context(), f.user, &spec)
		require.NoError(f, err)
		require.Equal(f, []string{f.getURL("in/b_R2.fq")}, description.Missing)
		id := f.submitJob(spec)
		_, results := f.waitForEnd(id, api.JobFailed)
		require.Len(f, results, 2)
		require.Equal(f, api.InputNotFound, results[1].Error.Code)
		require.Contains(f, results[1].Error.Message, "b_R2.fq")
		require.Equal(f, "a1 a2 index\n", f.readOutputs(id))
	}
}

func testAssetsAndInit(f *fixture) {
	f.putNumbers(2)
	spec := f.newSpec(mapPhase("./run.sh"))
	spec.Assets, spec.Init = []api.Asset{{URL: f.getURL("tools/run.sh")}, {URL: f.getURL("tools/empty")}}, "echo unpacked > reference"
	for _, version := range []string{"old", "new"} {
		f.putObjects(map[string]string{"tools/run.sh": "#!/bin/sh\necho " + version + " $(cat - reference empty)\n", "tools/empty": ""})
		require.Equal(f, version+" 000 unpacked\n"+version+" 001 unpacked\n", f.runJob(spec))
	}
}

func testCancel(f *fixture) {
	f.putNumbers(50)
	spec := f.newSpec(mapPhase(`read n; if [ $n != 000 ]; then sleep 1000; fi`), reducePhase("cat", 2))
	spec.Limits.CPU = 0.01
	id := f.submitJob(spec)
	f.waitForStatus(id, func(status *api.JobStatus) bool { return status.SucceededCount == 1 && status.RunningCount > 0 })
	require.Equal(f, rpc.Conflict, rpc.GetCode(f.jobs.RemoveJob(f.Context(), f.user, id)))
	require.NoError(f, f.jobs.CancelJob(f.Context(), f.user, id))
	_, results := f.waitForEnd(id, api.JobCancelled)
	require.Len(f, results, 52)
	for _, result := range results[1:] {
		require.Equal(f, api.Cancelled, result.Error.Code)
	}
	f.waitUntil("the intermediate outputs are deleted", func() bool { return !f.hasIntermediates(id) })
}

func testToken(f *fixture) {
	expected := f.putNumbers(5)
	request := &api.SubmitRequest{Token: "token", Spec: f.newSpec(mapPhase("cat"))}
	ids := make([]string, 8)
	var group sync.WaitGroup
	for index := range ids {
		group.Go(func() {
			var err error
			ids[index], err = f.jobs.SubmitJob(f.Context(), f.user, request)
			assert.NoError(f, err)
		})
	}
	group.Wait()
	require.Len(f, slices.Compact(ids), 1)
	f.waitForEnd(ids[0], api.JobSucceeded)
	require.NoError(f, f.objects.Metadata.DeletePrefix(f.Context(), f.bucket.Id, "in/"))
	resentID, err := f.jobs.SubmitJob(f.Context(), f.user, request)
	require.NoError(f, err)
	require.Equal(f, expected, f.readOutputs(resentID))
	require.Len(f, f.listKeys(f.bucket, "out/"), 5)
	require.NoError(f, f.objects.Metadata.DeletePrefix(f.Context(), f.bucket.Id, ""))
	require.NoError(f, f.objects.DeleteBucket(f.Context(), f.bucket))
	resentID, err = f.jobs.SubmitJob(f.Context(), f.user, request)
	require.NoError(f, err, "after the deletion of the bucket")
	require.Equal(f, ids[0], resentID)
	_, err = f.jobs.SubmitJob(f.Context(), f.user, &api.SubmitRequest{Token: "other", Spec: request.Spec})
	require.Equal(f, rpc.Absent, rpc.GetCode(err))
	_, err = f.jobs.SubmitJob(f.Context(), f.user, &api.SubmitRequest{Token: request.Token, Spec: f.newSpec(mapPhase("wc"))})
	require.ErrorContains(f, err, "with another request")
	require.NoError(f, f.jobs.RemoveJob(f.Context(), f.user, resentID))
	f.waitUntil("the record is a tombstone", func() bool { return f.getRecord(resentID).CleanedUp })
	_, err = f.jobs.SubmitJob(f.Context(), f.user, request)
	require.ErrorContains(f, err, "has been removed")
}

func testRights(f *fixture) {
	other := newFixture(f.T, f.cluster)
	f.putNumbers(1)
	other.putNumbers(1)
	for _, change := range []func(*api.JobSpec){
		func(spec *api.JobSpec) { spec.Inputs = []string{other.getURL("in/")} },
		func(spec *api.JobSpec) { spec.LiteralInputs = []string{other.getURL("in/000")} },
		func(spec *api.JobSpec) { spec.Assets = []api.Asset{{URL: other.getURL("in/000")}} },
		func(spec *api.JobSpec) { spec.Output = other.getURL("out/") },
	} {
		request := &api.SubmitRequest{Spec: f.newSpec(mapPhase("cat"))}
		change(&request.Spec)
		_, err := f.jobs.SubmitJob(f.Context(), f.user, request)
		require.Equal(f, rpc.Denied, rpc.GetCode(err))
	}
	id := f.submitJob(f.newSpec(mapPhase("cat")))
	f.waitForEnd(id, api.JobSucceeded)
	require.Equal(f, rpc.Absent, rpc.GetCode(f.jobs.WriteOutputs(f.Context(), other.user, id, "", 0, io.Discard)))
	require.Equal(f, rpc.Absent, rpc.GetCode(f.jobs.RemoveJob(f.Context(), other.user, id)))
}

func testLongKey(f *fixture) {
	f.putObjects(map[string]string{"in/" + strings.Repeat("k", 1021): "long\n", "in/short": "short\n"})
	_, results := f.waitForEnd(f.submitJob(f.newSpec(mapPhase("cat"))), api.JobFailed)
	require.Equal(f, api.OutputKeyTooLong, results[0].Error.Code)
	require.Nil(f, results[1].Error)
	require.Equal(f, "long\nshort\n", f.runJob(f.newSpec(mapPhase("cat"), reducePhase("cat", 1))))
}

func testChangedOutput(f *fixture) {
	f.putNumbers(3)
	spec := f.newSpec(mapPhase("cat; echo $MOBULA_JOB_ID"))
	spec.LiteralInputs = []string{f.getURL("missing")}
	id := f.submitJob(spec)
	f.waitForEnd(id, api.JobFailed)
	f.putObjects(map[string]string{"out/" + id + "/" + f.bucket.Name + "/in/001": "overwritten\n"})
	require.ErrorContains(f, f.jobs.WriteOutputs(f.Context(), f.user, id, "", 0, io.Discard), "in/001 was overwritten or deleted")
	retryID, err := f.jobs.RetryJob(f.Context(), f.user, id, &api.RetryRequest{})
	require.NoError(f, err)
	f.waitForEnd(retryID, api.JobFailed)
	require.Equal(f, "000\n"+id+"\n001\n"+retryID+"\n002\n"+id+"\n", f.readOutputs(retryID))
}

func testRetention(f *fixture) {
	f.putNumbers(2)
	id := f.submitJob(f.newSpec(mapPhase(storedOutput), reducePhase("false", 1)))
	f.waitForEnd(id, api.JobFailed)
	require.NoError(f, service.CleanUp(f.Context(), f.objects.Metadata, f.getRecord(id), time.Now().Add(6*24*time.Hour)))
	require.True(f, f.isPinned(f.getRecord(id)) && f.hasIntermediates(id))
	require.NoError(f, service.CleanUp(f.Context(), f.objects.Metadata, f.getRecord(id), time.Now().Add(8*24*time.Hour)))
	require.False(f, f.isPinned(f.getRecord(id)) || f.hasIntermediates(id))
	_, err := f.jobs.RetryJob(f.Context(), f.user, id, &api.RetryRequest{})
	require.ErrorContains(f, err, "no longer pinned")
	f.waitForEnd(id, api.JobFailed)
}

// The first pin is what a gateway leaves if it dies before it starts the job, and the second what a duplicate request leaves.
func testAbandonedSubmission(f *fixture) {
	records := f.objects.Metadata
	f.putNumbers(1)
	id := f.submitJob(f.newSpec(mapPhase("false")))
	f.waitForEnd(id, api.JobFailed)
	for _, snapshotID := range []string{"abandoned.1", id + ".duplicate"} {
		selectors := []*metadatapb.Selector{{Bucket: metadatapb.NewBucketRef(f.bucket)}}
		snapshot, err := records.PinSnapshot(f.Context(), metadata.SnapshotRequest{ID: snapshotID, Selectors: selectors})
		require.NoError(f, err)
		abandoned := &jobpb.Record{Plan: &jobpb.Plan{SnapshotId: snapshot.ID, SnapshotIndexes: snapshot.Indexes, Stages: []*jobpb.Stage{{}, {}}}}
		isSelected := func(candidate string) bool { return candidate == snapshotID || strings.HasPrefix(candidate, id) }
		for hourCount := range time.Duration(2) {
			require.True(f, f.isPinned(abandoned))
			require.NoError(f, service.ReleaseAbandonedSnapshots(f.Context(), records, time.Now().Add(hourCount*time.Hour), isSelected))
		}
		require.False(f, f.isPinned(abandoned))
	}
	require.True(f, f.isPinned(f.getRecord(id)))
	late := &jobpb.Record{Plan: &jobpb.Plan{Id: "abandoned"}, State: jobpb.State_STATE_RUNNING}
	require.ErrorIs(f, job.PutRecord(f.Context(), records, late), metadata.ErrJobRevision)
}

func testExpiryBySnapshot(f *fixture) {
	f.putNumbers(2)
	id := f.submitJob(f.newSpec(mapPhase(storedOutput), reducePhase("false", 1)))
	f.waitForEnd(id, api.JobFailed)
	retryID, err := f.jobs.RetryJob(f.Context(), f.user, id, &api.RetryRequest{})
	require.NoError(f, err)
	f.waitForEnd(retryID, api.JobFailed)
	active, err := job.ListRecords(f.Context(), f.objects.Metadata, f.user.Id, true)
	require.NoError(f, err)
	require.Empty(f, active)
	for _, dayCount := range []time.Duration{6, 8} {
		require.True(f, f.isPinned(f.getRecord(id)) && f.hasIntermediates(id) && f.hasIntermediates(retryID))
		require.NoError(f, service.ReleaseAbandonedSnapshots(f.Context(), f.objects.Metadata, time.Now().Add(dayCount*24*time.Hour),
			func(snapshotID string) bool { return strings.HasPrefix(snapshotID, id) }))
	}
	require.False(f, f.isPinned(f.getRecord(id)) || f.hasIntermediates(id) || f.hasIntermediates(retryID))
}

// The user reads another's bucket as an administrator, and retries without that status.
func testRetryRights(f *fixture) {
	other := newFixture(f.T, f.cluster)
	other.putNumbers(1)
	f.putNumbers(1)
	administrator := &clusterpb.User{Id: f.user.Id, Name: f.user.Name, Administrator: true}
	for _, change := range []func(*api.JobSpec){
		func(spec *api.JobSpec) { spec.Inputs = append(spec.Inputs, other.getURL("in/")) },
		func(spec *api.JobSpec) { spec.Assets = []api.Asset{{URL: other.getURL("in/000")}} },
	} {
		request := &api.SubmitRequest{Spec: f.newSpec(mapPhase("false"))}
		change(&request.Spec)
		id, err := f.jobs.SubmitJob(f.Context(), administrator, request)
		require.NoError(f, err)
		f.waitForEnd(id, api.JobFailed)
		_, err = f.jobs.RetryJob(f.Context(), f.user, id, &api.RetryRequest{})
		require.ErrorContains(f, err, "may not read "+other.getURL("in/"))
	}
}

func testShell(f *fixture) {
	other := newFixture(f.T, f.cluster)
	f.putNumbers(1)
	spec := &api.ShellSpec{Input: f.getURL("in/000"), Command: `cat "$MOBULA_INPUT_FILE" -; exit 7`}
	_, err := f.jobs.OpenShell(f.Context(), other.user, spec)
	require.Equal(f, rpc.Denied, rpc.GetCode(err))
	shell, err := f.jobs.OpenShell(f.Context(), f.user, spec)
	require.NoError(f, err)
	_, err = f.jobs.ReadShell(f.Context(), other.user, shell.ID, 0)
	require.Equal(f, rpc.Absent, rpc.GetCode(err))

	for _, input := range []*api.ShellInput{{Data: []byte("ab")}, {Data: []byte("ab")}, {Offset: 1, Data: []byte("bc"), EndsInput: true}} {
		_, err = f.jobs.WriteShell(f.Context(), f.user, shell.ID, input)
		require.NoError(f, err)
	}
	var stdout []byte
	output := &api.ShellOutput{}
	for !output.HasEnded {
		// The first reply counts as lost.
		_, err = f.jobs.ReadShell(f.Context(), f.user, shell.ID, output.Offset)
		require.NoError(f, err)
		output, err = f.jobs.ReadShell(f.Context(), f.user, shell.ID, output.Offset)
		require.NoError(f, err)
		stdout = append(stdout, output.Stdout...)
	}
	require.Equal(f, "000\nabc", string(stdout))
	require.Equal(f, 7, output.Error.ExitCode)
	require.NoError(f, f.jobs.CloseShell(f.Context(), f.user, shell.ID))
	_, err = f.jobs.ReadShell(f.Context(), f.user, shell.ID, output.Offset)
	require.Equal(f, rpc.Absent, rpc.GetCode(err))
}

func testShuffleRanges(f *fixture) {
	f.putNumbers(3)
	require.Equal(f, "3 50000\n", f.runJob(f.newSpec(mapPhase("seq 50000"), reducePhase("sort | uniq -c", 4), reducePhase("awk '{n[$1]++} END {for (k in n) print k, n[k]}'", 1))))

	// A checksum that does not match gives the verified bytes all the same.
	stored := f.getObject("in/001").Blob.Copies[0]
	for _, sum := range []uint32{checksum.ComputeBlock([]byte("01")), 1} {
		results, err := f.objects.Blobs.ReadRanges(f.Context(), rpc.NodeID(stored.Node), []blob.Range{{ID: stored.Id, Offset: 1, Length: 2, Checksum: sum}})
		require.NoError(f, err)
		require.Equal(f, "01", string(results[0].Data))
	}
}
