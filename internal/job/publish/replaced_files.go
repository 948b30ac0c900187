package publish

// A task that runs again may write other names than before. Its earlier files would then be duplicates, so the job
// deletes those that are provably replaced, and fails for the others. See journal/deletions-by-jobs.md.

import (
	"context"
	"errors"

	"github.com/mobula-store/mobula/internal/cluster"
	jobplan "github.com/mobula-store/mobula/internal/job/plan"
	"github.com/mobula-store/mobula/internal/job/shuffle"
	"github.com/mobula-store/mobula/internal/metadata"
	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
)

// currentFiles describes this job's results up to one stage.
type currentFiles struct {
	stage uint32
	// hasSucceeded has the keys of the successful tasks of each stage. hasName has the file names of all stages.
	hasSucceeded []map[string]bool
	hasName      map[string]bool
	hasFailure   bool
}

// ResolveEarlierFiles follows a stage. Of the files that other jobs have published in that stage and this job lacks, it
// deletes the replaced ones, and records those that would mix with this job's for DescribeStaleFiles.
func (p *Publisher) ResolveEarlierFiles(ctx context.Context, stage uint32) error {
	if p.plan.PublishBucket == nil || p.pinOwnerID+p.plan.ReusedJobId == "" || jobplan.IsPassThrough(p.plan, stage) {
		return nil
	}
	current, err := p.listCurrentFiles(ctx, stage)
	if err != nil {
		return err
	}
	p.current = current
	runs, err := p.listEarlierRuns(ctx, current)
	if err == nil {
		err = p.visitEarlierFiles(ctx, current, runs, func(file *earlierFile) error {
			if p.isReplaced(current, file, runs[file.stored.Attributes.Provenance.JobId]) {
				return p.deleteReplacedFile(ctx, file)
			}
			return p.recordIfStale(ctx, current, file)
		})
	}
	if err == nil {
		err = p.recordMovedFiles(ctx, current, runs)
	}
	if errors.Is(err, errInterrupted) {
		p.interruption, err = err, nil
	}
	return ignoreDeletedBucket(err)
}

// isReplaced reports whether the task that wrote file, in writer, has since run again with success, and the user has
// asked to replace its files. A reused result counts, because it passed through writer or is from a later run.
func (p *Publisher) isReplaced(current *currentFiles, file *earlierFile, writer *earlierRun) bool {
	switch {
	case writer == nil || !file.hasSucceededAgain(current):
		return false
	case writer.isPredecessor && file.run.isPredecessor:
		return !file.stored.Attributes.Provenance.IsShared && (current.stage == 0 && file.isTaskExact || !current.hasFailure)
	case !p.plan.Overwrites || !file.isTaskExact || !writer.isAncestor || !file.run.isAncestor:
		return false
	case !jobplan.IsSameAnalysis(writer.plan, p.plan, current.stage):
		return false
	}
	// A reducer that lacks an input may lack files for that reason alone.
	return current.stage == 0 || !current.hasFailure && writer.hasOnlyCurrentInputs
}

// deleteReplacedFile deletes file.stored, and never a later version.
func (p *Publisher) deleteReplacedFile(ctx context.Context, file *earlierFile) error {
	if !p.isOwnerAllowed(p.objects.Member.GetMap()) {
		return errAccessRevoked
	}
	// The epoch keeps a superseded scheduler from deleting anything.
	condition := &metadatapb.Condition{SourceBlobId: file.stored.Blob.Id, JobId: p.plan.Id, JobEpoch: p.epoch}
	condition.Etag = file.stored.FormatETag()
	err := p.objects.DeleteObject(ctx, file.Bucket, file.Key, condition)
	if errors.Is(err, metadata.ErrPartChanged) || errors.Is(err, metadata.ErrPreconditionFailed) {
		return nil
	}
	return err
}

func (p *Publisher) isOwnerAllowed(clusterMap *cluster.Map) bool {
	owner := clusterMap.GetUser(p.plan.OwnerId)
	return owner != nil && clusterMap.IsAllowedNow(owner, p.plan.PublishBucket, p.plan.PublishPrefix, cluster.PermissionWrite)
}

func (p *Publisher) listCurrentFiles(ctx context.Context, lastStage uint32) (_ *currentFiles, err error) {
	current := &currentFiles{stage: lastStage, hasName: map[string]bool{}}
	for stage := uint32(0); stage <= lastStage && err == nil; stage++ {
		current.hasSucceeded = append(current.hasSucceeded, map[string]bool{})
		err = p.visitResults(ctx, p.plan, stage, func(publications []*Publication, hasFailure bool) error {
			current.hasFailure = current.hasFailure || hasFailure
			for _, publication := range publications {
				current.hasSucceeded[stage][publication.getTaskKey()] = true
				for _, file := range publication.files {
					current.hasName[file.Name] = true
				}
			}
			return nil
		})
	}
	return current, err
}

func ignoreDeletedBucket(err error) error {
	if shuffle.IsBucketDeleted(err) {
		return nil
	}
	return err
}
