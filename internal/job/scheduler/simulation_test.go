package scheduler

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/internal/job/jobpb"
	jobplan "github.com/mobula-store/mobula/internal/job/plan"
	"github.com/mobula-store/mobula/internal/rpc"
)

const simulationStep = 10 * time.Millisecond

type simulatedAttempt struct {
	assignment *jobpb.Assignment
	task       uint32
	endsAt     time.Duration
}

// simulatedAgent follows the agent's protocol: sessions, one held request, detached attempts and retained results.
type simulatedAgent struct {
	nodeInfo
	isPaused        bool
	isDiskFull      bool
	fault           string
	session         uint64
	queued, running []*simulatedAttempt
	response        *jobpb.ExchangeResponse
	heldSince       time.Duration
	reportDelay     time.Duration
	isHolding       bool
	slowdown        time.Duration
	// The preparation starts with the first queued attempt, unless its duration is zero.
	preparationDuration, preparedAt time.Duration
	preparation                     jobpb.Preparation
	committedCount                  int
	unreadableInputs                map[uint32]bool
	// retained holds the session's attempts whose outputs can be linked.
	retained map[uint64]bool
}

type simulatedEvent struct {
	at  time.Duration
	run func()
}

// simulation runs a machine against simulated agents, a lossy network and a table of rows in which the first commit wins.
type simulation struct {
	t       testing.TB
	random  *rand.Rand
	machine *machine
	agents  []*simulatedAgent
	events  []simulatedEvent
	rows    map[uint32]jobpb.OutcomeKind
	holders [][]rpc.NodeID
	// trace records every assignment.
	trace []string

	taskDuration, minReportDelay, tickInterval time.Duration
	lossProbability, discardProbability        float64
	lastAssignment                             map[uint32]time.Duration
	remoteCount, schedulerCommittedRowCount    int
	// A batch takes up to maxCommitDelay. retainProbability is the share of outputs with copies.
	maxCommitDelay                     time.Duration
	retainProbability, busyProbability float64
	epoch, batchCount, rejectedCount   int
	windowPerSlot, requestCount        int
}

func newSimulation(t testing.TB, seed uint64, nodeCount, slotCount int) *simulation {
	s := &simulation{
		t: t, random: rand.New(rand.NewPCG(seed, 1)), machine: newMachine(seed), rows: map[uint32]jobpb.OutcomeKind{},
		taskDuration: 30 * time.Millisecond, tickInterval: tickInterval, windowPerSlot: 3, lastAssignment: map[uint32]time.Duration{},
	}
	for index := range nodeCount {
		info := nodeInfo{id: rpc.NodeID(index + 1), slotCount: slotCount, isLive: true, isNear: index%2 == 0, site: fmt.Sprint(index % 2)}
		s.agents = append(s.agents, &simulatedAgent{nodeInfo: info, slowdown: 1, response: &jobpb.ExchangeResponse{}, unreadableInputs: map[uint32]bool{}, retained: map[uint64]bool{}})
	}
	s.publishNodes()
	return s
}

func (s *simulation) publishNodes() {
	for _, agent := range s.agents {
		s.machine.updateNodes([]nodeInfo{agent.nodeInfo})
	}
}

func (s *simulation) addTask(holders ...rpc.NodeID) {
	s.holders = append(s.holders, holders)
	s.addTaskToMachine(uint32(len(s.holders) - 1))
}

func (s *simulation) addTaskToMachine(index uint32) {
	s.machine.addTask(taskSpec{payload: binary.BigEndian.AppendUint32(nil, index), holders: slices.Clone(s.holders[index]), size: 4096, shard: index % 3})
}

func (s *simulation) addRandomTasks(count int) {
	for range count {
		half := len(s.agents) / 2
		s.addTask(rpc.NodeID(2*s.random.IntN(half)+1), rpc.NodeID(2*s.random.IntN(half)+2))
	}
}

func (s *simulation) schedule(delay time.Duration, run func()) {
	s.events = append(s.events, simulatedEvent{s.machine.now + delay, run})
}

// transmit delivers a message one step later, in order, or loses it without notice.
func (s *simulation) transmit(deliver func()) {
	if s.random.Float64() >= s.lossProbability {
		s.schedule(simulationStep, deliver)
	}
}

