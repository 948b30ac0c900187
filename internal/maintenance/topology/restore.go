package topology

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/internal/cluster"
	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
	"github.com/mobula-store/mobula/internal/consensus"
	"github.com/mobula-store/mobula/internal/consensus/consensuspb"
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

const suspensionWarning = "every access key but this request's is suspended, because revocations of keys, grants and memberships may be undone; " +
	"repeat those, and run 'mobula admin key resume --all'"

// listReplicas returns the replicas of group that answered.
func (v view) listReplicas(group consensus.GroupID) (replicas []survivor) {
	for id, report := range v.reports {
		if replica := report.FindReplica(uint32(group)); replica != nil {
			replicas = append(replicas, survivor{node: id, ReplicaReport: replica})
		}
	}
	slices.SortFunc(replicas, func(a, b survivor) int { return cmp.Compare(a.node, b.node) })
	return replicas
}

// describeStop says why a group does not serve, unless it only lacks a majority. isLost is set if it has lost committed entries.
func (v view) describeStop(group consensus.GroupID) (description string, isLost bool) {
	replicas, leader := v.listReplicas(group), v.findLeader(group)
	if leader != nil {
		replicas = []survivor{{ReplicaReport: leader}}
	}
	for _, replica := range replicas {
		if replica.HaltReason != "" {
			return fmt.Sprintf("metadata was lost or rolled back: %s, which the history lacks; run 'mobula admin restore'", replica.HaltReason), true
		}
		if !isLost && replica.Blocker != "" {
			description, isLost = replica.Blocker, replica.IsBehindMark
		}
	}
	// An empty replica of a shard probes only the initial voters. If those have been replaced, it never hears a majority.
	if !isLost && len(v.listSilentHosts(group)) == 0 && len(replicas) >= len(v.GetReplicas(group)) &&
		slices.ContainsFunc(replicas, func(s survivor) bool { return s.MarkTerm > 0 }) &&
		!slices.ContainsFunc(replicas, func(s survivor) bool { return s.LastIndex > emptyLogIndex || s.Failure != "" }) {
		return "metadata was lost or rolled back: every replica is empty, and a node has a mark; run 'mobula admin restore'", true
	}
	return description, isLost
}

// chooseRestoreSource returns the most current replica that has a database, which may be empty.
func (v view) chooseRestoreSource(group consensus.GroupID) (source survivor, highestTerm uint64, err error) {
	replicas := v.listReplicas(group)
	for _, replica := range replicas {
		highestTerm = max(highestTerm, replica.Term, replica.MarkTerm)
	}
	if replicas = slices.DeleteFunc(replicas, func(s survivor) bool { return s.Failure != "" || s.NeedsSnapshot }); len(replicas) == 0 {
		return source, 0, rpc.Errorf(rpc.NotReady, "no replica of %s with a database answers", formatGroup(group))
	}
	return slices.MaxFunc(replicas, func(a, b survivor) int {
		return cmp.Or(cmp.Compare(a.LastTerm, b.LastTerm), cmp.Compare(a.LastIndex, b.LastIndex))
	}), highestTerm, nil
}

// IsControlGroupLost reports whether the current cluster map has been lost from every replica, and with it the current keys.
func (a *Administrator) IsControlGroupLost(ctx context.Context) bool {
	v := readView(ctx, a.member, a.member.GetTopology(), nil)
	_, isLost := v.describeStop(cluster.ControlGroup)
	return isLost && len(v.listSilentHosts(cluster.ControlGroup)) == 0
}

// listSilentHosts names the metadata nodes that did not answer, and that may have a replica of group.
func (v view) listSilentHosts(group consensus.GroupID) (names []string) {
	for _, id := range v.GetReplicas(group) {
		if v.reports[id] == nil {
			names = append(names, v.getName(id))
		}
	}
	return names
}

