package scheduler

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
	"github.com/mobula-store/mobula/internal/job"
	"github.com/mobula-store/mobula/internal/job/jobpb"
	jobplan "github.com/mobula-store/mobula/internal/job/plan"
	"github.com/mobula-store/mobula/internal/job/publish"
	"github.com/mobula-store/mobula/internal/object"
	"github.com/mobula-store/mobula/internal/retry"
	"github.com/mobula-store/mobula/internal/rpc"
	"github.com/mobula-store/mobula/internal/wait"
)

const (
	tickInterval = 100 * time.Millisecond
	// shortTickInterval replaces it in a stage of short tasks, whose end would otherwise wait for ticks.
	shortTickInterval = 25 * time.Millisecond
	// endingTickInterval does so at the end of that stage, when a node may be overdue.
	endingTickInterval = 10 * time.Millisecond
	// Both apply only within activeDuration of a result.
	activeDuration = time.Second
	// tickIntervalPerJob bounds the ticks of all waiting jobs of a scheduler.
	tickIntervalPerJob = 250 * time.Microsecond
	// maxClockStep bounds the machine's time across a pause of this process, so that
	// sessions whose answers are waiting in socket buffers do not time out.
	maxClockStep = 500 * time.Millisecond
)

var exchangeWithoutPings = job.ExchangeMethod.WithoutPings()

var errSuperseded = errors.New("another scheduler has claimed the job")

// runner connects one job's machine to the network. The machine and the fields after it belong
// to the goroutine of runLoop; other goroutines reach them through post and query.
type runner struct {
	objects   *object.Service
	quotas    *taskQuotas
	memory    *memoryBudget
	responses *responseCounters
	// jobCount counts the runners of the scheduler.
	jobCount  *atomic.Int64
	publisher *publish.Publisher
	timeline  *timeline
	logger    *slog.Logger
	// initial is the record as this scheduler claims it. It is never modified.
	initial *jobpb.Record
	// abortReason, unless empty, makes the runner fail the job without running a task.
	abortReason string
	// upstreamCounts has the counts of the stages before the current one.
	upstreamCounts atomic.Pointer[[]stageCounts]
	// initResult is nil until the record has one.
	initResult   atomic.Pointer[jobpb.InitResult]
	hostPrograms hostProgramSet
	ctx          context.Context
	stop         context.CancelCauseFunc

	// claimed and listed are closed when the claim has committed, and when the input count is known.
	claimed, listed chan struct{}
	// paused is closed when the listing first waits for memory.
	paused                 chan struct{}
	markListed, markPaused func()
	// ended is closed when final has been committed.
	ended chan struct{}
	final *jobpb.Record

	recordMutex wait.Mutex
	record      *jobpb.Record

	events *wait.Queue[func()]
	outbox *wait.Queue[exchange]

	machine   *machine
	isClaimed bool
	// isRunningInit is set while the init command is the only task of the machine.
	isRunningInit bool
	stage         uint32
	// inputCounts are the counts of stage 0, once a later stage has begun.
	inputCounts stageCounts
	// inputCount counts the listed inputs. totalInputCount is 0 until all have been counted.
	inputCount, totalInputCount int64
	// hiddenCount is the sum over the shards whose listing has ended.
	hiddenCount int64
	// groupCounts is as in jobpb.Progress. It is replaced, never changed.
	groupCounts map[uint32]int64
	listing     listingState
	// waiters are closed when the count of unfinished tasks is at most their value.
	waiters map[chan struct{}]int
}

func newRunner(ctx context.Context, objects *object.Service, claim *jobpb.Record) *runner {
	r := &runner{
		objects: objects, initial: claim, machine: newMachine(rand.Uint64N(1 << 32)), waiters: map[chan struct{}]int{},
		claimed: make(chan struct{}), listed: make(chan struct{}), ended: make(chan struct{}), events: wait.NewQueue[func()](), outbox: wait.NewQueue[exchange](),
	}
	r.memory, r.paused = newMemoryBudget(), make(chan struct{})
	r.responses, r.jobCount = new(responseCounters), new(atomic.Int64)
	r.markListed, r.markPaused = sync.OnceFunc(func() { close(r.listed) }), sync.OnceFunc(func() { close(r.paused) })
	r.ctx, r.stop = context.WithCancelCause(ctx)
	r.publisher = publish.NewPublisher(objects, claim, r.retryTransient)
	r.machine.retryCount, r.machine.cpuMicroseconds = claim.Progress.GetRetryCount(), claim.Progress.GetCpuUs()
	if !claim.Progress.GetIsInputCountPartial() {
		r.totalInputCount = claim.Progress.GetInputCount()
	}
	r.compareHostPrograms(claim.HostPrograms)
	r.hostPrograms.recordedCount.Store(int64(len(r.hostPrograms.list())))
	if claim.CancelRequested {
		r.cancelTasks()
	}
	return r
}

