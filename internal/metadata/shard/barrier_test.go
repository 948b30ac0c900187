package shard

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
	"github.com/mobula-store/mobula/internal/rpc"
)

func TestReadErrorWhileAMutationWaitsDoesNotPanic(t *testing.T) {
	r := newTestReplica(t)
	keys := []*metadatapb.NamedKey{{Bucket: &metadatapb.BucketRef{Id: testBucketID, Generation: 1}, Key: "key"}}
	hold := &metadatapb.BeginHold{SnapshotId: "first", Attempt: 1, Keys: keys}
	r.applyCommand(1, newCommand(t, 1, &metadatapb.Mutation{Operation: &metadatapb.Mutation_BeginHold{BeginHold: hold}}, newPut(2, "key")))
	require.Len(t, r.machine.deferred, 1)
	r.machine.recordError(rpc.Errorf(rpc.Corrupt, "a block is damaged"))
	require.NotPanics(t, func() { r.machine.listWaiters() })
}
