package recovery

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
	"github.com/mobula-store/mobula/internal/format"
	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
	"github.com/mobula-store/mobula/internal/rpc"
)

// statusTimeout bounds the time that the shards' states add to a status.
const statusTimeout = 2 * time.Second

const interruptedRollbackAdvice = "repeat 'mobula admin restore DIRECTORY --accept-data-loss --yes', or end it with 'mobula admin restore --yes'"

// backupTotal is the sum of one backup's rows in the shards.
type backupTotal struct {
	*metadatapb.Backup
	// The shards in which the backup has not exceeded its limit, has its index, and is finished.
	retainingShardCount, indexedShardCount, finishedShardCount int
}

// sumBackups returns the backups of any shard, the earliest first.
func sumBackups(states []*metadatapb.RecoveryState) []*backupTotal {
	totals := map[uint64]*backupTotal{}
	for _, state := range states {
		for _, part := range state.Backups {
			if totals[part.Id] == nil {
				first := &metadatapb.Backup{
					Id: part.Id, Rank: part.Rank, UnixMs: part.UnixMs, LimitBytes: part.LimitBytes, IsLimitDefault: part.IsLimitDefault,
				}
				totals[part.Id] = &backupTotal{Backup: first}
			}
			total := totals[part.Id]
			total.RetainedCount += part.RetainedCount
			total.RetainedBytes += part.RetainedBytes
			if part.Index != 0 {
				total.indexedShardCount++
			}
			if part.IsFinished {
				total.IsFinished = true
				total.finishedShardCount++
			}
			if part.HasExceededLimit {
				total.HasExceededLimit = true
			} else {
				total.retainingShardCount++
			}
		}
	}
	return slices.SortedFunc(maps.Values(totals), func(a, b *backupTotal) int {
		return cmp.Or(cmp.Compare(a.Rank, b.Rank), cmp.Compare(a.Id, b.Id))
	})
}

func (t *backupTotal) getState(shardCount int) string {
	switch {
	case t.HasExceededLimit:
		return api.BackupOverLimit
	case t.retainingShardCount < shardCount:
		return api.BackupPartial
	case !t.IsFinished:
		return api.BackupUnfinished
	}
	return api.BackupComplete
}

func (s *Service) summarizeStates(states []*metadatapb.RecoveryState) *api.RecoveryStatus {
	clusterMap := s.member.GetMap()
	status := &api.RecoveryStatus{
		Backups: []api.BackupStatus{}, SalvagePending: clusterMap.IsSalvagePending(),
		SuspendedKeyCount: len(clusterMap.ListSuspendedKeys()),
	}
	hasLostCopies := slices.ContainsFunc(clusterMap.ListNodes(clusterpb.Role_ROLE_STORAGE), func(node *clusterpb.Node) bool {
		return s.member.IsStoreLive(rpc.NodeID(node.Id)) && s.member.GetNodeStatus(rpc.NodeID(node.Id)).GetHasLostBackupCopies()
	})
	for _, total := range sumBackups(states) {
		state := total.getState(len(states))
		if state == api.BackupComplete && hasLostCopies && total.RetainedCount > 0 {
			state = api.BackupDamaged
		}
		status.Backups = append(status.Backups, api.BackupStatus{
			ID: formatBackupID(total.Id), Time: time.UnixMilli(total.UnixMs).UTC(), State: state,
			RetainedCount: total.RetainedCount, RetainedBytes: total.RetainedBytes, MaxRetainedBytes: computeLimit(s.member, total.Backup),
		})
	}
	for _, state := range states {
		status.Checking = status.Checking || state.Check != nil && !state.Check.IsScanned || hasObsoleteIntermediates(state)
		status.UnreadableCount += state.Check.GetUnreadableCount()
		status.UnderreplicatedCount += state.Check.GetUnderreplicatedCount()
	}
	return status
}

// GetClusterStatus adds the backups and the check of a restore to the status of the topology.
func (s *Service) GetClusterStatus(ctx context.Context) *api.ClusterStatus {
	status := s.administrator.GetStatus(ctx)
	if slices.ContainsFunc(status.Groups,
		func(group api.GroupStatus) bool { return group.Leader == "" || group.MetadataLost }) {
		return status
	}
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	states, err := readStates(ctx, s.objects.Metadata)
	if err != nil {
		addDegradation(status, "the shards' backups and restores could not be read: "+err.Error())
		return status
	}
	recovery := s.summarizeStates(states)
	status.Recovery = recovery
	if hasRollbackFence(states) && format.GetActive() < format.Version5 {
		addDegradation(status, "a rollback has not ended, and may undo the writes that are still confirmed; if it was interrupted, stop the clients and "+
			interruptedRollbackAdvice)
	} else if hasRollbackFence(states) {
		problem := "a rollback has stopped the writes; if it was interrupted, " + interruptedRollbackAdvice
		if status.Problems = slices.Insert(status.Problems, 0, problem); status.Health != api.HealthUnavailable {
			status.Health = api.HealthReadOnly
		}
	}
	if slices.ContainsFunc(states, func(state *metadatapb.RecoveryState) bool { return state.Check.GetLacksSpace() }) {
		addDegradation(status, "restored objects are unreadable until a storage node has free space for their moved copies; add one")
	}
	if recovery.Checking || recovery.UnderreplicatedCount > 0 {
		status.TwoSiteDurability = false
	}
	if recovery.UnreadableCount > 0 {
		problem := fmt.Sprintf("%d restored objects have no intact copy on a live node, and 'mobula admin fsck' lists them",
			recovery.UnreadableCount)
		status.Health, status.Problems = api.HealthUnavailable, slices.Insert(status.Problems, 0, problem)
	}
	if recovery.Checking {
		addDegradation(status, "the restored records are being checked")
	} else if recovery.UnderreplicatedCount > 0 {
		addDegradation(status, fmt.Sprintf("%d restored objects are not in every data site yet",
			recovery.UnderreplicatedCount))
	}
	hasLostRetainedBlob := sync.OnceValue(func() bool { return s.administrator.HasLostRetainedBlob(ctx) })
	for index := range recovery.Backups {
		backup := &recovery.Backups[index]
		if backup.State == api.BackupComplete && backup.RetainedCount > 0 && hasLostRetainedBlob() {
			backup.State = api.BackupDamaged
		}
		switch backup.State {
		case api.BackupOverLimit:
			addDegradation(status, fmt.Sprintf("backup %s has exceeded its limit of retained bytes, and is no longer complete; take a new one", backup.ID))
		case api.BackupDamaged:
			addDegradation(status, fmt.Sprintf("backup %s lists deleted objects that have no intact copy on a live node; start their nodes, or take a new one", backup.ID))
		}
	}
	return status
}

func addDegradation(status *api.ClusterStatus, problem string) {
	if status.Problems = append(status.Problems, problem); status.Health == api.HealthHealthy {
		status.Health = api.HealthDegraded
	}
}
