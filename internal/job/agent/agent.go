// Package agent runs tasks on a storage node and commits their results.
//
// An attempt is queued, running or committing. It holds its share of the node only while it runs, so that
// the round trips of its commit overlap later tasks. One goroutine carries an attempt from admission to its outcome.
// Agent.mutex guards the ledger, every jobState and the state of every attempt, and is never held during I/O.
package agent

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/mobula-store/mobula/internal/blob"
	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
	"github.com/mobula-store/mobula/internal/job"
	"github.com/mobula-store/mobula/internal/job/jobpb"
	"github.com/mobula-store/mobula/internal/job/sandbox"
	"github.com/mobula-store/mobula/internal/metadata"
	"github.com/mobula-store/mobula/internal/object"
	"github.com/mobula-store/mobula/internal/rpc"
	"github.com/mobula-store/mobula/internal/wait"
)

const (
	// A busy node groups commitBatchCount commits, or those of commitDelay, so that they share fsyncs, packets and log entries.
	// See journal/job-commit-batching.md.
	commitDelay      = 200 * time.Millisecond
	commitBatchCount = 96
	// A node's batches are also commitIntervalPerNode times the number of storage nodes apart. Each is a
	// request to every shard, so this bounds the requests of the whole cluster at any size. See journal/full-layout.md.
	commitIntervalPerNode = 750 * time.Microsecond
	expiryInterval        = 2 * time.Second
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

	mutex           sync.Mutex
	jobs            map[string]*jobState
	shells          map[string]*shellSession
	ledger          ledger
	committingCount int
	committingSize  int64
	// commitBatch is closed when the commits that wait for it start. It is nil if none waits.
	commitBatch   chan struct{}
	batchedCount  int
	lastBatchTime time.Time
	commitTimer   *time.Timer
}

// New registers the agent's methods.
func New(config Config) (*Agent, error) {
	if config.Directory == "" {
		return nil, errors.New("agent directory is not set")
	}
	if err := errors.Join(os.RemoveAll(config.Directory), os.MkdirAll(config.Directory, 0o755)); err != nil {
		return nil, fmt.Errorf("reset agent directory: %w", err)
	}
	member := config.Objects.Member
	a := &Agent{
		config: config, self: member.GetTransport().Self(), jobs: map[string]*jobState{}, shells: map[string]*shellSession{},
		ledger: ledger{capacity: config.Resources, usedByUser: map[uint64]Resources{}, launchLimit: computeLaunchLimit(config.Resources.Millicores, config.NodesPerMachine)},
	}
	a.ctx, a.cancel = context.WithCancel(context.Background())
	a.commitTimer = time.AfterFunc(commitDelay, func() {
		a.mutex.Lock()
		defer a.mutex.Unlock()
		a.startCommitBatch()
	})
	a.sandboxes = &sandboxPool{maxIdleCount: minIdleSandboxCount + int(config.Resources.Millicores/250), group: &a.group}
	a.assets = &assetCache{maxIdleSize: int64(config.Resources.DiskBytes / 4), entries: map[string]*assetEntry{}, trees: map[string]*assetTree{}}
	job.ExchangeMethod.HandleInline(member.GetTransport(), a.handleExchange)
	job.EndMethod.HandleInline(member.GetTransport(), a.handleEnd)
	a.registerShellMethods(member.GetTransport())
	a.assets.registerMethods(member.GetTransport())
	member.AddStatusSource(a.FillStatus)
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
}

// FillStatus sets the task counts of status.
func (a *Agent) FillStatus(status *clusterpb.NodeStatus) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	status.RunningTaskCount, status.QueuedTaskCount = 0, 0
	for _, j := range a.jobs {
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
	a.sandboxes.closeIdle(func(idle idleSandbox) bool { return idle.job == j })
	a.startAttempts()
}

