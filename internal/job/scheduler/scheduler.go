// Package scheduler drives jobs from their pinned inputs to one committed result for each task.
//
// A scheduler claims a job by incrementing the epoch in its record. The epoch fences the record, the agents'
// sessions and the batches of results. Exactly-once does not depend on it, since a shard takes one result for each ordinal.
//
// Each job has a machine, which makes all decisions, and a runner, which does its I/O. A runner has a session
// with each node that it uses. Within a session no message is resent: any error, or 2 s without a response from the node, ends
// it, and its attempts are placed again. Results return over the sessions, and the scheduler commits them.
package scheduler

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
	"github.com/mobula-store/mobula/internal/job"
	"github.com/mobula-store/mobula/internal/job/jobpb"
	"github.com/mobula-store/mobula/internal/job/service"
	"github.com/mobula-store/mobula/internal/metadata"
	"github.com/mobula-store/mobula/internal/object"
	"github.com/mobula-store/mobula/internal/rpc"
	"github.com/mobula-store/mobula/internal/wait"
	"github.com/mobula-store/mobula/internal/wallclock"
)

const (
	// scanInterval separates scans of the active jobs. A change of the live schedulers also starts one.
	scanInterval         = 5 * time.Second
	scanTimeout          = 10 * time.Second
	snapshotScanInterval = time.Minute
	sweepInterval        = 10 * time.Minute
	// cleanupDelay lets a waiting client read a job's end first. Its reads would wait for the entries of the cleanup.
	cleanupDelay = 50 * time.Millisecond
	// maxCleanupCount bounds the jobs that one scan cleans up at once.
	maxCleanupCount = 16
	// listingTimeout bounds the wait of a status request for the input count.
	listingTimeout = 3500 * time.Millisecond
	// A job fails once permanent errors have interrupted it maxInterruptionCount times in a row, each within maxInterruptedRunDuration.
	maxInterruptionCount      = 3
	maxInterruptedRunDuration = 10 * time.Minute
)

// interruption counts a job's last runs that a permanent error ended, and has the last error.
type interruption struct {
	cause error
	count int
}

// getAbortReason returns why the next run must fail job id, or "".
func (i interruption) getAbortReason(id string) string {
	switch {
	case errors.Is(i.cause, metadata.ErrJobRestored):
		return fmt.Sprintf("%v; submit it again with --reuse %s", metadata.ErrJobRestored, id)
	case errors.Is(i.cause, job.ErrPanic):
		return fmt.Sprintf("the job's scheduler has failed with an %v", i.cause)
	case i.count >= maxInterruptionCount:
		return fmt.Sprintf("the job was interrupted %d times, the last by: %v", maxInterruptionCount, i.cause)
	}
	return ""
}

// Scheduler runs the jobs that it has claimed.
type Scheduler struct {
	objects *object.Service
	jobs    *service.Service
	queue   *jobQueue
	logger  *slog.Logger
	self    rpc.NodeID
	ctx     context.Context
	cancel  context.CancelFunc
	group   sync.WaitGroup
	// These belong to the goroutine of runScans.
	lastSweep                    time.Time
	lastSnapshotScan             time.Time
	submissionAges, snapshotAges ageTable

	// scanRequests starts a scan before scanInterval has passed.
	scanRequests *wait.Queue[struct{}]

	quotas    *taskQuotas
	memory    *memoryBudget
	responses responseCounters
	// jobCount is the length of runners.
	jobCount atomic.Int64

	mutex         sync.Mutex
	runners       map[string]*runner
	interruptions map[string]interruption
	bursts        burstDetector
}

