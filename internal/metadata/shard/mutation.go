package shard

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/mobula-store/mobula/internal/blob/blobpb"
	"github.com/mobula-store/mobula/internal/format"
	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
)

// Functions that return an *Outcome return nil for success without a value.

func newOutcome(code metadatapb.Code) *metadatapb.Outcome { return &metadatapb.Outcome{Code: code} }

// applyMutation decides a mutation once. The check for an earlier delivery
// precedes every check of the shard's state, so a resend cannot contradict it.
func (m *Machine) applyMutation(commandWriter uint64, isWriterRefused bool, encoded []byte) *metadatapb.Outcome {
	mutation, err := m.mutationDecoder.DecodeMutation(encoded)
	if err == nil && mutation.Operation == nil && len(mutation.ProtoReflect().GetUnknown()) > 0 {
		// A replica that knows the operation applies it, so a rejection here would be a divergence.
		m.err = cmp.Or(m.err, fmt.Errorf("%w: a mutation has an unknown operation", format.ErrUnsupported))
	}
	if err == nil {
		err = m.validateMutation(mutation)
	}
	if err != nil {
		return &metadatapb.Outcome{Code: metadatapb.Code_CODE_INVALID, Message: err.Error()}
	}
	m.deliveredMutation, m.deliveredBatch = encoded, mutation.GetCommitBatch()
	if commandWriter == 0 && mutation.GetEndHold() != nil {
		return m.endHold(mutation.GetEndHold())
	}
	writer := m.getWriter(mutation.Writer, false)
	if isWriterRefused || writer.Id == 0 || mutation.Writer != commandWriter {
		return newOutcome(metadatapb.Code_CODE_WRITER_EXPIRED)
	}
	position, open := findSequence(writer, mutation.Sequence)
	if !open {
		return newOutcome(metadatapb.Code_CODE_SEQUENCE_CLOSED)
	}
	switch writer.States[position] {
	case sequenceSucceeded:
		return nil
	case sequenceHasOutcome:
		return getReferencedRow[metadatapb.Outcome](&m.rowReader, makeSequenceKey(tableOutcome, writer.Id, mutation.Sequence))
	case sequenceDeferred:
		return m.newDeferredOutcome()
	case sequenceStaged, sequenceAborted, sequenceUnverified:
		if outcome, answered := m.redeliverStaged(mutation, writer.States[position]); answered {
			return outcome
		}
	}
	if m.isFenced(mutation.Bucket) {
		return newOutcome(metadatapb.Code_CODE_STALE_BUCKET)
	}
	if m.isPlacementFenced(mutation) {
		return newOutcome(metadatapb.Code_CODE_STALE_PLACEMENT)
	}
	if m.isFencedByRollback(mutation) {
		return newOutcome(metadatapb.Code_CODE_LOCKS_FENCED)
	}
	if m.isLate(mutation) {
		return newOutcome(metadatapb.Code_CODE_LATE)
	}
	m.recordSigningTime(mutation)
	if m.changesReservedKey(mutation) {
		return newOutcome(metadatapb.Code_CODE_KEY_RESERVED)
	}
	isHeld := m.findYoungestBlocker(mutation) != nil
	if isStaged(mutation) && (!m.mayStageAttempt(mutation) || m.isRefusedByVersion3(mutation, isHeld)) {
		// The writer sends it again unstaged, once its copies are no longer in flight.
		m.setSequenceState(mutation, sequenceAborted)
		return newOutcome(metadatapb.Code_CODE_STAGING_ABORTED)
	}
	switch {
	case isHeld && !isStaged(mutation):
		return m.deferMutation(mutation)
	case !isStaged(mutation) && !m.hasQueue(mutation):
		return m.decideMutation(mutation)
	case len(m.pending.writes) >= maxPendingCount || isHeld && m.areHoldsFull():
		return newOutcome(metadatapb.Code_CODE_OVERLOADED)
	}
	return m.addPending(mutation, isHeld)
}

func (m *Machine) newDeferredOutcome() *metadatapb.Outcome {
	return &metadatapb.Outcome{Code: metadatapb.Code_CODE_DEFERRED, Index: m.index}
}

// decideMutation executes mutation, records its outcome and queues the copies that it did not link.
func (m *Machine) decideMutation(mutation *metadatapb.Mutation) *metadatapb.Outcome {
	outcome, isExecuted := m.executeAttempt(mutation)
	if !isExecuted || outcome.GetCode() != metadatapb.Code_CODE_OK {
		m.queueGarbage(m.getNewCopies(mutation))
	}
	m.recordOutcome(mutation, outcome)
	return outcome
}

