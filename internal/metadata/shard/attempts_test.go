package shard

import (
	"errors"
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/internal/blob/blobpb"
	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
	"github.com/mobula-store/mobula/internal/format"
	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
	"github.com/mobula-store/mobula/internal/testenv"
)

const (
	testInvocationID = 77
	startUnixS       = 1_800_000_000
)

// attemptFixture sends each mutation under a new sequence, and keeps all sequences open.
type attemptFixture struct {
	*testReplica
	index, sequence uint64
	version         uint32
}

func newAttemptFixture(t *testing.T) *attemptFixture { return newFixtureOfVersion(t, FormatVersion) }

func newFixtureOfVersion(t *testing.T, version uint32) *attemptFixture {
	f := &attemptFixture{testReplica: newTestReplica(t), version: version}
	f.setClock(time.Second, startUnixS)
	return f
}

func (f *attemptFixture) sendCommand(command *metadatapb.Command) []*metadatapb.Outcome {
	f.index++
	command.Version = f.version
	defer f.restartMachine()
	return f.applyCommand(f.index, command)
}

func (f *attemptFixture) setClock(shardTime time.Duration, unixS int64) {
	f.sendCommand(&metadatapb.Command{Clock: &metadatapb.ClockReading{TimeMs: shardTime.Milliseconds(), UnixS: unixS}})
}

func newAttempt(number uint32) *metadatapb.Attempt {
	return &metadatapb.Attempt{InvocationId: testInvocationID, Number: number, SignedUnixS: startUnixS, DeadlineMs: math.MaxInt64}
}

func (f *attemptFixture) sendMutation(attempt *metadatapb.Attempt, mutation *metadatapb.Mutation) *metadatapb.Outcome {
	f.sequence++
	mutation.Attempt = attempt
	command := newCommand(f.t, f.sequence, mutation)
	for distance := uint64(2); distance <= f.sequence; distance++ {
		command.Progress.OpenDistances = append(command.Progress.OpenDistances, distance)
	}
	return f.sendCommand(command)[0]
}

func (f *attemptFixture) sendPut(attempt *metadatapb.Attempt, incarnations ...uint64) metadatapb.Code {
	mutation := newPut(f.sequence+1, "key")
	mutation.GetPutObject().Incarnations = incarnations
	return f.sendMutation(attempt, mutation).GetCode()
}

func (f *attemptFixture) sendDeletion(attempt *metadatapb.Attempt) metadatapb.Code {
	deletion := &metadatapb.Mutation_DeleteObject{DeleteObject: &metadatapb.DeleteObject{Key: "key"}}
	return f.sendMutation(attempt, &metadatapb.Mutation{Operation: deletion}).GetCode()
}

func (f *attemptFixture) resolveStaged(sequence uint64, decision metadatapb.Decision) {
	f.sendCommand(&metadatapb.Command{Resolutions: []*metadatapb.Resolution{{Writer: testWriter, Sequence: sequence, Decision: decision}}})
}

func (f *attemptFixture) getCurrentSequence() uint64 {
	return getRow[metadatapb.Object](&rowReader{reader: f.database}, makeKey(tableObject, testBucketID, "key")).GetBlob().GetId().GetSequence()
}

func newRefusal() *metadatapb.Mutation {
	return &metadatapb.Mutation{Operation: &metadatapb.Mutation_RefuseAttempts{RefuseAttempts: &metadatapb.RefuseAttempts{Key: "key"}}}
}

func newAdmission() *metadatapb.Mutation {
	return &metadatapb.Mutation{Operation: &metadatapb.Mutation_AdmitAttempt{AdmitAttempt: &metadatapb.AdmitAttempt{}}}
}

func TestFirstAttemptStoresNoFence(t *testing.T) {
	f := newAttemptFixture(t)
	require.Equal(t, metadatapb.Code_CODE_OK, f.sendPut(newAttempt(1)))
	require.Empty(t, f.dumpRows(tablePeriodFence, tableFenceExpiry))
}

