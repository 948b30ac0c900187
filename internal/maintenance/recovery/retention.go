package recovery

import (
	"context"
	"errors"
	"math"
	"slices"
	"time"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/internal/cluster"
	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
	"github.com/mobula-store/mobula/internal/format"
	"github.com/mobula-store/mobula/internal/invocation"
	"github.com/mobula-store/mobula/internal/metadata"
	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
	"github.com/mobula-store/mobula/internal/object"
	"github.com/mobula-store/mobula/internal/rpc"
	"github.com/mobula-store/mobula/internal/wait"
	"github.com/mobula-store/mobula/internal/wallclock"
)

const (
	// By default a backup retains at least 1/freeSpaceDivisor of the space that is free when it is taken, and more
	// while as much is still free.
	freeSpaceDivisor = 4
	// unknownSpaceLimit is the default limit while no storage node has reported its free space.
	unknownSpaceLimit = 1 << 30
	// decisionTimeout bounds the wait for the outcomes of a snapshot's staged writes. It outlasts one resolution.
	decisionTimeout      = 5 * time.Second
	decisionPollInterval = 50 * time.Millisecond
	// publicationTimeout bounds the wait for the files that jobs are publishing. It outlasts a scheduler's takeover.
	publicationTimeout = 15 * time.Second
)

// BeginBackup starts the retention, and then takes a snapshot of every group. A nil maxRetainedBytes selects the
// default. If ctx has an invocation.Attempt, the backups of the earlier attempts are released.
func (s *Service) BeginBackup(ctx context.Context, maxRetainedBytes *int64) (*api.Backup, error) {
	id := generateBackupID(invocation.GetAttempt(ctx))
	ctx = invocation.WithoutAttempt(ctx)
	states, err := s.readStatesForBackup(ctx)
	if err != nil {
		return nil, err
	}
	retention := &metadatapb.Backup{Id: id, UnixMs: wallclock.Now().UnixMilli(), LimitBytes: unknownSpaceLimit}
	if retention.IsLimitDefault = maxRetainedBytes == nil && format.GetActive() >= format.Version5; maxRetainedBytes != nil {
		retention.LimitBytes = *maxRetainedBytes
	} else if freeBytes, isKnown := computeFreeBytes(s.member, nil); isKnown {
		retention.LimitBytes = freeBytes / freeSpaceDivisor
	}
	for _, state := range states {
		for _, earlier := range state.Backups {
			retention.Rank = max(retention.Rank, earlier.Rank+1)
		}
	}
	backup, err := s.takeRetainedSnapshots(ctx, retention)
	if err != nil {
		_ = releaseBackup(context.WithoutCancel(ctx), s.objects.Metadata, id) // Otherwise it expires.
	}
	return backup, explainEndedRetention(err)
}

// readStatesForBackup fails during a rollback, because a finished backup would release the bytes that the rollback needs.
func (s *Service) readStatesForBackup(ctx context.Context) ([]*metadatapb.RecoveryState, error) {
	states, err := readStates(ctx, s.objects.Metadata)
	if err == nil && hasRollbackFence(states) {
		err = rpc.Errorf(rpc.Conflict, "a rollback has not ended, and needs the bytes of the earlier backup; if it was interrupted, %s", interruptedRollbackAdvice)
	}
	return states, err
}

// computeLimit returns the bytes that backup may retain now.
func computeLimit(member *cluster.Member, backup *metadatapb.Backup) int64 {
	return computeLimitWithout(member, backup, nil)
}

// computeLimitWithout counts no space on the nodes of isLost.
func computeLimitWithout(member *cluster.Member, backup *metadatapb.Backup, isLost map[rpc.NodeID]bool) int64 {
	if !backup.IsLimitDefault || backup.HasExceededLimit {
		return backup.LimitBytes
	}
	isUnreported := hasUnreportedSpace(member, isLost) // It precedes the sum, because a first heartbeat may arrive between the two.
	freeBytes, isKnown := computeFreeBytes(member, isLost)
	if !isKnown || isUnreported {
		freeBytes = max(freeBytes, backup.LimitBytes)
	}
	return max(backup.LimitBytes, backup.RetainedBytes+freeBytes-backup.LimitBytes)
}

// hasUnreportedSpace reports whether computeFreeBytes may have omitted a node, and so proves no shortage.
func hasUnreportedSpace(member *cluster.Member, isLost map[rpc.NodeID]bool) bool {
	clusterMap := member.GetMap()
	return clusterMap.GetVersion() == 0 || slices.ContainsFunc(clusterMap.ListNodes(clusterpb.Role_ROLE_STORAGE), func(node *clusterpb.Node) bool {
		id := rpc.NodeID(node.Id)
		return clusterMap.AcceptsCopies(id) && !isLost[id] && member.GetNodeStatus(id).GetCapacityBytes() == 0
	})
}

// computeFreeBytes returns the space of the fullest data site. It counts each object once, like Backup.RetainedBytes.
func computeFreeBytes(member *cluster.Member, isLost map[rpc.NodeID]bool) (byteCount int64, isKnown bool) {
	clusterMap, freeBytes := member.GetMap(), map[string]uint64{}
	for _, node := range clusterMap.ListNodes(clusterpb.Role_ROLE_STORAGE) {
		id := rpc.NodeID(node.Id)
		if status := member.GetNodeStatus(id); status.GetCapacityBytes() > 0 && clusterMap.AcceptsCopies(id) && !isLost[id] {
			freeBytes[node.Site] += status.FreeBytes
		}
	}
	if len(freeBytes) == 0 {
		return 0, false
	}
	smallest := uint64(math.MaxInt64)
	for _, siteBytes := range freeBytes {
		smallest = min(smallest, siteBytes)
	}
	return int64(smallest) / int64(clusterMap.CountCopiesPerSite(0)), true
}

