package scheduler

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/internal/job/jobpb"
	jobplan "github.com/mobula-store/mobula/internal/job/plan"
	jobresult "github.com/mobula-store/mobula/internal/job/result"
	"github.com/mobula-store/mobula/internal/rpc"
)

const (
	// sessionTimeout is how long a node with an unanswered request may stay silent. Agents answer at least every 500 ms.
	sessionTimeout = 2 * time.Second
	// sessionIdleTimeout ends an unused session long before its agent forgets it.
	sessionIdleTimeout = 5 * time.Second
	// settlementDelay is the least time before a request that only releases retained results.
	settlementDelay = 500 * time.Millisecond
	// probeInterval separates the empty requests that test a node after its session failed.
	probeInterval = 500 * time.Millisecond
	// initialWindowPerSlot sizes a node's window until its agent reports one.
	initialWindowPerSlot = 2
	// A task that has not started after queueTimeout is also queued on an idle node.
	queueTimeout = 300 * time.Millisecond
	// Before the first task of a stage has ended, a node gets this share of its queue.
	blindQueueDivisor     = 8
	maxBlindWindowPerSlot = 64
	// fairShareMargin lets the nodes take nearly all tasks in one round of requests.
	fairShareMargin = 1.1
	// A node that has been idle for sharingDelay takes short tasks from the others. Those of an even stage end within that time anyway.
	sharingDelay = 30 * time.Millisecond
	// A straggler has run for minStragglerAge and stragglerFactor times its expected duration.
	minStragglerAge = 5 * time.Second
	stragglerFactor = 4
	// maxDiscardCount bounds the attempts of one task that end in a fault of the system.
	maxDiscardCount = 8
	// The delay before a task's next attempt doubles from minBackoff to maxBackoff.
	minBackoff = 50 * time.Millisecond
	maxBackoff = 3200 * time.Millisecond
	// waitingLifetime is how long the status shows a reason for waiting after its last report.
	waitingLifetime = 5 * time.Second
)

// machine makes every scheduling decision of one job. It does no I/O and reads no clock: its methods
// are events, and flush returns the actions. Equal event sequences give equal actions.
type machine struct {
	now      time.Duration
	nodes    []*node
	nodeByID map[rpc.NodeID]*node
	// dirty holds the nodes that may need a request, in the order in which they get it.
	dirty []*node
	// pacedUntil is when the requests so far would have been sent at maxRequestRate.
	pacedUntil                  time.Duration
	sessionCount, liveSlotCount int
	// saturated holds the nodes whose backlog justified temporary copies at the last tick.
	saturated       []*node
	hasPreparedNode bool
	// cursor rotates the choice among equally suitable nodes.
	cursor uint64

	// Queues may hold tasks that are no longer pending, which are skipped.
	unplaced fifo
	delayed  []delayedTask
	// held are the tasks of addListedTask that have not been placed yet.
	held []*task
	// mayPack is set while the listed tasks may yet run on one node. packedNode is that node since packedAt, or nil.
	mayPack    bool
	packedNode *node
	packedAt   time.Duration

	// commitQueues is indexed by shard. uncommittedCount counts the results in them and in unanswered batches.
	commitQueues                   []commitQueue
	uncommittedCount, backlogLimit int
	// hasAllInputs is set from the end of the listing until the next stage.
	hasAllInputs bool
	// nextCommitAt ends the commit interval.
	stageStart, nextCommitAt time.Duration

	unusedAssignments          []jobpb.Assignment
	lastAttemptID, lastSession uint64
	cancellation               *jobpb.Failure
	budget                     attemptBudget

	unfinishedCount int
	unfinishedSize  int64
	counts          stageCounts
	retryCount      int64
	cpuMicroseconds int64
	// stderr covers the rows of all stages.
	stderr jobresult.StderrCounter
	// The samples of the current stage give a task's expected duration.
	sampleCount, sampleSize int64
	sampleDuration          time.Duration
	// lastResultAt is when the last result arrived.
	lastResultAt time.Duration

	waiting      string
	waitingSince time.Duration
}

func newMachine(seed uint64) *machine {
	return &machine{nodeByID: map[rpc.NodeID]*node{}, cursor: seed, backlogLimit: maxPlainUncommittedCount}
}

func (m *machine) getNode(id rpc.NodeID) *node {
	n := m.nodeByID[id]
	if n == nil {
		n = &node{nodeInfo: nodeInfo{id: id}, budget: &m.budget}
		m.nodes, m.nodeByID[id] = append(m.nodes, n), n
	}
	return n
}

