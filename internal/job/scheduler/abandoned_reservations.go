package scheduler

import (
	"context"
	"errors"

	"github.com/mobula-store/mobula/internal/job"
	"github.com/mobula-store/mobula/internal/metadata"
)

// releaseAbandonedReservations closes the jobs that have reserved keys and will get no further scheduler.
// Only a restore of the shard of a job's record leaves such a job.
func releaseAbandonedReservations(ctx context.Context, records *metadata.Client) error {
	ids, err := records.ListReservingJobs(ctx)
	if err != nil {
		return err
	}
	for _, id := range ids {
		record, err := job.GetRecord(ctx, records, id)
		if errors.Is(err, metadata.ErrNoSuchJob) || err == nil && job.HasEnded(record) {
			_, err = records.CloseJob(ctx, id)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