func TestLateAttemptIsVoidButItsFinalizationIsNot(t *testing.T) {
	f := newAttemptFixture(t)
	require.Equal(t, metadatapb.Code_CODE_OK, f.sendPut(&metadatapb.Attempt{DeadlineMs: 2000}, 1, 1))
	f.setClock(3*time.Second, startUnixS)
	f.setClock(0, startUnixS)
	require.Equal(t, metadatapb.Code_CODE_LATE, f.sendPut(&metadatapb.Attempt{DeadlineMs: 2000}, 1, 1))
	require.Equal(t, metadatapb.Code_CODE_LATE, f.sendPut(&metadatapb.Attempt{DeadlineMs: 2000}))
	f.resolveStaged(1, metadatapb.Decision_DECISION_FINALIZE)
	require.EqualValues(t, 1, f.getCurrentSequence())
}

func TestRetryExecutesAfterStagedAttempt(t *testing.T) {
	for decision, expected := range map[metadatapb.Decision]struct {
		sequence   uint64
		fenceCount int
	}{
		metadatapb.Decision_DECISION_FINALIZE:            {1, 1},
		metadatapb.Decision_DECISION_ABORT:               {3, 1},
		metadatapb.Decision_DECISION_FINALIZE_UNVERIFIED: {1, 0},
	} {
		f := newAttemptFixture(t)
		require.Equal(t, metadatapb.Code_CODE_OK, f.sendPut(newAttempt(1), 1, 1))
		require.Equal(t, metadatapb.Code_CODE_ATTEMPT_VOID, f.sendMutation(newAttempt(2), newRefusal()).GetCode())
		require.Equal(t, metadatapb.Code_CODE_DEFERRED, f.sendPut(newAttempt(3)))
		f.resolveStaged(1, decision)
		require.Equal(t, expected.sequence, f.getCurrentSequence(), decision)
		require.Len(t, f.dumpRows(tablePeriodFence, tableFenceExpiry), expected.fenceCount, decision)
	}
}

func TestFencedAttemptIsNotStagedAndFreesItsCopies(t *testing.T) {
	f := newAttemptFixture(t)
	require.Equal(t, metadatapb.Code_CODE_OK, f.sendPut(newAttempt(2)))
	require.Equal(t, metadatapb.Code_CODE_STAGING_ABORTED, f.sendPut(newAttempt(1), 1, 1))
	require.Empty(t, f.listGarbage())
	require.Equal(t, metadatapb.Code_CODE_ALREADY_APPLIED, f.sendPut(newAttempt(1)))
	require.Len(t, f.listGarbage(), 2)
	require.Equal(t, metadatapb.Code_CODE_INVALID, f.sendPut(newAttempt(3), 1, 1))
	require.EqualValues(t, 1, f.getCurrentSequence())
}

func TestExpiredFenceStillVoidsItsAttempts(t *testing.T) {
	const lifetimeS = int64(FenceLifetime / time.Second)
	f := newAttemptFixture(t)
	require.Equal(t, metadatapb.Code_CODE_OK, f.sendPut(newAttempt(2)))

	// A wall clock that jumps ahead expires nothing.
	f.setClock(FenceLifetime, startUnixS+1e8)
	require.Len(t, f.dumpRows(tablePeriodFence, tableFenceExpiry), 1)
	fenced, slow := newAttempt(1), newAttempt(1)
	slow.InvocationId++
	fenced.AdmittedMs, slow.AdmittedMs = f.sendMutation(fenced, newAdmission()).GetAdmittedMs(), f.sendMutation(slow, newAdmission()).GetAdmittedMs()

	f.setClock(FenceLifetime*3/2, startUnixS+lifetimeS)
	require.Empty(t, f.dumpRows(tablePeriodFence, tableFenceExpiry))
	require.Equal(t, metadatapb.Code_CODE_ATTEMPT_VOID, f.sendPut(fenced))
	require.Equal(t, metadatapb.Code_CODE_STAGING_ABORTED, f.sendPut(fenced, 1, 1))
	require.Zero(t, f.sendMutation(fenced, newAdmission()).GetAdmittedMs())
	require.Equal(t, metadatapb.Code_CODE_OK, f.sendPut(slow))

	f.setClock(2*FenceLifetime, startUnixS+2*lifetimeS)
	require.Equal(t, metadatapb.Code_CODE_ATTEMPT_VOID, f.sendPut(slow))

	// All clocks are corrected to a time before the expired fence.
	f.setClock(2*FenceLifetime, startUnixS-10*lifetimeS)
	fresh := newAttempt(1)
	fresh.InvocationId, fresh.SignedUnixS = 1, startUnixS-10*lifetimeS
	require.Equal(t, metadatapb.Code_CODE_OK, f.sendPut(fresh))
}

