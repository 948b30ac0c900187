package shard

// A client's write may be sent several times, through any gateways, and an abandoned attempt may arrive last. The entry
// that decides an attempt therefore stores a fence with its outcome, and the shard answers every other attempt from that fence.
// The exception is the most common write: a first attempt that writes a version stores only its invocation ID, in that
// version, where the other attempts find it. Its fence is stored by the entry in which the version stops being current.
//
// A staged write is checked when it is staged, since its writer may confirm it from then on. A retry is never staged,
// so it executes after the staged attempts of its key, and none is staged behind it. Every other mutation meets the fences when it executes.
//
// A fence lasts at least FenceLifetime of shard time. Header.expired_signed_unix_s then stands in for it: the attempts
// that it fenced were signed no later than the last one that met it, by the same clock.

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/mobula-store/mobula/internal/format"
	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
)

const (
	// FenceLifetime exceeds twice the clock skew that a gateway accepts in a signature,
	// so an attempt that is signed now is newer than every expired fence.
	FenceLifetime = 45 * time.Minute
	// maxSignatureSkew is the skew that a gateway accepts, and a margin for the way to the log.
	maxSignatureSkew = 16 * time.Minute
	// maxSearchedVersionCount bounds the noncurrent versions among which a retry looks for an earlier attempt's.
	maxSearchedVersionCount = 16
)

// advanceClock applies a leader's clock reading. Shard time never decreases.
func (m *Machine) advanceClock(reading *metadatapb.ClockReading) {
	m.header.TimeMs, m.header.LeaderUnixS = max(m.header.TimeMs, reading.TimeMs), reading.UnixS
	if reading.ClockId != 0 {
		m.header.ClockId, m.header.ClockReadingMs = reading.ClockId, reading.TimeMs
	}
	m.putRow([]byte{tableHeader}, m.header)
}

// makeFenceKey names the fence of one target of an invocation. DeleteObjects has a target for each key and version ID.
func makeFenceKey(mutation *metadatapb.Mutation) []byte {
	key, _ := getChangedKey(mutation)
	deletion := mutation.GetDeleteObject()
	target := deletion.GetVersionId()
	if deletion.GetIsRepeated() {
		target += stringTerminator + deletion.Condition.GetEtag()
	}
	return makeTargetKey(mutation.Attempt.InvocationId, key.key, target)
}

// makeTargetKey takes an empty key for a part. The invocation ID covers the operation, and the upload and part.
func makeTargetKey(invocationID uint64, key, versionID string) []byte {
	target := sha256.Sum256([]byte(versionID + stringTerminator + key))
	return makeKey(tableFence, invocationID, string(target[:16]))
}

// makeRefusalKey names the fence that covers all targets of an invocation.
func makeRefusalKey(invocationID uint64) []byte { return makeKey(tableFence, invocationID, "") }

func newVoidOutcome(message string) *metadatapb.Outcome {
	return &metadatapb.Outcome{Code: metadatapb.Code_CODE_ATTEMPT_VOID, Message: message}
}

// isLate reports whether mutation may have reached the log after its deadline. Entries of format version 2 name no clock.
func (m *Machine) isLate(mutation *metadatapb.Mutation) bool {
	attempt := mutation.Attempt
	return attempt != nil && (m.header.TimeMs > attempt.DeadlineMs || attempt.ClockId != 0 && attempt.ClockId != m.header.ClockId)
}

// checkFences returns the answer to an attempt that must not execute.
func (m *Machine) checkFences(mutation *metadatapb.Mutation) (outcome *metadatapb.Outcome, isFenced bool) {
	attempt := mutation.Attempt
	if attempt.GetInvocationId() == 0 {
		return nil, false
	}
	if m.hasFences() {
		if fence := m.getFence(makeFenceKey(mutation)); fence != nil {
			return m.getFencedOutcome(attempt, fence), true
		}
		refusal := m.getFence(makeRefusalKey(attempt.InvocationId))
		if refusal != nil && isRefused(attempt, refusal) {
			return newVoidOutcome("a later attempt of the request has been answered"), true
		}
	}
	if m.mayHaveLostFence(attempt) {
		return newVoidOutcome("the request was signed too long ago to rule out that a later attempt has been answered"), true
	}
	return nil, false
}

