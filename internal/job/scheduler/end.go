package scheduler

// A restore of a shard may lose results that the machine has counted, so a job ends on the shards' counts. Those detect a restore before
// them. The final record may be delayed or resent across a later one, so it is bound to something that no backup from before the counts has.
// At first that is the current term of the record's shard, which costs no round trip. After an election or an error it is a new revision
// of the record. See journal/lost-metadata.md.

import (
	"errors"
	"fmt"

	"google.golang.org/protobuf/proto"

	"github.com/mobula-store/mobula/internal/job"
	"github.com/mobula-store/mobula/internal/job/jobpb"
	"github.com/mobula-store/mobula/internal/job/service"
	"github.com/mobula-store/mobula/internal/metadata"
	"github.com/mobula-store/mobula/internal/wallclock"
)

var errResultsLost = errors.New("the results must be scanned again")

// countResults returns the shards' counts of the job's results. It fails if a stage has fewer than acknowledged, and the next
// claim then runs the missing tasks. If acknowledged is nil, tasks are unfinished, so it closes the job to make the counts final.
func (r *runner) countResults(acknowledged []stageCounts) (map[uint32]metadata.PhaseCounts, error) {
	if acknowledged == nil {
		return r.objects.Metadata.CloseJob(r.ctx, r.initial.Plan.Id)
	}
	counts, err := r.objects.Metadata.CountResults(r.ctx, r.initial.Plan.Id)
	if err != nil {
		return nil, err
	}
	for stage, expected := range acknowledged {
		stored := counts[uint32(stage)]
		if storedCount, expectedCount := stored.Succeeded+stored.Failed, expected.succeeded+expected.failed; storedCount < expectedCount {
			return nil, fmt.Errorf("the shards hold %d of the %d acknowledged results of stage %d: %w", storedCount, expectedCount, stage, errResultsLost)
		}
	}
	return counts, nil
}

// endJob commits the final state. With abortReason the job fails. One that cannot continue has no acknowledged counts.
func (r *runner) endJob(acknowledged []stageCounts, abortReason string) error {
	if err := r.waitFor(r.claimed); err != nil {
		return err
	}
	progress, err := queryLoop(r, r.getProgress)
	if err != nil {
		return err
	}
	r.recordMutex.Lock()
	defer r.recordMutex.Unlock()
	nonce := r.objects.Metadata.GetJobNonce(r.initial.Plan.Id)
	err = r.retryTransient(func() error {
		for {
			err := r.writeFinalRecord(nonce, progress, acknowledged, abortReason)
			if nonce = 0; !errors.Is(err, metadata.ErrJobRevision) {
				return err
			}
			current, err := job.GetRecord(r.ctx, r.objects.Metadata, r.initial.Plan.Id)
			if err != nil {
				return err
			}
			if current.Epoch != r.initial.Epoch {
				return errSuperseded
			}
			if r.record = current; job.HasEnded(current) {
				return r.objects.Metadata.ConfirmJob(r.ctx, r.initial.Plan.Id)
			}
		}
	})
	if err == nil {
		r.final = r.record
		close(r.ended)
		// This follows the end, which a message to every node would delay.
		_, _ = queryLoop(r, func() bool { r.endSessions(); return true })
	}
	return err
}

// writeFinalRecord makes one attempt, which is bound to nonce or, if that is 0, to a new revision. It runs under recordMutex.
func (r *runner) writeFinalRecord(nonce uint64, progress *jobpb.Progress, acknowledged []stageCounts, abortReason string) error {
	record := proto.CloneOf(r.record)
	if nonce == 0 {
		if err := job.PutRecord(r.ctx, r.objects.Metadata, record); err != nil {
			return err
		}
	}
	counts, err := r.countResults(acknowledged)
	if err != nil {
		return err
	}
	if len(r.hostPrograms.listUnrecorded()) > 0 {
		record.HostPrograms = r.hostPrograms.list()
	}
	record.PublicationSum = r.publisher.GetPublicationSum()
	if record.Error, err = service.DescribeLostFiles(r.ctx, r.objects.Metadata, record); err == nil && record.Error == "" {
		record.Error, err = service.DescribeLostReusedFiles(r.ctx, r.objects.Metadata, record)
	}
	if err != nil {
		return err
	}
	if abortReason != "" {
		// The inputs can no longer be counted, so the count may stay partial.
		progress.InputCount = max(progress.InputCount, record.Progress.GetInputCount(), counts[0].Succeeded+counts[0].Failed)
	}
	markEnded(record, progress, counts)
	if abortReason != "" {
		record.State, record.Error = jobpb.State_STATE_FAILED, abortReason
		record.PinsExpired = r.record.PinsExpired
	}
	record.EndedUnixMs = wallclock.Now().UnixMilli()
	if err := job.PutRecordInTerm(r.ctx, r.objects.Metadata, record, nonce); err != nil {
		return err
	}
	r.record = record
	return nil
}

// markEnded sets the final state from the final counts of its results.
func markEnded(record *jobpb.Record, progress *jobpb.Progress, counts map[uint32]metadata.PhaseCounts) {
	succeededCount := min(counts[0].Succeeded, progress.InputCount)
	record.Progress = &jobpb.Progress{
		InputCount: progress.InputCount, SucceededCount: succeededCount, FailedCount: progress.InputCount - succeededCount,
		RetryCount: progress.RetryCount, RemoteInputCount: progress.RemoteInputCount, Stage: progress.Stage, Stderr: progress.Stderr,
		ReusedCount: progress.ReusedCount, HiddenCount: progress.HiddenCount, CpuUs: progress.CpuUs,
		IsInputCountPartial: progress.IsInputCountPartial, GroupCounts: progress.GroupCounts,
	}
	hasFailure := false
	for stage := range uint32(len(record.Plan.Stages)) {
		if rowCount, expected := counts[stage].Succeeded+counts[stage].Failed, service.CountTasks(record, stage); rowCount != expected {
			record.Error = fmt.Sprintf("internal error: stage %d has %d result rows for %d tasks", stage, rowCount, expected)
		}
		hasFailure = hasFailure || counts[stage].Failed > 0
		if stage > 0 {
			record.Progress.EndedReducerCount += counts[stage].Succeeded + counts[stage].Failed
			record.Progress.FailedReducerCount += counts[stage].Failed
		}
	}
	switch {
	case record.Error == "" && !hasFailure:
		record.State, record.PinsExpired = jobpb.State_STATE_SUCCEEDED, true
	case record.Error == "" && record.CancelRequested:
		record.State = jobpb.State_STATE_CANCELLED
	default:
		record.State = jobpb.State_STATE_FAILED
	}
}
