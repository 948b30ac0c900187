// Package image keeps a storage node's unpacked images, and the files of jobs' init commands, which have the same format.
//
// A tree is unpacked once and verified against its digest. Nothing is synced: a tree that an earlier process has left is
// compared with its index in full before its first use. From then on inotify reports each change and each file that is
// opened, so a job verifies only what has been read. See journal/image-cache.md.
package image

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/mobula-store/mobula/internal/counter"
	"github.com/mobula-store/mobula/internal/imagefile"
	"github.com/mobula-store/mobula/internal/wait"
)

const (
	// unloadTimeout releases the memory and the watches of an unused tree. Its files stay.
	unloadTimeout = time.Hour

	// The entries of a tree's directory, whose name is DIGEST.SIZE.RANDOM.
	rootName  = "root"
	indexName = "index"
)

var unpackCounter = counter.Get("image_unpacks")

// ErrDamaged means that an unpacked tree differs from its image. The next Acquire unpacks it again.
var ErrDamaged = errors.New("the node's unpacked files are damaged")

// Config configures a Cache.
type Config struct {
	Directory string
	// UID and GID own the unpacked files.
	UID, GID int
	// The trees that no job uses take no more than is free, and at most MaxIdleBytes unless only one is left.
	MaxIdleBytes int64
	// GetFreeBytes returns the free space outside the reserve of the node's store.
	GetFreeBytes func() int64
	Logger       *slog.Logger
}

// Source is an image that the cache may have to fetch.
type Source struct {
	Digest string
	// IsTemporary marks the files of an init command. They go with their last lease, and are always verified in full,
	// because an overlay hides which ones are opened.
	IsTemporary bool
	// Fetch writes the stored stream. It is repeated with isRetry if that was invalid, and should then avoid caches.
	Fetch func(ctx context.Context, output io.Writer, isRetry bool) error
}

// tree is one attempt to keep an image in a directory. Once it is discarded, another tree takes its key.
type tree struct {
	key         string
	isTemporary bool
	// The cache's mutex guards these three.
	leaseCount int
	lastUsed   time.Time
	usedBytes  int64

	// lock is held while directory and index are set. They do not change while the tree has a lease.
	lock      chan struct{}
	directory string
	// index is nil until the tree has been loaded or unpacked.
	index *index
	// watch is nil if the tree's events are not observed.
	watch     *treeWatch
	structure structureCheck
}

func newTree(key string) *tree { return &tree{key: key, lock: make(chan struct{}, 1)} }

func (t *tree) getRoot() string { return filepath.Join(t.directory, rootName) }

// Cache is safe for concurrent use.
type Cache struct {
	config  Config
	watcher watcher
	// vmstatPath is replaced by tests.
	vmstatPath string

	mutex sync.Mutex
	trees map[string]*tree
	// garbage has the discarded trees without a lease, until evictTrees removes their files.
	garbage []*tree
	// evictionMutex makes evictTrees return only when the space is free.
	evictionMutex sync.Mutex
}

// OpenCache lists the trees that earlier processes have left.
func OpenCache(config Config) (*Cache, error) {
	entries, err := os.ReadDir(config.Directory)
	if err != nil {
		return nil, fmt.Errorf("open the image cache: %w", err)
	}
	c := &Cache{config: config, vmstatPath: "/proc/vmstat", trees: map[string]*tree{}}
	for _, entry := range entries {
		name, size, _ := strings.Cut(entry.Name(), ".")
		t := newTree("sha256:" + name)
		t.directory = filepath.Join(config.Directory, entry.Name())
		_, _ = fmt.Sscanf(size, "%d.", &t.usedBytes)
		if info, err := os.Stat(filepath.Join(t.directory, indexName)); err != nil || c.trees[t.key] != nil {
			c.garbage = append(c.garbage, t)
		} else {
			t.lastUsed, c.trees[t.key] = info.ModTime(), t
		}
	}
	return c, nil
}

// Close stops the observation of the trees. Their files stay.
func (c *Cache) Close() { c.watcher.close() }

// Acquire returns a lease on the unpacked image, which ends with ctx.
func (c *Cache) Acquire(ctx context.Context, source Source) (*Lease, error) {
	for attempt := 0; ; attempt++ {
		t := c.retainTree(source)
		lease, err := c.prepareTree(ctx, t, source)
		if err == nil {
			context.AfterFunc(ctx, func() { c.releaseTree(t) })
			return lease, nil
		}
		if errors.Is(err, ErrDamaged) {
			c.discardTree(t, err)
		}
		if c.releaseTree(t); !errors.Is(err, ErrDamaged) || attempt > 0 {
			return nil, err
		}
	}
}

func (c *Cache) retainTree(source Source) *tree {
	key := source.Digest
	if source.IsTemporary {
		key = "temporary " + key
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.trees[key] == nil {
		c.trees[key] = newTree(key)
		c.trees[key].isTemporary = source.IsTemporary
	}
	c.trees[key].leaseCount++
	return c.trees[key]
}

func (c *Cache) releaseTree(t *tree) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if t.leaseCount--; t.leaseCount > 0 {
		return
	}
	if t.lastUsed = time.Now(); c.trees[t.key] == t && (t.isTemporary || t.directory == "") {
		delete(c.trees, t.key)
	}
	if c.trees[t.key] != t {
		c.garbage = append(c.garbage, t)
	}
}

// discardTree makes the next Acquire start anew. The caller has a lease on t.
func (c *Cache) discardTree(t *tree, cause error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.trees[t.key] == t {
		delete(c.trees, t.key)
		c.config.Logger.Warn("an unpacked image fails its verification, and is fetched again", "image", t.key, "error", cause)
	}
}

func (c *Cache) isDiscarded(t *tree) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.trees[t.key] != t
}

