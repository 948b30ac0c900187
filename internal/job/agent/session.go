package agent

import (
	"cmp"
	"context"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/mobula-store/mobula/internal/format"
	"github.com/mobula-store/mobula/internal/job/jobpb"
	jobplan "github.com/mobula-store/mobula/internal/job/plan"
	"github.com/mobula-store/mobula/internal/job/sandbox"
	"github.com/mobula-store/mobula/internal/rpc"
)

const (
	// heartbeatInterval is the longest that the agent holds all requests of a scheduler.
	heartbeatInterval = 500 * time.Millisecond
	// reportDelay batches the outcomes of a job that has other work on the node. No task waits for it.
	reportDelay = 20 * time.Millisecond
	// backlogReportDelay replaces it while the queue holds twice as much work.
	backlogReportDelay = 75 * time.Millisecond
	// The window lets the queue hold queueDuration of work, and at most maxQueuedPerSlot tasks for each slot.
	queueDuration    = 250 * time.Millisecond
	maxQueuedPerSlot = 1024
	// admissionPollInterval separates the admissions that only the passing of time can have made possible.
	admissionPollInterval = 50 * time.Millisecond
	// With more than maxUnpacedJobCount jobs, messages lead to one admission in admissionIntervalPerJob for each job.
	maxUnpacedJobCount      = 64
	admissionIntervalPerJob = 25 * time.Microsecond
	// waitingLifetime is how long responses repeat the reason of a failed store.
	waitingLifetime = 2 * time.Second
)

// attempt is one run of a task on this node.
type attempt struct {
	job  *jobState
	task jobpb.Task
	// isRemote forbids reading the input from this node's store alone.
	isRemote bool
	// isOverflow marks a remote attempt whose input's holders are usable but saturated.
	isOverflow bool
	// maxPieceCount, unless zero, bounds the pieces of a split input that run at once.
	maxPieceCount int
	// reservation has the limits that admission charges.
	reservation *jobpb.Limits

	// id is the attempt's ID in the current session. detachedKey is set once an earlier session has left it running.
	id          uint64
	detachedKey string
	// isRevoked marks a queued attempt for its removal.
	isRevoked bool

	// These are set at admission.
	ctx       context.Context
	cancel    context.CancelFunc
	charge    Resources
	startedAt time.Time
	// launchSlotTimer is set while the attempt holds a launch slot.
	launchSlotTimer *time.Timer
	// commandStart is nil until a command has its input and its sandbox.
	commandStart  atomic.Pointer[time.Time]
	hasWorkerSlot bool
	// setupDuration is the wait for a sandbox, which says nothing of the job's later tasks. After a batch it is negative: the attempt's share of that.
	setupDuration time.Duration

	// followers are the queued attempts that run in one batch with this one. batchResult is set for each that has a result from there.
	followers   []*attempt
	batchResult *sandbox.BatchResult

	output taskOutput
	// stagedFiles are those that the attempt and its pieces have staged. An entry is nil if its store failed.
	stagedFiles []*jobpb.OutputFile
	// duration is set when the commands have produced a result, and outcome when the attempt has ended.
	duration     time.Duration
	isStoring    bool
	isReleased   bool
	bufferedSize int64
	outcome      *jobpb.Outcome
}

func (t *attempt) getTaskKey() string {
	if t.task.IsInit {
		return initTaskKey
	}
	return strconv.Itoa(int(t.task.Stage)) + "/" + string(jobplan.GetRowKey(t.job.plan, &t.task))
}

