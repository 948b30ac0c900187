package agent

import (
	"cmp"
	"context"
	"math"
	"slices"
	"time"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/internal/job/jobpb"
	"github.com/mobula-store/mobula/internal/job/sandbox"
	"github.com/mobula-store/mobula/internal/wait"
)

// A worker lives in an idle sandbox between its tasks, so a job has as many as it has run tasks at once. Admission
// bounds that number, since a start may take minutes and a worker may hold gigabytes. See journal/workers.md.

const (
	// maxFirstWorkerCount workers start before anything is known of them.
	maxFirstWorkerCount = 4
	// Workers of short tasks get this share of the launch slots: five for four cores. More of them only evict one
	// another from the processor's caches.
	shortTaskWorkerPercent = 62
	// A worker is no longer started after maxStartFailureCount failed starts in a row, or after minStartFailureCount
	// that have taken maxFailedStartDuration together.
	minStartFailureCount   = 3
	maxStartFailureCount   = 8
	maxFailedStartDuration = 30 * time.Second
)

// workerStage is what a node knows of the workers of one stage. The agent's mutex guards it.
type workerStage struct {
	// isFirstCommand is set if each task begins with a worker. hasBegun is set once a task has reached one.
	isFirstCommand, hasBegun bool
	// usedCount counts the admitted attempts that may use a worker, and peakCount is its maximum.
	usedCount, peakCount int
	// lastEnd is when one of those has last ended, or the first began.
	lastEnd time.Time
	// readyAt is when the first worker read its first task, and startDuration is that of the last start.
	readyAt       time.Time
	startDuration time.Duration
	// memoryBytes is the mean of the tasks' peaks, or zero before the first.
	memoryBytes uint64
	failures    map[sandboxKey]*startFailures
}

// startFailures are those since the last successful start.
type startFailures struct {
	count    int
	duration time.Duration
	last     api.TaskError
}

// newWorkerStages returns those stages that have a worker, by index.
func newWorkerStages(plan *jobpb.Plan) map[uint32]*workerStage {
	stages := map[uint32]*workerStage{}
	for index, stage := range plan.Stages {
		if len(stage.WorkerIndexes) > 0 {
			stages[uint32(index)] = &workerStage{
				isFirstCommand: stage.WorkerIndexes[0] == 0, failures: map[sandboxKey]*startFailures{},
			}
		}
	}
	return stages
}

// getWorkerStage returns nil unless the attempt's stage has a worker.
func (t *attempt) getWorkerStage() *workerStage {
	if t.task.IsInit {
		return nil
	}
	return t.job.workerStages[t.task.Stage]
}

func (t *attempt) needsWorker() bool {
	return t.getWorkerStage() != nil && t.batchResult == nil && t.task.Reused == nil && t.task.Failure == nil
}

// waitsForWorker reports whether the job's next task should wait for a running worker, and not start another.
func (a *allocator) waitsForWorker(j *jobState) bool {
	t := j.queue[0]
	if len(j.workerStages) == 0 || !t.needsWorker() {
		return false
	}
	w := t.getWorkerStage()
	if !w.isFirstCommand && !w.hasBegun {
		return false
	}
	limit := max(w.peakCount, w.countUsefulWorkers(j, a.launchLimit))
	memoryBytes := w.memoryBytes
	if memoryBytes == 0 {
		memoryBytes = getMemoryLimit(j.getCharge(a.capacity))
	}
	return w.usedCount >= min(limit, int(max(1, a.capacity.MemoryBytes/memoryBytes)))
}

// countUsefulWorkers grows once a start is expected to end before the job's work on this node does.
func (w *workerStage) countUsefulWorkers(j *jobState, launchLimit int) int {
	firstCount := min(maxFirstWorkerCount, max(1, launchLimit/2))
	if w.readyAt.IsZero() || w.usedCount == 0 {
		return firstCount
	}
	age := time.Since(w.readyAt)
	taskDuration := max(j.meanDuration, min(age, time.Since(w.lastEnd)))
	// The queue holds only a moment's work of short tasks. A job is expected to run as long again as it has.
	remaining := max(age, taskDuration*time.Duration(len(j.queue))/time.Duration(w.usedCount))
	switch {
	case remaining < w.startDuration:
		return firstCount
	case taskDuration < shortTaskDuration:
		return max(firstCount, (shortTaskWorkerPercent*launchLimit+99)/100)
	}
	return math.MaxInt
}

// acquireWorkerSlot counts an admitted attempt. The caller holds the mutex.
func (a *Agent) acquireWorkerSlot(t *attempt) {
	w, needsMemory := t.getWorkerStage(), t.charge.MemoryBytes > 0
	if t.hasWorkerSlot = t.needsWorker(); t.hasWorkerSlot {
		if w.usedCount++; w.usedCount == 1 {
			w.lastEnd = time.Now()
		}
		needsMemory = needsMemory || w.usedCount > w.peakCount
		w.peakCount = max(w.peakCount, w.usedCount)
	}
	if needsMemory {
		a.closeIdleWorkers(t.job)
	}
}

