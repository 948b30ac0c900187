package scheduler

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/internal/blob/blobpb"
	"github.com/mobula-store/mobula/internal/job/jobpb"
	"github.com/mobula-store/mobula/internal/metadata"
	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
	"github.com/mobula-store/mobula/internal/rpc"
)

func TestEveryTaskGetsOneRowUnderRandomFaults(t *testing.T) {
	var retryCount int64
	var rejectedCount int
	for seed := range uint64(300) {
		s := runFaultySimulation(t, seed)
		retryCount, rejectedCount = retryCount+s.machine.retryCount, rejectedCount+s.rejectedCount
		if s.machine.cancellation == nil {
			require.Zero(t, s.machine.counts.failed, "seed %d", seed)
		}
	}
	require.Positive(t, retryCount)
	require.Positive(t, rejectedCount)
}

func TestRetainedResultsAreReleasedAfterASlowCommit(t *testing.T) {
	s := newSimulation(t, 1, 4, 1)
	s.retainProbability, s.maxCommitDelay = 1, 4*sessionIdleTimeout
	s.addRandomTasks(100)
	s.runToEnd()
	for range 2 * tickInterval / simulationStep {
		s.step()
	}
	require.Len(t, s.trace, 100)
	for _, agent := range s.agents {
		require.Empty(t, agent.retained)
	}
}

// In simulated time no node is ever silent, however little CPU time the test gets.
func TestLongOutageAndSlowTasksCauseNoRetry(t *testing.T) {
	s := newSimulation(t, 1, 2, 2)
	s.retainProbability, s.taskDuration, s.maxCommitDelay = 0.5, 10*time.Second, 3*time.Minute
	for range 40 {
		s.addTask()
	}
	s.runToEnd()
	require.EqualValues(t, 40, s.machine.counts.succeeded)
	require.Zero(t, s.machine.retryCount)
}

func TestSlowCommitsStopAssignments(t *testing.T) {
	s := newSimulation(t, 1, 4, 1)
	s.maxCommitDelay, s.machine.backlogLimit = 10*time.Second, 40
	s.addRandomTasks(1000)
	for s.machine.unfinishedCount > 0 {
		s.step()
		require.LessOrEqual(t, len(s.trace)-len(s.rows), 40+4*maxBlindWindowPerSlot, "assigned tasks without a result")
	}
}

func TestResultsShareBatches(t *testing.T) {
	s := newSimulation(t, 1, 100, 4)
	s.addRandomTasks(20_000)
	s.runToEnd()
	require.Less(t, s.batchCount, 20_000/(maxBatchResultCount/2), "the mean batch is less than half full")
}

// The tasks alone take 0.2 s and their listing 0.4 s.
func TestLargeClusterNeedsFewRequests(t *testing.T) {
	s := newSimulation(t, 1, 1000, 10)
	s.windowPerSlot, s.taskDuration, s.minReportDelay = 26, simulationStep, 2*simulationStep
	for range 40 {
		s.addRandomTasks(5000)
		s.step()
	}
	s.runToEnd()
	t.Logf("%v, %d requests, %d assignments", s.machine.now, s.requestCount, len(s.trace))
	require.LessOrEqual(t, s.requestCount, 6500)
	require.Less(t, s.machine.now, time.Second)
}

func TestTasksWithoutHoldersSpreadOverAllNodes(t *testing.T) {
	s := newSimulation(t, 1, 20, 1)
	for range 2000 {
		s.addTask()
	}
	s.runToEnd()
	for _, agent := range s.agents {
		require.InDelta(t, 100, agent.committedCount, 5)
	}
}

func TestEqualSeedsGiveEqualDecisions(t *testing.T) {
	for seed := range uint64(10) {
		require.Equal(t, runFaultySimulation(t, seed).trace, runFaultySimulation(t, seed).trace)
	}
}

func TestHealthyClusterRunsEachTaskOnceOnAHolder(t *testing.T) {
	s := newSimulation(t, 1, 8, 2)
	s.addRandomTasks(2000)
	s.runToEnd()
	require.Len(t, s.trace, 2000)
	require.Zero(t, s.remoteCount)
	require.Zero(t, s.machine.retryCount)
}

func TestTasksOfAPausedNodeMoveWithinThreeSeconds(t *testing.T) {
	s := newSimulation(t, 1, 2, 4)
	s.taskDuration = time.Minute
	for range 4 {
		s.addTask(1, 2)
	}
	const pauseTime = 10 * time.Second
	s.schedule(pauseTime, func() { s.agents[0].isPaused = true })
	s.runToEnd()
	require.EqualValues(t, 2, s.machine.retryCount)
	for _, assignedAt := range s.lastAssignment {
		require.Less(t, assignedAt, pauseTime+3*time.Second)
	}
}