// runGuarded calls run, which is the body of one of the job's goroutines. A panic stops the runner.
func (r *runner) runGuarded(run func()) {
	if err := job.CatchPanic(func() error { run(); return nil }); err != nil {
		r.stop(err)
	}
}

// post queues event for the loop. It never blocks.
func (r *runner) post(event func()) { r.events.Push(event) }

func (r *runner) waitFor(signal <-chan struct{}) error {
	select {
	case <-signal:
		return nil
	case <-r.ctx.Done():
		return context.Cause(r.ctx)
	}
}

// queryLoop runs read on the loop and returns its result.
func queryLoop[Value any](r *runner, read func() Value) (value Value, err error) {
	result := make(chan Value, 1)
	r.post(func() { result <- read() })
	select {
	case value = <-result:
		return value, nil
	case <-r.ctx.Done():
		return value, context.Cause(r.ctx)
	}
}

// waitForUnfinished waits until at most count of the tasks posted so far lack a row.
func (r *runner) waitForUnfinished(count int) error {
	waiter := make(chan struct{})
	r.post(func() { r.waiters[waiter] = count })
	return r.waitFor(waiter)
}

func (r *runner) runLoop() {
	ticker := time.NewTicker(tickInterval)
	defer ticker.Stop()
	flushTimer := time.NewTimer(tickInterval)
	defer flushTimer.Stop()
	defer func() { r.memory.listedSize.Add(-r.listing.chargedSize) }()
	// Changes are applied once a tick, so that a burst of them costs one pass over the nodes.
	changes := r.refreshNodes()
	var events []func()
	for previous := time.Now(); ; {
		isTick := false
		select {
		case <-r.events.Ready:
		case <-flushTimer.C:
		case <-ticker.C:
			isTick = true
		case <-r.ctx.Done():
			return
		}
		now := time.Now()
		r.machine.now += min(now.Sub(previous), maxClockStep)
		previous = now
		events = r.events.Drain(events)
		r.acquireBudget()
		for _, event := range events {
			event()
		}
		clear(events)
		if isTick {
			if wait.IsClosed(changes) {
				changes = r.refreshNodes()
			}
			r.observeHeartbeats()
			r.machine.tick()
			ticker.Reset(r.chooseTickInterval())
		}
		if r.resumeScans() {
			r.machine.startHeldTasks()
			if r.markPaused(); r.inputCount > maxCountedInputCount {
				r.markListed()
			}
		}
		if r.isClaimed {
			r.performActions()
			if len(r.machine.dirty) > 0 {
				flushTimer.Reset(pacingStep)
			}
		}
		r.releaseBudget()
		for waiter, count := range r.waiters {
			if r.machine.unfinishedCount <= count {
				close(waiter)
				delete(r.waiters, waiter)
			}
		}
	}
}

func (r *runner) chooseTickInterval() time.Duration {
	m := r.machine
	switch sinceResult := m.now - m.lastResultAt; {
	case sinceResult < activeDuration && m.isShortStageEnding():
		return endingTickInterval
	case sinceResult < activeDuration && m.hasShortTasks():
		return shortTickInterval
	}
	return min(max(tickInterval, time.Duration(r.jobCount.Load())*tickIntervalPerJob), maxClockStep)
}

// refreshNodes passes the storage nodes to the machine, and returns the signal of their next change.
func (r *runner) refreshNodes() <-chan struct{} {
	member := r.objects.Member
	changes := member.WatchChanges()
	nodes := member.GetMap().ListNodes(clusterpb.Role_ROLE_STORAGE)
	infos, hasRoutedNode := make([]nodeInfo, len(nodes)), member.HasRoutedStorageNode()
	reservation := jobplan.GetReservation(r.initial.Plan, &jobpb.Task{Stage: r.stage, IsInit: r.isRunningInit})
	for index, node := range nodes {
		id := rpc.NodeID(node.Id)
		infos[index] = nodeInfo{
			id: id, slotCount: jobplan.CountSlots(node, reservation), memoryBytes: node.TaskMemoryBytes,
			isLive: member.IsStoreLive(id) && (!hasRoutedNode || member.GetUnreachableSite(id) == ""), site: node.Site, isNear: node.Site == member.GetTransport().Self().Site,
		}
	}
	// A slow node gets no task while another can run it.
	if slices.ContainsFunc(infos, func(info nodeInfo) bool { return info.countLiveSlots() > 0 && !member.IsSlow(info.id) }) {
		for index := range infos {
			if member.IsSlow(infos[index].id) {
				infos[index].slotCount = 0
			}
		}
	}
	r.machine.updateNodes(infos)
	return changes
}

func (r *runner) performActions() {
	exchanges, batches := r.machine.flush()
	for _, exchange := range exchanges {
		r.outbox.Push(exchange)
	}
	for _, batch := range batches {
		if r.isRunningInit {
			go r.runGuarded(func() { r.commitInit(batch) })
		} else {
			stage := r.stage
			go r.runGuarded(func() { r.sendBatch(stage, batch) })
		}
	}
}

