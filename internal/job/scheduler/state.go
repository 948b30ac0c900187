package scheduler

import (
	"sync/atomic"
	"time"

	"github.com/mobula-store/mobula/internal/job/jobpb"
	"github.com/mobula-store/mobula/internal/rpc"
)

type taskState uint8

const (
	taskPending    taskState = iota // in the queues of its holders, and in unplaced if none is usable
	taskAssigned                    // has one to three attempts
	taskDelayed                     // in delayed
	taskCommitting                  // its result is in a commit queue or a batch
	taskFinished                    // has a committed result
)

// taskSpec is what the machine knows of a task.
type taskSpec struct {
	// payload is the encoded jobpb.Task.
	payload []byte
	// holders are the nodes with a copy of the input.
	holders []rpc.NodeID
	size    int64
	// shard holds the task's result.
	shard uint32
	// failure is the result of a task that cannot run.
	failure *jobpb.Failure
	// sharedCopyID, unless zero, is equal in tasks that share a temporary copy.
	sharedCopyID uint64
	// raisedMemoryBytes is as in the jobpb.Task.
	raisedMemoryBytes uint64
}

type task struct {
	taskSpec
	attempts []*attempt
	// chunk is nil if the task has an allocation of its own.
	chunk *taskChunk
	// These save the loop allocations and cache misses. The first two are the usual storage of holders and attempts.
	holderStorage  [2]rpc.NodeID
	attemptStorage [1]*attempt
	firstAttempt   attempt
	state          taskState
	discardCount   uint8
	backoffCount   uint8
	// crashCount counts the node processes that have ended during an attempt.
	crashCount uint8
	// faultyNode has discarded the last attempt.
	faultyNode rpc.NodeID
}

type attempt struct {
	id   uint64
	task *task
	node *node
	// since is the time of assignment, and then the time of the start.
	since     time.Duration
	isStarted bool
	// isSpeculative marks the second attempt of a straggler, which runs beside the first.
	isSpeculative bool
	// isOverflow marks an attempt on a temporary copy.
	isOverflow bool
	// extraPieceCount is the attempt's charge to the budget beyond one, for the pieces that it may run in other slots.
	extraPieceCount uint16
}

func (a *attempt) getCharge() int { return 1 + int(a.extraPieceCount) }

// nodeInfo describes a node that may run the job's tasks.
type nodeInfo struct {
	id          rpc.NodeID
	slotCount   int
	memoryBytes uint64
	isLive      bool
	// isNear reports whether the node is in the scheduler's site.
	isNear bool
	site   string
}

func (i nodeInfo) countLiveSlots() int {
	if i.isLive {
		return i.slotCount
	}
	return 0
}

type node struct {
	nodeInfo
	budget   *attemptBudget
	queue    sizeQueue
	attempts attemptList
	// session is 0 if none is open.
	session          uint64
	outstandingCount int
	lastContact      time.Duration
	window           int
	runningCount     int
	// lastHeartbeat is when responseCount, the last value of responseCounter, has changed. The machine does not read the counter.
	lastHeartbeat   time.Duration
	responseCount   uint64
	responseCounter *atomic.Uint64
	// isSuspended is set from the failure of a session, or the report of a fault, until the node answers a probe without one.
	isSuspended bool
	isContacted bool
	// fault is the agent's last report of why it takes no tasks.
	fault string
	// processID is that of the last response. lostTasks may have run in the sessions that have failed since.
	processID uint64
	lostTasks []*task
	// preparation is the agent's last report. A node that is preparing gets no task, and is polled.
	preparation jobpb.Preparation
	// pendingCount counts the tasks in queue that are still pending.
	pendingCount int
	// finishedCount counts the tasks that the node has finished since busySince, when it last had no attempt.
	finishedCount int
	busySince     time.Duration
	// taskInterval is the time for a task that the agent last reported.
	taskInterval time.Duration
	// idleSince is when the node's last attempt ended.
	idleSince time.Duration
	// transfersEndAt is when the temporary copies that were ordered from this node are expected to be complete.
	transfersEndAt time.Duration
	// sharedCopyIDs are those of the node's last overflow assignments.
	sharedCopyIDs []uint64
	// declinedUntil ends the period without overflow assignments that follows a declined one, and declineBackoff is its length.
	declinedUntil, declineBackoff time.Duration
	// retainedCount counts the session's results that the agent retains and that are not committed.
	// settledAttempts are those that it may release, and travel with the next request.
	retainedCount   int
	settledAttempts []uint64
	// request collects what the next flush sends. The node is in dirty exactly if it is set.
	request *jobpb.ExchangeRequest
	// requestSize is that of the tasks in request.
	requestSize int
}

// maxRequestSize ends the assignments of one request, since a row or a group may have megabytes.
const maxRequestSize = 8 << 20

func (n *node) admitsAssignment() bool {
	return n.isReady() && n.requestSize < maxRequestSize && n.budget.admitsAttempt()
}

func (n *node) isUsable() bool { return n.isLive && n.slotCount > 0 && !n.isSuspended }
func (n *node) hasRoom() bool {
	return n.admitsAssignment() && len(n.attempts) < n.window
}

// lacksWork reports whether n needs a task now. A node with more attempts can wait for its next request.
func (n *node) lacksWork() bool {
	return n.hasRoom() && len(n.attempts) < initialWindowPerSlot*n.slotCount
}

func (n *node) isIdle() bool {
	return n.admitsAssignment() && len(n.attempts) < n.slotCount
}

type delayedTask struct {
	task    *task
	readyAt time.Duration
}

// exchange is a request to send. If opensSession is set, the sender adds the plan. A nil request ends the job on the node.
type exchange struct {
	node         rpc.NodeID
	request      *jobpb.ExchangeRequest
	opensSession bool
}

// stageCounts counts the rows of a stage.
type stageCounts struct{ succeeded, failed, remote, reused int64 }

func (c *stageCounts) add(outcome *jobpb.Outcome) {
	if outcome.Kind == jobpb.OutcomeKind_OUTCOME_KIND_FAILED {
		c.failed++
	} else {
		c.succeeded++
	}
	if outcome.RemoteInput {
		c.remote++
	}
	if outcome.IsReused {
		c.reused++
	}
}