// RestoreMetadata continues each group that has lost entries from the state that it has, in a new epoch. It deletes no copy.
func (a *Administrator) RestoreMetadata(ctx context.Context, _ string, request *api.ChangeRequest) (*api.ChangePlan, error) {
	r := a.planRestore(ctx, request, nil)
	return finishPlan(r.plan, request, func() error { return a.restoreGroups(ctx, r, nil) })
}

// RestoreBackup is RestoreMetadata, except that a group continues from the backup unless it has a newer replica.
func (a *Administrator) RestoreBackup(ctx context.Context, request *api.RestoreRequest) (*api.RestorePlan, error) {
	backup, clusterMap := &request.Backup, a.member.GetMap()
	_, err := ParseBackupID(backup.ID)
	if err != nil {
		return nil, err
	}
	if backup.ClusterID != clusterMap.GetClusterID() {
		return nil, rpc.Errorf(rpc.Invalid, "the backup is of cluster %q, and this is cluster %q", backup.ClusterID, clusterMap.GetClusterID())
	}
	if !slices.EqualFunc(backup.Groups, clusterMap.ListGroups(), func(saved api.BackupGroup, group consensus.GroupID) bool { return saved.Group == uint32(group) }) {
		return nil, rpc.Errorf(rpc.Invalid, "the backup has %d groups, expected groups 0 to %d in order", len(backup.Groups), clusterMap.GetShardCount())
	}
	r := a.planRestore(ctx, &request.Change, backup)
	_, err = finishPlan(r.plan, &request.Change, func() error {
		if !slices.EqualFunc(r.uploads, request.Uploads, func(planned, sent api.BackupGroup) bool { return planned.Group == sent.Group }) {
			return rpc.Errorf(rpc.Conflict, "the groups that need the backup have changed since the plan was made; repeat the restore")
		}
		// A failed installation would leave the other groups restored.
		for _, upload := range request.Uploads {
			if replica := r.reports[rpc.ComputeNodeID(upload.Node)].FindReplica(upload.Group); replica == nil || replica.Failure != "" {
				return rpc.Errorf(rpc.Conflict, "node %s has received the backup of %s, and no longer runs that replica; repeat the restore", upload.Node, formatGroup(consensus.GroupID(upload.Group)))
			}
		}
		r.uploads = request.Uploads
		return a.restoreGroups(ctx, r, backup)
	})
	return &api.RestorePlan{Plan: *r.plan, Uploads: r.uploads}, err
}

// restoration is the plan of a restore. Those of groups that are not in uploads continue from a replica.
type restoration struct {
	view
	plan    *api.ChangePlan
	groups  []consensus.GroupID
	uploads []api.BackupGroup
}

// readSettledView gives replicas that have just started the time to elect a leader, or to learn that they have lost metadata.
func (a *Administrator) readSettledView(ctx context.Context) (v view, undecided []string) {
	for deadline := time.Now().Add(settlingTimeout); ; wait.Pause(ctx, settlingInterval) {
		v, _ = a.refreshView(ctx) // The control group may be among the stopped ones.
		undecided = nil
		for _, group := range v.listLeaderlessGroups() {
			if _, isLost := v.describeStop(group); !isLost {
				undecided = append(undecided, formatGroup(group))
			}
		}
		if len(undecided) == 0 && !v.hasOutdatedTopology() || time.Now().After(deadline) || ctx.Err() != nil {
			return v, undecided
		}
	}
}

// hasOutdatedTopology reports whether a metadata node knows of a later change, which may have moved replicas to nodes that v lacks.
func (v view) hasOutdatedTopology() bool {
	for _, report := range v.reports {
		if report.TopologyVersion > v.GetTopologyVersion() {
			return true
		}
	}
	return false
}