// jobState is a job's presence on this node.
type jobState struct {
	plan   *jobpb.Plan
	ctx    context.Context
	cancel context.CancelFunc
	// shell is set if the job is a shell, which has one attempt and no scheduler.
	shell *shellSession
	// hostUnixMs is Result.HostUnixMs.
	hostUnixMs int64

	epoch, session uint64
	lastContact    time.Time
	attempts       map[uint64]*attempt
	queue          []*attempt
	// stageReservation is that of the last assigned task whose memory was not raised.
	stageReservation *jobpb.Limits
	// retained attempts have reported a result that may not be committed yet.
	retained map[uint64]*attempt
	// detached has the attempts that were running or retained when their session ended. An assignment of the same task adopts them.
	detached map[string]*attempt

	runningCount, storingCount int
	// releasedCount counts the attempts that hold nothing of the node, and have no outcome yet.
	releasedCount                 int
	lastStart, queuePosition      uint64
	queuedAt                      time.Time
	meanDuration                  time.Duration
	launchSlotCount               int
	lastTaskEnd, lastShortTaskEnd time.Time

	// heldReply answers the held request, at responseDeadline at the latest.
	heldReply        func(*jobpb.ExchangeResponse, error)
	responseTimer    *time.Timer
	responseDeadline time.Time
	heartbeat        sessionHeartbeat
	outcomes         []*jobpb.Outcome
	packsOutcomes    bool
	started          []uint64
	reportedWindow   int
	minReportDelay   time.Duration
	waiting          string
	waitingSince     time.Time

	verifier     verifier
	workerStages map[uint32]*workerStage

	// batchPause is the number of attempts that start alone before the next batch.
	batchPause int

	outputQuota, intermediateQuota outputQuota
	commands                       runningCommands
	// turnEnd is when the job has had the use of its newest sandbox for long enough. See acquireSandbox.
	turnEnd time.Time
	// setupCount counts the sandboxes that are being built.
	setupCount int
	// soleAttemptStart is when an attempt last started alone, or got a new sandbox.
	soleAttemptStart time.Time
	// opensInputFile is set once a task has opened the placeholder of a streamed input.
	opensInputFile atomic.Bool
	// observesStdin is set once a task has returned sandbox.ErrUnknownStdinReaders.
	observesStdin atomic.Bool
	// unreportedCPUMicroseconds is the CPU time of the commands that have ended since the last response.
	unreportedCPUMicroseconds atomic.Int64

	// logCharge sums the failure logs that this node has stored or refused.
	logCharge atomic.Int64

	// initResult is nil until a scheduler has recorded one.
	initResult atomic.Pointer[jobpb.InitResult]

	// preparation is that of preparedPhases.
	preparation    jobpb.Preparation
	preparedPhases []uint32

	hostPrograms hostProgramList

	trees jobTrees
	// assetMutex guards assetFiles, which is nil until all assets are cached.
	assetMutex sync.Mutex
	assetFiles []sandbox.File
	// assetEntries has the entry of each of assetFiles.
	assetEntries []*assetEntry
	jobFiles     *sandbox.JobFiles
}

func (j *jobState) recordDuration(duration time.Duration) {
	if j.lastTaskEnd = time.Now(); duration < shortTaskDuration {
		j.lastShortTaskEnd = j.lastTaskEnd
	}
	if j.meanDuration == 0 {
		j.meanDuration = duration
	}
	j.meanDuration += (duration - j.meanDuration) / 8
}

// closeSession drops the queued attempts and leaves the others running, detached.
func (j *jobState) closeSession() {
	if j.heldReply != nil {
		j.heldReply(nil, rpc.Errorf(rpc.Absent, "session %d of job %s has ended", j.session, j.plan.Id))
	}
	for _, attempts := range []map[uint64]*attempt{j.retained, j.attempts} {
		for _, t := range attempts {
			if t.ctx != nil {
				j.detachAttempt(t)
			}
		}
	}
	j.retained = map[uint64]*attempt{}
	j.responseTimer.Stop()
	j.hostPrograms.reportedCount, j.heartbeat = 0, sessionHeartbeat{}
	j.attempts, j.queue, j.outcomes, j.started, j.heldReply, j.reportedWindow = map[uint64]*attempt{}, nil, nil, nil, nil, 0
}

func (j *jobState) detachAttempt(t *attempt) {
	t.detachedKey = t.getTaskKey()
	if replaced := j.detached[t.detachedKey]; replaced != nil {
		replaced.abandon()
	}
	j.detached[t.detachedKey] = t
}

func (j *jobState) dropDetachedAttempts() {
	for _, t := range j.detached {
		t.abandon()
	}
	clear(j.detached)
}

// abandon ends an admitted attempt that the job no longer lists. finishAttempt releases the output of a running one.
func (t *attempt) abandon() {
	if t.cancel(); t.outcome != nil {
		t.output.close()
	}
}

// reportOutcome queues the outcome of an ended attempt for the next response.
func (j *jobState) reportOutcome(t *attempt) {
	t.outcome.Attempt, j.outcomes = t.id, append(j.outcomes, t.outcome)
	if t.outcome.IsRetained {
		j.retained[t.id] = t
	}
}

func (a *Agent) addJob(plan *jobpb.Plan) *jobState {
	j := &jobState{plan: plan, detached: map[string]*attempt{}, workerStages: newWorkerStages(plan)}
	if jobplan.UsesHost(plan) && format.GetActive() >= format.Version5 {
		j.hostUnixMs = time.Now().UnixMilli() // The node's own clock dates the changes of its files.
	}
	j.lastShortTaskEnd = time.Now() // The largest inputs come first, so the first durations must not end the pacing.
	j.ctx, j.cancel = context.WithCancel(a.ctx)
	j.responseTimer = time.AfterFunc(heartbeatInterval, func() {
		a.mutex.Lock()
		defer a.mutex.Unlock()
		a.sendResponse(j)
	})
	a.jobs[plan.Id] = j
	return j
}

