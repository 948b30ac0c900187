package service_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/internal/job/jobpb"
	jobplan "github.com/mobula-store/mobula/internal/job/plan"
	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
)

// loseRecord leaves of an ended job's record what a refused submission with its token writes after a restore has lost it.
func (f *fixture) loseRecord(id string) {
	f.waitUntil("the job is cleaned up", func() bool { return f.getRecord(id).CleanedUp })
	f.updateRecord(id, func(record *jobpb.Record) {
		record.Plan, record.State = &jobpb.Plan{Id: id}, jobpb.State_STATE_REJECTED
		record.RejectedAttempts = map[uint64]uint32{1: 0}
	})
}

func TestTokenFromBeforeARestoreStartsNoOtherJob(t *testing.T) {
	t.Parallel()
	f := newFixture(t, startCluster(t, 1))
	f.putNumbers(2)
	submitJob := func(token string) (string, error) {
		return f.jobs.SubmitJob(t.Context(), f.user, &api.SubmitRequest{Spec: f.newSpec(mapPhase("cat")), Token: token})
	}
	idByToken := map[string]string{}
	for _, token := range []string{"kept", "lost"} {
		id, err := submitJob(token)
		require.NoError(t, err)
		f.waitForEnd(id, api.JobSucceeded)
		idByToken[token] = id
	}
	f.loseRecord(idByToken["lost"])
	for shardID := range f.objects.Metadata.GetShardCount() {
		end := &metadatapb.RecoveryChange{Operation: &metadatapb.RecoveryChange_EndJobs{EndJobs: true}}
		require.NoError(t, f.objects.Metadata.ChangeRecovery(t.Context(), shardID, end))
	}
	_, err := submitJob("lost")
	require.ErrorContains(t, err, "use a new token")
	require.ErrorContains(t, f.objects.Metadata.OpenJob(t.Context(), idByToken["lost"]), "restore")
	id, err := submitJob("kept")
	require.NoError(t, err)
	require.Equal(t, idByToken["kept"], id)
	id, err = submitJob("new")
	require.NoError(t, err)
	f.waitForEnd(id, api.JobSucceeded)
}

func TestJobDoesNotReadTheOutputsOfItsLostRun(t *testing.T) {
	t.Parallel()
	running := startCluster(t, 1)
	const writeCopy = `cat >"$MOBULA_OUTPUT_DIR/copy"`
	for name, spec := range map[string]api.JobSpec{
		"a map's stdout":     {Phases: []api.Phase{mapPhase("cat")}, Output: "in/out/"},
		"a reducer's stdout": {Phases: []api.Phase{reducePhase("cat", 1)}, Output: "in/out/"},
		"a map's file":       {Phases: []api.Phase{mapPhase(writeCopy)}, Publish: "in/out/"},
		"a group's file":     {Phases: []api.Phase{{Type: api.Reduce, Command: writeCopy, GroupByKey: "in/(.)"}}, Publish: "in/out/"},
	} {
		f := newFixture(t, running)
		f.putObjects(map[string]string{"in/a": "\n"})
		if spec.Inputs = []string{f.getURL("in/")}; spec.Publish != "" {
			spec.Publish = f.getURL(spec.Publish)
		} else {
			spec.Output = f.getURL(spec.Output)
		}
		first, _ := f.runToEnd(spec, api.JobSucceeded)
		f.loseRecord(first.ID)
		_, err := f.jobs.DryRunJob(t.Context(), f.user, &spec)
		require.ErrorContains(t, err, "a restore has lost that job", name)
		spec.Phases, spec.Inputs = []api.Phase{mapPhase("wc")}, []string{f.getURL("in/out/")}
		_, err = f.jobs.DryRunJob(t.Context(), f.user, &spec)
		require.NoError(t, err, "a map over only %s", name)
	}
}

