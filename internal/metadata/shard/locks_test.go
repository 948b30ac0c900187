package shard

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
)

const (
	dayMs       = int64(24 * time.Hour / time.Millisecond)
	lockStartMs = startUnixS * 1000
	governance  = clusterpb.RetentionMode_RETENTION_MODE_GOVERNANCE
	compliance  = clusterpb.RetentionMode_RETENTION_MODE_COMPLIANCE
)

func (f *attemptFixture) sendToBucket(versioning clusterpb.Versioning, mutation *metadatapb.Mutation) metadatapb.Code {
	mutation.Bucket = &metadatapb.BucketRef{Id: testBucketID, Generation: 1, Versioning: versioning}
	return f.sendMutation(nil, mutation).GetCode()
}

func (f *attemptFixture) setLock(lock *metadatapb.Lock, override *metadatapb.LockOverride) metadatapb.Code {
	operation := &metadatapb.Mutation_SetLock{SetLock: &metadatapb.SetLock{Key: "key", Lock: lock, LockOverride: override}}
	return f.sendToBucket(clusterpb.Versioning_VERSIONING_ENABLED, &metadatapb.Mutation{Operation: operation})
}

func newDeletion(request *metadatapb.DeleteObject) *metadatapb.Mutation {
	request.Key = "key"
	return &metadatapb.Mutation{Operation: &metadatapb.Mutation_DeleteObject{DeleteObject: request}}
}

func (f *attemptFixture) deleteVersion(versionID string, override *metadatapb.LockOverride) metadatapb.Code {
	deletion := newDeletion(&metadatapb.DeleteObject{VersionId: versionID, LockOverride: override})
	return f.sendToBucket(clusterpb.Versioning_VERSIONING_ENABLED, deletion)
}

func (f *attemptFixture) findVersion(versionID string) *metadatapb.Object {
	return (&rowReader{reader: f.database}).findVersion(testBucketID, "key", versionID)
}

func (f *attemptFixture) recordClock(unixMs int64) {
	f.sendMutation(nil, &metadatapb.Mutation{Operation: &metadatapb.Mutation_SetClock{SetClock: unixMs}})
}

// The version predates versioning, and each request may come from a gateway with any earlier state of the bucket.
func TestNoMutationRemovesALockedNullVersion(t *testing.T) {
	for name, send := range map[string]func(*attemptFixture, clusterpb.Versioning){
		"put": func(f *attemptFixture, state clusterpb.Versioning) {
			f.sendToBucket(state, newPut(f.sequence+1, "key"))
		},
		"staged put": func(f *attemptFixture, state clusterpb.Versioning) {
			mutation := newPut(f.sequence+1, "key")
			mutation.GetPutObject().Incarnations = make([]uint64, len(mutation.GetPutObject().Object.Blob.Copies))
			f.sendToBucket(state, mutation)
			f.resolveStaged(f.sequence, metadatapb.Decision_DECISION_FINALIZE)
		},
		"delete": func(f *attemptFixture, state clusterpb.Versioning) {
			f.sendToBucket(state, newDeletion(&metadatapb.DeleteObject{}))
		},
		"delete by ID": func(f *attemptFixture, state clusterpb.Versioning) {
			override := &metadatapb.LockOverride{BypassesGovernance: true, ReachedUnixMs: lockStartMs - 1}
			f.sendToBucket(state, newDeletion(&metadatapb.DeleteObject{VersionId: "null", LockOverride: override}))
		},
		"delete prefix": func(f *attemptFixture, state clusterpb.Versioning) {
			operation := &metadatapb.Mutation_DeletePrefix{DeletePrefix: &metadatapb.DeletePrefix{}}
			f.sendToBucket(state, &metadatapb.Mutation{Operation: operation})
		},
	} {
		for _, lock := range []*metadatapb.Lock{
			{Mode: compliance, RetainUntilUnixMs: lockStartMs}, {LegalHold: metadatapb.LegalHold_LEGAL_HOLD_ON},
		} {
			for state := range clusterpb.Versioning(len(clusterpb.Versioning_name)) {
				f := newAttemptFixture(t)
				f.sendPut(nil)
				sequence := f.sequence
				require.Equal(t, metadatapb.Code_CODE_OK, f.setLock(lock, nil))
				f.recordClock(lockStartMs + dayMs)
				for range 2 { // The first may make it noncurrent.
					send(f, state)
					assert.Equal(t, sequence, f.findVersion("null").GetBlob().GetId().GetSequence(), "%s, %v, %v", name, state, lock)
				}
			}
		}
	}
}

func TestRetentionChanges(t *testing.T) {
	bypass, ended := &metadatapb.LockOverride{BypassesGovernance: true}, &metadatapb.LockOverride{ReachedUnixMs: 10}
	for index, test := range []struct {
		from, to    clusterpb.RetentionMode
		untilUnixMs int64
		override    *metadatapb.LockOverride
		isAccepted  bool
	}{
		{compliance, compliance, 10, nil, true}, {compliance, compliance, 11, nil, true},
		{compliance, compliance, 9, bypass, false}, {compliance, governance, 11, bypass, false},
		{compliance, 0, 0, bypass, false}, {compliance, governance, 11, ended, true},
		{governance, governance, 11, nil, true}, {governance, governance, 9, nil, false},
		{governance, compliance, 11, nil, false}, {governance, compliance, 9, bypass, true}, {governance, 0, 0, bypass, true},
	} {
		f := newAttemptFixture(t)
		f.sendPut(nil)
		f.setLock(&metadatapb.Lock{Mode: test.from, RetainUntilUnixMs: 10}, nil)
		f.setLock(&metadatapb.Lock{LegalHold: metadatapb.LegalHold_LEGAL_HOLD_ON}, nil)
		code := f.setLock(&metadatapb.Lock{Mode: test.to, RetainUntilUnixMs: test.untilUnixMs}, test.override)
		expected := []any{metadatapb.Code_CODE_LOCKED, test.from, int64(10), true}
		if test.isAccepted {
			expected = []any{metadatapb.Code_CODE_OK, test.to, test.untilUnixMs, true}
		}
		lock := f.findVersion("").Lock
		assert.Equal(t, expected, []any{code, lock.Mode, lock.RetainUntilUnixMs, lock.HasLegalHold()}, "case %d", index)
	}
}

