package shard

// Without a stable invocation ID, a client's resend is a request with the same fingerprint: the same signer, program, operation,
// target and content. The shard keeps the latest signing time that has executed under each fingerprint, as a fence.
// A request is overtaken if it is older than that, and it is refused if it would then undo another write.
//
// The request of a second machine whose clock is behind looks the same, but its sender retries. So a request
// executes nevertheless if it follows a refused one by the same interval on its signer's clock and on the shard's.
// No other comparison of two clocks takes place. See journal/bugs/k1-resends-without-an-id.md.

import (
	"bytes"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
)

const (
	// sameSecondWindow is how long after a request a new one can execute that has the same signing time:
	// the resolution of that time, that of shard time, and the way to the log.
	sameSecondWindow = 2 * time.Second
	// minRetryInterval keeps delayed requests that are released together from passing as a request and its retry.
	minRetryInterval = time.Second
	// maxRetryJitter is the resolution of the signing time, and a margin for the way to the gateway.
	maxRetryJitter = 1250 * time.Millisecond
	// maxRefusalDoublingCount bounds the time for which a refusal cannot be replaced. It results in 512 s.
	maxRefusalDoublingCount = 9
)

// makeFingerprintKey returns nil unless mutation is unidentified and its repetition can undo another write.
func makeFingerprintKey(mutation *metadatapb.Mutation) []byte {
	request := mutation.Attempt.GetUnidentified()
	if request == nil {
		return nil
	}
	var content []byte
	switch operation := mutation.Operation.(type) {
	case *metadatapb.Mutation_PutObject:
		content = operation.PutObject.Object.Md5
	case *metadatapb.Mutation_CompleteUpload:
		content = operation.CompleteUpload.Object.Md5
	case *metadatapb.Mutation_PutPart:
		content = operation.PutPart.Part.Md5
	case *metadatapb.Mutation_DeleteObject:
		content = []byte(operation.DeleteObject.VersionId)
	case *metadatapb.Mutation_SetTags:
		content, _ = operation.SetTags.MarshalVT() // It never fails.
	case *metadatapb.Mutation_SetLock:
		content, _ = (&metadatapb.SetLock{VersionId: operation.SetLock.VersionId, Lock: operation.SetLock.Lock}).MarshalVT()
	default:
		return nil
	}
	if request.IsCopy {
		// Each request reads the source anew, and the headers name it.
		content = nil
	}
	key, _ := getChangedKey(mutation)
	return makeTargetKey(request.HeaderHash, key.key, string(content))
}

// getFingerprintFence returns a nil key as makeFingerprintKey does, and a nil fence if none is stored.
func (m *Machine) getFingerprintFence(mutation *metadatapb.Mutation) (key []byte, fence *metadatapb.Fence) {
	if key = makeFingerprintKey(mutation); key != nil {
		fence = m.getFence(key)
	}
	return key, fence
}

// mayBeOvertaken reports whether a resend of mutation's request may have executed.
func (m *Machine) mayBeOvertaken(mutation *metadatapb.Mutation) bool {
	_, fence := m.getFingerprintFence(mutation)
	state, request := fence.GetFingerprint(), mutation.Attempt.GetUnidentified()
	if state == nil || request.SignedUnixS != state.SignedUnixS {
		return state != nil && request.SignedUnixS < state.SignedUnixS
	}
	// A script may write, delete and write again within one second, so only a client that retries can be refused that early.
	return request.RetriesUnavailable || m.header.TimeMs > state.ExecutedMs+sameSecondWindow.Milliseconds()
}

// executeUnlessOvertaken is executeMutation, unless mutation may be a delayed request that would undo a later write.
func (m *Machine) executeUnlessOvertaken(mutation *metadatapb.Mutation) *metadatapb.Outcome {
	if m.mayBeOvertaken(mutation) && m.changesContent(mutation) && !m.admitRetry(mutation) {
		return newOutcome(metadatapb.Code_CODE_OVERTAKEN)
	}
	outcome := m.executeMutation(mutation)
	// After CODE_PART_CHANGED the gateway starts the same request again.
	if outcome.GetCode() != metadatapb.Code_CODE_PART_CHANGED {
		m.recordFingerprint(mutation)
	}
	return outcome
}