func (s *simulation) respond(agent *simulatedAgent, session uint64, response *jobpb.ExchangeResponse) {
	s.transmit(func() { s.machine.handleResponse(agent.id, session, response) })
}

// sendBatch applies batch after a delay, unless a successor has fenced it, and answers after another.
func (s *simulation) sendBatch(batch *commitBatch) {
	s.batchCount++
	epoch, getDelay := s.epoch, func() time.Duration {
		return simulationStep + time.Duration(s.random.Int64N(1+int64(s.maxCommitDelay)))
	}
	s.schedule(getDelay(), func() {
		if epoch != s.epoch {
			return
		}
		for index := range batch.commits {
			batch.commits[index].status = s.applyCommit(&batch.commits[index])
		}
		s.schedule(getDelay(), func() {
			if epoch == s.epoch {
				s.machine.handleBatch(batch)
			}
		})
	})
}

func (s *simulation) applyCommit(c *commit) commitStatus {
	task := binary.BigEndian.Uint32(c.task.payload)
	if _, hasRow := s.rows[task]; hasRow {
		s.t.Fatalf("the machine commits a second result of task %d", task)
	}
	if c.outcome == nil {
		s.schedulerCommittedRowCount++
		c.outcome = &jobpb.Outcome{Kind: jobpb.OutcomeKind_OUTCOME_KIND_FAILED}
	}
	switch {
	case s.random.Float64() < s.busyProbability:
		return commitBusy
	case c.keeper != nil && !s.agents[c.keeper.id-1].retained[c.outcome.Attempt]:
		s.rejectedCount++
		return commitRejected
	}
	s.rows[task] = c.outcome.Kind
	return commitDone
}

// replaceScheduler continues from the rows, as a successor does. Its sessions follow its predecessor's.
func (s *simulation) replaceScheduler() {
	previous, counts := s.machine, stageCounts{}
	s.epoch, s.machine = s.epoch+1, newMachine(previous.cursor)
	s.machine.now, s.machine.lastSession, s.machine.backlogLimit = previous.now, previous.lastSession, previous.backlogLimit
	s.machine.retryCount, s.machine.cancellation = previous.retryCount, previous.cancellation
	s.publishNodes()
	for _, kind := range s.rows {
		counts.add(&jobpb.Outcome{Kind: kind})
	}
	s.machine.beginStage(counts)
	for index := range uint32(len(s.holders)) {
		if _, hasRow := s.rows[index]; !hasRow {
			s.addTaskToMachine(index)
		}
	}
}

func (s *simulation) restartAgent(agent *simulatedAgent) {
	if agent.isHolding {
		s.respond(agent, agent.session, nil)
	}
	clear(agent.retained)
	agent.session, agent.queued, agent.running, agent.isHolding, agent.response = 0, nil, nil, false, &jobpb.ExchangeResponse{}
}

func (s *simulation) receiveRequest(agent *simulatedAgent, sent exchange) {
	request := sent.request
	switch {
	case agent.isPaused:
		return
	case sent.opensSession && request.Session > agent.session:
		agent.session, agent.queued, agent.isHolding, agent.response = request.Session, nil, false, &jobpb.ExchangeResponse{}
		clear(agent.retained)
		for _, detached := range agent.running {
			detached.assignment = &jobpb.Assignment{}
		}
	case request.Session != agent.session:
		s.respond(agent, request.Session, nil)
		return
	}
	for _, assignment := range request.Assignments {
		agent.queued = append(agent.queued, &simulatedAttempt{assignment: assignment, task: binary.BigEndian.Uint32(assignment.Task)})
	}
	for _, id := range request.RevokedAttempts {
		delete(agent.retained, id)
	}
	agent.reportDelay = time.Duration(request.ReportDelayMs) * time.Millisecond
	isRevoked := func(attempt *simulatedAttempt) bool {
		return slices.Contains(request.RevokedAttempts, attempt.assignment.Attempt)
	}
	agent.queued, agent.running = slices.DeleteFunc(agent.queued, isRevoked), slices.DeleteFunc(agent.running, isRevoked)
	if agent.isHolding {
		s.respond(agent, agent.session, &jobpb.ExchangeResponse{})
	} else {
		agent.isHolding, agent.heldSince = true, s.machine.now
	}
}

