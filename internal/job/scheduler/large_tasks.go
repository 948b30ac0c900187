package scheduler

import "slices"

// placeOnLargerNode follows an attempt whose raised memory exceeds all that its node has.
// It prefers a holder, and delays the task while no node that is large enough can take it.
func (m *machine) placeOnLargerNode(t *task, refusing *node) {
	if t.removeHolder(refusing); len(t.attempts) > 0 {
		return
	}
	fitsTask := func(n *node) bool { return n != refusing && n.isUsable() && n.memoryBytes >= t.raisedMemoryBytes }
	n := m.chooseNode(func(n *node) bool { return fitsTask(n) && slices.Contains(t.holders, n.id) })
	if n == nil {
		n = m.chooseNode(fitsTask)
	}
	switch {
	case n == nil:
		m.recordWaiting("no live node has the memory that a task needs")
		m.delayTask(t)
	case !m.budget.admitsAttempt():
		m.delayTask(t)
	default:
		m.assignTask(t, n)
	}
}