// prepareTree unpacks or loads t unless that has been done.
func (c *Cache) prepareTree(ctx context.Context, t *tree, source Source) (*Lease, error) {
	select {
	case t.lock <- struct{}{}:
		defer func() { <-t.lock }()
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	if t.index == nil {
		if err := c.loadTree(ctx, t, source); err != nil {
			return nil, err
		}
	}
	lease := &Lease{Directory: t.getRoot(), Config: t.index.Config, cache: c, tree: t}
	_ = os.Chtimes(filepath.Join(t.directory, indexName), time.Time{}, time.Now()) // It orders the eviction after a restart.
	return lease, lease.begin()
}

func (c *Cache) loadTree(ctx context.Context, t *tree, source Source) (err error) {
	var loaded *index
	isNew := t.directory == ""
	if !isNew {
		loaded, err = readIndex(filepath.Join(t.directory, indexName), source.Digest)
	} else if loaded, err = c.fetchTree(ctx, t, source, false); errors.Is(err, imagefile.ErrInvalid) {
		loaded, err = c.fetchTree(ctx, t, source, true)
	}
	if err != nil {
		return err
	}
	if !t.isTemporary {
		if t.watch, err = c.watcher.watchTree(t.getRoot(), loaded); err != nil {
			c.config.Logger.Warn("cannot watch an unpacked image, so each job verifies all of it; raise fs.inotify.max_user_watches "+
				"and max_user_instances", "image", t.key, "error", err)
		}
	}
	// This follows the watches, so that no change falls between the two.
	if err := loaded.verifyAll(ctx, &c.watcher, t.getRoot(), !isNew); err != nil {
		c.unloadTree(t)
		return err
	}
	t.index = loaded
	return nil
}

func (c *Cache) unloadTree(t *tree) {
	c.watcher.unwatchTree(t.watch)
	t.index, t.watch = nil, nil
}

// fetchTree unpacks the stream while it arrives.
func (c *Cache) fetchTree(ctx context.Context, t *tree, source Source, isRetry bool) (*index, error) {
	ctx, cancel := context.WithCancel(ctx)
	stream, writer := io.Pipe()
	fetched := make(chan struct{})
	go func() {
		defer close(fetched)
		writer.CloseWithError(source.Fetch(ctx, writer, isRetry))
	}()
	stopFetch := func() {
		cancel()
		stream.Close()
		<-fetched
	}
	reader, err := imagefile.NewReader(stream, source.Digest)
	if err != nil {
		stopFetch()
		return nil, err
	}
	defer reader.Close()
	defer stopFetch()

	size := reader.Config.ContentBytes + reader.Config.EntryCount*blockBytes
	// The files of an init command may be sparse, so only their writes are checked.
	if c.evictTrees(time.Now(), size); !t.isTemporary && c.config.GetFreeBytes() < size {
		return nil, newSpaceError(size)
	}
	name := fmt.Sprintf("%s.%d.%s", strings.TrimPrefix(source.Digest, "sha256:"), size, rand.Text()[:8])
	directory := filepath.Join(c.config.Directory, name)
	unpacked, err := unpackTree(ctx, &c.config, reader, directory, t.isTemporary)
	if err == nil && !t.isTemporary {
		unpacked.Digest = source.Digest
		err = unpacked.write(filepath.Join(directory, indexName))
	}
	if err != nil {
		c.removeDirectory(directory)
		return nil, fmt.Errorf("unpack %s: %w", source.Digest, err)
	}
	unpackCounter.Add(1)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	t.directory, t.usedBytes = directory, size
	return unpacked, nil
}

// RunEviction removes what exceeds the bounds, until ctx ends.
func (c *Cache) RunEviction(ctx context.Context, interval time.Duration) {
	for wait.Sleep(ctx, interval) == nil {
		c.evictTrees(time.Now(), 0)
	}
}

// evictTrees removes the garbage, and the least recently used trees beyond the bounds once neededBytes have been written.
func (c *Cache) evictTrees(now time.Time, neededBytes int64) {
	c.evictionMutex.Lock()
	defer c.evictionMutex.Unlock()
	c.removeGarbage()
	freeBytes := c.config.GetFreeBytes() - neededBytes
	c.mutex.Lock()
	var idle []*tree
	var idleBytes int64
	for _, t := range c.trees {
		if t.leaseCount == 0 {
			idle, idleBytes = append(idle, t), idleBytes+t.usedBytes
		}
	}
	slices.SortFunc(idle, func(first, second *tree) int { return first.lastUsed.Compare(second.lastUsed) })
	for position, t := range idle {
		if idleBytes > freeBytes || idleBytes > c.config.MaxIdleBytes && position < len(idle)-1 {
			idleBytes, freeBytes = idleBytes-t.usedBytes, freeBytes+t.usedBytes
			delete(c.trees, t.key)
			c.garbage = append(c.garbage, t)
		} else if now.Sub(t.lastUsed) > unloadTimeout {
			c.unloadTree(t)
		}
	}
	c.mutex.Unlock()
	c.removeGarbage()
}

func (c *Cache) removeGarbage() {
	c.mutex.Lock()
	garbage := c.garbage
	c.garbage = nil
	c.mutex.Unlock()
	for _, t := range garbage {
		if c.unloadTree(t); t.directory != "" {
			c.removeDirectory(t.directory)
		}
	}
}

// removeDirectory starts with the index, so that the next process takes what remains for garbage.
func (c *Cache) removeDirectory(directory string) {
	_ = os.Remove(filepath.Join(directory, indexName))
	if err := os.RemoveAll(directory); err != nil {
		c.config.Logger.Warn("cannot remove an unpacked image", "directory", directory, "error", err)
	}
}
