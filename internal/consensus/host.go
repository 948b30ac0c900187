package consensus

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/mobula-store/mobula/internal/consensus/consensuspb"
	"github.com/mobula-store/mobula/internal/consensus/wal"
	"github.com/mobula-store/mobula/internal/credit"
	"github.com/mobula-store/mobula/internal/durable"
	"github.com/mobula-store/mobula/internal/rpc"
	"github.com/mobula-store/mobula/internal/wait"
)

const (
	defaultCacheBytes       = 512 << 20
	defaultCheckpointBytes  = 128 << 20
	defaultRetainedLogBytes = 32 << 20
	segmentsPerCheckpoint   = 16
	// handoverTimeout bounds the wait for other replicas to take over leadership at a stop.
	handoverTimeout = 500 * time.Millisecond
)

// Config configures a Host.
type Config struct {
	FS        vfs.FS
	Directory string
	Transport *rpc.Transport
	// DataSites returns the sites whose acknowledgement AllSites requires, and that hold leaders.
	// It is called often, on the event loop, and must not block.
	DataSites func() []string
	// GetRouteHealth, if set, reports whether all data sites have answered this node lately, and whether it cannot reach one
	// that other nodes reach. It only changes which replica leads, and is called like DataSites.
	GetRouteHealth func() (reachesAllSites, hasLostRoute bool)
	Logger         *slog.Logger
	// RequireMarks makes a group whose replicas have all restarted wait for a storage node. See marks.go.
	RequireMarks bool
	// OnFatalError, if set, receives an error after which only a new process can open the directory. It may block.
	OnFatalError func(error)
	// FollowsDiskFailure makes an unreadable part of the log an error instead of damage.
	FollowsDiskFailure bool

	// Budget exchanges its spare rate with the peers. The default measures no CPU.
	Budget *credit.Budget
	// CacheBytes is the memory for the block cache and memtables of all groups. The default is 512 MiB.
	CacheBytes int64
	// CheckpointBytes is the growth of the write-ahead log at which the databases
	// are flushed and the log is truncated. The default is 128 MiB.
	CheckpointBytes int64
	// RetainedLogBytes is how much of its log a group keeps in memory for an unreachable
	// replica. One that is further behind needs a snapshot. The default is 32 MiB.
	RetainedLogBytes int64
	// MinLateTickCount is the least number of late ticks in 128 at which this host declares itself slow; see slow_host.go. With 0 it never does.
	MinLateTickCount uint32
	// PacedByteRate is the growth of the log in a second from which the loop runs in cycles. The default is 600 KB.
	PacedByteRate int64
	// StateHashInterval is the period at which replicas compare their state. The default is one hour.
	StateHashInterval time.Duration
}

// Host runs a node's replicas over one write-ahead log and one message stream for each peer.
type Host struct {
	config        Config
	self          rpc.Peer
	directoryLock io.Closer
	disk          *spaceWaitingFS
	cache         *pebble.Cache
	loop          *eventLoop
	snapshots     *snapshotService
	// backgroundSlots is the semaphore of the appliers that nobody waits for.
	backgroundSlots chan struct{}
	// backups maps a backupKey to its *backupSource.
	backups sync.Map
	// diskFailed is notified when an error of the disk has stopped a replica.
	diskFailed chan struct{}

	computeTag            func(message []byte) []byte
	shutdownRecordTimeout time.Duration

	// lifecycle serializes starting and stopping groups, and the flushes of a checkpoint.
	lifecycle wait.Mutex
	closed    bool
	// groups is written under both lifecycle and groupsMutex.
	groupsMutex sync.Mutex
	groups      map[GroupID]*Group
}

// OpenHost replays the write-ahead log, skipping damaged parts, and registers the handlers on the transport.
func OpenHost(config Config) (*Host, error) {
	config.FS = cmp.Or(config.FS, vfs.Default)
	config.Logger = cmp.Or(config.Logger, slog.Default())
	config.Budget = cmp.Or(config.Budget, credit.NewBudget(0))
	config.CacheBytes = cmp.Or(config.CacheBytes, defaultCacheBytes)
	config.CheckpointBytes = cmp.Or(config.CheckpointBytes, defaultCheckpointBytes)
	config.RetainedLogBytes = cmp.Or(config.RetainedLogBytes, defaultRetainedLogBytes)
	config.PacedByteRate = cmp.Or(config.PacedByteRate, defaultPacedByteRate)
	config.StateHashInterval = cmp.Or(config.StateHashInterval, DefaultStateHashInterval)

	disk := &spaceWaitingFS{FS: config.FS, logger: config.Logger, tableSlots: newTableSlots(computeMemtableBytes(config.CacheBytes))}
	config.FS = disk

	logDirectory := config.FS.PathJoin(config.Directory, "log")
	if err := durable.CreateDirectory(config.FS, logDirectory); err != nil {
		return nil, fmt.Errorf("create Raft directory: %w", err)
	}
	directoryLock, err := config.FS.Lock(config.FS.PathJoin(config.Directory, "LOCK"))
	if err != nil {
		return nil, fmt.Errorf("lock Raft directory %s: %w", config.Directory, err)
	}
	h := &Host{config: config, computeTag: config.Transport.NewTagFunction(), self: config.Transport.Self(), directoryLock: directoryLock, disk: disk, backgroundSlots: newSlots(), groups: map[GroupID]*Group{}}
	h.loop, h.shutdownRecordTimeout, h.diskFailed = newEventLoop(h), defaultShutdownRecordTimeout, make(chan struct{}, 1)
	openLog := wal.Open
	if config.FollowsDiskFailure {
		openLog = wal.Reopen
	}
	log, damage, err := openLog(config.FS, logDirectory, int(config.CheckpointBytes/segmentsPerCheckpoint), h.loop.replayFrame)
	if err != nil {
		return nil, errors.Join(fmt.Errorf("open Raft log: %w", err), directoryLock.Close())
	}
	for _, description := range damage {
		config.Logger.Error("skipped a damaged part of the Raft log", "damage", description)
	}
	h.cache = pebble.NewCache(config.CacheBytes)
	h.snapshots = newSnapshotService(h)
	h.loop.start(log)
	packetMethod.HandleInline(config.Transport, h.loop.receivePacket)
	shutdownRecordMethod.HandleInline(config.Transport, h.loop.receiveShutdownRecord)
	snapshotMethod.Handle(config.Transport, h.snapshots.serveChunk)
	MarksMethod.Handle(config.Transport, h.serveMarks)
	confirmAppliedMethod.Handle(config.Transport, h.confirmApplied)
	DeleteSupersededMethod.Handle(config.Transport, h.deleteSuperseded)
	h.serveBackups()
	return h, nil
}