func TestWorkBalancesBetweenTheCopies(t *testing.T) {
	s := newSimulation(t, 1, 2, 1)
	s.agents[1].slowdown = 9
	for range 1000 {
		s.addTask(1, 2)
	}
	s.runToEnd()
	require.InDelta(t, 900, s.agents[0].committedCount, 20)
}

func TestFirstNodeToAnswerTakesOnlyItsShare(t *testing.T) {
	s := newSimulation(t, 1, 2, 1)
	s.windowPerSlot = 1000
	for range 300 {
		s.addTask(1, 2)
	}
	s.runToEnd()
	require.Less(t, len(s.trace), 330, "a node took more than its share, so tasks were assigned again")
}

func TestShortTasksOfANodeThatSlowsDownAreShared(t *testing.T) {
	s := newSimulation(t, 1, 8, 1)
	s.windowPerSlot, s.taskDuration = 100, simulationStep
	s.addRandomTasks(1600)
	s.schedule(time.Second, func() { s.agents[0].slowdown = 20 })
	s.runToEnd()
	require.Less(t, s.machine.now, 3*time.Second, "the tasks alone take 2.1 s, and the slow node's window would take 20 s")
}

func TestQueuedAndStragglingTasksMoveToTheIdleCopy(t *testing.T) {
	s := newSimulation(t, 1, 2, 1)
	s.agents[1].slowdown = 100_000
	for range 20 {
		s.addTask(1, 2)
	}
	s.runToEnd()
	require.Equal(t, 20, s.agents[0].committedCount)
	require.Zero(t, s.machine.retryCount)
}

func TestSaturatedHoldersDoNotBoundTheJob(t *testing.T) {
	for taskDuration, taskCount := range map[time.Duration]int{30 * time.Millisecond: 4000, time.Minute: 20} {
		s := newSimulation(t, 1, 20, 1)
		s.taskDuration = taskDuration
		for range taskCount {
			s.addTask(1, 2)
		}
		s.runToEnd()
		require.Less(t, s.machine.now, taskDuration*time.Duration(taskCount)/20+3*time.Second, "tasks of %v", taskDuration)
		for _, n := range s.machine.nodes {
			require.Zero(t, n.pendingCount)
		}
	}
}

func TestInputIsNotCopiedIfWaitingIsFaster(t *testing.T) {
	s := newSimulation(t, 1, 4, 1)
	s.taskDuration = 2 * time.Second
	for index := range uint32(12) {
		s.holders = append(s.holders, []rpc.NodeID{1, 2})
		s.machine.addTask(taskSpec{payload: binary.BigEndian.AppendUint32(nil, index), holders: []rpc.NodeID{1, 2}, size: 4 << 30})
	}
	s.runToEnd()
	require.Zero(t, s.remoteCount)
}

func TestNodeWithoutResourcesGetsNoTask(t *testing.T) {
	s := newSimulation(t, 1, 4, 1)
	s.agents[0].slotCount, s.agents[1].slotCount = 0, 0
	s.publishNodes()
	for range 10 {
		s.addTask(1, 2)
	}
	s.runToEnd()
	require.Equal(t, 10, s.agents[2].committedCount+s.agents[3].committedCount)
	require.Equal(t, 10, s.remoteCount)
}

func TestRepeatedSystemFaultsFailTheTask(t *testing.T) {
	s := newSimulation(t, 1, 2, 1)
	s.discardProbability = 1
	s.addTask(1, 2)
	s.runToEnd()
	require.Equal(t, 1, s.schedulerCommittedRowCount)
	require.Len(t, s.trace, maxDiscardCount)
}

func TestReducerLeavesANodeThatDiscardsItsAttempts(t *testing.T) {
	s := newSimulation(t, 1, 2, 4)
	s.agents[0].isDiskFull, s.agents[1].slowdown = true, 1000
	s.addTask()
	s.addTask()
	s.runToEnd()
	require.Zero(t, s.schedulerCommittedRowCount, s.trace)
}

func TestFaultyNodeGetsNoTasksUntilItRecovers(t *testing.T) {
	s := newSimulation(t, 1, 2, 4)
	for _, agent := range s.agents {
		agent.isDiskFull, agent.fault = true, "the disk is full"
	}
	s.addRandomTasks(100)
	var assignmentCount int
	s.schedule(10*time.Second, func() { assignmentCount = len(s.trace) })
	s.schedule(time.Minute, func() {
		require.Len(t, s.trace, assignmentCount)
		require.Equal(t, "the disk is full", s.machine.describeWaiting())
		s.agents[1].isDiskFull, s.agents[1].fault = false, ""
	})
	s.runToEnd()
	require.Equal(t, 100, s.agents[1].committedCount)
	require.Zero(t, s.schedulerCommittedRowCount)
}