// releaseWorkerSlot ends what acquireWorkerSlot began. The caller holds the mutex.
func (t *attempt) releaseWorkerSlot() {
	if t.hasWorkerSlot {
		w := t.getWorkerStage()
		t.hasWorkerSlot, w.usedCount, w.lastEnd = false, w.usedCount-1, time.Now()
	}
}

// closeIdleWorkers frees the memory that the running tasks may need, and that idle workers of other jobs than j hold
// without a reservation. The caller holds the mutex.
func (a *Agent) closeIdleWorkers(j *jobState) {
	usedBytes := a.allocator.memoryLimitSum
	a.sandboxes.closeIdle(func(idle idleSandbox) bool {
		if idle.key.worker == nil || idle.job == j {
			return false
		}
		usedBytes += idle.key.worker.memoryBytes
		return usedBytes > a.allocator.capacity.MemoryBytes
	})
}

// findWorker returns the stage of the attempt's phase if that phase is a worker, and otherwise nil.
func (t *attempt) findWorker(phase uint32) *workerStage {
	stage := t.job.plan.Stages[t.task.Stage]
	if !slices.Contains(stage.WorkerIndexes, phase-stage.FirstPhase) {
		return nil
	}
	return t.getWorkerStage()
}

// runWorkerCommand is runCommand for a worker. It fails at once if that has repeatedly failed to start.
func (e *execution) runWorkerCommand(key sandboxKey, task sandbox.Task) (*api.TaskError, error) {
	a, w := e.agent, key.worker
	a.mutex.Lock()
	failure := w.failures[key].getFinalFailure()
	w.hasBegun = true
	a.mutex.Unlock()
	if failure != nil {
		return failure, nil
	}
	task.OnWorkerStart = func(duration time.Duration) {
		e.attempt.setupDuration += duration
		a.mutex.Lock()
		defer a.mutex.Unlock()
		if w.startDuration = duration; w.readyAt.IsZero() {
			w.readyAt = time.Now()
		}
		a.startAttempts()
	}
	start, attemptContext := time.Now(), e.ctx
	workerContext, cancel := a.newWorkerContext(attemptContext, e.attempt.job, w)
	e.ctx = workerContext
	failure, err := e.runCommand(key, task)
	cancel()
	if e.ctx, err = attemptContext, cmp.Or(attemptContext.Err(), err); err != nil {
		return nil, err
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if !task.Report.IsStartFailure {
		delete(w.failures, key)
		w.recordMemory(task.Report.PeakMemoryBytes)
		return failure, nil
	}
	if w.failures[key] == nil {
		w.failures[key] = &startFailures{}
	}
	failures := w.failures[key]
	failures.count, failures.duration, failures.last = failures.count+1, failures.duration+time.Since(start), *failure
	return failure, nil
}

// newWorkerContext ends with the job, or two starts' time after attemptContext. To end a task is to kill its worker,
// and a slow start is the very reason for which another node takes an attempt over.
func (a *Agent) newWorkerContext(
	attemptContext context.Context, j *jobState, w *workerStage,
) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(j.ctx)
	stop := context.AfterFunc(attemptContext, func() {
		defer cancel()
		for start, isDue := time.Now(), false; !isDue && wait.Sleep(ctx, launchSlotTimeout) == nil; {
			a.mutex.Lock()
			isDue = !w.readyAt.IsZero() && time.Since(start) > 2*w.startDuration
			a.mutex.Unlock()
		}
	})
	return ctx, func() { stop(); cancel() }
}

func (w *workerStage) recordMemory(peakBytes int64) {
	if w.memoryBytes == 0 {
		w.memoryBytes = uint64(peakBytes)
	}
	w.memoryBytes = (7*w.memoryBytes + uint64(peakBytes)) / 8
}

// getFinalFailure returns nil while another start is worth its time. f may be nil.
func (f *startFailures) getFinalFailure() *api.TaskError {
	if f == nil || f.count < minStartFailureCount {
		return nil
	}
	if f.count < maxStartFailureCount && f.duration < maxFailedStartDuration {
		return nil
	}
	failure := f.last
	failure.Message += "; it has failed to start repeatedly, so this task did not run"
	return &failure
}

// takeWorker returns nil unless a worker of the job is idle. No batch waits for a start.
func (p *sandboxPool) takeWorker(j *jobState, key sandboxKey) *sandbox.Sandbox {
	box := p.take(j, key)
	if box != nil && !box.HasWorker() {
		p.put(j, key, box)
		return nil
	}
	return box
}
