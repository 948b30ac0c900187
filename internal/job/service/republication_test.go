package service_test

import (
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/internal/cluster"
	"github.com/mobula-store/mobula/internal/format"
	"github.com/mobula-store/mobula/internal/job/jobpb"
	"github.com/mobula-store/mobula/internal/job/publish"
	"github.com/mobula-store/mobula/internal/metadata"
	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
	"github.com/mobula-store/mobula/internal/object"
)

func (f *fixture) copyIntermediate(sourceKey, key string) {
	bucket := cluster.NewIntermediateBucket(cluster.IntermediateBucketID)
	_, err := f.objects.CopyObject(f.Context(), object.CopyRequest{
		SourceBucket: bucket, SourceKey: sourceKey, Bucket: bucket, Key: key,
		Prepare: func(*metadatapb.Object) (*metadatapb.Attributes, error) { return nil, nil },
	})
	require.NoError(f, err)
}

// A scheduler that dies after a file's copy leaves the staged object, which the test puts back.
func TestSuccessorNeverPublishesAFileTwice(t *testing.T) {
	t.Parallel()
	running := startCluster(t, 1)
	for _, overwrites := range []bool{false, true} {
		for _, change := range []string{"put", "delete", "delete after job rm"} {
			f := newFixture(t, running)
			plan := &jobpb.Plan{Id: f.bucket.Name, PublishBucket: f.bucket, Overwrites: overwrites, Stages: []*jobpb.Stage{{Commands: []string{"true"}}}}
			file, err := publish.StageFile(t.Context(), f.objects, plan, 0, "file", strings.NewReader("content"), int64(len("content")))
			require.NoError(t, err)
			body, err := (&jobpb.Result{FormatVersion: format.Current, Files: []*jobpb.OutputFile{file}}).MarshalVT()
			require.NoError(t, err)
			publishFile := func(epoch uint64) (failure string) {
				require.NoError(t, f.objects.Metadata.FenceJob(t.Context(), plan.Id, epoch))
				publisher := publish.NewPublisher(f.objects, &jobpb.Record{Plan: plan, Epoch: epoch}, func(request func() error) error { return request() })
				publication, err := publisher.NewPublication(0, []byte("bucket\x00key"), body)
				require.NoError(t, err)
				require.NoError(t, publication.Publish(t.Context()))
				return publisher.GetFailure()
			}
			stagedKey := plan.Id + "/0/files/" + file.StagedId
			f.copyIntermediate(stagedKey, "saved")
			require.Empty(t, publishFile(1))
			require.Equal(t, "content", f.readObject(f.getURL("file")))
			f.copyIntermediate("saved", stagedKey)

			if change == "put" {
				f.putObjects(map[string]string{"file": "edited"})
				require.Empty(t, publishFile(2))
				require.Equal(t, "edited", f.readObject(f.getURL("file")))
				continue
			}
			require.NoError(t, f.objects.DeleteObject(t.Context(), f.bucket, "file", nil))
			if change == "delete" {
				require.Empty(t, publishFile(2))
			} else {
				require.NoError(t, f.objects.Metadata.DeleteResults(t.Context(), plan.Id))
				require.Contains(t, publishFile(2), metadata.ErrJobClosed.Error())
			}
			require.Empty(t, f.listKeys(f.bucket, ""), "%s, overwrites %t", change, overwrites)
		}
	}
}

func TestSuccessorDoesNotRepeatAPublicationOfVersion2(t *testing.T) {
	t.Parallel()
	f := newFixture(t, startCluster(t, 1))
	_, body := f.reservePair("job", true, sendOnce)
	var result jobpb.Result
	require.NoError(t, result.UnmarshalVT(body))
	result.FormatVersion = format.Version2
	body, err := result.MarshalVT()
	require.NoError(t, err)
	// Version 2 may have published both files, and a client has replaced one and deleted the other.
	f.putObjects(map[string]string{"index": "client"})
	require.Contains(t, f.publishAsSuccessor("job", body), "the upgrade interrupted")
	require.Equal(t, []string{"index"}, f.listKeys(f.bucket, ""))
	require.Equal(t, "client", f.readObject(f.getURL("index")))
}

func TestTaskWhoseResultWasLostKeepsItsIdenticalFiles(t *testing.T) {
	t.Parallel()
	f := newFixture(t, startCluster(t, 1))
	first, body := f.reservePair("job", false, sendOnce)
	require.NoError(t, first.Publish(t.Context()))
	for rowKey, conflicts := range map[string]bool{string(pairRowKey): false, "bucket\x00other": true} {
		repeated, err := publish.NewPublisher(f.objects, f.getRecord("job"), sendOnce).NewPublication(0, []byte(rowKey), body)
		require.NoError(t, err)
		failure, err := repeated.Reserve(t.Context())
		require.NoError(t, err)
		require.Equal(t, conflicts, failure != nil, "%v", failure)
	}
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