// New registers the scheduler's methods and starts to claim jobs.
func New(objects *object.Service, logger *slog.Logger) (*Scheduler, error) {
	transport := objects.Member.GetTransport()
	s := &Scheduler{objects: objects, logger: logger, self: transport.Self().ID, runners: map[string]*runner{}, interruptions: map[string]interruption{}, memory: newMemoryBudget()}
	s.quotas = &taskQuotas{self: s.self, claims: map[uint64]map[string]taskClaim{}}
	s.jobs, s.queue = service.NewService(objects, logger), newJobQueue()
	s.scanRequests = wait.NewQueue[struct{}]()
	s.ctx, s.cancel = context.WithCancel(context.Background())
	job.NotifyMethod.Handle(transport, s.handleNotify)
	job.NotifyQueueMethod.Handle(transport, s.handleNotifyQueue)
	job.StatusMethod.Handle(transport, s.handleStatus)
	s.group.Go(s.runScans)
	s.group.Go(s.runExpiry)
	return s, nil
}

// Close stops all jobs of this scheduler. Another scheduler claims them.
func (s *Scheduler) Close() {
	s.mutex.Lock()
	s.cancel()
	s.mutex.Unlock()
	s.group.Wait()
}

// GetJobCount returns the number of jobs that this scheduler has claimed and not finished.
func (s *Scheduler) GetJobCount() int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return len(s.runners)
}

// ensureRunner passes record to the job's runner. If there is none, and the job has no
// other scheduler that isAlive accepts, it claims the job and returns the new runner.
func (s *Scheduler) ensureRunner(record *jobpb.Record, isAlive func(rpc.NodeID) bool) (created *runner, isRunning bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	id := record.Plan.Id
	if r := s.runners[id]; r != nil {
		r.observeRecord(record)
		return nil, true
	}
	previous := rpc.NodeID(record.Scheduler)
	if s.ctx.Err() != nil || previous != 0 && previous != s.self && isAlive(previous) {
		return nil, false
	}
	if record.Revision == 0 && len(s.runners) >= s.memory.uncountedJobLimit {
		return nil, false
	}
	claim := proto.CloneOf(record)
	claim.Epoch, claim.Scheduler = record.Epoch+1, uint32(s.self)
	r := newRunner(s.ctx, s.objects, claim)
	r.quotas, r.memory, r.logger, r.timeline = s.quotas, s.memory, s.logger, newTimeline(s.logger)
	r.abortReason = s.interruptions[id].getAbortReason(id)
	nodeCount := len(s.objects.Member.GetMap().ListNodes(clusterpb.Role_ROLE_STORAGE))
	r.machine.mayPack = s.bursts.recordClaim(time.Now(), nodeCount)
	r.responses, r.jobCount, s.runners[id] = &s.responses, &s.jobCount, r
	s.jobCount.Add(1)
	s.group.Go(func() {
		start := time.Now()
		err := r.run()
		r.timeline.writeLog(s.logger, id)
		s.quotas.removeJob(claim.Plan)
		s.recordInterruption(id, context.Cause(r.ctx), time.Since(start))
		if err == nil {
			s.advanceJobs(s.queue.listSuccessors(id)...)
			wait.Pause(s.ctx, cleanupDelay)
			err = job.CatchPanic(func() error {
				return service.CleanUp(s.ctx, s.objects.Metadata, proto.CloneOf(r.final), wallclock.Now())
			})
		}
		if err != nil && s.ctx.Err() == nil && !errors.Is(context.Cause(r.ctx), errSuperseded) {
			s.logger.Warn("job interrupted; the next scan resumes it", "job", id, "error", err, "cause", context.Cause(r.ctx))
		}
		s.mutex.Lock()
		delete(s.runners, id)
		s.jobCount.Add(-1)
		s.mutex.Unlock()
		if errors.Is(context.Cause(r.ctx), metadata.ErrJobRestored) {
			s.scanRequests.Push(struct{}{})
		}
	})
	return r, true
}

// recordInterruption counts the cause with which a run of job id stopped. That of a complete run is context.Canceled.
func (s *Scheduler) recordInterruption(id string, cause error, runDuration time.Duration) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	isLongRun := runDuration > maxInterruptedRunDuration && !errors.Is(cause, metadata.ErrJobRestored) && !errors.Is(cause, job.ErrPanic)
	if isLongRun || rpc.IsTransient(cause) || errors.Is(cause, errSuperseded) || errors.Is(cause, errResultsLost) {
		delete(s.interruptions, id)
	} else {
		s.interruptions[id] = interruption{cause, s.interruptions[id].count + 1}
	}
}

