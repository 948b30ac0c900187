package metadata

// A host runs a bounded number of scans at once, so that they never keep Raft, lookups and mutations from a core.
// Those do not wait here, and a job's cancellation consists of them. See journal/bounded-queries.md.

import (
	"cmp"
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/mobula-store/mobula/internal/credit"
	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
	"github.com/mobula-store/mobula/internal/rpc"
)

const (
	// minScanSlotCount lets the scans of a host with few cores overlap their reads of the disk.
	minScanSlotCount = 4
	// maxScanWait bounds a wait for a slot. It ends before a client hedges deferrable work, which would add to the load.
	maxScanWait = credit.MaxWait / 2
	// maxJobPageCount bounds the pages of one job's results that a replica has in its gate. A job can have 1,024 reducers.
	maxJobPageCount = 2
)

// scanLimiter admits the scans of one host.
type scanLimiter struct {
	// listings is for users' requests, and deferrable for jobs and maintenance.
	listings, deferrable scanPool
	jobPages             *credit.KeyedSemaphore
	endedCount           atomic.Int64
}

// scanPool takes a slot of the scan's owner before a shared one, so one owner delays the others by one round of pages.
type scanPool struct {
	ownerSlots *credit.KeyedSemaphore
	slots      *semaphore.Weighted
}

func newScanLimiter(coreCount int) *scanLimiter {
	slotCount := max(coreCount, minScanSlotCount)
	newPool := func() scanPool {
		return scanPool{credit.NewKeyedSemaphore(slotCount), semaphore.NewWeighted(int64(slotCount))}
	}
	return &scanLimiter{listings: newPool(), deferrable: newPool(), jobPages: credit.NewKeyedSemaphore(maxJobPageCount)}
}

// selectPool returns nil for a query that reads a few rows by their keys. owner is a bucket, job, snapshot or user.
func (l *scanLimiter) selectPool(query *metadatapb.Query) (pool *scanPool, owner string) {
	switch query.Operation.(type) {
	case *metadatapb.Query_GetObjects, *metadatapb.Query_GetJob, *metadatapb.Query_CountResults, *metadatapb.Query_GetUpload,
		*metadatapb.Query_WaitForHold, *metadatapb.Query_WaitForMutation, *metadatapb.Query_FindForeignFence:
		return nil, ""
	case *metadatapb.Query_ListObjects, *metadatapb.Query_ListVersions, *metadatapb.Query_ListUploads:
		bucket := cmp.Or(query.GetListObjects().GetBucket(), query.GetListVersions().GetKeys().GetBucket(), query.GetListUploads().GetBucket())
		return &l.listings, fmt.Sprint(bucket.GetId())
	}
	if query.GetScanJobIndex() != nil || query.GetListJobs().GetActiveOnly() || query.GetScanTable() == metadatapb.Table_TABLE_BUCKETS {
		return &l.listings, ""
	}
	snapshotID := cmp.Or(query.GetScanPin(), query.GetGetPinned(), query.GetMatchSelectors()).GetSnapshotId()
	return &l.deferrable, cmp.Or(snapshotID, query.GetScanResults().GetJobId(), query.GetSumPublications())
}

// acquireJobPage precedes the wait for credit. Calls of release after the first do nothing.
func (l *scanLimiter) acquireJobPage(ctx context.Context, query *metadatapb.Query) (release func(), err error) {
	if query.GetScanResults() == nil || !classifyQuery(query).MayWait() {
		return func() {}, nil
	}
	err = l.waitForSlot(ctx, func(ctx context.Context) (err error) {
		release, err = l.jobPages.Acquire(ctx, fmt.Sprint(query.Shard, "/", query.GetScanResults().JobId))
		return err
	})
	return release, err
}

// runInSlot calls run, which reads the database for query, once the host has room for it.
func (l *scanLimiter) runInSlot(ctx context.Context, query *metadatapb.Query, run func() error) error {
	pool, owner := l.selectPool(query)
	if pool == nil {
		return run()
	}
	var releaseOwner func()
	err := l.waitForSlot(ctx, func(ctx context.Context) (err error) {
		if releaseOwner, err = pool.ownerSlots.Acquire(ctx, owner); err == nil {
			if err = pool.slots.Acquire(ctx, 1); err != nil {
				releaseOwner()
			}
		}
		return err
	})
	if err != nil {
		return err
	}
	defer releaseOwner()
	defer pool.slots.Release(1)
	defer l.endedCount.Add(1)
	return run()
}

// waitForSlot fails with Overloaded, which keeps the client at this replica, only if other scans end. Otherwise the disk may hang.
func (l *scanLimiter) waitForSlot(ctx context.Context, acquire func(context.Context) error) error {
	waitCtx, cancel := context.WithTimeout(ctx, maxScanWait)
	defer cancel()
	endedCount, start := l.endedCount.Load(), time.Now()
	if err := acquire(waitCtx); err == nil {
		return nil
	}
	code := rpc.Overloaded
	if l.endedCount.Load() == endedCount {
		code = rpc.NotReady
	}
	return rpc.Errorf(code, "other scans have kept the metadata node busy for %v", time.Since(start).Round(time.Millisecond))
}
