package publish

// The files of other jobs under this job's prefix, and the tasks that wrote them.

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/mobula-store/mobula/internal/job/jobpb"
	jobplan "github.com/mobula-store/mobula/internal/job/plan"
	jobresult "github.com/mobula-store/mobula/internal/job/result"
	"github.com/mobula-store/mobula/internal/job/shuffle"
	"github.com/mobula-store/mobula/internal/metadata"
	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
)

const listingPageSize = 1000

var (
	errInterrupted   = errors.New("the --publish prefix may still have files of earlier runs")
	errCancelled     = fmt.Errorf("%w, because the job was cancelled", errInterrupted)
	errAccessRevoked = fmt.Errorf("%w, because the submitter may no longer write there", errInterrupted)
)

// earlierFile is an object that a task of run has published, and whose name none of this job's results has.
type earlierFile struct {
	FileLocation
	stored *metadatapb.Object
	run    *earlierRun
	// taskKey is that of Publication.getTaskKey. Without isTaskExact it comes from the provenance, which does not
	// distinguish identical rows, or reducers.
	taskKey     string
	isTaskExact bool
}

func (f *earlierFile) hasSucceededAgain(current *currentFiles) bool {
	return current.hasSucceeded[current.stage][f.taskKey]
}

// visitEarlierFiles calls visit concurrently, and possibly twice, for each file of runs in the stage of current.
func (p *Publisher) visitEarlierFiles(
	ctx context.Context, current *currentFiles, runs map[string]*earlierRun, visit func(*earlierFile) error,
) error {
	for _, run := range runs {
		if int(current.stage) >= len(run.plan.Stages) {
			continue
		}
		err := p.visitResults(ctx, run.plan, current.stage, func(publications []*Publication, _ bool) error {
			isCurrent := func(file *targetFile) bool { return current.hasName[file.Name] }
			return p.visitObjects(ctx, slices.DeleteFunc(listFiles(publications), isCurrent), func(file *targetFile, stored *metadatapb.Object) error {
				if !file.isPublishedAs(stored) {
					return nil
				}
				return visit(&earlierFile{file.FileLocation, stored, run, file.publication.getTaskKey(), true})
			})
		})
		if err != nil {
			return err
		}
	}
	return p.visitRemovedRunFiles(ctx, current, runs, visit)
}

// isPublishedAs reports whether stored is this file of a committed result, and not a later object with its key.
func (f *targetFile) isPublishedAs(stored *metadatapb.Object) bool {
	origin, own := stored.GetAttributes().GetProvenance(), f.publication.newProvenance()
	// A file that was reused in place has the provenance of a still earlier job.
	hasSameWriter := origin.GetJobId() == own.JobId || !f.isStaged()
	return hasSameWriter && origin.GetInputUrl() == own.InputUrl && holdsFile(stored, f.OutputFile)
}

// visitRemovedRunFiles covers the jobs among runs whose results a removal or a restore has deleted. The objects' provenance identifies
// their files. The call must follow the scans of the results, so that it covers a job that was removed during its scan.
func (p *Publisher) visitRemovedRunFiles(
	ctx context.Context, current *currentFiles, runs map[string]*earlierRun, visit func(*earlierFile) error,
) error {
	removedRuns, isRestored := map[string]*earlierRun{}, map[string]bool{}
	for id, run := range runs {
		var record *jobpb.Record
		var restoredShardIDs []uint32
		if err := p.retry(func() (err error) {
			if record, err = p.findRecord(ctx, id); err == nil {
				restoredShardIDs, err = p.objects.Metadata.ListShardsWithoutJob(ctx, id)
			}
			return err
		}); err != nil {
			return err
		}
		if record.GetRemoved() || len(run.plan.Stages) == 0 {
			removedRuns[id] = run
		} else if len(restoredShardIDs) > 0 {
			removedRuns[id], isRestored[id] = run, true
		}
	}
	if len(removedRuns) == 0 {
		return nil
	}
	return p.visitOtherOutputs(ctx, current, func(location FileLocation, stored *metadatapb.Object) error {
		origin := stored.Attributes.Provenance
		file := &earlierFile{FileLocation: location, stored: stored, run: removedRuns[origin.JobId]}
		switch {
		case file.run == nil || !file.run.isPublishedKey(location.Key) || (origin.InputUrl != "") != (current.stage == 0):
			return nil
		case current.stage == 0:
			file.taskKey, file.isTaskExact = jobplan.ComputeTaskKey(origin.InputUrl, 0), !jobplan.IsRowDescription(origin.InputUrl)
		case origin.Phase != p.getLastPhase(file.run, current.stage):
			return nil
		case jobplan.HasGroups(p.plan, current.stage):
			file.taskKey, file.isTaskExact = origin.Group, true
		default:
			file.taskKey = string(jobplan.GetRowKey(p.plan, &jobpb.Task{Stage: current.stage}))
		}
		// Incomplete results prove no replacement.
		file.isTaskExact = file.isTaskExact && !isRestored[origin.JobId]
		return visit(file)
	})
}

