package recovery

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/internal/cluster"
	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
	"github.com/mobula-store/mobula/internal/consensus"
	"github.com/mobula-store/mobula/internal/consensus/consensuspb"
	"github.com/mobula-store/mobula/internal/format"
	"github.com/mobula-store/mobula/internal/maintenance/topology"
	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
	"github.com/mobula-store/mobula/internal/metadata/shard"
	"github.com/mobula-store/mobula/internal/object"
	"github.com/mobula-store/mobula/internal/rpc"
	"github.com/mobula-store/mobula/internal/wait"
)

const (
	settlingTimeout  = 10 * time.Second
	settlingInterval = 200 * time.Millisecond
)

// chooseRestoreSource returns the most current replica that has a database, which may be empty. Of equal ones it prefers an upgraded node.
func chooseRestoreSource(v topology.View, group consensus.GroupID) (source topology.Replica, highestTerm uint64, err error) {
	replicas := v.ListReplicas(group)
	lacksDatabase := func(replica topology.Replica) bool { return replica.Failure != "" || replica.NeedsSnapshot }
	if replicas = slices.DeleteFunc(replicas, lacksDatabase); len(replicas) == 0 {
		return source, 0, rpc.Errorf(rpc.NotReady, "no replica of %s with a database answers", topology.FormatGroup(group))
	}
	getUpgradeRank := func(replica topology.Replica) uint32 { return min(v.Reports[replica.Node].HighestActiveVersion, 1) }
	return slices.MaxFunc(replicas, func(a, b topology.Replica) int {
		return cmp.Or(topology.CompareLogs(a, b), cmp.Compare(getUpgradeRank(a), getUpgradeRank(b)))
	}), findHighestTerm(v, group), nil
}

func findHighestTerm(v topology.View, group consensus.GroupID) (term uint64) {
	for _, replica := range v.ListReplicas(group) {
		term = max(term, replica.Term, replica.MarkTerm)
	}
	return term
}

func hasLaterGeneration(term, previousTerm uint64) bool {
	generation, _ := consensus.SplitTerm(term)
	previousGeneration, _ := consensus.SplitTerm(previousTerm)
	return generation > previousGeneration
}

// IsControlGroupLost reports whether the current cluster map has been lost from every replica, and with it the
// current keys.
func (s *Service) IsControlGroupLost(ctx context.Context) bool {
	v := topology.ReadView(ctx, s.member, s.member.GetTopology(), nil)
	_, isLost := v.DescribeStop(cluster.ControlGroup)
	return isLost && len(v.ListSilentHosts(cluster.ControlGroup)) == 0
}

// RestoreMetadata continues each group that has lost entries from the state that it has, in a new epoch. It deletes
// no copy.
func (s *Service) RestoreMetadata(ctx context.Context, request *api.ChangeRequest) (*api.ChangePlan, error) {
	r := s.planRestore(ctx, request, nil)
	return topology.FinishPlan(r.plan, request, func() error {
		if err := s.endRollback(ctx, r, request); err != nil || len(r.groups) == 0 {
			return err
		}
		return s.restoreGroups(ctx, r, nil)
	})
}

