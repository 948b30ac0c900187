package publish

// The reused job's results need not list an input's latest files: the input may have failed there or been left out, or
// another job may have run it since. So the files that are still under the prefix say which jobs to consult.

import (
	"bytes"
	"cmp"
	"context"
	"strings"
	"sync"

	"github.com/mobula-store/mobula/internal/job/jobpb"
	jobplan "github.com/mobula-store/mobula/internal/job/plan"
	"github.com/mobula-store/mobula/internal/metadata"
	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
)

const listingPageSize = 1000

// earlierRun is another job with this job's prefix, or a tombstone without a prefix: see hasKnownPrefix.
type earlierRun struct {
	plan *jobpb.Plan
	// isPredecessor means that this job retries it. The other fields are then unset.
	isPredecessor bool
	// isRelated means that its chain of reused and retried jobs meets this job's.
	isRelated bool
	// hasSameMaps means that it has the leading maps of this job or of the reused one.
	hasSameMaps bool
}

// hasKnownPrefix is false for the tombstone of a job without a prefix, and for any tombstone from before format version 4.
func (r *earlierRun) hasKnownPrefix() bool { return r.plan.PublishBucket != nil }

// isPublishedKey reports whether the run's object at key is a published file. Its stdout may also lie under the prefix.
func (r *earlierRun) isPublishedKey(key string) bool {
	if !r.hasKnownPrefix() {
		return !strings.Contains(key, r.plan.Id+"/")
	}
	return !strings.HasPrefix(key, jobplan.GetOutputRoot(r.plan))
}

// listEarlierRuns returns those that isSelected accepts of the reused job and the other writers of the prefix.
func (p *Publisher) listEarlierRuns(
	ctx context.Context, current *currentFiles, isSelected func(*earlierRun) bool,
) (runs []*earlierRun, _ error) {
	writerIDs, err := p.listOtherWriters(ctx, current)
	if err != nil {
		return nil, err
	}
	writerIDs[p.plan.ReusedJobId] = true
	err = p.retry(func() error {
		runs = nil
		reused, err := p.findRecord(ctx, p.plan.ReusedJobId)
		if err != nil {
			return err
		}
		rootIDs := map[string]string{}
		ownRootID, err := p.findRootID(ctx, p.plan.ReusedJobId, rootIDs)
		if err != nil {
			return err
		}
		for id := range writerIDs {
			record, err := p.findRecord(ctx, id)
			if err != nil {
				return err
			}
			mayHaveSamePrefix := record.GetRemoved() && len(record.Plan.Stages) == 0 && record.Plan.PublishBucket == nil
			if !mayHaveSamePrefix && !p.hasSamePrefix(record.GetPlan()) {
				continue
			}
			rootID, err := p.findRootID(ctx, id, rootIDs)
			if err != nil {
				return err
			}
			run := &earlierRun{plan: record.Plan, isRelated: rootID == ownRootID}
			if digest := run.plan.MapDigest; len(digest) > 0 {
				run.hasSameMaps = bytes.Equal(digest, p.plan.MapDigest) || bytes.Equal(digest, reused.GetPlan().GetMapDigest())
			}
			if isSelected(run) {
				runs = append(runs, run)
			}
		}
		return nil
	})
	return runs, err
}

func (p *Publisher) hasSamePrefix(other *jobpb.Plan) bool {
	return other.GetPublishBucket().GetId() == p.plan.PublishBucket.Id && other.PublishPrefix == p.plan.PublishPrefix
}

// findRootID returns the first job of the chain of reused and retried jobs that ends in id. rootIDs caches the results.
func (p *Publisher) findRootID(ctx context.Context, id string, rootIDs map[string]string) (string, error) {
	if rootID, isKnown := rootIDs[id]; isKnown {
		return rootID, nil
	}
	rootIDs[id] = id
	record, err := p.findRecord(ctx, id)
	if parentID := cmp.Or(record.GetRetryOfId(), record.GetPlan().GetReusedJobId()); parentID != "" {
		rootIDs[id], err = p.findRootID(ctx, parentID, rootIDs)
	}
	return rootIDs[id], err
}

// listOtherWriters returns the other jobs that have objects under the prefix which are none of this job's files.
func (p *Publisher) listOtherWriters(ctx context.Context, current *currentFiles) (map[string]bool, error) {
	writerIDs := map[string]bool{}
	var mutex sync.Mutex
	err := p.visitOtherOutputs(ctx, current, func(_ FileLocation, stored *metadatapb.Object) error {
		mutex.Lock()
		defer mutex.Unlock()
		writerIDs[stored.Attributes.Provenance.JobId] = true
		return nil
	})
	return writerIDs, err
}

// visitRemovedRunFiles calls visit concurrently for the published files of the removed jobs among runs that current
// does not name. A removed job has no results, so the objects' provenance identifies its files. The call must follow
// any scan of the runs' results, so that it covers a job whose results were deleted during that scan.
func (p *Publisher) visitRemovedRunFiles(
	ctx context.Context, current *currentFiles, runs []*earlierRun,
	visit func(*earlierRun, FileLocation, *metadatapb.Object) error,
) error {
	removedRuns := map[string]*earlierRun{}
	for _, run := range runs {
		var record *jobpb.Record
		if err := p.retry(func() (err error) { record, err = p.findRecord(ctx, run.plan.Id); return err }); err != nil {
			return err
		}
		if record.GetRemoved() {
			removedRuns[run.plan.Id] = run
		}
	}
	if len(removedRuns) == 0 {
		return nil
	}
	return p.visitOtherOutputs(ctx, current, func(location FileLocation, stored *metadatapb.Object) error {
		if run := removedRuns[stored.Attributes.Provenance.JobId]; run != nil && run.isPublishedKey(location.Key) {
			return visit(run, location, stored)
		}
		return nil
	})
}

// visitOtherOutputs calls visit concurrently for the other jobs' objects under the prefix that current does not name.
// A cancellation ends the listing, since the prefix may be large, and the next such job finds the rest.
func (p *Publisher) visitOtherOutputs(
	ctx context.Context, current *currentFiles, visit func(FileLocation, *metadatapb.Object) error,
) error {
	visitFile := func(file *targetFile) error {
		stored, err := findObject(ctx, p.objects, file.FileLocation)
		if origin := stored.GetAttributes().GetProvenance(); origin.GetJobId() != "" && origin.JobId != p.plan.Id {
			return visit(file.FileLocation, stored)
		}
		return err
	}
	for options := (metadata.ListOptions{Prefix: p.plan.PublishPrefix, Limit: listingPageSize}); ; {
		var listing *metadata.Listing
		var record *jobpb.Record
		err := p.retry(func() (err error) {
			if record, err = p.findRecord(ctx, p.plan.Id); err == nil {
				listing, err = p.objects.ListObjects(ctx, p.plan.PublishBucket, options)
			}
			return err
		})
		if err != nil {
			return ignoreDeletedBucket(err)
		}
		var others []*targetFile
		for _, stored := range listing.Objects {
			if !current.hasName[strings.TrimPrefix(stored.Key, p.plan.PublishPrefix)] {
				others = append(others, &targetFile{FileLocation: FileLocation{p.plan.PublishBucket, stored.Key}})
			}
		}
		if err := p.visitFiles(ctx, others, visitFile); err != nil || !listing.Truncated || record.GetCancelRequested() {
			return ignoreDeletedBucket(err)
		}
		options.StartAfter = listing.NextStartAfter
	}
}