// A staged write is not checked when it executes, so it must not join a queue in which its retry waits.
func TestAttemptIsNotStagedBehindItsQueuedRetry(t *testing.T) {
	f := newAttemptFixture(t)
	require.Equal(t, metadatapb.Code_CODE_OK, f.sendPut(nil, 1, 1))
	require.Equal(t, metadatapb.Code_CODE_DEFERRED, f.sendPut(newAttempt(2)))
	f.sendPut(newAttempt(1), 1, 1)
	f.resolveStaged(1, metadatapb.Decision_DECISION_FINALIZE)
	require.EqualValues(t, 2, f.getCurrentSequence())
	f.resolveStaged(3, metadatapb.Decision_DECISION_FINALIZE)
	require.EqualValues(t, 2, f.getCurrentSequence())
}

func TestRefusalVoidsOnlyTheEarlierAttempts(t *testing.T) {
	f := newAttemptFixture(t)
	require.Equal(t, metadatapb.Code_CODE_OK, f.sendMutation(newAttempt(2), newRefusal()).GetCode())
	require.Equal(t, metadatapb.Code_CODE_ATTEMPT_VOID, f.sendPut(newAttempt(1)))
	require.Zero(t, f.getCurrentSequence())
	require.Equal(t, metadatapb.Code_CODE_OK, f.sendPut(newAttempt(3)))
}

func TestRetryOfAConditionalWriteFindsItsOutcomeAfterAnotherWrite(t *testing.T) {
	f := newAttemptFixture(t)
	sendCreation := func(attempt *metadatapb.Attempt) metadatapb.Code {
		mutation := newPut(f.sequence+1, "key")
		mutation.GetPutObject().Condition = &metadatapb.Condition{MustNotExist: true}
		return f.sendMutation(attempt, mutation).GetCode()
	}
	require.Equal(t, metadatapb.Code_CODE_OK, sendCreation(newAttempt(1)))
	require.Equal(t, metadatapb.Code_CODE_OK, f.sendPut(nil))
	require.Equal(t, metadatapb.Code_CODE_ALREADY_APPLIED, sendCreation(newAttempt(2)))
}

func TestFenceOfAReplacedVersionOutlastsASlowRetry(t *testing.T) {
	f := newAttemptFixture(t)
	require.Equal(t, metadatapb.Code_CODE_OK, f.sendPut(newAttempt(1)))
	require.Equal(t, metadatapb.Code_CODE_OK, f.sendPut(nil))
	f.setClock(FenceLifetime, startUnixS)
	f.sendMutation(newAttempt(2), newAdmission())
	f.setClock(FenceLifetime+time.Minute, startUnixS)
	require.Equal(t, metadatapb.Code_CODE_ALREADY_APPLIED, f.sendPut(newAttempt(2)))
}

func TestVersion2StagesAnOverwriteAndFencesNoVersion(t *testing.T) {
	f := newFixtureOfVersion(t, format.Version2)
	require.Equal(t, metadatapb.Code_CODE_OK, f.sendPut(newAttempt(1)))
	require.Equal(t, metadatapb.Code_CODE_OK, f.sendPut(newAttempt(1), 1, 1))
	f.resolveStaged(2, metadatapb.Decision_DECISION_FINALIZE)
	require.EqualValues(t, 2, f.getCurrentSequence())
	require.Empty(t, f.dumpRows(tablePeriodFence, tableFenceExpiry))
}

func TestAbortKeepsThePredecessorOfAnOverwriteStagedByVersion2(t *testing.T) {
	f := newFixtureOfVersion(t, format.Version2)
	require.Equal(t, metadatapb.Code_CODE_OK, f.sendPut(nil))
	require.Equal(t, metadatapb.Code_CODE_OK, f.sendPut(nil, 1, 1))
	f.version = FormatVersion
	require.NoError(t, PrepareBackup(testShard, f.batch, &metadatapb.Backup{}, nil))
	f.restartMachine()
	require.Len(t, f.dumpRows(tablePending, tablePending), 1)
	f.resolveStaged(2, metadatapb.Decision_DECISION_ABORT)
	f.resolveStaged(2, metadatapb.Decision_DECISION_FINALIZE)
	require.EqualValues(t, 1, f.getCurrentSequence())
	require.Empty(t, f.dumpRows(tablePending, tablePending))
	require.Empty(t, f.listGarbage())
}

