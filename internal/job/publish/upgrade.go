package publish

// Before format version 4, a result was committed without reservations, and its files were staged in any shard.
// They were then copied, and their staged objects deleted. An upgrade may have interrupted that.

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"github.com/mobula-store/mobula/internal/format"
	"github.com/mobula-store/mobula/internal/job"
	"github.com/mobula-store/mobula/internal/metadata"
	"github.com/mobula-store/mobula/internal/object"
	"github.com/mobula-store/mobula/internal/rpc"
)

// copyOldFiles returns ErrUnpublishable if any file remains. It copies no file of a result that has a conflict.
func (p *Publisher) copyOldFiles(ctx context.Context, files []*targetFile) error {
	var failures sync.Map
	for _, step := range []func(context.Context, *targetFile) error{p.checkOldFile, p.copyOldFile} {
		if err := p.visitFiles(ctx, files, func(file *targetFile) error {
			if _, hasFailed := failures.Load(file.publication); hasFailed {
				return nil
			}
			err := step(ctx, file)
			isRepeatable := rpc.IsTransient(err) && rpc.GetCode(err) != rpc.NoSpace
			if err == nil || isRepeatable || errors.Is(err, metadata.ErrJobRevision) {
				return err
			}
			// The cause is not wrapped, because a lack of space would make the whole transient.
			failures.Store(file.publication, fmt.Errorf("%w: the upgrade interrupted the publication of %s: %s",
				ErrUnpublishable, file.FileLocation, err.Error()))
			return ctx.Err()
		}); err != nil {
			return err
		}
	}
	for _, failure := range failures.Range {
		return failure.(error)
	}
	return nil
}

func (p *Publisher) getStagedSource(file *targetFile) fileSource {
	return fileSource{getStagedLocation(p.plan, file.publication.stage, file.OutputFile), file.OutputFile}
}

// checkOldFile sets the file's condition if it still has to be copied.
func (p *Publisher) checkOldFile(ctx context.Context, file *targetFile) error {
	staged, err := findObject(ctx, p.objects, p.getStagedSource(file).FileLocation)
	if staged == nil {
		return err
	}
	if !holdsFile(staged, file.OutputFile) {
		return errors.New("another client wrote the key, so the task's files were being deleted")
	}
	isPublished, err := p.isOldFilePublished(ctx, file)
	if err != nil {
		return err
	}
	if isPublished {
		return DeleteStagedFile(ctx, p.objects, p.plan, file.publication.stage, file.OutputFile)
	}
	return p.checkTarget(ctx, file)
}

func (p *Publisher) isOldFilePublished(ctx context.Context, file *targetFile) (bool, error) {
	if file.publication.formatVersion >= format.Version3 {
		// Without a reservation a link changes nothing, and tells whether the shard has recorded the publication.
		err := p.linkFiles(ctx, []*targetFile{file})
		if errors.Is(err, ErrUnpublishable) {
			return false, nil
		}
		return true, err
	}
	current, err := findObject(ctx, p.objects, file.FileLocation)
	if err != nil || p.isOwnObject(current) && holdsFile(current, file.OutputFile) {
		return true, err
	}
	return false, errors.New("a client may have replaced or deleted it since; retry the job to publish it")
}

// copyOldFile copies at most once, since the target's shard records the staged ID in the entry that applies the copy.
func (p *Publisher) copyOldFile(ctx context.Context, file *targetFile) error {
	if file.condition == nil {
		return nil
	}
	record, err := job.GetRecord(ctx, p.objects.Metadata, p.plan.Id)
	if err != nil {
		return err
	}
	if record.CancelRequested {
		return errors.New("the job has been cancelled")
	}
	file.condition.JobId, file.condition.JobEpoch, file.condition.PublicationId = p.plan.Id, p.epoch, file.StagedId
	request := object.CopyRequest{Bucket: file.Bucket, Key: file.Key, Condition: file.condition}
	err = p.getStagedSource(file).copyObject(ctx, p.objects, request, file.attributes)
	if err != nil && !errors.Is(err, metadata.ErrResultExists) {
		return err
	}
	file.condition = nil
	// After an error SweepIntermediates deletes it.
	_ = DeleteStagedFile(ctx, p.objects, p.plan, file.publication.stage, file.OutputFile)
	return nil
}
