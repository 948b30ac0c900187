package agent

import (
	"context"
	"time"

	"github.com/mobula-store/mobula/internal/job"
	jobplan "github.com/mobula-store/mobula/internal/job/plan"
	"github.com/mobula-store/mobula/internal/wait"
)

// A result leaves the node only after a verification of its job's shared files that began after the task had ended.
// One verification covers all the results that wait, and they hold no slot. See journal/node-health.md.

const (
	// While a job has running tasks, its verifications pause for verificationPauseFactor times the shorter of the last two.
	// A single one can be much longer: it has waited for a core, or has looked up all entries of an image.
	verificationPauseFactor = 20
	// maxHeldCount waiting results end that pause.
	maxHeldCount = 8192
)

// verification is one check of a job's shared files. err is set before done is closed.
type verification struct {
	done chan struct{}
	err  error
	// callbacks receive err.
	callbacks []func(error)
}

// verifier is the state of one job's verifications. The agent's mutex guards it.
type verifier struct {
	// next has not begun yet. It is nil if nothing waits for one.
	next      *verification
	heldCount int
	isRunning bool
	pauseEnd  time.Time
	// lastDuration is that of the latest verification.
	lastDuration time.Duration
	// endPause has a capacity of 1.
	endPause chan struct{}
}

// hasSharedFiles reports whether the job's tasks read files of the node that verifySharedFiles covers.
func (j *jobState) hasSharedFiles() bool {
	return len(j.plan.Assets) > 0 || j.plan.Init != "" || len(jobplan.ListImages(j.plan)) > 0
}

// holdResult frees the attempt's share of the node, and passes finish the result of a later verification. It returns an
// attempt for the caller to run, or nil: a goroutine that waited for each result made a job of short tasks a fifth slower.
func (a *Agent) holdResult(t *attempt, finish func(error)) (next *attempt) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.releaseAttempt(t)
	next = a.admitAttempt()
	a.startAttempts()
	joined := a.joinVerification(t.job, t.job.runningCount == 0)
	joined.callbacks = append(joined.callbacks, finish)
	return next
}

// awaitVerification fails unless the shared files are intact after the call began. Its caller keeps its slot, so it skips the pause.
func (a *Agent) awaitVerification(ctx context.Context, j *jobState) error {
	if !j.hasSharedFiles() {
		return nil
	}
	a.mutex.Lock()
	next := a.joinVerification(j, true)
	a.mutex.Unlock()
	return next.wait(ctx)
}

// joinVerification returns the job's next verification. The caller holds the mutex.
func (a *Agent) joinVerification(j *jobState, isUrgent bool) *verification {
	v := &j.verifier
	if v.next == nil {
		v.next = &verification{done: make(chan struct{})}
	}
	if !v.isRunning {
		v.isRunning, v.endPause = true, make(chan struct{}, 1)
		go a.runVerifications(j)
	}
	if v.heldCount++; isUrgent || v.heldCount >= maxHeldCount {
		wait.Notify(v.endPause)
	}
	return v.next
}

func (v *verification) wait(ctx context.Context) error {
	select {
	case <-v.done:
		return v.err
	case <-ctx.Done():
		return ctx.Err()
	}
}

// runVerifications returns when no result waits.
func (a *Agent) runVerifications(j *jobState) {
	v := &j.verifier
	for isRunning := true; isRunning; {
		select {
		case <-time.After(time.Until(v.pauseEnd)):
		case <-v.endPause:
		case <-j.ctx.Done():
		}
		a.mutex.Lock()
		current := v.next
		v.next, v.heldCount = nil, 0
		wait.ClearNotification(v.endPause)
		a.mutex.Unlock()

		start := time.Now()
		current.err = job.CatchPanic(func() error { return a.verifySharedFiles(j) })
		duration := time.Since(start)
		close(current.done)
		for _, callback := range current.callbacks {
			callback(current.err)
		}

		a.mutex.Lock()
		v.pauseEnd, v.lastDuration = time.Now().Add(verificationPauseFactor*min(duration, v.lastDuration)), duration
		isRunning = v.next != nil
		v.isRunning = isRunning
		a.mutex.Unlock()
	}
}
