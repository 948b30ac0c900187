package shard

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
)

// A hold is a shared lock on the keys that a pin's filters accept.
// A mutation of such a key is stored as deferred,
// and the entry that ends its last hold applies it. A staged write waits in the pending table instead.
//
// A new hold queues behind a deferred mutation of its keys, unless one of that mutation's blockers
// is a barrier at least as young. So a barrier waits only for older ones, which excludes deadlock
// across shards, and a mutation's youngest blocker never gets younger, which excludes starvation.
// It also queues behind the reservations of its keys; see reservations.go.

const (
	// maxDeferredCount bounds the mutations that wait for holds, and their results and parts, all of which one entry may apply.
	maxDeferredCount = 1 << 15
	// maxHoldCount bounds the holds, each of which is tested against every mutation.
	maxHoldCount = 1024
	// maxHoldTestCount bounds the product of holds and waiting mutations, which the end of a hold tests against each other.
	maxHoldTestCount = 1 << 18
)

// Hold identifies a queued or granted hold, for the replica that proposes its expiry.
type Hold struct {
	SnapshotID string
	Attempt    uint32
	Timeout    time.Duration
}

type deferredMutation struct {
	number   uint64
	mutation *metadatapb.Mutation
}

func hasHold(pin *pinState) bool {
	return pin.State == metadatapb.PinState_PIN_STATE_QUEUED || pin.State == metadatapb.PinState_PIN_STATE_HELD
}

// compareBarriers orders pins oldest first. The ID makes the order independent of restarts.
func compareBarriers(first, second *pinState) int {
	return cmp.Or(cmp.Compare(first.Priority, second.Priority), cmp.Compare(first.SnapshotId, second.SnapshotId))
}

func (m *Machine) listHolds() []Hold {
	var holds []Hold
	for _, pin := range m.holds {
		holds = append(holds, Hold{pin.SnapshotId, pin.Attempt, time.Duration(pin.TimeoutMs) * time.Millisecond})
	}
	return holds
}

func (m *Machine) loadDeferred() {
	m.deferred, m.deferredItemCount = nil, 0
	m.scanPrefix([]byte{tableDeferred}, func(key, value []byte) {
		m.addDeferred(parseNumber(key), decodeRow[metadatapb.Mutation](&m.rowReader, key, value))
	})
}

func (m *Machine) addDeferred(number uint64, mutation *metadatapb.Mutation) {
	m.deferred = append(m.deferred, deferredMutation{number, mutation})
	m.deferredItemCount += countItems(mutation)
}

func countItems(mutation *metadatapb.Mutation) int {
	return len(mutation.GetCommitBatch().GetResults()) + len(mutation.GetCompleteUpload().GetParts()) +
		len(mutation.GetReserveFiles().GetFiles())
}

// changesPinnedKey reports whether mutation can change the version of a key that pin covers.
func (m *Machine) changesPinnedKey(mutation *metadatapb.Mutation, pin *pinState) bool {
	bucketID := mutation.Bucket.GetId()
	switch operation := mutation.Operation.(type) {
	case *metadatapb.Mutation_PutObject:
		return m.holdsKey(pin, bucketID, operation.PutObject.Object.Key)
	case *metadatapb.Mutation_DeleteObject:
		return m.holdsKey(pin, bucketID, operation.DeleteObject.Key)
	case *metadatapb.Mutation_CompleteUpload:
		return m.holdsKey(pin, bucketID, operation.CompleteUpload.Object.Key)
	case *metadatapb.Mutation_CommitResult:
		return operation.CommitResult.Output != nil && m.holdsKey(pin, bucketID, operation.CommitResult.Output.Key)
	case *metadatapb.Mutation_CommitBatch:
		return mutation.Bucket != nil && mayPinPrefix(pin, bucketID, operation.CommitBatch.Naming.GetKeyPrefix())
	case *metadatapb.Mutation_ReserveFiles:
		return m.waitsForHold(bucketID, operation.ReserveFiles, pin)
	case *metadatapb.Mutation_DeletePrefix:
		return mayPinPrefix(pin, bucketID, operation.DeletePrefix.Prefix)
	}
	return false
}

