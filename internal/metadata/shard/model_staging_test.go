package shard

import (
	"slices"
	"strings"

	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
)

// This file adds staged writes to the model and the simulation. The model has no indexes:
// a pin remembers the writes that preceded it, and its view follows them when they execute.

type stagingState uint8

const (
	stagingNone stagingState = iota
	stagingUndecided
	stagingAborted
	stagingUnverified
	stagingRepairEnded
	stagingFinalized
)

type modelWrite struct {
	id       writeID
	key      string
	mutation *metadatapb.Mutation
	isHeld   bool
}

func getMutationID(mutation *metadatapb.Mutation) writeID {
	return writeID{mutation.Writer, mutation.Sequence}
}

func (m *model) findStaged(id writeID) *modelWrite {
	for _, write := range m.pending {
		if write.id == id && isStaged(write.mutation) {
			return write
		}
	}
	return nil
}

func (m *model) isWaiting(id writeID) bool {
	return slices.ContainsFunc(m.deferred, func(mutation *metadatapb.Mutation) bool { return getMutationID(mutation) == id }) ||
		slices.ContainsFunc(m.pending, func(write *modelWrite) bool { return write.id == id && !isStaged(write.mutation) })
}

func (m *model) redeliverStaged(id writeID, mutation *metadatapb.Mutation) (code metadatapb.Code, answered bool) {
	switch state := m.stagings[id]; {
	case state == stagingNone:
		return 0, false
	case state == stagingAborted:
		return metadatapb.Code_CODE_STAGING_ABORTED, isStaged(mutation)
	case state == stagingUndecided && !isStaged(mutation):
		m.resolveStaged(&metadatapb.Resolution{Writer: id.writer, Sequence: id.sequence, Decision: metadatapb.Decision_DECISION_ABORT})
		return 0, false
	case state == stagingUndecided && m.findStaged(id).isHeld:
		return metadatapb.Code_CODE_DEFERRED, true
	case (state == stagingUnverified || state == stagingRepairEnded) && !isStaged(mutation):
		return metadatapb.Code_CODE_UNVERIFIED, true
	}
	return metadatapb.Code_CODE_OK, true
}

func (m *model) stageWrite(id writeID, mutation *metadatapb.Mutation, isHeld bool) metadatapb.Code {
	object := mutation.GetPutObject().Object
	m.pending = append(m.pending, &modelWrite{id, object.Key, mutation, isHeld})
	m.stagings[id], m.copies[id] = stagingUndecided, nil
	for _, blobCopy := range object.Blob.Copies {
		m.copies[id] = append(m.copies[id], convertCopy(blobCopy))
	}
	code, _ := m.redeliverStaged(id, mutation)
	return code
}

func (m *model) tryQueueMutation(mutation *metadatapb.Mutation) bool {
	key, found := getChangedKey(mutation)
	if found = found && slices.ContainsFunc(m.pending, func(write *modelWrite) bool { return write.key == key.key && !write.isHeld }); found {
		m.pending = append(m.pending, &modelWrite{id: getMutationID(mutation), key: key.key, mutation: mutation})
	}
	return found
}

func (m *model) resumeMutation(mutation *metadatapb.Mutation) {
	switch id := getMutationID(mutation); {
	case m.closed[id] || m.expired[id.writer]:
		m.addCopies(mutation)
	case m.isFenced(mutation):
		delete(m.stagings, id)
	default:
		m.decideMutation(id, mutation)
	}
}

func (m *model) releaseHeldWrites() {
	for _, write := range slices.Clone(m.pending) {
		if write.isHeld && len(m.listBlockers(write.mutation)) == 0 {
			write.isHeld, m.pending = false, append(deleteElement(m.pending, write), write)
		}
	}
}

