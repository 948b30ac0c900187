// Package agent runs tasks on a storage node, and returns their results to their schedulers.
//
// An attempt is queued, running, storing its output or held for a verification. It holds its share of the node only while it runs, so that
// the round trip of its store overlaps later tasks. One goroutine carries an attempt from admission to its outcome.
// Agent.mutex guards the allocator, every jobState and the state of every attempt, and is never held during I/O.
package agent

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"os"
	"sync"
	"time"

	"github.com/mobula-store/mobula/internal/blob"
	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
	"github.com/mobula-store/mobula/internal/job"
	_ "github.com/mobula-store/mobula/internal/job/command" // It registers the sandbox's driver.
	"github.com/mobula-store/mobula/internal/job/image"
	"github.com/mobula-store/mobula/internal/job/jobpb"
	"github.com/mobula-store/mobula/internal/job/sandbox"
	"github.com/mobula-store/mobula/internal/metadata"
	"github.com/mobula-store/mobula/internal/object"
	"github.com/mobula-store/mobula/internal/rpc"
	"github.com/mobula-store/mobula/internal/wait"
)

const (
	expiryInterval = 2 * time.Second
	// After silenceTimeout without a request, the agent reads from the job's record whether it has ended.
	silenceTimeout = 3 * time.Second
	// jobIdleTimeout drops a job without attempts. Schedulers close idle sessions much sooner.
	jobIdleTimeout = time.Minute
)

// Config configures an Agent.
type Config struct {
	Objects   *object.Service
	Store     *blob.Store
	Sandboxes *sandbox.Manager
	Logger    *slog.Logger
	// Resources are the node's task resources, as in its row of the cluster map.
	Resources Resources
	// NodesPerMachine is the number of storage nodes that offer the same cores. Zero means 1.
	NodesPerMachine int
	// Directory holds cached assets and remote inputs, and is emptied at start. It is on the
	// file system of Store and Sandboxes.
	Directory string
	// Simulator, if set, replaces Sandboxes.
	Simulator Simulator
}

// Agent runs the tasks that schedulers send to this node.
type Agent struct {
	config    Config
	self      rpc.Peer
	ctx       context.Context
	cancel    context.CancelFunc
	group     sync.WaitGroup
	sandboxes *sandboxPool
	assets    *assetCache
	// processID is random, and not zero.
	processID uint64
	// images is nil with a Simulator.
	images *image.Cache
	chunks chunkCache
	copies copyCache
	checks checkRegistry
	// runTask is produceResult, except in benchmarks of everything around it.
	runTask func(*attempt, io.Writer) (*jobpb.Result, error)

	mutex     sync.Mutex
	jobs      map[string]*jobState
	shells    map[string]*shellSession
	allocator allocator
	// fault says why the node takes no tasks, or is empty.
	fault        string
	storingCount int
	storingSize  int64
	// storeBatch is closed when the stores that wait for it start. It is nil if none waits.
	storeBatch   chan struct{}
	batchedCount int
	storeTimer   *time.Timer
	// hasHeartbeatTimer is set while a call of sendHeartbeats is scheduled.
	hasHeartbeatTimer bool
}

