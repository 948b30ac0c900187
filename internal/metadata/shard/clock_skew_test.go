package shard

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/internal/format"
	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
)

func TestWrongClockOfAProposerExpiresNoCompletion(t *testing.T) {
	r, index, lifetimeMs := newTestReplica(t), uint64(0), CompletionLifetime.Milliseconds()
	applyAt := func(leaderUnixMs, proposerUnixMs int64, command *metadatapb.Command) {
		r.applyCommand(index+1, &metadatapb.Command{Version: format.Current, Clock: &metadatapb.ClockReading{UnixS: leaderUnixMs / 1000}})
		command.Version, command.UnixMs, index = format.Current, proposerUnixMs, index+2
		r.applyCommand(index, command)
	}
	applyAt(10*lifetimeMs, lifetimeMs, newCommand(t, 1,
		&metadatapb.Mutation{Operation: &metadatapb.Mutation_CreateUpload{CreateUpload: &metadatapb.Upload{Key: "key", Id: "upload"}}},
		&metadatapb.Mutation{Operation: &metadatapb.Mutation_CompleteUpload{CompleteUpload: &metadatapb.CompleteUpload{UploadId: "upload", Object: newObject(testWriter, 2, "key")}}},
	))
	applyAt(10*lifetimeMs, 20*lifetimeMs, newCommand(t, 3))
	require.Len(t, r.dumpRows(tableCompletion, tableCompletionExpiry), 2)
	applyAt(12*lifetimeMs, 12*lifetimeMs, newCommand(t, 3))
	require.Empty(t, r.dumpRows(tableCompletion, tableCompletionExpiry))
}
