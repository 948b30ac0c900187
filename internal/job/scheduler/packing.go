package scheduler

// A sandbox costs as much CPU time as a hundred short tasks, and a job builds one on each node that it uses. So in a
// burst of more jobs than nodes, a job of a few small inputs runs on one node, which fetches the inputs that it lacks.
// See journal/submission-bursts.md.

import (
	"slices"
	"time"

	"github.com/mobula-store/mobula/internal/rpc"
)

const (
	// A burst is at least minBurstJobCount jobs, and one for each storage node, within burstWindow.
	minBurstJobCount = 8
	burstWindow      = time.Second
	maxPackedCount   = 32
	// Other nodes join a packed job once a task has taken packedRunTimeout, or the job packedQueueTimeout.
	packedRunTimeout   = time.Second
	packedQueueTimeout = 5 * time.Second
)

// burstDetector holds the times at which a scheduler has claimed its last jobs, oldest first.
type burstDetector struct{ claimTimes []time.Time }

// recordClaim reports whether a job that is claimed at now belongs to a burst.
func (d *burstDetector) recordClaim(now time.Time, nodeCount int) bool {
	for len(d.claimTimes) > 0 && now.Sub(d.claimTimes[0]) > burstWindow {
		d.claimTimes = d.claimTimes[1:]
	}
	d.claimTimes = append(d.claimTimes, now)
	return len(d.claimTimes) > max(minBurstJobCount, nodeCount)
}

// packHeldTasks assigns the held tasks to one of their holders, as far as that admits them.
func (m *machine) packHeldTasks() {
	var holders []rpc.NodeID
	for _, t := range m.held {
		holders = append(holders, t.holders...)
	}
	holders = slices.DeleteFunc(holders, func(id rpc.NodeID) bool { return !m.getNode(id).isUsable() })
	if len(holders) == 0 || m.cancellation != nil {
		return
	}
	n := m.getNode(holders[m.cursor%uint64(len(holders))])
	m.packedNode, m.packedAt = n, m.now
	m.held = slices.DeleteFunc(m.held, func(t *task) bool {
		if t.failure != nil || !n.admitsAssignment() {
			return false
		}
		t.state = taskAssigned
		m.assignTask(t, n)
		return true
	})
}

// updatePacking ends the packing of a job whose tasks are long or do not start.
func (m *machine) updatePacking() {
	if m.packedNode == nil {
		return
	}
	hasLongTask := slices.ContainsFunc(m.packedNode.attempts, func(entry attemptEntry) bool {
		return entry.isStarted && m.now-entry.since >= packedRunTimeout
	})
	hasLongSamples := m.sampleCount > 0 && !m.hasShortTasks()
	hasEnded := len(m.packedNode.attempts) == 0 || m.now-m.packedAt >= packedQueueTimeout
	if hasLongTask || hasLongSamples || hasEnded {
		m.packedNode = nil
	}
}
