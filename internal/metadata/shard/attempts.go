package shard

// A client's write may be sent several times, through any gateways, and an abandoned attempt may arrive last. A retry
// therefore stores a fence with its outcome, and the shard answers every other attempt from that fence. A first attempt
// stores only its invocation ID, in the version that it writes, where a retry finds it. A conditional one that succeeds
// stores a fence too: once its version has been replaced, its retry would fail the condition and report that nothing was applied.
//
// A staged write is checked when it is staged, since its writer may confirm it from then on. A retry is never staged,
// so it executes after the staged attempts of its key, and none is staged behind it. Every other mutation meets the fences when it executes.
//
// A fence is deleted after FenceLifetime of shard time. Header.expired_signed_unix_s then stands in for it: the attempts
// that it fenced were signed no later than its retry, by the same clock.

import (
	"crypto/sha256"
	"encoding/binary"
	"math"
	"slices"
	"time"

	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
)

const (
	// FenceLifetime exceeds twice the clock skew that a gateway accepts in a signature,
	// so an attempt that is signed now is newer than every expired fence.
	FenceLifetime = 45 * time.Minute
	// maxSignatureSkew is the skew that a gateway accepts, and a margin for the way to the log.
	maxSignatureSkew = 16 * time.Minute
	// maxExpiredFencesPerCommand exceeds the fences that one batch of mutations can add.
	maxExpiredFencesPerCommand = 512
	// maxSearchedVersionCount bounds the noncurrent versions among which a retry looks for an earlier attempt's.
	maxSearchedVersionCount = 16
)

// advanceClock applies a leader's clock reading. Shard time never decreases.
func (m *Machine) advanceClock(reading *metadatapb.ClockReading) {
	m.header.TimeMs, m.header.LeaderUnixS = max(m.header.TimeMs, reading.TimeMs), reading.UnixS
	m.putRow([]byte{tableHeader}, m.header)
}

// makeFenceKey names the fence of one target of an invocation. DeleteObjects has a target for each key and version ID.
func makeFenceKey(mutation *metadatapb.Mutation) []byte {
	key, _ := getChangedKey(mutation)
	if request := mutation.GetRefuseAttempts(); request != nil {
		key.key = request.Key
	}
	// The invocation ID covers the operation, and the upload and part.
	target := sha256.Sum256([]byte(mutation.GetDeleteObject().GetVersionId() + stringTerminator + key.key))
	return makeKey(tableFence, mutation.Attempt.InvocationId, string(target[:16]))
}

// makeRefusalKey names the fence that covers all targets of an invocation.
func makeRefusalKey(invocationID uint64) []byte { return makeKey(tableFence, invocationID, "") }

func newVoidOutcome(message string) *metadatapb.Outcome {
	return &metadatapb.Outcome{Code: metadatapb.Code_CODE_ATTEMPT_VOID, Message: message}
}

// isLate reports whether mutation has reached the log after its deadline.
func (m *Machine) isLate(mutation *metadatapb.Mutation) bool {
	return mutation.Attempt != nil && m.header.TimeMs > mutation.Attempt.DeadlineMs
}

// checkFences returns the answer to an attempt that must not execute. It reads no row unless the invocation has a fence.
func (m *Machine) checkFences(mutation *metadatapb.Mutation) (outcome *metadatapb.Outcome, isFenced bool) {
	attempt := mutation.Attempt
	if attempt.GetInvocationId() == 0 {
		return nil, false
	}
	if m.fenceCounts[attempt.InvocationId] > 0 {
		if fence := getRow[metadatapb.Fence](&m.rowReader, makeFenceKey(mutation)); fence != nil {
			return fence.Outcome, true
		}
		refusal := getRow[metadatapb.Fence](&m.rowReader, makeRefusalKey(attempt.InvocationId))
		if refusal != nil && isRefused(attempt, refusal) {
			return newVoidOutcome("a later attempt of the request has been answered"), true
		}
	}
	if m.mayHaveLostFence(attempt) {
		return newVoidOutcome("the request was signed too long ago to rule out that a later attempt has been answered"), true
	}
	return nil, false
}

// mayStageAttempt reports whether no other attempt of mutation's invocation has a fence, or will execute before mutation.
func (m *Machine) mayStageAttempt(mutation *metadatapb.Mutation) bool {
	invocationID := mutation.Attempt.GetInvocationId()
	if invocationID == 0 {
		return true
	}
	key, _ := getChangedKey(mutation)
	_, isFenced := m.checkFences(mutation)
	return !isFenced && !slices.ContainsFunc(m.pending.queues[key], func(write *pendingWrite) bool {
		return write.Mutation.Attempt.GetInvocationId() == invocationID
	})
}