func (m *model) resolveStaged(resolution *metadatapb.Resolution) {
	id := writeID{resolution.Writer, resolution.Sequence}
	state, write := m.stagings[id], m.findStaged(id)
	_, isDecided := m.decided[id]
	switch isAbort := resolution.Decision == metadatapb.Decision_DECISION_ABORT; {
	case isAbort && state == stagingUndecided && len(resolution.Probed) > 0 && !slices.Contains(m.copies[id], convertCopy(resolution.Probed[0])):
	case isAbort && state == stagingUndecided:
		m.stagings[id], m.pending = stagingAborted, deleteElement(m.pending, write)
	case isAbort && state == stagingNone && !isDecided && !m.isWaiting(id):
		m.stagings[id] = stagingAborted
	case resolution.Decision == metadatapb.Decision_DECISION_END_REPAIR && state == stagingUnverified:
		m.stagings[id] = stagingRepairEnded
	case isAbort || resolution.Decision == metadatapb.Decision_DECISION_END_REPAIR || state == stagingUndecided && write.isHeld:
	case resolution.Decision == metadatapb.Decision_DECISION_FINALIZE && (state == stagingUndecided || state == stagingUnverified):
		m.stagings[id] = stagingFinalized
	case state == stagingUndecided:
		m.stagings[id] = stagingUnverified
	}
	blockedKeys := map[string]bool{}
	for _, write := range slices.Clone(m.pending) {
		if isStaged(write.mutation) && m.stagings[write.id] == stagingUndecided {
			blockedKeys[write.key] = blockedKeys[write.key] || !write.isHeld
		} else if !blockedKeys[write.key] {
			m.executePending(write)
		}
	}
}

func (m *model) executePending(write *modelWrite) {
	m.pending = deleteElement(m.pending, write)
	var laterPins []*modelPin
	for _, pin := range m.pins {
		if pin.view != nil && pin.coversKey(write.key) && slices.Contains(pin.earlier, write) {
			laterPins = append(laterPins, pin)
			delete(pin.view, write.key)
		}
	}
	if isStaged(write.mutation) {
		for _, blobCopy := range m.copies[write.id] {
			m.undeleted[blobCopy] = true
		}
		m.putObject(write.mutation.Bucket, write.key, write.id, nil)
	} else {
		m.resumeMutation(write.mutation)
	}
	for _, pin := range laterPins {
		if current, found := m.objects[write.key]; found {
			pin.view[write.key] = current
		}
	}
}

func (m *model) findFirstPendingKey(prefix string) (first string) {
	for _, write := range m.pending {
		if strings.HasPrefix(write.key, prefix) && (first == "" || write.key < first) {
			first = write.key
		}
	}
	return first
}

func (m *model) listStagedCopies() map[copyID]bool {
	staged := map[copyID]bool{}
	for _, write := range m.pending {
		if isStaged(write.mutation) {
			for _, blobCopy := range m.copies[write.id] {
				staged[blobCopy] = true
			}
		}
	}
	return staged
}

// sendResolution sends any decision on a pending write, or the writer's abort of a write that may be in the network.
func (s *simulation) sendResolution(writer *simulatedWriter) {
	resolution := &metadatapb.Resolution{Decision: metadatapb.Decision_DECISION_ABORT}
	if pending := s.steady.machine.pending.writes; len(pending) > 0 && s.random.IntN(8) > 0 {
		write := chooseItem(s, pending).Mutation
		resolution.Writer, resolution.Sequence, resolution.Decision = write.Writer, write.Sequence, chooseItem(s, []metadatapb.Decision{
			metadatapb.Decision_DECISION_FINALIZE, metadatapb.Decision_DECISION_FINALIZE, metadatapb.Decision_DECISION_FINALIZE_UNVERIFIED,
			metadatapb.Decision_DECISION_ABORT, metadatapb.Decision_DECISION_END_REPAIR,
		})
		if isStaged(write) {
			resolution.Probed = newObject(write.Writer, write.Sequence, "").Blob.Copies[:1]
		}
	} else if len(writer.open) > 0 && isStaged(writer.open[len(writer.open)-1]) {
		resolution.Writer, resolution.Sequence = writer.id, writer.open[len(writer.open)-1].Sequence
	} else {
		return
	}
	if len(writer.open) > 0 {
		s.sendCommand(writer, writer.open[len(writer.open)-1])
	} else {
		s.sendCommand(writer)
	}
	sent := s.network[len(s.network)-1]
	sent.command.Resolutions = []*metadatapb.Resolution{resolution}
	if s.random.IntN(2) == 0 {
		s.deliverPacket(sent)
	}
}