// getLastPhase returns the phase that the stage's files of a removed run name. Unless it has the same groups, this job's is assumed.
func (p *Publisher) getLastPhase(run *earlierRun, stage uint32) uint32 {
	if grouped := jobplan.FindSameGrouping(run.plan, p.plan, stage); grouped != nil {
		return grouped.LastPhase
	}
	return jobplan.GetLastPhase(p.plan, stage)
}

// visitOtherOutputs calls visit concurrently for the other jobs' objects under the prefix that current does not name.
func (p *Publisher) visitOtherOutputs(
	ctx context.Context, current *currentFiles, visit func(FileLocation, *metadatapb.Object) error,
) error {
	for options := (metadata.ListOptions{Prefix: p.plan.PublishPrefix, Limit: listingPageSize}); ; {
		var listing *metadata.Listing
		err := p.retry(func() (err error) {
			listing, err = p.objects.ListObjects(ctx, p.plan.PublishBucket, options)
			return err
		})
		if err != nil {
			return err
		}
		var others []*targetFile
		for _, stored := range listing.Objects {
			if !current.hasName[strings.TrimPrefix(stored.Key, p.plan.PublishPrefix)] {
				others = append(others, &targetFile{FileLocation: FileLocation{p.plan.PublishBucket, stored.Key}})
			}
		}
		err = p.visitObjects(ctx, others, func(file *targetFile, stored *metadatapb.Object) error {
			if stored.GetAttributes().GetProvenance().GetJobId() == "" || p.isOwnObject(stored) {
				return nil
			}
			return visit(file.FileLocation, stored)
		})
		if err != nil || !listing.Truncated {
			return err
		}
		options.StartAfter = listing.NextStartAfter
	}
}

// visitObjects calls visit concurrently for those of files whose keys exist. Before each page of them it fails with
// errInterrupted if the job has been cancelled, or its submitter has lost the prefix.
func (p *Publisher) visitObjects(ctx context.Context, files []*targetFile, visit func(*targetFile, *metadatapb.Object) error) error {
	for page := range slices.Chunk(files, listingPageSize) {
		if err := p.retry(func() error { return p.checkInterruption(ctx) }); err != nil {
			return err
		}
		err := p.visitFiles(ctx, page, func(file *targetFile) error {
			stored, err := findObject(ctx, p.objects, file.FileLocation)
			if stored == nil {
				return err
			}
			return visit(file, stored)
		})
		if err != nil {
			return err
		}
	}
	return nil
}

func (p *Publisher) checkInterruption(ctx context.Context) error {
	record, err := p.findRecord(ctx, p.plan.Id)
	if err != nil {
		return err
	}
	if record.GetCancelRequested() {
		return errCancelled
	}
	clusterMap, err := p.objects.RefreshMap(ctx)
	if err == nil && !p.isOwnerAllowed(clusterMap) {
		return errAccessRevoked
	}
	return err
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
