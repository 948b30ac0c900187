package blob

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/mobula-store/mobula/internal/blob/blobpb"
	"github.com/mobula-store/mobula/internal/checksum"
	"github.com/mobula-store/mobula/internal/chunkpool"
	"github.com/mobula-store/mobula/internal/rpc"
	"github.com/mobula-store/mobula/internal/wait"
)

// MaxSmallSize is the size of the largest blob that is sent in one message and stored in a segment.
const MaxSmallSize = chunkpool.ChunkSize

var errClosed = rpc.Errorf(rpc.NotReady, "blob store is closed")

// Config configures a Store.
type Config struct {
	// FS defaults to vfs.Default.
	FS        vfs.FS
	Directory string
	Logger    *slog.Logger
	// CapacityBytes, if not zero, limits the stored bytes in addition to the disk's free space.
	CapacityBytes uint64
}

// tuning holds the sizes and intervals that tests reduce.
type tuning struct {
	// segmentSize is the size at which the active segment is sealed. See offsetBits.
	segmentSize int64
	// checkpointBytes is the progress between two manifests of a consolidation, a multiple of chunkSize.
	checkpointBytes     int64
	maintenanceInterval time.Duration
	// stallTimeout is the duration of a group commit after which writes fail with NotReady.
	stallTimeout time.Duration
	leaseTimeout time.Duration
}

var defaultTuning = tuning{
	segmentSize:         32 << 20,
	checkpointBytes:     64 << 20,
	maintenanceInterval: time.Second,
	stallTimeout:        3 * time.Second,
	leaseTimeout:        30 * time.Second,
}

// Store is the set of copies on one disk. Its errors are Absent, Corrupt, NoSpace, Overloaded or NotReady,
// and Invalid for a bad argument.
type Store struct {
	// uncachedFS reads past the page cache.
	fs, uncachedFS vfs.FS
	logger         *slog.Logger
	tuning         tuning

	segmentDirectory, largeDirectory, incomingDirectory string
	directoryLock                                       io.Closer

	// ctx ends at Close, which then waits for operations.
	ctx        context.Context
	cancel     context.CancelFunc
	operations sync.WaitGroup

	space             space
	appender          *appender
	diskQueue         *diskQueue
	assemblies        *assemblyTable
	corruptionHandler atomic.Pointer[func(*blobpb.WriteID)]
	// lastNumber is the highest number of any segment or large copy.
	lastNumber atomic.Uint32
	// compactionMutex serializes index file writes, compaction and segment removal. It precedes mutex.
	compactionMutex wait.Mutex
	ballastPath     string
	// hasBallast is guarded by compactionMutex.
	hasBallast bool
	healthPath string
	health     diskHealth
	// duplicates belongs to resolveNextDuplicate once the store is open.
	duplicates []entry
	// markedCopies had a corruption marker when the store was opened.
	markedCopies []entry

	mutex    sync.RWMutex
	closed   bool
	index    index
	segments map[uint32]*segment
	// openCopies holds the large copies that have references.
	openCopies map[largeCopyID]*largeCopy
	// consolidationTimes holds the earliest time of the background consolidation of each composed copy.
	consolidationTimes map[key]time.Time
	// failedRemovals holds the paths that remain for lack of descriptors or memory.
	failedRemovals []string
}

// OpenStore opens a store, whatever the state of its directory.
func OpenStore(config Config) (*Store, error) { return openTunedStore(config, defaultTuning) }

