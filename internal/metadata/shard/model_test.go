package shard

import (
	"cmp"
	"maps"
	"slices"
	"strings"

	"github.com/mobula-store/mobula/internal/blob/blobpb"
	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
)

// writeID is comparable. It names a ticket, or the ticket's blob.
type writeID struct{ writer, sequence uint64 }

type copyID struct {
	node uint32
	writeID
}

func convertWriteID(id *blobpb.WriteID) writeID { return writeID{id.GetWriter(), id.GetSequence()} }

func convertCopy(blobCopy *blobpb.Copy) copyID {
	return copyID{blobCopy.Node, convertWriteID(blobCopy.Id)}
}

// model specifies a shard without regard to space: it remembers every
// sequence, copies all objects for a pin, and derives which copies are garbage.
type model struct {
	decided  map[writeID]metadatapb.Code
	closed   map[writeID]bool
	expired  map[uint64]bool
	deferred []*metadatapb.Mutation
	// pending holds the writes that have not executed, in order. stagings is in model_staging_test.go.
	pending  []*modelWrite
	stagings map[writeID]stagingState

	isFormat1        bool
	fencedGeneration uint64
	objects          map[string]writeID
	// versions holds each key's versions, oldest first. It is in model_versions_test.go.
	versions    map[string][]modelVersion
	isVersioned bool
	// uploads maps an upload ID to its parts.
	uploads            map[string]map[uint32]writeID
	completed, results map[string]bool
	// jobs maps a job ID to whether it is open; false is final.
	jobs map[string]bool
	pins map[string]*modelPin
	// These are in model_results_test.go.
	batches          map[string]*modelBatches
	resultCodeCounts map[metadatapb.Code]int

	// copies holds the current copies of each blob.
	copies map[writeID][]copyID
	// undeleted holds the copies of decided and dropped mutations, until their deletion is acknowledged.
	undeleted map[copyID]bool
}

type modelPin struct {
	hold  *metadatapb.BeginHold
	state metadatapb.PinState
	// view is nil until the hold is granted.
	view map[string]writeID
	// retained ends with the attempt. retainedInFormat1 lasts until the release.
	retained, retainedInFormat1 []writeID
	// earlier holds the writes that were pending and not held when the hold was granted.
	earlier []*modelWrite
}

func newModel() *model {
	return &model{
		decided: map[writeID]metadatapb.Code{}, closed: map[writeID]bool{}, expired: map[uint64]bool{},
		batches:  map[string]*modelBatches{},
		stagings: map[writeID]stagingState{}, versions: map[string][]modelVersion{},
		objects: map[string]writeID{}, uploads: map[string]map[uint32]writeID{}, completed: map[string]bool{}, results: map[string]bool{},
		jobs: map[string]bool{}, pins: map[string]*modelPin{}, copies: map[writeID][]copyID{}, undeleted: map[copyID]bool{},
	}
}

// selectsKey understands the one glob that the simulation uses.
func (p *modelPin) selectsKey(key string, withLookups bool) bool {
	return slices.ContainsFunc(p.hold.Selectors, func(selector *metadatapb.Selector) bool {
		return (withLookups || !selector.LookupOnly) && strings.HasPrefix(key, selector.Prefix) &&
			!strings.HasSuffix(key, "/") && (selector.Glob == "" || strings.HasSuffix(key, "1"))
	})
}

func (p *modelPin) namesKey(key string, withLookups bool) bool {
	return slices.ContainsFunc(p.hold.Keys, func(named *metadatapb.NamedKey) bool { return named.Key == key && (withLookups || !named.LookupOnly) })
}

func (p *modelPin) coversKey(key string) bool {
	return p.selectsKey(key, true) || p.namesKey(key, true)
}

// mayCoverKey drops a glob if a selector without one shares its outermost prefix.
func (p *modelPin) mayCoverKey(key string) bool {
	return p.namesKey(key, true) || !strings.HasSuffix(key, "/") && slices.ContainsFunc(p.hold.Selectors, func(outer *metadatapb.Selector) bool {
		return strings.HasPrefix(key, outer.Prefix) && slices.ContainsFunc(p.hold.Selectors, func(inner *metadatapb.Selector) bool {
			return strings.HasPrefix(inner.Prefix, outer.Prefix) && (inner.Glob == "" || strings.HasSuffix(key, "1"))
		})
	})
}

