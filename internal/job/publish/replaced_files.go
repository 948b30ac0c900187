package publish

// A task that runs again may write other names than before. Its earlier files would then be duplicates.

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/mobula-store/mobula/internal/job"
	"github.com/mobula-store/mobula/internal/job/jobpb"
	jobplan "github.com/mobula-store/mobula/internal/job/plan"
	jobresult "github.com/mobula-store/mobula/internal/job/result"
	"github.com/mobula-store/mobula/internal/job/shuffle"
	"github.com/mobula-store/mobula/internal/metadata"
	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
)

// earlierJob is a job whose files this one replaces.
type earlierJob struct {
	id string
	// isReused is set with --reuse and --overwrite, and otherwise the job is a predecessor of this retry.
	isReused bool
}

// currentFiles describes the successful results of one stage of this job.
type currentFiles struct {
	// hasSucceeded is indexed by getTaskName.
	hasSucceeded, hasName map[string]bool
}

// DeleteReplacedFiles follows a stage. It deletes the files that a successful task has published in an earlier job, and no longer has.
// Those jobs are a retry's predecessors and, with --reuse and --overwrite, the earlier runs of the leading maps.
func (p *Publisher) DeleteReplacedFiles(ctx context.Context, stage uint32) error {
	isRepeatedRun := p.plan.ReusedJobId != "" && p.plan.Overwrites && jobplan.HasLeadingMap(p.plan)
	replacesRuns := isRepeatedRun && stage == 0
	if p.plan.PublishBucket == nil || p.pinOwnerID == "" && !replacesRuns {
		return nil
	}
	var earlierJobs []earlierJob
	if err := p.retry(func() (err error) { earlierJobs, err = p.listPredecessors(ctx); return err }); err != nil {
		return err
	}
	current, err := p.listCurrentFiles(ctx, stage)
	if err == nil && replacesRuns {
		var runs []earlierJob
		runs, err = p.listEarlierRuns(ctx, current)
		earlierJobs = append(earlierJobs, runs...)
	}
	for _, earlier := range earlierJobs {
		if err != nil {
			break
		}
		err = p.visitResults(ctx, earlier.id, stage, func(publications []*Publication) error {
			replaced := slices.DeleteFunc(listFiles(publications), func(file *targetFile) bool {
				return !current.hasSucceeded[file.publication.getTaskName()] || current.hasName[file.Name]
			})
			return p.visitFiles(ctx, replaced, func(file *targetFile) error { return p.deleteReplacedFile(ctx, earlier, file) })
		})
	}
	return err
}

func (p *Publisher) listCurrentFiles(ctx context.Context, stage uint32) (*currentFiles, error) {
	current := &currentFiles{hasSucceeded: map[string]bool{}, hasName: map[string]bool{}}
	return current, p.visitResults(ctx, p.plan.Id, stage, func(publications []*Publication) error {
		for _, publication := range publications {
			current.hasSucceeded[publication.getTaskName()] = true
			for _, file := range publication.files {
				current.hasName[file.Name] = true
			}
		}
		return nil
	})
}

// getTaskName identifies the publication's task within its stage, in any job.
func (p *Publication) getTaskName() string { return cmp.Or(p.provenance.InputUrl, string(p.rowKey)) }

// visitResults streams the successful results of a job's stage, as publications of this job.
func (p *Publisher) visitResults(
	ctx context.Context, jobID string, stage uint32, visit func([]*Publication) error,
) error {
	return p.retry(func() error {
		return shuffle.ScanRows(ctx, p.objects.Metadata, jobID, stage, false, func(rows []*metadatapb.TaskResult) error {
			var publications []*Publication
			for _, row := range rows {
				result, err := jobresult.DecodeResult(row)
				if err != nil {
					return err
				}
				if !row.Failed {
					publications = append(publications, p.newPublication(stage, row.Task, result))
				}
			}
			return visit(publications)
		})
	})
}

// deleteReplacedFile deletes the version that the earlier job's result lists, and never a later one.
func (p *Publisher) deleteReplacedFile(ctx context.Context, earlier earlierJob, file *targetFile) error {
	stored, err := findObject(ctx, p.objects, file.FileLocation)
	origin := stored.GetAttributes().GetProvenance()
	isReplaced := origin.GetJobId() == earlier.id && !origin.GetIsShared()
	if earlier.isReused {
		// A file that was reused in place has the provenance of a still earlier job.
		isReplaced = origin.GetInputUrl() == file.publication.provenance.InputUrl
	}
	if isReplaced && holdsFile(stored, file.OutputFile) {
		// The epoch keeps a superseded scheduler from deleting anything.
		condition := &metadatapb.Condition{SourceBlobId: stored.Blob.Id, JobId: p.plan.Id, JobEpoch: p.epoch}
		condition.Etag = stored.FormatETag()
		err = p.objects.DeleteObject(ctx, file.Bucket, file.Key, condition)
	}
	if errors.Is(err, metadata.ErrPartChanged) || errors.Is(err, metadata.ErrPreconditionFailed) {
		return nil
	}
	return ignoreDeletedBucket(err)
}

func ignoreDeletedBucket(err error) error {
	if shuffle.IsBucketDeleted(err) {
		return nil
	}
	return err
}

// findRecord returns nil if the job does not exist.
func (p *Publisher) findRecord(ctx context.Context, id string) (*jobpb.Record, error) {
	record, err := job.GetRecord(ctx, p.objects.Metadata, id)
	if errors.Is(err, metadata.ErrNoSuchJob) {
		return nil, nil
	}
	return record, err
}

// listPredecessors returns none if another job over the snapshot is running or has succeeded, because it may have
// reused their files in place. Only a retry that format version 2 started can have such a sibling; see checkFileUsers.
func (p *Publisher) listPredecessors(ctx context.Context) (predecessors []earlierJob, _ error) {
	if p.pinOwnerID == "" {
		return nil, nil
	}
	for ids := []string{p.pinOwnerID}; len(ids) > 0; ids = ids[1:] {
		record, err := p.findRecord(ctx, ids[0])
		if err != nil {
			return nil, err
		}
		if state := record.GetState(); hasEndedWithoutSuccess(record) {
			predecessors = append(predecessors, earlierJob{id: ids[0]})
		} else if ids[0] != p.plan.Id && (state == jobpb.State_STATE_RUNNING || state == jobpb.State_STATE_SUCCEEDED) {
			return nil, nil
		}
		ids = append(ids, record.GetPinUserIds()...)
	}
	return predecessors, nil
}
