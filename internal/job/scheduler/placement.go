package scheduler

import (
	"cmp"
	"math/bits"
	"slices"
	"time"

	"github.com/mobula-store/mobula/internal/job/jobpb"
	"github.com/mobula-store/mobula/internal/rpc"
)

// newTaskSpec encodes task, and moves its failure out of it. A task that reuses an output runs where that output lies.
func newTaskSpec(task *jobpb.Task) taskSpec {
	source := task.Input.GetObject().GetBlob()
	if task.Reused != nil {
		source = task.Reused.Blob
	}
	failure := task.Failure
	task.Failure = nil
	payload, _ := task.MarshalVT() // A Task has no field whose encoding can fail.
	spec := taskSpec{payload: payload, size: source.GetSize(), shard: task.Shard, failure: failure, holders: make([]rpc.NodeID, len(source.GetCopies()))}
	for index, stored := range source.GetCopies() {
		spec.holders[index] = rpc.NodeID(stored.Node)
	}
	return spec
}

type fifo []*task

func (q *fifo) push(t *task) { *q = append(*q, t) }

func (q *fifo) pop() *task {
	t := (*q)[0]
	(*q)[0], *q = nil, (*q)[1:]
	return t
}

// sizeQueue holds one FIFO for each power of two of the input size from 1 MiB. Starting
// the largest inputs first keeps one of them from running alone at the end of a stage.
type sizeQueue struct{ classes []fifo }

func (q *sizeQueue) push(t *task) {
	class := bits.Len64(uint64(t.size) >> 20)
	for len(q.classes) <= class {
		q.classes = append(q.classes, nil)
	}
	q.classes[class].push(t)
}

// pop returns nil if the queue is empty.
func (q *sizeQueue) pop() *task {
	for ; len(q.classes) > 0; q.classes = q.classes[:len(q.classes)-1] {
		if largest := &q.classes[len(q.classes)-1]; len(*largest) > 0 {
			return largest.pop()
		}
	}
	return nil
}

func (q *sizeQueue) forEach(visit func(*task)) {
	for _, class := range q.classes {
		for _, t := range class {
			visit(t)
		}
	}
}

// compareLoads orders nodes by their load for their size, and then the near ones first.
func compareLoads(first, second *node) int {
	order := cmp.Compare(len(first.attempts)*second.slotCount, len(second.attempts)*first.slotCount)
	switch {
	case order != 0 || first.isNear == second.isNear:
		return order
	case first.isNear:
		return -1
	}
	return 1
}

// isPreferable reports whether n precedes other, which may be nil.
func (n *node) isPreferable(other *node) bool { return other == nil || compareLoads(n, other) < 0 }

func (m *machine) hasUsableHolder(t *task) bool {
	return slices.ContainsFunc(t.holders, func(id rpc.NodeID) bool { return m.getNode(id).isUsable() })
}

// placeTask assigns t to its least loaded holder with room. If there is none it queues t for every
// holder, and whichever first has room takes it; that is what balances work between the copies.
func (m *machine) placeTask(t *task) {
	t.state = taskAssigned
	var chosen *node
	for _, id := range t.holders {
		if n := m.getNode(id); n.hasRoom() && n.isPreferable(chosen) {
			chosen = n
		}
	}
	if chosen != nil {
		m.assignTask(t, chosen)
		return
	}
	t.state = taskPending
	for _, id := range t.holders {
		n := m.getNode(id)
		n.queue.push(t)
		n.pendingCount++
	}
	if !m.hasUsableHolder(t) {
		m.unplaced.push(t)
	}
}

// placeQueueElsewhere offers to all nodes the queued tasks of n that no holder can run.
func (m *machine) placeQueueElsewhere(n *node) {
	n.queue.forEach(func(t *task) {
		if t.state == taskPending && !m.hasUsableHolder(t) {
			m.unplaced.push(t)
		}
	})
}

func (m *machine) assignTask(t *task, n *node) *attempt {
	m.budget.count++
	m.lastAttemptID++
	a := &attempt{id: m.lastAttemptID, task: t, node: n, since: m.now}
	if t.attempts == nil {
		t.attempts = t.firstAttempt[:0]
	}
	if len(n.attempts) == 0 && n.pendingCount == 0 {
		n.busySince, n.finishedCount = m.now, 0
	}
	if t.state == taskPending {
		for _, id := range t.holders {
			m.getNode(id).pendingCount--
		}
	}
	n.attempts, t.attempts, t.state = append(n.attempts, attemptEntry{a.id, m.now, a}), append(t.attempts, a), taskAssigned
	m.markDirty(n)
	n.request.Assignments = append(n.request.Assignments, &jobpb.Assignment{Attempt: a.id, Task: t.payload, Remote: !slices.Contains(t.holders, n.id)})
	return a
}

