package agent

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
	jobplan "github.com/mobula-store/mobula/internal/job/plan"
	"github.com/mobula-store/mobula/internal/job/sandbox"
)

const (
	sandboxIdleTimeout  = 30 * time.Second
	minIdleSandboxCount = 16
	// Jobs with equal claims take turns task by task, so more of them than the pool holds would build a sandbox for each task. Instead
	// a job that has built one keeps its precedence for turnFactor times as long as that took. See journal/sandbox-pool.md.
	turnFactor      = 10
	maxTurnDuration = 10 * time.Second
)

// sandboxKey is what can differ between the sandboxes of one job.
type sandboxKey struct {
	limits sandbox.Limits
	// image is one of the plan's. It has no digest for the host.
	image *clusterpb.Image
	// worker is nil, and workerPhase zero, unless the sandbox runs the worker of that phase.
	worker      *workerStage
	workerPhase uint32
}

// getSandboxKey describes the sandbox for one of the attempt's phases, or for jobplan.InitPhase.
func (t *attempt) getSandboxKey(phase uint32) sandboxKey {
	limits := jobplan.GetPhaseLimits(t.job.plan, phase, t.task.RaisedMemoryBytes)
	key := sandboxKey{image: jobplan.GetPhaseImage(t.job.plan, phase), limits: sandbox.Limits{
		CPU:         float64(cmp.Or(limits.GetMillicores(), jobplan.DefaultMillicores)) / 1000,
		MemoryBytes: int64(jobplan.GetMemoryLimit(limits)),
		DiskBytes:   int64(cmp.Or(limits.GetDiskBytes(), jobplan.DefaultDiskBytes)),
		Timeout:     cmp.Or(time.Duration(limits.GetTimeoutMs())*time.Millisecond, jobplan.DefaultTimeout),
	}}
	if key.worker = t.findWorker(phase); key.worker != nil {
		key.workerPhase = phase
	}
	return key
}

type idleSandbox struct {
	job     *jobState
	key     sandboxKey
	sandbox *sandbox.Sandbox
	since   time.Time
}

// sandboxPool holds warm sandboxes, least recently used first. A sandbox serves one job only.
type sandboxPool struct {
	maxIdleCount int
	// group tracks the closing of sandboxes, which no caller waits for.
	group *sync.WaitGroup

	mutex sync.Mutex
	idle  []idleSandbox
}

// take returns nil if the job has no idle sandbox with this key.
func (p *sandboxPool) take(j *jobState, key sandboxKey) *sandbox.Sandbox {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for index, idle := range slices.Backward(p.idle) {
		if idle.job == j && idle.key == key {
			p.idle = slices.Delete(p.idle, index, index+1)
			return idle.sandbox
		}
	}
	return nil
}

func (p *sandboxPool) put(j *jobState, key sandboxKey, used *sandbox.Sandbox) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	// A job is cancelled before its idle sandboxes are closed, so this check under the mutex leaves none behind.
	if j.ctx.Err() != nil {
		p.group.Go(used.Close)
		return
	}
	if p.idle = append(p.idle, idleSandbox{j, key, used, time.Now()}); len(p.idle) > p.maxIdleCount {
		p.group.Go(p.idle[0].sandbox.Close)
		p.idle = slices.Delete(p.idle, 0, 1)
	}
}

func (p *sandboxPool) closeIdle(isSelected func(idleSandbox) bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.idle = slices.DeleteFunc(p.idle, func(idle idleSandbox) bool {
		if !isSelected(idle) {
			return false
		}
		p.group.Go(idle.sandbox.Close)
		return true
	})
}

// acquireSandbox returns a warm sandbox of the job, or a new one.
func (a *Agent) acquireSandbox(ctx context.Context, j *jobState, key sandboxKey) (*sandbox.Sandbox, error) {
	if warm := a.sandboxes.take(j, key); warm != nil {
		return warm, nil
	}
	spec, err := a.newSandboxSpec(j, key)
	if j.shell != nil {
		spec.Init = j.plan.Init // Its one sandbox runs the command itself.
	} else if err == nil && j.plan.Init != "" {
		spec.InitDirectory, err = a.getInitDirectory(j)
	}
	if err != nil {
		return nil, err
	}
	spec.JobFiles = a.getJobFiles(j)
	defer a.endSetup(j, a.beginSetup(j))
	return a.createSandbox(ctx, j, spec)
}

// newSandboxSpec fetches the job's image and assets. It leaves out the init command and its files.
func (a *Agent) newSandboxSpec(j *jobState, key sandboxKey) (sandbox.Spec, error) {
	root, err := a.getRoot(j, key.image)
	if err != nil {
		return sandbox.Spec{}, err
	}
	assets, err := a.getAssets(j)
	return sandbox.Spec{
		JobID: j.plan.Id, Root: root, Assets: assets, Environment: j.plan.Environment, HasTerminal: j.shell != nil,
		AllowsDamagedInputs: j.plan.AllowDamagedInputs, Limits: key.limits, IsWorker: key.worker != nil,
	}, err
}

func (a *Agent) beginSetup(j *jobState) (start time.Time) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	j.setupCount++
	return time.Now()
}

// endSetup starts the job's turn.
func (a *Agent) endSetup(j *jobState, setupStart time.Time) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	j.setupCount--
	j.soleAttemptStart = time.Now()
	j.turnEnd = time.Now().Add(min(turnFactor*time.Since(setupStart), maxTurnDuration))
}
