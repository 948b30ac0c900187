package image

import (
	"context"
	"os"
	"slices"
	"strings"
	"sync"
	"time"
)

// An entry that the disk cannot return causes no event, and a program may carry on without it. So a result also needs
// a recent lookup of every entry, which leaves them in the kernel's cache, and a later one if the kernel may have evicted
// any. See journal/image-cache.md.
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
	// reclaimCounters is the result of readReclaimCounters from before the lookups.
	reclaimCounters string
}

// reclaimCounterPrefixes match the lines of /proc/vmstat that count evictions of cached entries, inodes and directory blocks.
var reclaimCounterPrefixes = []string{"slabs_scanned ", "pgsteal_", "drop_"}

// readReclaimCounters returns "" if those are unknown.
func readReclaimCounters(path string) (counters string) {
	text, _ := os.ReadFile(path)
	for line := range strings.Lines(string(text)) {
		if slices.ContainsFunc(reclaimCounterPrefixes, func(prefix string) bool { return strings.HasPrefix(line, prefix) }) {
			counters += line
		}
	}
	return counters
}

// verifyStructure looks up every entry if isForced is set, or if the last lookup has expired or precedes an eviction.
func (l *Lease) verifyStructure(ctx context.Context, isForced bool) error {
	check := &l.tree.structure
	check.mutex.Lock()
	defer check.mutex.Unlock()
	counters := readReclaimCounters(l.cache.vmstatPath)
	if !isForced && time.Now().Before(check.expiry) && counters == check.reclaimCounters && counters != "" {
		return nil
	}
	check.expiry, check.reclaimCounters = time.Time{}, counters
	if err := l.tree.index.verifyAll(ctx, &l.cache.watcher, l.Directory, false); err != nil {
		return err
	}
	// The entries' count stands for the cost of cached lookups. Their duration would grow with a failing disk's.
	cost := time.Duration(len(l.tree.index.Entries)) * 2 * time.Microsecond
	check.expiry = time.Now().Add(max(minStructureLifetime, structureLifetimeFactor*cost))
	return nil
}
