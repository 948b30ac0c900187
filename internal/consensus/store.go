package consensus

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/atomicfs"

	"github.com/mobula-store/mobula/internal/consensus/consensuspb"
	"github.com/mobula-store/mobula/internal/durable"
	"github.com/mobula-store/mobula/internal/format"
	"github.com/mobula-store/mobula/internal/rpc"
)

const (
	// A memtable is a share of the host's cache, within bounds. Each group reserves two, so 16 groups leave a third of the cache.
	cacheBytesPerMemtableByte          = 48
	minMemtableBytes, maxMemtableBytes = 8 << 20, 32 << 20
	// Pebble stalls the writes of a database that has memtableStallCount full memtables.
	memtableStallCount = 4
	bloomBitsPerKey    = 10
	// flushTimeout bounds the wait for a flush, which Pebble retries forever on a full disk.
	flushTimeout = 30 * time.Second

	stateDirectory     = "state"
	incomingDirectory  = "incoming"
	discardedDirectory = "discarded"
)

var appliedStateKey = []byte{ReservedKeyPrefix, 'a'}

// appliedState describes the contents of a database.
type appliedState struct {
	entryID
	history
	// membership is replaced, never modified.
	membership *consensuspb.Membership
	// discardReason is set if the database is empty because its predecessor was discarded.
	discardReason error
}

// store owns a group's database. Only the applier replaces it, and so uses it without the mutex.
type store struct {
	group     *Group
	fs        vfs.FS
	directory string

	// mutex is held for reading while database is in use, and for writing while it is replaced.
	mutex    sync.RWMutex
	database *database
	// appliedIndex is the last published index.
	appliedIndex atomic.Uint64
	commitDemand
}

// database is one Pebble instance.
type database struct {
	*pebble.DB
	// ctx ends before the database is closed, and as soon as it is found damaged.
	ctx    context.Context
	cancel context.CancelFunc
	damage atomic.Pointer[error]
	// isHashing is set while a state hash is computed.
	isHashing atomic.Bool
	// onDamage must not block.
	onDamage func()
}

func (d *database) reportDamage(cause error) {
	if d.damage.CompareAndSwap(nil, &cause) {
		d.cancel()
		d.onDamage()
	}
}

func (d *database) flush() error {
	flushed, err := d.AsyncFlush()
	if err != nil {
		return err
	}
	select {
	case <-flushed:
		return nil
	case <-time.After(flushTimeout):
		return fmt.Errorf("flush did not finish within %v", flushTimeout)
	}
}

func newStore(g *Group) *store {
	return &store{group: g, fs: g.host.config.FS, directory: g.host.getGroupDirectory(g.config.ID)}
}

func (s *store) getPath(name string) string { return s.fs.PathJoin(s.directory, name) }

// NewDatabaseOptions returns the format and tuning of a group's database. The format is the first whose tables have
// a footer checksum (table_footer.go). For the tuning, see journal/compaction.md, scale.md and sustained-writes.md.
func NewDatabaseOptions() *pebble.Options {
	options := &pebble.Options{
		DisableWAL: true, FormatMajorVersion: pebble.FormatTableFormatV6,
		MemTableSize: maxMemtableBytes, MemTableStopWritesThreshold: memtableStallCount,
		L0CompactionThreshold: 8, L0StopWritesThreshold: 64,
		CompactionConcurrencyRange: func() (int, int) { return 1, 2 },
	}
	// The deletion queue alone exceeds the default share, which would compact nearly every flushed table at once.
	options.Experimental.TombstoneDenseCompactionThreshold = 0.5
	// The other levels inherit the filter.
	options.Levels[0].FilterPolicy = bloom.FilterPolicy(bloomBitsPerKey)
	return options
}

func computeMemtableBytes(cacheBytes int64) int {
	return int(min(max(cacheBytes/cacheBytesPerMemtableByte, minMemtableBytes), maxMemtableBytes))
}

// checkPebbleVersion precedes pebble.Open, whose error for a newer format cannot be told from damage.
func (s *store) checkPebbleVersion(directory string) error {
	marker, _ := atomicfs.ReadMarker(s.fs, directory, "format-version") // pebble.Open reports a damaged marker.
	if version, err := strconv.ParseUint(marker, 10, 64); err == nil && version > uint64(pebble.FormatNewest) {
		return fmt.Errorf("%w: %s has Pebble format version %d, expected at most %d", format.ErrUnsupported, directory, version, pebble.FormatNewest)
	}
	return nil
}

