package scheduler

// Thousands of jobs may wait on one node. Its agent answers only one of their requests in each heartbeat interval, so a
// session is alive while any job of this scheduler gets responses from the node. See journal/bugs/n836-heartbeats-of-many-jobs.md.

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/mobula-store/mobula/internal/rpc"
)

// maxSessionSilence ends a session whose node answers only other jobs. An agent holds a request for at most 10 s.
const maxSessionSilence = time.Minute

// responseCounters counts the responses of each node to all jobs of a scheduler. Unlike a time, a count cannot age while the process is paused.
type responseCounters struct{ byNode sync.Map }

func (c *responseCounters) getCounter(id rpc.NodeID) *atomic.Uint64 {
	counter, exists := c.byNode.Load(id)
	if !exists {
		counter, _ = c.byNode.LoadOrStore(id, new(atomic.Uint64))
	}
	return counter.(*atomic.Uint64)
}

// observeHeartbeats precedes each tick.
func (r *runner) observeHeartbeats() {
	for _, n := range r.machine.nodes {
		if n.outstandingCount == 0 {
			continue
		}
		if n.responseCounter == nil {
			n.responseCounter = r.responses.getCounter(n.id)
		}
		r.machine.handleResponseCount(n, n.responseCounter.Load())
	}
}

func (m *machine) handleResponseCount(n *node, count uint64) {
	if count != n.responseCount {
		n.responseCount, n.lastHeartbeat = count, m.now
	}
}

// hasSessionTimedOut takes a node with an unanswered request.
func (m *machine) hasSessionTimedOut(n *node) bool {
	return m.now-max(n.lastContact, n.lastHeartbeat) > sessionTimeout || m.now-n.lastContact > maxSessionSilence
}