func (m *Machine) executeMutation(mutation *metadatapb.Mutation) *metadatapb.Outcome {
	bucketID := mutation.Bucket.GetId()
	switch operation := mutation.Operation.(type) {
	case *metadatapb.Mutation_PutObject:
		operation.PutObject.Object.InvocationId = mutation.Attempt.GetInvocationId()
		return m.putObject(mutation.Bucket, operation.PutObject.Object, operation.PutObject.Condition)
	case *metadatapb.Mutation_DeleteObject:
		return m.deleteObject(mutation, operation.DeleteObject)
	case *metadatapb.Mutation_CommitResult:
		return m.commitResult(mutation.Bucket, operation.CommitResult)
	case *metadatapb.Mutation_CommitBatch:
		return m.commitBatch(mutation.Bucket, operation.CommitBatch)
	case *metadatapb.Mutation_ReserveFiles:
		return m.reserveFiles(bucketID, operation.ReserveFiles)
	case *metadatapb.Mutation_LinkFiles:
		return m.linkFiles(mutation.Bucket, operation.LinkFiles)
	case *metadatapb.Mutation_ReleaseFiles:
		return m.releaseFiles(bucketID, operation.ReleaseFiles)
	case *metadatapb.Mutation_ReleaseOldReservations:
		return m.releaseOldReservations(operation.ReleaseOldReservations)
	case *metadatapb.Mutation_SetTags:
		return m.setTags(bucketID, operation.SetTags)
	case *metadatapb.Mutation_SetLock:
		return m.setLock(bucketID, operation.SetLock)
	case *metadatapb.Mutation_SetLifecycleCursor:
		m.setLifecycleCursor(mutation.Bucket, operation.SetLifecycleCursor)
	case *metadatapb.Mutation_FenceBucket:
		return m.fenceBucket(operation.FenceBucket)
	case *metadatapb.Mutation_DeletePrefix:
		return m.deletePrefix(bucketID, operation.DeletePrefix)
	case *metadatapb.Mutation_CreateUpload:
		m.createUpload(bucketID, operation.CreateUpload)
	case *metadatapb.Mutation_PutPart:
		return m.putPart(bucketID, operation.PutPart)
	case *metadatapb.Mutation_CompleteUpload:
		return m.completeUpload(mutation.Bucket, operation.CompleteUpload)
	case *metadatapb.Mutation_AbortUpload:
		return m.abortUpload(bucketID, operation.AbortUpload)
	case *metadatapb.Mutation_AddPinKeys:
		return m.addPinKeys(operation.AddPinKeys)
	case *metadatapb.Mutation_BeginHold:
		return m.beginHold(operation.BeginHold)
	case *metadatapb.Mutation_EndHold:
		return m.endHold(operation.EndHold)
	case *metadatapb.Mutation_ReleasePin:
		return m.releasePin(operation.ReleasePin)
	case *metadatapb.Mutation_PutJob:
		return m.putJob(operation.PutJob)
	case *metadatapb.Mutation_IndexJobs:
		m.indexJobs(operation.IndexJobs)
	case *metadatapb.Mutation_OpenJob:
		if m.isJobIDRestored(operation.OpenJob) {
			return newOutcome(metadatapb.Code_CODE_JOB_RESTORED)
		}
		m.openJob(operation.OpenJob)
	case *metadatapb.Mutation_CloseJob:
		return &metadatapb.Outcome{Counts: m.closeJob(operation.CloseJob).Counts}
	case *metadatapb.Mutation_DeleteResults:
		m.deleteResults(operation.DeleteResults)
	case *metadatapb.Mutation_DeleteJob:
		m.deleteJob(operation.DeleteJob)
	case *metadatapb.Mutation_ChangeCopy:
		return m.changeCopy(operation.ChangeCopy, m.getNewCopies(mutation))
	case *metadatapb.Mutation_AcknowledgeGarbage:
		m.acknowledgeGarbage(operation.AcknowledgeGarbage.Copies)
	case *metadatapb.Mutation_ExpireWriter:
		m.expireWriter(operation.ExpireWriter)
	case *metadatapb.Mutation_ExpireUnregisteredWriter:
		if id := operation.ExpireUnregisteredWriter; m.getWriter(id, false).Id == 0 {
			m.expireWriter(id)
		}
	case *metadatapb.Mutation_FencePlacement:
		m.fencePlacement(operation.FencePlacement)
	case *metadatapb.Mutation_ChangeRecovery:
		return m.changeRecovery(operation.ChangeRecovery)
	case *metadatapb.Mutation_SetClock:
		m.setClock(operation.SetClock)
	case *metadatapb.Mutation_RefuseAttempts:
		return m.refuseAttempts(mutation)
	case *metadatapb.Mutation_AdmitAttempt:
		if outcome, found := m.findAppliedAttempt(mutation); found {
			return outcome
		}
		return m.admitAttempt(mutation.Attempt)
	}
	return nil
}