// updateNodes applies changes of liveness and capacity.
func (m *machine) updateNodes(infos []nodeInfo) {
	for _, info := range infos {
		n := m.getNode(info.id)
		if n.nodeInfo == info {
			continue
		}
		wasUsable := n.isUsable()
		m.liveSlotCount += info.countLiveSlots() - n.countLiveSlots()
		n.nodeInfo = info
		n.window = max(n.window, initialWindowPerSlot*info.slotCount)
		switch {
		case !n.isLive && (wasUsable || len(n.attempts) > 0):
			m.failSession(n)
		case n.isUsable():
			m.markDirty(n)
		case wasUsable:
			m.revokeQueuedAttempts(n)
			m.placeQueueElsewhere(n)
		}
	}
}

// revokeQueuedAttempts leaves a node that is cordoned, draining or faulty only the attempts that it has started.
func (m *machine) revokeQueuedAttempts(n *node) {
	for _, entry := range slices.Clone(n.attempts) {
		if a := entry.attempt; !a.isStarted {
			m.withdrawAttempt(a)
		}
	}
}

// withdrawAttempt revokes an attempt, and places its task again unless it has another.
func (m *machine) withdrawAttempt(a *attempt) {
	if m.revokeAttempt(a); len(a.task.attempts) == 0 {
		m.placeTask(a.task)
	}
}

// beginStage starts a stage that already has the rows in counts.
func (m *machine) beginStage(counts stageCounts) {
	m.counts, m.sampleCount, m.sampleSize, m.sampleDuration = counts, 0, 0, 0
	m.stageStart, m.nextCommitAt, m.hasAllInputs = m.now, m.now, false
}

func (m *machine) addTask(spec taskSpec) {
	m.unfinishedCount++
	m.unfinishedSize += spec.estimateSize()
	m.startTask(&task{taskSpec: spec})
}

// startTask places a task that has neither an attempt nor a result, unless it can only fail.
func (m *machine) startTask(t *task) {
	if failure := cmp.Or(t.failure, m.cancellation); failure != nil {
		m.failTask(t, failure)
	} else {
		m.placeTask(t)
	}
}

func (m *machine) recordWaiting(reason string) { m.waiting, m.waitingSince = reason, m.now }

func (m *machine) removeAttempt(a *attempt) {
	m.budget.count -= a.getCharge()
	if a.node.attempts.remove(a.id); len(a.node.attempts) == 0 {
		a.node.idleSince = m.now
	}
	a.task.attempts = slices.DeleteFunc(a.task.attempts, func(other *attempt) bool { return other == a })
}

func (m *machine) revokeAttempt(a *attempt) {
	m.removeAttempt(a)
	m.markDirty(a.node)
	a.node.request.RevokedAttempts = append(a.node.request.RevokedAttempts, a.id)
}

// handleResponse applies the answer to a request of session. response is nil if the call failed.
func (m *machine) handleResponse(id rpc.NodeID, session uint64, response *jobpb.ExchangeResponse) {
	n := m.getNode(id)
	if session != n.session {
		return
	}
	if response == nil {
		m.failSession(n)
		return
	}
	n.outstandingCount--
	if response.Window > 0 {
		n.fault = response.Fault
		n.handleProcessID(response.ProcessId)
	}
	wasUsable := n.isUsable()
	n.lastContact, n.isSuspended = m.now, n.fault != ""
	m.markDirty(n)
	if response.Window == 0 {
		return
	}
	m.cpuMicroseconds += response.CpuUs
	n.window, n.runningCount = int(response.Window), int(response.RunningCount)
	n.taskInterval = time.Duration(response.TaskIntervalUs) * time.Microsecond
	if response.Waiting != "" {
		m.recordWaiting(response.Waiting)
	}
	for _, attemptID := range response.StartedAttempts {
		if a := n.attempts.find(attemptID); a != nil {
			m.handleStart(a)
		}
	}
	for _, outcome := range m.acceptPlainOutcomes(n, response) {
		if a := n.attempts.find(outcome.Attempt); a != nil {
			m.handleOutcome(a, outcome)
		}
	}
	if wasUsable && n.isSuspended {
		m.revokeQueuedAttempts(n)
		m.placeQueueElsewhere(n)
	}
	m.handlePreparation(n, response.Preparation)
}

// handleStart revokes the other attempts of a task that was queued on several nodes.
func (m *machine) handleStart(a *attempt) {
	a.isStarted, a.since = true, m.now
	for _, other := range slices.Backward(a.task.attempts) {
		if other != a && !other.isSpeculative && !a.isSpeculative {
			m.revokeAttempt(other)
		}
	}
}

// plainOutcome stands for each plain outcome in its commit. It is never modified.
var plainOutcome = &jobpb.Outcome{Kind: jobpb.OutcomeKind_OUTCOME_KIND_SUCCEEDED}

