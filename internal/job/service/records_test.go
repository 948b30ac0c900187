package service_test

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/internal/checksum"
	"github.com/mobula-store/mobula/internal/cluster"
	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
	"github.com/mobula-store/mobula/internal/job"
	"github.com/mobula-store/mobula/internal/job/jobpb"
	"github.com/mobula-store/mobula/internal/job/service"
	"github.com/mobula-store/mobula/internal/node"
	"github.com/mobula-store/mobula/internal/node/nodetest"
	"github.com/mobula-store/mobula/internal/object"
	"github.com/mobula-store/mobula/internal/rpc"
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
	statuses := f.listJobs(api.JobQuery{}).Jobs
	require.Len(t, statuses, 3)
	for _, status := range statuses {
		require.Equal(t, status.ID == intact.ID, status.State == api.JobSucceeded)
	}
}

func TestJobFailsOnceItsPublishedFilesAreLost(t *testing.T) {
	t.Parallel()
	f := newFixture(t, startCluster(t, 1))
	f.putNumbers(2)
	status, _ := f.runToEnd(f.newSpec(mapPhase(`cd "$MOBULA_OUTPUT_DIR"; touch $(seq 10)`)), api.JobSucceeded)
	// A restore would change the shards' sum instead. Here one file stands in for another, so their numbers agree.
	_, err := job.UpdateRecord(t.Context(), f.objects.Metadata, f.getRecord(status.ID), func(record *jobpb.Record) error {
		require.NotZero(t, record.PublicationSum)
		record.PublicationSum += checksum.Compute([]byte("lost")) - checksum.Compute([]byte("stale"))
		return nil
	})
	require.NoError(t, err)
	status, err = f.jobs.GetStatus(t.Context(), f.user, status.ID, 0)
	require.NoError(t, err)
	require.Equal(t, api.JobFailed, status.State)
	require.Contains(t, status.Error, "has undone some of the job's files")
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

func TestFilesThatBecomeVisibleAreNoIntermediates(t *testing.T) {
	t.Parallel()
	f := newFixture(t, startCluster(t, 1))
	f.putNumbers(1)
	f.setQuota(&clusterpb.Quota{StorageBytes: new(int64(1 << 20))})
	id := f.submitJob(f.newPublishingSpec(mapPhase("sleep 1000"), reducePhase("cat", 1)))
	f.stageFile(f.getRecord(id).Plan, "file", strings.Repeat("a", 17<<20))
	require.Equal(t, "000\n", f.runJob(f.newSpec(mapPhase("cat"), reducePhase("cat", 1))))

	listStagedFiles := func() []string {
		require.NoError(t, service.SweepIntermediates(t.Context(), f.objects.Metadata, time.Now(), func(string) bool { return true }))
		return f.listKeys(cluster.NewIntermediateBucket(cluster.IntermediateBucketID), id)
	}
	require.Len(t, listStagedFiles(), 1)
	require.NoError(t, f.jobs.CancelJob(t.Context(), f.user, id))
	f.waitForEnd(id, api.JobCancelled)
	require.Empty(t, listStagedFiles())
}

func TestResultsAreNotResumedAfterAListingWithGaps(t *testing.T) {
	t.Parallel()
	f := newGatedFixture(t)
	f.putNumbers(2)
	spec := f.newSpec(mapPhase("if grep -q 000; then " + f.gateCommand + "; fi"))
	listedID, otherID := f.submitJob(spec), f.submitJob(spec)
	f.waitForStatus(listedID, func(status *api.JobStatus) bool { return status.SucceededCount == 1 })
	requestResults := func(id, query string) (statusCode int) {
		request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, f.cluster.EastURL+api.PathPrefix+"jobs/"+id+"/results?"+query, nil)
		require.NoError(t, err)
		request.Header.Set(api.AddressingHeader, api.PathStyle)
		request.Header.Set("X-Amz-Content-Sha256", "UNSIGNED-PAYLOAD")
		credentials := aws.Credentials{AccessKeyID: f.cluster.AccessKey, SecretAccessKey: f.cluster.SecretKey}
		require.NoError(t, v4.NewSigner().SignHTTP(t.Context(), credentials, request, "UNSIGNED-PAYLOAD", "s3", "any", time.Now()))
		response, err := http.DefaultClient.Do(request)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		return response.StatusCode
	}
	require.Equal(t, http.StatusOK, requestResults(listedID, ""))
	require.Equal(t, http.StatusConflict, requestResults(otherID, "skip=1"))
	require.Equal(t, http.StatusOK, requestResults(otherID, "skip=1&allow_shift=true"))
	f.openGate()
	f.waitForEnd(listedID, api.JobSucceeded)
	f.waitForEnd(otherID, api.JobSucceeded)
	require.Equal(t, http.StatusConflict, requestResults(listedID, "skip=1"), "it would repeat in/001 and omit in/000")
	require.Equal(t, http.StatusOK, requestResults(listedID, "skip=0"))
	require.Equal(t, http.StatusOK, requestResults(otherID, "skip=1"))
}

func TestFullClusterFailsATaskAsOutOfSpace(t *testing.T) {
	t.Parallel()
	f := newFixture(t, nodetest.New(t, nodetest.Options{Jobs: true, StorageNodesPerSite: 1, Configure: func(config *node.Config) { config.StorageCapacityBytes = 2 << 20 }}))
	f.putNumbers(1)
	_, results := f.runToEnd(f.newSpec(mapPhase("head -c 16M /dev/zero"), reducePhase("wc -c", 1)), api.JobFailed)
	require.Equal(t, api.OutOfSpace, results[0].Error.Code, results[0].Error.Message)
}

func TestKnownBugIntermediatesWithoutAQuotaFillTheDisks(t *testing.T) {
	t.Parallel()
	f := newFixture(t, nodetest.New(t, nodetest.Options{Jobs: true, StorageNodesPerSite: 1, Configure: func(config *node.Config) { config.StorageCapacityBytes = 32 << 20 }}))
	f.putNumbers(1)
	f.runToEnd(f.newSpec(mapPhase("head -c 6M /dev/zero"), reducePhase("wc -c", 1)), api.JobSucceeded)
	content := make([]byte, 28<<20)
	var err error
	f.waitUntil("the write succeeds or finds no space", func() bool {
		writer := f.objects.NewWriter(t.Context(), f.bucket, "object", object.WriteOptions{SizeHint: int64(len(content))})
		defer writer.Close()
		if _, err = writer.Write(content); err == nil {
			_, err = writer.CommitObject(nil, nil)
		}
		return err == nil || rpc.GetCode(err) == rpc.NoSpace
	})
	testenv.ExpectBug(t, "K29", err)
}
