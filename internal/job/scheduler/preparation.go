package scheduler

// A node that still fetches the job's image or assets starts no task. It stays their holder, so a large input waits for
// it, and a small one overflows to a node that is ready. See journal/large-layout.md.

import (
	"slices"

	"github.com/mobula-store/mobula/internal/job/jobpb"
)

func (n *node) isPreparing() bool { return n.preparation == jobpb.Preparation_PREPARATION_RUNNING }

func (n *node) isPrepared() bool { return n.preparation == jobpb.Preparation_PREPARATION_DONE }

func (n *node) isReady() bool { return n.isUsable() && !n.isPreparing() }

// canRelieve reports whether n may run tasks of holder on temporary copies. A node that has not
// begun its own preparation would end it later than a holder that is preparing.
func (n *node) canRelieve(holder *node) bool {
	return n.site == holder.site && (!holder.isPreparing() || n.isPrepared())
}

// handlePreparation returns the attempts of a preparing node to the queues of their holders. It keeps those of which
// it is no holder, because each node to which they moved would start a preparation too.
func (m *machine) handlePreparation(n *node, preparation jobpb.Preparation) {
	wasPreparing := n.isPreparing()
	if n.preparation = preparation; wasPreparing && !n.isPreparing() {
		n.busySince, n.finishedCount = m.now, 0
	}
	if m.hasPreparedNode = m.hasPreparedNode || n.isPrepared(); !n.isPreparing() {
		return
	}
	for _, entry := range slices.Clone(n.attempts) {
		if a := entry.attempt; !a.isStarted && slices.Contains(a.task.holders, n.id) {
			m.withdrawAttempt(a)
		}
	}
}
