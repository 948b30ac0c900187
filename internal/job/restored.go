package job

import "github.com/mobula-store/mobula/internal/metadata/metadatapb"

// CancelOverwritingJob cancels a running job of a restored backup if it may replace objects.
// It may have been cancelled or have ended since, and its keys may have been written again.
func CancelOverwritingJob(stored *metadatapb.Job) error {
	record, err := decodeRecord(stored)
	if err != nil || HasEnded(record) || !record.Plan.GetOverwrites() {
		return nil //nolint:nilerr // No scheduler runs an unreadable record, so it must not fail the restore.
	}
	record.CancelRequested = true
	stored.Body, err = record.MarshalVT()
	return err
}
