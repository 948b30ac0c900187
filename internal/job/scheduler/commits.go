package scheduler

// Results wait in one queue for each shard, and each queue becomes one batch for each commitInterval. A result counts
// once its batch is durable in both sites. While too many results wait, no task is assigned. See journal/bulk-commit.md.

import (
	"time"

	"github.com/mobula-store/mobula/internal/job/jobpb"
)

const (
	// commitInterval separates the batches of one shard, unless they are full or the stage's last.
	commitInterval = 20 * time.Millisecond
	// maxBatchesInFlight bounds one shard's unanswered batches.
	maxBatchesInFlight = 6
	// maxBatchResultCount bounds the time for which a batch delays the writes behind it in the log.
	maxBatchResultCount = 256
	// maxBatchSize ends a batch once its results have this many bytes.
	maxBatchSize = 256 << 10
	// Assignments stop at maxUncommittedCount results, and resume at three quarters of it.
	maxUncommittedCount = 1 << 15
)

// commitStatus is what a shard has decided for a result.
type commitStatus uint8

const (
	commitDone     commitStatus = iota // the task has a durable result
	commitBusy                         // the result must be sent again
	commitRejected                     // the output cannot be linked, and the task must run again
)

// commit is a task's result on its way to the shard.
type commit struct {
	task *task
	// outcome is nil for task.failure, until the batch is built.
	outcome *jobpb.Outcome
	// keeper, unless nil, retains the result until the attempt is revoked in session.
	keeper  *node
	session uint64
	// The sender sets these two.
	rowKey []byte
	status commitStatus
}

// commitBatch belongs to its sender from flush until handleBatch.
type commitBatch struct {
	shard   uint32
	commits []commit
}

type commitQueue struct {
	commits       []commit
	inFlightCount int
	// dueAt is the earliest time of the next batch that is not full.
	dueAt time.Duration
}

// failTask queues the commit of a failure for a task without attempts.
func (m *machine) failTask(t *task, failure *jobpb.Failure) {
	t.failure = failure
	m.queueCommit(commit{task: t})
}

// acceptResult makes the result of a removed attempt the only candidate of its task.
func (m *machine) acceptResult(a *attempt, outcome *jobpb.Outcome) {
	for len(a.task.attempts) > 0 {
		m.revokeAttempt(a.task.attempts[0])
	}
	c := commit{task: a.task, outcome: outcome}
	if outcome.IsRetained {
		c.keeper, c.session = a.node, a.node.session
		a.node.retainedCount++
	}
	m.queueCommit(c)
}

func (m *machine) queueCommit(c commit) {
	for int(c.task.shard) >= len(m.commitQueues) {
		m.commitQueues = append(m.commitQueues, commitQueue{})
	}
	queue := &m.commitQueues[c.task.shard]
	queue.commits, c.task.state = append(queue.commits, c), taskCommitting
	m.uncommittedCount++
	m.budget.isBacklogged = m.budget.isBacklogged || m.uncommittedCount >= m.backlogLimit
}

// takeBatches returns the batches that are due.
func (m *machine) takeBatches() (batches []*commitBatch) {
	isStageEnding := m.uncommittedCount == m.unfinishedCount
	for shard := range m.commitQueues {
		queue := &m.commitQueues[shard]
		for queue.isReady() && (m.now >= queue.dueAt || isStageEnding || len(queue.commits) >= maxBatchResultCount) {
			batches = append(batches, &commitBatch{uint32(shard), queue.takeCommits()})
			queue.inFlightCount, queue.dueAt = queue.inFlightCount+1, m.now+commitInterval
		}
	}
	return batches
}

func (q *commitQueue) isReady() bool {
	return len(q.commits) > 0 && q.inFlightCount < maxBatchesInFlight
}

func (q *commitQueue) takeCommits() (taken []commit) {
	count := 0
	for size := 0; count < min(len(q.commits), maxBatchResultCount) && size < maxBatchSize; count++ {
		size += max(len(q.commits[count].outcome.GetResult()), len(q.commits[count].task.payload))
	}
	taken, q.commits = q.commits[:count:count], q.commits[count:]
	return taken
}

// getNextFlushTime returns when flush will have a request or a batch, if no event precedes that.
func (m *machine) getNextFlushTime() (dueAt time.Duration, found bool) {
	dueAt, found = m.now+pacingStep, len(m.dirty) > 0
	for index := range m.commitQueues {
		if queue := &m.commitQueues[index]; queue.isReady() && (!found || queue.dueAt < dueAt) {
			dueAt, found = queue.dueAt, true
		}
	}
	return dueAt, found
}

// handleBatch applies the statuses of a batch from flush. Every commit has its outcome by now.
func (m *machine) handleBatch(batch *commitBatch) {
	m.commitQueues[batch.shard].inFlightCount--
	m.uncommittedCount -= len(batch.commits)
	for _, c := range batch.commits {
		if c.status == commitBusy {
			m.queueCommit(c)
			continue
		}
		if c.keeper != nil && c.keeper.session == c.session {
			c.keeper.retainedCount--
			c.keeper.settledAttempts = append(c.keeper.settledAttempts, c.outcome.Attempt)
		}
		if c.status == commitDone {
			*c.task = task{state: taskFinished}
			m.unfinishedCount--
			m.counts.add(c.outcome)
			m.stderr.Add(c.outcome)
		} else {
			m.retryCount++
			m.startTask(c.task)
		}
	}
	clear(batch.commits)
	if m.budget.isBacklogged && m.uncommittedCount <= m.backlogLimit*3/4 {
		m.budget.isBacklogged = false
		for _, n := range m.nodes {
			m.markDirty(n)
		}
	}
}
