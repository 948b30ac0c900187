package agent

// The regions of one large file are many concurrent tasks, and each would verify all of it beside its command. They
// read through one page cache, so a check that began after a task needed it counts for that task too.
// See journal/task-tables.md.

import (
	"sync"
	"time"
)

// chunkChecks has the last successful check of each verifyChunkSize bytes of one file.
type chunkChecks struct {
	chunks []chunkCheck
	// userCount is guarded by the mutex of checkRegistry.
	userCount int
}

type chunkCheck struct {
	mutex     sync.Mutex
	startedAt time.Time
}

// ensureChecked calls verify, unless the chunk at offset has passed a check that started after since.
func (c *chunkChecks) ensureChecked(offset int64, since time.Time, verify func() error) error {
	chunk := &c.chunks[offset/verifyChunkSize]
	chunk.mutex.Lock()
	defer chunk.mutex.Unlock()
	if chunk.startedAt.After(since) {
		return nil
	}
	start := time.Now()
	err := verify()
	if chunk.startedAt = start; err != nil {
		chunk.startedAt = time.Time{}
	}
	return err
}

// fileID identifies a page cache.
type fileID struct{ device, inode uint64 }

// checkRegistry has the checks of the files that running tasks read. Its zero value is empty.
type checkRegistry struct {
	mutex  sync.Mutex
	byFile map[fileID]*chunkChecks
}

// acquire returns the checks of a file that stays open until release.
func (r *checkRegistry) acquire(id fileID, size int64) (checks *chunkChecks, release func()) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.byFile == nil {
		r.byFile = map[fileID]*chunkChecks{}
	}
	if checks = r.byFile[id]; checks == nil {
		checks = &chunkChecks{chunks: make([]chunkCheck, size/verifyChunkSize+1)}
		r.byFile[id] = checks
	}
	checks.userCount++
	return checks, func() {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		if checks.userCount--; checks.userCount == 0 {
			delete(r.byFile, id)
		}
	}
}
