package service_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/internal/job/jobpb"
	jobresult "github.com/mobula-store/mobula/internal/job/result"
	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
)

func TestResultIsListedOnlyOnceItsFilesExist(t *testing.T) {
	t.Parallel()
	f := newFixture(t, startCluster(t, 1))
	pair := f.stagePair("new", false).reserveFiles()
	plan := pair.record.Plan
	f.updateRecord(plan.Id, func(record *jobpb.Record) {
		record.OwnerName, record.Plan.OwnerId, record.Plan.OutputBucket = f.user.Name, f.user.Id, f.bucket
	})
	task := &jobpb.Task{Input: &metadatapb.PinnedObject{BucketId: f.bucket.Id, Key: "key"}}
	outcome, err := jobresult.NewOutcome(plan, task, pair.result, &metadatapb.NewResult{})
	require.NoError(t, err)
	require.NoError(t, f.objects.Metadata.OpenJob(t.Context(), plan.Id))
	batch := &metadatapb.ResultBatch{JobId: plan.Id, Epoch: pair.record.Epoch, Results: [][]byte{outcome.Result}}
	_, err = f.objects.Metadata.CommitResults(t.Context(), 0, nil, batch)
	require.NoError(t, err)
	countResults := func() (count int) {
		require.NoError(t, f.jobs.ScanResults(t.Context(), f.user, plan.Id, false, func(*api.TaskResult) error { count++; return nil }))
		return count
	}
	require.Zero(t, countResults())
	require.NoError(t, pair.linkFiles())
	require.Equal(t, 1, countResults())
}

func TestPublishedFileWithTheKeyOfAStdoutFailsItsTask(t *testing.T) {
	t.Parallel()
	f := newFixture(t, startCluster(t, 1))
	f.putNumbers(1)
	for name, expected := range map[string]api.JobState{"report": api.JobSucceeded, "reduce-00000": api.JobFailed} {
		spec := f.newSpec(reducePhase(`cd "$MOBULA_OUTPUT_DIR"; mkdir "$MOBULA_JOB_ID"; echo file >"$MOBULA_JOB_ID"/`+name, 1))
		spec.Publish = spec.Output
		f.runToEnd(spec, expected)
	}
}