// New registers the agent's methods.
func New(config Config) (*Agent, error) {
	if config.Directory == "" {
		return nil, errors.New("agent directory is not set")
	}
	if err := errors.Join(os.RemoveAll(config.Directory), os.MkdirAll(config.Directory, 0o700)); err != nil {
		return nil, fmt.Errorf("reset agent directory: %w", err)
	}
	member := config.Objects.Member
	a := &Agent{
		config: config, self: member.GetTransport().Self(), jobs: map[string]*jobState{}, shells: map[string]*shellSession{},
		allocator: allocator{capacity: config.Resources, usedByUser: map[uint64]Resources{}, launchLimit: computeLaunchLimit(config.Resources.Millicores, config.NodesPerMachine)},
	}
	a.ctx, a.cancel = context.WithCancel(context.Background())
	a.runTask, a.processID = a.produceResult, rand.Uint64()|1 //nolint:gosec // It is no secret.
	a.storeTimer = time.AfterFunc(storeDelay, func() {
		a.mutex.Lock()
		defer a.mutex.Unlock()
		a.startStoreBatch()
	})
	a.sandboxes = &sandboxPool{maxIdleCount: minIdleSandboxCount + int(config.Resources.Millicores/250), group: &a.group}
	a.assets = &assetCache{maxIdleSize: int64(config.Resources.DiskBytes / 4), entries: map[string]*assetEntry{}, trees: map[string]*assetTree{}}
	if err := a.openImageCache(); err != nil {
		a.cancel()
		return nil, err
	}
	job.ExchangeMethod.HandleInline(member.GetTransport(), a.handleExchange)
	job.EndMethod.HandleInline(member.GetTransport(), a.handleEnd)
	job.RunPieceMethod.Handle(member.GetTransport(), a.handleRunPiece)
	job.FindHostChangeMethod.Handle(member.GetTransport(), a.handleFindHostChange)
	job.ReadLogsMethod.Handle(member.GetTransport(), a.handleReadLogs)
	a.registerShellMethods(member.GetTransport())
	a.assets.registerMethods(a.ctx, member.GetTransport(), &a.copies)
	member.AddStatusSource(a.FillStatus)
	a.checkHealth()
	a.group.Go(a.runExpiry)
	return a, nil
}

// Close ends all attempts without reporting them.
func (a *Agent) Close() {
	a.mutex.Lock()
	a.cancel()
	for _, j := range a.jobs {
		a.dropJob(j)
	}
	a.mutex.Unlock()
	a.group.Wait()
	a.copies.evict(time.Now())
}

// FillStatus sets the task counts of status.
func (a *Agent) FillStatus(status *clusterpb.NodeStatus) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	status.RunningTaskCount, status.QueuedTaskCount = 0, 0
	status.TasksStopped = a.config.Objects.Member.GetMap().GetNode(a.self.ID).RefusesTasks()
	for _, j := range a.jobs {
		status.TasksStopped = status.TasksStopped && j.runningCount+len(j.attempts)+len(j.outcomes)+len(j.retained) == 0
		status.RunningTaskCount += uint32(j.runningCount)
		status.QueuedTaskCount += uint32(len(j.queue))
	}
}

func (a *Agent) handleEnd(_ rpc.NodeID, request *jobpb.EndRequest, reply func(*rpc.Empty, error)) {
	a.mutex.Lock()
	if j := a.jobs[request.JobId]; j != nil {
		a.dropJob(j)
	}
	a.mutex.Unlock()
	reply(&rpc.Empty{}, nil)
}

// dropJob cancels the job's attempts and releases its sandboxes and assets. The caller holds the mutex.
func (a *Agent) dropJob(j *jobState) {
	if a.jobs[j.plan.Id] != j {
		return
	}
	delete(a.jobs, j.plan.Id)
	j.cancel()
	j.closeSession()
	j.dropDetachedAttempts()
	a.sandboxes.closeIdle(func(idle idleSandbox) bool { return idle.job == j })
	a.requestAdmission()
}

// startAttempts runs queued attempts while they fit. The caller holds the mutex.
func (a *Agent) startAttempts() {
	for t := a.admitAttempt(); t != nil; t = a.admitAttempt() {
		a.group.Go(func() { a.runAttempts(t) })
	}
}

// runAttempts also runs each attempt that the last one's end admits. A new goroutine would wake another thread, and grow its stack again.
func (a *Agent) runAttempts(t *attempt) {
	for t != nil {
		if a.runBatch(t); t.job.shell != nil {
			t = a.finishAttempt(t, a.runShell(t))
		} else {
			t = a.runAttempt(t)
		}
	}
}

