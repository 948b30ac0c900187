package recovery

// A restore continues from the newest running replica, unless the operator rolls a shard back to a backup. So only
// a rollback can undo a lock that a running node knows, and it is refused then. The check that decides follows a fence
// in each shard's log, which refuses new locks and writes until the backup has replaced that log. The fence has no timeout, because
// an installed backup can supersede the other replicas at any later time. See journal/object-lock.md.

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/internal/cluster"
	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
	"github.com/mobula-store/mobula/internal/consensus"
	"github.com/mobula-store/mobula/internal/consensus/consensuspb"
	"github.com/mobula-store/mobula/internal/maintenance"
	"github.com/mobula-store/mobula/internal/maintenance/topology"
	"github.com/mobula-store/mobula/internal/metadata"
	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
	"github.com/mobula-store/mobula/internal/object"
	"github.com/mobula-store/mobula/internal/rpc"
	"github.com/mobula-store/mobula/internal/wait"
)

func listLockBuckets(clusterMap *cluster.Map) (buckets []*clusterpb.Bucket) {
	for _, bucket := range clusterMap.ListBuckets() {
		if bucket.ObjectLock != nil {
			buckets = append(buckets, bucket)
		}
	}
	return buckets
}

// listNewerShards returns the shards that have a replica which is not older than backup.
func listNewerShards(v topology.View, backup *api.Backup) (shardIDs []uint32) {
	for shardID := range v.GetShardCount() {
		group := cluster.GetShardGroup(shardID)
		if source, _, err := chooseRestoreSource(v, group); err == nil && !isBehindBackup(source, backup.Groups[group]) {
			shardIDs = append(shardIDs, shardID)
		}
	}
	return shardIDs
}

// checkLocks fails if backup would replace a replica that has a later lock.
func (s *Service) checkLocks(ctx context.Context, v topology.View, backup *api.Backup) error {
	buckets := listLockBuckets(s.member.CollectKnownMap(ctx))
	if len(buckets) == 0 {
		return nil
	}
	for _, shardID := range listNewerShards(v, backup) {
		group := cluster.GetShardGroup(shardID)
		source, _, err := chooseRestoreSource(v, group)
		if v.FindLeader(group) == nil {
			err = fmt.Errorf("%s is not older than the backup and has no leader, so its locks cannot be read; "+
				"restore it without --accept-data-loss first", topology.FormatGroup(group))
		} else if err == nil {
			var index uint64
			if index, err = s.readSharedIndex(ctx, shardID, source, backup); err == nil {
				err = s.findLaterLock(ctx, shardID, buckets, index)
			}
		}
		if err != nil {
			return rpc.Errorf(rpc.Conflict, "a rollback must not undo Object Lock: %v", err)
		}
	}
	return nil
}

// lockFence is the fence of one attempt of a rollback.
type lockFence struct {
	id uint64
	// sentShards may have the fence. fencedShards have it, and add no further lock.
	sentShards, fencedShards []uint32
}

// fenceLocks fences the shards that have a leader. It returns the fence also with an error.
func (s *Service) fenceLocks(ctx context.Context, v topology.View) (fence *lockFence, failure error) {
	fence = &lockFence{id: rand.Uint64()}
	for shardID := range v.GetShardCount() {
		if _, isLost := v.DescribeStop(cluster.GetShardGroup(shardID)); !isLost && v.FindLeader(cluster.GetShardGroup(shardID)) != nil {
			fence.sentShards = append(fence.sentShards, shardID)
		}
	}
	change := &metadatapb.RecoveryChange{Operation: &metadatapb.RecoveryChange_AddLockFence{AddLockFence: fence.id}}
	ctx, cancel := context.WithTimeout(ctx, object.RequestTimeout)
	defer cancel()
	for _, shardID := range fence.sentShards {
		err := s.objects.Metadata.ChangeRecovery(ctx, shardID, change)
		for errors.Is(err, metadata.ErrLocksPending) && wait.Sleep(ctx, settlingInterval) == nil {
			err = s.objects.Metadata.ChangeRecovery(ctx, shardID, change)
		}
		if err == nil {
			fence.fencedShards = append(fence.fencedShards, shardID)
		} else if !errors.Is(err, metadata.ErrLocksPending) {
			failure = rpc.Errorf(rpc.NotReady, "shard %d has not stopped its writes for the rollback: %w", shardID, err)
		}
	}
	return fence, failure
}