// getNewBlob returns the blob that mutation asks to link, and whether its operation needs one.
func getNewBlob(mutation *metadatapb.Mutation) (blob *blobpb.Blob, required bool) {
	switch operation := mutation.Operation.(type) {
	case *metadatapb.Mutation_PutObject:
		return operation.PutObject.Object.GetBlob(), true
	case *metadatapb.Mutation_CommitResult:
		return operation.CommitResult.Output.GetBlob(), operation.CommitResult.Output != nil
	case *metadatapb.Mutation_PutPart:
		return operation.PutPart.Part.GetBlob(), true
	case *metadatapb.Mutation_CompleteUpload:
		return operation.CompleteUpload.Object.GetBlob(), true
	}
	return nil, false
}

// getNewCopies returns the copies that mutation asks to link.
func (m *Machine) getNewCopies(mutation *metadatapb.Mutation) []*blobpb.Copy {
	if node := mutation.GetChangeCopy().GetAddNode(); node != 0 {
		return []*blobpb.Copy{{Node: node, Id: &blobpb.WriteID{Shard: m.shard, Writer: mutation.Writer, Sequence: mutation.Sequence}}}
	}
	blob, _ := getNewBlob(mutation)
	return blob.GetCopies()
}

// validateMutation checks what does not depend on the shard's state.
func (m *Machine) validateMutation(mutation *metadatapb.Mutation) error {
	switch operation := mutation.Operation.(type) {
	case nil:
		return errors.New("mutation has no operation")
	case *metadatapb.Mutation_CommitResult:
		result, output := operation.CommitResult.Result, operation.CommitResult.Output
		if result == nil {
			return errors.New("mutation has no result")
		}
		if output != nil && (output.Key != result.OutputKey || mutation.Bucket.GetId() != result.OutputBucketId) {
			return fmt.Errorf("output is key %q of bucket %d, but the result names key %q of bucket %d",
				output.Key, mutation.Bucket.GetId(), result.OutputKey, result.OutputBucketId)
		}
	case *metadatapb.Mutation_CommitBatch:
		return validateBatch(mutation.Bucket, operation.CommitBatch)
	case *metadatapb.Mutation_ReserveFiles, *metadatapb.Mutation_LinkFiles, *metadatapb.Mutation_ReleaseFiles:
		return validateFileBatch(mutation.Bucket, cmp.Or(mutation.GetReserveFiles(), mutation.GetLinkFiles(), mutation.GetReleaseFiles()))
	case *metadatapb.Mutation_PutObject:
		request := operation.PutObject
		if count := len(request.Incarnations); count > 0 && (request.Condition != nil || count != len(request.Object.GetBlob().GetCopies())) {
			return fmt.Errorf("staged write has a condition, or its %d incarnations do not match its copies", count)
		}
		if isStaged(mutation) && mutation.Attempt.GetNumber() > 1 {
			return fmt.Errorf("staged write is attempt %d, and a retry cannot be staged", mutation.Attempt.Number)
		}
	case *metadatapb.Mutation_RefuseAttempts, *metadatapb.Mutation_AdmitAttempt:
		if mutation.Attempt.GetInvocationId() == 0 {
			return errors.New("mutation has no invocation ID")
		}
	case *metadatapb.Mutation_BeginHold:
		return ValidateSelectors(operation.BeginHold.Selectors)
	}
	if blob, required := getNewBlob(mutation); required {
		if mutation.Bucket == nil {
			return errors.New("mutation has a blob and no bucket")
		}
		return validateNewBlob(blob, &blobpb.WriteID{Shard: m.shard, Writer: mutation.Writer, Sequence: mutation.Sequence})
	}
	return nil
}

func validateNewBlob(blob *blobpb.Blob, ticketID *blobpb.WriteID) error {
	if !blobpb.IsSameWrite(blob.GetId(), ticketID) {
		return fmt.Errorf("blob ID {%v} is not the ticket's ID", blob.GetId())
	}
	if size := len(blob.Data); size > 0 && (len(blob.Copies) > 0 || int64(size) != blob.Size || size > blobpb.MaxInlineSize) {
		return fmt.Errorf("blob of size %d has %d copies and %d inline bytes; the limit is %d", blob.Size, len(blob.Copies), size, blobpb.MaxInlineSize)
	}
	for position, blobCopy := range blob.Copies {
		if !blobpb.IsSameWrite(blobCopy.Id, ticketID) {
			return fmt.Errorf("copy ID {%v} is not the ticket's ID", blobCopy.Id)
		}
		if hasCopyOnNode(blob.Copies[:position], blobCopy.Node) {
			return fmt.Errorf("blob has two copies on node %d", blobCopy.Node)
		}
	}
	return nil
}
