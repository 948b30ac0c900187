package service

import (
	"cmp"
	"context"
	"strings"
	"time"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
	"github.com/mobula-store/mobula/internal/job"
	"github.com/mobula-store/mobula/internal/job/jobpb"
	jobplan "github.com/mobula-store/mobula/internal/job/plan"
	jobresult "github.com/mobula-store/mobula/internal/job/result"
	"github.com/mobula-store/mobula/internal/retry"
	"github.com/mobula-store/mobula/internal/rpc"
)

const (
	// schedulerResponseTimeout is how long a scheduler may take to answer, beyond the requested wait.
	schedulerResponseTimeout = 4 * time.Second
	// inputCountTimeout bounds the gateway's own count of a job's inputs.
	inputCountTimeout = 3 * time.Second
	// maxConcurrentStatusCount bounds the calls to schedulers of one listing.
	maxConcurrentStatusCount = 64
)

var stateNames = map[jobpb.State]api.JobState{
	jobpb.State_STATE_QUEUED:    api.JobQueued,
	jobpb.State_STATE_RUNNING:   api.JobRunning,
	jobpb.State_STATE_SUCCEEDED: api.JobSucceeded,
	jobpb.State_STATE_FAILED:    api.JobFailed,
	jobpb.State_STATE_CANCELLED: api.JobCancelled,
}