// startAttempts admits queued attempts while they fit. The caller holds the mutex.
func (a *Agent) startAttempts() {
	for a.ctx.Err() == nil && a.committingCount < maxCommittingCount && a.committingSize < maxCommittingSize {
		j := a.ledger.chooseJob(a.jobs)
		if j == nil {
			return
		}
		t := j.queue[0]
		j.queue[0], j.queue = nil, j.queue[1:]
		t.charge, t.startedAt = a.ledger.acquire(j), time.Now()
		t.ctx, t.cancel = context.WithCancel(j.ctx)
		j.started = append(j.started, t.id)
		a.markYoung(t)
		a.scheduleResponse(j)
		run := a.runAttempt
		if j.shell != nil {
			run = a.runShell
		}
		a.group.Go(func() { a.finishAttempt(t, run(t)) })
	}
}

// releaseSlot moves a running attempt, which buffers bufferedSize bytes, to the committing state. It returns a
// channel that is closed when the commit is to start: at once, unless the job has queued tasks that end later anyway.
func (a *Agent) releaseSlot(t *attempt, bufferedSize int64) <-chan struct{} {
	duration := max(1, time.Since(t.startedAt)-t.setupDuration)
	a.mutex.Lock()
	defer a.mutex.Unlock()
	j := t.job
	t.isCommitting, t.duration, t.bufferedSize = true, duration, bufferedSize
	a.ledger.release(j, t.charge)
	t.markOld()
	j.recordDuration(duration)
	j.committingCount++
	a.committingCount++
	a.committingSize += bufferedSize
	storageNodes := a.config.Objects.Member.GetMap().ListNodes(clusterpb.Role_ROLE_STORAGE)
	holdTime := time.Duration(len(storageNodes))*commitIntervalPerNode - time.Since(a.lastBatchTime)
	if a.commitBatch == nil {
		a.commitBatch = make(chan struct{})
		a.commitTimer.Reset(max(commitDelay, holdTime))
	}
	batch := a.commitBatch
	a.batchedCount++
	if isDue := len(j.queue) == 0 || a.batchedCount >= commitBatchCount; isDue && holdTime <= 0 || a.committingSize >= maxCommittingSize/2 {
		a.startCommitBatch()
	} else if isDue {
		a.commitTimer.Reset(holdTime)
	}
	a.startAttempts()
	return batch
}

// startCommitBatch releases the attempts that wait to commit. The caller holds the mutex.
func (a *Agent) startCommitBatch() {
	if a.commitBatch != nil {
		close(a.commitBatch)
		a.commitBatch, a.batchedCount, a.lastBatchTime = nil, 0, time.Now()
		a.commitTimer.Stop()
	}
}

func (a *Agent) finishAttempt(t *attempt, outcome *jobpb.Outcome) {
	t.cancel()
	a.mutex.Lock()
	defer a.mutex.Unlock()
	j := t.job
	if t.isCommitting {
		j.committingCount--
		a.committingCount--
		a.committingSize -= t.bufferedSize
	} else {
		a.ledger.release(j, t.charge)
		t.markOld()
	}
	if j.attempts[t.id] == t {
		delete(j.attempts, t.id)
		outcome.Attempt, outcome.DurationUs = t.id, t.duration.Microseconds()
		j.outcomes = append(j.outcomes, outcome)
		a.scheduleResponse(j)
	} else if t.orphanKey != "" && j.orphans[t.orphanKey] == t {
		delete(j.orphans, t.orphanKey)
	}
	a.startAttempts()
}

// runExpiry releases what is idle, and the jobs whose end message was lost.
func (a *Agent) runExpiry() {
	for wait.Sleep(a.ctx, expiryInterval) == nil {
		now := time.Now()
		a.sandboxes.closeIdle(func(idle idleSandbox) bool { return now.Sub(idle.since) > sandboxIdleTimeout })
		a.assets.evict(now)
		a.expireShells(now)
		a.connectMetadataNodes()
		a.mutex.Lock()
		for _, j := range a.jobs {
			silence, hasAttempts := now.Sub(j.lastContact), len(j.attempts)+len(j.orphans) > 0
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

// connectMetadataNodes keeps connections open, so that a job does not begin with a handshake from every node to every replica.
func (a *Agent) connectMetadataNodes() {
	member := a.config.Objects.Member
	for _, node := range member.GetMap().ListNodes(clusterpb.Role_ROLE_METADATA) {
		if id := rpc.NodeID(node.Id); member.IsLive(id) && slices.Contains(member.GetDataSites(), node.Site) {
			member.GetTransport().Connect(id, rpc.Control)
		}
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
