package publish

import (
	"context"
	"crypto/rand"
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
	archive := &jobpb.OutputFile{StagedId: rand.Text()[:stagedIDLength]}
	location := GetInitLocation(plan, archive)
	writer := objects.NewWriter(ctx, location.Bucket, location.Key, object.WriteOptions{SizeHint: content.Size(), LocalCopy: true})
	defer writer.Close()
	if _, err := writer.ReadFrom(content); err != nil {
		return nil, err
	}
	digest := writer.Finish()
	archive.Size, archive.Checksum = digest.Size, digest.Checksum
	_, err := writer.CommitObject(nil, nil)
	return archive, err
}

// CopyInitArchive gives plan the archive of an earlier job, under the same ID. It fails unless that is intact.
func CopyInitArchive(ctx context.Context, objects *object.Service, plan, earlier *jobpb.Plan, archive *jobpb.OutputFile) error {
	return fileSource{GetInitLocation(earlier, archive), archive}.linkTo(ctx, objects, GetInitLocation(plan, archive), nil, nil)
}