func (m *Machine) holdsKey(pin *pinState, bucketID uint64, key string) bool {
	return m.mayPinKey(pin, bucketID, key) && (!m.isReplayingFormat1() || m.isPinned(pin.Pin, bucketID, key))
}

// findYoungestBlocker returns the youngest granted hold that mutation must wait for, or nil.
func (m *Machine) findYoungestBlocker(mutation *metadatapb.Mutation) *pinState {
	return m.findYoungestHold(func(pin *pinState) bool { return m.changesPinnedKey(mutation, pin) })
}

func (m *Machine) findYoungestHold(isBlocker func(*pinState) bool) *pinState {
	for _, pin := range slices.Backward(m.holds) {
		if pin.State == metadatapb.PinState_PIN_STATE_HELD && isBlocker(pin) {
			return pin
		}
	}
	return nil
}

// areHoldsFull reports whether the shard refuses further holds and further mutations that would wait for one.
func (m *Machine) areHoldsFull() bool {
	return len(m.holds)*(len(m.deferred)+len(m.pending.writes)) >= maxHoldTestCount && !m.isReplayingFormat1()
}

// deferMutation takes the delivered mutation, and keeps a copy if that has the memory of mutationDecoder.
func (m *Machine) deferMutation(mutation *metadatapb.Mutation) *metadatapb.Outcome {
	hasTooManyItems := countItems(mutation) > 0 && m.deferredItemCount >= maxDeferredCount && !m.isReplayingFormat1()
	if len(m.deferred) >= maxDeferredCount || hasTooManyItems || m.areHoldsFull() {
		return newOutcome(metadatapb.Code_CODE_OVERLOADED)
	}
	if m.deliveredBatch != nil {
		var err error
		mutation, err = metadatapb.DecodeMutation(m.deliveredMutation)
		m.recordError(err)
	}
	number := m.allocateNumber()
	m.putRow(makeKey(tableDeferred, number, ""), mutation)
	m.addDeferred(number, mutation)
	m.setSequenceState(mutation, sequenceDeferred)
	return m.newDeferredOutcome()
}

func (m *Machine) beginHold(request *metadatapb.BeginHold) *metadatapb.Outcome {
	if m.hasFencedKey(request.Keys) ||
		slices.ContainsFunc(request.Selectors, func(selector *metadatapb.Selector) bool { return m.isFenced(selector.Bucket) }) {
		return newOutcome(metadatapb.Code_CODE_STALE_BUCKET)
	}
	if m.isJobIDRestored(request.OpenJobId) {
		return newOutcome(metadatapb.Code_CODE_JOB_RESTORED)
	}
	if m.areHoldsFull() || len(m.holds) >= maxHoldCount && !m.isReplayingFormat1() {
		return newOutcome(metadatapb.Code_CODE_OVERLOADED)
	}
	pin := m.ensurePin(request.SnapshotId)
	if pin.State == metadatapb.PinState_PIN_STATE_RELEASED || pin.Attempt > 0 && request.Attempt <= pin.Attempt {
		return newOutcome(metadatapb.Code_CODE_NO_SUCH_SNAPSHOT)
	}
	if pin.State != metadatapb.PinState_PIN_STATE_PREPARING {
		m.resetPin(pin, metadatapb.PinState_PIN_STATE_LAPSED)
	}
	m.putPinKeys(pin, request.Keys)
	pin.State, pin.Attempt, pin.Priority, pin.TimeoutMs = metadatapb.PinState_PIN_STATE_QUEUED, request.Attempt, request.Priority, request.TimeoutMs
	pin.Selectors, pin.SidecarRules, pin.JobId = request.Selectors, request.SidecarRules, request.OpenJobId
	pin.buildFilters()
	position, _ := slices.BinarySearchFunc(m.holds, pin, compareBarriers)
	m.holds, m.holdsChanged = slices.Insert(m.holds, position, pin), true
	if request.OpenJobId != "" {
		m.openJob(request.OpenJobId)
	}
	if !m.tryGrantHold(pin, m.listWaiters()) {
		m.savePin(pin)
		return &metadatapb.Outcome{QueuedIndex: m.index}
	}
	return &metadatapb.Outcome{Index: m.index}
}

// waiter is a mutation that waits for holds, and the priority of the youngest. A grant never changes that priority.
type waiter struct {
	mutation *metadatapb.Mutation
	priority int64
}