// getFencedOutcome withholds the success of a write whose bytes a site may still lack.
func (m *Machine) getFencedOutcome(attempt *metadatapb.Attempt, fence *metadatapb.Fence) *metadatapb.Outcome {
	if m.HasVersion(format.Version3) && slices.ContainsFunc(m.pending.writes, func(write *pendingWrite) bool {
		return write.Unverified && write.Mutation.Attempt.GetInvocationId() == attempt.InvocationId
	}) {
		return newOutcome(metadatapb.Code_CODE_UNVERIFIED)
	}
	return fence.Outcome
}

// recordSigningTime precedes every fence of mutation's bucket.
func (m *Machine) recordSigningTime(mutation *metadatapb.Mutation) {
	if signedUnixS := mutation.Attempt.GetSignedUnixS(); signedUnixS != 0 && mutation.Bucket != nil && m.HasVersion(format.Version3) {
		bucket := m.getBucket(mutation.Bucket.Id, true)
		bucket.LastSignedUnixS = max(bucket.LastSignedUnixS, signedUnixS)
	}
}

// mayStageAttempt reports whether no other attempt of mutation's request has executed, or may execute before mutation.
func (m *Machine) mayStageAttempt(mutation *metadatapb.Mutation) bool {
	if _, isFenced := m.checkFences(mutation); isFenced || m.mayBeOvertaken(mutation) {
		return false
	}
	key, _ := getChangedKey(mutation)
	earlier, invocationID := m.pending.queues[key], mutation.Attempt.GetInvocationId()
	hasSameInvocation := func(write *pendingWrite) bool {
		return invocationID != 0 && write.Mutation.Attempt.GetInvocationId() == invocationID
	}
	if !m.HasVersion(format.Version4) {
		return !slices.ContainsFunc(earlier, hasSameInvocation)
	}
	if invocationID != 0 {
		if _, isApplied := m.findEarlierVersion(mutation); isApplied {
			return false
		}
	}
	if len(m.holds) > 0 { // A held write is in no queue.
		earlier = slices.Clone(m.pending.writes)
		earlier = slices.DeleteFunc(earlier, func(write *pendingWrite) bool { return write.key != key })
	}
	return !slices.ContainsFunc(earlier, func(write *pendingWrite) bool {
		return hasSameInvocation(write) || hasSameFingerprint(write.Mutation, mutation)
	})
}

func hasSameFingerprint(first, second *metadatapb.Mutation) bool {
	key := makeFingerprintKey(second)
	return key != nil && bytes.Equal(key, makeFingerprintKey(first))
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
		return m.executeUnlessOvertaken(mutation), true
	}
	outcome, isDecided := m.checkFences(mutation)
	isRetry := mutation.Attempt.Number > 1
	if !isDecided && (isRetry || m.HasVersion(format.Version3)) {
		outcome, isDecided = m.findEarlierVersion(mutation)
	}
	if !isDecided {
		outcome = m.executeUnlessOvertaken(mutation)
	}
	if isRetry || !isDecided && m.needsFence(mutation, outcome) {
		m.fenceOutcome(mutation, outcome)
	}
	return outcome, !isDecided
}

// needsFence reports whether a first attempt that has executed with outcome stores a fence.
func (m *Machine) needsFence(mutation *metadatapb.Mutation, outcome *metadatapb.Outcome) bool {
	isSuccess := outcome.GetCode() == metadatapb.Code_CODE_OK
	if m.HasVersion(format.Version3) {
		return !isSuccess || mutation.GetPutObject() == nil
	}
	return isSuccess && (mutation.GetPutObject().GetCondition() != nil || mutation.GetDeleteObject().GetCondition() != nil)
}

// fenceVersion keeps the outcome of the attempt that wrote version, which stops being current.
func (m *Machine) fenceVersion(bucketID uint64, version *metadatapb.Object) {
	if id := version.InvocationId; id != 0 && !version.DeleteMarker && m.HasVersion(format.Version3) {
		m.putFence(makeTargetKey(id, version.Key, ""), bucketID, nil, newAppliedOutcome(version))
	}
}