func (m *model) isConflict(p *modelPin, mutation *metadatapb.Mutation) bool {
	if mutation.GetDeletePrefix() != nil || mutation.GetCommitBatch() != nil {
		prefix := mutation.GetDeletePrefix().GetPrefix() + mutation.GetCommitBatch().GetNaming().GetKeyPrefix()
		return len(p.hold.Keys) > 0 || slices.ContainsFunc(p.hold.Selectors, func(selector *metadatapb.Selector) bool {
			return strings.HasPrefix(selector.Prefix, prefix) || strings.HasPrefix(prefix, selector.Prefix)
		})
	}
	key := mutation.GetPutObject().GetObject().GetKey() + mutation.GetDeleteObject().GetKey() +
		mutation.GetCompleteUpload().GetObject().GetKey() + mutation.GetCommitResult().GetOutput().GetKey()
	return key != "" && (p.coversKey(key) || !m.isFormat1 && p.mayCoverKey(key))
}

func (m *model) listBlockers(mutation *metadatapb.Mutation) (blockers []*modelPin) {
	for _, pin := range m.pins {
		if pin.state == metadatapb.PinState_PIN_STATE_HELD && m.isConflict(pin, mutation) {
			blockers = append(blockers, pin)
		}
	}
	return blockers
}

func (m *model) isFenced(mutation *metadatapb.Mutation) bool {
	return mutation.Bucket != nil && mutation.Bucket.Generation <= m.fencedGeneration
}

func (m *model) deliverMutation(mutation *metadatapb.Mutation) metadatapb.Code {
	id := writeID{mutation.Writer, mutation.Sequence}
	code, decided := m.decided[id]
	switch {
	case m.expired[id.writer]:
		return metadatapb.Code_CODE_WRITER_EXPIRED
	case m.closed[id]:
		return metadatapb.Code_CODE_SEQUENCE_CLOSED
	case decided:
		return code
	case m.isWaiting(id):
		return metadatapb.Code_CODE_DEFERRED
	}
	if code, answered := m.redeliverStaged(id, mutation); answered {
		return code
	}
	switch isHeld := len(m.listBlockers(mutation)) > 0; {
	case m.isFenced(mutation):
		return metadatapb.Code_CODE_STALE_BUCKET
	case isStaged(mutation):
		return m.stageWrite(id, mutation, isHeld)
	case isHeld:
		m.deferred = append(m.deferred, mutation)
		return metadatapb.Code_CODE_DEFERRED
	case m.tryQueueMutation(mutation):
		return metadatapb.Code_CODE_DEFERRED
	}
	return m.decideMutation(id, mutation)
}

func (m *model) decideMutation(id writeID, mutation *metadatapb.Mutation) metadatapb.Code {
	m.addCopies(mutation)
	m.decided[id] = m.executeMutation(id, mutation)
	return m.decided[id]
}

func (m *model) addCopies(mutation *metadatapb.Mutation) {
	id := writeID{mutation.Writer, mutation.Sequence}
	if node := mutation.GetChangeCopy().GetAddNode(); node != 0 {
		m.undeleted[copyID{node, id}] = true
	} else if blob, _ := getNewBlob(mutation); blob != nil {
		m.copies[id] = nil
		for _, blobCopy := range blob.Copies {
			m.copies[id] = append(m.copies[id], convertCopy(blobCopy))
			m.undeleted[convertCopy(blobCopy)] = true
		}
	}
}

func (m *model) deleteObject(key string) {
	if current, found := m.objects[key]; found {
		for _, pin := range m.pins {
			if pin.view[key] == current && m.isFormat1 {
				pin.retainedInFormat1 = append(pin.retainedInFormat1, current)
			} else if pin.view[key] == current {
				pin.retained = append(pin.retained, current)
			}
		}
		delete(m.objects, key)
	}
}

func (m *model) putObject(bucket *metadatapb.BucketRef, key string, id writeID, condition *metadatapb.Condition) metadatapb.Code {
	if _, found := m.objects[key]; found && condition.GetMustNotExist() {
		return metadatapb.Code_CODE_PRECONDITION_FAILED
	} else if !found && condition.GetEtag() != "" {
		return metadatapb.Code_CODE_NO_SUCH_KEY
	}
	m.pushVersion(bucket, key, modelVersion{id: id})
	return metadatapb.Code_CODE_OK
}

