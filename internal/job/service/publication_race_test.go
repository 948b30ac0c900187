package service_test

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/internal/cluster"
	"github.com/mobula-store/mobula/internal/format"
	"github.com/mobula-store/mobula/internal/job"
	"github.com/mobula-store/mobula/internal/job/jobpb"
	"github.com/mobula-store/mobula/internal/job/publish"
	"github.com/mobula-store/mobula/internal/testenv"
)

var pairRowKey = []byte("bucket\x00key")

// reservePair stages and reserves the files "bam" and "index" of a new running job. Each holds the job's ID.
func (f *fixture) reservePair(id string, overwrites bool, retry func(request func() error) error) (_ *publish.Publication, resultBody []byte) {
	plan := &jobpb.Plan{Id: id, PublishBucket: f.bucket, Overwrites: overwrites, Stages: []*jobpb.Stage{{Commands: []string{"true"}}}}
	// No scheduler lists a record that is cleaned up.
	record := &jobpb.Record{Plan: plan, Epoch: 1, State: jobpb.State_STATE_RUNNING, CleanedUp: true}
	require.NoError(f, job.PutRecord(f.Context(), f.objects.Metadata, record))
	result := &jobpb.Result{FormatVersion: format.Current}
	for _, name := range []string{"bam", "index"} {
		file, err := publish.StageFile(f.Context(), f.objects, plan, 0, name, strings.NewReader(id), int64(len(id)))
		require.NoError(f, err)
		result.Files = append(result.Files, file)
	}
	body, err := result.MarshalVT()
	require.NoError(f, err)
	publication, err := publish.NewPublisher(f.objects, record, retry).NewPublication(0, pairRowKey, body)
	require.NoError(f, err)
	failure, err := publication.Reserve(f.Context())
	require.NoError(f, err)
	require.Nil(f, failure)
	return publication, body
}

func (f *fixture) publishAsSuccessor(id string, resultBody []byte) (failure string) {
	publication, err := publish.NewPublisher(f.objects, f.getRecord(id), sendOnce).NewPublication(0, pairRowKey, resultBody)
	require.NoError(f, err)
	require.NoError(f, publication.Publish(f.Context()))
	return publication.GetFailure()
}

func sendOnce(request func() error) error { return request() }

func TestOverwritingJobsNeverInterleaveTheirFiles(t *testing.T) {
	t.Parallel()
	f := newFixture(t, startCluster(t, 1))
	second, _ := f.reservePair("second", true, sendOnce)
	var mutex sync.Mutex
	var hasInterleaved bool
	// The first job's requests run one by one, and the second job tries to publish between its two files.
	first, _ := f.reservePair("first", true, func(request func() error) error {
		mutex.Lock()
		defer mutex.Unlock()
		if !hasInterleaved && len(f.listKeys(f.bucket, "")) == 1 {
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			defer cancel()
			_, hasInterleaved = second.Publish(ctx), true
		}
		return request()
	})
	readPair := func() []string { return []string{f.readObject(f.getURL("bam")), f.readObject(f.getURL("index"))} }
	require.NoError(t, first.Publish(t.Context()))
	require.True(t, hasInterleaved)
	require.Equal(t, []string{"first", "first"}, readPair())
	require.NoError(t, second.Publish(t.Context()))
	require.Equal(t, []string{"second", "second"}, readPair())
}

func TestRacingWriteWithdrawsTheOtherFiles(t *testing.T) {
	t.Parallel()
	f := newFixture(t, startCluster(t, 1))
	publication, body := f.reservePair("job", false, sendOnce)
	f.putObjects(map[string]string{"index": "client"})
	require.NoError(t, publication.Publish(t.Context()))
	require.Contains(t, publication.GetFailure(), "another client wrote the key")
	require.Equal(t, []string{"index"}, f.listKeys(f.bucket, ""))
	require.Equal(t, "client", f.readObject(f.getURL("index")))

	// A successor finds the key free, and a client's object with the bytes of the withdrawn file.
	require.NoError(t, f.objects.DeleteObject(t.Context(), f.bucket, "index", nil))
	f.putObjects(map[string]string{"bam": "job"})
	require.Contains(t, f.publishAsSuccessor("job", body), "another client wrote the key")
	require.Equal(t, []string{"bam"}, f.listKeys(f.bucket, ""))
}

