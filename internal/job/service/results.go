package service

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"io"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/internal/cluster"
	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
	"github.com/mobula-store/mobula/internal/job"
	"github.com/mobula-store/mobula/internal/job/jobpb"
	jobplan "github.com/mobula-store/mobula/internal/job/plan"
	"github.com/mobula-store/mobula/internal/job/publish"
	jobresult "github.com/mobula-store/mobula/internal/job/result"
	"github.com/mobula-store/mobula/internal/job/shuffle"
	"github.com/mobula-store/mobula/internal/metadata"
	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
	"github.com/mobula-store/mobula/internal/rpc"
)

// ScanResults visits the inputs' results in input order and then the reduce tasks'. For
// a running job it visits the results that have been committed, and whose files exist.
func (s *Service) ScanResults(ctx context.Context, user *clusterpb.User, id string, failedOnly bool, visit func(*api.TaskResult) error) error {
	record, err := s.getVisibleRecord(ctx, user, id)
	if err != nil || !hasStarted(record) {
		return err
	}
	for stage := range uint32(len(record.Plan.Stages)) {
		var rowCount int64
		err := shuffle.ScanRows(ctx, s.objects.Metadata, id, stage, false, func(rows []*metadatapb.TaskResult) (err error) {
			if err := job.ReserveMemory(ctx, int64(len(rows))*shuffle.ScanMemoryPerRow, false); err != nil {
				return err
			}
			if rowCount += int64(len(rows)); !job.HasEnded(record) && !failedOnly {
				if rows, err = s.selectLinkedRows(ctx, id, stage, rows); err != nil {
					return err
				}
			}
			for _, row := range rows {
				isWithdrawn := jobresult.IsWithdrawnRow(record.WithdrawnTaskHashes, stage, row)
				if failedOnly && !row.Failed && !isWithdrawn {
					continue
				}
				result, err := formatResult(record.Plan, row)
				if err == nil && isWithdrawn {
					result.Status, result.Output, result.Files = string(api.JobFailed), "", nil
					result.Error = &api.TaskError{Code: api.OutputConflict, Message: "another client wrote the key of one of the task's files during their publication, so the others were withdrawn"}
				}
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
		if expected := CountTasks(record, stage); job.HasEnded(record) && rowCount != expected {
			cause := cmp.Or(record.Error, "the job may have been removed")
			return rpc.Errorf(rpc.Conflict, "stage %d of job %s has %d results, expected %d; %s", stage, id, rowCount, expected, cause)
		}
	}
	return checkInputsAreCounted(record)
}

// checkInputsAreCounted fails for a job that has ended with an unknown number of inputs that have no result.
func checkInputsAreCounted(record *jobpb.Record) error {
	if !job.HasEnded(record) || !record.Progress.GetIsInputCountPartial() {
		return nil
	}
	return rpc.Errorf(rpc.Conflict, "job %s ended before its inputs were counted, so some may have no result; %s",
		record.Plan.Id, record.Error)
}

// CheckResultOrder precedes ScanResults for a client that does not detect shifts. Results are in input order and commit in any order,
// so it refuses to resume once a listing may have had gaps.
func (s *Service) CheckResultOrder(ctx context.Context, user *clusterpb.User, id string, isResumed bool) error {
	ctx, cancel := context.WithTimeout(ctx, job.RequestTimeout)
	defer cancel()
	for {
		record, err := s.getVisibleRecord(ctx, user, id)
		switch {
		case err != nil || job.HasEnded(record) && !record.HasPartialListing:
			return err
		case isResumed:
			return rpc.Errorf(rpc.Conflict, "job %s is running, or its results were listed while it ran, so skip could repeat and omit results; "+
				"list them from the start, or give allow_shift=true, skip one fewer and compare the first result", id)
		case record.HasPartialListing:
			return nil
		}
		record.HasPartialListing = true
		if err := job.WriteRecord(ctx, s.objects.Metadata.PutJobOnMajority, record, 0); !errors.Is(err, metadata.ErrJobRevision) {
			return err
		}
	}
}

// CountTasks returns the number of tasks in a stage of a job whose inputs have been listed.
func CountTasks(record *jobpb.Record, stage uint32) int64 {
	if stage == 0 {
		return record.Progress.GetInputCount()
	}
	if jobplan.HasGroups(record.Plan, stage) {
		return record.Progress.GetGroupCounts()[stage]
	}
	return int64(record.Plan.Stages[stage].ReducerCount)
}

func formatFailure(failure *jobpb.Failure) *api.TaskError {
	if failure == nil {
		return nil
	}
	return &api.TaskError{Code: api.TaskErrorCode(failure.Code), ExitCode: int(failure.ExitCode), Message: failure.Message, Stderr: failure.Stderr}
}

// describeTask returns the task's name or its input's URL for stage 0, and otherwise the phase and the reducer.
func describeTask(plan *jobpb.Plan, stage uint32, rowKey []byte) (name, inputURL string, phase, reducer *int) {
	if stage == 0 && plan.Table != nil {
		return string(jobplan.GetMatchKey(0, rowKey)), "", nil, nil
	} else if stage == 0 {
		return "", jobplan.ParseInputRowKey(rowKey).String(), nil, nil
	}
	return "", "", new(int(plan.Stages[stage].FirstPhase)), new(int(binary.BigEndian.Uint32(rowKey)))
}

func formatResult(plan *jobpb.Plan, row *metadatapb.TaskResult) (*api.TaskResult, error) {
	body, err := jobresult.DecodeResult(row)
	if err != nil {
		return nil, err
	}
	input := metadatapb.Object{Md5: body.InputMd5, PartCount: body.InputPartCount}
	result := &api.TaskResult{InputETag: cmp.Or(body.InputEtag, input.FormatETag()), Node: body.NodeName, Status: string(api.JobSucceeded), Stderr: body.Stderr}
	result.Task, result.Input, result.Phase, result.Reducer = describeTask(plan, row.Phase, row.Task)
	describeRow(result, body)
	result.Seconds, result.PeakMemoryBytes = float64(body.DurationUs)/1e6, body.PeakMemoryKib<<10
	result.LogID, result.Stdout, result.LogError = body.Failure.GetLogId(), body.Failure.GetStdout(), body.Failure.GetLogError()
	result.StderrOffset, result.Reused = body.StderrOffset, body.IsReused
	for _, file := range body.Files {
		if !publish.KeepsFilesHidden(plan, row.Phase) {
			result.Files = append(result.Files, publish.GetFileLocation(plan, row.Phase, row.Task, file).String())
		}
	}
	if result.Error = formatFailure(body.Failure); result.Error != nil {
		result.Status = string(api.JobFailed)
	} else if jobplan.IsFinalStage(plan, row.Phase) {
		result.Output = jobplan.Location{Bucket: plan.OutputBucket.Name, Key: row.OutputKey}.String()
	}
	return result, nil
}

// WriteOutputs writes the ended job's final outputs in order, starting at byte offset of their concatenation.
// Several are joined as join says, or as the job's own mode if join is empty. It fails with Conflict if an output has been
// overwritten, deleted or lost.
func (s *Service) WriteOutputs(
	ctx context.Context, user *clusterpb.User, id string, join api.JoinMode, offset int64, output io.Writer,
) error {
	record, err := s.getVisibleRecord(ctx, user, id)
	switch {
	case err != nil:
		return err
	case !job.HasEnded(record):
		return rpc.Errorf(rpc.Conflict, "job %s is still %s", id, stateNames[record.State])
	case !hasStarted(record):
		return nil
	}
	stage := uint32(len(record.Plan.Stages) - 1)
	selection := shuffle.StageRange{Plan: record.Plan, Stage: stage, RowCount: CountTasks(record, stage), Offset: offset}
	selection.WithdrawnTaskHashes = record.WithdrawnTaskHashes
	return explainOutputError(record, s.copyOutputs(ctx, user, selection, join, output))
}

func (s *Service) copyOutputs(
	ctx context.Context, user *clusterpb.User, selection shuffle.StageRange, join api.JoinMode, output io.Writer,
) error {
	if selection.Offset < 0 {
		return rpc.Errorf(rpc.Invalid, "offset %d is negative", selection.Offset)
	}
	if err := cmp.Or(setJoinMode(selection.Plan, join), s.authorizeOutputs(ctx, user, selection.Plan)); err != nil {
		return err
	}
	selection.Logger = s.logger
	return shuffle.CopyStageOutputs(ctx, s.objects, selection, output)
}

func (s *Service) authorizeOutputs(ctx context.Context, user *clusterpb.User, plan *jobpb.Plan) error {
	return s.objects.Authorize(ctx, user, plan.OutputBucket, jobplan.GetOutputRoot(plan), cluster.PermissionRead)
}

// explainOutputError takes the result of copyOutputs, and the latest record.
func explainOutputError(record *jobpb.Record, err error) error {
	if errors.Is(err, shuffle.ErrUnavailable) || errors.Is(err, shuffle.ErrAmbiguousJoin) {
		return rpc.Errorf(rpc.Conflict, "%w", err)
	}
	// A job that was aborted lacks results.
	if err != nil && !rpc.IsTransient(err) && record.Error != "" {
		return rpc.Errorf(rpc.Conflict, "%w; the job has failed: %s", err, record.Error)
	}
	return cmp.Or(err, checkInputsAreCounted(record))
}