// waitForClock precedes each way in which a scheduler takes work, so that an unchecked clock dates no job or file.
func waitForClock(ctx context.Context) error {
	if err := wallclock.WaitForCheck(ctx); err != nil {
		return rpc.Errorf(rpc.NotReady, "the scheduler has not checked its clock yet: %w", err)
	}
	return nil
}

func (s *Scheduler) handleNotify(ctx context.Context, _ rpc.NodeID, record *jobpb.Record) (*rpc.Empty, error) {
	if record.GetPlan() == nil || record.State != jobpb.State_STATE_RUNNING {
		return nil, rpc.Errorf(rpc.Invalid, "the record is not that of a running job")
	}
	if err := waitForClock(ctx); err != nil {
		return nil, err
	}
	// The sender has failed to reach the previous scheduler too. On one node's evidence, two schedulers could take turns.
	r, isRunning := s.ensureRunner(record, func(previous rpc.NodeID) bool {
		return s.objects.Member.IsLive(previous) && !s.objects.Member.GetTransport().IsRefusing(previous)
	})
	if r == nil {
		// Success for an unclaimed record means that this very record was committed.
		if isRunning && record.Epoch > 0 {
			return &rpc.Empty{}, nil
		}
		return nil, rpc.Errorf(rpc.Conflict, "job %s already has a scheduler, or must be started by its gateway", record.Plan.Id)
	}
	select {
	case <-r.claimed:
	case <-r.ctx.Done():
	case <-ctx.Done():
	}
	if !wait.IsClosed(r.claimed) {
		return nil, rpc.Errorf(rpc.NotReady, "the claim of job %s has not committed", record.Plan.Id)
	}
	return &rpc.Empty{}, nil
}

func (s *Scheduler) handleStatus(ctx context.Context, _ rpc.NodeID, request *jobpb.StatusRequest) (*jobpb.Record, error) {
	s.mutex.Lock()
	r := s.runners[request.JobId]
	s.mutex.Unlock()
	errNotRunning := rpc.Errorf(rpc.NotReady, "job %s is not running on this scheduler", request.JobId)
	if r == nil {
		return nil, errNotRunning
	}
	waitUntil := func(signal <-chan struct{}, timeout time.Duration) {
		select {
		case <-signal:
		case <-time.After(timeout):
		case <-r.ctx.Done():
		case <-ctx.Done():
		}
	}
	waitUntil(r.ended, time.Duration(request.WaitMs)*time.Millisecond)
	waitUntil(r.listed, listingTimeout)
	isListed := wait.IsClosed(r.listed) && wait.IsClosed(r.claimed)
	progress, err := queryLoop(r, r.getProgress)
	if wait.IsClosed(r.ended) {
		return r.final, nil
	}
	if err != nil || !isListed {
		return nil, errNotRunning
	}
	progress.Waiting = cmp.Or(job.DescribeSiteOutage(s.objects.Member), progress.Waiting)
	record := proto.CloneOf(r.initial)
	record.Progress = progress
	return record, nil
}

// runScans scans the active jobs periodically, and whenever the set of live schedulers changes.
func (s *Scheduler) runScans() {
	if waitForClock(s.ctx) != nil {
		return
	}
	member := s.objects.Member
	ticker := time.NewTicker(scanInterval)
	defer ticker.Stop()
	var liveSchedulers []uint32
	for isDue := true; ; {
		changes := member.WatchChanges()
		var current []uint32
		for _, node := range member.GetMap().ListNodes(clusterpb.Role_ROLE_SCHEDULER) {
			if member.IsLive(rpc.NodeID(node.Id)) {
				current = append(current, node.Id)
			}
		}
		if isDue || !slices.Equal(current, liveSchedulers) {
			liveSchedulers = current
			s.openConnections()
			if err := s.scanJobs(); err != nil && s.ctx.Err() == nil {
				s.logger.Debug("scan of active jobs failed", "error", err)
			}
		}
		select {
		case <-changes:
			isDue = false
		case <-ticker.C:
			isDue = true
		case <-s.scanRequests.Ready:
			s.scanRequests.Drain(nil)
			isDue = true
		case <-s.ctx.Done():
			return
		}
	}
}

