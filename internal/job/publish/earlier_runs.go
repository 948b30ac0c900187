package publish

// The reused job's results need not list an input's latest files: the input may have failed there or been left out, or
// another job may have run it since. So the files that are still under the prefix say which jobs to consult.

import (
	"bytes"
	"cmp"
	"context"
	"slices"
	"strings"
	"sync"

	"github.com/mobula-store/mobula/internal/job/jobpb"
	"github.com/mobula-store/mobula/internal/metadata"
)

const listingPageSize = 1000

// listEarlierRuns returns the reused job and the other runs of the same step that may have stale files under the prefix.
// Those are the jobs that it reuses or retries in turn, and those with its leading maps or this job's.
func (p *Publisher) listEarlierRuns(ctx context.Context, current *currentFiles) (runs []earlierJob, _ error) {
	writerIDs, err := p.listOtherWriters(ctx, current)
	if err != nil {
		return nil, err
	}
	writerIDs[p.plan.ReusedJobId] = true
	err = p.retry(func() error {
		runs = nil
		isAncestor, digests, err := p.listAncestors(ctx)
		if err != nil {
			return err
		}
		for id := range writerIDs {
			record, err := p.findRecord(ctx, id)
			if err != nil {
				return err
			}
			plan := record.GetPlan()
			hasSameMaps := slices.ContainsFunc(digests, func(digest []byte) bool { return bytes.Equal(digest, plan.GetMapDigest()) })
			if p.hasSamePrefix(plan) && (isAncestor[id] || hasSameMaps) {
				runs = append(runs, earlierJob{id: id, isReused: true})
			}
		}
		return nil
	})
	return runs, err
}

func (p *Publisher) hasSamePrefix(other *jobpb.Plan) bool {
	return other.GetPublishBucket().GetId() == p.plan.PublishBucket.Id && other.PublishPrefix == p.plan.PublishPrefix
}

// listAncestors returns the chain of reused and retried jobs, and the map digests of this job and of the reused one.
func (p *Publisher) listAncestors(ctx context.Context) (isAncestor map[string]bool, digests [][]byte, _ error) {
	isAncestor, digests = map[string]bool{}, [][]byte{p.plan.MapDigest}
	for id := p.plan.ReusedJobId; id != "" && !isAncestor[id]; {
		record, err := p.findRecord(ctx, id)
		if err != nil {
			return nil, nil, err
		}
		if digest := record.GetPlan().GetMapDigest(); id == p.plan.ReusedJobId && len(digest) > 0 {
			digests = append(digests, digest)
		}
		isAncestor[id], id = true, cmp.Or(record.GetRetryOfId(), record.GetPlan().GetReusedJobId())
	}
	return isAncestor, digests, nil
}

// listOtherWriters returns the jobs that have made, of this job's successful inputs, files that it does not have.
// A cancellation ends the listing, since the prefix may be large, and the next such job finds the rest.
func (p *Publisher) listOtherWriters(ctx context.Context, current *currentFiles) (map[string]bool, error) {
	writerIDs := map[string]bool{}
	var mutex sync.Mutex
	recordWriter := func(file *targetFile) error {
		stored, err := findObject(ctx, p.objects, file.FileLocation)
		if origin := stored.GetAttributes().GetProvenance(); current.hasSucceeded[origin.GetInputUrl()] {
			mutex.Lock()
			defer mutex.Unlock()
			writerIDs[origin.JobId] = true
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
			return writerIDs, ignoreDeletedBucket(err)
		}
		var others []*targetFile
		for _, stored := range listing.Objects {
			if !current.hasName[strings.TrimPrefix(stored.Key, p.plan.PublishPrefix)] {
				others = append(others, &targetFile{FileLocation: FileLocation{p.plan.PublishBucket, stored.Key}})
			}
		}
		if err := p.visitFiles(ctx, others, recordWriter); err != nil || !listing.Truncated || record.GetCancelRequested() {
			return writerIDs, ignoreDeletedBucket(err)
		}
		options.StartAfter = listing.NextStartAfter
	}
}