// restoreStagedOverwrite restores an overwrite that version 2 has staged with sequence 2, and returns its blob.
func restoreStagedOverwrite(t *testing.T, versioning clusterpb.Versioning) (*attemptFixture, *blobpb.Blob) {
	f := newFixtureOfVersion(t, format.Version2)
	require.Equal(t, metadatapb.Code_CODE_OK, f.sendPut(nil))
	overwrite := newPut(2, "key")
	command, stored := newCommand(t, 2, overwrite), overwrite.GetPutObject().Object.Blob
	overwrite.GetPutObject().Incarnations, overwrite.Bucket.Versioning = []uint64{1, 1}, versioning
	command.Mutations[0] = encodeMessage(t, overwrite)
	require.Equal(t, metadatapb.Code_CODE_OK, f.sendCommand(command)[0].GetCode())
	f.version = FormatVersion
	require.NoError(t, PrepareBackup(testShard, f.batch, &metadatapb.Backup{}, nil))
	f.restartMachine()
	return f, stored
}

func TestProbeDoesNotAbortARestoredOverwrite(t *testing.T) {
	for _, versioning := range []clusterpb.Versioning{
		clusterpb.Versioning_VERSIONING_NEVER_ENABLED, clusterpb.Versioning_VERSIONING_ENABLED,
	} {
		f, stored := restoreStagedOverwrite(t, versioning)
		// Both copies have moved since the backup, so the resolver finds none.
		f.sendCommand(&metadatapb.Command{Resolutions: []*metadatapb.Resolution{
			{Writer: testWriter, Sequence: 2, Decision: metadatapb.Decision_DECISION_ABORT, Probed: stored.Copies},
		}})
		require.Empty(t, f.listGarbage())
		f.resolveStaged(2, metadatapb.Decision_DECISION_FINALIZE)
		require.EqualValues(t, 2, f.getCurrentSequence())
	}
}

func TestCheckAbortsARestoredOverwriteOnlyIfItHasSearchedForEveryCopy(t *testing.T) {
	for omittedCount, expectedSequence := range map[int]uint64{1: 2, 0: 1} {
		f, stored := restoreStagedOverwrite(t, clusterpb.Versioning_VERSIONING_NEVER_ENABLED)
		stored.Copies = stored.Copies[omittedCount:]
		change := &metadatapb.RecoveryChange{Operation: &metadatapb.RecoveryChange_AbortRestoredWrite{AbortRestoredWrite: stored}}
		abort := &metadatapb.Mutation{Operation: &metadatapb.Mutation_ChangeRecovery{ChangeRecovery: change}}
		f.sendCommand(newCommand(t, 3, abort))
		f.resolveStaged(2, metadatapb.Decision_DECISION_FINALIZE)
		require.Equal(t, expectedSequence, f.getCurrentSequence())
	}
}

func TestRetryOfADeletionFindsItsFence(t *testing.T) {
	f := newAttemptFixture(t)
	require.Equal(t, metadatapb.Code_CODE_OK, f.sendDeletion(newAttempt(1)))
	require.Equal(t, metadatapb.Code_CODE_OK, f.sendPut(nil))
	require.Equal(t, metadatapb.Code_CODE_OK, f.sendDeletion(newAttempt(2)))
	require.EqualValues(t, 2, f.getCurrentSequence())
}

func TestKnownBugRetryAfterTheFenceHasExpiredAppliesAgain(t *testing.T) {
	f := newAttemptFixture(t)
	require.Equal(t, metadatapb.Code_CODE_OK, f.sendPut(newAttempt(1)))
	require.Equal(t, metadatapb.Code_CODE_OK, f.sendPut(nil))
	retry := newAttempt(2)
	retry.SignedUnixS += int64(2 * FenceLifetime / time.Second)
	f.setClock(2*FenceLifetime, retry.SignedUnixS)
	var violation error
	if f.sendPut(retry); f.getCurrentSequence() != 2 {
		violation = errors.New("the retry replaced a confirmed write")
	}
	testenv.ExpectBug(t, "K2", violation)
}

