package agent

// The tasks of a job with a table may repeat an object, so a node fetches one that it lacks once for all of them.
// See journal/task-tables.md.

import (
	"context"
	"errors"
	"io"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/mobula-store/mobula/internal/checksum"
	"github.com/mobula-store/mobula/internal/contextio"
	"github.com/mobula-store/mobula/internal/job"
	"github.com/mobula-store/mobula/internal/job/jobpb"
	jobplan "github.com/mobula-store/mobula/internal/job/plan"
	"github.com/mobula-store/mobula/internal/job/sandbox"
	"github.com/mobula-store/mobula/internal/job/shuffle"
	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
	"github.com/mobula-store/mobula/internal/wait"
)

const (
	// A copy that no task uses is removed after copyIdleTimeout, beyond maxIdleCopyCount, or when another needs its space.
	copyIdleTimeout  = 30 * time.Second
	maxIdleCopyCount = 128
)

var errCopyChecksum = errors.New("a temporary copy of the task's input fails its checksum")

// copyKey names a version. A small object may have one copy in memory and one on disk.
type copyKey struct {
	version  string
	isOnDisk bool
}

// sharedCopy is a temporary copy of an object.
type sharedCopy struct {
	key    copyKey
	cancel context.CancelFunc
	// progress lets other nodes of the site read a copy on disk in place of its holder.
	progress assetProgress
	// The fields up to err are set when fetched is closed. checksums has one for each verifyChunkSize bytes.
	fetched   chan struct{}
	file      *spool
	size      int64
	checksums []uint64
	err       error

	// These are guarded by the cache's mutex.
	referenceCount int
	idleSince      time.Time
}

// Write adds to the checksums while the copy is fetched.
func (c *sharedCopy) Write(data []byte) (int, error) {
	for remainder := data; len(remainder) > 0; {
		offset := int(c.size % verifyChunkSize)
		if offset == 0 {
			c.checksums = append(c.checksums, 0)
		}
		part, last := remainder[:min(len(remainder), verifyChunkSize-offset)], len(c.checksums)-1
		c.checksums[last], c.size = checksum.Update(c.checksums[last], part), c.size+int64(len(part))
		remainder = remainder[len(part):]
	}
	return len(data), nil
}

// Verify checks one chunk. An empty copy has none.
func (c *sharedCopy) Verify(ctx context.Context, offset, length int64) error {
	if length == 0 {
		return nil
	}
	return readFile(c.file.getFile(""), func(content *io.SectionReader) error {
		var writer checksumWriter
		_, err := io.Copy(contextio.NewWriter(ctx, &writer), io.NewSectionReader(content, offset, length))
		if err == nil && writer.sum != c.checksums[offset/verifyChunkSize] {
			return errCopyChecksum
		}
		return err
	})
}

// VerifyUncached is Verify, since other tasks will read the chunk.
func (c *sharedCopy) VerifyUncached(ctx context.Context, offset, length int64) error {
	return c.Verify(ctx, offset, length)
}

// copyCache has a node's shared copies. Its zero value is empty.
type copyCache struct {
	mutex  sync.Mutex
	copies map[copyKey]*sharedCopy
	// idle has the copies without a reference, the oldest first.
	idle []*sharedCopy
}

// acquire returns the copy with key. If isNew is set, the caller must start its fetch.
func (c *copyCache) acquire(key copyKey) (shared *sharedCopy, isNew bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.copies == nil {
		c.copies = map[copyKey]*sharedCopy{}
	}
	if shared = c.copies[key]; shared == nil {
		shared, isNew = &sharedCopy{key: key, fetched: make(chan struct{})}, true
		c.copies[key] = shared
	} else if shared.referenceCount == 0 {
		c.idle = slices.DeleteFunc(c.idle, func(other *sharedCopy) bool { return other == shared })
	}
	shared.referenceCount++
	return shared, isNew
}

// findProgress returns nil unless the node has or is fetching a copy of version on disk.
func (c *copyCache) findProgress(version string) *assetProgress {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if shared := c.copies[copyKey{version, true}]; shared != nil {
		return &shared.progress
	}
	return nil
}

// discard keeps later tasks from taking a copy that the caller references.
func (c *copyCache) discard(shared *sharedCopy) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.copies[shared.key] == shared {
		delete(c.copies, shared.key)
	}
}

