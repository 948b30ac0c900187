package scheduler

import (
	"cmp"
	"math/bits"
	"slices"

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
		spec.setHolder(index, stored.Node, source.Checksum)
	}
	if task.Row != nil {
		spec.placeRow(task)
	}
	return spec
}

// setHolder records the node of a blob's copy with this index. The blob's checksum selects the first holder, which is
// preferred for a large input. A repeated job then finds it in that node's page cache.
func (s *taskSpec) setHolder(index int, node uint32, checksum uint64) {
	s.holders[(uint64(index)+checksum>>1)%uint64(len(s.holders))] = rpc.NodeID(node)
}

// newTask lets a goroutine other than the loop's allocate all that a task normally needs, in one piece of memory.
func newTask(spec taskSpec) *task {
	t := &task{taskSpec: spec}
	t.holders = append(t.holderStorage[:0], spec.holders...)
	return t
}

// assignmentChunkLength assignments share an allocation.
const assignmentChunkLength = 64

// maxHeldCount bounds the large inputs that wait for the end of the listing.
const maxHeldCount = 4096

func (m *machine) addListedTasks(tasks []*task) {
	if len(tasks) >= len(m.nodes)/2 {
		m.prefetchNodes()
	}
	for index, t := range tasks {
		if index%prefetchCount == 0 {
			fifo(tasks[index:]).prefetchTasks()
		}
		m.addListedTask(t)
	}
}

// addListedTask holds a large input back. The shards list their inputs separately, and the first tasks go to their nodes at once.
func (m *machine) addListedTask(t *task) {
	m.unfinishedCount++
	m.unfinishedSize += t.estimateSize()
	m.mayPack = m.mayPack && !t.isLarge() && len(m.held) < maxPackedCount
	if t.isLarge() || m.mayPack {
		m.held = append(m.held, t)
	} else {
		m.startTask(t)
	}
	if len(m.held) >= maxHeldCount {
		m.startHeldTasks()
	}
}

// startHeldTasks starts the largest first.
func (m *machine) startHeldTasks() {
	if m.mayPack {
		m.mayPack = false
		m.packHeldTasks()
	}
	slices.SortFunc(m.held, func(first, second *task) int { return cmp.Compare(second.size, first.size) })
	for _, t := range m.held {
		m.startTask(t)
	}
	m.held = nil
}

type fifo []*task

func (q *fifo) push(t *task) { *q = append(*q, t) }

func (q *fifo) pop() *task {
	t := (*q)[0]
	(*q)[0], *q = nil, (*q)[1:]
	return t
}

// sizeQueue holds one FIFO for small inputs, and two for each power of two of the size from 1 MiB: the second is for those that prefer
// this node. Starting the largest inputs first keeps one of them from running alone at the end of a stage.
type sizeQueue struct{ classes []fifo }

func (t *task) isLarge() bool { return t.size>>20 > 0 }

func (q *sizeQueue) push(t *task, isFirstHolder bool) {
	class := 2 * bits.Len64(uint64(t.size)>>20)
	if t.isLarge() && !isFirstHolder {
		class--
	}
	for len(q.classes) <= class {
		q.classes = append(q.classes, nil)
	}
	q.classes[class].push(t)
}

// peek returns the next task, or nil if the queue is empty.
func (q *sizeQueue) peek() *task {
	for ; len(q.classes) > 0; q.classes = q.classes[:len(q.classes)-1] {
		if largest := q.classes[len(q.classes)-1]; len(largest) > 0 {
			return largest[0]
		}
	}
	return nil
}

// pop removes the task that peek returns.
func (q *sizeQueue) pop() *task {
	if q.peek() == nil {
		return nil
	}
	return q.classes[len(q.classes)-1].pop()
}

func (q *sizeQueue) forEach(visit func(*task)) {
	for _, class := range q.classes {
		for _, t := range class {
			visit(t)
		}
	}
}

func compareLoadShares(first, second *node) int {
	return cmp.Compare(len(first.attempts)*second.slotCount, len(second.attempts)*first.slotCount)
}

// compareLoads orders nodes by their load for their size, then the prepared ones first, and then the near ones.
func compareLoads(first, second *node) int {
	order := compareLoadShares(first, second)
	switch {
	case order != 0:
		return order
	case first.isPrepared() != second.isPrepared():
		return orderTrueFirst(first.isPrepared())
	case first.isNear != second.isNear:
		return orderTrueFirst(first.isNear)
	}
	return 0
}

func orderTrueFirst(isFirstTrue bool) int {
	if isFirstTrue {
		return -1
	}
	return 1
}

// isPreferable reports whether n precedes other, which may be nil.
func (n *node) isPreferable(other *node) bool { return other == nil || compareLoads(n, other) < 0 }

func (m *machine) hasUsableHolder(t *task) bool {
	return slices.ContainsFunc(t.holders, func(id rpc.NodeID) bool { return m.getNode(id).isUsable() })
}

