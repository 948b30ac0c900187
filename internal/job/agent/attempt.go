package agent

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/internal/blob"
	"github.com/mobula-store/mobula/internal/job"
	"github.com/mobula-store/mobula/internal/job/jobpb"
	"github.com/mobula-store/mobula/internal/metadata"
	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
	"github.com/mobula-store/mobula/internal/object"
	"github.com/mobula-store/mobula/internal/rpc"
	"github.com/mobula-store/mobula/internal/wait"
)

const (
	commitRetryInterval = 200 * time.Millisecond
	// commitTimeout ends an attempt that cannot commit for a reason that may be particular to this node.
	commitTimeout = 30 * time.Second
)

// replacementError asks the scheduler to place a changed task.
type replacementError struct{ task *jobpb.Task }

func (replacementError) Error() string { return "the task must be placed again" }

// runAttempt runs an admitted attempt and commits its result.
func (a *Agent) runAttempt(t *attempt) *jobpb.Outcome {
	row, err := a.produceRow(t)
	if err == nil {
		var outcome *jobpb.Outcome
		if outcome, err = job.NewCommittedOutcome(row); err == nil {
			return outcome
		}
	}
	if replacement, ok := errors.AsType[replacementError](err); ok {
		return &jobpb.Outcome{Kind: jobpb.OutcomeKind_OUTCOME_KIND_REPLACED, Replacement: replacement.task}
	}
	outcome := &jobpb.Outcome{Kind: jobpb.OutcomeKind_OUTCOME_KIND_DISCARDED, Message: fmt.Sprintf("node %s: %v", a.self.Name, err)}
	switch {
	case t.ctx.Err() != nil:
		return outcome
	case errors.Is(err, metadata.ErrJobClosed):
		a.mutex.Lock()
		a.dropJob(t.job)
		a.mutex.Unlock()
		return outcome
	case errors.Is(err, errUnreadable):
		outcome.Kind = jobpb.OutcomeKind_OUTCOME_KIND_UNREADABLE
	// An output or a temporary file may exceed every node's space, so these attempts are bounded.
	case rpc.IsTransient(err) && rpc.GetCode(err) != rpc.NoSpace:
		outcome.Kind = jobpb.OutcomeKind_OUTCOME_KIND_DEFERRED
		return outcome
	}
	a.config.Logger.Warn("task attempt discarded", "job", t.job.plan.Id, "input", t.task.Input.GetKey(), "error", err)
	return outcome
}

// produceRow returns the task's committed row, which may be another attempt's.
func (a *Agent) produceRow(t *attempt) (*metadatapb.TaskResult, error) {
	plan, task := t.job.plan, &t.task
	if err := a.checkInputLocation(t); err != nil {
		return nil, err
	}
	var writer *object.Writer
	output := io.Discard
	if !job.IsPassThrough(plan, task.Stage) {
		bucket, key := job.GetOutputLocation(plan, task)
		writer = a.config.Objects.NewWriter(t.ctx, bucket, key, object.WriteOptions{SizeHint: -1, LocalCopy: true})
		defer writer.Close()
		output = writer
	}
	result, err := a.produceLimitedResult(t, output)
	if err != nil {
		return nil, err
	}
	if result.Failure != nil || writer == nil {
		<-a.releaseSlot(t, 0)
		return a.commitResult(t, result, nil)
	}
	<-a.releaseSlot(t, min(writer.Finish().Size, blob.MaxSmallSize))
	row, err := a.commitResult(t, result, writer)
	if job.IsBucketDeleted(err) {
		failure := job.NewFailure(api.AccessDenied, "output bucket %s has been deleted", plan.OutputBucket.Name)
		return a.commitResult(t, &jobpb.Result{NodeName: result.NodeName, Failure: failure}, nil)
	}
	return row, err
}

// checkInputLocation returns a task that was placed away from its input to the scheduler if repair has moved the copies.
func (a *Agent) checkInputLocation(t *attempt) error {
	input := t.task.Input
	if !t.isRemote || t.isOverflow || t.task.Reused != nil || input.GetObject().GetBlob().GetSize() == 0 {
		return nil
	}
	current, err := job.NewPinnedExtent(t.job.plan, input).Source.LocateBlob(t.ctx, a.config.Objects)
	if err != nil || job.HaveSameCopies(current, input.Object.Blob) {
		return err
	}
	replacement := proto.CloneOf(&t.task)
	replacement.Input.Object.Blob = current
	return replacementError{replacement}
}

