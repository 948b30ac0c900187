package scheduler

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/internal/job/jobpb"
	jobplan "github.com/mobula-store/mobula/internal/job/plan"
)

// answerResult lets a shard give status to a successful result of t.
func answerResult(m *machine, t *task, status commitStatus) {
	m.queueCommit(commit{task: t, outcome: &jobpb.Outcome{Kind: jobpb.OutcomeKind_OUTCOME_KIND_SUCCEEDED}})
	batch := m.takeBatches()[0]
	batch.commits[0].status = status
	m.handleBatch(batch)
}

func TestResultWithABusyKeyHasAReasonAndEndsAtACancel(t *testing.T) {
	m, busy := newMachine(0), &task{}
	m.unfinishedCount = 1
	answerResult(m, busy, commitBusy)
	require.Contains(t, m.describeWaiting(), "another client is writing")

	m.cancel(jobplan.NewFailure(api.Cancelled, "cancelled"))
	batch := m.takeBatches()[0]
	m.handleBatch(batch)
	require.Nil(t, m.takeBatches()[0].commits[0].outcome)
	require.Equal(t, m.cancellation, busy.failure)
}

func TestRepeatedlyRejectedResultsFailTheTask(t *testing.T) {
	m, rejected := newMachine(0), &task{}
	m.unfinishedCount = 1
	for range maxDiscardCount {
		require.Nil(t, rejected.failure)
		answerResult(m, rejected, commitRejected)
	}
	require.EqualValues(t, api.Internal, rejected.failure.GetCode())
}

func TestNodeIsToldWhichShardHasRejectedItsOutput(t *testing.T) {
	m, rejected := newMachine(0), &task{taskSpec: taskSpec{shard: 3}}
	keeper := m.getNode(1)
	m.unfinishedCount, keeper.session = 1, 1
	m.queueCommit(commit{task: rejected, outcome: &jobpb.Outcome{Attempt: 7}, keeper: keeper, session: 1})
	batch := m.takeBatches()[0]
	batch.commits[0].status = commitRejected
	m.handleBatch(batch)
	exchanges, _ := m.flush()
	require.Len(t, exchanges, 1)
	require.Equal(t, []uint32{3}, exchanges[0].request.RejectingShards)
}

func TestPartialBatchWaitsForTheCommitIntervalOrTheLastResult(t *testing.T) {
	m := newMachine(0)
	m.now, m.unfinishedCount = time.Hour, 4
	commitResult := func() []*commitBatch {
		m.queueCommit(commit{task: &task{}, outcome: &jobpb.Outcome{}})
		return m.takeBatches()
	}
	m.handleBatch(commitResult()[0])
	require.Empty(t, commitResult())
	m.now += maxCommitInterval
	require.Len(t, commitResult()[0].commits, 2)
	require.Len(t, commitResult(), 1, "the last result of the stage")
}

func TestFastShardGetsMoreBatchesInFlight(t *testing.T) {
	for latency, expectedCount := range map[time.Duration]int{50 * time.Millisecond: maxBatchesInFlight, time.Second: baseBatchesInFlight + 2} {
		m := newMachine(1)
		for range 200 * maxBatchResultCount {
			m.unfinishedCount++
			m.queueCommit(commit{task: &task{}, outcome: plainOutcome})
		}
		inFlight := m.takeBatches()
		require.Len(t, inFlight, baseBatchesInFlight)
		for range 100 {
			m.now += latency / baseBatchesInFlight
			m.handleBatch(inFlight[0])
			inFlight = append(inFlight[1:], m.takeBatches()...)
		}
		require.Len(t, inFlight, expectedCount)
	}
}

func TestRetainedResultLowersTheBacklogLimit(t *testing.T) {
	m := newMachine(1)
	for range maxUncommittedCount {
		m.queueCommit(commit{task: &task{}, outcome: plainOutcome})
	}
	require.False(t, m.budget.isBacklogged)
	m.queueCommit(commit{task: &task{}, outcome: plainOutcome, keeper: m.getNode(1)})
	require.True(t, m.budget.isBacklogged)
}

func TestLastInputsRunDespiteBacklog(t *testing.T) {
	s := newSimulation(t, 1, 4, 1)
	s.maxCommitDelay, s.machine.backlogLimit, s.machine.hasAllInputs = time.Minute, 100, true
	s.addRandomTasks(120)
	for range 2 * time.Second / simulationStep {
		s.step()
	}
	require.True(t, s.machine.hasAllResults())
}
