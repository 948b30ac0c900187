package scheduler

// A scheduler's jobs share its memory. See journal/bugs/n53-queued-jobs-exhausted-schedulers.md.

import (
	"context"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/mobula-store/mobula/internal/job"
	"github.com/mobula-store/mobula/internal/job/table"
)

const (
	// maxListedSize bounds the bytes of all jobs' unfinished tasks and scans. A job below minListedSize may list a page anyway.
	maxListedSize = 480 << 20
	minListedSize = 128 << 10
	// taskOverheadSize is a task's memory besides its payload, and scanSize that of the pages of one shard's scan.
	taskOverheadSize = 208
	scanSize         = 2 << 20
	// maxScanCount bounds the concurrent scans of a shard's inputs, and maxResultScanCount those of a job's results.
	maxScanCount       = 64
	maxResultScanCount = 8
	// No job loads reusable results while those of the others have maxReusableSize bytes.
	maxReusableSize = 256 << 20
	// A scan of up to smallResultCount results waits for no other job.
	smallResultCount = 256
	// A scheduler with maxUncountedJobCount jobs leaves the start of another to the gateway, which counts the cluster's jobs first.
	maxUncountedJobCount = 500
)

// memoryBudget accounts for what grows with the inputs of a scheduler's jobs.
type memoryBudget struct {
	uncountedJobLimit          int
	listedLimit, reusableLimit int64
	listedSize, reusableSize   atomic.Int64
	// reusableLoads admits one job at a time, because the size of its results is known only afterwards.
	scans, resultScans, reusableLoads *semaphore.Weighted

	tables          tableBudget
	smallTableLimit int64
	tableLoads      *semaphore.Weighted
	// countTimeout is the time for which a job's listing keeps its status waiting for the input count.
	countTimeout time.Duration
}

func newMemoryBudget() *memoryBudget {
	return &memoryBudget{
		listedLimit: maxListedSize, reusableLimit: maxReusableSize, uncountedJobLimit: maxUncountedJobCount,
		scans: semaphore.NewWeighted(maxScanCount), resultScans: semaphore.NewWeighted(maxResultScanCount), reusableLoads: semaphore.NewWeighted(1),
		tables: tableBudget{freeSize: maxTableSize, sizeByOwner: map[uint64]int64{}}, smallTableLimit: table.SmallListingSize,
		tableLoads: semaphore.NewWeighted(maxTableLoadCount), countTimeout: listingTimeout - 500*time.Millisecond,
	}
}

// admitsPage reports whether a job that holds jobSize bytes may list more. It may hold twice what is
// free, so a single job gets two thirds of the limit, and several converge to equal shares.
func (b *memoryBudget) admitsPage(jobSize int64) bool {
	return jobSize < max(minListedSize, 2*(b.listedLimit-b.listedSize.Load()))
}

func runWithPermit(ctx context.Context, permits *semaphore.Weighted, run func() error) error {
	if err := permits.Acquire(ctx, 1); err != nil {
		return err
	}
	defer permits.Release(1)
	return job.CatchPanic(run)
}

func (s taskSpec) estimateSize() int64 { return taskOverheadSize + int64(len(s.payload)) }

// listingState belongs to the runner's loop.
type listingState struct {
	// waiters are the shards' scans that wait for memory, and scanCount counts those that have it.
	waiters   []chan struct{}
	scanCount int
	// chargedSize is the job's part of memoryBudget.listedSize.
	chargedSize int64
	// waiting is why the listing has not begun.
	waiting string
}

// chargeMemory updates the job's part of the budget, and returns it.
func (r *runner) chargeMemory() int64 {
	size := r.machine.unfinishedSize + int64(r.listing.scanCount)*scanSize
	if size != r.listing.chargedSize {
		r.memory.listedSize.Add(size - r.listing.chargedSize)
		r.listing.chargedSize = size
	}
	return size
}

// resumeScans starts the waiting scans for which there is memory, and reports whether the listing is paused.
func (r *runner) resumeScans() (isPaused bool) {
	listing := &r.listing
	for r.memory.admitsPage(r.chargeMemory()) && len(listing.waiters) > 0 {
		close(listing.waiters[0])
		listing.waiters, listing.scanCount = listing.waiters[1:], listing.scanCount+1
	}
	return len(listing.waiters) > 0 && listing.scanCount == 0
}
