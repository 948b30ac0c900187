package publish

// A task that runs again may write other names than before. Its earlier files would then be duplicates.

import (
	"bytes"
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

// currentFiles describes this job's results up to one stage.
type currentFiles struct {
	// hasSucceeded has the task names of that stage. hasName has the file names of all those stages.
	hasSucceeded, hasName map[string]bool
	hasFailure            bool
}

// DeleteReplacedFiles follows a stage. It deletes the files that a successful task has published in an earlier job, and
// no longer has. Those jobs are a retry's predecessors and, with --reuse and --overwrite, the earlier runs of the stage.
func (p *Publisher) DeleteReplacedFiles(ctx context.Context, stage uint32) error {
	replacesRuns := p.plan.ReusedJobId != "" && p.plan.Overwrites && !jobplan.IsPassThrough(p.plan, stage)
	if p.plan.PublishBucket == nil || p.pinOwnerID == "" && !replacesRuns {
		return nil
	}
	var runs []*earlierRun
	if err := p.retry(func() (err error) { runs, err = p.listPredecessors(ctx); return err }); err != nil {
		return err
	}
	current, err := p.listCurrentFiles(ctx, stage)
	// A reducer that lacks a failed task's output may also lack files for that reason alone.
	if replacesRuns = replacesRuns && (stage == 0 || !current.hasFailure); err == nil && replacesRuns {
		var reused []*earlierRun
		reused, err = p.listEarlierRuns(ctx, current, func(run *earlierRun) bool { return p.mayRepeatStage(run, stage) })
		runs = append(runs, reused...)
	}
	if err != nil {
		return err
	}
	for _, run := range runs {
		if len(run.plan.Stages) == 0 {
			continue // A tombstone has no results.
		}
		err := p.visitResults(ctx, run.plan, stage, func(publications []*Publication, _ bool) error {
			replaced := slices.DeleteFunc(listFiles(publications), func(file *targetFile) bool {
				return !current.hasSucceeded[file.publication.getTaskName()] || current.hasName[file.Name]
			})
			return p.visitFiles(ctx, replaced, func(file *targetFile) error {
				stored, err := findObject(ctx, p.objects, file.FileLocation)
				if file.isPublishedAs(stored) {
					return p.deleteReplacedFile(ctx, run, file.FileLocation, stored)
				}
				return ignoreDeletedBucket(err)
			})
		})
		if err != nil {
			return err
		}
	}
	return p.visitRemovedRunFiles(ctx, current, runs, func(run *earlierRun, location FileLocation, stored *metadatapb.Object) error {
		switch {
		case !p.hasRepeatedTask(current, stage, stored.Attributes.Provenance):
		case run.isPredecessor || run.hasKnownPrefix():
			return p.deleteReplacedFile(ctx, run, location, stored)
		default: // The run may have had a longer prefix, or another reduce command.
			p.addStaleFile(location)
		}
		return nil
	})
}

// mayRepeatStage reports whether this job's stage replaces that of run, which is certain if run.hasKnownPrefix.
// Another reduce command over the same maps is a second analysis, whose files stand beside those of the first.
func (p *Publisher) mayRepeatStage(run *earlierRun, stage uint32) bool {
	switch {
	case !run.hasKnownPrefix():
		return run.isRelated
	case stage == 0:
		return run.isRelated || run.hasSameMaps
	}
	digests, ownDigests := jobplan.ListStageDigests(run.plan), jobplan.ListStageDigests(p.plan)
	return run.isRelated && int(stage) < len(digests) && bytes.Equal(digests[stage], ownDigests[stage])
}

// hasRepeatedTask reports whether origin names a task of stage that has succeeded in this job.
func (p *Publisher) hasRepeatedTask(current *currentFiles, stage uint32, origin *metadatapb.Provenance) bool {
	switch {
	case stage == 0:
		return current.hasSucceeded[origin.InputUrl]
	case origin.InputUrl != "" || origin.Phase != jobplan.GetLastPhase(p.plan, stage):
		return false
	case jobplan.HasGroups(p.plan, stage):
		return current.hasSucceeded[origin.Group]
	}
	return !current.hasFailure // origin lacks the reducer's index.
}

func (p *Publisher) listCurrentFiles(ctx context.Context, lastStage uint32) (_ *currentFiles, err error) {
	current := &currentFiles{hasName: map[string]bool{}}
	for stage := uint32(0); stage <= lastStage && err == nil; stage++ {
		current.hasSucceeded = map[string]bool{}
		err = p.visitResults(ctx, p.plan, stage, func(publications []*Publication, hasFailure bool) error {
			current.hasFailure = current.hasFailure || hasFailure
			for _, publication := range publications {
				current.hasSucceeded[publication.getTaskName()] = true
				for _, file := range publication.files {
					current.hasName[file.Name] = true
				}
			}
			return nil
		})
	}
	return current, err
}

// visitResults streams the successful results of a stage of plan, which has this job's prefix, in pages.
func (p *Publisher) visitResults(
	ctx context.Context, plan *jobpb.Plan, stage uint32, visit func(page []*Publication, hasFailure bool) error,
) error {
	return p.retry(func() error {
		return shuffle.ScanRows(ctx, p.objects.Metadata, plan.Id, stage, false, func(rows []*metadatapb.TaskResult) error {
			var publications []*Publication
			for _, row := range rows {
				result, err := jobresult.DecodeResult(row)
				if err != nil {
					return err
				}
				if !row.Failed {
					publications = append(publications, newPublication(plan, stage, row.Task, result))
				}
			}
			return visit(publications, len(publications) < len(rows))
		})
	})
}

// isPublishedAs reports whether stored is this file of a committed result, and not a later object with its key.
func (f *targetFile) isPublishedAs(stored *metadatapb.Object) bool {
	origin, own := stored.GetAttributes().GetProvenance(), f.publication.newProvenance()
	if f.publication.stage == 0 {
		// A file that was reused in place has the provenance of a still earlier job.
		return origin.GetInputUrl() == own.InputUrl && holdsFile(stored, f.OutputFile)
	}
	return origin.GetJobId() == own.JobId && holdsFile(stored, f.OutputFile)
}

// deleteReplacedFile deletes stored, which is a file of run, and never a later version.
func (p *Publisher) deleteReplacedFile(
	ctx context.Context, run *earlierRun, location FileLocation, stored *metadatapb.Object,
) error {
	if origin := stored.Attributes.Provenance; run.isPredecessor && (origin.JobId != run.plan.Id || origin.IsShared) {
		return nil
	}
	// The epoch keeps a superseded scheduler from deleting anything.
	condition := &metadatapb.Condition{SourceBlobId: stored.Blob.Id, JobId: p.plan.Id, JobEpoch: p.epoch}
	condition.Etag = stored.FormatETag()
	err := p.objects.DeleteObject(ctx, location.Bucket, location.Key, condition)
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
func (p *Publisher) listPredecessors(ctx context.Context) (predecessors []*earlierRun, _ error) {
	if p.pinOwnerID == "" {
		return nil, nil
	}
	for ids := []string{p.pinOwnerID}; len(ids) > 0; ids = ids[1:] {
		record, err := p.findRecord(ctx, ids[0])
		if err != nil {
			return nil, err
		}
		if state := record.GetState(); hasEndedWithoutSuccess(record) {
			predecessors = append(predecessors, &earlierRun{plan: record.Plan, isPredecessor: true})
		} else if ids[0] != p.plan.Id && (state == jobpb.State_STATE_RUNNING || state == jobpb.State_STATE_SUCCEEDED) {
			return nil, nil
		}
		ids = append(ids, record.GetPinUserIds()...)
	}
	return predecessors, nil
}
