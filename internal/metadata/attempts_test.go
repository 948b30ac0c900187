package metadata

import (
	"errors"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/internal/consensus"
	"github.com/mobula-store/mobula/internal/invocation"
	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
	"github.com/mobula-store/mobula/internal/testenv"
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
	f.east.shards[0].clock.recordTime(-time.Hour.Milliseconds())
	require.NoError(t, f.east.PutObject(ctx, ticket, testBucket, object, nil))
	require.EqualValues(t, 1, f.getSize("key"))
}

func TestKnownBugDeadlineIsLateAfterALeaderRestart(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1, 0)
	// A restarted leader continues from its last entry, while the client's estimate has advanced.
	f.east.shards[0].clock.recordTime(time.Hour.Milliseconds())
	deadlineMs, err := f.east.convertToShardTime(f.ctx, 0, time.Now().Add(-time.Second))
	require.NoError(t, err)
	ticket, object := openObject(f.east, "key", 1)
	defer ticket.Close()
	outcome, _ := f.east.sendMutation(f.ctx, ticket, &metadatapb.Mutation{
		Bucket: testBucket, Attempt: &metadatapb.Attempt{DeadlineMs: deadlineMs}, Operation: &metadatapb.Mutation_PutObject{PutObject: &metadatapb.PutObject{Object: object}},
	}, batched)
	var violation error
	if outcome.GetCode() != metadatapb.Code_CODE_LATE && f.getSize("key") == 1 {
		violation = errors.New("a write was applied after its deadline")
	}
	testenv.ExpectBug(t, "K3", violation)
}
