package consensus

// A backup is one database snapshot of each group, all as of one instant. It takes two rounds. In the first, each leader
// stops appending, applies its log and takes a snapshot. The second starts after the first has ended everywhere: each leader
// shows by a linearizable read that its snapshot is still current, and resumes. So between the rounds, every snapshot
// was its group's committed state. The pause only makes that likely; a backup whose pause ends early fails, and is repeated.

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/klauspost/compress/zstd"

	"github.com/mobula-store/mobula/internal/consensus/consensuspb"
	"github.com/mobula-store/mobula/internal/rpc"
	"github.com/mobula-store/mobula/internal/wait"
)

const (
	// MaxBackupPause bounds the time for which one attempt of a backup delays writes.
	MaxBackupPause = 4 * time.Second
	// backupIdleTimeout releases a snapshot that nobody reads.
	backupIdleTimeout = time.Minute
)

// The steps of a backup, in order. All go to the node that led the group at the first.
var (
	BeginBackupMethod   = rpc.NewMethod[consensuspb.BackupRequest, consensuspb.BackupState]("consensus.beginBackup", rpc.Control)
	ConfirmBackupMethod = rpc.NewMethod[consensuspb.BackupRequest, rpc.Empty]("consensus.confirmBackup", rpc.Control)
	ReadBackupMethod    = rpc.NewMethod[consensuspb.BackupRequest, consensuspb.BackupChunk]("consensus.readBackup", rpc.Bulk)
)

var getChunkEncoder = sync.OnceValues(func() (*zstd.Encoder, error) {
	return zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(2), zstd.WithZeroFrames(true))
})

type backupKey struct {
	group GroupID
	id    uint64
}

// backupSource is one group's snapshot.
type backupSource struct {
	index uint64
	used  chan struct{}
	// mutex is held for reading while snapshot is in use. snapshot is nil after its release.
	mutex    sync.RWMutex
	snapshot *pebble.Snapshot
}

// appendPause is the part of a replica that holds back a leader's appendQueue.
type appendPause struct {
	pauseDeadline time.Duration
	pauseBackupID uint64
}

func (h *Host) serveBackups() {
	BeginBackupMethod.Handle(h.config.Transport, h.beginBackup)
	ConfirmBackupMethod.Handle(h.config.Transport, h.confirmBackup)
	ReadBackupMethod.Handle(h.config.Transport, h.readBackup)
	RestoreChunkMethod.Handle(h.config.Transport, h.receiveRestoreChunk)
	AnnouncePromotionMethod.Handle(h.config.Transport, h.receiveAnnouncement)
	InstallBackupMethod.Handle(h.config.Transport, h.installBackup)
}

func (h *Host) beginBackup(ctx context.Context, _ rpc.NodeID, request *consensuspb.BackupRequest) (*consensuspb.BackupState, error) {
	key := backupKey{GroupID(request.Group), request.BackupId}
	var g *Group
	var lastIndex uint64
	err := h.runOnLoop(ctx, func(done chan<- error) {
		r := h.loop.replicas[key.group]
		if r == nil || !r.isLeader() {
			done <- rpc.Errorf(rpc.NotReady, "node %s does not lead group %d", h.self.Name, key.group)
			return
		}
		r.handleReady()
		r.appendPause = appendPause{h.loop.now + min(time.Duration(request.PauseMs)*time.Millisecond, MaxBackupPause), key.id}
		g, lastIndex = r.group, r.log.getLastIndex()
		done <- nil
	})
	if err == nil {
		err = g.View(ctx, lastIndex, func(*pebble.DB) error { return nil })
	}
	if err != nil {
		return nil, err
	}
	d, err := g.store.acquire(lastIndex)
	if err != nil {
		return nil, err
	}
	source := &backupSource{used: make(chan struct{}, 1), snapshot: d.NewSnapshot()}
	state, err := g.store.readAppliedState(source.snapshot)
	source.index = state.index
	h.backups.Store(key, source)
	go func() {
		defer g.store.release()
		source.releaseWhenIdle(d.ctx)
		h.backups.CompareAndDelete(key, source)
	}()
	return &consensuspb.BackupState{Term: state.term, Index: state.index}, err
}

func (s *backupSource) releaseWhenIdle(ctx context.Context) {
	for isIdle := false; !isIdle && ctx.Err() == nil; {
		select {
		case <-s.used:
		case <-ctx.Done():
		case <-time.After(backupIdleTimeout):
			isIdle = true
		}
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	_ = s.snapshot.Close() // It fails only for a snapshot that is closed.
	s.snapshot = nil
}

func (h *Host) getBackupSource(request *consensuspb.BackupRequest) (*backupSource, error) {
	if source, exists := h.backups.Load(backupKey{GroupID(request.Group), request.BackupId}); exists {
		return source.(*backupSource), nil
	}
	return nil, h.newBackupExpiredError(request)
}

func (h *Host) newBackupExpiredError(request *consensuspb.BackupRequest) error {
	return rpc.Errorf(rpc.Absent, "node %s no longer has the snapshot of group %d for backup %x; repeat the backup", h.self.Name, request.Group, request.BackupId)
}

// confirmBackup ends the pause, whatever it returns.
func (h *Host) confirmBackup(ctx context.Context, _ rpc.NodeID, request *consensuspb.BackupRequest) (*rpc.Empty, error) {
	g := h.getGroup(GroupID(request.Group))
	if g == nil {
		return nil, errStopped
	}
	resume := func(r *replica) {
		if r.pauseBackupID == request.BackupId {
			r.appendPause = appendPause{}
		}
	}
	defer g.post(resume)
	source, err := h.getBackupSource(request)
	if err != nil {
		return nil, err
	}
	index, err := g.requestReadIndex(ctx)
	if err == nil && index > source.index {
		err = rpc.Errorf(rpc.NotReady, "group %d has advanced from index %d to %d during the backup's pause", request.Group, source.index, index)
	}
	return &rpc.Empty{}, err
}

// readBackup is idempotent.
func (h *Host) readBackup(_ context.Context, _ rpc.NodeID, request *consensuspb.BackupRequest) (*consensuspb.BackupChunk, error) {
	source, sourceErr := h.getBackupSource(request)
	encoder, err := getChunkEncoder()
	if err = errors.Join(sourceErr, err); err != nil {
		return nil, err
	}
	wait.Notify(source.used)
	source.mutex.RLock()
	defer source.mutex.RUnlock()
	if source.snapshot == nil {
		return nil, h.newBackupExpiredError(request)
	}
	rows, nextKey, err := readRows(source.snapshot, request.StartKey)
	if g := h.getGroup(GroupID(request.Group)); g != nil && IsDiskError(err) {
		g.post((*replica).proposeStateHash)
		return nil, fmt.Errorf("node %s cannot read its replica of group %d, and will rebuild it; repeat the backup: %w", h.self.Name, request.Group, err)
	} else if err != nil {
		return nil, err
	}
	return &consensuspb.BackupChunk{Data: encoder.EncodeAll(rows, nil), NextKey: nextKey}, nil
}