// runSender encodes and sends the requests in order, so that the loop does not have to.
func (r *runner) runSender() {
	var exchanges []exchange
	for isStopped := false; !isStopped; {
		isStopped = r.waitFor(r.outbox.Ready) != nil
		exchanges = r.outbox.Drain(exchanges)
		outputQuota, intermediateQuota := r.getOutputQuota(), r.getIntermediateQuota()
		for _, exchange := range exchanges {
			r.sendExchange(exchange, outputQuota, intermediateQuota)
		}
	}
}

func (r *runner) sendExchange(sent exchange, outputQuota, intermediateQuota *jobpb.OutputQuota) {
	transport, node, request := r.objects.Member.GetTransport(), sent.node, sent.request
	if request == nil {
		_ = job.EndMethod.Send(transport, node, &jobpb.EndRequest{JobId: r.initial.Plan.Id})
		return
	}
	// A session has its own timeout. The pings of its first request close a connection that has gone silent.
	session, method := request.Session, exchangeWithoutPings
	request.IntermediateQuota, request.Init = intermediateQuota, r.initResult.Load()
	request.SharesHeartbeats, request.AcceptsPlainOutcomes = true, true
	if request.JobId, request.Epoch, request.OutputQuota = r.initial.Plan.Id, r.initial.Epoch, outputQuota; sent.opensSession {
		request.Plan, method = r.initial.Plan, job.ExchangeMethod
	}
	sent.prefetchPayloads()
	start, assignmentCount := time.Now(), len(request.Assignments)
	method.Start(transport, node, request, func(response *jobpb.ExchangeResponse, err error) {
		if err != nil || !response.HasEqualColumns() || !areResultsOfNode(response, node) {
			response = nil
		} else {
			r.responses.getCounter(node).Add(1)
		}
		if rpc.GetCode(err) == rpc.Stale {
			r.stop(errSuperseded)
		}
		if r.timeline != nil {
			r.timeline.recordExchange(r.objects.Member.GetMap().GetNode(node), start, assignmentCount, response)
		}
		hasEnded := err != nil && transport.IsRefusing(node)
		r.post(func() {
			r.compareHostPrograms(response.GetHostPrograms())
			if r.machine.handleResponse(node, session, response); hasEnded {
				r.machine.getNode(node).handleProcessEnd()
			}
		})
	})
}

// retryTransient repeats an idempotent request until it has a definitive result or the runner stops. The status shows its error.
func (r *runner) retryTransient(request func() error) error {
	var backoff retry.Backoff
	for {
		err := request()
		if !rpc.IsTransient(err) {
			return err
		}
		r.post(func() {
			r.machine.recordWaiting(fmt.Sprintf("the scheduler repeats a request to the metadata: %v", err))
		})
		if backoff.Wait(r.ctx) != nil {
			return context.Cause(r.ctx)
		}
	}
}

// observeRecord reacts to a version of the job's record that was read or written elsewhere.
func (r *runner) observeRecord(record *jobpb.Record) {
	switch {
	case record.Epoch > r.initial.Epoch:
		r.stop(errSuperseded)
	case record.CancelRequested:
		r.post(r.cancelTasks)
	}
}

func (r *runner) cancelTasks() {
	r.failTasks(jobplan.NewFailure(api.Cancelled, "the job was cancelled"))
}

func (r *runner) failTasks(failure *jobpb.Failure) {
	if r.machine.cancellation == nil {
		r.machine.cancel(failure)
		r.endSessions()
	}
}

// endSessions lets agents release the job at once. An agent that misses the message finds the end in the record.
func (r *runner) endSessions() {
	for _, n := range r.machine.nodes {
		if n.isContacted {
			n.isContacted = false
			r.outbox.Push(exchange{node: n.id})
		}
	}
}

func (r *runner) getProgress() *jobpb.Progress {
	counts, reducerCounts := r.inputCounts, r.machine.counts
	if r.stage == 0 {
		counts, reducerCounts = r.machine.counts, stageCounts{}
	}
	return &jobpb.Progress{
		EndedReducerCount: reducerCounts.succeeded + reducerCounts.failed, FailedReducerCount: reducerCounts.failed, CpuUs: r.machine.cpuMicroseconds,
		InputCount: max(r.inputCount, r.totalInputCount), SucceededCount: counts.succeeded, FailedCount: counts.failed, RemoteInputCount: counts.remote,
		RunningCount: r.machine.countRunning(), RetryCount: r.machine.retryCount, Stage: r.stage, ReusedCount: counts.reused,
		HiddenCount: r.hiddenCount, GroupCounts: r.groupCounts, IsInputCountPartial: r.totalInputCount == 0,
		Waiting: cmp.Or(r.listing.waiting, r.machine.describeWaiting(), r.describeQuotaWait(), r.describeInitWait()), Stderr: r.machine.stderr.Summarize(),
	}
}
