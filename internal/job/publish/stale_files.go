package publish

// The files of a row that a table no longer has may be irreplaceable, so no job deletes them. But a later step would
// take them for part of the cohort. See journal/bugs/n354-output-links-and-stale-files.md.

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
)

const maxListedStaleFileCount = 10

// DescribeStaleFiles follows the last stage. It returns the job's error if its prefix has files of its earlier runs
// that it lacks: any such file if it has a table and --reuse, and otherwise those that DeleteReplacedFiles had to keep.
func (p *Publisher) DescribeStaleFiles(ctx context.Context) (string, error) {
	checksAllFiles := p.plan.PublishBucket != nil && p.plan.Table != nil && p.plan.ReusedJobId != ""
	if !checksAllFiles && len(p.staleNames) == 0 {
		return "", nil
	}
	current, err := p.listCurrentFiles(ctx, uint32(len(p.plan.Stages)-1))
	if err != nil || current.hasFailure {
		return "", err
	}
	if checksAllFiles {
		if err := p.findStaleFiles(ctx, current); err != nil {
			return "", err
		}
	}
	var urls []string
	for _, name := range slices.Sorted(maps.Keys(p.staleNames)) {
		if !current.hasName[name] {
			urls = append(urls, FileLocation{p.plan.PublishBucket, p.plan.PublishPrefix + name}.String())
		}
	}
	return formatStaleFiles(urls, p.plan.Id), nil
}

func (p *Publisher) addStaleFile(location FileLocation) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.staleNames[strings.TrimPrefix(location.Key, p.plan.PublishPrefix)] = true
}

// findStaleFiles calls addStaleFile for each file of a related run that current does not name.
func (p *Publisher) findStaleFiles(ctx context.Context, current *currentFiles) error {
	runs, err := p.listEarlierRuns(ctx, current, func(run *earlierRun) bool { return run.isRelated })
	if err != nil {
		return err
	}
	checkFile := func(file *targetFile) error {
		stored, err := findObject(ctx, p.objects, file.FileLocation)
		if file.isPublishedAs(stored) {
			p.addStaleFile(file.FileLocation)
		}
		return ignoreDeletedBucket(err)
	}
	for _, run := range runs {
		for stage := range uint32(len(run.plan.Stages)) {
			err := p.visitResults(ctx, run.plan, stage, func(publications []*Publication, _ bool) error {
				isCurrent := func(file *targetFile) bool { return current.hasName[file.Name] }
				return p.visitFiles(ctx, slices.DeleteFunc(listFiles(publications), isCurrent), checkFile)
			})
			if err != nil {
				return err
			}
		}
	}
	return p.visitRemovedRunFiles(ctx, current, runs, func(_ *earlierRun, location FileLocation, _ *metadatapb.Object) error {
		p.addStaleFile(location)
		return nil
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