// mayHaveLostFence reports whether a fence against attempt may have expired.
func (m *Machine) mayHaveLostFence(attempt *metadatapb.Attempt) bool {
	isRecentlyAdmitted := attempt.AdmittedMs != 0 && m.header.TimeMs < attempt.AdmittedMs+FenceLifetime.Milliseconds()
	// Without this, a retry from a time when the clocks were ahead would void all writes after their correction.
	age := time.Duration(m.header.LeaderUnixS-attempt.SignedUnixS) * time.Second
	return attempt.SignedUnixS <= m.header.ExpiredSignedUnixS && !isRecentlyAdmitted && age.Abs() > maxSignatureSkew
}

// executeAttempt is executeMutation, at most once for the attempts of an invocation. isExecuted is false if another has decided.
func (m *Machine) executeAttempt(mutation *metadatapb.Mutation) (outcome *metadatapb.Outcome, isExecuted bool) {
	if mutation.Attempt.GetInvocationId() == 0 || mutation.GetRefuseAttempts() != nil || mutation.GetAdmitAttempt() != nil {
		return m.executeMutation(mutation), true
	}
	outcome, isDecided := m.checkFences(mutation)
	isRetry := mutation.Attempt.Number > 1
	if !isDecided && isRetry {
		outcome, isDecided = m.findEarlierVersion(mutation)
	}
	if !isDecided {
		outcome = m.executeMutation(mutation)
	}
	isConditional := mutation.GetPutObject().GetCondition() != nil || mutation.GetDeleteObject().GetCondition() != nil
	if isRetry || isConditional && !isDecided && outcome.GetCode() == metadatapb.Code_CODE_OK {
		m.fenceOutcome(mutation, outcome)
	}
	return outcome, !isDecided
}

// fenceOutcome makes an attempt's outcome the answer to the other attempts.
func (m *Machine) fenceOutcome(mutation *metadatapb.Mutation, outcome *metadatapb.Outcome) {
	switch code := outcome.GetCode(); {
	case code == metadatapb.Code_CODE_ATTEMPT_VOID, code == metadatapb.Code_CODE_UNVERIFIED, code == metadatapb.Code_CODE_PART_CHANGED:
		// The client gets a 503, or the gateway starts the completion again.
	case mutation.GetCreateUpload() != nil:
		// Each attempt has its own upload ID, so a later one needs its own upload.
		m.putFence(makeRefusalKey(mutation.Attempt.InvocationId), mutation.Attempt, nil)
	case mutation.GetPutObject() != nil && outcome == nil:
		m.putFence(makeFenceKey(mutation), mutation.Attempt, newAppliedOutcome(mutation.GetPutObject().Object))
	default:
		m.putFence(makeFenceKey(mutation), mutation.Attempt, outcome)
	}
}

// newAppliedOutcome keeps what the replies to PutObject and CopyObject need of version.
func newAppliedOutcome(version *metadatapb.Object) *metadatapb.Outcome {
	return &metadatapb.Outcome{Code: metadatapb.Code_CODE_ALREADY_APPLIED, Object: &metadatapb.Object{
		Md5: version.Md5, PartCount: version.PartCount, ModifiedUnixMs: version.ModifiedUnixMs, VersionId: version.VersionId,
		Attributes: &metadatapb.Attributes{Checksum: version.Attributes.GetChecksum()},
	}}
}

// findEarlierVersion returns the outcome of the attempt that wrote a recent version or delete marker of mutation's key.
func (m *Machine) findEarlierVersion(mutation *metadatapb.Mutation) (outcome *metadatapb.Outcome, found bool) {
	var key string
	switch operation := mutation.Operation.(type) {
	case *metadatapb.Mutation_PutObject:
		key = operation.PutObject.Object.Key
	case *metadatapb.Mutation_RefuseAttempts:
		key = operation.RefuseAttempts.Key
	case *metadatapb.Mutation_DeleteObject:
		if key = operation.DeleteObject.Key; operation.DeleteObject.VersionId != "" {
			return nil, false
		}
	default:
		return nil, false
	}
	bucketID := mutation.Bucket.GetId()
	versions := []*metadatapb.Object{getRow[metadatapb.Object](&m.rowReader, makeKey(tableObject, bucketID, key))}
	if m.getBucket(bucketID, false).LastOrdinal > 0 {
		versions = append(versions, m.listHistory(bucketID, key, math.MaxUint64, maxSearchedVersionCount)...)
	}
	position := slices.IndexFunc(versions, func(version *metadatapb.Object) bool {
		return version.GetInvocationId() == mutation.Attempt.InvocationId
	})
	if position < 0 {
		return nil, false
	}
	version := versions[position]
	if version.DeleteMarker {
		return newVersionOutcome(version), true
	}
	if id := version.Blob.GetId(); m.pending.findStaged(id.GetWriter(), id.GetSequence()) != nil {
		// An executed write is pending only while a site may lack its bytes.
		return newOutcome(metadatapb.Code_CODE_UNVERIFIED), true
	}
	return newAppliedOutcome(version), true
}