func TestReusedFileIsFoundInAShardThatLacksItsJob(t *testing.T) {
	t.Parallel()
	f := newFixture(t, startCluster(t, 1))
	f.putNumbers(1)
	spec := f.runFirstJob(f.newPublishingSpec(mapPhase(`: >"$MOBULA_OUTPUT_DIR/result"`)))
	firstID, secondID, records := spec.Reuse, f.runFirstJob(spec).Reuse, f.objects.Metadata
	shardIDs, err := records.ListShardsWithoutJob(t.Context(), secondID)
	require.NoError(t, err)
	require.Empty(t, shardIDs)
	shardIDs, err = records.ListShardsWithoutJob(t.Context(), "unopened")
	require.NoError(t, err)
	require.Len(t, shardIDs, int(records.GetShardCount()))
	for _, shardID := range shardIDs {
		for _, id := range []string{firstID, secondID} {
			var expected string
			if id == secondID && shardID == records.ComputeShard(f.bucket.Id, "published/result") {
				expected = f.getURL("published/result")
			}
			url, err := f.jobs.FindReusedFile(t.Context(), f.getRecord(id).Plan, []uint32{shardID})
			require.NoError(t, err)
			require.Equal(t, expected, url)
		}
	}
}

func TestReuseNamesTheStaleFilesOfALostAncestor(t *testing.T) {
	t.Parallel()
	f := newFixture(t, startCluster(t, 1))
	f.putObjects(map[string]string{"in/a": "a\n", "in/b": "b\n"})
	spec := f.runFirstJob(f.newPublishingSpec(mapPhase(writeLineFiles)))
	firstID := spec.Reuse
	spec.Inputs = []string{f.getURL("in/a")}
	spec = f.runFirstJob(spec)
	f.loseRecord(firstID)
	f.runToEnd(spec, api.JobSucceeded)
	f.deleteKey("in/b")
	f.requireStaleFiles(spec, "b")
}

func TestReuseNamesTheStaleFilesOfALostSibling(t *testing.T) {
	t.Parallel()
	f := newFixture(t, startCluster(t, 1))
	f.putObjects(map[string]string{"in/a": "first\n"})
	spec := f.newPublishingSpec(mapPhase(writeLineFiles))
	spec.Overwrite = true
	spec = f.runFirstJob(spec)
	f.putObjects(map[string]string{"in/a": "second\n"})
	f.loseRecord(f.runFirstJob(spec).Reuse)
	f.putObjects(map[string]string{"in/a": "third\n"})
	f.requireStaleFiles(spec, "second")
	require.Equal(t, "second third", f.listPublishedNames())
}

// The record stands for that of a resubmission with --after and the lost job's token, which has failed in the queue.
func TestLostRunIsFoundBehindAQueuedRecordAndADeletedInput(t *testing.T) {
	t.Parallel()
	f := newFixture(t, startCluster(t, 1))
	f.putObjects(map[string]string{"in/a": "\n"})
	spec := f.newSpec(mapPhase("cat"))
	spec.Output = f.getURL("in/out/")
	first, _ := f.runToEnd(spec, api.JobSucceeded)
	plan := f.getRecord(first.ID).Plan
	plan.IntermediateBucket = jobplan.GetIntermediateBucket(plan)
	f.loseRecord(first.ID)
	f.updateRecord(first.ID, func(record *jobpb.Record) {
		record.State, record.SpecKey, record.RejectedAttempts = jobpb.State_STATE_FAILED, "spec", nil
		record.Plan = plan
	})
	f.putObjects(map[string]string{"in/b": "\n"})
	f.deleteKey("in/a")
	_, err := f.jobs.DryRunJob(t.Context(), f.user, &spec)
	require.ErrorContains(t, err, "a restore has lost that job")
	f.removeToTombstone(first.ID)
	_, err = f.jobs.DryRunJob(t.Context(), f.user, &spec)
	require.ErrorContains(t, err, "a restore has lost that job")
}