func (m *machine) fillWindow(n *node) {
	for n.hasRoom() {
		t := n.queue.pop()
		if t == nil {
			return
		}
		if t.state == taskPending && slices.Contains(t.holders, n.id) {
			m.assignTask(t, n)
		}
	}
}

// chooseNode returns the most preferable of the nodes that isSuitable accepts, or nil.
func (m *machine) chooseNode(isSuitable func(*node) bool) (chosen *node) {
	m.cursor++
	for offset := range m.nodes {
		n := m.nodes[(m.cursor+uint64(offset))%uint64(len(m.nodes))]
		if isSuitable(n) && n.isPreferable(chosen) {
			if chosen = n; len(n.attempts) == 0 && n.isNear {
				break
			}
		}
	}
	return chosen
}

// assignUnplaced deals the tasks without a usable holder, such as reducers and those of inline inputs, to the nodes with room.
func (m *machine) assignUnplaced() {
	if m.findUnplaced() == nil {
		return
	}
	m.cursor++
	var candidates []*node
	for offset := range m.nodes {
		if n := m.nodes[(m.cursor+uint64(offset))%uint64(len(m.nodes))]; n.hasRoom() {
			candidates = append(candidates, n)
		}
	}
	for len(candidates) > 0 {
		slices.SortStableFunc(candidates, compareLoads)
		// A round ends where the first node has become preferable again.
		for index, n := range candidates {
			t := m.findUnplaced()
			if t == nil {
				return
			}
			if !n.hasRoom() || index > 0 && candidates[0].hasRoom() && candidates[0].isPreferable(n) {
				break
			}
			m.assignTask(t, n)
		}
		candidates = slices.DeleteFunc(candidates, func(n *node) bool { return !n.hasRoom() })
	}
}

// findUnplaced returns the first task of unplaced that still needs a node, or nil.
func (m *machine) findUnplaced() *task {
	for ; len(m.unplaced) > 0; m.unplaced.pop() {
		// A holder that has become usable again still has the task in its queue.
		if t := m.unplaced[0]; t.state == taskPending && !m.hasUsableHolder(t) {
			return t
		}
	}
	return nil
}

// isStraggler compares a started attempt with the stage's finished ones, once those are the majority.
func (m *machine) isStraggler(a *attempt) bool {
	if m.sampleCount < int64(m.unfinishedCount) {
		return false
	}
	sizeRatio := float64(a.task.size*m.sampleCount) / float64(max(1, m.sampleSize))
	expected := float64(m.sampleDuration) / float64(m.sampleCount) * max(1, sizeRatio)
	return m.now-a.since > max(minStragglerAge, time.Duration(stragglerFactor*expected))
}

// addSecondAttempts gives idle nodes the tasks that wait or straggle elsewhere. A waiting task stays in both
// queues until one node starts it, so that it does not move back and forth between nodes that other jobs occupy.
func (m *machine) addSecondAttempts() {
	if !slices.ContainsFunc(m.nodes, (*node).isIdle) {
		return
	}
	var candidates []*attempt
	for _, n := range m.nodes {
		for _, entry := range n.attempts.listAssignedBefore(m.now - queueTimeout) {
			a := entry.attempt
			isLate := a.isStarted && m.isStraggler(a) || !a.isStarted && m.now-a.since > queueTimeout
			// A task that has met a fault gets no second attempt, since that would bypass its backoff.
			if isLate && len(a.task.attempts) == 1 && a.task.backoffCount == 0 {
				candidates = append(candidates, a)
			}
		}
	}
	slices.SortFunc(candidates, func(first, second *attempt) int { return cmp.Compare(first.id, second.id) })
	for _, a := range candidates {
		if n := m.chooseSecondNode(a); n != nil {
			m.assignTask(a.task, n).isSpeculative = a.isStarted
		}
	}
}

func (m *machine) chooseSecondNode(a *attempt) *node {
	isSuitable := func(n *node) bool { return n != a.node && n.isIdle() }
	if len(a.task.holders) == 0 {
		return m.chooseNode(isSuitable)
	}
	for _, id := range a.task.holders {
		if n := m.getNode(id); isSuitable(n) {
			return n
		}
	}
	return nil
}