func TestTaskWhoseFilesWereWithdrawnCountsAsFailed(t *testing.T) {
	t.Parallel()
	f := newFixture(t, startCluster(t, 1))
	f.putNumbers(2)
	status, _ := f.runToEnd(f.newSpec(mapPhase("cat")), api.JobSucceeded)
	// The race is staged for the row of that job's first input.
	_, body := f.reservePair("job", false, sendOnce)
	publication, err := publish.NewPublisher(f.objects, f.getRecord("job"), sendOnce).NewPublication(0, []byte(f.bucket.Name+"\x00in/000"), body)
	require.NoError(t, err)
	f.putObjects(map[string]string{"index": "client"})
	require.NoError(t, publication.Publish(t.Context()))
	_, err = job.UpdateRecord(t.Context(), f.objects.Metadata, f.getRecord(status.ID), func(record *jobpb.Record) error {
		record.State = jobpb.State_STATE_FAILED
		publication.MarkWithdrawnTasks(record)
		return nil
	})
	require.NoError(t, err)
	status, results := f.waitForEnd(status.ID, api.JobFailed)
	require.EqualValues(t, 1, status.FailedCount)
	require.Equal(t, api.OutputConflict, results[0].Error.Code)
}

func TestWithdrawnTaskFeedsNoReducerAndNoOutput(t *testing.T) {
	t.Parallel()
	for _, reducePhases := range [][]api.Phase{nil, {reducePhase("cat", 1)}} {
		f := newGatedFixture(t)
		f.putObjects(map[string]string{"in/a": "first\n" + strings.Repeat("row\n", 1000), "in/b": "other\n"})
		f.cordonWest()
		command := `case $(cat) in first*) echo withdrawn | tee "$MOBULA_OUTPUT_DIR/bam";; other) echo kept;; *) ` + f.gateCommand + ";; esac"
		spec := f.newPublishingSpec(append([]api.Phase{mapPhase(command)}, reducePhases...)...)
		spec.SplitBytes, spec.RecordLines, spec.Overwrite = 3<<10, 1, true
		id := f.submitJob(spec)
		// The first piece's file is staged while the second piece waits. Other bytes there are the marker that a racing write leaves.
		var stagedKeys []string
		f.waitUntil("the file is staged", func() bool {
			stagedKeys = f.listKeys(cluster.NewIntermediateBucket(cluster.IntermediateBucketID), id+"/0/files/")
			return len(stagedKeys) > 0
		})
		marker, err := publish.StageFile(t.Context(), f.objects, f.getRecord(id).Plan, 0, "marker", strings.NewReader("1"), 1)
		require.NoError(t, err)
		f.copyIntermediate(id+"/0/files/"+marker.StagedId, stagedKeys[0])
		f.openGate()
		status := f.waitForStatus(id, func(status *api.JobStatus) bool { return status.State != api.JobRunning })
		require.Contains(t, status.Error, "withdrawn")
		require.EqualValues(t, 1, status.FailedCount)
		require.EqualValues(t, len(reducePhases), status.FailedReducerCount)
		if reducePhases == nil {
			require.Equal(t, "kept\n", f.readOutputs(id))
		}
	}
}

func TestKnownBugFilesAppearOneByOne(t *testing.T) {
	t.Parallel()
	f := newFixture(t, startCluster(t, 1))
	var mutex sync.Mutex
	var violation error
	publication, _ := f.reservePair("job", false, func(request func() error) error {
		mutex.Lock()
		defer mutex.Unlock()
		if keys := f.listKeys(f.bucket, ""); len(keys) == 1 {
			violation = fmt.Errorf("a listing has only %q of the task's two files", keys)
		}
		return request()
	})
	require.NoError(t, publication.Publish(t.Context()))
	testenv.ExpectBug(t, "K18", violation)
}