// RestoreBackup is RestoreMetadata, except that a group continues from the backup unless it has a newer replica.
func (s *Service) RestoreBackup(ctx context.Context, request *api.RestoreRequest) (*api.RestorePlan, error) {
	backup, clusterMap := &request.Backup, s.member.GetMap()
	_, err := parseBackupID(backup.ID)
	if err != nil {
		return nil, err
	}
	if backup.ClusterID != clusterMap.GetClusterID() {
		return nil, rpc.Errorf(rpc.Invalid, "the backup is of cluster %q, and this is cluster %q", backup.ClusterID,
			clusterMap.GetClusterID())
	}
	if !slices.EqualFunc(backup.Groups, clusterMap.ListGroups(),
		func(saved api.BackupGroup, group consensus.GroupID) bool { return saved.Group == uint32(group) }) {
		return nil, rpc.Errorf(rpc.Invalid, "the backup has %d groups, expected groups 0 to %d in order", len(backup.Groups),
			clusterMap.GetShardCount())
	}
	r := s.planRestore(ctx, &request.Change, backup)
	_, err = topology.FinishPlan(r.plan, &request.Change, func() error {
		if len(r.groups) == 0 {
			return s.completeRestore(ctx, r)
		}
		if !slices.EqualFunc(r.uploads, request.Uploads,
			func(planned, sent api.BackupGroup) bool { return planned.Group == sent.Group }) {
			return rpc.Errorf(rpc.Conflict,
				"the groups that need the backup have changed since the plan was made; repeat the restore")
		}
		if r.isRollback && slices.ContainsFunc(request.Uploads, r.isReplaced) {
			return s.confirmRollback(ctx, r, request)
		}
		// A failed installation would leave the other groups restored.
		for _, upload := range request.Uploads {
			replica := r.Reports[rpc.ComputeNodeID(upload.Node)].FindReplica(upload.Group)
			if replica == nil || replica.Failure != "" {
				return rpc.Errorf(rpc.Conflict,
					"node %s has received the backup of %s, and no longer runs that replica; repeat the restore",
					upload.Node, topology.FormatGroup(consensus.GroupID(upload.Group)))
			}
			if err := r.checkUploadTarget(upload); err != nil {
				return err
			}
		}
		r.uploads = request.Uploads
		return s.restoreGroups(ctx, r, backup)
	})
	return &api.RestorePlan{Plan: *r.plan, Uploads: r.uploads}, err
}

// restoration is the plan of a restore. Those of groups that are not in uploads continue from a replica.
type restoration struct {
	topology.View
	plan    *api.ChangePlan
	groups  []consensus.GroupID
	uploads []api.BackupGroup
	// isRollback is set if groups that serve return to the backup too.
	isRollback bool
	// fence is that of this rollback.
	fence *lockFence
	// lockFences has the fences to remove from each shard.
	lockFences map[uint32][]uint64
}

// readSettledView gives replicas that have just started the time to elect a leader, or to learn that they have lost
// metadata.
func (s *Service) readSettledView(ctx context.Context) (v topology.View, undecided []string) {
	for deadline := time.Now().Add(settlingTimeout); ; wait.Pause(ctx, settlingInterval) {
		v, _ = s.administrator.RefreshView(ctx) // The control group may be among the stopped ones.
		undecided = nil
		for _, group := range v.ListLeaderlessGroups() {
			if _, isLost := v.DescribeStop(group); !isLost {
				undecided = append(undecided, topology.FormatGroup(group))
			}
		}
		if len(undecided) == 0 && !hasOutdatedTopology(v) || time.Now().After(deadline) || ctx.Err() != nil {
			return v, undecided
		}
	}
}

// hasOutdatedTopology reports whether a metadata node knows of a later change, which may have moved replicas to nodes
// that v lacks.
func hasOutdatedTopology(v topology.View) bool {
	for _, report := range v.Reports {
		if report.TopologyVersion > v.GetTopologyVersion() {
			return true
		}
	}
	return false
}

