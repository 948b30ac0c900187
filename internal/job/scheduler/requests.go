package scheduler

// A scheduler pays for each request, and little for each task in it. So a job's requests are paced, and a node's
// window is filled only when its turn comes: the longer a request waits, the more it carries. See journal/job-tail.md.

import (
	"time"

	"github.com/mobula-store/mobula/internal/job/jobpb"
)

const (
	// maxRequestRate, in requests a second, is about 20,000 packets. requestBurstCount can be sent at once.
	maxRequestRate    = 8000
	requestBurstCount = 1500
	requestInterval   = time.Second / maxRequestRate
	// pacingStep separates the flushes that serve waiting nodes.
	pacingStep = 2 * time.Millisecond
	// maxTasksPerRoundAndSlot is the agents' own limit of a queue.
	maxTasksPerRoundAndSlot = 1024
	// pacedReportDelay keeps a node from answering at once when its window grows. Its next request would only be a poll, and cost a round.
	pacedReportDelay = 20 * time.Millisecond
	// drainReportDelay batches the outcomes of a node that will get no further task.
	drainReportDelay = 75 * time.Millisecond
)

// getRoundDuration returns the time for one request to each node in use.
func (m *machine) getRoundDuration() time.Duration {
	return time.Duration(max(m.sessionCount, len(m.dirty))) * requestInterval
}

// countTasksPerRound returns how many small inputs keep n busy until its next request, at the stage's mean duration. With fewer, each
// round would deal only a fair share of the rest, and a job would get slower as nodes are added. See journal/job-critical-path.md.
func (m *machine) countTasksPerRound(n *node) int {
	if m.sampleDuration == 0 || len(n.queue.classes) != 1 {
		return 0
	}
	meanDuration := max(1, m.sampleDuration/time.Duration(m.sampleCount))
	return n.slotCount * min(int(m.getRoundDuration()/meanDuration), maxTasksPerRoundAndSlot)
}

func (m *machine) markDirty(n *node) {
	if n.request == nil {
		n.request = &jobpb.ExchangeRequest{}
		m.dirty = append(m.dirty, n)
	}
}

// flush returns the requests to send and the batches to commit. Each must be
// answered by handleResponse or handleBatch, unless a request's session times out.
func (m *machine) flush() (exchanges []exchange, batches []*commitBatch) {
	m.spendBudget()
	m.assignUnplaced()
	m.pacedUntil = max(m.pacedUntil, m.now)
	for len(m.dirty) > 0 && m.pacedUntil < m.now+requestBurstCount*requestInterval {
		n := m.dirty[0]
		m.fillWindow(n)
		m.takeOverflow(n)
		if sent, isNeeded := m.takeRequest(n); isNeeded {
			exchanges, m.pacedUntil = append(exchanges, sent), m.pacedUntil+requestInterval
		}
		m.dirty = m.dirty[1:]
	}
	return exchanges, m.takeBatches()
}

// takeRequest ends the request that n has collected. An empty one is needed if the agent must hold one.
func (m *machine) takeRequest(n *node) (_ exchange, isNeeded bool) {
	request := n.request
	n.request, n.requestSize = nil, 0
	isProbeDue := n.isSuspended && n.isLive && m.now-n.lastContact >= probeInterval
	needsPoll := n.outstandingCount == 0 && (len(n.attempts) > 0 || isProbeDue || n.isPreparing())
	if !needsPoll && len(request.Assignments)+len(request.RevokedAttempts) == 0 {
		return exchange{}, false
	}
	opensSession := n.session == 0
	if opensSession {
		m.lastSession++
		m.sessionCount++
		n.session, n.isContacted = m.lastSession, true
	}
	if n.outstandingCount == 0 {
		n.lastContact = m.now
	}
	n.outstandingCount++
	request.Session, request.RevokedAttempts, n.settledAttempts = n.session, append(request.RevokedAttempts, n.settledAttempts...), nil
	// An early report only serves to refill the node. Without one, the nodes share the rate.
	if n.pendingCount == 0 && len(m.unplaced) == 0 && !m.budget.isLimited {
		request.ReportDelayMs = uint32(max(drainReportDelay, m.getRoundDuration()).Milliseconds())
	} else if m.getRoundDuration() > pacedReportDelay {
		request.ReportDelayMs = uint32(pacedReportDelay.Milliseconds())
	}
	return exchange{n.id, request, opensSession}, true
}