// acceptPlainOutcomes is handleOutcome for those of tasks that have no other attempt, with one pass over the node's
// attempts. It returns all other outcomes of response.
func (m *machine) acceptPlainOutcomes(n *node, response *jobpb.ExchangeResponse) (others []*jobpb.Outcome) {
	n.attempts.prefetchTasks(len(response.PlainAttempts) + len(response.Outcomes))
	others, nextIndex, end := response.Outcomes, 0, 0
	for row, id := range response.PlainAttempts {
		index, isFound := n.attempts.search(id, nextIndex)
		if !isFound || n.attempts[index].attempt == nil {
			continue
		}
		a := n.attempts[index].attempt
		if nextIndex = index + 1; len(a.task.attempts) > 1 {
			others = append(others, response.GetPlainOutcome(row))
			continue
		}
		n.attempts[index].attempt, a.task.attempts, end = nil, a.task.attempts[:0], max(end, nextIndex)
		m.budget.count -= a.getCharge()
		m.recordSample(a, response.PlainDurationsUs[row])
		m.queueCommit(commit{task: a.task, outcome: plainOutcome, result: response.PlainResults[row]})
	}
	if n.attempts.removeEnded(end); end > 0 && len(n.attempts) == 0 {
		n.idleSince = m.now
	}
	return others
}

// recordSample takes an attempt that has a result.
func (m *machine) recordSample(a *attempt, durationUs int64) {
	a.node.finishedCount, a.node.declineBackoff = a.node.finishedCount+1, 0
	m.sampleCount, m.lastResultAt = m.sampleCount+1, m.now
	m.sampleSize += a.task.size
	m.sampleDuration += time.Duration(durationUs) * time.Microsecond
}

func (m *machine) handleOutcome(a *attempt, outcome *jobpb.Outcome) {
	t := a.task
	m.removeAttempt(a)
	switch outcome.Kind {
	case jobpb.OutcomeKind_OUTCOME_KIND_SUCCEEDED, jobpb.OutcomeKind_OUTCOME_KIND_FAILED:
		m.recordSample(a, outcome.DurationUs)
		m.acceptResult(a, outcome)
		return
	case jobpb.OutcomeKind_OUTCOME_KIND_REPLACED:
		m.unfinishedSize -= t.estimateSize()
		t.taskSpec = newTaskSpec(outcome.Replacement)
		m.unfinishedSize += t.estimateSize()
		if t.raisedMemoryBytes = outcome.Replacement.RaisedMemoryBytes; t.raisedMemoryBytes > 0 {
			m.retryCount++
		}
	case jobpb.OutcomeKind_OUTCOME_KIND_TOO_LARGE:
		m.placeOnLargerNode(t, a.node)
		return
	case jobpb.OutcomeKind_OUTCOME_KIND_DECLINED:
		m.handleDecline(a.node)
	case jobpb.OutcomeKind_OUTCOME_KIND_UNREADABLE:
		m.retryCount++
		t.removeHolder(a.node)
	default:
		m.handleFault(a, outcome)
		return
	}
	if len(t.attempts) == 0 {
		m.placeTask(t)
	}
}

// handleFault delays a task whose attempt was discarded or deferred, and moves it to another holder if one is usable.
func (m *machine) handleFault(a *attempt, outcome *jobpb.Outcome) {
	t := a.task
	if outcome.Kind == jobpb.OutcomeKind_OUTCOME_KIND_DEFERRED {
		m.recordWaiting(outcome.Message)
	} else {
		m.retryCount++
		t.discardCount, t.faultyNode = min(t.discardCount+1, maxDiscardCount), a.node.id
	}
	if slices.ContainsFunc(t.holders, func(id rpc.NodeID) bool { return id != a.node.id && m.getNode(id).isUsable() }) {
		t.removeHolder(a.node)
	}
	switch {
	case len(t.attempts) > 0:
	case t.discardCount == maxDiscardCount && outcome.IsOutOfSpace:
		m.failTask(t, jobplan.NewFailure(api.OutOfSpace, "the last of %d attempts found no space: %s", maxDiscardCount, outcome.Message))
	case t.discardCount == maxDiscardCount:
		m.failTask(t, jobplan.NewFailure(api.Internal, "%d attempts ended in a fault of the system, the last with: %s", maxDiscardCount, outcome.Message))
	default:
		m.delayTask(t)
	}
}

func (m *machine) delayTask(t *task) {
	backoff := minBackoff << t.backoffCount
	if backoff < maxBackoff {
		t.backoffCount++
	}
	t.state = taskDelayed
	m.delayed = append(m.delayed, delayedTask{t, m.now + backoff})
}

func (t *task) removeHolder(n *node) {
	t.holders = slices.DeleteFunc(t.holders, func(id rpc.NodeID) bool { return id == n.id })
}

