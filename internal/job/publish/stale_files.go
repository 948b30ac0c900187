package publish

// The files of a row that a table no longer has may be irreplaceable, so no job deletes them. But a later step would
// take them for part of the cohort. See journal/bugs/n354-output-links-and-stale-files.md.

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"

	"github.com/mobula-store/mobula/internal/job/jobpb"
	jobplan "github.com/mobula-store/mobula/internal/job/plan"
	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
)

const maxListedStaleFileCount = 10

// DescribeStaleFiles follows the last stage. If a job with a table and --reuse would succeed although its prefix has
// files of its earlier runs that it lacks, it returns the job's error.
func (p *Publisher) DescribeStaleFiles(ctx context.Context) (string, error) {
	if p.plan.PublishBucket == nil || p.plan.Table == nil || p.plan.ReusedJobId == "" {
		return "", nil
	}
	current, err := p.listCurrentFiles(ctx, uint32(len(p.plan.Stages)-1))
	if err != nil || current.hasFailure {
		return "", err
	}
	runs, err := p.listEarlierRuns(ctx, current, func(run *earlierRun) bool { return run.isRelated })
	if err != nil {
		return "", err
	}
	var urls []string
	var mutex sync.Mutex
	addLocation := func(location FileLocation) {
		mutex.Lock()
		defer mutex.Unlock()
		urls = append(urls, location.String())
	}
	recordStaleFile := func(file *targetFile) error {
		stored, err := findObject(ctx, p.objects, file.FileLocation)
		if file.isPublishedAs(stored) {
			addLocation(file.FileLocation)
		}
		return ignoreDeletedBucket(err)
	}
	for _, run := range runs {
		for stage := range uint32(len(run.plan.Stages)) {
			err := p.visitResults(ctx, run.plan, stage, func(publications []*Publication, _ bool) error {
				isCurrent := func(file *targetFile) bool { return current.hasName[file.Name] }
				return p.visitFiles(ctx, slices.DeleteFunc(listFiles(publications), isCurrent), recordStaleFile)
			})
			if err != nil {
				return "", err
			}
		}
	}
	// This follows the scans, so that it also covers a job whose results were deleted during them.
	if err := p.visitRemovedRunFiles(ctx, current, runs, addLocation); err != nil {
		return "", err
	}
	slices.Sort(urls)
	return formatStaleFiles(slices.Compact(urls), p.plan.Id), nil
}

// visitRemovedRunFiles calls visit concurrently for the published files of the removed jobs among runs that current
// does not name. A removed job has no results, so the objects' provenance identifies its files.
func (p *Publisher) visitRemovedRunFiles(
	ctx context.Context, current *currentFiles, runs []*earlierRun, visit func(FileLocation),
) error {
	outputRootByJobID := map[string]string{}
	for _, run := range runs {
		var record *jobpb.Record
		if err := p.retry(func() (err error) { record, err = p.findRecord(ctx, run.plan.Id); return err }); err != nil {
			return err
		}
		if record.GetRemoved() {
			outputRootByJobID[run.plan.Id] = jobplan.GetOutputRoot(run.plan)
		}
	}
	if len(outputRootByJobID) == 0 {
		return nil
	}
	return p.visitOtherOutputs(ctx, current, func(location FileLocation, origin *metadatapb.Provenance) {
		// The job's stdout outputs may also lie under the prefix.
		if root, isRemoved := outputRootByJobID[origin.JobId]; isRemoved && !strings.HasPrefix(location.Key, root) {
			visit(location)
		}
	})
}

func formatStaleFiles(urls []string, jobID string) string {
	if len(urls) == 0 {
		return ""
	}
	list := strings.Join(urls[:min(len(urls), maxListedStaleFileCount)], ", ")
	if len(urls) > maxListedStaleFileCount {
		list += fmt.Sprintf(" and %d more", len(urls)-maxListedStaleFileCount)
	}
	return fmt.Sprintf("all tasks succeeded, but the --publish prefix also has files of earlier runs that no task of "+
		"this job wrote: %s; delete or move them, restore their rows, or publish to another prefix, and repeat the job "+
		"with --reuse %s", list, jobID)
}
