package job

import (
	"context"
	"errors"
	"time"

	"github.com/mobula-store/mobula/internal/cluster"
	"github.com/mobula-store/mobula/internal/job/jobpb"
	"github.com/mobula-store/mobula/internal/metadata"
)

const (
	// pinRetention is how long a failed or cancelled job can be retried.
	pinRetention = 7 * 24 * time.Hour
	// abandonTimeout is the age at which an unfinished submission is rejected, and the delay from a
	// rejection to its cleanup. It exceeds the timeout of every submission. The rejection is a
	// compare-and-swap, so a wrong clock can fail a submission but never unpin a running job.
	abandonTimeout = 10 * time.Minute
)

// needsPins reports whether the job reads its snapshot, or may be retried.
func needsPins(record *jobpb.Record, now time.Time) bool {
	switch record.State {
	case jobpb.State_STATE_SUBMITTING, jobpb.State_STATE_RUNNING:
		return true
	case jobpb.State_STATE_FAILED, jobpb.State_STATE_CANCELLED:
		return !record.Removed && now.Sub(time.UnixMilli(record.EndedUnixMs)) < pinRetention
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
	if record.State == jobpb.State_STATE_SUBMITTING && now.Sub(time.UnixMilli(record.SubmittedUnixMs)) > abandonTimeout {
		markRejected(record, "the submission was interrupted and has expired; submit with a new token", now)
		if err := PutRecord(ctx, records, record); err != nil {
			return err
		}
	}
	if record.State == jobpb.State_STATE_SUBMITTING || record.State == jobpb.State_STATE_RUNNING {
		return nil
	}
	if record.State == jobpb.State_STATE_REJECTED && now.Sub(time.UnixMilli(record.EndedUnixMs)) < abandonTimeout {
		return nil // A slow submission may still be pinning.
	}
	// A failed job keeps its intermediate outputs for a retry.
	isRetained := needsPins(record, now)
	if isRetained && (record.State == jobpb.State_STATE_FAILED || record.IntermediatesDeleted) {
		return nil
	}
	isChanged := !record.IntermediatesDeleted
	if isChanged && len(record.Plan.Stages) > 1 {
		if err := records.DeletePrefix(ctx, cluster.IntermediateBucketID, getIntermediateRoot(record.Plan)); err != nil {
			return err
		}
	}
	record.IntermediatesDeleted = true
	if !isRetained {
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
		return PutRecord(ctx, records, record)
	}
	return nil
}

// deleteJob deletes the rows and reduces the record to a tombstone. The shards never reopen
// a job's ID, so the tombstone has to refuse the token from which that ID derives.
func deleteJob(ctx context.Context, records *metadata.Client, record *jobpb.Record) error {
	if len(record.RequestDigest) == 0 {
		return records.DeleteJob(ctx, record.Plan.Id) // A dry run has no token.
	}
	if err := records.DeleteResults(ctx, record.Plan.Id); err != nil {
		return err
	}
	return PutRecord(ctx, records, &jobpb.Record{
		Revision: record.Revision, Plan: &jobpb.Plan{Id: record.Plan.Id}, State: record.State, RequestDigest: record.RequestDigest,
		Error: record.Error, Removed: record.Removed, PinsExpired: true, CleanedUp: true,
	})
}

// releasePins releases the record's snapshots unless a retry still needs them.
func releasePins(ctx context.Context, records *metadata.Client, record *jobpb.Record, now time.Time) (isReleased bool, err error) {
	if !record.PinsExpired {
		for _, id := range record.PinUserIds {
			retry, err := GetRecord(ctx, records, id)
			if errors.Is(err, metadata.ErrNoSuchJob) {
				continue
			}
			if err != nil || needsPins(retry, now) {
				return false, err
			}
		}
		// This fails if a retry has registered itself since record was read.
		record.PinsExpired = true
		if err := PutRecord(ctx, records, record); err != nil {
			return false, err
		}
	}
	for _, id := range record.OwnedSnapshotIds {
		if err := records.ReleaseSnapshot(ctx, id); err != nil {
			return false, err
		}
	}
	return true, nil
}

func markRejected(record *jobpb.Record, reason string, now time.Time) {
	record.State, record.Error, record.EndedUnixMs, record.PinsExpired = jobpb.State_STATE_REJECTED, reason, now.UnixMilli(), true
}