// changesContent reports whether mutation, which has a fingerprint, would change what a read of its target returns.
func (m *Machine) changesContent(mutation *metadatapb.Mutation) bool {
	if m.destroysNoncurrentVersion(mutation) {
		return true
	}
	bucketID := mutation.Bucket.GetId()
	switch operation := mutation.Operation.(type) {
	case *metadatapb.Mutation_PutObject:
		object := operation.PutObject.Object
		current := getRow[metadatapb.Object](&m.rowReader, makeKey(tableObject, bucketID, object.Key))
		return m.checkCondition(operation.PutObject.Condition, current) == nil &&
			(current == nil || !bytes.Equal(current.Md5, object.Md5) || !proto.Equal(current.Attributes, object.Attributes))
	case *metadatapb.Mutation_CompleteUpload:
		// The upload is still open only if the condition of the resend has failed.
		request := operation.CompleteUpload
		return m.hasRow(makeUploadKey(tableUpload, bucketID, request.Object.Key, request.UploadId)) &&
			m.checkCondition(request.Condition, getRow[metadatapb.Object](&m.rowReader, makeKey(tableObject, bucketID, request.Object.Key))) == nil
	case *metadatapb.Mutation_PutPart:
		upload, part := operation.PutPart.Upload, operation.PutPart.Part
		current := getRow[metadatapb.Part](&m.rowReader, makePartKey(bucketID, upload.GetKey(), upload.GetId(), part.Number))
		return current != nil && !bytes.Equal(current.Md5, part.Md5)
	case *metadatapb.Mutation_DeleteObject:
		request := operation.DeleteObject
		current := m.findVersion(bucketID, request.Key, request.VersionId)
		return current != nil && (request.VersionId != "" || !current.DeleteMarker) && m.checkCondition(request.Condition, current) == nil
	case *metadatapb.Mutation_SetLock:
		return m.changesLock(bucketID, operation.SetLock)
	default:
		request := mutation.GetSetTags()
		current := m.findVersion(bucketID, request.Key, request.VersionId)
		return current != nil && !hasTags(current, request.Tags)
	}
}

// destroysNoncurrentVersion reports whether mutation would replace an older null version, as writes do while versioning is suspended.
func (m *Machine) destroysNoncurrentVersion(mutation *metadatapb.Mutation) bool {
	deletion := mutation.GetDeleteObject()
	if mutation.Bucket.GetVersioning() != clusterpb.Versioning_VERSIONING_SUSPENDED || mutation.GetPutObject() == nil && (deletion == nil || deletion.VersionId != "") {
		return false
	}
	key, _ := getChangedKey(mutation)
	version := m.findVersion(key.bucketID, key.key, metadatapb.NullVersionID)
	return version != nil && !version.IsCurrent()
}

// admitRetry reports whether an overtaken request is the retry of the recorded refusal. Otherwise it may replace that.
// Each replacement doubles the time until the next, or else machines that retry alternately would never find their own.
func (m *Machine) admitRetry(mutation *metadatapb.Mutation) (isRetry bool) {
	key, fence := m.getFingerprintFence(mutation)
	request, refused := mutation.Attempt.Unidentified, fence.Fingerprint.Refused
	signedInterval := time.Duration(request.SignedUnixS-refused.GetSignedUnixS()) * time.Second
	interval := time.Duration(request.BegunMs-refused.GetBegunMs()) * time.Millisecond
	switch {
	case request.SignedUnixS == fence.Fingerprint.SignedUnixS:
		// A retry in the next second is not overtaken.
		return false
	case refused == nil:
		fence.Fingerprint.Refused = request
	case (interval - signedInterval).Abs() > maxRetryJitter:
		if count := fence.Fingerprint.ReplacementCount; count == 0 || interval.Abs() >= minRetryInterval<<count {
			fence.Fingerprint.Refused, fence.Fingerprint.ReplacementCount = request, min(count+1, maxRefusalDoublingCount)
		}
	case signedInterval > 0 && interval >= minRetryInterval:
		fence.Fingerprint.Refused, fence.Fingerprint.ReplacementCount, isRetry = nil, 0, true
	}
	m.updateFence(key, fence)
	return isRetry
}

// recordFingerprint follows the execution of mutation.
func (m *Machine) recordFingerprint(mutation *metadatapb.Mutation) {
	key, previous := m.getFingerprintFence(mutation)
	if signedUnixS := mutation.Attempt.GetUnidentified().GetSignedUnixS(); key != nil && signedUnixS > previous.GetFingerprint().GetSignedUnixS() {
		state := &metadatapb.FingerprintState{
			SignedUnixS: signedUnixS, ExecutedMs: m.header.TimeMs,
			Refused: previous.GetFingerprint().GetRefused(), ReplacementCount: previous.GetFingerprint().GetReplacementCount(),
		}
		m.replaceFence(key, previous, &metadatapb.Fence{TimeMs: m.header.TimeMs, Fingerprint: state})
	}
}