// checkCoverage fails if a shard of v can have added a lock since the check.
func (f *lockFence) checkCoverage(v topology.View, knownMap *cluster.Map, backup *api.Backup) error {
	for _, shardID := range listNewerShards(v, backup) {
		if !slices.Contains(f.fencedShards, shardID) && len(listLockBuckets(knownMap)) > 0 {
			return rpc.Errorf(rpc.Conflict, "a rollback must not undo Object Lock: %s has not stopped adding locks; "+
				"repeat the restore", topology.FormatGroup(cluster.GetShardGroup(shardID)))
		}
	}
	return nil
}

// removeLockFence outlasts ctx and a suspension of the replicas.
func (s *Service) removeLockFence(ctx context.Context, id uint64, shardIDs ...uint32) (err error) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), 3*object.RequestTimeout)
	defer cancel()
	change := &metadatapb.RecoveryChange{Operation: &metadatapb.RecoveryChange_RemoveLockFence{RemoveLockFence: id}}
	for _, shardID := range shardIDs {
		err = errors.Join(err, s.objects.Metadata.ChangeRecovery(ctx, shardID, change))
	}
	return err
}

// planFenceRemoval adds to r the fences that an interrupted rollback has left in the shards that serve.
func (s *Service) planFenceRemoval(ctx context.Context, r *restoration, request *api.ChangeRequest) (silentHosts []string) {
	ctx, cancel := context.WithTimeout(ctx, object.RequestTimeout)
	defer cancel()
	for shardID := range r.GetShardCount() {
		group := cluster.GetShardGroup(shardID)
		if slices.Contains(r.groups, group) || r.FindLeader(group) == nil {
			continue
		}
		if state, _ := s.objects.Metadata.GetRecoveryState(ctx, shardID); len(state.GetLockFences()) > 0 {
			r.lockFences[shardID] = state.LockFences
			topology.AppendFormatted(&r.plan.Actions, "end the interrupted rollback of %s",
				topology.FormatGroup(group))
			s.describeUndoneBuckets(ctx, r, request, shardID)
		}
	}
	silentHosts, problems := r.findInstalledBackups(r.View)
	r.plan.Problems = append(r.plan.Problems, problems...)
	return silentHosts
}

// findInstalledBackups returns what keeps the fences of r from being removed in v.
func (r *restoration) findInstalledBackups(v topology.View) (silentHosts, problems []string) {
	for _, group := range r.ListGroups() {
		if len(r.lockFences) == 0 || slices.Contains(r.groups, group) {
			continue
		}
		names, hasSeveralEpochs := inspectEpochs(v, group)
		if silentHosts = append(silentHosts, names...); hasSeveralEpochs {
			topology.AppendFormatted(&problems, "a replica of %s has installed the backup, and is replacing the others; repeat the restore",
				topology.FormatGroup(group))
		}
	}
	return silentHosts, problems
}

// endRollback removes the fences of r. The rollback's gateway may only be paused, so the nodes first discard the backup that it could install.
func (s *Service) endRollback(ctx context.Context, r *restoration, request *api.ChangeRequest) error {
	if len(r.lockFences) == 0 {
		return nil
	}
	var calls errgroup.Group
	for _, group := range r.ListGroups() {
		for _, replica := range r.ListReplicas(group) {
			if replica.Failure != "" {
				continue
			}
			calls.Go(func() error {
				_, err := consensus.RestoreChunkMethod.Call(ctx, s.member.GetTransport(), replica.Node, &consensuspb.RestoreChunk{Group: uint32(group)})
				return err
			})
		}
	}
	if err := calls.Wait(); err != nil {
		return err
	}
	silentHosts, problems := r.findInstalledBackups(topology.ReadView(ctx, s.member, r.Map, nil))
	if len(problems) > 0 || len(silentHosts) > 0 && !request.Force {
		return rpc.Errorf(rpc.Conflict, "a replica may have installed the backup since the plan was made; repeat the restore")
	}
	for shardID, ids := range r.lockFences {
		for _, id := range ids {
			if err := s.removeLockFence(ctx, id, shardID); err != nil {
				return err
			}
		}
	}
	return nil
}