func (m *Machine) listWaiters() (waiters []waiter) {
	addWaiter := func(mutation *metadatapb.Mutation) {
		// A waiter has no blocker only after a read error, which fails the entry.
		if blocker := m.findYoungestBlocker(mutation); blocker != nil {
			waiters = append(waiters, waiter{mutation, blocker.Priority})
		}
	}
	for _, deferred := range m.deferred {
		addWaiter(deferred.mutation)
	}
	for _, write := range m.pending.writes {
		if write.Index == 0 {
			addWaiter(write.Mutation)
		}
	}
	return waiters
}

func (m *Machine) tryGrantHold(pin *pinState, waiters []waiter) bool {
	if slices.ContainsFunc(waiters, func(w waiter) bool { return w.priority < pin.Priority && m.changesPinnedKey(w.mutation, pin) }) {
		return false
	}
	if m.hasReservedKey(func(key objectKey) bool { return m.holdsKey(pin, key.bucketID, key.key) }) {
		return false
	}
	pin.State, pin.Index, m.holdsChanged = metadatapb.PinState_PIN_STATE_HELD, m.index, true
	m.pinsByBucket.addPin(pin)
	m.savePin(pin)
	return true
}

// endHold succeeds only if the hold was granted and has lasted until its barrier ended it. It is idempotent.
func (m *Machine) endHold(request *metadatapb.EndHold) *metadatapb.Outcome {
	pin := m.pins[request.SnapshotId]
	if pin == nil || pin.Attempt != request.Attempt {
		return newOutcome(metadatapb.Code_CODE_HOLD_LAPSED)
	}
	if pin.State == metadatapb.PinState_PIN_STATE_HELD && !request.Expired {
		m.transitionPin(pin, metadatapb.PinState_PIN_STATE_PINNED)
	} else if hasHold(pin) {
		m.transitionPin(pin, metadatapb.PinState_PIN_STATE_LAPSED)
	}
	if pin.State != metadatapb.PinState_PIN_STATE_PINNED {
		return newOutcome(metadatapb.Code_CODE_HOLD_LAPSED)
	}
	return nil
}

// transitionPin sets pin's state. If pin had a hold, it applies the mutations and then grants the holds that can now proceed.
func (m *Machine) transitionPin(pin *pinState, state metadatapb.PinState) {
	hadHold := hasHold(pin)
	pin.State = state
	m.savePin(pin)
	if !hadHold {
		return
	}
	m.holds, m.holdsChanged = slices.DeleteFunc(m.holds, func(other *pinState) bool { return other == pin }), true
	m.releaseHeldWrites()
	m.deferred = slices.DeleteFunc(m.deferred, m.tryResumeMutation)
	m.grantQueuedHolds()
}

// grantQueuedHolds follows the end of a hold or of a reservation.
func (m *Machine) grantQueuedHolds() {
	listWaiters := sync.OnceValue(m.listWaiters)
	for _, queued := range m.holds {
		if queued.State == metadatapb.PinState_PIN_STATE_QUEUED {
			m.tryGrantHold(queued, listWaiters())
		}
	}
}

func (m *Machine) tryResumeMutation(deferred deferredMutation) bool {
	mutation := deferred.mutation
	if m.findYoungestBlocker(mutation) != nil {
		return false
	}
	m.deleteRow(makeKey(tableDeferred, deferred.number, ""))
	m.deferredItemCount -= countItems(mutation)
	if m.hasQueue(mutation) {
		m.addPending(mutation, false)
	} else {
		m.resumeMutation(mutation)
	}
	return true
}

// resumeMutation decides a mutation that has waited, unless its sequence has been closed or fenced, or its key reserved, since.
func (m *Machine) resumeMutation(mutation *metadatapb.Mutation) {
	if _, open := findSequence(m.getWriter(mutation.Writer, false), mutation.Sequence); !open {
		m.queueGarbage(m.getNewCopies(mutation))
	} else if m.isFenced(mutation.Bucket) || m.isPlacementFenced(mutation) || m.changesReservedKey(mutation) {
		m.setSequenceState(mutation, sequenceUndecided)
	} else {
		m.decideMutation(mutation)
	}
}
