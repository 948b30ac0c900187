package service

import (
	"slices"

	"github.com/mobula-store/mobula/internal/job"
	"github.com/mobula-store/mobula/internal/job/jobpb"
	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
)

// CancelRestoredJob is a shard.JobCanceller. The job may have ended since the restored state, and its keys may have been written again.
func CancelRestoredJob(stored *metadatapb.Job, onlyIfOverwriting bool) (isChanged bool) {
	record, err := job.DecodeRecord(stored)
	// No scheduler runs an unreadable record, so it must not fail the restore.
	if err != nil || job.HasEnded(record) || onlyIfOverwriting && !record.Plan.GetOverwrites() {
		return false
	}
	// An appended field overrides the earlier one. Encoding the record again would order its map differently on each replica.
	cancellation, _ := (&jobpb.Record{CancelRequested: true}).MarshalVT() // The message has no field that can fail.
	stored.Body = slices.Concat(stored.Body, cancellation)
	return true
}
