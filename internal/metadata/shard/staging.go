package shard

// A staged write is an unconditional PutObject whose copies are still in flight. It changes no object until a
// resolution finalizes it, and then takes effect at its own index: later writes of its key queue behind it, and
// the readers and pins from that index on wait for it (FindBlockers). Its writer may have confirmed it, so no
// closed ticket, expired writer or fence drops it; only an abort does.
//
// A staged write may replace a version, because it is finalized only once both sites have had its bytes.
//
// A staged write's own copies are never queued as garbage before it executes, because its ticket
// can still link them unstaged. Those that it leaves behind are collected as orphans.

import (
	"slices"

	"github.com/mobula-store/mobula/internal/blob/blobpb"
	"github.com/mobula-store/mobula/internal/format"
	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
)

func isStaged(mutation *metadatapb.Mutation) bool {
	return len(mutation.GetPutObject().GetIncarnations()) > 0
}

// isRefusedByVersion3 is the rule of format version 3, which stages no write that may replace a version.
func (m *Machine) isRefusedByVersion3(mutation *metadatapb.Mutation, isHeld bool) bool {
	if !m.HasVersion(format.Version3) || m.HasVersion(format.Version4) {
		return false
	}
	key, _ := getChangedKey(mutation)
	return m.hasReplaceableVersion(key) || m.hasQueue(mutation) ||
		isHeld && slices.ContainsFunc(m.pending.writes, func(write *pendingWrite) bool { return write.key == key && !write.Executed })
}

// hasReplaceableVersion includes a noncurrent null version, which a write replaces while versioning is suspended.
func (m *Machine) hasReplaceableVersion(key objectKey) bool {
	return m.hasRow(makeKey(tableObject, key.bucketID, key.key)) ||
		m.getBucket(key.bucketID, false).LastOrdinal > 0 && m.hasRow(makeVersionIndexKey(key.bucketID, key.key, metadatapb.NullVersionID))
}

// addPending stages mutation, or queues it behind a staged write. Only a staged one can be held.
func (m *Machine) addPending(mutation *metadatapb.Mutation, isHeld bool) *metadatapb.Outcome {
	stored := &metadatapb.PendingWrite{Mutation: mutation, ArrivalIndex: m.index}
	if !isHeld {
		stored.Index = m.index
	}
	if object := mutation.GetPutObject().GetObject(); isStaged(mutation) {
		// A lookup may return the record before it executes.
		object.Lock = m.deriveLock(mutation.Bucket, object)
	}
	m.pending.insertWrite(stored)
	if !isStaged(mutation) {
		m.setSequenceState(mutation, sequenceDeferred)
		return m.newDeferredOutcome()
	}
	if m.setSequenceState(mutation, sequenceStaged); isHeld {
		return m.newDeferredOutcome()
	}
	return nil
}

// redeliverStaged handles a mutation whose sequence has been staged or aborted. An unstaged
// one comes from a writer that has abandoned the staged one, and replaces it.
func (m *Machine) redeliverStaged(mutation *metadatapb.Mutation, state byte) (outcome *metadatapb.Outcome, answered bool) {
	write := m.pending.findStaged(mutation.Writer, mutation.Sequence)
	switch {
	case state == sequenceAborted:
		return newOutcome(metadatapb.Code_CODE_STAGING_ABORTED), isStaged(mutation)
	case isStaged(mutation) && state == sequenceStaged && write.Index == 0:
		return m.newDeferredOutcome(), true
	case isStaged(mutation):
		return nil, true
	case state == sequenceUnverified:
		return newOutcome(metadatapb.Code_CODE_UNVERIFIED), true
	}
	m.abortStaged(write)
	return nil, false
}

// releaseHeldWrites gives the current index to the staged writes that no hold defers any more.
func (m *Machine) releaseHeldWrites() {
	for _, write := range slices.Clone(m.pending.writes) {
		if write.Index == 0 && m.findYoungestBlocker(write.Mutation) == nil {
			m.pending.writes, write.Index = deleteElement(m.pending.writes, write), m.index
			m.pending.appendWrite(write)
		}
	}
}

