// Package job defines jobs, submits them and reads their results. Its subpackages schedule and run the tasks.
//
// A job's durable state is its record (a compare-and-swap register), its snapshot and one result row for each
// task. Assignments live in memory only. The invariants:
//
//   - A snapshot that no record names is released only after a record has made that permanent.
//   - No task is dispatched before the record has committed the plan, so all rows refer to one snapshot.
//   - A task's row lives in the shard of its output key and commits once, together with its output.
//   - A stage starts when every task of the previous stage has a row, and reads committed outputs only.
//   - A job ends after it has been closed in every shard and its rows have been counted against its tasks.
package job

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"io"
	"log/slog"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/internal/cluster"
	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
	"github.com/mobula-store/mobula/internal/job/jobpb"
	"github.com/mobula-store/mobula/internal/metadata"
	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
	"github.com/mobula-store/mobula/internal/object"
	"github.com/mobula-store/mobula/internal/rpc"
	"github.com/mobula-store/mobula/internal/wait"
)

const (
	// requestTimeout bounds a request's wait for the cluster.
	requestTimeout = 9 * time.Second
	// schedulerRetryInterval separates attempts to reach a job's scheduler.
	schedulerRetryInterval = 200 * time.Millisecond
	// schedulerResponseTimeout is how long a scheduler may take to answer, beyond the requested wait.
	schedulerResponseTimeout = 4 * time.Second
	// maxConcurrentStatusCount bounds the calls to schedulers of one listing.
	maxConcurrentStatusCount = 64
)

var stateNames = map[jobpb.State]api.JobState{
	jobpb.State_STATE_RUNNING:   api.JobRunning,
	jobpb.State_STATE_SUCCEEDED: api.JobSucceeded,
	jobpb.State_STATE_FAILED:    api.JobFailed,
	jobpb.State_STATE_CANCELLED: api.JobCancelled,
}

// Service is the gateways' interface to jobs. It enforces the user's rights. Errors carry
// an rpc code: Invalid, Denied, Absent, Conflict, or a transient one within 10 s.
type Service struct {
	objects *object.Service
	logger  *slog.Logger
}

// NewService returns a Service. It keeps no state.
func NewService(objects *object.Service, logger *slog.Logger) *Service {
	return &Service{objects: objects, logger: logger}
}

func isVisible(record *jobpb.Record, user *clusterpb.User) bool {
	return record.State >= jobpb.State_STATE_RUNNING && !record.Removed && (user.Administrator || record.Plan.OwnerId == user.Id)
}

// getVisibleRecord reports another user's job as absent.
func (s *Service) getVisibleRecord(ctx context.Context, user *clusterpb.User, id string) (*jobpb.Record, error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	record, err := GetRecord(ctx, s.objects.Metadata, id)
	if errors.Is(err, metadata.ErrNoSuchJob) || err == nil && !isVisible(record, user) {
		return nil, rpc.Errorf(rpc.Absent, "job %.100q does not exist", id)
	}
	return record, err
}

// GetStatus returns as soon as the job has ended, or after waitMilliseconds.
func (s *Service) GetStatus(ctx context.Context, user *clusterpb.User, id string, waitMilliseconds int) (*api.JobStatus, error) {
	deadline := time.Now().Add(time.Duration(waitMilliseconds) * time.Millisecond)
	for {
		record, err := s.getVisibleRecord(ctx, user, id)
		if err != nil {
			return nil, err
		}
		if HasEnded(record) {
			return s.formatStatus(record), nil
		}
		current, err := s.queryScheduler(ctx, record, max(0, time.Until(deadline)))
		if err == nil {
			return s.formatStatus(current), nil
		}
		go s.notifyScheduler(context.WithoutCancel(ctx), record) //nolint:errcheck // The schedulers' periodic scan finds the job otherwise.
		if !time.Now().Before(deadline) {
			return s.countProgress(ctx, user, id)
		}
		if err := wait.Sleep(ctx, schedulerRetryInterval); err != nil {
			return nil, err
		}
	}
}

func (s *Service) queryScheduler(ctx context.Context, record *jobpb.Record, holdTime time.Duration) (*jobpb.Record, error) {
	scheduler := rpc.NodeID(record.Scheduler)
	if scheduler == 0 || !s.objects.Member.IsLive(scheduler) {
		return nil, rpc.Errorf(rpc.Unreachable, "job %s has no live scheduler", record.Plan.Id)
	}
	ctx, cancel := context.WithTimeout(ctx, holdTime+schedulerResponseTimeout)
	defer cancel()
	return StatusMethod.Call(ctx, s.objects.Member.GetTransport(), scheduler, &jobpb.StatusRequest{JobId: record.Plan.Id, WaitMs: holdTime.Milliseconds()})
}

