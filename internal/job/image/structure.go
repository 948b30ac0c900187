package image

import (
	"context"
	"sync"
	"time"
)

// An entry that the disk cannot return causes no event, and a program may carry on without it. So a result also needs
// a recent lookup of every entry, which leaves them in the kernel's cache. See journal/image-cache.md.
const (
	minStructureLifetime = time.Second
	// structureLifetimeFactor limits the lookups of a large image to 1% of the time.
	structureLifetimeFactor = 100
)

// structureCheck holds the last lookup of all entries of a tree.
type structureCheck struct {
	// mutex is held during the lookups.
	mutex  sync.Mutex
	expiry time.Time
}

// verifyStructure looks up every entry if isForced is set or the last lookup has expired.
func (l *Lease) verifyStructure(ctx context.Context, isForced bool) error {
	check := &l.tree.structure
	check.mutex.Lock()
	defer check.mutex.Unlock()
	start := time.Now()
	if !isForced && start.Before(check.expiry) {
		return nil
	}
	check.expiry = time.Time{}
	if err := l.tree.index.verifyAll(ctx, &l.cache.watcher, l.Directory, false); err != nil {
		return err
	}
	// The entries' count stands for the cost of cached lookups. Their duration would grow with a failing disk's.
	cost := time.Duration(len(l.tree.index.Entries)) * 2 * time.Microsecond
	check.expiry = time.Now().Add(max(minStructureLifetime, structureLifetimeFactor*cost))
	return nil
}
