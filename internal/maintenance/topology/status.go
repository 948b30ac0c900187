package topology

import (
	"cmp"
	"context"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
	"github.com/mobula-store/mobula/internal/consensus"
	"github.com/mobula-store/mobula/internal/maintenance"
	"github.com/mobula-store/mobula/internal/rpc"
)

// GetStatus also answers without a majority, which is when an operator needs it most.
func (a *Administrator) GetStatus(ctx context.Context) *api.ClusterStatus {
	v, refreshErr := a.RefreshView(ctx)
	status := &api.ClusterStatus{MapVersion: v.GetVersion(), ShardCount: v.GetShardCount(), TwoSiteDurability: len(v.GetDataSites()) == 2 && v.GetJoiningSite() == ""}
	var backlog map[rpc.NodeID]maintenance.Backlog
	var holders unconfirmedHolders
	holdersErr := refreshErr
	if refreshErr != nil {
		status.Warning = "the cluster map may be stale, and the garbage is not counted: " + refreshErr.Error()
	} else {
		var queries sync.WaitGroup
		queries.Go(func() { holders, holdersErr = a.findUnconfirmedHolders(ctx, v) })
		queries.Go(func() {
			count, isExact := a.countBlobsWithoutLiveCopy(ctx, v, false)
			status.UnreadableCount, status.MoreMayBeUnreadable = count, !isExact
		})
		backlogCtx, cancel := context.WithTimeout(ctx, QuorumTimeout)
		defer cancel()
		var err error
		if backlog, err = maintenance.GetBacklog(backlogCtx, a.objects); err != nil {
			status.Warning = "the garbage is not counted: " + err.Error()
		}
		queries.Wait()
	}
	replicaCounts := v.buildLayout(func(rpc.NodeID) bool { return false }).countReplicas()
	for _, site := range addSite(v.GetConfiguredDataSites(), v.GetWitnessSite()) {
		summary := api.SiteStatus{Name: site, Witness: site == v.GetWitnessSite(), State: v.getSiteState(site), Reachable: a.member.IsSiteReachable(site)}
		for _, node := range v.ListNodes(clusterpb.Role_ROLE_UNSPECIFIED) {
			if id := rpc.NodeID(node.Id); node.Site == site {
				described := a.describeNode(node)
				described.ReplicaCount, described.GarbageCount = replicaCounts[id], backlog[id].GarbageCount
				described.Problem = cmp.Or(v.Reports[id].GetDiskProblem(), described.Problem)
				if described.Live && node.HasRole(clusterpb.Role_ROLE_METADATA) && v.Reports[id] == nil {
					described.Problem = "the metadata role does not answer"
				}
				if node.HasRole(clusterpb.Role_ROLE_METADATA) && a.member.GetTransport().IsDiverged(id) {
					status.DivergedNodes = append(status.DivergedNodes, node.Name)
				}
				holders.annotateNode(id, &described)
				status.Nodes = append(status.Nodes, described)
				addNodeToSite(&summary, described)
			}
		}
		if site == v.GetJoiningSite() && v.GetSiteJoinVersion() != 0 {
			a.annotateSiteJoin(ctx, v, &summary)
		}
		status.Sites = append(status.Sites, summary)
	}
	// Format version 2 did not record the return of a site, so a restore cannot make that site join again.
	if v.GetLastJoiningSite() == "" && v.sumShardGenerations() > 0 && (holdersErr != nil || slices.ContainsFunc(status.Nodes, mayLackCopies)) {
		status.TwoSiteDurability = false
	}
	a.annotateSingleCopies(v, status)
	status.ToolWarnings = a.describeTools(ctx, v)
	if !slices.ContainsFunc(status.Nodes, func(node api.NodeStatus) bool { return node.TaskState != "" }) {
		status.ToolWarnings = append(status.ToolWarnings, "jobs cannot run: no storage node has joined without --no-tasks")
	}
	for _, group := range v.ListGroups() {
		status.Groups = append(status.Groups, v.DescribeGroup(group))
	}
	evaluateHealth(status, a.listStorageShortages(v)...)
	if holdersErr != nil && status.Health == api.HealthHealthy {
		status.Health, status.Problems = api.HealthDegraded, []string{"the records' copies could not be checked: " + holdersErr.Error()}
	}
	return status
}

