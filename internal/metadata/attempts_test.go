package metadata

import (
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
	"github.com/mobula-store/mobula/internal/consensus"
	"github.com/mobula-store/mobula/internal/invocation"
	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
)

func TestShardTimeVoidsLateProposalAndAdmitsLongAttempt(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1, 0)
	request := httptest.NewRequestWithContext(f.ctx, "PUT", "/", nil)
	request.Header.Set("amz-sdk-invocation-id", "id")
	request.Header.Set("amz-sdk-request", "attempt=1")
	attempt := new(invocation.Attempt)
	ctx := attempt.Begin(request, time.Now())

	// The leader's clock commands advance the time that an admission reports.
	require.NoError(t, f.east.AdmitAttempt(ctx, testBucket.Id, "key"))
	firstMs := attempt.AdmittedMs.Load()
	f.waitUntil("the shard's time advances", func() bool {
		return f.east.AdmitAttempt(ctx, testBucket.Id, "key") == nil && attempt.AdmittedMs.Load() > firstMs
	})

	ticket, object := openObject(f.east, "key", 1)
	defer ticket.Close()
	encoded, err := encodeMutation(ticket.ID, &metadatapb.Mutation{
		Bucket: testBucket, Attempt: &metadatapb.Attempt{DeadlineMs: firstMs}, Operation: &metadatapb.Mutation_PutObject{PutObject: &metadatapb.PutObject{Object: object}},
	})
	require.NoError(t, err)
	reply, err := f.east.sendCommand(f.ctx, 0, [][]byte{encoded}, consensus.AllSites)
	require.NoError(t, err)
	require.Equal(t, metadatapb.Code_CODE_LATE, findOutcome(reply, 0).GetCode())

	// A client whose estimate is an hour behind is corrected by the refusal, and proposes again.
	clock := &f.east.shards[0].clock
	clock.Store(newClockEstimate(clock.Load().clockID, -time.Hour.Milliseconds()))
	require.NoError(t, f.east.PutObject(ctx, ticket, testBucket, object, nil))
	require.EqualValues(t, 1, f.getSize("key"))
}

func TestDeadlineIsVoidAfterALeaderRestart(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1, 0)
	f.putObject("key", 1)
	ctx := new(invocation.Attempt).Begin(httptest.NewRequestWithContext(f.ctx, "PUT", "/", nil), time.Now())
	ticket, object := openObject(f.east, "key", 2)
	defer ticket.Close()
	mutation := &metadatapb.Mutation{Bucket: testBucket, Operation: &metadatapb.Mutation_PutObject{PutObject: &metadatapb.PutObject{Object: object}}}
	require.NoError(t, f.east.attachAttempt(ctx, 0, mutation))
	// The replicas continue from their last entry, while the client's estimate has advanced by the downtime.
	mutation.Attempt.DeadlineMs += time.Hour.Milliseconds()
	nodes := f.ListNodes(clusterpb.Role_ROLE_METADATA)
	for _, node := range nodes {
		f.KillNode(node.Name)
	}
	for _, node := range nodes {
		f.RestartNode(node.Name)
	}
	f.waitUntil("the shard confirms writes", func() bool {
		_, err := putObject(f.ctx, f.west, "key", 3, nil)
		return err == nil
	})
	var outcome *metadatapb.Outcome
	f.waitUntil("the shard answers", func() bool {
		var err error
		outcome, err = f.east.sendMutation(f.ctx, ticket, mutation, batched)
		return err == nil || outcome != nil
	})
	require.Equal(t, metadatapb.Code_CODE_LATE, outcome.GetCode())
	require.EqualValues(t, 3, f.getSize("key"))

	// A client that still waits gets a new deadline.
	require.NoError(t, f.east.PutObject(ctx, ticket, testBucket, object, nil))
	require.EqualValues(t, 2, f.getSize("key"))
}
