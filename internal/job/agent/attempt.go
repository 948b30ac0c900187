package agent

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"syscall"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/mobula-store/mobula/internal/job"
	"github.com/mobula-store/mobula/internal/job/jobpb"
	jobplan "github.com/mobula-store/mobula/internal/job/plan"
	jobresult "github.com/mobula-store/mobula/internal/job/result"
	"github.com/mobula-store/mobula/internal/job/shuffle"
	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
	"github.com/mobula-store/mobula/internal/rpc"
)

// retentionThreshold is the duration from which a result is worth keeping until it is committed, in case its scheduler fails.
const retentionThreshold = time.Second

// replacementError asks the scheduler to place a changed task.
type replacementError struct{ task *jobpb.Task }

func (replacementError) Error() string { return "the task must be placed again" }

// runAttempt runs an admitted attempt and stores its output. It returns an attempt for the caller to run, or nil.
func (a *Agent) runAttempt(t *attempt) (next *attempt) {
	t.output = taskOutput{objects: a.config.Objects, attempt: t}
	outcome, err := a.produceOutcome(t)
	if err != nil || outcome.IsReused || !t.job.hasSharedFiles() {
		return a.finishAttempt(t, a.concludeAttempt(t, outcome, err))
	}
	a.group.Add(1)
	return a.holdResult(t, func(err error) {
		defer a.group.Done()
		if next := a.finishAttempt(t, a.concludeAttempt(t, outcome, cmp.Or(err, t.ctx.Err()))); next != nil {
			a.group.Go(func() { a.runAttempts(next) })
		}
	})
}

// concludeAttempt returns outcome, or the one that reports err, and releases what that does not need.
func (a *Agent) concludeAttempt(t *attempt, outcome *jobpb.Outcome, err error) *jobpb.Outcome {
	if err != nil || !outcome.HasFiles {
		a.discardStagedFiles(t)
	}
	if err == nil {
		outcome.IsRetained = t.output.hasTickets() || t.duration >= retentionThreshold
		return outcome
	}
	t.output.close()
	if replacement, ok := errors.AsType[replacementError](err); ok {
		return &jobpb.Outcome{Kind: jobpb.OutcomeKind_OUTCOME_KIND_REPLACED, Replacement: replacement.task}
	}
	outcome = &jobpb.Outcome{Kind: jobpb.OutcomeKind_OUTCOME_KIND_DISCARDED, Message: fmt.Sprintf("node %s: %v", a.self.Name, err)}
	switch {
	case t.ctx.Err() != nil:
		return outcome
	case errors.Is(err, errUnreadable):
		outcome.Kind = jobpb.OutcomeKind_OUTCOME_KIND_UNREADABLE
	// An output or a temporary file may exceed every node's space, so these attempts are bounded.
	case rpc.IsTransient(err) && rpc.GetCode(err) != rpc.NoSpace:
		outcome.Kind = jobpb.OutcomeKind_OUTCOME_KIND_DEFERRED
		return outcome
	}
	a.checkHealth()
	outcome.IsOutOfSpace = rpc.GetCode(err) == rpc.NoSpace || errors.Is(err, syscall.ENOSPC)
	a.config.Logger.Warn("task attempt discarded", "job", t.job.plan.Id, "input", t.task.Input.GetKey(), "error", err)
	return outcome
}

// produceOutcome returns an outcome with the attempt's result.
func (a *Agent) produceOutcome(t *attempt) (outcome *jobpb.Outcome, err error) {
	err = job.CatchPanic(func() (err error) {
		outcome, err = a.computeOutcome(t)
		return err
	})
	return outcome, err
}

func (a *Agent) computeOutcome(t *attempt) (*jobpb.Outcome, error) {
	if t.task.IsInit {
		return a.produceInitOutcome(t)
	}
	if err := a.checkInputLocation(t); err != nil {
		return nil, err
	}
	result, err := a.runTask(t, &t.output)
	if err = cmp.Or(err, t.raiseMemory(result.GetFailure())); err != nil {
		return nil, err
	}
	t.markFinished()
	if !result.IsReused {
		if result.DurationUs = t.duration.Microseconds(); t.task.Stage == 0 && result.Failure == nil {
			result.HostUnixMs = t.job.hostUnixMs
		}
	}
	if err := a.storeFailureLog(t, result.Failure); err != nil {
		return nil, err
	}
	var output metadatapb.NewResult
	if result.Failure != nil || jobplan.IsPassThrough(t.job.plan, t.task.Stage) {
		t.output.close()
	} else if err := a.storeOutput(t, &output); err != nil {
		return nil, err
	}
	outcome, err := jobresult.NewOutcome(t.job.plan, &t.task, result, &output)
	if err == nil && !t.output.files.IsEmpty() {
		outcome.UnlinkedFiles, err = a.encodeFiles(t)
	}
	return outcome, err
}

// markFinished records the attempt's duration, once its commands have ended.
func (t *attempt) markFinished() {
	if t.duration == 0 {
		t.duration = max(1, time.Since(t.startedAt)-t.setupDuration)
	}
}

// checkInputLocation returns a task that was placed away from its input to the scheduler if repair has moved the copies.
func (a *Agent) checkInputLocation(t *attempt) error {
	input := t.task.Input
	if !t.isRemote || t.isOverflow || t.task.Reused != nil || len(input.GetObject().GetBlob().GetCopies()) == 0 {
		return nil
	}
	current, err := shuffle.NewPinnedExtent(t.job.plan, input).Source.LocateBlob(t.ctx, a.config.Objects)
	if err != nil || shuffle.HaveSameCopies(current, input.Object.Blob) {
		return err
	}
	replacement := proto.CloneOf(&t.task)
	replacement.Input.Object.Blob = current
	return replacementError{replacement}
}

// produceResult writes the task's output, and returns the body of its row.
func (a *Agent) produceResult(t *attempt, output io.Writer) (*jobpb.Result, error) {
	limiter := t.limitOutput(output)
	if t.task.Reused != nil {
		result, err := a.reuseResult(t, limiter)
		observed := jobresult.Observation{Fault: err}
		limiter.finish(&observed)
		if failure, err := jobresult.Decide(&observed); failure != nil || err != nil {
			return &jobpb.Result{NodeName: a.self.Name, Failure: failure}, err
		}
		return result, nil
	}
	result, err := (&execution{agent: a, attempt: t, plan: t.job.plan, ctx: t.ctx, limiter: limiter}).produceOutput(limiter)
	source := t.task.Input.GetObject().GetBlob()
	isMap := len(t.job.plan.Stages[0].Commands) > 0
	result.RemoteInput = isMap && source.GetSize() > 0 && !source.IsInline() && a.findLocalCopy(source) == nil
	return result, err
}