// countProgress derives from the shards the status of a job whose scheduler does not answer.
func (s *Service) countProgress(ctx context.Context, user *clusterpb.User, id string) (*api.JobStatus, error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout-schedulerResponseTimeout)
	defer cancel()
	record, err := s.getVisibleRecord(ctx, user, id)
	if err != nil {
		return nil, err
	}
	if HasEnded(record) {
		return s.formatStatus(record), nil
	}
	counts, err := s.objects.Metadata.CountResults(ctx, id)
	if err != nil {
		return nil, err
	}
	status := s.formatStatus(record)
	status.SucceededCount, status.FailedCount = counts[0].Succeeded, counts[0].Failed
	status.Waiting = cmp.Or(DescribeSiteOutage(s.objects.Member), "a scheduler is taking over the job")
	if status.InputCount == 0 {
		inputs, err := s.describeInputs(ctx, record.Plan)
		if err != nil {
			// The job may have ended and released its snapshot.
			return nil, rpc.Errorf(rpc.NotReady, "count the inputs of job %s: %w", id, err)
		}
		status.InputCount = inputs.InputCount
	}
	return status, nil
}

func (s *Service) formatStatus(record *jobpb.Record) *api.JobStatus {
	plan, progress := record.Plan, record.Progress
	status := &api.JobStatus{
		ID:               plan.Id,
		State:            stateNames[record.State],
		InputCount:       progress.GetInputCount(),
		SucceededCount:   progress.GetSucceededCount(),
		FailedCount:      progress.GetFailedCount(),
		RunningCount:     progress.GetRunningCount(),
		RetryCount:       progress.GetRetryCount(),
		RemoteInputCount: progress.GetRemoteInputCount(),
		Waiting:          progress.GetWaiting(),
		Error:            record.Error,
		RetryOf:          record.RetryOfId,
		Owner:            record.OwnerName,
		Phases:           listPhases(plan.Stages),
		CurrentPhase:     int(plan.Stages[progress.GetStage()].FirstPhase),
		Output:           location{plan.OutputBucket.Name, getOutputRoot(plan)}.String(),
		Scheduler:        s.objects.Member.GetMap().GetNode(rpc.NodeID(record.Scheduler)).GetName(),
		SubmittedAt:      time.UnixMilli(record.SubmittedUnixMs).UTC(),
	}
	if HasEnded(record) {
		status.EndedAt = time.UnixMilli(record.EndedUnixMs).UTC()
	}
	return status
}

// ListJobs returns the user's jobs, or all jobs for an administrator, oldest first.
func (s *Service) ListJobs(ctx context.Context, user *clusterpb.User) ([]*api.JobStatus, error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	ownerID := user.Id
	if user.Administrator {
		ownerID = 0
	}
	records, err := ListRecords(ctx, s.objects.Metadata, ownerID, false)
	if err != nil {
		return nil, err
	}
	records = slices.DeleteFunc(records, func(record *jobpb.Record) bool { return !isVisible(record, user) })
	slices.SortFunc(records, func(first, second *jobpb.Record) int {
		return cmp.Or(cmp.Compare(first.SubmittedUnixMs, second.SubmittedUnixMs), cmp.Compare(first.Plan.Id, second.Plan.Id))
	})
	statuses := make([]*api.JobStatus, len(records))
	var group errgroup.Group
	group.SetLimit(maxConcurrentStatusCount)
	for index, record := range records {
		statuses[index] = s.formatStatus(record)
		if !HasEnded(record) {
			group.Go(func() error {
				if current, err := s.queryScheduler(ctx, record, 0); err == nil {
					statuses[index] = s.formatStatus(current)
				} else {
					statuses[index].Waiting = "the job's scheduler does not answer, and the counts are its last checkpoint"
				}
				return nil
			})
		}
	}
	return statuses, group.Wait()
}

// ScanResults visits the inputs' results in input order and then the reduce tasks'. For
// a running job it visits the results that have been committed.
func (s *Service) ScanResults(ctx context.Context, user *clusterpb.User, id string, failedOnly bool, visit func(*api.TaskResult) error) error {
	record, err := s.getVisibleRecord(ctx, user, id)
	if err != nil {
		return err
	}
	for stage := range uint32(len(record.Plan.Stages)) {
		var rowCount int64
		err := scanRows(ctx, s.objects.Metadata, id, stage, false, func(rows []*metadatapb.TaskResult) error {
			rowCount += int64(len(rows))
			for _, row := range rows {
				if failedOnly && !row.Failed {
					continue
				}
				result, err := formatResult(record.Plan, row)
				if err == nil {
					err = visit(result)
				}
				if err != nil {
					return err
				}
			}
			return nil
		})
		if err != nil {
			return err
		}
		if expected := CountTasks(record, stage); HasEnded(record) && rowCount != expected {
			return rpc.Errorf(rpc.Conflict, "stage %d of job %s has %d results, expected %d; the job may have been removed", stage, id, rowCount, expected)
		}
	}
	return nil
}

