package scheduler

// Results wait in one queue for each shard. A batch leaves when it is full, or the commit interval has passed, or the stage
// ends. A result counts once its batch is durable in both sites. While too many results wait, no task is assigned.
// See journal/bulk-commit.md and job-critical-path.md.

import (
	"slices"
	"time"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/internal/job/jobpb"
	jobplan "github.com/mobula-store/mobula/internal/job/plan"
	"github.com/mobula-store/mobula/internal/job/publish"
)

const (
	// A shard may have baseBatchesInFlight unanswered batches, and one more for each that it has finished within
	// recentBatchDuration, up to maxBatchesInFlight. So the extra ones delay another job's batch by about that duration at most.
	baseBatchesInFlight, maxBatchesInFlight = 12, 24
	recentBatchDuration                     = 100 * time.Millisecond
	// maxBatchResultCount bounds the time for which a batch delays the writes behind it in the log.
	maxBatchResultCount = 256
	// A log entry costs as much as hundreds of results. So batches that are not full leave together, at intervals of
	// the stage's age over commitIntervalDivisor, and at most maxCommitInterval.
	commitIntervalDivisor = 4
	maxCommitInterval     = time.Second
	// maxBatchSize ends a batch once its results have this many bytes.
	maxBatchSize = 256 << 10
	// Assignments stop at maxUncommittedCount results, and resume at three quarters of it.
	maxUncommittedCount = 1 << 16
	// maxPlainUncommittedCount replaces it while all results are small and hold nothing on their nodes. The lower
	// limit is less than 16 fast shards have in flight.
	maxPlainUncommittedCount = 1 << 18
	maxPlainResultSize       = 384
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
	// outcome is nil for task.failure, until the batch is built. result is the encoded metadatapb.NewResult that is sent.
	outcome *jobpb.Outcome
	result  []byte
	// keeper, unless nil, retains the result until the attempt is revoked in session.
	keeper  *node
	session uint64
	// The sender sets these two. publication is nil unless the result has files to publish.
	publication *publish.Publication
	status      commitStatus
}

func (c *commit) estimateSize() int { return max(len(c.result), len(c.task.payload)) }

// commitBatch belongs to its sender from flush until handleBatch.
type commitBatch struct {
	shard   uint32
	commits []commit
}

// commitQueue has its commits in batches, so that a long queue is never copied. Only the last batch may have room.
type commitQueue struct {
	batches [][]commit
	// lastBatchSize is the bytes of the last batch.
	lastBatchSize, inFlightCount int
	// finishTimes are those of the last batches, oldest first.
	finishTimes []time.Duration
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
	c := commit{task: a.task, outcome: outcome, result: outcome.Result}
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
	m.commitQueues[c.task.shard].pushCommit(c, (m.unfinishedCount-m.uncommittedCount)/len(m.commitQueues))
	c.task.state = taskCommitting
	m.uncommittedCount++
	if c.keeper != nil || c.outcome.GetHasFiles() || len(c.result) > maxPlainResultSize {
		m.backlogLimit = min(m.backlogLimit, maxUncommittedCount)
	}
	m.budget.isBacklogged = m.budget.isBacklogged || m.uncommittedCount >= m.backlogLimit && !m.hasFewInputsLeft()
}

// hasFewInputsLeft reports whether the remaining inputs would add little to a backlog. After a pause they would run, and commit, alone.
func (m *machine) hasFewInputsLeft() bool {
	return m.hasAllInputs && m.unfinishedCount-m.uncommittedCount <= m.backlogLimit/4
}

// hasAllResults reports whether the unfinished tasks only wait for their commits.
func (m *machine) hasAllResults() bool { return m.uncommittedCount == m.unfinishedCount }

// takeBatches returns the batches that are due.
func (m *machine) takeBatches() (batches []*commitBatch) {
	isIntervalOver := m.now >= m.nextCommitAt
	for shard := range m.commitQueues {
		queue := &m.commitQueues[shard]
		for queue.expireFinishTimes(m.now); queue.isDue(isIntervalOver || m.hasAllResults()); {
			batches = append(batches, &commitBatch{uint32(shard), queue.takeCommits()})
			queue.inFlightCount++
		}
	}
	if isIntervalOver && len(batches) > 0 {
		m.nextCommitAt = m.now + min((m.now-m.stageStart)/commitIntervalDivisor, maxCommitInterval)
	}
	return batches
}