// placeTask assigns t to its least loaded holder that lacks work. If there is none it queues t for every
// holder, and whichever first reports room takes it; that is what balances work between the copies.
func (m *machine) placeTask(t *task) {
	t.state = taskAssigned
	var chosen *node
	for _, id := range t.holders {
		if n := m.getNode(id); n.lacksWork() && n.isPreferable(chosen) && (chosen == nil || !t.isLarge() || compareLoadShares(n, chosen) < 0) {
			chosen = n
		}
	}
	if chosen != nil {
		m.assignTask(t, chosen)
		return
	}
	t.state = taskPending
	hasUsableHolder := false
	for index, id := range t.holders {
		n := m.getNode(id)
		n.queue.push(t, index == 0)
		n.pendingCount++
		hasUsableHolder = hasUsableHolder || n.isUsable()
	}
	if !hasUsableHolder {
		m.unplaced.push(t)
	}
}

// placeDelayedTask keeps a task away from the node that has discarded its last attempt, if another can take it.
func (m *machine) placeDelayedTask(t *task) {
	faultyNode := t.faultyNode
	t.faultyNode = 0
	isOther := func(n *node) bool { return n.id != faultyNode && n.isUsable() }
	hasOtherHolder := slices.ContainsFunc(t.holders, func(id rpc.NodeID) bool { return isOther(m.getNode(id)) })
	if faultyNode != 0 && !hasOtherHolder && m.budget.admitsAttempt() {
		if n := m.chooseNode(isOther); n != nil {
			m.assignTask(t, n)
			return
		}
	}
	m.placeTask(t)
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
	pieceCount := m.getPieceLimit(n)
	m.budget.count += max(1, pieceCount)
	m.lastAttemptID++
	a := &t.firstAttempt
	if a.id == 0 {
		t.attempts = t.attemptStorage[:0]
	} else {
		a = new(attempt)
	}
	*a = attempt{id: m.lastAttemptID, task: t, node: n, since: m.now, extraPieceCount: uint16(max(0, pieceCount-1))}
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
	n.requestSize += len(t.payload)
	if len(m.unusedAssignments) == 0 {
		m.unusedAssignments = make([]jobpb.Assignment, assignmentChunkLength)
	}
	assignment := &m.unusedAssignments[0]
	assignment.Attempt, assignment.Task = a.id, t.payload
	assignment.Remote, assignment.MaxPieceCount = !slices.Contains(t.holders, n.id), uint32(pieceCount)
	n.request.Assignments, m.unusedAssignments = append(n.request.Assignments, assignment), m.unusedAssignments[1:]
	return a
}

func (m *machine) fillWindow(n *node) {
	// Until a task has ended nothing tells their duration. A small share of a
	// long queue of small inputs costs no balance, and saves short tasks a round trip.
	if m.sampleCount == 0 && len(n.queue.classes) == 1 {
		n.window = max(n.window, min(n.pendingCount/blindQueueDivisor, maxBlindWindowPerSlot*n.slotCount))
	}
	minAttemptCount := m.countTasksPerRound(n)
	n.window = max(n.window, minAttemptCount)
	if expectedCount := min(n.window-len(n.attempts), n.pendingCount); expectedCount > 0 && n.hasRoom() {
		n.attempts, n.request.Assignments = slices.Grow(n.attempts, expectedCount), slices.Grow(n.request.Assignments, expectedCount)
	}
	for visitedCount := 0; n.hasRoom(); visitedCount++ {
		t := n.queue.peek()
		if t == nil {
			return
		}
		if visitedCount%prefetchCount == 1 {
			n.queue.classes[len(n.queue.classes)-1].prefetchTasks()
		}
		isPending := t.state == taskPending && slices.Contains(t.holders, n.id)
		if isPending && len(n.attempts) >= minAttemptCount && !m.isFairShare(n, t) {
			return
		}
		if n.queue.pop(); isPending {
			m.assignTask(t, n)
		}
	}
}

// isFairShare reports whether n may take t. It may not if it has more than the mean share of the remaining tasks, and more than another holder
// will have after an even split of its queue. A window can exceed a node's share of a short job, and the nearest nodes would take all of it.
func (m *machine) isFairShare(n *node, t *task) bool {
	meanLoad := float64(m.unfinishedCount-m.uncommittedCount) / float64(max(1, m.liveSlotCount))
	return n.lacksWork() || float64(len(n.attempts)) < fairShareMargin*meanLoad*float64(n.slotCount) || !slices.ContainsFunc(t.holders, func(id rpc.NodeID) bool {
		if id == n.id {
			return false
		}
		other := m.getNode(id)
		return other.isReady() && len(n.attempts)*other.slotCount > (len(other.attempts)+other.pendingCount/2)*n.slotCount
	})
}

// chooseNode returns the most preferable of the nodes that isSuitable accepts, or nil.
func (m *machine) chooseNode(isSuitable func(*node) bool) (chosen *node) {
	m.cursor++
	for offset := range m.nodes {
		n := m.nodes[(m.cursor+uint64(offset))%uint64(len(m.nodes))]
		if isSuitable(n) && n.isPreferable(chosen) {
			if chosen = n; len(n.attempts) == 0 && n.isNear && n.isPrepared() == m.hasPreparedNode {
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