// planRestore takes a nil backup if there is none.
func (a *Administrator) planRestore(ctx context.Context, request *api.ChangeRequest, backup *api.Backup) *restoration {
	v, undecided := a.readSettledView(ctx)
	r, plan := &restoration{view: v, uploads: []api.BackupGroup{}}, newPlan()
	r.plan = plan
	if v.hasOutdatedTopology() {
		appendFormatted(&plan.Problems, "this gateway does not know the current location of the replicas yet; repeat the restore")
	}
	isRollback := backup != nil && request.AcceptDataLoss
	var silentHosts []string
	for _, group := range v.ListGroups() {
		if _, isLost := v.describeStop(group); !isLost && !isRollback {
			continue
		}
		r.groups, silentHosts = append(r.groups, group), append(silentHosts, v.listSilentHosts(group)...)
		switch source, _, err := v.chooseRestoreSource(group); {
		case err != nil:
			appendFormatted(&plan.Problems, "%v", err)
		case isRollback || backup != nil && isBehindBackup(source, backup.Groups[group]):
			upload := backup.Groups[group]
			upload.StagedWrites = nil
			upload.Node = v.getName(v.chooseUploadTarget(group, source.node))
			r.uploads = append(r.uploads, upload)
			appendFormatted(&plan.Actions, "continue %s from the backup of %s (index %d)", formatGroup(group), backup.Time.Format(time.RFC3339), upload.Index)
		case source.LastIndex <= emptyLogIndex:
			appendFormatted(&plan.Actions, "continue %s empty", formatGroup(group))
		default:
			appendFormatted(&plan.Actions, "continue %s from %s (index %d)", formatGroup(group), v.getName(source.node), source.LastIndex)
		}
	}
	if len(r.uploads) > 0 && r.uploads[0].Group == uint32(cluster.ControlGroup) && a.member.CollectKnownMap(ctx).GetVersion() == 0 {
		appendFormatted(&plan.Warnings, "no running gateway has a copy of the cluster map, so keys and grants that were revoked after the backup are listed again, and lifecycle rules are disabled; start a gateway that has kept its data directory")
	}
	if slices.Contains(r.groups, cluster.ControlGroup) {
		plan.Warnings = append(plan.Warnings, suspensionWarning)
	}
	if len(undecided) > 0 && !isRollback {
		appendFormatted(&plan.Warnings, "these groups have no leader and are not known to have lost metadata, so they stay as they are: %s", formatNames(undecided))
	}
	if len(r.groups) == 0 {
		appendFormatted(&plan.Problems, "no Raft group has lost metadata")
	} else {
		appendFormatted(&plan.Warnings, "later writes and deletes are undone; their bytes stay on the storage nodes, for 'mobula admin salvage'. If the current metadata disks still exist, start the nodes on them instead")
		appendFormatted(&plan.Warnings, "all running jobs end, and no earlier job can be retried")
	}
	if slices.Sort(silentHosts); len(silentHosts) > 0 {
		findings := &plan.Problems
		if request.Force {
			findings = &plan.Warnings
		}
		appendFormatted(findings, "the replicas on %s do not answer and may be intact; start them, or force the restore if their disks are lost", strings.Join(slices.Compact(silentHosts), ", "))
	}
	return r
}

// isBehindBackup compares indexes within an epoch, because a group that was rolled back may have elected higher terms since.
func isBehindBackup(replica survivor, saved api.BackupGroup) bool {
	generation, _ := consensus.SplitTerm(replica.LastTerm)
	savedGeneration, _ := consensus.SplitTerm(saved.Term)
	return cmp.Or(cmp.Compare(generation, savedGeneration), cmp.Compare(replica.LastIndex, saved.Index)) < 0
}

// chooseUploadTarget spreads the groups over the running replicas of the data sites. It avoids those that a move is about to delete.
func (v view) chooseUploadTarget(group consensus.GroupID, fallback rpc.NodeID) rpc.NodeID {
	replicas := slices.DeleteFunc(v.listReplicas(group), func(s survivor) bool {
		return s.Failure != "" || !slices.Contains(v.GetDataSites(), v.GetNode(s.node).GetSite())
	})
	if len(replicas) == 0 {
		return fallback
	}
	isLeaving := func(s survivor) bool {
		return !slices.Contains(v.GetReplicas(group), s.node) || !isActive(v.GetNode(s.node))
	}
	if remaining := slices.DeleteFunc(slices.Clone(replicas), isLeaving); len(remaining) > 0 {
		replicas = remaining
	}
	return replicas[int(group)%len(replicas)].node
}