// executeMutation relies on the simulation's convention that an upload's ID starts with its key.
func (m *model) executeMutation(id writeID, mutation *metadatapb.Mutation) metadatapb.Code {
	switch operation := mutation.Operation.(type) {
	case *metadatapb.Mutation_PutObject:
		return m.putObject(mutation.Bucket, operation.PutObject.Object.Key, id, operation.PutObject.Condition)
	case *metadatapb.Mutation_DeleteObject:
		m.deleteVersion(id, mutation.Bucket, operation.DeleteObject)
	case *metadatapb.Mutation_DeletePrefix:
		stopKey := m.findFirstPendingKey(operation.DeletePrefix.Prefix)
		for key := range m.objects {
			if strings.HasPrefix(key, operation.DeletePrefix.Prefix) && (stopKey == "" || key < stopKey) {
				m.setVersions(key, nil)
			}
		}
		if stopKey != "" {
			break
		}
		maps.DeleteFunc(m.uploads, func(uploadID string, _ map[uint32]writeID) bool {
			return strings.HasPrefix(uploadID, operation.DeletePrefix.Prefix)
		})
	case *metadatapb.Mutation_FenceBucket:
		m.fencedGeneration = max(m.fencedGeneration, operation.FenceBucket.Bucket.Generation)
	case *metadatapb.Mutation_CreateUpload:
		m.uploads[operation.CreateUpload.Id] = map[uint32]writeID{}
	case *metadatapb.Mutation_PutPart:
		parts := m.uploads[operation.PutPart.Upload.Id]
		if parts == nil {
			return metadatapb.Code_CODE_NO_SUCH_UPLOAD
		}
		parts[operation.PutPart.Part.Number] = id
	case *metadatapb.Mutation_AbortUpload:
		if m.uploads[operation.AbortUpload.Id] == nil {
			return metadatapb.Code_CODE_NO_SUCH_UPLOAD
		}
		delete(m.uploads, operation.AbortUpload.Id)
	case *metadatapb.Mutation_CompleteUpload:
		return m.completeUpload(mutation.Bucket, id, operation.CompleteUpload)
	case *metadatapb.Mutation_OpenJob:
		if _, known := m.jobs[operation.OpenJob]; !known {
			m.jobs[operation.OpenJob] = true
		}
	case *metadatapb.Mutation_CloseJob:
		m.jobs[operation.CloseJob] = false
	case *metadatapb.Mutation_CommitResult:
		result := operation.CommitResult.Result
		if m.results[result.JobId+result.OutputKey] {
			return metadatapb.Code_CODE_RESULT_EXISTS
		} else if !m.jobs[result.JobId] || m.getBatches(result.JobId).epoch > 0 {
			return metadatapb.Code_CODE_JOB_CLOSED
		}
		m.results[result.JobId+result.OutputKey] = true
		m.putObject(mutation.Bucket, result.OutputKey, id, nil)
	case *metadatapb.Mutation_CommitBatch:
		return m.commitBatch(mutation.Bucket, operation.CommitBatch)
	case *metadatapb.Mutation_BeginHold:
		return m.beginHold(operation.BeginHold)
	case *metadatapb.Mutation_EndHold:
		return m.endHold(operation.EndHold)
	case *metadatapb.Mutation_ReleasePin:
		delete(m.pins, operation.ReleasePin)
		m.resumeWaiters()
	case *metadatapb.Mutation_ChangeCopy:
		return m.changeCopy(id, operation.ChangeCopy)
	case *metadatapb.Mutation_AcknowledgeGarbage:
		for _, blobCopy := range operation.AcknowledgeGarbage.Copies {
			delete(m.undeleted, convertCopy(blobCopy))
		}
	case *metadatapb.Mutation_ExpireWriter:
		m.expired[operation.ExpireWriter] = true
	}
	return metadatapb.Code_CODE_OK
}

func (m *model) completeUpload(bucket *metadatapb.BucketRef, id writeID, request *metadatapb.CompleteUpload) metadatapb.Code {
	parts := m.uploads[request.UploadId]
	switch {
	case m.completed[request.UploadId]:
		return metadatapb.Code_CODE_OK
	case parts == nil:
		return metadatapb.Code_CODE_NO_SUCH_UPLOAD
	case slices.ContainsFunc(request.Parts, func(part *metadatapb.PartVersion) bool { return parts[part.Number] != convertWriteID(part.BlobId) }):
		return metadatapb.Code_CODE_PART_CHANGED
	}
	code := m.putObject(bucket, request.Object.Key, id, request.Condition)
	if code == metadatapb.Code_CODE_OK {
		m.completed[request.UploadId] = true
		delete(m.uploads, request.UploadId)
	}
	return code
}

