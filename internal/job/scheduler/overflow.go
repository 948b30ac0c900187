package scheduler

import (
	"cmp"
	"slices"
	"time"
)

// When an input's holders stay saturated, an idle node in a holder's site runs the task on a temporary copy.
// That happens only if the copy is expected to be complete well before a holder could have started the task.

const (
	// overflowMargin is how long a holder must have been busy, and how much waiting a temporary copy must save.
	overflowMargin = time.Second
	// assumedTransferRate, in bytes a second, is what one holder may spend on temporary copies.
	assumedTransferRate = 100 << 20
	// The pause after a declined assignment doubles, since each of thousands of waiting jobs would otherwise keep asking.
	minDeclineBackoff, maxDeclineBackoff = 2 * time.Second, 30 * time.Second
	// Tasks below fullWindowTaskDuration fill a node's whole window, since one for each slot would leave it idle between reports.
	fullWindowTaskDuration = 100 * time.Millisecond
)

// estimateBacklog extrapolates how long n needs for its half of its pending tasks, at the rate that it has shown.
func (m *machine) estimateBacklog(n *node) time.Duration {
	busyDuration := m.now - n.busySince
	if !n.isUsable() || busyDuration < overflowMargin {
		return 0
	}
	if n.isPreparing() && n.pendingCount > 0 {
		return busyDuration // How long it will take is unknown, so the estimate is how long it has taken.
	}
	return busyDuration / time.Duration(n.finishedCount+1) * time.Duration(n.pendingCount) / 2
}

// reserveTransfer accounts for a copy of t from holder to n, unless it would save less than overflowMargin of wait.
func (m *machine) reserveTransfer(holder, n *node, t *task, wait time.Duration) bool {
	if n.hasSharedCopy(t) {
		return true
	}
	endsAt := max(m.now, holder.transfersEndAt) + time.Duration(float64(t.size)/assumedTransferRate*float64(time.Second))
	if endsAt+overflowMargin > m.now+wait {
		return false
	}
	holder.transfersEndAt = endsAt
	n.recordSharedCopy(t)
	return true
}

func (m *machine) acceptsOverflow(n *node) bool {
	return n.pendingCount == 0 && m.now >= n.declinedUntil && (n.isIdle() || m.hasShortTasks() && n.hasRoom())
}

func (m *machine) handleDecline(n *node) {
	if m.now >= n.declinedUntil {
		n.declineBackoff = min(max(minDeclineBackoff, 2*n.declineBackoff), maxDeclineBackoff)
		n.declinedUntil = m.now + n.declineBackoff
	}
}

func (m *machine) assignOverflow(t *task, n *node) {
	m.assignTask(t, n).isOverflow = true
	n.request.Assignments[len(n.request.Assignments)-1].Overflow = true
}

// findSaturatedNodes lists the nodes with a long backlog, the longest first, and lets the next flush offer their tasks.
func (m *machine) findSaturatedNodes() {
	m.saturated = m.saturated[:0]
	for _, n := range m.nodes {
		if m.estimateBacklog(n) > overflowMargin {
			m.saturated = append(m.saturated, n)
		}
	}
	slices.SortStableFunc(m.saturated, func(first, second *node) int { return cmp.Compare(m.estimateBacklog(second), m.estimateBacklog(first)) })
	for _, n := range m.nodes {
		if len(m.saturated) > 0 && m.acceptsOverflow(n) {
			m.markDirty(n)
		}
	}
}

// takeOverflow gives n pending tasks of the saturated nodes of its site. A pending task's other holder has no room either.
func (m *machine) takeOverflow(n *node) {
	for _, holder := range m.saturated {
		if !m.acceptsOverflow(n) {
			return
		}
		for n.canRelieve(holder) && m.acceptsOverflow(n) {
			t := holder.queue.findSmallest(func(t *task) bool { return t.state == taskPending && slices.Contains(t.holders, holder.id) })
			if t == nil || !m.reserveTransfer(holder, n, t, m.estimateBacklog(holder)) {
				break
			}
			m.assignOverflow(t, n)
		}
	}
}

// findSmallest returns a pending task of the smallest size class, or nil. It drops the other entries that it meets.
func (q *sizeQueue) findSmallest(isPending func(*task) bool) *task {
	for index := range q.classes {
		for class := &q.classes[index]; len(*class) > 0; class.pop() {
			if isPending((*class)[0]) {
				return (*class)[0]
			}
		}
	}
	return nil
}

// overflowQueuedAttempts also offers an idle node the tasks that wait in their holders' own queues, behind long tasks of
// any job. How long they will wait is unknown, so the estimate is how long they have waited. The first start revokes the rest.
func (m *machine) overflowQueuedAttempts() {
	var candidates []*attempt
	for _, n := range m.nodes {
		for _, entry := range n.attempts.listAssignedBefore(m.now - 2*overflowMargin) {
			a := entry.attempt
			if !a.isStarted && a.task.backoffCount == 0 && slices.Contains(a.task.holders, n.id) {
				candidates = append(candidates, a)
			}
		}
	}
	slices.SortFunc(candidates, func(first, second *attempt) int { return cmp.Compare(first.id, second.id) })
	isSiteFull := map[string]bool{}
	for _, a := range candidates {
		t, site := a.task, a.node.site
		if isSiteFull[site] || slices.ContainsFunc(t.attempts, func(other *attempt) bool { return other.isStarted || other.isOverflow }) {
			continue
		}
		n := m.chooseNode(func(n *node) bool {
			return n.site == site && n.isIdle() && m.acceptsOverflow(n) && !slices.Contains(t.holders, n.id) &&
				!slices.ContainsFunc(t.attempts, func(other *attempt) bool { return other.node == n })
		})
		if n == nil {
			isSiteFull[site] = true
		} else if m.reserveTransfer(a.node, n, t, m.now-a.since) {
			m.assignOverflow(t, n)
		}
	}
}