// release ends the fetch of a copy for which no task waits any more.
func (c *copyCache) release(shared *sharedCopy) {
	c.mutex.Lock()
	shared.referenceCount--
	isUnused, isListed := shared.referenceCount == 0, c.copies[shared.key] == shared
	isKept := isListed && wait.IsClosed(shared.fetched)
	if isUnused && isKept {
		shared.idleSince, c.idle = time.Now(), append(c.idle, shared)
	} else if isUnused && isListed {
		delete(c.copies, shared.key)
	}
	c.mutex.Unlock()
	if isUnused && !isKept {
		shared.cancel()
		<-shared.fetched
		shared.file.remove()
	}
	c.evict(time.Time{})
}

// evict removes the copies that were idle before cutoff, and the oldest ones beyond maxIdleCopyCount.
func (c *copyCache) evict(cutoff time.Time) {
	var evicted []*sharedCopy
	c.mutex.Lock()
	for len(c.idle) > maxIdleCopyCount || len(c.idle) > 0 && c.idle[0].idleSince.Before(cutoff) {
		delete(c.copies, c.idle[0].key)
		evicted, c.idle[0], c.idle = append(evicted, c.idle[0]), nil, c.idle[1:]
	}
	c.mutex.Unlock()
	for _, shared := range evicted {
		shared.file.remove()
	}
}

// fetchSharedCopy returns a complete copy of pinned, which the caller must release.
func (a *Agent) fetchSharedCopy(
	ctx context.Context, plan *jobpb.Plan, pinned *metadatapb.PinnedObject, isOnDisk bool,
) (*sharedCopy, error) {
	shared, isNew := a.copies.acquire(copyKey{pinned.Object.FormatVersion(), isOnDisk})
	if isNew {
		// The fetch outlasts the first task, if others wait for it.
		var fetchContext context.Context
		fetchContext, shared.cancel = context.WithCancel(a.ctx)
		shared.file = a.newSpool()
		go func() {
			defer close(shared.fetched)
			defer shared.cancel()
			shared.err = job.CatchPanic(func() error { return a.fillSharedCopy(fetchContext, shared, plan, pinned) })
			if shared.err != nil {
				a.copies.discard(shared)
			}
		}()
	}
	err := waitForClose(ctx, shared.fetched)
	if err == nil {
		err = shared.err
	}
	if err != nil {
		a.copies.release(shared)
		return nil, err
	}
	return shared, nil
}

// fillSharedCopy takes a copy on disk through the site's tree, so that its holder sends it at most assetFanout times.
func (a *Agent) fillSharedCopy(
	ctx context.Context, shared *sharedCopy, plan *jobpb.Plan, pinned *metadatapb.PinnedObject,
) error {
	extent := shuffle.NewPinnedExtent(plan, pinned)
	if !shared.key.isOnDisk {
		return shuffle.CopyExtentWithinSite(ctx, a.config.Objects, extent, shared.file)
	}
	if shared.file.getFreeSize() < 2*uint64(extent.Length) {
		a.copies.evict(time.Now())
	}
	download := assetDownload{pinned.Object, extent, &shared.progress, shared}
	file, err := a.downloadAsset(ctx, download, true)
	if errors.Is(err, errAssetChecksum) {
		shared.size, shared.checksums = 0, nil
		file, err = a.downloadAsset(ctx, download, false)
	}
	if err != nil {
		return err
	}
	shared.file = file
	return os.Chmod(file.getFile("").Path, 0o444)
}

// presentSharedCopy takes over a reference, and verifies what the task may have read of a copy on disk.
func (e *execution) presentSharedCopy(shared *sharedCopy, pinned *metadatapb.PinnedObject) sandbox.File {
	e.cleanups = append(e.cleanups, func() { e.agent.copies.release(shared) })
	file := shared.file.getFile(jobplan.GetFileName(pinned.Key))
	if file.ModifiedUnixMs = pinned.Object.ModifiedUnixMs; file.Path == "" {
		return file
	}
	e.addFileCheck(func(ctx context.Context, commandEnded <-chan struct{}) (err error) {
		if shared.size > verifyChunkSize {
			err = e.verifyPinnedFile(ctx, pinned, shared, file.Path, commandEnded)
		} else if err = waitForClose(ctx, commandEnded); err == nil {
			err = runInSlot(ctx, verificationSlots, func() error { return shared.Verify(ctx, 0, shared.size) })
		}
		if err != nil && ctx.Err() == nil {
			e.agent.copies.discard(shared)
		}
		return err
	})
	return file
}