// planRestore takes a nil backup if there is none.
func (s *Service) planRestore(ctx context.Context, request *api.ChangeRequest, backup *api.Backup) *restoration {
	v, undecided := s.readSettledView(ctx)
	r, plan := &restoration{View: v, uploads: []api.BackupGroup{}, lockFences: map[uint32][]uint64{}}, topology.NewPlan()
	r.plan = plan
	if hasOutdatedTopology(v) {
		topology.AppendFormatted(&plan.Problems,
			"this gateway does not know the current location of the replicas yet; repeat the restore")
	}
	isRollback, metadataNodes := backup != nil && request.AcceptDataLoss, s.member.GetTopology().ListNodes(clusterpb.Role_ROLE_METADATA)
	r.isRollback = isRollback
	var silentHosts []string
	for _, group := range v.ListGroups() {
		if _, isLost := v.DescribeStop(group); !isLost && !isRollback {
			continue
		}
		r.groups, silentHosts = append(r.groups, group), append(silentHosts, listPossibleHolders(v, metadataNodes, group)...)
		switch source, highestTerm, err := chooseRestoreSource(v, group); {
		case err != nil:
			topology.AppendFormatted(&plan.Problems, "%v", err)
		case isRollback || backup != nil && isBehindBackup(source, backup.Groups[group]):
			upload := backup.Groups[group]
			upload.StagedWrites = nil
			upload.Node = v.GetName(r.chooseUploadTarget(group, source.Node))
			if isRollback {
				upload.ReplacedTerm = highestTerm
			}
			if err := r.checkUploadTarget(upload); err != nil {
				topology.AppendFormatted(&plan.Problems, "%v", err)
			}
			r.uploads = append(r.uploads, upload)
			topology.AppendFormatted(&plan.Actions, "continue %s from the backup of %s (index %d)", topology.FormatGroup(group),
				backup.Time.Format(time.RFC3339), upload.Index)
		case source.LastIndex <= topology.EmptyLogIndex && group == cluster.ControlGroup && r.hasVersion4(source.Node):
			topology.AppendFormatted(&plan.Problems, "node %s would continue control empty, and runs version 4, which drops every bucket; "+
				"upgrade that node, or restore a backup", v.GetName(source.Node))
		case source.LastIndex <= topology.EmptyLogIndex:
			topology.AppendFormatted(&plan.Actions, "continue %s empty", topology.FormatGroup(group))
		default:
			topology.AppendFormatted(&plan.Actions, "continue %s from %s (index %d)", topology.FormatGroup(group),
				v.GetName(source.Node), source.LastIndex)
		}
	}
	if len(r.uploads) > 0 && r.uploads[0].Group == uint32(cluster.ControlGroup) &&
		s.member.CollectKnownMap(ctx).GetVersion() == 0 {
		topology.AppendFormatted(&plan.Warnings,
			"no running gateway has a copy of the cluster map, so keys and grants that were revoked after the "+
				"backup are listed again, and lifecycle rules are disabled; start a gateway that has kept its data directory")
	}
	if backup == nil {
		silentHosts = append(silentHosts, s.planFenceRemoval(ctx, r, request)...)
	} else if isRollback {
		if err := s.checkLocks(ctx, v, backup); err != nil {
			topology.AppendFormatted(&plan.Problems, "%v", err)
		}
	}
	if slices.Contains(r.groups, cluster.ControlGroup) {
		plan.Warnings = append(plan.Warnings, topology.SuspensionWarning)
	}
	if len(undecided) > 0 && !isRollback {
		topology.AppendFormatted(&plan.Warnings,
			"these groups have no leader and are not known to have lost metadata, so they stay as they are: %s",
			topology.FormatNames(undecided))
	}
	switch {
	case len(r.groups) > 0:
		topology.AppendFormatted(&plan.Warnings,
			"later writes and deletes are undone; their bytes stay on the storage nodes, for 'mobula admin salvage'. "+
				"If the current metadata disks still exist, start the nodes on them instead")
		topology.AppendFormatted(&plan.Warnings, "all running jobs end, and no earlier job can be retried")
	case len(r.lockFences) > 0:
	case !v.IsSalvagePending():
		topology.AppendFormatted(&plan.Problems, "no Raft group has lost metadata")
	case backup != nil && request.Apply:
		// A client applies only a plan that had lost groups, so this is a resend after a lost reply.
		topology.AppendFormatted(&plan.Warnings, "no Raft group has lost metadata any longer, so this request replaces none")
	default:
		topology.AppendFormatted(&plan.Problems, "no Raft group has lost metadata; an earlier recovery awaits 'mobula admin salvage'")
	}
	if slices.Sort(silentHosts); len(silentHosts) > 0 {
		findings := &plan.Problems
		if request.Force {
			findings = &plan.Warnings
		}
		topology.AppendFormatted(findings,
			"the replicas on %s do not answer and may be intact; start them, or force the restore if their disks are lost",
			strings.Join(slices.Compact(silentHosts), ", "))
	}
	return r
}