// fenceOutcome makes an attempt's outcome the answer to the other attempts.
func (m *Machine) fenceOutcome(mutation *metadatapb.Mutation, outcome *metadatapb.Outcome) {
	key := makeFenceKey(mutation)
	switch code, part := outcome.GetCode(), mutation.GetPutPart().GetPart(); {
	case code == metadatapb.Code_CODE_ATTEMPT_VOID, code == metadatapb.Code_CODE_OVERTAKEN, code == metadatapb.Code_CODE_UNVERIFIED, code == metadatapb.Code_CODE_PART_CHANGED:
		// The client gets a 503, or the gateway starts the completion again.
		return
	case mutation.GetCreateUpload() != nil && !m.HasVersion(format.Version3):
		key, outcome = makeRefusalKey(mutation.Attempt.InvocationId), nil
	case outcome != nil:
	case mutation.GetCreateUpload() != nil:
		outcome = &metadatapb.Outcome{UploadId: mutation.GetCreateUpload().Id}
	case mutation.GetPutObject() != nil:
		outcome = newAppliedOutcome(mutation.GetPutObject().Object)
	case part != nil && m.HasVersion(format.Version3):
		outcome = newAppliedOutcome(&metadatapb.Object{
			Md5: part.Md5, ModifiedUnixMs: part.ModifiedUnixMs, Attributes: &metadatapb.Attributes{Checksum: part.Checksum}, CopySourceVersionId: part.CopySourceVersionId,
		})
	}
	m.putFence(key, mutation.Bucket.GetId(), mutation.Attempt, outcome)
}