// getSession returns the job of request, after opening the request's session if it carries a plan.
func (a *Agent) getSession(request *jobpb.ExchangeRequest) (*jobState, error) {
	j := a.jobs[request.JobId]
	switch {
	case a.ctx.Err() != nil:
		return nil, rpc.Errorf(rpc.NotReady, "node %s is stopping", a.self.Name)
	case j != nil && request.Epoch < j.epoch:
		return nil, rpc.Errorf(rpc.Stale, "epoch %d of job %s is superseded by %d", request.Epoch, request.JobId, j.epoch)
	case j != nil && request.Epoch == j.epoch && request.Session == j.session:
		return j, nil
	case request.Plan == nil || j != nil && request.Epoch == j.epoch && request.Session < j.session:
		return nil, rpc.Errorf(rpc.Absent, "session %d of job %s is not open", request.Session, request.JobId)
	case j == nil:
		j = a.addJob(request.Plan)
	}
	j.closeSession()
	j.epoch, j.session = request.Epoch, request.Session
	return j, nil
}

func (a *Agent) handleExchange(from rpc.NodeID, request *jobpb.ExchangeRequest, reply func(*jobpb.ExchangeResponse, error)) {
	attempts := make([]*attempt, len(request.Assignments))
	for index, assignment := range request.Assignments {
		attempts[index] = &attempt{id: assignment.Attempt, isRemote: assignment.Remote, isOverflow: assignment.Overflow, maxPieceCount: int(assignment.MaxPieceCount)}
		if err := attempts[index].task.UnmarshalVTUnsafe(assignment.Task); err != nil {
			reply(nil, rpc.Errorf(rpc.Invalid, "decode task: %w", err))
			return
		}
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	j, err := a.getSession(request)
	if err == nil && !j.acceptInitResult(request.Init) {
		a.dropJob(j)
		err = rpc.Errorf(rpc.Absent, "the init command of job %s has run again", request.JobId)
	}
	if err != nil {
		reply(nil, err)
		return
	}
	j.lastContact, j.minReportDelay = time.Now(), time.Duration(request.ReportDelayMs)*time.Millisecond
	for _, t := range attempts {
		if t.reservation = jobplan.GetReservation(j.plan, &t.task); t.task.RaisedMemoryBytes == 0 {
			j.stageReservation = t.reservation
		}
		if capacity := a.allocator.capacity; !j.computeCharge(t.reservation, capacity).fitsIn(capacity) {
			j.outcomes = append(j.outcomes, &jobpb.Outcome{Attempt: t.id, Kind: jobpb.OutcomeKind_OUTCOME_KIND_TOO_LARGE})
		} else if t.isOverflow && !a.allocator.hasSpareCapacity(j, a.jobs) {
			j.outcomes = append(j.outcomes, &jobpb.Outcome{Attempt: t.id, Kind: jobpb.OutcomeKind_OUTCOME_KIND_DECLINED})
		} else {
			j.addAttempt(t)
		}
	}
	j.outputQuota.update(request.OutputQuota)
	j.intermediateQuota.update(request.IntermediateQuota)
	j.revokeAttempts(request.RevokedAttempts)
	for _, shard := range request.RejectingShards {
		a.config.Objects.Metadata.CheckWriter(shard)
	}
	if j.packsOutcomes = request.AcceptsPlainOutcomes; request.SharesHeartbeats {
		j.heartbeat.scheduler = from
	}
	if j.heldReply != nil {
		reply(&jobpb.ExchangeResponse{}, nil)
	} else {
		j.heldReply, j.responseDeadline = reply, j.lastContact.Add(heartbeatInterval)
		j.responseTimer.Reset(heartbeatInterval)
		a.extendQuietHold(j)
	}
	if len(attempts)+len(request.RevokedAttempts) > 0 || j.lastContact.Sub(a.allocator.lastPollAt) >= admissionPollInterval {
		a.requestAdmission()
	}
	a.scheduleResponse(j)
}

// requestAdmission calls startAttempts for a message of a scheduler. That visits all jobs, so with hundreds of them
// several messages share one call. The caller holds the mutex.
func (a *Agent) requestAdmission() {
	now, previous := time.Now(), a.allocator.lastPollAt
	next := previous.Add(time.Duration(len(a.jobs)) * admissionIntervalPerJob)
	switch {
	case len(a.jobs) <= maxUnpacedJobCount || !next.After(now):
		a.allocator.lastPollAt = now
		a.startAttempts()
	case !previous.After(now): // Otherwise a call is scheduled.
		a.allocator.lastPollAt = next
		time.AfterFunc(next.Sub(now), func() {
			a.mutex.Lock()
			defer a.mutex.Unlock()
			a.startAttempts()
		})
	}
}

func (j *jobState) addAttempt(t *attempt) {
	t.job = j
	if len(j.detached) > 0 {
		if adopted := j.detached[t.getTaskKey()]; adopted != nil {
			delete(j.detached, adopted.detachedKey)
			if adopted.id = t.id; adopted.outcome != nil {
				j.reportOutcome(adopted)
			} else {
				j.attempts[t.id], j.started = adopted, append(j.started, t.id)
			}
			return
		}
	}
	j.attempts[t.id], j.queue = t, append(j.queue, t)
}

func (j *jobState) revokeAttempts(ids []uint64) {
	isAnyQueued := false
	for _, id := range ids {
		t := cmp.Or(j.attempts[id], j.retained[id])
		delete(j.attempts, id)
		delete(j.retained, id)
		switch {
		case t == nil:
		case t.ctx != nil:
			t.abandon()
		default:
			t.isRevoked, isAnyQueued = true, true
		}
	}
	if isAnyQueued {
		j.queue = slices.DeleteFunc(j.queue, func(t *attempt) bool { return t.isRevoked })
	}
}

// computeWindow returns how many attempts keep the job's slots busy until the scheduler refills the queue.
func (a *Agent) computeWindow(j *jobState) int {
	queuedPerSlot := 1
	if j.meanDuration > 0 {
		queuedPerSlot = min(max(1, int(queueDuration/j.meanDuration)), maxQueuedPerSlot)
	}
	slotCount := max(1, j.getCharge(a.allocator.capacity).countFitting(a.allocator.capacity))
	if j.meanDuration > 0 && j.meanDuration < shortTaskDuration {
		slotCount = min(slotCount, max(a.allocator.launchLimit, j.runningCount))
	}
	return slotCount*(1+queuedPerSlot) + j.storingCount + j.releasedCount
}

// scheduleResponse answers the held request now if the scheduler is waiting for this node, and soon if there is news.
func (a *Agent) scheduleResponse(j *jobState) {
	hasUpdates := len(j.outcomes)+len(j.started) > 0
	delay := reportDelay
	if time.Duration(len(j.queue))*j.meanDuration >= 2*backlogReportDelay*time.Duration(max(1, j.runningCount)) {
		delay = backlogReportDelay
	}
	switch delay = max(delay, j.minReportDelay); {
	case j.heldReply == nil, j.isPreparing():
	case len(j.attempts) == 0, hasUpdates && j.minReportDelay == 0 && j.meanDuration > 0 && a.computeWindow(j) >= 2*j.reportedWindow:
		a.sendResponse(j)
	case hasUpdates && time.Until(j.responseDeadline) > delay:
		j.responseDeadline = time.Now().Add(delay)
		j.responseTimer.Reset(delay)
	}
}

func (a *Agent) sendResponse(j *jobState) {
	if j.heldReply == nil {
		return
	}
	j.reportedWindow = a.computeWindow(j)
	j.started = slices.DeleteFunc(j.started, func(id uint64) bool { return j.attempts[id] == nil })
	response := &jobpb.ExchangeResponse{
		Outcomes: j.outcomes, StartedAttempts: j.started, RunningCount: uint32(j.runningCount), Window: uint32(j.reportedWindow),
		CpuUs: j.unreportedCPUMicroseconds.Swap(0), Fault: a.fault, Preparation: j.preparation, ProcessId: a.processID,
		HostPrograms: j.hostPrograms.takeUnreported(),
	}
	response.TaskIntervalUs = uint32(min(j.meanDuration/time.Duration(max(1, j.runningCount)), time.Hour).Microseconds())
	if j.waiting != "" && time.Since(j.waitingSince) < waitingLifetime {
		response.Waiting = j.waiting
	}
	if j.packsOutcomes {
		response.PackPlainOutcomes()
	}
	j.heldReply(response, nil)
	j.heldReply, j.outcomes, j.started = nil, nil, nil
	j.heartbeat.wasQuiet, j.heartbeat.quietSince = a.isQuiet(j), time.Time{}
}