func (m *model) changeCopy(id writeID, request *metadatapb.ChangeCopy) metadatapb.Code {
	blobID, removed := convertWriteID(request.Blob.Id), convertCopy(request.Remove)
	copies := slices.DeleteFunc(slices.Clone(m.copies[blobID]), func(other copyID) bool { return other == removed })
	if !m.listReferencedCopies()[removed] && !m.listStagedCopies()[removed] || slices.ContainsFunc(copies, func(other copyID) bool { return other.node == request.AddNode }) {
		return metadatapb.Code_CODE_BLOB_CHANGED
	}
	m.copies[blobID] = append(copies, copyID{request.AddNode, id})
	return metadatapb.Code_CODE_OK
}

func (m *model) beginHold(hold *metadatapb.BeginHold) metadatapb.Code {
	pin := m.pins[hold.SnapshotId]
	if pin == nil {
		pin = &modelPin{}
		m.pins[hold.SnapshotId] = pin
	} else if hold.Attempt <= pin.hold.Attempt {
		return metadatapb.Code_CODE_NO_SUCH_SNAPSHOT
	}
	pin.hold, pin.state, pin.view, pin.retained = hold, metadatapb.PinState_PIN_STATE_LAPSED, nil, nil
	m.resumeWaiters()
	pin.state = metadatapb.PinState_PIN_STATE_QUEUED
	m.tryGrantHold(pin)
	return metadatapb.Code_CODE_OK
}

func (m *model) tryGrantHold(pin *modelPin) {
	isAsYoung := func(other *modelPin) bool { return other.hold.Priority >= pin.hold.Priority }
	waiting := slices.Clone(m.deferred)
	pin.earlier = nil
	for _, write := range m.pending {
		if write.isHeld {
			waiting = append(waiting, write.mutation)
		} else {
			pin.earlier = append(pin.earlier, write)
		}
	}
	if !slices.ContainsFunc(waiting, func(mutation *metadatapb.Mutation) bool {
		return m.isConflict(pin, mutation) && !slices.ContainsFunc(m.listBlockers(mutation), isAsYoung)
	}) {
		pin.state, pin.view = metadatapb.PinState_PIN_STATE_HELD, maps.Clone(m.objects)
		maps.DeleteFunc(pin.view, func(key string, _ writeID) bool { return !pin.coversKey(key) })
	}
}

func (m *model) endHold(request *metadatapb.EndHold) metadatapb.Code {
	pin := m.pins[request.SnapshotId]
	if pin == nil || pin.hold.Attempt != request.Attempt {
		return metadatapb.Code_CODE_HOLD_LAPSED
	}
	if pin.state == metadatapb.PinState_PIN_STATE_PINNED || pin.state == metadatapb.PinState_PIN_STATE_HELD && !request.Expired {
		pin.state = metadatapb.PinState_PIN_STATE_PINNED
		m.resumeWaiters()
		return metadatapb.Code_CODE_OK
	}
	pin.state = metadatapb.PinState_PIN_STATE_LAPSED
	m.resumeWaiters()
	return metadatapb.Code_CODE_HOLD_LAPSED
}

func compareModelPins(first, second *modelPin) int {
	return cmp.Or(cmp.Compare(first.hold.Priority, second.hold.Priority), cmp.Compare(first.hold.SnapshotId, second.hold.SnapshotId))
}

func (m *model) resumeWaiters() {
	m.releaseHeldWrites()
	waiting := m.deferred
	m.deferred = nil
	for _, mutation := range waiting {
		if len(m.listBlockers(mutation)) > 0 {
			m.deferred = append(m.deferred, mutation)
		} else if !m.tryQueueMutation(mutation) {
			m.resumeMutation(mutation)
		}
	}
	for _, pin := range slices.SortedFunc(maps.Values(m.pins), compareModelPins) {
		if pin.state == metadatapb.PinState_PIN_STATE_QUEUED {
			m.tryGrantHold(pin)
		}
	}
}

func (m *model) listReferencedCopies() map[copyID]bool {
	blobIDs := m.listVersionBlobs()
	for _, parts := range m.uploads {
		blobIDs = slices.AppendSeq(blobIDs, maps.Values(parts))
	}
	for _, pin := range m.pins {
		blobIDs = slices.Concat(blobIDs, pin.retained, pin.retainedInFormat1)
	}
	referenced := map[copyID]bool{}
	for _, blobID := range blobIDs {
		for _, blobCopy := range m.copies[blobID] {
			referenced[blobCopy] = true
		}
	}
	return referenced
}
