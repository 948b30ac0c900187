package image

import (
	"context"
	"errors"
	"fmt"
	"os"
	"sync/atomic"

	"github.com/mobula-store/mobula/internal/imagefile"
)

// Lease keeps an unpacked image from being evicted. It is safe for concurrent use.
type Lease struct {
	// Directory is the root of the image's files. No other unpacking ever has the same path.
	Directory string
	Config    imagefile.Config

	cache *Cache
	tree  *tree
	// firstEvent is the number of the first event that may concern the lease.
	firstEvent         uint64
	needsStructureScan atomic.Bool
}

// begin fails if the tree is known to have changed.
func (l *Lease) begin() error {
	if _, err := os.Stat(l.Directory); err != nil {
		return newDamageError(err)
	}
	if l.tree.watch == nil {
		return nil
	}
	events := l.cache.watcher.collectEvents(l.tree.watch, noOpens)
	l.firstEvent = events.nextNumber
	// This overlaps the first task, and may outlast the lease. Verify repeats it after a failure.
	l.cache.mutex.Lock()
	l.tree.leaseCount++
	l.cache.mutex.Unlock()
	go func() {
		defer l.cache.releaseTree(l.tree)
		_ = l.verifyStructure(context.Background(), false)
	}()
	return events.change
}

// IsKnownDamaged reports, without reading a file, whether Verify would fail.
func (l *Lease) IsKnownDamaged() bool {
	watch := l.tree.watch
	return l.cache.isDiscarded(l.tree) || watch != nil && l.cache.watcher.collectEvents(watch, noOpens).change != nil
}

// ReportFailure makes the next Verify also look up every entry. A task that cannot open a file causes no event.
func (l *Lease) ReportFailure() { l.needsStructureScan.Store(true) }

// Verify fails unless all that has been read of the image since Acquire is intact.
func (l *Lease) Verify(ctx context.Context) error {
	err := l.findDamage(ctx)
	if errors.Is(err, ErrDamaged) {
		l.cache.discardTree(l.tree, err)
	} else if err == nil && l.cache.isDiscarded(l.tree) {
		err = fmt.Errorf("%w, as another job has found", ErrDamaged)
	}
	return err
}

func (l *Lease) findDamage(ctx context.Context) error {
	index, watch := l.tree.index, l.tree.watch
	if watch == nil {
		return index.verifyAll(ctx, &l.cache.watcher, l.Directory, true)
	}
	events := l.cache.watcher.collectEvents(watch, l.firstEvent)
	if events.change != nil {
		return events.change
	}
	if events.areIncomplete {
		// This opens every file, so each counts as opened for all present leases.
		if err := index.verifyAll(ctx, &l.cache.watcher, l.Directory, true); err != nil {
			return err
		}
		l.cache.watcher.markVerified(watch, events.nextNumber)
		return nil
	}
	// A failure leaves the check expired.
	if err := l.verifyStructure(ctx, l.needsStructureScan.Swap(false)); err != nil {
		return err
	}
	return index.verifyEntries(ctx, &l.cache.watcher, l.Directory, events.opened, true)
}