func mayLackCopies(node api.NodeStatus) bool {
	isStorageNode := node.State != api.StateRemoved && slices.Contains(node.Roles, clusterpb.FormatRole(clusterpb.Role_ROLE_STORAGE))
	return node.PendingRepairCount > 0 || isStorageNode && (!node.Live || node.Problem != "")
}

// listStorageShortages names the data sites in which some bucket's writes do not find enough nodes.
func (a *Administrator) listStorageShortages(v View) (shortages []string) {
	requiredCount := v.countMaxCopiesPerSite()
	for _, site := range v.GetDataSites() {
		count := countWritableTargets(a.member, v.Map, site)
		// evaluateHealth reports an active site that has no such node.
		if count < requiredCount && (count > 0 || site == v.GetJoiningSite()) {
			AppendFormatted(&shortages, "%s has %d of %d", site, count, requiredCount)
		}
	}
	return shortages
}

func (v View) getSiteState(site string) string {
	switch {
	case site == v.GetJoiningSite():
		return api.SiteJoining
	case site == v.GetWitnessSite() || slices.Contains(v.GetDataSites(), site):
		return api.StateActive
	default:
		return api.StateRemoved
	}
}

func (a *Administrator) describeNode(node *clusterpb.Node) api.NodeStatus {
	id := rpc.NodeID(node.Id)
	heartbeat := a.member.GetNodeStatus(id)
	status := api.NodeStatus{
		Name: node.Name, Site: node.Site, Address: node.Address, Version: node.Version, Rack: node.Rack,
		State: strings.ToLower(strings.TrimPrefix(node.State.String(), "NODE_STATE_")),
		Live:  a.member.IsLive(id), DownSeconds: int64(a.member.GetDownDuration(id).Seconds()),
		CapacityBytes: heartbeat.GetCapacityBytes(), FreeBytes: heartbeat.GetFreeBytes(), CopyCount: heartbeat.GetCopyCount(),
		RunningTaskCount: heartbeat.GetRunningTaskCount(), QueuedTaskCount: heartbeat.GetQueuedTaskCount(),
		PendingRepairCount: heartbeat.GetPendingRepairCount(), SourcelessRepairCount: heartbeat.GetSourcelessRepairCount(),
	}
	if slowness := a.member.GetSlowness(id); status.Live && slowness != clusterpb.Slowness_SLOWNESS_NONE {
		status.Slow, status.SlowCause = true, formatSlowCause(slowness, heartbeat)
	}
	if node.IsInMaintenance() {
		status.MaintenanceUntil = time.UnixMilli(node.MaintenanceUntilUnixMs).UTC()
	}
	if site := a.member.GetUnreachableSite(id); site != "" {
		status.Problem = "other nodes reach site " + site + ", but there is no route to it from"
	}
	if problem := heartbeat.GetStoreProblem(); problem != "" {
		status.Problem, status.CapacityBytes, status.FreeBytes = problem, 0, 0
	}
	switch {
	case node.RefusesTasks() && node.TaskMillicores > 0 && status.Live && !heartbeat.GetTasksStopped():
		status.TaskState = api.TasksFinishing
	case node.Cordoned || node.IsInMaintenance() && node.TaskMillicores > 0:
		status.TaskState = api.TasksCordoned
	case heartbeat.GetLacksSandbox():
		status.TaskState = api.TasksNoSandbox
	case node.TaskMillicores > 0:
		status.TaskState = api.TasksAccepted
	}
	for _, role := range node.Roles {
		status.Roles = append(status.Roles, clusterpb.FormatRole(role))
	}
	return status
}