func openTunedStore(config Config, tuning tuning) (*Store, error) {
	config.FS = cmp.Or(config.FS, vfs.Default)
	s := &Store{
		fs:                 config.FS,
		uncachedFS:         directFS{FS: config.FS},
		healthPath:         config.FS.PathJoin(config.Directory, healthFileName),
		logger:             cmp.Or(config.Logger, slog.Default()),
		tuning:             tuning,
		segmentDirectory:   config.FS.PathJoin(config.Directory, "segments"),
		largeDirectory:     config.FS.PathJoin(config.Directory, "large"),
		incomingDirectory:  config.FS.PathJoin(config.Directory, "incoming"),
		ballastPath:        config.FS.PathJoin(config.Directory, ballastName),
		diskQueue:          newDiskQueue(),
		assemblies:         newAssemblyTable(),
		segments:           map[uint32]*segment{},
		openCopies:         map[largeCopyID]*largeCopy{},
		consolidationTimes: map[key]time.Time{},
	}
	s.space.initialize(config)
	if err := s.recoverDirectory(config.Directory); err != nil {
		return nil, errors.Join(fmt.Errorf("open blob store %s: %w", config.Directory, err), s.closeFiles())
	}
	s.space.refresh()
	s.ctx, s.cancel = context.WithCancel(context.Background())
	s.appender = newAppender(s)
	s.operations.Go(s.appender.run)
	s.operations.Go(s.verifyMarkedCopies)
	for _, pass := range []func() bool{s.maintainSegments, s.consolidateNextCopy, s.monitorDisk} {
		s.operations.Go(func() { s.runPeriodically(pass) })
	}
	if len(s.duplicates) > 0 {
		s.operations.Go(func() { s.runPeriodically(s.resolveNextDuplicate) })
	}
	return s, nil
}

// runPeriodically calls pass until Close, and pauses whenever pass reports that no work remains.
func (s *Store) runPeriodically(pass func() bool) {
	for wait.Pause(s.ctx, s.tuning.maintenanceInterval); s.ctx.Err() == nil; {
		if !pass() {
			wait.Pause(s.ctx, s.tuning.maintenanceInterval)
		}
	}
}

// Close completes the queued writes and records the deletions.
func (s *Store) Close() error {
	s.mutex.Lock()
	wasClosed := s.closed
	s.closed = true
	s.mutex.Unlock()
	if wasClosed {
		return nil
	}
	s.cancel()
	s.appender.close()
	s.operations.Wait()
	return errors.Join(s.flushSegments(), s.closeFiles())
}

func (s *Store) closeFiles() error {
	for _, g := range s.segments {
		g.release()
	}
	if s.directoryLock == nil {
		return nil
	}
	return s.directoryLock.Close()
}

// beginOperation delays Close until the caller calls s.operations.Done.
func (s *Store) beginOperation() error {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	if s.closed {
		return errClosed
	}
	s.operations.Add(1)
	return nil
}

func (s *Store) makeIncomingPath() string {
	return s.fs.PathJoin(s.incomingDirectory, fmt.Sprintf("%016x", rand.Uint64()))
}

// StartPut stores a small copy without blocking. data must not change until done, which runs once and must not block.
func (s *Store) StartPut(id *blobpb.WriteID, data []byte, sum uint64, label []byte, done func(error)) {
	s.startPuts([]*blobpb.SmallCopy{{Id: id, Data: data, Checksum: sum, Label: label}}, func(_ int, err error) { done(err) })
}

// startPuts queues copies for the same group commit. done runs once for each index of copies.
func (s *Store) startPuts(copies []*blobpb.SmallCopy, done func(index int, err error)) {
	requests, totalSize := make([]appendRequest, 0, len(copies)), 0
	for index, c := range copies {
		request := appendRequest{key: makeKey(c.Id), data: c.Data, checksum: c.Checksum, label: c.Label, done: func(err error) { done(index, err) }}
		if len(c.Data) > MaxSmallSize {
			done(index, rpc.Errorf(rpc.Invalid, "size %d exceeds the limit of a small copy, %d", len(c.Data), MaxSmallSize))
		} else if err := cmp.Or(checkLabelSize(c.Label), compareChecksums(request.key, checksum.Compute(c.Data), c.Checksum), s.space.checkFreeBytes(int64(totalSize+request.getRecordSize()))); err != nil {
			done(index, err)
		} else {
			requests, totalSize = append(requests, request), totalSize+request.getRecordSize()
		}
	}
	s.appender.enqueue(requests...)
}