// listPossibleHolders names the silent nodes that may have the current log of group. For a lost group those include
// the unassigned ones of the data sites, because the replica of a dead only voter is reassigned although no other has copied it.
// metadataNodes are those of the latest topology. Without a control group, v may also list nodes that were removed long ago.
func listPossibleHolders(v topology.View, metadataNodes []*clusterpb.Node, group consensus.GroupID) []string {
	names := v.ListSilentHosts(group)
	if _, isLost := v.DescribeStop(group); !isLost {
		return names
	}
	for _, node := range metadataNodes {
		if v.Reports[rpc.NodeID(node.Id)] == nil && slices.Contains(v.GetDataSites(), node.Site) && !slices.Contains(names, node.Name) {
			names = append(names, node.Name)
		}
	}
	return names
}

// isBehindBackup compares indexes within an epoch, because a group that was rolled back may have elected higher terms
// since.
func isBehindBackup(replica topology.Replica, saved api.BackupGroup) bool {
	generation, _ := consensus.SplitTerm(replica.LastTerm)
	savedGeneration, _ := consensus.SplitTerm(saved.Term)
	return cmp.Or(cmp.Compare(generation, savedGeneration), cmp.Compare(replica.LastIndex, saved.Index)) < 0
}

// chooseUploadTarget spreads the groups over the running replicas of the data sites. It avoids those that cannot
// install the backup, and then those that a move is about to delete.
func (r *restoration) chooseUploadTarget(group consensus.GroupID, fallback rpc.NodeID) rpc.NodeID {
	replicas := slices.DeleteFunc(r.ListReplicas(group), func(replica topology.Replica) bool {
		return replica.Failure != "" || !slices.Contains(r.GetDataSites(), r.GetNode(replica.Node).GetSite())
	})
	if len(replicas) == 0 {
		return fallback
	}
	cannotInstall := func(replica topology.Replica) bool { return !r.canInstall(replica.Node) }
	isLeaving := func(replica topology.Replica) bool {
		return !slices.Contains(r.GetReplicas(group), replica.Node) ||
			r.GetNode(replica.Node).GetState() != clusterpb.NodeState_NODE_STATE_ACTIVE
	}
	for _, isAvoided := range []func(topology.Replica) bool{cannotInstall, isLeaving} {
		if remaining := slices.DeleteFunc(slices.Clone(replicas), isAvoided); len(remaining) > 0 {
			replicas = remaining
		}
	}
	return replicas[int(group)%len(replicas)].Node
}

// canInstall is false in a rollback for a node of format version 4, which would lead without the previous voters.
func (r *restoration) canInstall(node rpc.NodeID) bool {
	return !r.isRollback || !r.hasVersion4(node)
}

func (r *restoration) checkUploadTarget(upload api.BackupGroup) error {
	if r.canInstall(rpc.ComputeNodeID(upload.Node)) {
		return nil
	}
	return rpc.Errorf(rpc.Conflict, "node %s would install the backup of %s, and runs version 4, which could serve it in a site that is cut off; "+
		"upgrade the metadata nodes, and repeat the rollback", upload.Node, topology.FormatGroup(consensus.GroupID(upload.Group)))
}

// buildInstallRequest takes a backup whose ID is valid. A shard's amendment is the argument of shard.PrepareBackup.
func buildInstallRequest(backup *api.Backup, group consensus.GroupID,
	mapAmendment *clusterpb.BackupAmendment,
) (*consensuspb.InstallRequest, error) {
	id, err := parseBackupID(backup.ID)
	request := &consensuspb.InstallRequest{Group: uint32(group), BackupId: id}
	if err != nil {
		return nil, err
	} else if group == cluster.ControlGroup {
		request.Amendment, err = mapAmendment.MarshalVT()
		return request, err
	}
	saved := &metadatapb.Backup{}
	if err := saved.UnmarshalVT(backup.Groups[group].StagedWrites); err != nil {
		return nil, rpc.Errorf(rpc.Invalid, "staged_writes of %s is damaged: %w", topology.FormatGroup(group), err)
	}
	saved.Id, saved.Index, saved.FencedGenerations = id, backup.Groups[group].Index, map[uint64]uint64{}
	saved.ActiveVersion = mapAmendment.ActiveVersion
	// A request in flight may name a bucket that the restored map lacks. The other buckets get a new generation.
	for _, row := range mapAmendment.Known.GetRows() {
		if bucket := row.GetBucket(); bucket != nil && !mapAmendment.KeepsLaterBuckets {
			saved.FencedGenerations[bucket.Id] = bucket.Generation
		}
	}
	request.Amendment, err = saved.MarshalVT()
	return request, err
}

