package metadata

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
	"github.com/mobula-store/mobula/internal/metadata/shard"
)

// The finalization is observed and never proposed, and the record's nodes do not exist, so no resolver can decide it.
func TestLookupReturnsStagedRecordOnlyAfterItsWritersFinalization(t *testing.T) {
	f := newFixture(t, 1, 0)
	ticket, object := openObject(f.east, "key", 2)
	put, err := f.east.StagePut(f.ctx, ticket, testBucket, object, []uint64{1, 1})
	require.NoError(t, err)
	require.NoError(t, put.Wait(f.ctx))
	observeResolution := func(proposer uint64, decision metadatapb.Decision) (isConfirmed bool) {
		resolution := &metadatapb.Resolution{Writer: ticket.ID.Writer, Sequence: ticket.ID.Sequence, Decision: decision}
		encoded, err := (&metadatapb.Command{Writer: proposer, Resolutions: []*metadatapb.Resolution{resolution}}).MarshalVT()
		require.NoError(t, err)
		for _, server := range f.servers.Range {
			machine := server.(*Server).replicas[0].Load().machine
			machine.ObserveProposal(encoded)
			isConfirmed = machine.isConfirmed(shard.WriteKey{Writer: resolution.Writer, Sequence: resolution.Sequence})
		}
		return isConfirmed
	}
	require.False(t, observeResolution(0, metadatapb.Decision_DECISION_FINALIZE))
	require.False(t, observeResolution(ticket.ID.Writer, metadatapb.Decision_DECISION_ABORT))
	_, err = f.west.GetObject(f.newContext(blockedResolutionDelay), testBucket, "key")
	require.Error(t, err)

	require.True(t, observeResolution(ticket.ID.Writer, metadatapb.Decision_DECISION_FINALIZE))
	for _, client := range []*Client{f.east, f.west} {
		current, err := client.GetObject(f.ctx, testBucket, "key")
		require.NoError(t, err)
		require.Equal(t, object.Md5, current.Md5)
	}
}

// A gateway forgets its own writes once it has read the usage, so the usage must have those that it has confirmed.
func TestUsageHasTheBytesOfAnUndecidedStagedWrite(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1, 0)
	ticket, object := openObject(f.east, "staged", 20)
	put, err := f.east.StagePut(f.ctx, ticket, testBucket, object, []uint64{1, 1})
	require.NoError(t, err)
	require.NoError(t, put.Wait(f.ctx))
	for _, expectedBytes := range []int64{20, 21} {
		byBucket, _, err := f.west.GetUsage(f.ctx)
		require.NoError(t, err)
		require.Equal(t, expectedBytes, byBucket[testBucket.Id].ObjectBytes)
		f.putObject("committed", 1)
	}
}