// produceResult writes the task's output, and returns the body of its row.
func (a *Agent) produceResult(t *attempt, output io.Writer) (*jobpb.Result, error) {
	if reused := t.task.Reused; reused != nil {
		if err := a.copyReusedOutput(t.ctx, reused, output); err != nil {
			replacement := proto.CloneOf(&t.task)
			replacement.Reused = nil
			return nil, replacementError{replacement}
		}
		return proto.CloneOf(reused.Result), nil
	}
	result, err := (&execution{agent: a, attempt: t, plan: t.job.plan, ctx: t.ctx}).produceOutput(output)
	if errors.Is(err, job.ErrUnavailable) {
		return &jobpb.Result{NodeName: a.self.Name, Failure: job.NewFailure(api.InputUnavailable, "%v", err)}, nil
	}
	source := t.task.Input.GetObject().GetBlob()
	isMap := len(t.job.plan.Stages[0].Commands) > 0
	result.RemoteInput = isMap && source.GetSize() > 0 && a.findLocalCopy(source) == nil
	return result, err
}

func (a *Agent) copyReusedOutput(ctx context.Context, reused *jobpb.ReusedOutput, output io.Writer) error {
	size := reused.Blob.GetSize()
	if size == 0 {
		return nil
	}
	reader, err := a.config.Objects.Blobs.OpenReader(ctx, reused.Blob, 0, size)
	if err != nil {
		return err
	}
	defer reader.Close()
	_, err = io.CopyN(output, reader, size)
	return err
}

// commitResult commits the task's row, with the bytes of writer unless it is nil. It outlasts the outage of a
// site, so that finished work is not repeated. Giving up is always safe, because attempts compete for one row.
func (a *Agent) commitResult(t *attempt, result *jobpb.Result, writer *object.Writer) (*metadatapb.TaskResult, error) {
	row, err := job.NewRow(t.job.plan, &t.task, result)
	if err != nil {
		return nil, err
	}
	for lastOutage := time.Now(); ; {
		committed, err := a.commitOnce(t, row, writer)
		if !rpc.IsTransient(err) || writer != nil && !writer.CanRetryCommit() || t.ctx.Err() != nil {
			return committed, err
		}
		if code := rpc.GetCode(err); code == rpc.SiteUnreachable || code == rpc.NoMajority {
			lastOutage = time.Now()
		}
		a.mutex.Lock()
		t.job.waiting, t.job.waitingSince = fmt.Sprintf("node %s cannot commit an output: %v", a.self.Name, err), time.Now()
		a.mutex.Unlock()
		if time.Since(lastOutage) > commitTimeout || wait.Sleep(t.ctx, commitRetryInterval) != nil {
			return nil, err
		}
	}
}

func (a *Agent) commitOnce(t *attempt, row *metadatapb.TaskResult, writer *object.Writer) (*metadatapb.TaskResult, error) {
	if writer == nil {
		return job.CommitRow(t.ctx, a.config.Objects.Metadata, row)
	}
	_, winner, err := writer.CommitResult(newOutputAttributes(t.job.plan, &t.task), row)
	if errors.Is(err, metadata.ErrResultExists) {
		return winner, nil
	}
	return row, err
}

// newOutputAttributes returns the provenance of a final output, or nil for an intermediate one.
func newOutputAttributes(plan *jobpb.Plan, task *jobpb.Task) *metadatapb.Attributes {
	if !job.IsFinalStage(plan, task.Stage) {
		return nil
	}
	stage := plan.Stages[task.Stage]
	provenance := &metadatapb.Provenance{JobId: plan.Id, Phase: stage.FirstPhase + uint32(len(stage.Commands)) - 1}
	provenance.SubmitterId, provenance.Commands = plan.OwnerId, job.ListProvenanceCommands(plan)
	if input := task.Input; input != nil {
		provenance.InputUrl, provenance.InputVersion = job.FormatURL(plan, input.BucketId, input.Key), input.Object.FormatVersion()
	}
	return &metadatapb.Attributes{Provenance: provenance}
}