// endJobsOfOtherShards does to the shards that stay what a restore does to the others. It precedes the restore, so
// that it ends no later job.
func (s *Service) endJobsOfOtherShards(ctx context.Context, r *restoration) {
	ctx, cancel := context.WithTimeout(ctx, object.RequestTimeout)
	defer cancel()
	var calls errgroup.Group
	for shardID := range r.GetShardCount() {
		if group := cluster.GetShardGroup(shardID); !slices.Contains(r.groups, group) && r.FindLeader(group) != nil {
			end := &metadatapb.RecoveryChange{Operation: &metadatapb.RecoveryChange_EndJobs{EndJobs: true}}
			calls.Go(func() error { return s.objects.Metadata.ChangeRecovery(ctx, shardID, end) })
		}
	}
	if err := calls.Wait(); err != nil {
		topology.AppendFormatted(&r.plan.Warnings, "the jobs of an intact shard may continue; cancel them: %v", err)
	}
}

// suspendGroups returns the final state of the groups that r replaces, and the latest map that a gateway then knows.
// Those that need a halt keep running.
func (s *Service) suspendGroups(ctx context.Context, r *restoration, backup *api.Backup,
) (v topology.View, knownMap *cluster.Map, err error) {
	if r.isRollback {
		r.fence, err = s.fenceLocks(ctx, r.View)
		defer func() {
			if err != nil {
				err = errors.Join(err, s.removeLockFence(ctx, r.fence.id, r.fence.sentShards...))
			}
		}()
		if err != nil {
			return v, nil, err
		}
		// Another gateway may just have enabled Object Lock. Without a control group, the gateways offer their maps.
		if _, isLost := r.DescribeStop(cluster.ControlGroup); !isLost && r.FindLeader(cluster.ControlGroup) != nil {
			stepCtx, cancel := object.WithStepTimeout(ctx)
			defer cancel()
			if _, err := s.member.RefreshMap(stepCtx); err != nil {
				return v, nil, err
			}
		}
		if err := s.checkLocks(ctx, r.View, backup); err != nil {
			return v, nil, err
		}
	}
	s.endJobsOfOtherShards(ctx, r)
	v = topology.ReadView(ctx, s.member, r.Map, slices.DeleteFunc(slices.Clone(r.groups), r.needsHalt))
	if err := r.checkSuspendedView(v, backup); err != nil {
		return v, nil, err
	}
	if knownMap = s.member.CollectKnownMap(ctx); r.isRollback {
		err = r.fence.checkCoverage(v, knownMap, backup)
	}
	return v, knownMap, err
}