// resolveStaged is idempotent. It ignores the finalization of a held write, which nobody has confirmed.
func (m *Machine) resolveStaged(resolution *metadatapb.Resolution) {
	write := m.pending.findStaged(resolution.Writer, resolution.Sequence)
	switch decision := resolution.Decision; {
	case write == nil:
		// A writer's abort can overtake its staged write.
		writer := m.getWriter(resolution.Writer, false)
		position, open := findSequence(writer, resolution.Sequence)
		if decision == metadatapb.Decision_DECISION_ABORT && open && writer.States[position] == sequenceUndecided {
			m.getWriter(resolution.Writer, true).States[position] = sequenceAborted
		}
	case decision == metadatapb.Decision_DECISION_ABORT && !write.Finalized:
		isProbeOutdated := write.Restored && len(resolution.Probed) > 0
		if !isProbeOutdated && hasAllCopies(m.getNewCopies(write.Mutation), resolution.Probed) {
			m.abortStaged(write)
		}
	case write.Index == 0:
	case decision == metadatapb.Decision_DECISION_FINALIZE && (!write.Finalized || write.Unverified):
		m.finalizeStaged(write, sequenceSucceeded, false)
	case decision == metadatapb.Decision_DECISION_FINALIZE_UNVERIFIED && !write.Finalized:
		m.finalizeStaged(write, sequenceUnverified, true)
	case decision == metadatapb.Decision_DECISION_END_REPAIR && write.Unverified:
		m.finalizeStaged(write, sequenceUnverified, false)
	}
}

func (m *Machine) finalizeStaged(write *pendingWrite, state byte, needsRepair bool) {
	write.Finalized, write.Unverified = true, needsRepair
	m.pending.markChanged(write)
	m.setSequenceState(write.Mutation, state)
	if write.Executed {
		m.pending.removeWrite(write)
	} else {
		m.advanceQueue(write.key)
	}
}

func (m *Machine) abortStaged(write *pendingWrite) {
	m.recordAbortedWrite(write)
	m.setSequenceState(write.Mutation, sequenceAborted)
	m.discardReplacements(write, m.getNewCopies(write.Mutation)...)
	if write.Index != 0 {
		m.pending.dequeueWrite(write)
	}
	m.pending.removeWrite(write)
	m.advanceQueue(write.key)
}

// discardReplacements queues those of copies that a resolver has added to write.
func (m *Machine) discardReplacements(write *pendingWrite, copies ...*blobpb.Copy) {
	blobID := write.Mutation.GetPutObject().Object.Blob.Id
	m.queueGarbage(slices.DeleteFunc(slices.Clone(copies), func(blobCopy *blobpb.Copy) bool {
		return blobCopy == nil || blobpb.IsSameWrite(blobCopy.Id, blobID)
	}))
}

// advanceQueue executes key's writes up to the first undecided one, each as of its own index.
func (m *Machine) advanceQueue(key objectKey) {
	currentIndex := m.index
	for queue := m.pending.queues[key]; queue != nil && (queue[0].Finalized || !isStaged(queue[0].Mutation)); queue = m.pending.queues[key] {
		write := queue[0]
		m.pending.dequeueWrite(write)
		if m.index = write.Index; isStaged(write.Mutation) {
			m.executeMutation(write.Mutation)
			m.recordFingerprint(write.Mutation)
		} else {
			m.resumeMutation(write.Mutation)
		}
		if write.Executed = true; write.Unverified {
			m.pending.markChanged(write)
		} else {
			m.pending.removeWrite(write)
		}
	}
	m.index = currentIndex
}

// changeStagedCopy is changeCopy for a blob that is not linked yet. Views share the previous blob, so it makes a new one.
func (m *Machine) changeStagedCopy(write *pendingWrite, request *metadatapb.ChangeCopy, added []*blobpb.Copy) *metadatapb.Outcome {
	put := write.Mutation.GetPutObject()
	previous := put.Object.Blob
	copies, valid := planCopies(previous, request, added)
	if !valid {
		return newOutcome(metadatapb.Code_CODE_BLOB_CHANGED)
	}
	incarnations := make([]uint64, len(copies))
	for position, blobCopy := range copies {
		if previousPosition := findCopy(previous.Copies, blobCopy); previousPosition >= 0 {
			incarnations[position] = put.Incarnations[previousPosition]
		}
	}
	put.Object.Blob, put.Incarnations = &blobpb.Blob{Id: previous.Id, Size: previous.Size, Checksum: previous.Checksum, Copies: copies}, incarnations
	m.pending.markChanged(write)
	m.discardReplacements(write, request.Remove)
	return nil
}