func TestLargestInputsStartFirst(t *testing.T) {
	var queue sizeQueue
	for _, size := range []int64{10, 1 << 30, 20, 64 << 20} {
		queue.push(&task{taskSpec: taskSpec{size: size}}, true)
	}
	for _, expected := range []int64{1 << 30, 64 << 20, 10, 20} {
		require.Equal(t, expected, queue.pop().size)
	}
	require.Nil(t, queue.pop())
}

func TestLargeInputsWaitForTheEndOfTheListing(t *testing.T) {
	m := newSimulation(t, 1, 2, 2).machine
	for _, size := range []int64{2 << 20, 10, 1 << 30, 64 << 20} {
		m.addListedTask(newTask(taskSpec{size: size, holders: []rpc.NodeID{1}}))
	}
	require.Len(t, m.getNode(1).attempts, 1)
	m.startHeldTasks()
	var sizes []int64
	for _, entry := range m.getNode(1).attempts {
		sizes = append(sizes, entry.task.size)
	}
	require.Equal(t, []int64{10, 1 << 30, 64 << 20, 2 << 20}, sizes)
}

func TestLargeInputsOfFirstHolderPrecedeOthersOfTheirSize(t *testing.T) {
	var queue sizeQueue
	for index, size := range []int64{10, 20, 64 << 20, 65 << 20, 200 << 20} {
		queue.push(&task{taskSpec: taskSpec{size: size}}, index%2 == 1)
	}
	for _, expected := range []int64{200 << 20, 65 << 20, 64 << 20, 10, 20} {
		require.Equal(t, expected, queue.pop().size)
	}
}

func TestMissingRowFailsTheJob(t *testing.T) {
	record := &jobpb.Record{Plan: &jobpb.Plan{Stages: []*jobpb.Stage{{}}}}
	markEnded(record, &jobpb.Progress{InputCount: 10}, map[uint32]metadata.PhaseCounts{0: {Succeeded: 9}})
	require.Equal(t, jobpb.State_STATE_FAILED, record.State)
	require.Contains(t, record.Error, "9 result rows for 10 tasks")
	require.EqualValues(t, 1, record.Progress.FailedCount)
}

// BenchmarkMillionTasks measures the runner's loop alone: placing and tracking a million inputs on 1,000 nodes.
func BenchmarkMillionTasks(b *testing.B) {
	const taskCount, nodeCount, window = 1_000_000, 1000, 128
	var loopDuration time.Duration
	measureLoop := func(run func()) {
		start := time.Now()
		run()
		loopDuration += time.Since(start)
	}
	for b.Loop() {
		m, page := newSimulation(b, 1, nodeCount, 1).machine, []*task{}
		for index := range taskCount {
			if page = append(page, newTask(newTaskSpec(newBenchmarkTask(index, nodeCount)))); len(page) == 1000 {
				measureLoop(func() { m.addListedTasks(page) })
				page = page[:0]
			}
		}
		var memory runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&memory)
		b.ReportMetric(float64(memory.HeapAlloc)/(1<<20), "live-MiB")
		for m.unfinishedCount > 0 {
			m.now += 2 * simulationStep
			var exchanges []exchange
			var batches []*commitBatch
			measureLoop(func() {
				exchanges, batches = m.flush()
				for _, batch := range batches {
					m.handleBatch(batch)
				}
			})
			for _, sent := range exchanges {
				response := &jobpb.ExchangeResponse{Window: window}
				for _, assignment := range sent.request.Assignments {
					response.Outcomes = append(response.Outcomes, &jobpb.Outcome{Attempt: assignment.Attempt, Kind: jobpb.OutcomeKind_OUTCOME_KIND_SUCCEEDED})
				}
				response.PackPlainOutcomes()
				measureLoop(func() { m.handleResponse(sent.node, sent.request.Session, response) })
			}
		}
	}
	b.ReportMetric(float64(loopDuration.Nanoseconds())/float64(b.N)/taskCount, "loop-ns/task")
}

func newBenchmarkTask(index, nodeCount int) *jobpb.Task {
	id := &blobpb.WriteID{Shard: 7, Writer: rand.Uint64(), Sequence: uint64(index)}
	copies := []*blobpb.Copy{{Node: uint32(2*rand.IntN(nodeCount/2) + 1), Id: id}, {Node: uint32(2*rand.IntN(nodeCount/2) + 2), Id: id}}
	return &jobpb.Task{Shard: rand.Uint32N(16), Input: &metadatapb.PinnedObject{
		BucketId: 2, Key: fmt.Sprintf("runs/2027/flowcell-0042/lane-3/sample-%09d_R1.fastq.gz", index),
		Object: &metadatapb.Object{Md5: make([]byte, 16), Blob: &blobpb.Blob{Id: id, Size: 20_000, Checksum: rand.Uint64(), Copies: copies}},
	}}
}