func (s *Service) takeRetainedSnapshots(ctx context.Context, retention *metadatapb.Backup) (*api.Backup, error) {
	records := s.objects.Metadata
	begin := &metadatapb.RecoveryChange{Operation: &metadatapb.RecoveryChange_BeginBackup{BeginBackup: retention}}
	if err := changeAllShards(ctx, records, begin); err != nil {
		return nil, err
	}
	if err := releaseEarlierAttempts(ctx, records, retention.Id); err != nil {
		return nil, err
	}
	if err := s.waitForPublications(ctx); err != nil {
		return nil, err
	}
	backup, err := s.takeSnapshots(ctx, retention.Id)
	if err != nil {
		return nil, err
	}
	backup.MaxRetainedBytes = computeLimit(s.member, retention)
	return backup, forEachShard(ctx, records, func(ctx context.Context, shardID uint32) error {
		group := &backup.Groups[cluster.GetShardGroup(shardID)]
		index := &metadatapb.RecoveryChange_SetBackupIndex{
			SetBackupIndex: &metadatapb.Backup{Id: retention.Id, Index: group.Index},
		}
		err := records.ChangeRecovery(ctx, shardID, &metadatapb.RecoveryChange{Operation: index})
		if err == nil {
			group.StagedWrites, err = s.waitForStagedWrites(ctx, shardID, retention.Id)
		}
		return err
	})
}

// waitForPublications follows the beginning of a backup, after which no key is reserved. So the snapshots have either
// all of a task's files or none.
func (s *Service) waitForPublications(ctx context.Context) error {
	for deadline := time.Now().Add(publicationTimeout); ; wait.Pause(ctx, decisionPollInterval) {
		jobIDs, err := s.objects.Metadata.ListReservingJobs(ctx)
		if err != nil || len(jobIDs) == 0 {
			return err
		}
		if time.Now().After(deadline) {
			return rpc.Errorf(rpc.NotReady, "job %s has been publishing the files of a task for %v", jobIDs[0], publicationTimeout)
		}
	}
}

// waitForStagedWrites returns an encoded Backup with those staged writes of a snapshot that a restore must not
// finalize.
func (s *Service) waitForStagedWrites(ctx context.Context, shardID uint32, id uint64) ([]byte, error) {
	for deadline := time.Now().Add(decisionTimeout); ; wait.Pause(ctx, decisionPollInterval) {
		state, err := s.objects.Metadata.GetRecoveryState(ctx, shardID)
		if err != nil {
			return nil, err
		}
		backup := state.FindBackup(id)
		if backup == nil || backup.HasExceededLimit {
			return nil, metadata.ErrNoSuchBackup
		}
		if len(backup.UndecidedWrites) == 0 || time.Now().After(deadline) {
			return (&metadatapb.Backup{AbortedWrites: backup.AbortedWrites, UndecidedWrites: backup.UndecidedWrites}).MarshalVT()
		}
	}
}

func explainEndedRetention(err error) error {
	if errors.Is(err, metadata.ErrNoSuchBackup) {
		return rpc.Errorf(rpc.Conflict, "the backup was released, or has exceeded its limit of retained bytes; repeat it")
	}
	return err
}

// FinishBackup declares that the files of a backup are complete, and releases the earlier backups.
func (s *Service) FinishBackup(ctx context.Context, backupID string) error {
	id, err := parseBackupID(backupID)
	if err != nil {
		return err
	}
	// Otherwise some shards would release the earlier backup for one that another shard has lost.
	states, err := s.readStatesForBackup(ctx)
	if err != nil {
		return err
	}
	for _, state := range states {
		if backup := state.FindBackup(id); backup == nil || backup.HasExceededLimit {
			return explainEndedRetention(metadata.ErrNoSuchBackup)
		}
	}
	return explainEndedRetention(finishBackup(ctx, s.objects.Metadata, id))
}

func finishBackup(ctx context.Context, records *metadata.Client, id uint64) error {
	ctx, cancel := context.WithTimeout(ctx, object.RequestTimeout)
	defer cancel()
	finish := &metadatapb.RecoveryChange{Operation: &metadatapb.RecoveryChange_FinishBackup{FinishBackup: id}}
	if err := records.ChangeRecovery(ctx, decidingShard, finish); err != nil {
		return err
	}
	return changeAllShards(ctx, records, finish)
}

// ReleaseBackup lets the shards delete the bytes that only this backup lists. It succeeds for an unknown backup.
func (s *Service) ReleaseBackup(ctx context.Context, backupID string) error {
	id, err := parseBackupID(backupID)
	if err != nil {
		return err
	}
	return releaseBackup(ctx, s.objects.Metadata, id)
}

func releaseBackup(ctx context.Context, records *metadata.Client, id uint64) error {
	release := &metadatapb.RecoveryChange{Operation: &metadatapb.RecoveryChange_ReleaseBackup{ReleaseBackup: id}}
	return changeAllShards(ctx, records, release)
}
