package service

import (
	"slices"

	"github.com/mobula-store/mobula/internal/job"
	"github.com/mobula-store/mobula/internal/job/jobpb"
	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
)

// CancelOverwritingJob cancels a running job of a restored shard if it may replace objects.
// It may have been cancelled or have ended since, and its keys may have been written again.
func CancelOverwritingJob(stored *metadatapb.Job) error {
	record, err := job.DecodeRecord(stored)
	if err != nil || job.HasEnded(record) || !record.Plan.GetOverwrites() {
		return nil //nolint:nilerr // No scheduler runs an unreadable record, so it must not fail the restore.
	}
	// An appended field overrides the earlier one. Encoding the record again would order its map differently on each replica.
	cancellation, err := (&jobpb.Record{CancelRequested: true}).MarshalVT()
	stored.Body = slices.Concat(stored.Body, cancellation)
	return err
}
