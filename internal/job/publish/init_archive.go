package publish

import (
	"context"
	"io"

	"github.com/mobula-store/mobula/internal/job/jobpb"
	jobplan "github.com/mobula-store/mobula/internal/job/plan"
	"github.com/mobula-store/mobula/internal/object"
)

// GetInitLocation returns the hidden object with the files of the plan's init command. It counts for the submitter,
// and lasts as long as the job's intermediate outputs.
func GetInitLocation(plan *jobpb.Plan, archive *jobpb.OutputFile) FileLocation {
	return FileLocation{jobplan.GetIntermediateBucket(plan), getStagedLocation(plan, 0, archive).Key}
}

// StageInitArchive stores content in both sites, at a key that no other attempt names.
func StageInitArchive(ctx context.Context, objects *object.Service, plan *jobpb.Plan, content *io.SectionReader) (*jobpb.OutputFile, error) {
	archive := &jobpb.OutputFile{StagedId: generateStagedID()}
	return archive, writeStagedObject(ctx, objects, GetInitLocation(plan, archive), object.Destination{}, archive, content)
}

// CopyInitArchive gives plan the archive of an earlier job, under the same ID. It fails unless that is intact.
func CopyInitArchive(ctx context.Context, objects *object.Service, plan, earlier *jobpb.Plan, archive *jobpb.OutputFile) error {
	source, target := fileSource{GetInitLocation(earlier, archive), archive}, GetInitLocation(plan, archive)
	return source.copyObject(ctx, objects, object.CopyRequest{Bucket: target.Bucket, Key: target.Key}, nil)
}