func (s *simulation) endAttempt(agent *simulatedAgent, attempt *simulatedAttempt) *jobpb.Outcome {
	switch {
	case agent.unreadableInputs[attempt.task] && !attempt.assignment.Remote:
		return &jobpb.Outcome{Kind: jobpb.OutcomeKind_OUTCOME_KIND_UNREADABLE}
	case agent.isDiskFull:
		return &jobpb.Outcome{Kind: jobpb.OutcomeKind_OUTCOME_KIND_DISCARDED, IsOutOfSpace: true}
	case s.random.Float64() < s.discardProbability:
		return &jobpb.Outcome{Kind: jobpb.OutcomeKind_OUTCOME_KIND_DISCARDED, Message: "simulated fault"}
	case s.random.Float64() < s.discardProbability:
		return &jobpb.Outcome{Kind: jobpb.OutcomeKind_OUTCOME_KIND_DEFERRED}
	}
	agent.committedCount++
	outcome := &jobpb.Outcome{Kind: jobpb.OutcomeKind_OUTCOME_KIND_SUCCEEDED, IsRetained: s.random.Float64() < s.retainProbability}
	if outcome.IsRetained {
		agent.retained[attempt.assignment.Attempt] = true
	}
	return outcome
}

func (s *simulation) stepAgent(agent *simulatedAgent) {
	now, response := s.machine.now, agent.response
	agent.running = slices.DeleteFunc(agent.running, func(attempt *simulatedAttempt) bool {
		if attempt.endsAt > now {
			return false
		}
		outcome := s.endAttempt(agent, attempt)
		outcome.Attempt, outcome.DurationUs = attempt.assignment.Attempt, (s.taskDuration * agent.slowdown).Microseconds()
		response.Outcomes = append(response.Outcomes, outcome)
		return true
	})
	wasPreparing := agent.preparation == jobpb.Preparation_PREPARATION_RUNNING
	if agent.preparedAt == 0 && agent.preparationDuration > 0 && len(agent.queued) > 0 {
		agent.preparation, agent.preparedAt = jobpb.Preparation_PREPARATION_RUNNING, now+agent.preparationDuration
	} else if wasPreparing && now >= agent.preparedAt {
		agent.preparation = jobpb.Preparation_PREPARATION_DONE
	}
	isPreparing := agent.preparation == jobpb.Preparation_PREPARATION_RUNNING
	for !isPreparing && len(agent.queued) > 0 && len(agent.running) < agent.slotCount {
		attempt := agent.queued[0]
		attempt.endsAt = now + s.taskDuration*agent.slowdown
		agent.queued, agent.running = agent.queued[1:], append(agent.running, attempt)
		response.StartedAttempts = append(response.StartedAttempts, attempt.assignment.Attempt)
	}
	hasUpdates := len(response.Outcomes)+len(response.StartedAttempts) > 0 && now-agent.heldSince >= max(s.minReportDelay, agent.reportDelay)
	isIdle := len(agent.running) == 0 && !isPreparing
	if agent.isHolding && (hasUpdates || isIdle || now-agent.heldSince >= 500*time.Millisecond) {
		response.Window, response.RunningCount = uint32(s.windowPerSlot*agent.slotCount), uint32(len(agent.running))
		response.TaskIntervalUs = uint32(min(time.Hour, s.taskDuration*agent.slowdown/time.Duration(agent.slotCount)).Microseconds())
		response.Fault, response.Preparation = agent.fault, agent.preparation
		if agent.id%4 != 0 { // The others have version 4.
			response.PackPlainOutcomes()
		}
		s.respond(agent, agent.session, response)
		agent.isHolding, agent.response = false, &jobpb.ExchangeResponse{}
	}
}

