package service

import (
	"context"
	"errors"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
	"github.com/mobula-store/mobula/internal/format"
	"github.com/mobula-store/mobula/internal/job"
	"github.com/mobula-store/mobula/internal/job/jobpb"
	jobplan "github.com/mobula-store/mobula/internal/job/plan"
	"github.com/mobula-store/mobula/internal/metadata"
)

const (
	// pinRetention is how long a failed or cancelled job can be retried.
	pinRetention = 7 * 24 * time.Hour
	// AbandonTimeout is the age at which an unfinished submission is rejected. It exceeds the timeout of every
	// submission. A scheduler also measures it by its own clock. The rejection is a compare-and-swap, so it never unpins a job.
	AbandonTimeout = 10 * time.Minute
	// A snapshot's ID is its job's ID, this separator and a random suffix.
	snapshotIDSeparator = "."
)

// needsPins reports whether the job reads its snapshot, or may be retried.
func needsPins(record *jobpb.Record, now time.Time) bool {
	switch record.State {
	case jobpb.State_STATE_SUBMITTING, jobpb.State_STATE_RUNNING:
		return true
	case jobpb.State_STATE_FAILED, jobpb.State_STATE_CANCELLED:
		return !record.Removed && hasStarted(record) && now.Sub(time.UnixMilli(record.EndedUnixMs)) < pinRetention
	default:
		return false
	}
}

// CleanUp releases the pins, intermediate outputs and rows that a job no longer needs at time now. It is
// idempotent and safe to run concurrently. A caller that loses a race on the record leaves the rest to a later call.
func CleanUp(ctx context.Context, records *metadata.Client, record *jobpb.Record, now time.Time) error {
	err := cleanUp(ctx, records, record, now)
	if errors.Is(err, metadata.ErrJobRevision) || errors.Is(err, metadata.ErrNoSuchJob) {
		return nil
	}
	return err
}

func cleanUp(ctx context.Context, records *metadata.Client, record *jobpb.Record, now time.Time) error {
	if record.State == jobpb.State_STATE_SUBMITTING && now.Sub(time.UnixMilli(record.SubmittedUnixMs)) > AbandonTimeout {
		if record.State = jobpb.State_STATE_REJECTED; format.GetActive() >= format.Version5 {
			// The job's ID stays open in the shards, so a later request with the same token may replace this record.
			record = &jobpb.Record{
				Revision: record.Revision, State: record.State, RejectedAttempts: map[uint64]uint32{placeholderInvocationID: 0},
				Plan: &jobpb.Plan{Id: record.Plan.Id, IntermediateBucket: record.Plan.IntermediateBucket}, SpecKey: record.SpecKey,
			}
		}
		if err := job.PutRecord(ctx, records, record); err != nil {
			return err
		}
	}
	if len(record.RejectedAttempts) > 0 {
		return deleteAbandonedSpec(ctx, records, record)
	}
	if !job.HasEnded(record) && record.State != jobpb.State_STATE_REJECTED {
		return nil
	}
	// A failed job keeps its intermediate outputs for a retry.
	keepsPins := needsPins(record, now)
	if keepsPins && job.IsRetained(record) {
		return nil
	}
	isChanged := !record.IntermediatesDeleted
	if isChanged || record.Removed {
		if err := deleteIntermediates(ctx, records, record, now); err != nil {
			return err
		}
	}
	record.IntermediatesDeleted = true
	if !keepsPins {
		isReleased, err := releasePins(ctx, records, record, now)
		if err != nil {
			return err
		}
		if isReleased && (record.Removed || record.State == jobpb.State_STATE_REJECTED) {
			return deleteJob(ctx, records, record)
		}
		record.CleanedUp = isReleased
	}
	if isChanged || record.CleanedUp {
		return job.PutRecord(ctx, records, record)
	}
	return nil
}

// deleteAbandonedSpec cleans up a record that a submission may replace at any time. So it deletes nothing else under the job's ID.
func deleteAbandonedSpec(ctx context.Context, records *metadata.Client, record *jobpb.Record) error {
	if record.CleanedUp {
		return nil
	}
	if record.SpecKey != "" {
		if err := records.DeletePrefix(ctx, record.Plan.IntermediateBucket.Id, record.SpecKey); err != nil {
			return err
		}
	}
	record.SpecKey, record.CleanedUp = "", true
	return job.PutRecord(ctx, records, record)
}

// deleteJob deletes the rows and reduces the record to a tombstone. The shards never reopen
// a job's ID, so the tombstone has to refuse the token from which that ID derives.
func deleteJob(ctx context.Context, records *metadata.Client, record *jobpb.Record) error {
	if err := records.DeleteResults(ctx, record.Plan.Id); err != nil {
		return err
	}
	// SweepIntermediates deletes the logs of attempts that did not count.
	if record.State == jobpb.State_STATE_FAILED || record.State == jobpb.State_STATE_CANCELLED {
		if err := records.DeletePrefix(ctx, jobplan.GetIntermediateBucket(record.Plan).Id, jobplan.GetLogRoot(record.Plan)); err != nil {
			return err
		}
	}
	var usage *jobpb.Progress
	if record.Progress != nil {
		usage = &jobpb.Progress{CpuUs: record.Progress.CpuUs}
	}
	return job.PutRecord(ctx, records, &jobpb.Record{
		OwnerName: record.OwnerName, SubmittedUnixMs: record.SubmittedUnixMs, Progress: usage, RetryOfId: record.RetryOfId,
		Revision: record.Revision, Plan: getTombstonePlan(record.Plan), State: record.State, RequestDigest: record.RequestDigest,
		Removed: record.Removed, PinOwnerId: record.PinOwnerId, PinsExpired: true, CleanedUp: true, ProvenanceCommands: listProvenanceCommands(record),
		IsRemovedUnstarted: record.IsRemovedUnstarted || !hasStarted(record),
	})
}

