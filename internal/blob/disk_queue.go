package blob

import (
	"context"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
)

const (
	// maxDirectWrites bounds the chunks in the device queue, behind which each step of a sync waits (journal/large-blobs.md).
	maxDirectWrites = 2
	// For sharedDiskDuration after a group commit, chunks are written one at a time.
	sharedDiskDuration = 250 * time.Millisecond
)

// diskQueue admits the direct writes of large copies.
type diskQueue struct {
	slots          *semaphore.Weighted
	lastCommitTime atomic.Pointer[time.Time]
}

func newDiskQueue() *diskQueue { return &diskQueue{slots: semaphore.NewWeighted(maxDirectWrites)} }

func (q *diskQueue) recordGroupCommit() { q.lastCommitTime.Store(new(time.Now())) }

func (q *diskQueue) isShared() bool {
	last := q.lastCommitTime.Load()
	return last != nil && time.Since(*last) < sharedDiskDuration
}

// HasSmallWrites reports whether the store has just synced small copies, so that bulk I/O should keep the disk's
// queue short.
func (s *Store) HasSmallWrites() bool { return s.diskQueue.isShared() }

// acquireSlots waits until a chunk may be written, and returns the slots to release afterwards.
func (q *diskQueue) acquireSlots() (slotCount int64) {
	slotCount = 1
	if q.isShared() {
		slotCount = maxDirectWrites
	}
	_ = q.slots.Acquire(context.Background(), slotCount) // The context never ends.
	return slotCount
}
