package job

import (
	"context"
	"errors"
	"strings"
	"time"

	"github.com/mobula-store/mobula/internal/job/jobpb"
	"github.com/mobula-store/mobula/internal/metadata"
	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
)

const sweepPageSize = 1000

// keepsMapOutputs reports whether a succeeded job keeps the hidden outputs of its leading maps, for a job that reuses them.
func keepsMapOutputs(record *jobpb.Record, now time.Time) bool {
	return record.State == jobpb.State_STATE_SUCCEEDED && !record.Removed && len(record.Plan.Stages) > 1 && hasLeadingMap(record.Plan) &&
		now.Sub(time.UnixMilli(record.EndedUnixMs)) < pinRetention
}

// deleteIntermediates deletes what an ended job does not keep. A job of one stage has at most
// the staged files of attempts that did not count, which are left to SweepIntermediates.
func deleteIntermediates(ctx context.Context, records *metadata.Client, record *jobpb.Record, now time.Time) (err error) {
	plan := record.Plan
	if !keepsMapOutputs(record, now) && len(plan.Stages) > 1 {
		return records.DeletePrefix(ctx, intermediateBucket.Id, getIntermediateRoot(plan))
	}
	for stage := 1; stage < len(plan.Stages)-1 && err == nil; stage++ {
		err = records.DeletePrefix(ctx, intermediateBucket.Id, getStageRoot(plan, uint32(stage)))
	}
	return err
}

// SweepIntermediates deletes the hidden objects of ended jobs that no longer keep them, among the jobs that isSelected accepts.
// Those are outputs whose retention has ended, and files that an attempt staged too late or in vain.
func SweepIntermediates(ctx context.Context, records *metadata.Client, now time.Time, isSelected func(jobID string) bool) error {
	for options := (metadata.ListOptions{Delimiter: "/", Limit: sweepPageSize}); ; {
		listing, err := records.ListObjects(ctx, metadatapb.NewBucketRef(intermediateBucket), options)
		if err != nil {
			return err
		}
		for _, prefix := range listing.CommonPrefixes {
			jobID := strings.TrimSuffix(prefix, "/")
			if prefix == claimPrefix || !isSelected(jobID) {
				continue
			}
			record, err := GetRecord(ctx, records, jobID)
			if err == nil && HasEnded(record) && (record.IntermediatesDeleted || record.Removed) && !keepsMapOutputs(record, now) {
				err = records.DeletePrefix(ctx, intermediateBucket.Id, prefix)
			}
			if err != nil && !errors.Is(err, metadata.ErrNoSuchJob) {
				return err
			}
		}
		if options.StartAfter = listing.NextStartAfter; !listing.Truncated {
			return nil
		}
	}
}