// admitAttempt returns the next queued attempt if it fits, or nil. The caller holds the mutex.
func (a *Agent) admitAttempt() *attempt {
	if a.ctx.Err() != nil || a.storingCount >= maxStoringCount || a.storingSize >= maxStoringSize {
		return nil
	}
	j := a.allocator.chooseJob(a.jobs)
	for j != nil && a.startPreparation(j) {
		j = a.allocator.chooseJob(a.jobs)
	}
	if j == nil {
		return nil
	}
	t := j.queue[0]
	a.allocator.acquireForAttempt(t)
	j.queue[0], j.queue = nil, j.queue[1:]
	t.ctx, t.cancel = context.WithCancel(j.ctx)
	j.started = append(j.started, t.id)
	t.followers = a.takeFollowers(t)
	a.acquireLaunchSlot(t)
	a.acquireWorkerSlot(t)
	a.scheduleResponse(j)
	return t
}

// releaseSlot returns a running attempt's share of the node. The caller holds the mutex.
func (a *Agent) releaseSlot(t *attempt) {
	a.allocator.releaseForAttempt(t)
	t.releaseLaunchSlot()
	t.releaseWorkerSlot()
	if t.duration > 0 {
		t.job.recordDuration(t.duration)
	}
}

// releaseAttempt frees all that a running or storing attempt holds of the node. The caller holds the mutex.
func (a *Agent) releaseAttempt(t *attempt) {
	switch {
	case t.isReleased:
		return
	case t.isStoring:
		t.job.storingCount--
		a.storingCount--
		a.storingSize -= t.bufferedSize
	default:
		a.releaseSlot(t)
	}
	t.isReleased = true
	t.job.releasedCount++
}

// finishAttempt returns an attempt for the caller to run, or nil.
func (a *Agent) finishAttempt(t *attempt, outcome *jobpb.Outcome) (next *attempt) {
	t.cancel()
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.recordOutcome(t, outcome)
	next = a.admitAttempt()
	a.startAttempts()
	return next
}

// recordOutcome ends an admitted attempt. The caller holds the mutex.
func (a *Agent) recordOutcome(t *attempt, outcome *jobpb.Outcome) {
	j := t.job
	a.releaseAttempt(t)
	j.releasedCount--
	t.outcome, outcome.DurationUs = outcome, t.duration.Microseconds()
	switch isDetached := t.detachedKey != "" && j.detached[t.detachedKey] == t; {
	case j.attempts[t.id] == t:
		delete(j.attempts, t.id)
		j.reportOutcome(t)
		a.scheduleResponse(j)
	case !isDetached:
		t.output.close()
	case !outcome.IsRetained:
		delete(j.detached, t.detachedKey)
	}
}

// runExpiry releases what is idle, and the jobs whose end message was lost.
func (a *Agent) runExpiry() {
	for wait.Sleep(a.ctx, expiryInterval) == nil {
		a.checkHealth()
		now := time.Now()
		a.sandboxes.closeIdle(func(idle idleSandbox) bool { return now.Sub(idle.since) > sandboxIdleTimeout })
		a.assets.evict(now)
		a.copies.evict(now.Add(-copyIdleTimeout))
		a.expireShells(now)
		a.mutex.Lock()
		for _, j := range a.jobs {
			silence, hasAttempts := now.Sub(j.lastContact), len(j.attempts)+len(j.retained)+len(j.detached)+j.runningCount > 0
			switch {
			case j.shell != nil:
			case !hasAttempts && silence > jobIdleTimeout:
				a.dropJob(j)
			case hasAttempts && silence > silenceTimeout:
				a.group.Go(func() { a.dropJobIfEnded(j) })
			}
		}
		a.mutex.Unlock()
	}
}

func (a *Agent) dropJobIfEnded(j *jobState) {
	ctx, cancel := context.WithTimeout(j.ctx, expiryInterval)
	defer cancel()
	record, err := job.GetRecord(ctx, a.config.Objects.Metadata, j.plan.Id)
	if errors.Is(err, metadata.ErrNoSuchJob) || err == nil && (job.HasEnded(record) || record.CancelRequested) {
		a.mutex.Lock()
		a.dropJob(j)
		a.mutex.Unlock()
	}
}