// buildInstallRequest takes a backup whose ID is valid. A shard's amendment is the argument of shard.PrepareBackup.
func buildInstallRequest(backup *api.Backup, group consensus.GroupID, mapAmendment *clusterpb.BackupAmendment) (*consensuspb.InstallRequest, error) {
	id, err := ParseBackupID(backup.ID)
	request := &consensuspb.InstallRequest{Group: uint32(group), BackupId: id}
	if err != nil {
		return nil, err
	} else if group == cluster.ControlGroup {
		request.Amendment, err = mapAmendment.MarshalVT()
		return request, err
	}
	saved := &metadatapb.Backup{}
	if err := saved.UnmarshalVT(backup.Groups[group].StagedWrites); err != nil {
		return nil, rpc.Errorf(rpc.Invalid, "staged_writes of %s is damaged: %w", formatGroup(group), err)
	}
	saved.Id, saved.Index = id, backup.Groups[group].Index
	request.Amendment, err = saved.MarshalVT()
	return request, err
}

// endJobsOfOtherShards does to the shards that stay what a restore does to the others. It precedes the restore, so that it ends no later job.
func (a *Administrator) endJobsOfOtherShards(ctx context.Context, r *restoration) {
	ctx, cancel := context.WithTimeout(ctx, object.RequestTimeout)
	defer cancel()
	var calls errgroup.Group
	for shardID := range r.GetShardCount() {
		if group := cluster.GetShardGroup(shardID); !slices.Contains(r.groups, group) && r.findLeader(group) != nil {
			end := &metadatapb.RecoveryChange{Operation: &metadatapb.RecoveryChange_EndJobs{EndJobs: true}}
			calls.Go(func() error { return a.objects.Metadata.ChangeRecovery(ctx, shardID, end) })
		}
	}
	if err := calls.Wait(); err != nil {
		appendFormatted(&r.plan.Warnings, "the jobs of an intact shard may continue; cancel them: %v", err)
	}
}

func (a *Administrator) buildRestoreAmendment(ctx context.Context, r *restoration) (*clusterpb.BackupAmendment, error) {
	amendment, err := a.member.NewAmendment(ctx)
	if err != nil {
		return nil, err
	}
	amendment.Known, amendment.NeedsSalvage = r.MergeKnownRows(a.member.CollectKnownMap(ctx)), true
	amendment.KeepsLaterBuckets = len(r.uploads) < len(r.ListGroups())
	return amendment, nil
}