func addNodeToSite(site *api.SiteStatus, node api.NodeStatus) {
	if node.State == api.StateRemoved {
		site.PendingRepairCount += node.PendingRepairCount
		return
	}
	site.NodeCount++
	site.GarbageCount += node.GarbageCount
	if !node.Live {
		return
	}
	site.LiveNodeCount++
	site.PendingRepairCount += node.PendingRepairCount
	if node.State == api.StateActive {
		site.CapacityBytes, site.FreeBytes = site.CapacityBytes+node.CapacityBytes, site.FreeBytes+node.FreeBytes
	}
}

// findFollower returns a replica that follows a leader which did not answer. A gateway reads through it, as in a cut between the data sites.
func (v View) findFollower(group consensus.GroupID) (follower *clusterpb.ReplicaReport) {
	for _, replica := range v.ListReplicas(group) {
		if replica.Leader != 0 && v.Reports[rpc.NodeID(replica.Leader)] == nil && !replica.Recovering && replica.Term >= follower.GetTerm() {
			follower = replica.ReplicaReport
		}
	}
	return follower
}

// DescribeGroup returns the status of group and its replicas.
func (v View) DescribeGroup(group consensus.GroupID) api.GroupStatus {
	leader := cmp.Or(v.FindLeader(group), v.findFollower(group))
	status := api.GroupStatus{Name: FormatGroup(group), SilentSite: leader.GetSilentSite()}
	if leader != nil {
		status.Leader = v.GetName(rpc.NodeID(leader.Leader))
	}
	status.StopReason, status.MetadataLost = v.DescribeStop(group)
	assigned, voters := v.GetReplicas(group), rpc.ConvertIDs[rpc.NodeID](leader.GetVoters())
	members := slices.Compact(slices.Sorted(slices.Values(slices.Concat(assigned, voters))))
	var highestTerm uint64
	for _, id := range members {
		replica := v.Reports[id].FindReplica(uint32(group))
		highestTerm, status.AppliedIndex = max(highestTerm, replica.GetTerm()), max(status.AppliedIndex, replica.GetAppliedIndex())
	}
	status.ForcedRecoveryCount, status.Term = consensus.SplitTerm(highestTerm)
	for _, id := range members {
		replica := v.Reports[id].FindReplica(uint32(group))
		described := api.ReplicaStatus{Node: v.GetName(id), State: api.ReplicaVoter, RebuildCount: replica.GetDiscardCount(), Detail: replica.GetDiscardReason()}
		switch {
		case v.Reports[id] == nil:
			described.State = api.ReplicaUnreachable
		case !v.isHealthy(id):
			described.State, described.Detail = api.ReplicaFailed, v.Reports[id].DiskProblem
		case !slices.Contains(assigned, id):
			described.State = api.ReplicaLeaving
		case replica == nil || leader != nil && !slices.Contains(voters, id):
			described.State = api.ReplicaJoining
		case leader != nil && replica.Blocker != "":
			// Without a leader the blocker is the group's StopReason.
			described.State, described.Detail = api.ReplicaRecovering, replica.Blocker
		case replica.Recovering:
			described.State = api.ReplicaRecovering
		case replica.HashMismatch && replica.DiscardCount == 0:
			described.State = api.ReplicaDivergent
		}
		if replica != nil {
			described.Lag = status.AppliedIndex - replica.AppliedIndex
		}
		status.Replicas = append(status.Replicas, described)
	}
	slices.SortFunc(status.Replicas, func(a, b api.ReplicaStatus) int { return cmp.Compare(a.Node, b.Node) })
	return status
}

func formatSlowCause(slowness clusterpb.Slowness, heartbeat *clusterpb.NodeStatus) string {
	if slowness == clusterpb.Slowness_SLOWNESS_LATE_TICKS && heartbeat.GetLateTicksHaveEnded() {
		return api.SlowRecently
	}
	return strings.ToLower(strings.TrimPrefix(slowness.String(), "SLOWNESS_"))
}