// restoreGroups takes a nil backup if there is none.
func (s *Service) restoreGroups(ctx context.Context, r *restoration, backup *api.Backup) error {
	amendment, err := s.member.NewAmendment(ctx)
	if err != nil {
		return err
	}
	if !slices.Contains(r.groups, cluster.ControlGroup) && r.FindLeader(cluster.ControlGroup) != nil {
		stepCtx, cancel := object.WithStepTimeout(ctx)
		defer cancel()
		if err := s.member.SetSalvagePending(stepCtx, true); err != nil {
			return err
		}
	}
	v, knownMap, err := s.suspendGroups(ctx, r, backup)
	if err != nil {
		return err
	}
	amendment.Known, amendment.NeedsSalvage = r.MergeKnownRows(knownMap), true
	amendment.IsKnownComplete = s.member.IsKnownMapComplete(ctx, knownMap)
	amendment.KeepsLaterBuckets = len(r.uploads) < len(r.ListGroups())
	// With empty disks, only the storage nodes know of a finalization.
	activeVersion := format.GetActive()
	for _, report := range v.Reports {
		activeVersion = max(activeVersion, min(report.HighestActiveVersion, format.Current))
	}
	if activeVersion >= format.Version5 {
		amendment.ActiveVersion = activeVersion
	}
	groups := r.groups
	if r.isRollback && r.FindLeader(cluster.ControlGroup) != nil {
		// The control group has no fence, so the shards keep theirs until it has been replaced for good.
		err = s.replaceGroups(ctx, r, v, groups[:1], backup, amendment)
		if rpc.GetCode(err) == rpc.Conflict { // The node has not received the backup, so this attempt has changed no group.
			err = rpc.Errorf(rpc.Conflict, "%v, unless an earlier attempt of this request has installed it: a repetition undoes the writes since then", err)
			return errors.Join(err, s.removeLockFence(ctx, r.fence.id, r.fence.sentShards...))
		}
		groups = groups[1:]
	}
	if err == nil && (len(groups) < len(r.groups) || slices.ContainsFunc(groups, r.needsHalt)) {
		if err = s.haltShards(ctx, r); err == nil {
			v = topology.ReadView(ctx, s.member, r.Map, groups)
			if slices.ContainsFunc(groups, func(group consensus.GroupID) bool { return r.mayHaveRecovered(v, backup, group) }) {
				err = errRollbackSuperseded
			}
		}
		if errors.Is(err, errRollbackSuperseded) {
			return err
		}
	}
	if err == nil {
		err = s.replaceGroups(ctx, r, v, groups, backup, amendment)
	}
	if err != nil && r.isRollback {
		return rpc.Errorf(rpc.Conflict, "the rollback was interrupted, and some groups may have returned to the backup; %s: %v", interruptedRollbackAdvice, err)
	} else if err != nil {
		return err
	}
	return s.completeRestore(ctx, r)
}

// completeRestore follows the start of the new epochs, and can be repeated.
func (s *Service) completeRestore(ctx context.Context, r *restoration) error {
	clusterMap, err := s.member.RefreshMap(ctx)
	if err != nil {
		return err
	}
	if clusterMap, err = s.administrator.RestartSiteJoin(ctx, clusterMap); err != nil {
		topology.AppendFormatted(&r.plan.Warnings, "site %q may lack copies until 'mobula admin fsck' is clean: %v",
			clusterMap.GetLastJoiningSite(), err)
	}
	// A restored shard has lost the later fences. The controller repeats them, and an error would make the client repeat
	// the restore.
	if err := topology.FenceShards(ctx, s.objects.Metadata, clusterMap); err != nil {
		topology.AppendFormatted(&r.plan.Warnings,
			"writes resume once the restored groups have been copied to their other replicas: %v", err)
	}
	r.plan.StoppedGroups = s.listStoppedGroups(ctx, r.groups)
	return nil
}

// needsAnnouncement is false if the fences of a rollback stop the writes, which leaves the groups readable.
// Before format version 5 they stop only locks.
func (r *restoration) needsAnnouncement(group consensus.GroupID) bool {
	return !r.isRollback || group != cluster.ControlGroup && format.GetActive() < format.Version5
}

// listPreviousVoters returns consensuspb.InstallRequest.PreviousVoters. It is empty for a group without a leader
// whose silent replicas the operator has declared lost. The membership may have changed between the plan and suspended.
func (r *restoration) listPreviousVoters(suspended topology.View, group consensus.GroupID) []uint64 {
	latest := cmp.Or(r.FindLeader(group), suspended.FindLeader(group))
	switch {
	case !r.isRollback || latest == nil && len(r.ListSilentHosts(group)) > 0:
		return nil
	case latest == nil:
		return rpc.ConvertIDs[uint64](r.GetReplicas(group))
	}
	for _, replica := range suspended.ListReplicas(group) {
		if consensus.GetEpoch(replica.Term) == consensus.GetEpoch(latest.Term) && replica.AppliedIndex > latest.AppliedIndex {
			latest = replica.ReplicaReport
		}
	}
	return rpc.ConvertIDs[uint64](latest.Voters)
}