// restoreGroups takes a nil backup if there is none.
func (a *Administrator) restoreGroups(ctx context.Context, r *restoration, backup *api.Backup) error {
	amendment, err := a.buildRestoreAmendment(ctx, r)
	if err != nil {
		return err
	}
	if !slices.Contains(r.groups, cluster.ControlGroup) && r.findLeader(cluster.ControlGroup) != nil {
		stepCtx, cancel := object.WithStepTimeout(ctx)
		defer cancel()
		if err := a.member.SetSalvagePending(stepCtx, true); err != nil {
			return err
		}
	}
	amendmentCommand, err := cluster.EncodeAmendmentCommand(amendment)
	if err != nil {
		return err
	}
	restoreCommand, err := shard.EncodeRestoreCommand()
	if err != nil {
		return err
	}
	a.endJobsOfOtherShards(ctx, r)
	v := readView(ctx, a.member, r.Map, r.groups)
	var promotions errgroup.Group
	for _, group := range r.groups {
		promotions.Go(func() error {
			source, highestTerm, err := v.chooseRestoreSource(group)
			if err != nil {
				return err
			}
			command := restoreCommand
			if group == cluster.ControlGroup {
				command = amendmentCommand
			}
			index := slices.IndexFunc(r.uploads, func(upload api.BackupGroup) bool { return upload.Group == uint32(group) })
			if index < 0 {
				return a.member.PromoteReplica(ctx, source.node, group, highestTerm, command)
			}
			request, err := buildInstallRequest(backup, group, amendment)
			if err != nil {
				return err
			}
			request.HighestTerm = highestTerm
			_, err = consensus.InstallBackupMethod.Call(ctx, a.member.GetTransport(), rpc.ComputeNodeID(r.uploads[index].Node), request)
			return err
		})
	}
	if err := promotions.Wait(); err != nil {
		return err
	}
	if err := a.waitForNewEpochs(ctx, v, r.groups); err != nil {
		return err
	}
	clusterMap, err := a.member.RefreshMap(ctx)
	if err != nil {
		return err
	}
	if clusterMap, err = a.restartSiteJoin(ctx, clusterMap); err != nil {
		appendFormatted(&r.plan.Warnings, "site %q may lack copies until 'mobula admin fsck' is clean: %v", clusterMap.GetLastJoiningSite(), err)
	}
	// A restored shard has lost the later fences. The controller repeats them, and an error would make the client repeat the restore.
	if err := fenceShards(ctx, a.objects.Metadata, clusterMap); err != nil {
		appendFormatted(&r.plan.Warnings, "writes resume once the restored groups have been copied to their other replicas: %v", err)
	}
	r.plan.StoppedGroups = a.listStoppedGroups(ctx, r.groups)
	return nil
}

// listStoppedGroups names the groups, other than restored, that do not serve.
func (a *Administrator) listStoppedGroups(ctx context.Context, restored []consensus.GroupID) (names []string) {
	if len(restored) == len(a.member.GetMap().ListGroups()) {
		return nil
	}
	v, _ := a.readSettledView(ctx)
	for _, group := range v.ListGroups() {
		if status := v.describeGroup(group); !slices.Contains(restored, group) && (status.MetadataLost || status.Leader == "") {
			names = append(names, status.Name)
		}
	}
	return names
}

// restartSiteJoin makes the site that was added last join again, because the restored records may precede its copies. It returns the latest map, also with an error.
func (a *Administrator) restartSiteJoin(ctx context.Context, clusterMap *cluster.Map) (*cluster.Map, error) {
	for ; len(clusterMap.GetDataSites()) > 1 && clusterMap.GetLastJoiningSite() != ""; clusterMap = a.member.GetMap() {
		change := view{Map: clusterMap}.buildChange(nil)
		// A forced change starts a placement epoch, which restarts a scan that is in progress.
		change.JoiningSite, change.Forced = clusterMap.GetLastJoiningSite(), true
		if err := applyChange(ctx, a.member, change); rpc.GetCode(err) != rpc.Stale {
			return a.member.GetMap(), err
		}
	}
	return clusterMap, nil
}

// waitForNewEpochs returns once each group has a leader in a later generation than in previous.
func (a *Administrator) waitForNewEpochs(ctx context.Context, previous view, groups []consensus.GroupID) error {
	for {
		v := readView(ctx, a.member, previous.Map, nil)
		index := slices.IndexFunc(groups, func(group consensus.GroupID) bool {
			_, highestTerm, _ := previous.chooseRestoreSource(group) // The promotion has checked the error.
			previousGeneration, _ := consensus.SplitTerm(highestTerm)
			generation, _ := consensus.SplitTerm(v.findLeader(group).GetTerm())
			return generation <= previousGeneration
		})
		if index < 0 {
			return nil
		}
		if wait.Sleep(ctx, settlingInterval) != nil {
			return rpc.Errorf(rpc.NotReady, "the restored %s has no leader yet; see 'mobula admin status'", formatGroup(groups[index]))
		}
	}
}