// sendUnstaged gives up the writer's latest staged write, and commits it with a hedged copy.
func (s *simulation) sendUnstaged(writer *simulatedWriter) {
	for position, staged := range slices.Backward(writer.open) {
		if isStaged(staged) {
			object := newObject(staged.Writer, staged.Sequence, staged.GetPutObject().Object.Key)
			object.Blob.Copies[1].Node = 3
			writer.open[position] = &metadatapb.Mutation{
				Writer: staged.Writer, Sequence: staged.Sequence, Bucket: staged.Bucket,
				Operation: &metadatapb.Mutation_PutObject{PutObject: &metadatapb.PutObject{Object: object}},
			}
			s.sendCommand(writer, writer.open[position])
			return
		}
	}
}

// checkPending verifies that lookups and listings wait for exactly the pending writes of their keys.
func (s *simulation) checkPending() {
	bucket, key := &metadatapb.BucketRef{Id: testBucketID, Generation: 1 << 30}, chooseItem(s, simulatedKeys)
	lookup := &metadatapb.Query_GetObjects{GetObjects: &metadatapb.KeyList{Keys: []*metadatapb.NamedKey{{Bucket: bucket, Key: key}}}}
	s.checkBlockers(&metadatapb.Query{MinimumIndex: s.index, Operation: lookup}, s.index, func(write *modelWrite) bool { return write.key == key })
	s.checkConfirmedLookup(&metadatapb.Query{MinimumIndex: s.index, Operation: lookup}, key)
	listing := &metadatapb.Query_ListObjects{ListObjects: &metadatapb.ListObjects{Bucket: bucket, Prefix: "a/", StartAfter: key}}
	s.checkBlockers(&metadatapb.Query{Operation: listing}, s.index, func(write *modelWrite) bool {
		return strings.HasPrefix(write.key, "a/") && write.key > key
	})
	for _, write := range s.steady.machine.GetPublished().Pending {
		if write.IsUndecided() {
			s.blobs = append(s.blobs, &metadatapb.BlobRecord{Blob: write.Blob})
		}
	}
}

// checkBlockers takes a query whose answer is one page.
func (s *simulation) checkBlockers(query *metadatapb.Query, horizon uint64, isExpected func(*modelWrite) bool) {
	var expected, actual []writeID
	for _, write := range s.model.pending {
		if isExpected(write) {
			expected = append(expected, write.id)
		}
	}
	answer := s.steady.runQuery(query)[0]
	s.steady.machine.Publish(s.index)
	blockers, err := FindBlockers(s.steady.database, query, answer, s.steady.machine.GetPublished().Pending, horizon, func(WriteKey) bool { return false })
	require.NoError(s.t, err)
	for _, write := range blockers {
		actual = append(actual, writeID{write.ID.Writer, write.ID.Sequence})
	}
	require.Equal(s.t, expected, actual, "blockers of query %v", query)
}

// checkConfirmedLookup verifies that a confirmation answers a lookup only if no write of the key can follow the confirmed one.
func (s *simulation) checkConfirmedLookup(query *metadatapb.Query, key string) {
	pending := s.steady.machine.GetPublished().Pending
	writes := slices.DeleteFunc(slices.Clone(s.model.pending), func(write *modelWrite) bool { return write.key != key })
	for position, write := range writes {
		answer, id := s.steady.runQuery(query)[0], WriteKey{write.id.writer, write.id.sequence}
		blockers, err := FindBlockers(s.steady.database, query, answer, pending, s.index, func(other WriteKey) bool { return other == id })
		require.NoError(s.t, err)
		if len(blockers) == 0 {
			require.Equal(s.t, len(writes)-1, position)
			require.Equal(s.t, write.id, convertWriteID(answer.Lookups[0].Object.Blob.Id))
			s.confirmedLookupCount++
		}
	}
}
