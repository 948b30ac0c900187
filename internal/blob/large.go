package blob

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/mobula-store/mobula/internal/chunkpool"
	"github.com/mobula-store/mobula/internal/rpc"
)

const largeNameFormat = "%x-%016x-%x-%x-%08x"

type largeCopyID struct {
	key    key
	number uint32
}

// largeCopy is the shared state of a large copy in use. It holds no file
// descriptor. The files of a deleted copy are removed with the last reference.
type largeCopy struct {
	store *Store
	// entry has the flags of the time of the first reference.
	entry entry
	// path has no suffix.
	path    string
	deleted atomic.Bool
	// referenceCount is guarded by Store.mutex.
	referenceCount int
	// consolidationLock is a mutex that can be awaited with a context. It precedes layoutMutex.
	consolidationLock chan struct{}

	// layoutMutex is held for reading while the files that extents names are in use.
	layoutMutex sync.RWMutex
	isLoaded    atomic.Bool
	checksum    uint64
	// sizeErr is Corrupt if the data file had another size at the load. Its intact blocks can still be read.
	sizeErr error
	// isComposed means that extents name parts. Otherwise the only extent is the block file at path.
	isComposed bool
	extents    extents
}

func (s *Store) getLargePath(e entry) string {
	return s.fs.PathJoin(s.largeDirectory, fmt.Sprintf(largeNameFormat, e.shard, e.writer, e.sequence, e.getSize(), e.number))
}

// referenceLargeCopy returns a new reference to e, which may not be loaded. The caller holds mutex.
func (s *Store) referenceLargeCopy(e entry) *largeCopy {
	c := s.openCopies[largeCopyID{e.getKey(), e.number}]
	if c == nil {
		c = &largeCopy{store: s, entry: e, path: s.getLargePath(e), isComposed: e.isComposed(), consolidationLock: make(chan struct{}, 1)}
		s.openCopies[largeCopyID{e.getKey(), e.number}] = c
	}
	c.referenceCount++
	return c
}

// openLargeCopy returns a reference to a loaded copy of the right size.
func (s *Store) openLargeCopy(k key) (*largeCopy, error) {
	c, err := s.loadLargeCopy(k)
	if err == nil && c.sizeErr != nil {
		defer c.release()
		return nil, s.recordCorruption(c.entry, c.sizeErr)
	}
	return c, err
}

// loadLargeCopy returns a reference to a loaded copy.
func (s *Store) loadLargeCopy(k key) (*largeCopy, error) {
	s.mutex.Lock()
	e, err := s.findEntry(k)
	if err == nil && !e.isLarge() {
		err = rpc.Errorf(rpc.Invalid, "copy %v has size %d and must be read with ReadSmall", k, e.getSize())
	}
	if err != nil {
		s.mutex.Unlock()
		return nil, err
	}
	c := s.referenceLargeCopy(e)
	s.mutex.Unlock()
	if err := c.loadLayout(); err != nil {
		c.release()
		return nil, s.recordCorruption(e, err)
	}
	return c, nil
}

func (c *largeCopy) loadLayout() (err error) {
	if c.isLoaded.Load() {
		return nil
	}
	c.layoutMutex.Lock()
	defer c.layoutMutex.Unlock()
	size := c.entry.getSize()
	switch {
	case c.isLoaded.Load():
	case c.isComposed:
		c.extents, c.checksum, err = c.store.readManifest(c.store.fs, c.path+partsSuffix, size)
	default:
		c.extents = extents{}.replacePrefix(size)
		if c.checksum, err = readBlockFileChecksum(c.store.fs, c.path, size); err == nil {
			if c.sizeErr = checkDataSize(c.store.fs, c.path, size); !IsDamage(c.sizeErr) {
				err = c.sizeErr
			}
		}
	}
	c.isLoaded.Store(err == nil)
	return err
}

func (c *largeCopy) asOpenCopy() openCopy {
	return openCopy{key: c.entry.getKey(), size: c.entry.getSize(), checksum: c.checksum, large: c}
}

// addReference requires an existing reference.
func (c *largeCopy) addReference() {
	c.store.mutex.Lock()
	defer c.store.mutex.Unlock()
	c.referenceCount++
}