// CountTasks returns the number of tasks in a stage of a job whose inputs have been listed.
func CountTasks(record *jobpb.Record, stage uint32) int64 {
	if stage == 0 {
		return record.Progress.GetInputCount()
	}
	return int64(record.Plan.Stages[stage].ReducerCount)
}

func formatFailure(failure *jobpb.Failure) *api.TaskError {
	if failure == nil {
		return nil
	}
	return &api.TaskError{Code: api.TaskErrorCode(failure.Code), ExitCode: int(failure.ExitCode), Message: failure.Message, Stderr: failure.Stderr}
}

func formatResult(plan *jobpb.Plan, row *metadatapb.TaskResult) (*api.TaskResult, error) {
	body, err := DecodeResult(row)
	if err != nil {
		return nil, err
	}
	result := &api.TaskResult{InputETag: body.InputEtag, Node: body.NodeName, Status: string(api.JobSucceeded)}
	if row.Phase == 0 {
		result.Input = parseInputRowKey(row.Task).String()
	} else {
		result.Phase, result.Reducer = new(int(plan.Stages[row.Phase].FirstPhase)), new(int(binary.BigEndian.Uint32(row.Task)))
	}
	if result.Error = formatFailure(body.Failure); result.Error != nil {
		result.Status = string(api.JobFailed)
	} else if IsFinalStage(plan, row.Phase) {
		result.Output = location{plan.OutputBucket.Name, row.OutputKey}.String()
	}
	return result, nil
}

// WriteOutputs writes the ended job's final outputs in order, starting at byte offset of their
// concatenation. It fails with Conflict if an output has been overwritten, deleted or lost.
func (s *Service) WriteOutputs(ctx context.Context, user *clusterpb.User, id string, offset int64, output io.Writer) error {
	record, err := s.getVisibleRecord(ctx, user, id)
	switch {
	case err != nil:
		return err
	case offset < 0:
		return rpc.Errorf(rpc.Invalid, "offset %d is negative", offset)
	case !HasEnded(record):
		return rpc.Errorf(rpc.Conflict, "job %s is still running", id)
	}
	plan := record.Plan
	if err := s.objects.Authorize(ctx, user, plan.OutputBucket, getOutputRoot(plan), cluster.PermissionRead); err != nil {
		return err
	}
	stage := uint32(len(plan.Stages) - 1)
	err = CopyStageOutputs(ctx, s.objects, StageRange{Plan: plan, Stage: stage, RowCount: CountTasks(record, stage), Offset: offset}, output)
	if errors.Is(err, ErrUnavailable) {
		return rpc.Errorf(rpc.Conflict, "%w", err)
	}
	return err
}

// CancelJob commits the request to cancel and waits briefly for the job to end. It leaves an ended job unchanged.
func (s *Service) CancelJob(ctx context.Context, user *clusterpb.User, id string) error {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	isRepeated := false
	record, err := s.updateVisibleRecord(ctx, user, id, func(record *jobpb.Record) error {
		isRepeated = record.CancelRequested && !HasEnded(record)
		record.CancelRequested = record.CancelRequested || !HasEnded(record)
		return nil
	})
	if err == nil && isRepeated {
		err = s.objects.Metadata.ConfirmJob(ctx, id)
	}
	if err == nil && !HasEnded(record) {
		// The request is durable, so neither a lost notification nor a timeout of the wait is an error.
		_ = s.notifyScheduler(ctx, record)
		_, _ = s.GetStatus(ctx, user, id, int(requestTimeout.Milliseconds()))
	}
	return err
}

// RemoveJob deletes an ended job's record, results and pins. Its final outputs are ordinary objects, and remain.
func (s *Service) RemoveJob(ctx context.Context, user *clusterpb.User, id string) error {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	record, err := s.updateVisibleRecord(ctx, user, id, func(record *jobpb.Record) error {
		if !HasEnded(record) {
			return rpc.Errorf(rpc.Conflict, "job %s is still running; cancel it first", id)
		}
		record.Removed, record.CleanedUp = true, false
		return nil
	})
	if err != nil {
		return err
	}
	if err := CleanUp(ctx, s.objects.Metadata, record, time.Now()); err != nil {
		s.logger.Warn("cleanup of a removed job is deferred", "job", id, "error", err)
	}
	return nil
}

func (s *Service) updateVisibleRecord(ctx context.Context, user *clusterpb.User, id string, change func(*jobpb.Record) error) (*jobpb.Record, error) {
	record, err := s.getVisibleRecord(ctx, user, id)
	if err != nil {
		return nil, err
	}
	return UpdateRecord(ctx, s.objects.Metadata, record, change)
}