// inspectEpochs names the nodes that have shown neither the epoch of their replica of group nor that they have none. Such a node
// may have installed the backup, also if its replicas have since been rebuilt elsewhere. One that starts answers before its shards run.
func inspectEpochs(v topology.View, group consensus.GroupID) (silentHosts []string, hasSeveralEpochs bool) {
	generations := map[uint64]bool{}
	for _, node := range v.ListNodes(clusterpb.Role_ROLE_METADATA) {
		id := rpc.NodeID(node.Id)
		switch replica := v.Reports[id].FindReplica(uint32(group)); {
		case node.State == clusterpb.NodeState_NODE_STATE_REMOVED:
		case replica == nil && slices.Contains(v.Reports[id].GetOnceUnassignedGroups(), uint32(group)):
		case replica == nil || replica.Failure != "":
			silentHosts = append(silentHosts, node.Name)
		case replica.LastIndex > topology.EmptyLogIndex:
			generation, _ := consensus.SplitTerm(max(replica.Term, replica.LastTerm))
			generations[generation] = true
		}
	}
	return silentHosts, len(generations) > 1
}

// describeUndoneBuckets adds a risk to the plan if the shard has objects of a bucket that the map lacks. A rollback replaces
// the control group first, and salvage finds the copies of a later bucket only after the shard has lost their records too.
func (s *Service) describeUndoneBuckets(ctx context.Context, r *restoration, request *api.ChangeRequest, shardID uint32) {
	name := topology.FormatGroup(cluster.GetShardGroup(shardID))
	buckets, err := s.objects.Metadata.ListBucketStates(ctx, shardID)
	if err != nil {
		topology.AppendFormatted(&r.plan.Problems, "the buckets of %s could not be listed: %v", name, err)
	} else if slices.ContainsFunc(buckets, func(bucket *metadatapb.BucketState) bool {
		return bucket.ObjectCount+bucket.NoncurrentCount > 0 && r.GetBucketByID(bucket.Id) == nil
	}) {
		topology.AddDataLossRisk(r.plan, request, "%s has objects of a bucket that the restored cluster map lacks, and they would stay "+
			"unreachable; repeat the rollback, which salvages them", name)
	}
}

// readSharedIndex returns an index up to which backup has all of replica's locks. Indexes of two epochs are
// not comparable, unless the shard's last restore was to this backup.
func (s *Service) readSharedIndex(ctx context.Context, shardID uint32, replica topology.Replica, backup *api.Backup) (uint64, error) {
	saved := backup.Groups[cluster.GetShardGroup(shardID)]
	generation, _ := consensus.SplitTerm(replica.LastTerm)
	if savedGeneration, _ := consensus.SplitTerm(saved.Term); generation == savedGeneration {
		return saved.Index, nil
	}
	ctx, cancel := context.WithTimeout(ctx, object.RequestTimeout)
	defer cancel()
	state, err := s.objects.Metadata.GetRecoveryState(ctx, shardID)
	id, _ := parseBackupID(backup.ID) // RestoreBackup has checked it.
	if err != nil || state.RestoredIndex != saved.Index || state.FindBackup(id).GetIndex() != saved.Index {
		return 0, err
	}
	return saved.Index, nil
}

// hasRollbackFence reports whether a rollback is running or was interrupted.
func hasRollbackFence(states []*metadatapb.RecoveryState) bool {
	return slices.ContainsFunc(states, func(state *metadatapb.RecoveryState) bool { return len(state.LockFences) > 0 })
}

// findLaterLock fails at the first version whose lock was set after index and is still in force.
func (s *Service) findLaterLock(ctx context.Context, shardID uint32, buckets []*clusterpb.Bucket, index uint64) error {
	now, err := maintenance.ReadReachedTime(ctx, s.member, shardID)
	if err != nil {
		return err
	}
	for _, bucket := range buckets {
		checkPage := func(page []*metadatapb.Object) error {
			for _, version := range page {
				if version.Lock.GetChangeIndex() > index && version.Lock.IsActiveAt(now.UnixMilli()) {
					return fmt.Errorf("the backup may lack the lock of version %s of key %q in bucket %s; "+
						"use a later backup, or end that lock", version.FormatVersionID(), version.Key, bucket.Name)
				}
			}
			return nil
		}
		reference := metadata.NewUnfencedBucketRef(bucket.Id)
		err := s.objects.Metadata.ScanVersions(ctx, shardID, reference, metadata.ListOptions{}, false, checkPage)
		if err != nil {
			return err
		}
	}
	return nil
}