func (q *commitQueue) isLastBatchFull() bool {
	return len(q.batches[len(q.batches)-1]) >= maxBatchResultCount || q.lastBatchSize >= maxBatchSize
}

// pushCommit takes the number of commits that the queue can expect from now on.
func (q *commitQueue) pushCommit(c commit, expectedCount int) {
	if len(q.batches) == 0 || q.isLastBatchFull() {
		q.batches, q.lastBatchSize = append(q.batches, make([]commit, 0, min(max(1, expectedCount), maxBatchResultCount))), 0
	}
	last := &q.batches[len(q.batches)-1]
	*last = append(*last, c)
	q.lastBatchSize += c.estimateSize()
}

func (q *commitQueue) expireFinishTimes(now time.Duration) {
	for len(q.finishTimes) > maxBatchesInFlight-baseBatchesInFlight || len(q.finishTimes) > 0 && now-q.finishTimes[0] > recentBatchDuration {
		q.finishTimes = q.finishTimes[1:]
	}
}

func (q *commitQueue) isDue(acceptsPartialBatch bool) bool {
	return len(q.batches) > 0 && q.inFlightCount < baseBatchesInFlight+len(q.finishTimes) && (len(q.batches) > 1 || q.isLastBatchFull() || acceptsPartialBatch)
}

func (q *commitQueue) takeCommits() []commit {
	taken := q.batches[0]
	q.batches = slices.Delete(q.batches, 0, 1)
	return taken
}

// handleBatch applies the statuses of a batch from flush. Every commit has its outcome by now.
func (m *machine) handleBatch(batch *commitBatch) {
	m.commitQueues[batch.shard].inFlightCount--
	m.commitQueues[batch.shard].finishTimes = append(m.commitQueues[batch.shard].finishTimes, m.now)
	m.uncommittedCount -= len(batch.commits)
	batch.prefetchTasks()
	for _, c := range batch.commits {
		if c.status == commitBusy {
			m.requeueCommit(c)
			continue
		}
		if c.keeper != nil && c.keeper.session == c.session {
			c.keeper.retainedCount--
			c.keeper.settledAttempts = append(c.keeper.settledAttempts, c.outcome.Attempt)
			if c.status == commitRejected {
				m.reportRejection(c.keeper, batch.shard)
			}
		}
		if c.status == commitDone {
			m.unfinishedSize -= c.task.releaseMemory()
			m.unfinishedCount--
			m.counts.add(c.outcome)
			m.stderr.Add(c.outcome)
		} else {
			m.restartRejectedTask(c.task)
		}
	}
	if m.budget.isBacklogged && (m.uncommittedCount <= m.backlogLimit*3/4 || m.hasFewInputsLeft()) {
		m.budget.isBacklogged, m.saturated = false, nil
		for _, n := range m.nodes {
			// The node has waited for the commits, so its rate says nothing of its own backlog.
			n.busySince, n.finishedCount = m.now, 0
			m.markDirty(n)
		}
	}
}

// requeueCommit sends a result again whose key was busy. Its sender gives the reason and applies a cancellation if it has files.
func (m *machine) requeueCommit(c commit) {
	switch {
	case c.outcome.HasFiles:
		m.queueCommit(c)
	case m.cancellation != nil:
		m.failTask(c.task, m.cancellation)
	default:
		m.recordWaiting("another client is writing the key of a task's output")
		m.queueCommit(c)
	}
}

// reportRejection makes n contact shard. A node whose outputs all travel with their results would not learn of its writer's expiry.
func (m *machine) reportRejection(n *node, shard uint32) {
	if m.markDirty(n); !slices.Contains(n.request.RejectingShards, shard) {
		n.request.RejectingShards = append(n.request.RejectingShards, shard)
	}
	n.request.RevokedAttempts, n.settledAttempts = append(n.request.RevokedAttempts, n.settledAttempts...), nil
}

// restartRejectedTask runs a task again whose output or staged files were lost before the commit.
func (m *machine) restartRejectedTask(t *task) {
	m.retryCount++
	switch t.discardCount = min(t.discardCount+1, maxDiscardCount); {
	case m.cancellation != nil:
		m.failTask(t, m.cancellation)
	case t.discardCount == maxDiscardCount:
		m.failTask(t, jobplan.NewFailure(api.Internal,
			"%d attempts ended in a fault of the system, the last with an output that was lost before its commit", maxDiscardCount))
	default:
		m.delayTask(t)
	}
}