// GetStatus returns as soon as the job has ended, or after waitMilliseconds.
func (s *Service) GetStatus(ctx context.Context, user *clusterpb.User, id string, waitMilliseconds int) (*api.JobStatus, error) {
	deadline := time.Now().Add(time.Duration(waitMilliseconds) * time.Millisecond)
	var backoff retry.Backoff
	for hasSchedulerEnded := false; ; {
		record, err := s.getVisibleRecord(ctx, user, id)
		if err != nil {
			return nil, err
		}
		if record, err = s.verifySuccess(ctx, record); err != nil {
			return nil, err
		}
		if record.Removed {
			continue
		}
		isQueued := record.State == jobpb.State_STATE_QUEUED
		if job.HasEnded(record) || isQueued && !time.Now().Before(deadline) {
			return s.formatStatus(record), nil
		}
		if isQueued {
			if err := backoff.Wait(ctx); err != nil {
				return nil, err
			}
			continue
		}
		current, err := s.queryScheduler(ctx, record, max(0, time.Until(deadline)))
		if err == nil && !job.HasEnded(current) {
			return s.formatStatus(current), nil
		}
		// Only the shards prove an end: a restore may have undone the scheduler's final record.
		if err == nil && !hasSchedulerEnded {
			hasSchedulerEnded = true
			continue
		}
		go s.notifyScheduler(context.WithoutCancel(ctx), record) //nolint:errcheck // The schedulers' periodic scan finds the job otherwise.
		if !time.Now().Before(deadline) {
			return s.countProgress(ctx, user, id)
		}
		if err := backoff.Wait(ctx); err != nil {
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
	return job.StatusMethod.Call(ctx, s.objects.Member.GetTransport(), scheduler, &jobpb.StatusRequest{JobId: record.Plan.Id, WaitMs: holdTime.Milliseconds()})
}

// countProgress derives from the shards the status of a job whose scheduler does not answer.
func (s *Service) countProgress(ctx context.Context, user *clusterpb.User, id string) (*api.JobStatus, error) {
	ctx, cancel := context.WithTimeout(ctx, job.RequestTimeout-schedulerResponseTimeout)
	defer cancel()
	record, err := s.getVisibleRecord(ctx, user, id)
	if err != nil {
		return nil, err
	}
	if record, err = s.verifySuccess(ctx, record); err != nil {
		return nil, err
	}
	if record.Removed {
		return nil, rpc.Errorf(rpc.Absent, "job %s has been removed", id)
	}
	if job.HasEnded(record) {
		return s.formatStatus(record), nil
	}
	counts, err := s.objects.Metadata.CountResults(ctx, id)
	if err != nil {
		return nil, err
	}
	publishingCount, err := s.countPublishingTasks(ctx, id)
	if err != nil {
		return nil, err
	}
	status := s.formatStatus(record)
	status.SucceededCount, status.FailedCount = max(0, counts[0].Succeeded-publishingCount), counts[0].Failed
	status.Waiting = cmp.Or(job.DescribeSiteOutage(s.objects.Member), "a scheduler is taking over the job")
	// A job whose count is slow, or whose scheduler has stored a partial one, gets a lower bound.
	if status.InputCount == 0 && !status.InputCountIsLowerBound {
		countCtx, cancel := context.WithTimeout(ctx, inputCountTimeout)
		defer cancel()
		inputs, err := s.describeInputs(countCtx, record.Plan, nil)
		if err != nil && countCtx.Err() == nil {
			// The job may have ended and released its snapshot.
			return nil, rpc.Errorf(rpc.NotReady, "count the inputs of job %s: %w", id, err)
		}
		status.InputCount, status.HiddenCount, status.InputCountIsLowerBound = inputs.InputCount, inputs.HiddenCount, err != nil
	}
	status.InputCount = max(status.InputCount, status.SucceededCount+status.FailedCount)
	return status, nil
}

func (s *Service) formatStatus(record *jobpb.Record) *api.JobStatus {
	plan, progress := record.Plan, record.Progress
	status := &api.JobStatus{
		ID:               plan.Id,
		State:            stateNames[record.State],
		Image:            formatImage(plan),
		InputCount:       progress.GetInputCount(),
		SucceededCount:   progress.GetSucceededCount(),
		FailedCount:      progress.GetFailedCount(),
		RunningCount:     progress.GetRunningCount(),
		RetryCount:       progress.GetRetryCount(),
		RemoteInputCount: progress.GetRemoteInputCount(),
		HiddenCount:      progress.GetHiddenCount(),
		ReusedCount:      progress.GetReusedCount(),
		Waiting:          progress.GetWaiting(),
		Stderr:           jobresult.FormatStderrSummary(progress.GetStderr()),
		Error:            record.Error,
		RetryOf:          record.RetryOfId,
		Owner:            record.OwnerName,
		AccessKey:        record.AccessKeyId,
		Phases:           listPhases(plan.Stages),
		CurrentPhase:     int(plan.Stages[progress.GetStage()].FirstPhase),
		Output:           jobplan.Location{Bucket: plan.OutputBucket.Name, Key: jobplan.GetOutputRoot(plan)}.String(),
		Scheduler:        s.objects.Member.GetMap().GetNode(rpc.NodeID(record.Scheduler)).GetName(),
		SubmittedAt:      time.UnixMilli(record.SubmittedUnixMs).UTC(),
	}
	if plan.PublishBucket != nil {
		status.Publish = jobplan.Location{Bucket: plan.PublishBucket.Name, Key: plan.PublishPrefix}.String()
	}
	status.InputCountIsLowerBound = progress.GetIsInputCountPartial()
	if describeControls(plan, status); record.State == jobpb.State_STATE_QUEUED {
		status.Waiting = "the job starts after " + strings.Join(plan.AfterIds, ", ")
	}
	status.CPUSeconds = convertCPUTime(progress.GetCpuUs())
	status.Inputs, status.OmittedInputCount = plan.ShownInputs, plan.OmittedInputCount
	status.EndedReducerCount, status.FailedReducerCount = progress.GetEndedReducerCount(), progress.GetFailedReducerCount()
	if job.HasEnded(record) {
		status.EndedAt = time.UnixMilli(record.EndedUnixMs).UTC()
	} else {
		for stage := uint32(1); stage < progress.GetStage(); stage++ {
			status.EndedReducerCount += CountTasks(record, stage)
		}
	}
	for _, count := range progress.GetGroupCounts() {
		status.GroupCount += count
	}
	return status
}