func TestWriterWhoseClockIsBehindCannotShortenADefaultRetention(t *testing.T) {
	for name, nextClockMs := range map[string]int64{"running clock": lockStartMs, "gap": lockStartMs + 100*dayMs} {
		f := newAttemptFixture(t)
		f.recordClock(lockStartMs)
		put := newPut(f.sequence+1, "key")
		put.GetPutObject().Object.ModifiedUnixMs = lockStartMs - 1000*dayMs
		put.Bucket = &metadatapb.BucketRef{Id: testBucketID, Generation: 1, Versioning: clusterpb.Versioning_VERSIONING_ENABLED}
		put.Bucket.ObjectLock = &clusterpb.ObjectLock{Mode: compliance, Days: 30}
		f.sendMutation(nil, put)
		version := f.findVersion("")
		assert.EqualValues(t, lockStartMs, version.ClockUnixMs, "the date from which lifecycle rules count")
		deleteAt := func(unixMs int64) metadatapb.Code {
			return f.deleteVersion(version.VersionId, &metadatapb.LockOverride{ReachedUnixMs: unixMs})
		}
		assert.Equal(t, metadatapb.Code_CODE_LOCKED, deleteAt(nextClockMs+31*dayMs), "%s: the gap is open", name)
		f.recordClock(nextClockMs)
		// The gap that follows a restore covers every earlier date, and must not restart the retention.
		f.sendCommand(&metadatapb.Command{Restored: true})
		f.recordClock(nextClockMs + 20*dayMs)
		assert.Equal(t, metadatapb.Code_CODE_LOCKED, deleteAt(nextClockMs+30*dayMs-1), name)
		assert.Equal(t, metadatapb.Code_CODE_OK, deleteAt(nextClockMs+30*dayMs), name)
		assert.Nil(t, f.findVersion(version.VersionId), name)
	}
}

func TestExpirySparesAVersionThatWasWrittenAfterTheScan(t *testing.T) {
	f := newAttemptFixture(t)
	expire := func(scanned *metadatapb.Object) metadatapb.Code {
		expiry := &metadatapb.Expiry{Index: scanned.Index, ModifiedUnixMs: scanned.ModifiedUnixMs}
		return f.sendToBucket(clusterpb.Versioning_VERSIONING_NEVER_ENABLED, newDeletion(&metadatapb.DeleteObject{Expiry: expiry}))
	}
	f.sendPut(nil)
	scanned := f.findVersion("")
	f.sendPut(nil)
	require.Equal(t, metadatapb.Code_CODE_PRECONDITION_FAILED, expire(scanned))
	require.Equal(t, metadatapb.Code_CODE_OK, expire(f.findVersion("")))
	require.Nil(t, f.findVersion(""))
}

func TestLockFenceWaitsForAStagedLockAndRefusesLaterOnes(t *testing.T) {
	f := newAttemptFixture(t)
	sendLockedPut := func(incarnations ...uint64) metadatapb.Code {
		put := newPut(f.sequence+1, "key")
		put.GetPutObject().Incarnations = incarnations
		put.Bucket = &metadatapb.BucketRef{Id: testBucketID, Generation: 1}
		put.Bucket.ObjectLock = &clusterpb.ObjectLock{Mode: compliance, Days: 1}
		return f.sendMutation(nil, put).GetCode()
	}
	sendChange := func(change *metadatapb.RecoveryChange) metadatapb.Code {
		operation := &metadatapb.Mutation_ChangeRecovery{ChangeRecovery: change}
		return f.sendMutation(nil, &metadatapb.Mutation{Operation: operation}).GetCode()
	}
	addFence := func(id uint64) metadatapb.Code {
		return sendChange(&metadatapb.RecoveryChange{Operation: &metadatapb.RecoveryChange_AddLockFence{AddLockFence: id}})
	}
	sendLockedPut(1, 1)
	stagedSequence := f.sequence
	assert.Equal(t, metadatapb.Code_CODE_LOCKS_PENDING, addFence(1))
	assert.Equal(t, metadatapb.Code_CODE_LOCKS_FENCED, sendLockedPut())
	f.resolveStaged(stagedSequence, metadatapb.Decision_DECISION_FINALIZE)
	assert.Equal(t, metadatapb.Code_CODE_OK, addFence(1))

	addFence(2)
	sendChange(&metadatapb.RecoveryChange{Operation: &metadatapb.RecoveryChange_RemoveLockFence{RemoveLockFence: 1}})
	f.restartMachine()
	assert.Equal(t, metadatapb.Code_CODE_LOCKS_FENCED, sendLockedPut(), "the fence of another rollback remains")
	require.NoError(t, PrepareBackup(testShard, f.batch, &metadatapb.Backup{}, nil))
	f.restartMachine()
	assert.Equal(t, metadatapb.Code_CODE_OK, sendLockedPut(), "a backup that was taken during a rollback has no fence")
}
