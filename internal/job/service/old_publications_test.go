package service_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/internal/format"
	"github.com/mobula-store/mobula/internal/job"
	"github.com/mobula-store/mobula/internal/job/jobpb"
	jobplan "github.com/mobula-store/mobula/internal/job/plan"
	"github.com/mobula-store/mobula/internal/job/publish"
	jobresult "github.com/mobula-store/mobula/internal/job/result"
	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
	"github.com/mobula-store/mobula/internal/object"
)

// stageOldPair returns a result that a release has committed, as a scheduler finds it after the upgrade.
func (f *fixture) stageOldPair(formatVersion uint32, overwrites bool) *stagedPair {
	pair := f.stagePair("job", overwrites)
	pair.result.FormatVersion = formatVersion
	return pair.startSuccessor()
}

func (p *stagedPair) getStagedKey(index int) string {
	return p.record.Plan.Id + "/0/files/" + p.result.Files[index].StagedId
}

func (f *fixture) copyIntermediate(sourceKey, key string) {
	_, err := f.objects.CopyObject(f.Context(), object.CopyRequest{
		SourceBucket: jobplan.SharedBucket, SourceKey: sourceKey, Bucket: jobplan.SharedBucket, Key: key,
		Prepare: func(*metadatapb.Object) (*metadatapb.Attributes, error) { return nil, nil },
	})
	require.NoError(f, err)
}

func (f *fixture) updateRecord(id string, change func(*jobpb.Record)) {
	_, err := job.UpdateRecord(f.Context(), f.objects.Metadata, f.getRecord(id), func(record *jobpb.Record) error {
		change(record)
		return nil
	})
	require.NoError(f, err)
}

func TestPublicationsOfEarlierVersions(t *testing.T) {
	t.Parallel()
	running := startCluster(t, 1)
	for name, test := range map[string]func(*fixture){
		"version 3 is copied once":              func(f *fixture) { testOldFileIsCopiedOnce(f, false) },
		"version 3 is copied once, overwriting": func(f *fixture) { testOldFileIsCopiedOnce(f, true) },
		"version 3 keeps a client's object":     testOldFileKeepsAClientsObject,
		"version 3 had withdrawn the files":     testOldWithdrawalIsReported,
		"version 3 was cancelled":               testCancelledOldJobWritesNothing,
		"version 2 is not repeated":             testVersion2IsNotRepeated,
		"an ended job lists withdrawn tasks":    testWithdrawnTaskCountsAsFailed,
	} {
		t.Run(name, func(t *testing.T) { test(newFixture(t, running)) })
	}
}

// A scheduler that died after a file's copy has left the staged object, which the test puts back.
func testOldFileIsCopiedOnce(f *fixture, overwrites bool) {
	pair := f.stageOldPair(format.Version3, overwrites)
	for index, name := range pairNames {
		f.copyIntermediate(pair.getStagedKey(index), name)
	}
	require.NoError(f, pair.linkFiles())
	f.requirePair("job")
	for index, name := range pairNames {
		f.copyIntermediate(name, pair.getStagedKey(index))
	}
	f.putObjects(map[string]string{"bam": "edited"})
	require.NoError(f, f.objects.DeleteObject(f.Context(), f.bucket, "bam.index", nil))

	successor := pair.startSuccessor()
	require.NoError(f, successor.linkFiles())
	require.Equal(f, []string{"bam"}, f.listKeys(f.bucket, ""))
	require.Equal(f, "edited", f.readObject(f.getURL("bam")))
	require.Empty(f, f.listKeys(jobplan.SharedBucket, pair.record.Plan.Id))
	sum, err := f.objects.Metadata.SumPublications(f.Context(), pair.record.Plan.Id)
	require.NoError(f, err)
	require.Equal(f, sum, successor.GetPublicationSum())
}

func (p *stagedPair) requireUnpublishable(cause string) {
	err := p.linkFiles()
	require.ErrorIs(p, err, publish.ErrUnpublishable)
	require.ErrorContains(p, err, cause)
}

func testOldFileKeepsAClientsObject(f *fixture) {
	pair := f.stageOldPair(format.Version3, false)
	f.putObjects(map[string]string{"bam.index": "client"})
	pair.requireUnpublishable(f.getURL("bam.index") + " exists")
	require.Equal(f, []string{"bam.index"}, f.listKeys(f.bucket, ""))
	require.Equal(f, "client", f.readObject(f.getURL("bam.index")))
}

// Version 3 replaced the staged object of the conflicting file with a marker.
func testOldWithdrawalIsReported(f *fixture) {
	pair := f.stageOldPair(format.Version3, false)
	marker := f.stageFile(pair.record.Plan, "marker", "marker")
	f.copyIntermediate(pair.record.Plan.Id+"/0/files/"+marker.StagedId, pair.getStagedKey(1))
	pair.requireUnpublishable("another client wrote the key")
	require.Empty(f, f.listKeys(f.bucket, ""))
}

func testCancelledOldJobWritesNothing(f *fixture) {
	pair := f.stageOldPair(format.Version3, true)
	f.updateRecord(pair.record.Plan.Id, func(record *jobpb.Record) { record.CancelRequested = true })
	pair.requireUnpublishable("cancelled")
	require.Empty(f, f.listKeys(f.bucket, ""))
}

// Version 2 may have published both files, and a client has replaced one and deleted the other.
func testVersion2IsNotRepeated(f *fixture) {
	pair := f.stageOldPair(format.Version2, true)
	f.putObjects(map[string]string{"bam.index": "client"})
	pair.requireUnpublishable("the upgrade interrupted")
	require.Equal(f, []string{"bam.index"}, f.listKeys(f.bucket, ""))
	require.Equal(f, "client", f.readObject(f.getURL("bam.index")))
}

func testWithdrawnTaskCountsAsFailed(f *fixture) {
	f.putNumbers(2)
	status, _ := f.runToEnd(f.newSpec(mapPhase("cat")), api.JobSucceeded)
	var hash uint64
	require.NoError(f, f.objects.Metadata.ScanResults(f.Context(), status.ID, 0, false, func(rows []*metadatapb.TaskResult) error {
		hash = jobresult.ComputeTaskHash(0, rows[0].Task)
		return nil
	}))
	f.updateRecord(status.ID, func(record *jobpb.Record) {
		record.State, record.WithdrawnTaskHashes = jobpb.State_STATE_FAILED, []uint64{hash}
		record.Progress.SucceededCount, record.Progress.FailedCount = 1, 1
	})
	_, results := f.waitForEnd(status.ID, api.JobFailed)
	require.Equal(f, api.OutputConflict, results[0].Error.Code)
	require.Equal(f, "001\n", f.readOutputs(status.ID))
}
