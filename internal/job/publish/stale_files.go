package publish

// A file that is not provably replaced may be irreplaceable, so no job deletes it. But a later step would take it for
// part of the cohort, so the job fails. See journal/deletions-by-jobs.md.

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	jobplan "github.com/mobula-store/mobula/internal/job/plan"
	"github.com/mobula-store/mobula/internal/job/shuffle"
	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
	"github.com/mobula-store/mobula/internal/object"
)

const maxListedStaleFileCount = 10

// recordIfStale takes a file that stays.
func (p *Publisher) recordIfStale(ctx context.Context, current *currentFiles, file *earlierFile) error {
	isStale, err := p.isStale(ctx, current, file)
	if isStale {
		p.recordStaleFile(file.FileLocation, file.stored)
	}
	return err
}

func (p *Publisher) recordStaleFile(location FileLocation, stored *metadatapb.Object) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.staleWriterIDs[strings.TrimPrefix(location.Key, p.plan.PublishPrefix)] = stored.Attributes.Provenance.JobId
}

// recordMovedFiles records the files that a related job has written with the commands of the current stage, but in another stage.
func (p *Publisher) recordMovedFiles(ctx context.Context, current *currentFiles, runs map[string]*earlierRun) error {
	hasMovedStage := func(run *earlierRun) bool { return run != nil && run.isRelated && len(run.movedPhases) > 0 }
	if !slices.ContainsFunc(slices.Collect(maps.Values(runs)), hasMovedStage) {
		return nil
	}
	return p.visitOtherOutputs(ctx, current, func(location FileLocation, stored *metadatapb.Object) error {
		origin := stored.Attributes.Provenance
		if run := runs[origin.JobId]; hasMovedStage(run) && run.isPublishedKey(location.Key) && origin.InputUrl == "" && slices.Contains(run.movedPhases, origin.Phase) {
			p.recordStaleFile(location, stored)
		}
		return nil
	})
}

// isStale reports whether file is from another run of one of this job's tasks, or from a task that the cohort has lost.
// The files of another reduce command, of another step, and of an input that merely is not selected stand beside this job's.
func (p *Publisher) isStale(ctx context.Context, current *currentFiles, file *earlierFile) (bool, error) {
	run, stage, origin := file.run, current.stage, file.stored.Attributes.Provenance
	hasSameTasks := stage == 0 || !run.hasKnownPrefix() || jobplan.HasSameStage(run.plan, p.plan, stage)
	switch {
	case !hasSameTasks && run.hasSameCommands && (file.hasSucceededAgain(current) || !jobplan.HasSameGrouping(run.plan, p.plan, stage)):
		// The same commands have run after another number of maps, or in other tasks.
		return run.isRelated, nil
	case file.hasSucceededAgain(current):
		return hasSameTasks && (run.isRevision || p.plan.Overwrites && jobplan.IsSameAnalysis(run.plan, p.plan, stage)), nil
	case !run.isRelated || !hasSameTasks && !jobplan.HasSameGrouping(run.plan, p.plan, stage):
		return false, nil
	case p.plan.Table != nil:
		return true, nil
	case stage == 0:
		return p.isInputDeleted(ctx, origin.InputUrl)
	case run.hasDeletedInput[file.taskKey]:
		return true, nil
	case origin.GroupInputUrl != "":
		return p.isInputDeleted(ctx, origin.GroupInputUrl)
	}
	// Nothing shows that a removed job of format version 4, or one with groups of a variable, has lost no input.
	return len(run.plan.Stages) == 0 && (run.hasKnownPrefix() || run.hasSameCommands), nil
}

// isInputDeleted takes a result of jobplan.DescribeInput. It is false for a row of --tasks, which has no input.
func (p *Publisher) isInputDeleted(ctx context.Context, description string) (bool, error) {
	url := jobplan.FormatInput(description, false)
	if url == "" {
		return false, nil
	}
	bucketName, key, _ := strings.Cut(strings.TrimPrefix(url, "s3://"), "/")
	var stored *metadatapb.Object
	bucket, err := p.objects.ResolveBucket(ctx, bucketName)
	if err == nil {
		stored, err = findObject(ctx, p.objects, FileLocation{bucket, key})
	}
	if errors.Is(err, object.ErrNoSuchBucket) || shuffle.IsBucketDeleted(err) {
		return true, nil
	}
	return stored == nil && err == nil, err
}

// DescribeStaleFiles follows the last stage. If all tasks have succeeded, it returns the job's error for the files that
// ResolveEarlierFiles has recorded, or could not examine.
func (p *Publisher) DescribeStaleFiles(ctx context.Context) (string, error) {
	if p.current == nil || p.current.hasFailure {
		return "", nil
	}
	var files []*targetFile
	for name := range p.staleWriterIDs {
		if !p.current.hasName[name] {
			files = append(files, &targetFile{FileLocation: FileLocation{p.plan.PublishBucket, p.plan.PublishPrefix + name}})
		}
	}
	var urls []string
	// The later stages may have taken hours.
	err := p.visitObjects(ctx, files, func(file *targetFile, stored *metadatapb.Object) error {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		if stored.GetAttributes().GetProvenance().GetJobId() == p.staleWriterIDs[strings.TrimPrefix(file.Key, p.plan.PublishPrefix)] {
			urls = append(urls, file.FileLocation.String())
		}
		return nil
	})
	if err == nil {
		err = p.interruption
	}
	if errors.Is(err, errInterrupted) {
		return fmt.Sprintf("all tasks succeeded, but %v; repeat the job with --reuse %s", err, p.plan.Id), nil
	}
	slices.Sort(urls)
	return formatStaleFiles(urls, p.plan.Id), ignoreDeletedBucket(err)
}

func formatStaleFiles(urls []string, jobID string) string {
	if len(urls) == 0 {
		return ""
	}
	list := strings.Join(urls[:min(len(urls), maxListedStaleFileCount)], ", ")
	if len(urls) > maxListedStaleFileCount {
		list += fmt.Sprintf(" and %d more", len(urls)-maxListedStaleFileCount)
	}
	return fmt.Sprintf("all tasks succeeded, but the --publish prefix also has files of other runs that no task of "+
		"this job wrote: %s; delete or move them, restore their rows or inputs, or publish to another prefix, and repeat "+
		"the job with --reuse %s; if they belong there, omit --reuse", list, jobID)
}