func (m *machine) closeSession(n *node) {
	if n.session != 0 {
		m.sessionCount--
	}
	if n.isPreparing() {
		n.preparation = jobpb.Preparation_PREPARATION_UNSPECIFIED
	}
	n.session, n.outstandingCount, n.runningCount, n.lastContact = 0, 0, 0, m.now
	n.window, n.retainedCount, n.settledAttempts = initialWindowPerSlot*n.slotCount, 0, nil
	if n.request != nil {
		n.request = &jobpb.ExchangeRequest{}
	}
}

// failSession treats all attempts of n as lost. Any message of the session may have been lost,
// and no message is ever resent within a session.
func (m *machine) failSession(n *node) {
	m.closeSession(n)
	if n.isSuspended && len(n.attempts) == 0 {
		return // A probe has failed.
	}
	n.isSuspended = true
	for index := 0; len(n.attempts) > 0; index++ {
		a := n.attempts[0].attempt
		m.removeAttempt(a)
		m.retryCount++
		if mayHaveStarted := a.isStarted || index < n.slotCount; mayHaveStarted {
			m.placeLostTask(a)
		} else if len(a.task.attempts) == 0 {
			m.placeTask(a.task)
		}
	}
	m.placeQueueElsewhere(n)
}

// cancel gives failure to every task without a row, including those added later.
func (m *machine) cancel(failure *jobpb.Failure) {
	m.cancellation = failure
	cancelTask := func(t *task) {
		if t.state != taskCommitting && t.state != taskFinished {
			t.attempts = nil
			m.failTask(t, failure)
		}
	}
	for _, n := range m.nodes {
		for _, a := range n.attempts {
			cancelTask(a.task)
		}
		n.queue.forEach(cancelTask)
		n.attempts, n.queue, n.pendingCount = nil, sizeQueue{}, 0
		m.closeSession(n)
	}
	for _, t := range m.unplaced {
		cancelTask(t)
	}
	for _, entry := range m.delayed {
		cancelTask(entry.task)
	}
	m.unplaced, m.delayed, m.budget.count = nil, nil, 0
}

// tick applies timeouts and starts second attempts.
func (m *machine) tick() {
	for _, n := range m.nodes {
		switch silence := m.now - n.lastContact; {
		case n.outstandingCount > 0:
			if m.hasSessionTimedOut(n) {
				m.failSession(n)
			}
		case n.isSuspended:
			if n.isLive && silence >= probeInterval && m.cancellation == nil {
				m.markDirty(n)
			}
		case len(n.settledAttempts) > 0 && silence >= settlementDelay:
			m.markDirty(n)
			n.request.RevokedAttempts, n.settledAttempts = append(n.request.RevokedAttempts, n.settledAttempts...), nil
		case n.session != 0 && len(n.attempts)+n.retainedCount == 0 && silence > sessionIdleTimeout:
			m.closeSession(n)
		}
	}
	m.delayed = slices.DeleteFunc(m.delayed, func(entry delayedTask) bool {
		if entry.readyAt > m.now {
			return false
		}
		m.placeDelayedTask(entry.task)
		return true
	})
	if m.updatePacking(); m.packedNode != nil {
		return
	}
	m.repeatOverdueAttempts()
	m.shareShortTasks()
	m.addSecondAttempts()
	m.findSaturatedNodes()
	m.overflowQueuedAttempts()
}

func (m *machine) countRunning() (count int64) {
	for _, n := range m.nodes {
		count += int64(min(n.runningCount, len(n.attempts)))
	}
	return count
}

// describeWaiting returns why tasks make no progress, or "".
func (m *machine) describeWaiting() string {
	switch {
	case m.waiting != "" && m.now-m.waitingSince < waitingLifetime:
		return m.waiting
	case m.unfinishedCount == 0:
		return ""
	case m.cancellation == nil && !slices.ContainsFunc(m.nodes, (*node).isUsable):
		if index := slices.IndexFunc(m.nodes, func(n *node) bool { return n.isLive && n.fault != "" }); index >= 0 {
			return m.nodes[index].fault
		}
		return fmt.Sprintf("none of the %d storage nodes is both live and able to run a task with these limits", len(m.nodes))
	case m.countRunning() == 0 && slices.ContainsFunc(m.nodes, (*node).isPreparing):
		return "the nodes fetch the job's image, assets or init files"
	case m.countRunning() == 0 && slices.ContainsFunc(m.nodes, func(n *node) bool {
		return len(n.attempts) > 0 && !n.attempts[0].isStarted && m.now-n.attempts[0].since > waitingLifetime
	}):
		return "other jobs' tasks occupy the nodes that hold the inputs"
	}
	return ""
}