// replaceGroups starts a new epoch in each of groups, which v has suspended.
func (s *Service) replaceGroups(ctx context.Context, r *restoration, v topology.View, groups []consensus.GroupID, backup *api.Backup,
	amendment *clusterpb.BackupAmendment,
) error {
	amendmentCommand, err := cluster.EncodeAmendmentCommand(amendment)
	if err != nil {
		return err
	}
	restoreCommand, err := shard.EncodeRestoreCommand()
	if err != nil {
		return err
	}
	var promotions errgroup.Group
	for _, group := range groups {
		promotions.Go(func() error {
			source, highestTerm, err := chooseRestoreSource(v, group)
			if err != nil {
				return err
			}
			command := restoreCommand
			if group == cluster.ControlGroup {
				command = amendmentCommand
			}
			index := slices.IndexFunc(r.uploads, func(upload api.BackupGroup) bool { return upload.Group == uint32(group) })
			target := source.Node
			if index >= 0 {
				target = rpc.ComputeNodeID(r.uploads[index].Node)
			}
			if r.needsAnnouncement(group) {
				if err := v.AnnouncePromotion(ctx, s.member, group, target); err != nil {
					return err
				}
			}
			if index < 0 {
				return s.member.PromoteReplica(ctx, target, group, highestTerm, command)
			}
			request, err := buildInstallRequest(backup, group, amendment)
			if err != nil {
				return err
			}
			request.HighestTerm, request.PreviousVoters = highestTerm, r.listPreviousVoters(v, group)
			_, err = consensus.InstallBackupMethod.Call(ctx, s.member.GetTransport(), target, request)
			return err
		})
	}
	if err := promotions.Wait(); err != nil {
		return err
	}
	return s.waitForNewEpochs(ctx, v.Map, groups, func(group consensus.GroupID) uint64 { return findHighestTerm(v, group) })
}

// listStoppedGroups names the groups, other than restored, that do not serve.
func (s *Service) listStoppedGroups(ctx context.Context, restored []consensus.GroupID) (names []string) {
	if len(restored) == len(s.member.GetMap().ListGroups()) {
		return nil
	}
	v, _ := s.readSettledView(ctx)
	for _, group := range v.ListGroups() {
		if status := v.DescribeGroup(group); !slices.Contains(restored, group) &&
			(status.MetadataLost || status.Leader == "") {
			names = append(names, status.Name)
		}
	}
	return names
}

// waitForNewEpochs returns once each group has a leader in a later generation than its previous term. A second replica must
// know of it, if one answers, because the others would otherwise resume after a crash of that leader.
func (s *Service) waitForNewEpochs(ctx context.Context, clusterMap *cluster.Map, groups []consensus.GroupID,
	getPreviousTerm func(consensus.GroupID) uint64,
) error {
	for {
		v := topology.ReadView(ctx, s.member, clusterMap, nil)
		index := slices.IndexFunc(groups, func(group consensus.GroupID) bool {
			previousTerm := getPreviousTerm(group)
			isEarlier := func(replica topology.Replica) bool { return !hasLaterGeneration(replica.Term, previousTerm) }
			leader, replicas := v.FindLeader(group), v.ListReplicas(group)
			requiredCount := min(len(replicas), 2)
			return leader == nil || isEarlier(topology.Replica{ReplicaReport: leader}) || len(slices.DeleteFunc(replicas, isEarlier)) < requiredCount
		})
		if index < 0 {
			return nil
		}
		if wait.Sleep(ctx, settlingInterval) != nil {
			return rpc.Errorf(rpc.NotReady, "the restored %s has no leader yet; see 'mobula admin status'",
				topology.FormatGroup(groups[index]))
		}
	}
}