// Put stores a small copy and waits until it is durable.
func (s *Store) Put(id *blobpb.WriteID, data []byte, sum uint64, label []byte) error {
	result := make(chan error, 1)
	s.StartPut(id, data, sum, label, func(err error) { result <- err })
	return <-result
}

func compareChecksums(k key, actual, expected uint64) error {
	if actual != expected {
		return rpc.Errorf(rpc.Corrupt, "copy %v has checksum %016x, expected %016x", k, actual, expected)
	}
	return nil
}

// findEntry returns the entry of k. The caller holds mutex.
func (s *Store) findEntry(k key) (entry, error) {
	if s.closed {
		return entry{}, errClosed
	}
	if e := s.index.find(k); e != nil {
		return *e, nil
	}
	return entry{}, rpc.Errorf(rpc.Absent, "copy %v is absent", k)
}

// findCurrent returns the index's version of e, or nil if e was deleted, replaced or relocated. The caller holds mutex.
func (s *Store) findCurrent(e entry) *entry {
	if current := s.index.find(e.getKey()); current != nil && current.hasSameLocation(e) {
		return current
	}
	return nil
}

// recordCorruption flags e if err is Corrupt, and returns err. The intact blocks of a flagged copy stay readable.
func (s *Store) recordCorruption(e entry, err error) error {
	if rpc.GetCode(err) != rpc.Corrupt {
		return err
	}
	s.mutex.Lock()
	current := s.findCurrent(e)
	isNew := current != nil && !current.isCorrupt()
	if isNew {
		current.location |= corruptFlag
		if !e.isLarge() {
			s.segments[e.number].needsTable = true
		}
	}
	s.mutex.Unlock()
	if isNew {
		s.logger.Error("copy is corrupt", "copy", e.getKey().String(), "error", err)
		if e.isLarge() {
			s.createCorruptionMarker(e)
		}
		if handler := s.corruptionHandler.Load(); handler != nil {
			(*handler)(e.getKey().toWriteID())
		}
	}
	return err
}

// discardEntry frees the storage of an entry that has left the index. The caller holds
// mutex, and passes the extended unlinked to releaseAll after unlocking.
func (s *Store) discardEntry(unlinked []*largeCopy, e entry) []*largeCopy {
	if !e.isLarge() {
		s.segments[e.number].discardRecord(e)
		return unlinked
	}
	c := s.referenceLargeCopy(e)
	c.deleted.Store(true)
	return append(unlinked, c)
}

// DeleteCopies deletes copies. An absent copy is not an error.
func (s *Store) DeleteCopies(ids []*blobpb.WriteID) error {
	const deletionsPerLock = 256
	if err := s.beginOperation(); err != nil {
		return err
	}
	defer s.operations.Done()
	var unlinked []*largeCopy
	for start := 0; start < len(ids); start += deletionsPerLock {
		s.mutex.Lock()
		for _, id := range ids[start:min(start+deletionsPerLock, len(ids))] {
			if e, found := s.index.remove(makeKey(id)); found {
				unlinked = s.discardEntry(unlinked, e)
			}
		}
		s.mutex.Unlock()
	}
	releaseAll(unlinked)
	return nil
}

// CopyInfo describes a stored copy.
type CopyInfo struct {
	ID   *blobpb.WriteID
	Size int64
}

// ListCopies returns at most limit copies of shard that follow after, in order of writer
// and sequence. after is nil for the first page. It does no I/O.
func (s *Store) ListCopies(shard uint32, after *blobpb.WriteID, limit int) []CopyInfo {
	start := key{shard: shard, writer: after.GetWriter(), sequence: after.GetSequence()}
	var copies []CopyInfo
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	for e := range s.index.iterateFrom(start) {
		if e.shard != shard || len(copies) >= limit {
			break
		}
		if after == nil || e.getKey() != start {
			copies = append(copies, CopyInfo{e.getKey().toWriteID(), e.getSize()})
		}
	}
	return copies
}