// newAppliedOutcome keeps what the replies to PutObject, CopyObject and the uploads of parts need of version.
func newAppliedOutcome(version *metadatapb.Object) *metadatapb.Outcome {
	return &metadatapb.Outcome{Code: metadatapb.Code_CODE_ALREADY_APPLIED, Object: &metadatapb.Object{
		Md5: version.Md5, PartCount: version.PartCount, ModifiedUnixMs: version.ModifiedUnixMs, VersionId: version.VersionId,
		Attributes: &metadatapb.Attributes{Checksum: version.Attributes.GetChecksum()}, CopySourceVersionId: version.CopySourceVersionId,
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
	case *metadatapb.Mutation_AdmitAttempt:
		key = operation.AdmitAttempt.Key
	case *metadatapb.Mutation_DeleteObject:
		if key = operation.DeleteObject.Key; operation.DeleteObject.VersionId != "" || operation.DeleteObject.IsRepeated {
			return nil, false
		}
	default:
		return nil, false
	}
	bucketID := mutation.Bucket.GetId()
	var versions []*metadatapb.Object
	rowKey := makeKey(tableObject, bucketID, key)
	m.visitValue(rowKey, func(value []byte) {
		// invocation_id is a fixed64, so a row without these bytes need not be decoded.
		if bytes.Contains(value, binary.LittleEndian.AppendUint64(make([]byte, 0, 8), mutation.Attempt.InvocationId)) {
			versions = append(versions, decodeRow[metadatapb.Object](&m.rowReader, rowKey, value))
		}
	})
	// Only the noncurrent versions of format version 2 have no fence.
	if m.getBucket(bucketID, false).LastOrdinal > 0 && mutation.Attempt.Number > 1 {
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
	m.putFence(makeRefusalKey(attempt.InvocationId), 0, attempt, nil)
	for _, key := range []string{mutation.GetRefuseAttempts().Key, ""} {
		fence := m.getFence(makeTargetKey(attempt.InvocationId, key, ""))
		if fence.GetOutcome().GetCode() == metadatapb.Code_CODE_ALREADY_APPLIED {
			return m.getFencedOutcome(attempt, fence)
		}
	}
	outcome, found := m.findEarlierVersion(mutation)
	// CODE_OK of a delete marker would tell the gateway that nothing was applied.
	isApplied := found && outcome.GetCode() == metadatapb.Code_CODE_OK
	if !found && mutation.GetRefuseAttempts().ChecksAnySuccess {
		for key, fence := range m.readFences(m.header, attempt) {
			isApplied = isApplied || len(key) > numberKeySize && fence.Outcome.GetCode() == metadatapb.Code_CODE_OK
		}
	}
	if isApplied {
		return newVoidOutcome("another attempt of the request has been applied, but this one cannot be answered, as after the deletion of its bucket")
	}
	return outcome
}

// findAppliedAttempt answers an admission that names a key as executeAttempt would answer its PUT, if another attempt has written that version.
func (m *Machine) findAppliedAttempt(mutation *metadatapb.Mutation) (outcome *metadatapb.Outcome, found bool) {
	key := mutation.GetAdmitAttempt().GetKey()
	if key == "" {
		return nil, false
	}
	fenceKey := makeTargetKey(mutation.Attempt.InvocationId, key, "")
	if fence := m.getFence(fenceKey); fence == nil {
		outcome, found = m.findEarlierVersion(mutation)
	} else if fence.Outcome.GetCode() == metadatapb.Code_CODE_ALREADY_APPLIED {
		outcome, found = m.getFencedOutcome(mutation.Attempt, fence), true
	}
	if outcome.GetCode() == metadatapb.Code_CODE_ALREADY_APPLIED {
		m.putFence(fenceKey, mutation.Bucket.GetId(), mutation.Attempt, outcome)
	}
	return outcome, found
}

// admitAttempt returns the shard's time if attempt has no fence. A fence that is stored later lasts until FenceLifetime after that.
func (m *Machine) admitAttempt(attempt *metadatapb.Attempt) *metadatapb.Outcome {
	if m.mayHaveLostFence(attempt) {
		return nil
	}
	admission := &metadatapb.Outcome{AdmittedMs: m.header.TimeMs}
	for key, fence := range m.readFences(m.header, attempt) {
		// The fence must outlast a later attempt, which its expiry would not void.
		if admission = nil; len(key) > numberKeySize && attempt.Number >= fence.Number && m.HasVersion(format.Version3) {
			m.putFence([]byte(key), fence.BucketId, attempt, fence.Outcome)
		}
	}
	return admission
}

// readFences returns the fences of attempt's invocation by key, except for a refusal of earlier attempts only.
func (r *rowReader) readFences(header *metadatapb.Header, attempt *metadatapb.Attempt) map[string]*metadatapb.Fence {
	fences := r.scanFences(header, makeRefusalKey(attempt.GetInvocationId()))
	maps.DeleteFunc(fences, func(key string, fence *metadatapb.Fence) bool {
		return len(key) == numberKeySize && !isRefused(attempt, fence)
	})
	return fences
}

func (q *queryRun) findForeignFence(request *metadatapb.FindForeignFence) {
	header := getRow[metadatapb.Header](&q.rowReader, []byte{tableHeader})
	for _, fence := range q.readFences(header, request.Attempt) {
		if fence.BucketId != request.BucketId {
			q.answer.Code = metadatapb.Code_CODE_ATTEMPT_VOID
			q.answer.Message = "another attempt of the request was decided before the bucket was deleted and created again"
		}
	}
}

// isRefused orders attempts by number, and by time for a client that does not number them.
func isRefused(attempt *metadatapb.Attempt, refusal *metadatapb.Fence) bool {
	return attempt.Number < refusal.Number || attempt.Number == refusal.Number && attempt.SignedUnixS <= refusal.SignedUnixS
}

// putFence stores a fence, or extends it to cover attempt, which may be nil.
func (m *Machine) putFence(key []byte, bucketID uint64, attempt *metadatapb.Attempt, outcome *metadatapb.Outcome) {
	fence := &metadatapb.Fence{Outcome: outcome, Number: attempt.GetNumber(), SignedUnixS: attempt.GetSignedUnixS(), TimeMs: m.header.TimeMs}
	if m.HasVersion(format.Version3) {
		fence.BucketId = bucketID
	}
	previous := m.getFence(key)
	if previous != nil {
		fence.Number, fence.SignedUnixS = max(fence.Number, previous.Number), max(fence.SignedUnixS, previous.SignedUnixS)
	}
	m.replaceFence(key, previous, fence)
}
