package scheduler

// Among hundreds of nodes, one is nearly always stalled for longer than a job of short tasks takes. So at the end of such
// a stage, all tasks of a node whose report is overdue also run on their other holders. See journal/stalled-nodes.md.

import "time"

const (
	// A stage is ending once it has endingSampleFactor results for each task without one. That bounds the repeated work.
	endingSampleFactor = 16
	// overdueDelay allows for a round trip between the sites, and a short wait for a core.
	overdueDelay = 35 * time.Millisecond
)

// isShortStageEnding reports whether only the last few of a stage's short tasks lack a result.
func (m *machine) isShortStageEnding() bool {
	remainingCount := m.unfinishedCount - m.uncommittedCount
	return remainingCount > 0 && m.hasShortTasks() && m.sampleCount >= endingSampleFactor*int64(remainingCount)
}

// isOverdue reports whether n should have finished and reported all its attempts, at the stage's mean duration.
func (m *machine) isOverdue(n *node) bool {
	if len(n.attempts) == 0 {
		return false
	}
	meanDuration := m.sampleDuration / time.Duration(m.sampleCount)
	expectedDuration := time.Duration(len(n.attempts)) * meanDuration / time.Duration(max(1, n.slotCount))
	// A node that has more work than that reports in between.
	expectedDuration = max(stragglerFactor*meanDuration, min(expectedDuration, max(drainReportDelay, m.getRoundDuration())))
	return m.now > max(n.lastContact, n.attempts[len(n.attempts)-1].assignedAt)+expectedDuration+overdueDelay
}

// repeatOverdueAttempts gives a second attempt to each task of an overdue node, whether or not that has started it.
func (m *machine) repeatOverdueAttempts() {
	if !m.isShortStageEnding() {
		return
	}
	isSuitable := func(n *node) bool { return n.hasRoom() && n.pendingCount == 0 && !m.isOverdue(n) }
	for _, overdue := range m.nodes {
		if !m.isOverdue(overdue) {
			continue
		}
		for _, entry := range overdue.attempts {
			a, t := entry.attempt, entry.task
			if len(t.attempts) > 1 || t.backoffCount > 0 || a.isStarted && !m.isStraggler(a, overdueDelay) {
				continue
			}
			if n := m.chooseSecondNode(t, isSuitable); n != nil {
				m.assignTask(t, n).isSpeculative = a.isStarted
			}
		}
	}
}
