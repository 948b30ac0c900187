package consensus

// Restoring a backup is a forced recovery whose promoted replica continues from another database. That database
// is built beside the group's directory. It then becomes the first entry of a new epoch, with this replica as the only member.
// A crash in between leaves the group stopped, as it was, and the restore can be repeated.
//
// A rollback replaces a group that still has a quorum, which would continue if this replica were cut off. So its probe
// ends only once a majority of the previous voters has answered. Each has then left the earlier epoch for good.

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"github.com/cockroachdb/pebble/v2"
	"github.com/klauspost/compress/zstd"

	"github.com/mobula-store/mobula/internal/consensus/consensuspb"
	"github.com/mobula-store/mobula/internal/durable"
	"github.com/mobula-store/mobula/internal/rpc"
)

const (
	restoredSuffix = ".restored"
	// maxChunkBytes bounds the rows of a chunk, which exceed chunkTargetBytes by at most one row.
	maxChunkBytes = chunkTargetBytes + 4*MaxCommandBytes
)

var (
	// RestoreChunkMethod takes the chunks of a group's backup in order. Chunk 0 starts again, and the latest may be resent.
	// Chunk 0 of backup 0 only discards the received ones.
	RestoreChunkMethod = rpc.NewMethod[consensuspb.RestoreChunk, rpc.Empty]("consensus.restoreChunk", rpc.Bulk)
	// InstallBackupMethod is Host.PromoteReplica for a suspended replica whose node has received all chunks.
	InstallBackupMethod = rpc.NewMethod[consensuspb.InstallRequest, rpc.Empty]("consensus.installBackup", rpc.Bulk)
)

var getChunkDecoder = sync.OnceValues(func() (*zstd.Decoder, error) {
	return zstd.NewReader(nil, zstd.WithDecoderMaxMemory(maxChunkBytes))
})

// restoreTarget is the database that a Group builds from a backup.
type restoreTarget struct {
	mutex sync.Mutex
	// database is nil before the first chunk, and after close.
	database             *database
	backupID, chunkCount uint64
	isComplete           bool
}

func (t *restoreTarget) closeLocked() (err error) {
	if t.database != nil {
		t.database.cancel()
		err = t.database.Close()
	}
	t.database, t.chunkCount, t.isComplete = nil, 0, false
	return err
}

func (t *restoreTarget) close() error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.closeLocked()
}

func (h *Host) receiveRestoreChunk(_ context.Context, _ rpc.NodeID, chunk *consensuspb.RestoreChunk) (*rpc.Empty, error) {
	g := h.getGroup(GroupID(chunk.Group))
	if g == nil {
		return nil, rpc.Errorf(rpc.NotReady, "node %s has no replica of group %d", h.self.Name, chunk.Group)
	}
	decoder, err := getChunkDecoder()
	if err != nil {
		return nil, err
	}
	rows, err := decoder.DecodeAll(chunk.Data, nil)
	if err != nil {
		return nil, rpc.Errorf(rpc.Invalid, "chunk %d of the backup of group %d is damaged: %w", chunk.Number, chunk.Group, err)
	}
	return &rpc.Empty{}, g.writeRestoredRows(chunk, rows)
}

func (g *Group) writeRestoredRows(chunk *consensuspb.RestoreChunk, rows []byte) (err error) {
	t := &g.restoreTarget
	t.mutex.Lock()
	defer t.mutex.Unlock()
	switch {
	case g.GetStatus().Failure != nil:
		return errStopped
	case chunk.Number == 0:
		restored := &store{group: g, fs: g.store.fs, directory: g.store.directory + restoredSuffix}
		if err := errors.Join(t.closeLocked(), restored.fs.RemoveAll(restored.directory)); err != nil || chunk.BackupId == 0 {
			return err
		}
		if t.database, err = restored.openDatabase(stateDirectory); err != nil {
			return err
		}
		t.backupID = chunk.BackupId
	case t.backupID != chunk.BackupId || chunk.Number > t.chunkCount || t.isComplete && chunk.Number == t.chunkCount:
		return rpc.Errorf(rpc.Conflict, "node %s does not expect chunk %d of group %d; repeat the restore", g.host.self.Name, chunk.Number, chunk.Group)
	case chunk.Number < t.chunkCount:
		return nil
	}
	if err = writeRows(t.database, rows); err == nil && chunk.Last {
		err = t.database.flush()
	}
	if err == nil {
		t.chunkCount, t.isComplete = t.chunkCount+1, chunk.Last
	}
	return err
}