func (s *simulation) step() {
	s.machine.now += simulationStep
	events := s.events
	s.events = nil
	for _, event := range events {
		if event.at <= s.machine.now {
			event.run()
		} else {
			s.events = append(s.events, event)
		}
	}
	for _, agent := range s.agents {
		if !agent.isPaused {
			s.stepAgent(agent)
		}
	}
	m := s.machine
	if m.now%s.tickInterval == 0 {
		m.tick()
	}
	exchanges, batches := m.flush()
	for _, sent := range exchanges {
		s.requestCount++
		s.recordAssignments(sent)
		s.transmit(func() { s.receiveRequest(s.agents[sent.node-1], sent) })
	}
	for _, batch := range batches {
		s.sendBatch(batch)
	}
	for _, n := range m.nodes {
		if len(n.attempts) > max(s.windowPerSlot, maxBlindWindowPerSlot)*n.slotCount {
			s.t.Fatalf("node %d has %d attempts", n.id, len(n.attempts))
		}
	}
}

func (s *simulation) recordAssignments(sent exchange) {
	for _, assignment := range sent.request.Assignments {
		task := binary.BigEndian.Uint32(assignment.Task)
		s.trace = append(s.trace, fmt.Sprint(s.machine.now, sent.node, task))
		s.lastAssignment[task] = s.machine.now
		if assignment.Overflow {
			isInSite := func(id rpc.NodeID) bool { return s.agents[id-1].site == s.agents[sent.node-1].site }
			require.True(s.t, slices.ContainsFunc(s.holders[task], isInSite), "the site of node %d has no copy", sent.node)
		}
		if assignment.Remote {
			s.remoteCount++
		} else if !slices.Contains(s.holders[task], sent.node) {
			s.t.Fatalf("task %d is local on node %d, which has no copy", task, sent.node)
		}
	}
}

// runToEnd steps until the machine has finished, and checks its counts against the rows.
func (s *simulation) runToEnd() {
	for s.machine.unfinishedCount > 0 {
		require.Less(s.t, s.machine.now, 10*time.Minute, "%d tasks are stranded", s.machine.unfinishedCount)
		s.step()
	}
	var expected stageCounts
	for _, kind := range s.rows {
		expected.add(&jobpb.Outcome{Kind: kind})
	}
	require.Len(s.t, s.rows, len(s.holders))
	require.Equal(s.t, expected, s.machine.counts)
	require.Zero(s.t, s.machine.countRunning())
}

func (s *simulation) injectRandomFault() {
	agent := s.agents[s.random.IntN(len(s.agents))]
	outage := time.Duration(s.random.IntN(4000)) * time.Millisecond
	switch s.random.IntN(5) {
	case 4:
		s.replaceScheduler()
	case 0:
		s.restartAgent(agent)
	case 1:
		agent.isPaused = true
		s.schedule(outage, func() { agent.isPaused = false })
	case 2:
		agent.isLive = false
		s.publishNodes()
		s.schedule(outage, func() { agent.isLive = true; s.publishNodes() })
	case 3:
		for range 20 {
			agent.unreadableInputs[uint32(s.random.IntN(len(s.holders)))] = true
		}
	}
}

func runFaultySimulation(t *testing.T, seed uint64) *simulation {
	s := newSimulation(t, seed, 2+2*int(seed%4), 1+int(seed%3))
	s.lossProbability, s.discardProbability = 0.02*s.random.Float64(), 0.1*s.random.Float64()
	s.retainProbability, s.busyProbability = s.random.Float64(), 0.1*s.random.Float64()
	s.maxCommitDelay, s.machine.backlogLimit = time.Duration(s.random.IntN(600))*time.Millisecond, 4+s.random.IntN(100)
	for _, agent := range s.agents {
		if seed%2 == 1 {
			agent.preparationDuration = time.Duration(s.random.IntN(6000)) * time.Millisecond
		}
	}
	s.addRandomTasks(100)
	for range 10 {
		s.addTask()
	}
	for range 12 {
		s.schedule(time.Duration(s.random.IntN(5000))*time.Millisecond, s.injectRandomFault)
	}
	if seed%5 == 0 {
		s.schedule(time.Duration(s.random.IntN(2000))*time.Millisecond, func() { s.machine.cancel(jobplan.NewFailure(api.Cancelled, "cancelled")) })
	}
	for range 20 {
		s.addRandomTasks(10)
		s.step()
	}
	s.runToEnd()
	return s
}
