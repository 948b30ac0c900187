package shard

import (
	"testing"

	"github.com/mobula-store/mobula/internal/format"
	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
	"github.com/mobula-store/mobula/internal/testenv"
)

func TestKnownBugRollbackStopsNoWriteInVersion4(t *testing.T) {
	f := newFixtureOfVersion(t, format.Version4)
	fence := &metadatapb.RecoveryChange{Operation: &metadatapb.RecoveryChange_AddLockFence{AddLockFence: 1}}
	f.sendMutation(nil, &metadatapb.Mutation{Operation: &metadatapb.Mutation_ChangeRecovery{ChangeRecovery: fence}})
	put := newPut(f.sequence+1, "key")
	put.Bucket = &metadatapb.BucketRef{Id: testBucketID, Generation: 1}
	testenv.ExpectBugIf(t, "N924", f.sendMutation(nil, put).GetCode() == metadatapb.Code_CODE_OK, "a write is confirmed behind a rollback's fence")
}