func (h *Host) installBackup(ctx context.Context, _ rpc.NodeID, request *consensuspb.InstallRequest) (*rpc.Empty, error) {
	g := h.getGroup(GroupID(request.Group))
	if g == nil {
		return nil, errStopped
	}
	// No chunk may replace the sealed database before the replica has stopped.
	g.restoreTarget.mutex.Lock()
	defer g.restoreTarget.mutex.Unlock()
	term, err := g.sealRestoredDatabaseLocked(request)
	if err != nil {
		return nil, err
	}
	return &rpc.Empty{}, h.runOnLoop(context.WithoutCancel(ctx), func(done chan<- error) {
		r := g.replica
		if r.status.Failure != nil || h.loop.now >= r.suspensionDeadline {
			done <- rpc.Errorf(rpc.NotReady, "node %s has no suspended replica of group %d", h.self.Name, request.Group)
			return
		}
		g.logger.Warn("restoring a backup: this replica becomes the only member")
		generation, _ := SplitTerm(term)
		r.supersedingTerm, r.supersedingNonce, r.hasRestoredDatabase = term, generateRecoveryNonce(generation), true
		r.stop(ErrResetRequired)
		done <- nil
	})
}

// sealRestoredDatabaseLocked moves the complete database to a new epoch, closes it, and returns the epoch's first term.
func (g *Group) sealRestoredDatabaseLocked(request *consensuspb.InstallRequest) (term uint64, err error) {
	t := &g.restoreTarget
	if !t.isComplete || t.backupID != request.BackupId {
		return 0, rpc.Errorf(rpc.Conflict, "node %s has not received backup %x of group %d; repeat the restore", g.host.self.Name, request.BackupId, request.Group)
	}
	defer func() { err = errors.Join(err, t.closeLocked()) }()
	state, err := g.store.readAppliedState(t.database)
	if err != nil {
		return 0, fmt.Errorf("read the backup of group %d: %w", request.Group, err)
	}
	status := g.GetStatus()
	term = chooseEpochTerm(max(request.HighestTerm, status.Term, status.MarkTerm, state.term), status.Voters, g.host.self.ID)
	state.entryID, state.history = entryID{term: term, index: state.index + 1}, history{epoch: state.epoch}
	state.membership = &consensuspb.Membership{Index: state.index, Voters: []uint64{uint64(g.host.self.ID)}, PreviousVoters: request.PreviousVoters}
	batch := t.database.NewIndexedBatch()
	defer batch.Close()
	if prepare := g.config.PrepareBackup; prepare != nil {
		if err := prepare(batch, request.Amendment); err != nil {
			return 0, fmt.Errorf("prepare the backup of group %d: %w", request.Group, err)
		}
	}
	if err := errors.Join(writeAppliedState(batch, state), batch.Commit(pebble.NoSync)); err != nil {
		return 0, err
	}
	return term, t.database.flush()
}

// isAwaitingPreviousVoters reports whether the replica has installed a backup, and its probe has not shown that the earlier epoch has ended.
func (r *replica) isAwaitingPreviousVoters() bool {
	voters, joinedCount := r.membership.PreviousVoters, 0
	for _, id := range rpc.ConvertIDs[rpc.NodeID](voters) {
		if id == r.self || r.recoveryProbe[id] != nil {
			joinedCount++
		}
	}
	return r.isIsolated && r.isVoter(r.self) && len(voters) > 0 && 2*joinedCount <= len(voters)
}

// moveRestoredDatabase follows the reset of the stopped group's log. ResetGroup has kept its database, unless that was empty.
func (h *Host) moveRestoredDatabase(id GroupID) error {
	fs, directory := h.config.FS, h.getGroupDirectory(id)
	if err := fs.RemoveAll(directory); err != nil {
		return err
	}
	if err := fs.Rename(directory+restoredSuffix, directory); err != nil {
		return err
	}
	return durable.SyncDirectory(fs, h.config.Directory)
}
