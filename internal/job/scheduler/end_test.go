package scheduler

import (
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/internal/blob"
	"github.com/mobula-store/mobula/internal/cluster/clustertest"
	"github.com/mobula-store/mobula/internal/job"
	"github.com/mobula-store/mobula/internal/job/jobpb"
	"github.com/mobula-store/mobula/internal/metadata"
	"github.com/mobula-store/mobula/internal/object"
)

// startClaimedRunner returns the runner of a job without tasks or results.
func startClaimedRunner(t *testing.T, inputCount int64) *runner {
	var objects *object.Service
	clustertest.New(t, clustertest.Options{GatewaysPerSite: 1, Setup: func(node *clustertest.Node) {
		records := metadata.NewClient(node.Member, node.Logger)
		node.AddCleanup(records.Close)
		if node.Host != nil {
			server, err := metadata.NewServer(node.Host, records, node.Logger)
			require.NoError(t, err)
			node.AddCleanup(server.Close)
		} else if node.Site == clustertest.East {
			objects = object.NewService(node.Member, records, blob.NewClient(node.Transport), node.Logger)
		}
	}})
	plan := &jobpb.Plan{Id: "job", Stages: []*jobpb.Stage{{}}}
	r := newRunner(t.Context(), objects, &jobpb.Record{Plan: plan, Epoch: 1, State: jobpb.State_STATE_RUNNING})
	r.quotas, r.inputCount = &taskQuotas{claims: map[uint64]map[string]taskClaim{}}, inputCount
	var group sync.WaitGroup
	t.Cleanup(group.Wait)
	group.Go(r.runLoop)
	require.NoError(t, r.claimJob())
	return r
}

// The client has seen no restore, as after a rollback that no mark has exposed yet.
func TestJobDoesNotEndOnResultsThatTheShardsLack(t *testing.T) {
	r := startClaimedRunner(t, 3)
	require.ErrorContains(t, r.endJob([]stageCounts{{succeeded: 3}}, ""), "the shards hold 0 of the 3 acknowledged results of stage 0")
	stored, err := job.GetRecord(t.Context(), r.objects.Metadata, r.initial.Plan.Id)
	require.NoError(t, err)
	require.Equal(t, jobpb.State_STATE_RUNNING, stored.State)
}

func TestEndRepeatsOnlyAnExpiredIncrement(t *testing.T) {
	// The claim, the early increment and the final record are one revision each.
	for age, expectedRevision := range map[time.Duration]uint64{-time.Hour: 3, earlyIncrementLifetime: 4} {
		r := startClaimedRunner(t, 0)
		r.incrementRevisionEarly()
		require.Equal(t, uint64(2), r.record.Revision)
		r.incrementExpiry -= age
		require.NoError(t, r.endJob([]stageCounts{{}}, ""))
		require.Equal(t, jobpb.State_STATE_SUCCEEDED, r.final.State)
		require.Equal(t, expectedRevision, r.final.Revision)
	}
}