func (s *store) openDatabase(name string) (*database, error) {
	if err := durable.CreateDirectory(s.fs, s.getPath(name)); err != nil {
		return nil, err
	}
	if err := s.checkPebbleVersion(s.getPath(name)); err != nil {
		return nil, err
	}
	d := &database{onDamage: func() { s.group.applier.tasks.Push(applyTask{}) }}
	d.ctx, d.cancel = context.WithCancel(context.Background())
	options := NewDatabaseOptions()
	options.MemTableSize = uint64(computeMemtableBytes(s.group.host.config.CacheBytes))
	logger := databaseLogger{libraryLogger{s.group.logger}, s.group.host}
	options.FS, options.Cache, options.Logger = databaseFS{s.fs, logger}, s.group.host.cache, logger
	options.EventListener = &pebble.EventListener{
		DataCorruption: func(info pebble.DataCorruptionInfo) { d.reportDamage(info.Details) },
		BackgroundError: func(err error) {
			if pebble.IsCorruptionError(err) {
				d.reportDamage(err)
			} else {
				s.group.logger.Error("database background error", "error", err)
			}
		},
	}
	addEventLogging(options.EventListener, s.group.logger)
	var err error
	if d.DB, err = openPebble(s.getPath(name), options); err != nil {
		d.cancel()
		return nil, err
	}
	return d, nil
}

// open loads the database, or discards it if it is damaged.
func (s *store) open() (appliedState, error) {
	if err := s.fs.RemoveAll(s.getPath(incomingDirectory)); err != nil {
		return appliedState{}, err
	}
	state, err := s.load()
	if err == nil || isEnvironmentError(err) || errors.Is(err, errLoadRejected) {
		return state, err
	}
	// The fault may pass, and every replica may share it.
	if IsDiskError(err) && !errors.Is(err, fs.ErrNotExist) && !s.waitForSnapshotSource() {
		return state, fmt.Errorf("%w; no peer has a database to replace it, so it is kept", err)
	}
	return s.replaceLocked(err)
}

// waitForSnapshotSource reports whether a running peer has applied the entries that precede this replica's log.
func (s *store) waitForSnapshotSource() bool {
	g, base := s.group, entryID{}
	g.host.loop.call(func() { base = g.host.loop.getLog(g.config.ID).base })
	base.index = max(base.index, initialEntry.index+1)
	return g.waitForPeerToApply(context.Background(), rpc.ConvertIDs[uint64](g.config.InitialVoters), base)
}

// isEnvironmentError reports whether err says nothing about the contents of the database.
func isEnvironmentError(err error) bool {
	causes := []error{format.ErrUnsupported, fs.ErrPermission, syscall.ENOSPC, syscall.EDQUOT, syscall.EMFILE, syscall.ENFILE, syscall.ENOMEM, syscall.EROFS}
	return slices.ContainsFunc(causes, func(cause error) bool { return errors.Is(err, cause) })
}

func (s *store) load() (appliedState, error) {
	d, err := s.openDatabase(stateDirectory)
	if err != nil {
		return appliedState{}, err
	}
	state, err := s.readAppliedState(d)
	if err == nil {
		err = s.group.config.StateMachine.Load(d.DB)
		// Every replica would discard its database after the same error.
		if _, isDiskError := errors.AsType[syscall.Errno](err); err != nil && !isDiskError && d.damage.Load() == nil && !pebble.IsCorruptionError(err) {
			err = fmt.Errorf("%w in %s; move that directory away only if another replica serves: %w", errLoadRejected, s.directory, err)
		}
	}
	if err != nil {
		return appliedState{}, errors.Join(err, d.Close())
	}
	s.database = d
	s.publishIndex(state.index)
	return state, nil
}

