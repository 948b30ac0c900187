package service_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
	"github.com/mobula-store/mobula/internal/job"
	"github.com/mobula-store/mobula/internal/job/jobpb"
	"github.com/mobula-store/mobula/internal/rpc"
)

func (f *fixture) listJobs(query api.JobQuery) *api.JobList {
	list, err := f.jobs.ListJobs(f.Context(), f.user, query)
	require.NoError(f, err)
	return list
}

// listJobIDs follows the cursors.
func (f *fixture) listJobIDs(query api.JobQuery) (ids []string) {
	for {
		list := f.listJobs(query)
		for _, status := range list.Jobs {
			ids = append(ids, status.ID)
		}
		if query.Cursor = list.NextCursor; query.Cursor == "" {
			return ids
		}
		require.Len(f, list.Jobs, query.Limit)
	}
}

func TestEveryListingEqualsAFilterOfAllJobs(t *testing.T) {
	t.Parallel()
	f := newFixture(t, startCluster(t, 1))
	users := []*clusterpb.User{f.user, newFixture(t, f.cluster).user}
	states := map[api.JobState]jobpb.State{api.JobSucceeded: jobpb.State_STATE_SUCCEEDED, api.JobFailed: jobpb.State_STATE_FAILED}
	names, random := []string{"", "align", "align 2"}, rand.New(rand.NewPCG(1, 2))
	var records []*jobpb.Record
	var group errgroup.Group
	for index := range 150 {
		owner := users[random.IntN(2)]
		plan := &jobpb.Plan{Id: fmt.Sprintf("job%03d", index), OwnerId: owner.Id, Stages: []*jobpb.Stage{{}}, OutputBucket: f.bucket}
		plan.Name = names[random.IntN(3)]
		record := &jobpb.Record{Plan: plan, OwnerName: owner.Name, SubmittedUnixMs: int64(index / 3), CleanedUp: true}
		records = append(records, record)
		finalState, isRemoved := states[[]api.JobState{api.JobSucceeded, api.JobFailed}[random.IntN(2)]], random.IntN(8) == 0
		group.Go(func() error {
			record.State = jobpb.State_STATE_SUCCEEDED
			if err := job.PutRecord(t.Context(), f.objects.Metadata, record); err != nil {
				return err
			}
			record.State, record.Removed = finalState, isRemoved
			return job.PutRecord(t.Context(), f.objects.Metadata, record)
		})
	}
	require.NoError(t, group.Wait())
	for range 60 {
		f.user = []*clusterpb.User{users[0], {Administrator: true}}[random.IntN(2)]
		query := api.JobQuery{
			State: []api.JobState{"", api.JobSucceeded, api.JobFailed, api.JobQueued}[random.IntN(4)], Name: names[random.IntN(3)],
			NewestFirst: random.IntN(2) == 0, Limit: random.IntN(30),
		}
		var expected []string
		for _, record := range records {
			isVisible := !record.Removed && (f.user.Administrator || record.Plan.OwnerId == f.user.Id)
			hasState := query.State == "" || states[query.State] == record.State
			if isVisible && hasState && slices.Contains([]string{"", record.Plan.Name}, query.Name) {
				expected = append(expected, record.Plan.Id)
			}
		}
		if query.NewestFirst {
			slices.Reverse(expected)
		}
		require.Equal(t, expected, f.listJobIDs(query), "%+v", query)
	}
	for _, query := range []api.JobQuery{{State: "done"}, {Cursor: "next"}, {Name: "\x00"}} {
		_, err := f.jobs.ListJobs(t.Context(), f.user, query)
		require.Equal(t, rpc.Invalid, rpc.GetCode(err), "%+v", query)
	}
}

func TestExpiryRemovesEndedJobsAndKeepsTheirOutputs(t *testing.T) {
	t.Parallel()
	f := newFixture(t, startCluster(t, 1))
	f.putNumbers(2)
	spec := api.JobSpec{Phases: []api.Phase{mapPhase(storedOutput)}, Inputs: []string{f.getURL("")}, Output: f.getURL("out/")}
	succeeded := f.submitJob(spec)
	f.waitForEnd(succeeded, api.JobSucceeded)
	failed, running := f.submitJob(f.newSpec(mapPhase("seq 9999; false"))), f.submitJob(f.newSpec(mapPhase("sleep 600")))
	f.waitForEnd(failed, api.JobFailed)
	require.NoError(t, f.jobs.ExpireJobs(t.Context(), time.Now().Add(-time.Hour)))
	require.Len(t, f.listJobIDs(api.JobQuery{}), 3)

	require.NoError(t, f.objects.Member.SetSetting(t.Context(), &clusterpb.OperatorSetting{Name: api.JobRetentionSetting, Value: "1s"}))
	f.waitUntil("the ended jobs are removed", func() bool { return slices.Equal(f.listJobIDs(api.JobQuery{}), []string{running}) })
	f.waitUntil("their results are deleted", func() bool {
		counts, err := f.objects.Metadata.CountResults(t.Context(), failed)
		return err == nil && len(counts) == 0 && len(f.getRecord(succeeded).Plan.Stages) == 0
	})
	require.Len(t, f.listKeys(f.bucket, "out/"+succeeded), 2)
	_, err := f.jobs.SubmitJob(t.Context(), f.user, &api.SubmitRequest{Spec: spec})
	require.ErrorContains(t, err, "which job "+succeeded+" wrote")
}

func TestExpiryDeletesOnlyTheUploadedAssetsThatNoJobNames(t *testing.T) {
	t.Parallel()
	f := newFixture(t, startCluster(t, 1))
	var err error
	f.bucket, err = f.jobs.EnsureUserBucket(t.Context(), f.user)
	require.NoError(t, err)
	getKey := func(digit, name string) string {
		return api.UploadedAssetPrefix + strings.Repeat(digit, 64) + "/" + name
	}
	kept := []string{getKey("1", "named/a"), getKey("2", "queued"), getKey("3", "renewed/a"), getKey("3", "renewed/b"), "assets/own"}
	for _, key := range append(slices.Clone(kept), getKey("4", "unused/a"), getKey("4", "unused/b"), "in/0") {
		f.putObjects(map[string]string{key: "data"})
	}
	spec := f.newSpec(mapPhase("sleep 600"))
	spec.Assets = []api.Asset{{URL: f.getURL(getKey("1", "named/"))}}
	spec.After = []string{f.submitJob(spec)}
	spec.Assets[0].URL = f.getURL(kept[1])
	f.submitJob(spec)
	cutoff := time.Now()
	f.putObjects(map[string]string{kept[3]: "data"})
	require.NoError(t, f.jobs.ExpireAssets(t.Context(), f.user, cutoff))
	require.Equal(t, kept, f.listKeys(f.bucket, api.UploadedAssetPrefix))
}
