package scheduler

import (
	"cmp"
	"slices"
	"time"

	"github.com/mobula-store/mobula/internal/rpc"
)

// isStraggler compares a started attempt with the stage's finished ones, once those are the majority.
func (m *machine) isStraggler(a *attempt, minAge time.Duration) bool {
	if m.sampleCount < int64(m.unfinishedCount-m.uncommittedCount) {
		return false
	}
	sizeRatio := float64(a.task.size*m.sampleCount) / float64(max(1, m.sampleSize))
	expected := float64(m.sampleDuration) / float64(m.sampleCount) * max(1, sizeRatio)
	return m.now-a.since > max(minAge, time.Duration(stragglerFactor*expected))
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
			isLate := a.isStarted && m.isStraggler(a, minStragglerAge) || !a.isStarted && (!m.hasShortTasks() || len(a.task.holders) == 0)
			// A task that has met a fault gets no second attempt, since that would bypass its backoff.
			if isLate && len(a.task.attempts) == 1 && a.task.backoffCount == 0 {
				candidates = append(candidates, a)
			}
		}
	}
	slices.SortFunc(candidates, func(first, second *attempt) int { return cmp.Compare(first.id, second.id) })
	for _, a := range candidates {
		if n := m.chooseSecondNode(a.task, func(n *node) bool { return n != a.node && n.isIdle() }); n != nil {
			m.assignTask(a.task, n).isSpeculative = a.isStarted
		}
	}
}

func (m *machine) chooseSecondNode(t *task, isSuitable func(*node) bool) *node {
	if len(t.holders) == 0 {
		return m.chooseNode(isSuitable)
	}
	for _, id := range t.holders {
		if n := m.getNode(id); isSuitable(n) {
			return n
		}
	}
	return nil
}

// shareShortTasks queues the end of a late node's short tasks on their idle holders too, until the loads are level.
// One second attempt for each idle slot and tick would take far fewer than those nodes can run.
func (m *machine) shareShortTasks() {
	if !m.hasShortTasks() {
		return
	}
	isHelper := map[rpc.NodeID]bool{}
	for _, n := range m.nodes {
		if n.hasRoom() && len(n.attempts) == 0 && n.pendingCount == 0 && m.now-n.idleSince >= sharingDelay {
			isHelper[n.id] = true
		}
	}
	if len(isHelper) == 0 {
		return
	}
	for _, late := range m.nodes {
		// Sharing costs a round trip, so it does not pay for a node that is about to finish.
		remainingCount := len(late.attempts)
		if remaining := late.lastContact + time.Duration(remainingCount)*late.taskInterval - m.now; remaining > -sharingDelay && remaining < sharingDelay {
			continue
		}
		for _, a := range slices.Backward(late.attempts.listAssignedBefore(m.now - sharingDelay)) {
			t := a.task
			if len(t.attempts) > 1 {
				remainingCount--
			} else if index := slices.IndexFunc(t.holders, func(id rpc.NodeID) bool { return isHelper[id] }); index >= 0 && !a.isStarted && t.backoffCount == 0 {
				if otherHolder := m.getNode(t.holders[index]); otherHolder.hasRoom() && (len(otherHolder.attempts)+1 < remainingCount || len(otherHolder.attempts) == 0 && m.now-a.since > queueTimeout) {
					m.assignTask(t, otherHolder)
					remainingCount--
				}
			}
		}
	}
}

func (m *machine) hasShortTasks() bool {
	return m.sampleDuration < time.Duration(m.sampleCount)*fullWindowTaskDuration
}
