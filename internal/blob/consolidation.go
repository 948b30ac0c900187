package blob

import (
	"context"
	"errors"
	"math"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/mobula-store/mobula/internal/durable"
	"github.com/mobula-store/mobula/internal/rpc"
	"github.com/mobula-store/mobula/internal/wait"
)

// consolidationDelayPasses gives a composed copy's sources time to be deleted, so that removing a part frees its space.
const consolidationDelayPasses = 5

// consolidateNextCopy consolidates one composed copy at half speed. It reports whether one was due.
func (s *Store) consolidateNextCopy() bool {
	k, found := s.takeDueConsolidation()
	if !found {
		return false
	}
	c, err := s.openLargeCopy(k)
	if err == nil {
		defer c.release()
	}
	for done := err == nil && c.isSlot(); err == nil && !done && !c.deleted.Load(); {
		startTime := time.Now()
		if done, err = c.advanceConsolidation(s.ctx); err == nil {
			wait.Pause(s.ctx, time.Since(startTime))
		}
	}
	if rpc.IsTransient(err) && s.ctx.Err() == nil {
		s.logger.Warn("consolidation failed", "copy", k.String(), "error", err)
		s.mutex.Lock()
		s.consolidationTimes[k] = time.Now().Add(retryDelayPasses * s.tuning.maintenanceInterval)
		s.mutex.Unlock()
	}
	return true
}

func (s *Store) takeDueConsolidation() (key, bool) {
	now := time.Now()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for k, dueTime := range s.consolidationTimes {
		if now.After(dueTime) {
			delete(s.consolidationTimes, k)
			return k, true
		}
	}
	return key{}, false
}

// isPlain reports whether the copy is one block file. That state is final.
func (c *largeCopy) isPlain() bool {
	c.layoutMutex.RLock()
	defer c.layoutMutex.RUnlock()
	return !c.isComposed
}

// isSlot reports whether the copy is a part in an assembly, which no task reads.
func (c *largeCopy) isSlot() bool {
	c.layoutMutex.RLock()
	defer c.layoutMutex.RUnlock()
	return c.extents[0].part == slotPart
}

// advanceConsolidation does one step toward a plain file, and reports whether the copy is plain.
// OpenFile calls it without pauses, which gives a copy that a task waits for priority.
func (c *largeCopy) advanceConsolidation(ctx context.Context) (done bool, err error) {
	if c.isPlain() {
		return true, nil
	}
	select {
	case c.consolidationLock <- struct{}{}:
		defer func() { <-c.consolidationLock }()
	case <-ctx.Done():
		return false, ctx.Err()
	}
	if err := c.store.beginOperation(); err != nil {
		return false, err
	}
	defer c.store.operations.Done()
	switch {
	case !c.isComposed:
	case c.extents.getConsolidatedSize() < c.entry.getSize():
		err = c.extendOutput(ctx)
	default:
		err = c.publishOutput()
	}
	return !c.isComposed, classifyWriteError(err)
}

// extendOutput copies the next bytes to outputPart, records that in the manifest, and only then removes
// the parts that are no longer needed. The bytes pass through memory, because parts start at arbitrary
// offsets and their block CRCs must be verified and recomputed.
func (c *largeCopy) extendOutput(ctx context.Context) error {
	s, directory := c.store, c.path+partsSuffix
	start := c.extents.getConsolidatedSize()
	end := min(start+s.tuning.checkpointBytes, c.entry.getSize())
	s.space.refresh()
	if freeBytes := s.space.diskFreeBytes.Add(start - end); freeBytes < 0 {
		return rpc.Errorf(rpc.NoSpace, "out of space: consolidation of copy %v needs %d more bytes", c.entry.getKey(), -freeBytes)
	}
	writer, err := s.openBlockWriter(s.getPartPath(directory, outputPart))
	if err != nil {
		return err
	}
	defer writer.close()
	if err := c.scanChunks(ctx, start, end, writer.writeChunk); err != nil {
		return err
	}
	if end == c.entry.getSize() {
		if err := writer.finish(end, c.checksum); err != nil {
			return err
		}
	}
	if err := writer.syncFiles(); err != nil {
		return err
	}
	if start == 0 {
		// outputPart's directory entries must be durable before a manifest can name them.
		if err := durable.SyncDirectory(s.fs, directory); err != nil {
			return err
		}
	}
	previous, next := c.extents, c.extents.replacePrefix(end)
	if err := s.writeManifest(directory, next, c.checksum); err != nil {
		return err
	}
	c.layoutMutex.Lock()
	c.extents = next
	c.layoutMutex.Unlock()

	skippedParts := map[int64]bool{}
	for _, e := range next {
		skippedParts[e.part] = true
	}
	for _, e := range previous {
		if !skippedParts[e.part] {
			s.removeBlockFile(s.getPartPath(directory, e.part))
			skippedParts[e.part] = true
		}
	}
	if len(next) > 1 {
		c.freeConsumedPrefix(next[1].part)
	}
	return nil
}

// freeConsumedPrefix deallocates what precedes the remaining extents of part, if no other copy links it, so that an assembly needs no space for
// a second copy. A read-only file, which a task may have opened, stays whole. A failure only delays the space. The caller holds consolidationLock.
func (c *largeCopy) freeConsumedPrefix(part int64) {
	s, path, end := c.store, c.store.getPartPath(c.path+partsSuffix, part)+dataSuffix, int64(math.MaxInt64)
	for _, e := range c.extents {
		if e.part == part {
			end = min(end, e.offset/blockSize*blockSize)
		}
	}
	inode := statInode(s.fs, path)
	// The sync keeps a power loss from bringing back the deleted copies that linked the file.
	if end == 0 || inode == nil || inode.Nlink != 1 || inode.Mode&0o200 == 0 || durable.SyncDirectory(s.fs, s.largeDirectory) != nil {
		return
	}
	if file, err := s.fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified); err == nil {
		_, _ = punchHole(file, 0, end), file.Close()
	}
}

// sealFile makes a data file of the copy read-only.
func (c *largeCopy) sealFile(path string) error {
	file, err := c.store.fs.Open(path)
	if err != nil {
		return c.store.recordCorruption(c.entry, classifyReadError(path, err))
	}
	return errors.Join(makeReadOnly(file), file.Close())
}

// publishOutput gives the complete outputPart the name of a plain copy.
func (c *largeCopy) publishOutput() error {
	s, directory := c.store, c.path+partsSuffix
	output := s.getPartPath(directory, outputPart)
	if err := c.sealFile(output + dataSuffix); err != nil {
		return err
	}
	s.removeBlockFile(c.path) // An earlier attempt may have left links.
	if err := transferBlockFile(s.fs.Link, output, c.path); err != nil {
		return err
	}
	if err := durable.SyncDirectory(s.fs, s.largeDirectory); err != nil {
		return err
	}
	c.layoutMutex.Lock()
	c.isComposed = false
	c.layoutMutex.Unlock()
	s.mutex.Lock()
	if current := s.findCurrent(c.entry); current != nil {
		current.location &^= composedFlag
	}
	s.mutex.Unlock()
	s.removePaths(directory)
	return nil
}