// getTombstonePlan returns the provenance of plan, and the fields by which package publish finds its files.
func getTombstonePlan(plan *jobpb.Plan) *jobpb.Plan {
	kept := getProvenancePlan(plan)
	kept.ReusedJobId, kept.Overwrites = plan.ReusedJobId, plan.Overwrites
	if len(plan.AfterIds) > 0 {
		kept.SnapshotIndexes = plan.SnapshotIndexes // See hasInputOfWriter.
	}
	if plan.PublishBucket != nil {
		kept.PublishBucket = &clusterpb.Bucket{Id: plan.PublishBucket.Id}
		kept.PublishPrefix, kept.OutputPrefix = plan.PublishPrefix, plan.OutputPrefix
		kept.MapDigest, kept.StageDigests = plan.MapDigest, jobplan.ListStageDigests(plan)
		kept.GroupedStages = jobplan.ListGroupedStages(plan)
		kept.JoinsBytes, kept.JoinsText = plan.JoinsBytes, plan.JoinsText
	}
	return kept
}

// releasePins releases the record's snapshot, if it owns one, unless a retry still needs it.
func releasePins(ctx context.Context, records *metadata.Client, record *jobpb.Record, now time.Time) (isReleased bool, err error) {
	if record.PinOwnerId != "" || record.Plan.SnapshotId == "" {
		return true, nil
	}
	if !record.PinsExpired {
		for _, id := range record.PinUserIds {
			retry, err := job.GetRecord(ctx, records, id)
			if errors.Is(err, metadata.ErrNoSuchJob) {
				continue
			}
			if err != nil || needsPins(retry, now) {
				return false, err
			}
			// Nothing leads to a retained retry once the snapshot is gone.
			if job.IsRetained(retry) && !retry.CleanedUp {
				if err := cleanUp(ctx, records, retry, now); err != nil {
					return false, err
				}
			}
		}
		// This fails if a retry has registered itself since record was read.
		record.PinsExpired = true
		if err := job.PutRecord(ctx, records, record); err != nil {
			return false, err
		}
	}
	for _, id := range listSnapshotIDs(record.Plan) {
		if err := records.ReleaseSnapshot(ctx, id); err != nil {
			return false, err
		}
	}
	return true, nil
}

func listSnapshotIDs(plan *jobpb.Plan) []string {
	if plan.ImagePlan == nil {
		return []string{plan.SnapshotId}
	}
	return []string{plan.ImagePlan.SnapshotId, plan.SnapshotId}
}

// ReleaseAbandonedSnapshots releases the snapshots of submissions that were interrupted before they started a job, and
// cleans up the jobs whose retention has ended. It considers the snapshots that isSelected accepts.
// A slow submission is fenced first, by a rejected record under its job's ID. A submission with another snapshot may replace that.
func ReleaseAbandonedSnapshots(ctx context.Context, records *metadata.Client, now time.Time, isSelected func(snapshotID string) bool) error {
	snapshots, err := records.ListSnapshots(ctx)
	if err != nil {
		return err
	}
	for _, snapshot := range snapshots {
		jobID, _, isOfJob := strings.Cut(snapshot.ID, snapshotIDSeparator)
		if !isOfJob || !isSelected(snapshot.ID) || now.Sub(snapshot.Created) < AbandonTimeout {
			continue
		}
		record, err := job.GetRecord(ctx, records, jobID)
		if errors.Is(err, metadata.ErrNoSuchJob) || len(record.GetRejectedAttempts()) > 0 {
			rejections := map[uint64]uint32{computeSnapshotFenceID(snapshot.ID): 0}
			maps.Copy(rejections, record.GetRejectedAttempts())
			record = &jobpb.Record{Revision: record.GetRevision(), Plan: &jobpb.Plan{Id: jobID}, State: jobpb.State_STATE_REJECTED, RejectedAttempts: rejections, CleanedUp: true}
			err = job.PutRecord(ctx, records, record)
		} else if err == nil && record.State == jobpb.State_STATE_QUEUED {
			err = job.PutRecord(ctx, records, record) // The new revision fences a slow start.
		}
		if err == nil && !slices.Contains(listSnapshotIDs(record.Plan), snapshot.ID) {
			err = records.ReleaseSnapshot(ctx, snapshot.ID)
		} else if err == nil && job.IsRetained(record) {
			err = CleanUp(ctx, records, record, now)
		}
		if err != nil && !errors.Is(err, metadata.ErrJobRevision) {
			return err
		}
	}
	return nil
}