// openConnections keeps connections open, so that a job's first request to a node needs no handshake,
// and so that the end of another scheduler's process is known at once.
func (s *Scheduler) openConnections() {
	member := s.objects.Member
	for _, node := range member.GetMap().ListNodes(clusterpb.Role_ROLE_STORAGE) {
		if id := rpc.NodeID(node.Id); node.TaskMillicores > 0 && member.IsLive(id) {
			member.GetTransport().Connect(id, rpc.Control)
		}
	}
	for _, node := range member.GetMap().ListNodes(clusterpb.Role_ROLE_SCHEDULER) {
		if id := rpc.NodeID(node.Id); id != s.self && member.IsLive(id) {
			member.GetTransport().Connect(id, rpc.Control)
		}
	}
}

// scanJobs claims the running jobs that lack a scheduler, and cleans up the others. Rendezvous hashing divides both among the schedulers.
func (s *Scheduler) scanJobs() error {
	ctx, cancel := context.WithTimeout(s.ctx, scanTimeout)
	defer cancel()
	s.queue.beginScan()
	records, err := job.ListRecords(ctx, s.objects.Metadata, 0, true)
	if err != nil {
		return err
	}
	s.quotas.recordJobs(records)
	s.scanQueue(records)
	s.submissionAges.beginScan()
	var cleanups []*jobpb.Record
	isReferenced := map[string]bool{}
	for _, record := range records {
		isReferenced[record.Plan.SnapshotId] = true
		s.mutex.Lock()
		r := s.runners[record.Plan.Id]
		s.mutex.Unlock()
		isChosen := service.ChooseJobScheduler(s.objects.Member, record.Plan, "") == s.self
		switch {
		case r != nil:
			r.observeRecord(record)
		case record.State == jobpb.State_STATE_RUNNING:
			if isChosen || rpc.NodeID(record.Scheduler) == s.self {
				s.ensureRunner(record, s.objects.Member.IsLive)
			}
		case record.State == jobpb.State_STATE_QUEUED:
		case record.State == jobpb.State_STATE_SUBMITTING && s.submissionAges.recordSighting(record.Plan.Id, time.Now()) < service.AbandonTimeout:
		case isChosen:
			cleanups = append(cleanups, record)
		}
	}
	var group errgroup.Group
	group.SetLimit(maxCleanupCount)
	for _, record := range cleanups {
		group.Go(job.GuardPanic(func() error { return service.CleanUp(ctx, s.objects.Metadata, record, wallclock.Now()) }))
	}
	if time.Since(s.lastSnapshotScan) > snapshotScanInterval {
		s.lastSnapshotScan = time.Now()
		s.snapshotAges.beginScan()
		group.Go(func() error {
			return service.ReleaseAbandonedSnapshots(ctx, s.objects.Metadata, wallclock.Now(), func(snapshotID string) bool {
				return !isReferenced[snapshotID] && s.snapshotAges.recordSighting(snapshotID, time.Now()) >= service.AbandonTimeout &&
					s.isChosenFor(snapshotID)
			})
		})
	}
	group.Go(func() error {
		return service.EvictIntermediates(ctx, s.objects, func(userID uint64) bool {
			return s.isChosenFor(strconv.FormatUint(userID, 10))
		})
	})
	if s.isChosenFor("space") {
		group.Go(func() error { return service.ReclaimSpace(ctx, s.objects) })
	}
	if s.isChosenFor("reservations") {
		group.Go(func() error { return releaseAbandonedReservations(ctx, s.objects.Metadata) })
	}
	if time.Since(s.lastSweep) > sweepInterval {
		s.lastSweep = time.Now()
		group.Go(func() error {
			return service.SweepIntermediates(ctx, s.objects.Metadata, wallclock.Now(), s.isChosenFor)
		})
	}
	return group.Wait()
}
