package scheduler

// A table with --each, prefixes or globs keeps the keys of its inputs until it has listed its last task.
// See journal/bugs/n833-tables-exhausted-schedulers.md.

import (
	"context"
	"errors"
	"sync"

	"github.com/mobula-store/mobula/internal/job/table"
)

const (
	// maxTableSize is what the listings of all tables share. One of up to table.SmallListingSize waits for no other.
	maxTableSize = 384 << 20
	// maxTableLoadCount bounds the listings that are being loaded, whose sizes are not yet known.
	maxTableLoadCount = 2

	tableWaitingReason = "the inputs of other jobs with --each or --tasks occupy the scheduler's memory"
)

// tableBudget lets a user load another listing while that user's have less than twice what is free.
type tableBudget struct {
	mutex       sync.Mutex
	freeSize    int64
	sizeByOwner map[uint64]int64
}

func (b *tableBudget) hasRoom(ownerID uint64) bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.sizeByOwner[ownerID] < 2*b.freeSize
}

func (b *tableBudget) addSize(ownerID uint64, size int64) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.freeSize -= size
	if b.sizeByOwner[ownerID] += size; b.sizeByOwner[ownerID] == 0 {
		delete(b.sizeByOwner, ownerID)
	}
}

// openSource waits until the scheduler has memory for the job's source, and charges it until release.
// A cancelled job does not wait, because it holds its source only while it fails its tasks.
func (r *runner) openSource(ctx context.Context) (source table.Source, release func(), err error) {
	plan, budget := r.initial.Plan, &r.memory.tables
	if source, err = table.OpenSource(ctx, r.objects, plan, r.memory.smallTableLimit); !errors.Is(err, table.ErrListingTooLarge) {
		return source, func() {}, err
	}
	var size int64
	err = r.waitForMemory(tableWaitingReason, func(isCancelled bool) (isLoaded bool, err error) {
		err = runWithPermit(ctx, r.memory.tableLoads, func() (err error) {
			if isLoaded = isCancelled || budget.hasRoom(plan.OwnerId); !isLoaded {
				return nil
			}
			if source, err = table.OpenSource(ctx, r.objects, plan, 0); err == nil {
				size = source.EstimateSize()
				budget.addSize(plan.OwnerId, size)
			}
			return err
		})
		return isLoaded, err
	})
	return source, func() { budget.addSize(plan.OwnerId, -size) }, err
}