func TestRestoreFromAnOldReplicaFinalizesAStagedWrite(t *testing.T) {
	f := newAttemptFixture(t)
	require.Equal(t, metadatapb.Code_CODE_OK, f.sendPut(nil, 1, 1))
	f.sendCommand(&metadatapb.Command{Restored: true})
	f.resolveStaged(1, metadatapb.Decision_DECISION_ABORT)
	require.EqualValues(t, 1, f.getCurrentSequence())
}

func TestRestoreFinalizesAStagedWrite(t *testing.T) {
	f := newAttemptFixture(t)
	require.Equal(t, metadatapb.Code_CODE_OK, f.sendPut(nil, 1, 1))
	require.NoError(t, PrepareBackup(testShard, f.batch, &metadatapb.Backup{}, nil))
	f.restartMachine()
	// A node that has been drained since the backup refuses the copy.
	f.resolveStaged(1, metadatapb.Decision_DECISION_ABORT)
	require.EqualValues(t, 1, f.getCurrentSequence())
}

func TestOverwriteIsStagedFromFormatVersion4(t *testing.T) {
	for version, expected := range map[uint32]metadatapb.Code{
		format.Version3: metadatapb.Code_CODE_STAGING_ABORTED, format.Version4: metadatapb.Code_CODE_OK,
	} {
		f := newFixtureOfVersion(t, version)
		require.Equal(t, metadatapb.Code_CODE_OK, f.sendPut(nil))
		require.Equal(t, expected, f.sendPut(nil, 1, 1))
		require.EqualValues(t, 1, f.getCurrentSequence())
	}
}

// A load balancer can deliver one attempt twice.
func TestDuplicateOfAnAttemptIsNotStaged(t *testing.T) {
	f := newAttemptFixture(t)
	require.Equal(t, metadatapb.Code_CODE_OK, f.sendPut(newAttempt(1), 1, 1))
	require.Equal(t, metadatapb.Code_CODE_STAGING_ABORTED, f.sendPut(newAttempt(1), 1, 1), "behind the pending one")
	f.resolveStaged(1, metadatapb.Decision_DECISION_FINALIZE)
	require.Equal(t, metadatapb.Code_CODE_STAGING_ABORTED, f.sendPut(newAttempt(1), 1, 1), "over its version")
}

// The resend is confirmed and has not executed, so it has stored no fingerprint yet.
func TestDelayedRequestIsNotStagedBehindItsResend(t *testing.T) {
	f := newAttemptFixture(t)
	newRequest := func(signedUnixS int64) *metadatapb.Attempt {
		request := &metadatapb.UnidentifiedRequest{HeaderHash: 1, SignedUnixS: signedUnixS}
		return &metadatapb.Attempt{DeadlineMs: math.MaxInt64, Unidentified: request}
	}
	require.Equal(t, metadatapb.Code_CODE_OK, f.sendPut(newRequest(startUnixS+5), 1, 1))
	require.Equal(t, metadatapb.Code_CODE_OK, f.sendPut(nil, 1, 1))
	require.Equal(t, metadatapb.Code_CODE_STAGING_ABORTED, f.sendPut(newRequest(startUnixS), 1, 1))
}

func TestFenceLastsItsLifetimeAcrossPeriodsAndFormatVersions(t *testing.T) {
	const period = time.Duration(fencePeriodMs) * time.Millisecond
	for _, version := range []uint32{format.Version3, format.Version4} {
		for _, storedAt := range []time.Duration{period - time.Millisecond, period, period + time.Millisecond} {
			f := newFixtureOfVersion(t, version)
			f.setClock(storedAt, startUnixS)
			require.Equal(t, metadatapb.Code_CODE_OK, f.sendDeletion(newAttempt(1)))
			require.Equal(t, metadatapb.Code_CODE_OK, f.sendPut(nil))
			// Each retry extends the fence.
			for lifetimeCount := range time.Duration(3) {
				f.version = format.Version4
				f.setClock(storedAt+(lifetimeCount+1)*FenceLifetime, startUnixS)
				require.Equal(t, metadatapb.Code_CODE_OK, f.sendDeletion(newAttempt(2)))
				require.EqualValues(t, 2, f.getCurrentSequence(), "version %d, stored at %v", version, storedAt)
			}
			f.setClock(storedAt+4*FenceLifetime+period, startUnixS)
			require.Empty(t, f.dumpRows(tablePeriodFence, tableFenceExpiry))
		}
	}
}
