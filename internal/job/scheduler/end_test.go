package scheduler

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/internal/blob"
	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
	"github.com/mobula-store/mobula/internal/cluster/clustertest"
	"github.com/mobula-store/mobula/internal/job"
	"github.com/mobula-store/mobula/internal/job/jobpb"
	"github.com/mobula-store/mobula/internal/metadata"
	"github.com/mobula-store/mobula/internal/object"
	"github.com/mobula-store/mobula/internal/rpc"
)

// startMetadataCluster starts a cluster in which no task can run.
func startMetadataCluster(t *testing.T) (*object.Service, *clustertest.Cluster) {
	var objects *object.Service
	cluster := clustertest.New(t, clustertest.Options{GatewaysPerSite: 1, StorageNodesPerSite: 1, TaskMillicores: 1000, Setup: func(node *clustertest.Node) {
		records := metadata.NewClient(node.Member, node.Logger)
		node.AddCleanup(records.Close)
		job.FindHostChangeMethod.Handle(node.Transport, func(context.Context, rpc.NodeID, *rpc.Empty) (*jobpb.HostChange, error) {
			return &jobpb.HostChange{}, nil
		})
		if node.Host != nil {
			server, err := metadata.NewServer(node.Host, records, nil, node.Logger)
			require.NoError(t, err)
			node.AddCleanup(server.Close)
		} else if node.HasRole(clusterpb.Role_ROLE_STORAGE) {
			store, err := blob.OpenStore(blob.Config{FS: node.FS, Directory: "/blobs", Logger: node.Logger})
			require.NoError(t, err)
			node.AddCleanup(func() { _ = store.Close() })
			blob.Serve(node.Transport, store, blob.NewClient(node.Transport))
		} else if node.Site == clustertest.East {
			objects = object.NewService(node.Member, records, blob.NewClient(node.Transport), node.Logger)
		}
	}})
	return objects, cluster
}

// startClaimedRunner returns the runner of a job without tasks or results.
func startClaimedRunner(t *testing.T, inputCount int64) (*runner, *clustertest.Cluster) {
	objects, cluster := startMetadataCluster(t)
	plan := &jobpb.Plan{Id: "job", Stages: []*jobpb.Stage{{}}}
	r := newRunner(t.Context(), objects, &jobpb.Record{Plan: plan, Epoch: 1, State: jobpb.State_STATE_RUNNING})
	r.quotas, r.inputCount = &taskQuotas{claims: map[uint64]map[string]taskClaim{}}, inputCount
	var group sync.WaitGroup
	t.Cleanup(group.Wait)
	group.Go(r.runLoop)
	require.NoError(t, r.claimJob())
	return r, cluster
}

// The client has seen no restore, as after a rollback that no mark has exposed yet.
func TestJobDoesNotEndOnResultsThatTheShardsLack(t *testing.T) {
	r, _ := startClaimedRunner(t, 3)
	require.ErrorContains(t, r.endJob([]stageCounts{{succeeded: 3}}, ""), "the shards hold 0 of the 3 acknowledged results of stage 0")
	stored, err := job.GetRecord(t.Context(), r.objects.Metadata, r.initial.Plan.Id)
	require.NoError(t, err)
	require.Equal(t, jobpb.State_STATE_RUNNING, stored.State)
}

// Every restore and rollback restarts the replicas. This one keeps the record's revision, as does a backup from just before the last results.
func TestFinalRecordIsRejectedAfterARestartOfItsShard(t *testing.T) {
	r, cluster := startClaimedRunner(t, 0)
	records, id := r.objects.Metadata, r.initial.Plan.Id
	// An election may invalidate a nonce, and the reply to the rejected write then has the next one.
	putInCurrentTerm := func() (nonce uint64) {
		require.Eventually(t, func() bool {
			nonce = records.GetJobNonce(id)
			return job.PutRecordInTerm(t.Context(), records, r.record, nonce) == nil && nonce != 0
		}, time.Minute, time.Millisecond)
		return nonce
	}
	nonce := putInCurrentTerm()
	nodes := cluster.ListNodes(clusterpb.Role_ROLE_METADATA)
	for _, node := range nodes {
		cluster.KillNode(node.Name)
	}
	for _, node := range nodes {
		cluster.RestartNode(node.Name)
	}
	err := r.retryTransient(func() error { return r.writeFinalRecord(nonce, &jobpb.Progress{}, []stageCounts{{}}, "") })
	require.ErrorIs(t, err, metadata.ErrJobRevision)
	stored, err := job.GetRecord(t.Context(), records, id)
	require.NoError(t, err)
	require.Equal(t, jobpb.State_STATE_RUNNING, stored.State)
	require.NotEqual(t, nonce, putInCurrentTerm())
}

func TestEndUsesANewRevisionIfItsTermHasEnded(t *testing.T) {
	r, _ := startClaimedRunner(t, 0)
	for shardID := range r.objects.Metadata.GetShardCount() {
		r.objects.Metadata.RecordConfirmedEntry(shardID, 1000, 1, 1)
	}
	require.NoError(t, r.endJob([]stageCounts{{}}, ""))
	require.Equal(t, jobpb.State_STATE_SUCCEEDED, r.final.State)
	require.GreaterOrEqual(t, r.final.Revision, uint64(3), "the claim, the new revision and the final record")
}

func TestReducerFailureIsNotCommittedOverLostResults(t *testing.T) {
	r, _ := startClaimedRunner(t, 3)
	r.upstreamCounts.Store(&[]stageCounts{{succeeded: 3}})
	batch := &commitBatch{commits: []commit{{outcome: &jobpb.Outcome{Kind: jobpb.OutcomeKind_OUTCOME_KIND_FAILED}}}}
	require.ErrorIs(t, r.commitResults(1, batch), errResultsLost)
}