func (c *largeCopy) release() {
	s := c.store
	s.mutex.Lock()
	c.referenceCount--
	isLast := c.referenceCount == 0
	if isLast {
		delete(s.openCopies, largeCopyID{c.entry.getKey(), c.entry.number})
	}
	s.mutex.Unlock()
	if isLast && c.deleted.Load() && s.beginOperation() == nil {
		defer s.operations.Done()
		s.removeLargeFiles(c.path)
		s.space.addUsage(-c.entry.getSize())
	}
}

func releaseAll(copies []*largeCopy) {
	for _, c := range copies {
		c.release()
	}
}

func (s *Store) removeLargeFiles(path string) {
	s.forgetSlot(path)
	s.removeBlockFile(path)
	// The rename keeps a crash from leaving a composed copy that lacks some parts.
	if renamed := s.makeIncomingPath(); s.fs.Rename(path+partsSuffix, renamed) == nil {
		s.removePaths(renamed)
	}
	s.removePaths(path+labelSuffix, path+corruptSuffix)
}

// getExtentPath returns the block file of e. The caller holds layoutMutex.
func (c *largeCopy) getExtentPath(e extent) string {
	if c.isComposed {
		return c.store.getPartPath(c.path+partsSuffix, e.part)
	}
	return c.path
}

// readAt fills destination, of at most chunkSize, with verified bytes. The range must be inside the copy.
func (c *largeCopy) readAt(fileSystem vfs.FS, destination []byte, offset int64) error {
	return c.forEachExtent(destination, offset, func(path string, fileSize int64, part []byte, offset int64) error {
		return c.store.recordCorruption(c.entry, readBlocks(fileSystem, path, fileSize, part, offset))
	})
}

// forEachExtent lets read fill each part of destination from its block file.
func (c *largeCopy) forEachExtent(
	destination []byte, offset int64, read func(path string, fileSize int64, part []byte, offset int64) error,
) error {
	c.layoutMutex.RLock()
	defer c.layoutMutex.RUnlock()
	for i := c.extents.findExtent(offset); len(destination) > 0; i++ {
		e := c.extents[i]
		remaining := e.end - offset
		length := min(int64(len(destination)), remaining)
		if err := read(c.getExtentPath(e), e.partSize, destination[:length], e.offset+e.length-remaining); err != nil {
			return err
		}
		destination, offset = destination[length:], offset+length
	}
	return nil
}

// forEachChunk passes the verified bytes from start to end to consume, in a reused buffer.
func (c *largeCopy) forEachChunk(ctx context.Context, start, end int64, consume func(chunk []byte, offset int64) error) error {
	buffer := chunkpool.Allocate()
	defer buffer.Release()
	for offset := start; offset < end; offset += chunkSize {
		if err := ctx.Err(); err != nil {
			return err
		}
		if c.store.ctx.Err() != nil {
			return errClosed
		}
		chunk := buffer.Memory[:min(chunkSize, end-offset)]
		if err := c.readAt(c.store.fs, chunk, offset); err != nil {
			return err
		}
		if err := consume(chunk, offset); err != nil {
			return err
		}
	}
	return nil
}

func (c *largeCopy) verifyRange(ctx context.Context, offset, length int64) error {
	end := min(roundUp(offset+length, blockSize), c.entry.getSize())
	return c.forEachChunk(ctx, offset/blockSize*blockSize, end, func([]byte, int64) error { return nil })
}

// publishLargeCopy lets install create the synced files of a new copy at path, and then adds the copy to
// the index. Each attempt has its own file names, so it never disturbs an earlier copy that has readers.
func (s *Store) publishLargeCopy(k key, size int64, isComposed bool, label []byte, install func(path string) error) error {
	if err := s.beginOperation(); err != nil {
		return err
	}
	defer s.operations.Done()
	e := makeLargeEntry(k, s.lastNumber.Add(1), size)
	path := s.getLargePath(e)
	err := install(path)
	if err == nil {
		err = s.writeLabelAndSyncDirectory(path, label)
	}
	if err != nil {
		s.removeLargeFiles(path)
		return err
	}
	s.space.usedBytes.Add(size)
	var unlinked []*largeCopy
	s.mutex.Lock()
	if isComposed {
		e.location |= composedFlag
		s.consolidationTimes[k] = time.Now().Add(consolidationDelayPasses * s.tuning.maintenanceInterval)
	}
	if previous, replaced := s.index.insert(e); replaced {
		unlinked = s.discardEntry(nil, previous)
	}
	s.mutex.Unlock()
	releaseAll(unlinked)
	return nil
}
