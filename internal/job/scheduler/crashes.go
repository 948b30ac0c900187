package scheduler

// A task that ends its node's process would otherwise do so on one node after another. Only the end of a process
// counts, since a pause, a cut or an overload says nothing of the tasks. See journal/bugs/n831-row-with-many-objects.md.

import (
	"github.com/mobula-store/mobula/api"
	jobplan "github.com/mobula-store/mobula/internal/job/plan"
)

// maxCrashCount bounds the node processes that end during the attempts of one task.
const maxCrashCount = 8

// placeLostTask follows the removal of an attempt whose session has failed, and which may have started.
func (m *machine) placeLostTask(a *attempt) {
	t := a.task
	a.node.lostTasks = append(a.node.lostTasks, t)
	switch {
	case len(t.attempts) > 0:
	case t.crashCount >= maxCrashCount-1:
		m.failTask(t, jobplan.NewFailure(api.Internal,
			"%d attempts were lost with their nodes, whose processes have ended; the task may be the cause", maxCrashCount))
	default:
		m.placeTask(t)
	}
}

// handleProcessEnd takes a node whose process has ended since its last answer.
func (n *node) handleProcessEnd() {
	for _, t := range n.lostTasks {
		t.crashCount = min(t.crashCount+1, maxCrashCount)
	}
	n.lostTasks = nil
}

// handleProcessID takes that of a response.
func (n *node) handleProcessID(id uint64) {
	if id != n.processID && n.processID != 0 {
		n.handleProcessEnd()
	}
	n.processID, n.lostTasks = id, nil
}
