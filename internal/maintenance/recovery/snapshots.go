package recovery

import (
	"cmp"
	"context"
	"encoding/hex"
	"fmt"
	"strconv"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/internal/consensus"
	"github.com/mobula-store/mobula/internal/consensus/consensuspb"
	"github.com/mobula-store/mobula/internal/maintenance/topology"
	"github.com/mobula-store/mobula/internal/rpc"
	"github.com/mobula-store/mobula/internal/wait"
	"github.com/mobula-store/mobula/internal/wallclock"
)

const (
	// minBackupPause doubles with each attempt. A pause normally ends after three round trips between the sites.
	minBackupPause = 500 * time.Millisecond
	// backupRetryDelay lets the writes that an attempt has delayed finish.
	backupRetryDelay   = time.Second
	backupAttemptCount = 5
)

// takeSnapshots takes a snapshot of every group, all as of one instant; see consensus/backup.go.
func (s *Service) takeSnapshots(ctx context.Context, id uint64) (*api.Backup, error) {
	for attempt := 0; ; attempt++ {
		backup, err := s.tryTakeSnapshots(ctx, id, min(minBackupPause<<attempt, consensus.MaxBackupPause))
		if err == nil || attempt+1 == backupAttemptCount || wait.Sleep(ctx, backupRetryDelay) != nil {
			return backup, err
		}
	}
}

func (s *Service) tryTakeSnapshots(ctx context.Context, id uint64, pause time.Duration) (*api.Backup, error) {
	v, err := s.administrator.RefreshView(ctx)
	if err != nil {
		return nil, err
	}
	backup := &api.Backup{ID: formatBackupID(id), ClusterID: v.GetClusterID()}
	for _, group := range v.ListGroups() {
		leader := v.FindLeader(group)
		if leader == nil {
			return nil, rpc.Errorf(rpc.NoMajority, "this gateway reaches no leader of %s", topology.FormatGroup(group))
		}
		backup.Groups = append(backup.Groups, api.BackupGroup{
			Group: uint32(group), Node: v.GetName(rpc.NodeID(leader.Leader)),
		})
	}
	runRound := func(step func(context.Context, *api.BackupGroup, *consensuspb.BackupRequest) error) error {
		ctx, cancel := context.WithTimeout(ctx, pause+topology.QuorumTimeout)
		defer cancel()
		var calls errgroup.Group
		for index := range backup.Groups {
			group := &backup.Groups[index]
			calls.Go(func() error {
				return step(ctx, group, &consensuspb.BackupRequest{
					Group: group.Group, BackupId: id, PauseMs: uint32(pause.Milliseconds()),
				})
			})
		}
		return calls.Wait()
	}
	transport := s.member.GetTransport()
	beginErr := runRound(func(ctx context.Context, group *api.BackupGroup, request *consensuspb.BackupRequest) error {
		state, err := consensus.BeginBackupMethod.Call(ctx, transport, rpc.ComputeNodeID(group.Node), request)
		group.Term, group.Index = state.GetTerm(), state.GetIndex()
		return err
	})
	backup.Time = wallclock.Now().UTC()
	confirmErr := runRound(func(ctx context.Context, group *api.BackupGroup, request *consensuspb.BackupRequest) error {
		_, err := consensus.ConfirmBackupMethod.Call(ctx, transport, rpc.ComputeNodeID(group.Node), request)
		return err
	})
	if err := cmp.Or(beginErr, confirmErr); err != nil {
		return nil, rpc.Errorf(rpc.NotReady, "the groups' snapshots are not of one instant: %w", err)
	}
	return backup, nil
}

// formatBackupID returns api.Backup.ID.
func formatBackupID(id uint64) string { return fmt.Sprintf("%016x", id) }

// parseBackupID is the inverse of formatBackupID.
func parseBackupID(text string) (uint64, error) {
	id, err := strconv.ParseUint(text, 16, 64)
	if err != nil {
		return 0, rpc.Errorf(rpc.Invalid, "the backup's ID is %q, expected 16 hexadecimal digits", text)
	}
	return id, nil
}

// ReadBackupChunk returns the chunk of a group's snapshot that begins at start.
func (s *Service) ReadBackupChunk(ctx context.Context, backupID string, group uint32, node,
	start string,
) (*api.BackupChunk, error) {
	id, err := parseBackupID(backupID)
	if err != nil {
		return nil, err
	}
	startKey, err := hex.DecodeString(start)
	if err != nil {
		return nil, rpc.Errorf(rpc.Invalid, "parameter start is %q, expected the field next of a chunk", start)
	}
	chunk, err := consensus.ReadBackupMethod.Call(ctx, s.member.GetTransport(), rpc.ComputeNodeID(node),
		&consensuspb.BackupRequest{Group: group, BackupId: id, StartKey: startKey})
	if err != nil {
		return nil, err
	}
	return &api.BackupChunk{Data: chunk.Data, Next: hex.EncodeToString(chunk.NextKey)}, nil
}

// WriteRestoreChunk passes a chunk to the node that a RestorePlan names. It changes no replica.
func (s *Service) WriteRestoreChunk(ctx context.Context, backupID string, group uint32, chunk *api.RestoreChunk) error {
	id, err := parseBackupID(backupID)
	if err != nil {
		return err
	}
	request := &consensuspb.RestoreChunk{
		Group: group, BackupId: id, Number: chunk.Number, Data: chunk.Data, Last: chunk.Last,
	}
	_, err = consensus.RestoreChunkMethod.Call(ctx, s.member.GetTransport(), rpc.ComputeNodeID(chunk.Node), request)
	return err
}