// refuseAttempts precedes a gateway's own refusal of a retry. It fences the attempts up to that one, and returns the outcome
// of one that has been applied. A later attempt may still execute: SDKs resend after a refusal of a damaged body.
func (m *Machine) refuseAttempts(mutation *metadatapb.Mutation) *metadatapb.Outcome {
	attempt := mutation.Attempt
	if slices.ContainsFunc(m.pending.writes, func(write *pendingWrite) bool {
		return isStaged(write.Mutation) && write.Mutation.Attempt.GetInvocationId() == attempt.InvocationId
	}) {
		return newVoidOutcome("an earlier attempt of the request is still being decided")
	}
	m.putFence(makeRefusalKey(attempt.InvocationId), attempt, nil)
	if fence := getRow[metadatapb.Fence](&m.rowReader, makeFenceKey(mutation)); fence.GetOutcome().GetCode() == metadatapb.Code_CODE_ALREADY_APPLIED {
		return fence.Outcome
	}
	outcome, _ := m.findEarlierVersion(mutation)
	return outcome
}

// admitAttempt returns the shard's time if attempt has no fence. A fence that is stored later lasts until FenceLifetime after that.
func (m *Machine) admitAttempt(attempt *metadatapb.Attempt) *metadatapb.Outcome {
	if m.mayHaveLostFence(attempt) {
		return nil
	}
	if count := m.fenceCounts[attempt.InvocationId]; count > 0 {
		refusal := getRow[metadatapb.Fence](&m.rowReader, makeRefusalKey(attempt.InvocationId))
		if count > 1 || refusal == nil || isRefused(attempt, refusal) {
			return nil
		}
	}
	return &metadatapb.Outcome{AdmittedMs: m.header.TimeMs}
}

// isRefused orders attempts by number, and by time for a client that does not number them.
func isRefused(attempt *metadatapb.Attempt, refusal *metadatapb.Fence) bool {
	return attempt.Number < refusal.Number || attempt.Number == refusal.Number && attempt.SignedUnixS <= refusal.SignedUnixS
}

func makeFenceExpiryKey(key []byte, fence *metadatapb.Fence) []byte {
	return makeKey(tableFenceExpiry, uint64(fence.TimeMs), string(key))
}

// putFence stores a fence, or extends it to cover attempt.
func (m *Machine) putFence(key []byte, attempt *metadatapb.Attempt, outcome *metadatapb.Outcome) {
	fence := &metadatapb.Fence{Outcome: outcome, Number: attempt.Number, SignedUnixS: attempt.SignedUnixS, TimeMs: m.header.TimeMs}
	if previous := getRow[metadatapb.Fence](&m.rowReader, key); previous != nil {
		fence.Number, fence.SignedUnixS = max(fence.Number, previous.Number), max(fence.SignedUnixS, previous.SignedUnixS)
		m.deleteRow(makeFenceExpiryKey(key, previous))
	} else {
		m.fenceCounts[attempt.InvocationId]++
	}
	m.putRow(key, fence)
	m.putValue(makeFenceExpiryKey(key, fence), binary.BigEndian.AppendUint64(nil, uint64(fence.SignedUnixS)))
	m.oldestFenceMs = min(m.oldestFenceMs, fence.TimeMs)
}

func (m *Machine) loadFences() {
	m.fenceCounts, m.oldestFenceMs = map[uint64]uint32{}, math.MaxInt64
	m.scanPrefix([]byte{tableFenceExpiry}, func(key, _ []byte) {
		m.fenceCounts[parseNumber(key[numberKeySize:])]++
		m.oldestFenceMs = min(m.oldestFenceMs, int64(parseNumber(key)))
	})
}

func (m *Machine) expireFences() {
	cutoffMs := m.header.TimeMs - FenceLifetime.Milliseconds()
	if m.oldestFenceMs >= cutoffMs {
		return
	}
	expiredCount := 0
	stopKey := m.scanRange(makeKey(tableFenceExpiry, uint64(m.oldestFenceMs), ""), []byte{tableFenceExpiry + 1}, func(key, signedUnixS []byte) bool {
		if int64(parseNumber(key)) >= cutoffMs || expiredCount == maxExpiredFencesPerCommand {
			return false
		}
		expiredCount++
		m.header.ExpiredSignedUnixS = max(m.header.ExpiredSignedUnixS, int64(binary.BigEndian.Uint64(signedUnixS)))
		invocationID := parseNumber(key[numberKeySize:])
		if m.fenceCounts[invocationID]--; m.fenceCounts[invocationID] == 0 {
			delete(m.fenceCounts, invocationID)
		}
		m.deleteRow(key[numberKeySize:])
		m.deleteRow(key)
		return true
	})
	if m.oldestFenceMs = math.MaxInt64; stopKey != nil {
		m.oldestFenceMs = int64(parseNumber(stopKey))
	}
	if expiredCount > 0 {
		m.putRow([]byte{tableHeader}, m.header)
	}
}
