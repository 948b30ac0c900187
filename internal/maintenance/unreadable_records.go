package maintenance

import (
	"context"
	"slices"

	"github.com/mobula-store/mobula/internal/blob/blobpb"
	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
	"github.com/mobula-store/mobula/internal/object"
)

// SelectUnreadableRecords returns the records of which no node confirms a copy. It leaves out those that have changed
// since page was read.
func SelectUnreadableRecords(ctx context.Context, objects *object.Service,
	page []*metadatapb.BlobRecord,
) ([]*metadatapb.BlobRecord, error) {
	problems := (&Checker{Objects: objects}).checkCopies(ctx, page)
	var records []*metadatapb.BlobRecord
	var copies []*blobpb.Copy
	for _, record := range page {
		if !slices.ContainsFunc(record.Blob.Copies, func(named *blobpb.Copy) bool { return problems[named] == "" }) {
			records, copies = append(records, record), append(copies, record.Blob.Copies...)
		}
	}
	ctx, cancel := context.WithTimeout(ctx, object.RequestTimeout)
	defer cancel()
	statuses, err := objects.Metadata.ClassifyCopiesByMajority(ctx, copies)
	if err != nil {
		return nil, err
	}
	var unchanged []*metadatapb.BlobRecord
	for _, record := range records {
		own := statuses[:len(record.Blob.Copies)]
		if !slices.ContainsFunc(own, func(status metadatapb.CopyStatus) bool { return status != metadatapb.CopyStatus_COPY_STATUS_REFERENCED }) {
			unchanged = append(unchanged, record)
		}
		statuses = statuses[len(own):]
	}
	return unchanged, nil
}