// GetBudget returns Config.Budget.
func (h *Host) GetBudget() *credit.Budget { return h.config.Budget }

// Close hands over leadership, stops all groups and flushes their databases.
// The transport should still be open.
func (h *Host) Close() error {
	h.lifecycle.Lock()
	if h.closed {
		h.lifecycle.Unlock()
		return nil
	}
	h.closed = true
	err := h.stopGroups(slices.Collect(maps.Values(h.groups)))
	h.lifecycle.Unlock()
	err = errors.Join(err, h.loop.stop(), h.directoryLock.Close())
	h.cache.Unref()
	return err
}

// StartGroup starts a replica, whatever the state of its disk, and returns without waiting for peers.
func (h *Host) StartGroup(config GroupConfig) (*Group, error) {
	h.lifecycle.Lock()
	defer h.lifecycle.Unlock()
	switch {
	case h.closed:
		return nil, errStopped
	case h.groups[config.ID] != nil:
		return nil, rpc.Errorf(rpc.Conflict, "group %d is already running", config.ID)
	case len(config.InitialVoters) == 0:
		return nil, rpc.Errorf(rpc.Invalid, "group %d has no initial voters", config.ID)
	}
	group, err := startGroup(h, config)
	if err != nil {
		return nil, fmt.Errorf("start group %d: %w", config.ID, err)
	}
	h.groupsMutex.Lock()
	defer h.groupsMutex.Unlock()
	h.groups[config.ID] = group
	return group, nil
}

// RemoveGroup stops the replica and deletes its data. If the replica is still a
// voter, the effect on the group is that of a lost disk.
func (h *Host) RemoveGroup(id GroupID) error {
	h.lifecycle.Lock()
	defer h.lifecycle.Unlock()
	if h.closed {
		return errStopped
	}
	if err := h.stopGroup(id); err != nil {
		return err
	}
	written := make(chan error, 1)
	h.loop.post(func() {
		delete(h.loop.logs, id)
		h.loop.write(&consensuspb.LogRecord{Group: uint32(id), Removed: true}, func(_ uint64, err error) { written <- err })
	})
	if err := <-written; err != nil {
		return err
	}
	return errors.Join(h.deleteSupersededLogs(id), h.deleteGroupDirectory(id))
}

func (h *Host) deleteGroupDirectory(id GroupID) error {
	if err := h.config.FS.RemoveAll(h.getGroupDirectory(id)); err != nil {
		return err
	}
	return durable.SyncDirectory(h.config.FS, h.config.Directory)
}

func (h *Host) stopGroup(id GroupID) error {
	if group := h.groups[id]; group != nil {
		return h.stopGroups([]*Group{group})
	}
	return nil
}

func (h *Host) stopGroups(groups []*Group) error {
	ctx, cancel := context.WithTimeout(context.Background(), handoverTimeout)
	defer cancel()
	errs := make([]error, len(groups))
	var stopping sync.WaitGroup
	for i, group := range groups {
		stopping.Go(func() { errs[i] = group.stop(ctx) })
	}
	stopping.Wait()
	h.groupsMutex.Lock()
	defer h.groupsMutex.Unlock()
	for _, group := range groups {
		delete(h.groups, group.config.ID)
	}
	return errors.Join(errs...)
}

// flushGroups makes all applied entries durable. A stopped group was flushed when it stopped.
func (h *Host) flushGroups() error {
	h.lifecycle.Lock()
	defer h.lifecycle.Unlock()
	if h.closed {
		return errStopped
	}
	for id, group := range h.groups {
		if err := group.store.flush(); err != nil {
			return fmt.Errorf("flush group %d: %w", id, err)
		}
	}
	return nil
}

func (h *Host) getGroup(id GroupID) *Group {
	h.groupsMutex.Lock()
	defer h.groupsMutex.Unlock()
	return h.groups[id]
}

func (h *Host) getGroupDirectory(id GroupID) string {
	return h.config.FS.PathJoin(h.config.Directory, fmt.Sprintf("group-%d", id))
}

// GetGroupStatuses returns the status of each running replica.
func (h *Host) GetGroupStatuses() map[GroupID]Status {
	h.groupsMutex.Lock()
	defer h.groupsMutex.Unlock()
	statuses := make(map[GroupID]Status, len(h.groups))
	for id, group := range h.groups {
		statuses[id] = group.GetStatus()
	}
	return statuses
}