func (s *store) readAppliedState(reader pebble.Reader) (appliedState, error) {
	value, closer, err := reader.Get(appliedStateKey)
	if errors.Is(err, pebble.ErrNotFound) {
		voters := rpc.ConvertIDs[uint64](s.group.config.InitialVoters)
		slices.Sort(voters)
		return appliedState{entryID: initialEntry, membership: &consensuspb.Membership{Index: initialEntry.index, Voters: voters}}, nil
	}
	if err != nil {
		return appliedState{}, err
	}
	defer closer.Close()
	var stored consensuspb.AppliedState
	if err := stored.UnmarshalVT(value); err != nil {
		return appliedState{}, fmt.Errorf("decode applied state: %w", err)
	}
	if err := format.CheckVersion("the applied state", stored.FormatVersion); err != nil {
		return appliedState{}, err
	}
	return appliedState{
		entryID: entryID{term: stored.Term, index: stored.Index}, membership: stored.Membership,
		history: history{nonce: stored.Nonce, nonceIndex: stored.NonceIndex, epoch: stored.Epoch, haltReason: stored.HaltReason, gapIndex: stored.GapIndex},
	}, nil
}

func writeAppliedState(batch *pebble.Batch, state appliedState) error {
	value, err := (&consensuspb.AppliedState{
		// The state hash covers this row, so it cannot follow the active version, which nodes learn at different entries.
		FormatVersion: format.Version4, Index: state.index, Term: state.term, Membership: state.membership,
		Nonce: state.nonce, NonceIndex: state.nonceIndex, Epoch: state.epoch, HaltReason: state.haltReason, GapIndex: state.gapIndex,
	}).MarshalVT()
	if err != nil {
		return err
	}
	return batch.Set(appliedStateKey, value, nil)
}

// replace swaps the database for an empty one if discardReason is set, and otherwise
// for the incoming snapshot. It waits for the views in progress.
func (s *store) replace(discardReason error) (appliedState, error) {
	s.database.cancel()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if err := s.database.Close(); err != nil {
		s.group.logger.Warn("closing the replaced database failed", "error", err)
	}
	s.database = nil
	return s.replaceLocked(discardReason)
}

// replaceLocked is safe at any crash: the state directory is the old one, the new one or
// absent, and an absent one is an empty database that the log or a snapshot rebuilds.
func (s *store) replaceLocked(discardReason error) (appliedState, error) {
	if discardReason != nil {
		s.group.logger.Error("discarding the database; it will be rebuilt from the log or from a peer", "error", discardReason)
	}
	discarded := s.getPath(discardedDirectory)
	err := s.fs.RemoveAll(discarded)
	if err == nil {
		err = s.fs.Rename(s.getPath(stateDirectory), discarded)
	}
	if err == nil && discardReason == nil {
		err = s.fs.Rename(s.getPath(incomingDirectory), s.getPath(stateDirectory))
	}
	if err == nil {
		err = durable.SyncDirectory(s.fs, s.directory)
	}
	if err != nil {
		return appliedState{}, err
	}
	state, err := s.load()
	state.discardReason = discardReason
	return state, err
}

// acquire returns the database if it is intact and includes minimumIndex. The caller calls release.
func (s *store) acquire(minimumIndex uint64) (*database, error) {
	s.waitForCommit(minimumIndex)
	if !s.mutex.TryRLock() {
		return nil, s.group.newRecoveringError()
	}
	if s.database == nil || s.database.ctx.Err() != nil || s.appliedIndex.Load() < minimumIndex {
		s.release()
		return nil, s.group.newRecoveringError()
	}
	return s.database, nil
}

func (s *store) release() { s.mutex.RUnlock() }

func (s *store) view(minimumIndex uint64, view func(*pebble.DB) error) error {
	d, err := s.acquire(minimumIndex)
	if err != nil {
		return err
	}
	defer s.release()
	if err = view(d.DB); pebble.IsCorruptionError(err) {
		d.reportDamage(err)
	}
	// Pebble reports corruption before it returns, so this also catches a view that ignored the error.
	if damage := d.damage.Load(); damage != nil {
		return rpc.Errorf(rpc.NotReady, "database of group %d on node %s is damaged: %w", s.group.config.ID, s.group.host.self.Name, *damage)
	}
	return err
}

// flush makes the entries up to appliedIndex durable in the database.
func (s *store) flush() error {
	// A replacement waits for compactions, and a goroutine in RLock would stop the simulation's clock meanwhile.
	for !s.mutex.TryRLock() {
		time.Sleep(tickInterval)
	}
	defer s.mutex.RUnlock()
	if s.database == nil {
		return nil
	}
	return s.database.flush()
}

// close follows the exit of the applier.
func (s *store) close() error {
	d := s.database
	if d == nil {
		return nil
	}
	d.cancel()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.database = nil
	return errors.Join(d.flush(), d.Close())
}
