package topology

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
	"github.com/mobula-store/mobula/internal/consensus"
	"github.com/mobula-store/mobula/internal/maintenance"
	"github.com/mobula-store/mobula/internal/rpc"
)

// maxListedNames bounds the names in one line of a status.
const maxListedNames = 4

// GetStatus also answers without a majority, which is when an operator needs it most.
func (a *Administrator) GetStatus(ctx context.Context) *api.ClusterStatus {
	v, refreshErr := a.refreshView(ctx)
	status := &api.ClusterStatus{MapVersion: v.GetVersion(), ShardCount: v.GetShardCount(), TwoSiteDurability: len(v.GetDataSites()) == 2 && v.GetJoiningSite() == ""}
	var backlog map[rpc.NodeID]maintenance.Backlog
	if refreshErr != nil {
		status.Warning = "the cluster map may be stale, and the garbage is not counted: " + refreshErr.Error()
	} else {
		backlogCtx, cancel := context.WithTimeout(ctx, quorumTimeout)
		defer cancel()
		var err error
		if backlog, err = maintenance.GetBacklog(backlogCtx, a.objects); err != nil {
			status.Warning = "the garbage is not counted: " + err.Error()
		}
	}
	replicaCounts := v.buildLayout(func(rpc.NodeID) bool { return false }).countReplicas()
	for _, site := range addSite(v.GetConfiguredDataSites(), v.GetWitnessSite()) {
		summary := api.SiteStatus{Name: site, Witness: site == v.GetWitnessSite(), State: v.getSiteState(site), Reachable: a.member.IsSiteReachable(site)}
		for _, node := range v.ListNodes(clusterpb.Role_ROLE_UNSPECIFIED) {
			if id := rpc.NodeID(node.Id); node.Site == site {
				described := a.describeNode(node)
				described.ReplicaCount, described.GarbageCount, described.Problem = replicaCounts[id], backlog[id].GarbageCount, v.reports[id].GetDiskProblem()
				if described.Live && node.HasRole(clusterpb.Role_ROLE_METADATA) && v.reports[id] == nil {
					described.Problem = "the metadata role does not answer"
				}
				if node.HasRole(clusterpb.Role_ROLE_METADATA) && a.member.GetTransport().IsDiverged(id) {
					status.DivergedNodes = append(status.DivergedNodes, node.Name)
				}
				status.Nodes = append(status.Nodes, described)
				addNodeToSite(&summary, described)
			}
		}
		status.Sites = append(status.Sites, summary)
	}
	status.ToolWarnings = a.describeTools(ctx, v)
	for _, group := range v.ListGroups() {
		status.Groups = append(status.Groups, v.describeGroup(group))
	}
	evaluateHealth(status)
	return status
}

func (v view) getSiteState(site string) string {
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
		Name: node.Name, Site: node.Site, Address: node.Address,
		State: strings.ToLower(strings.TrimPrefix(node.State.String(), "NODE_STATE_")),
		Live:  a.member.IsLive(id), DownSeconds: int64(a.member.GetDownDuration(id).Seconds()),
		CapacityBytes: heartbeat.GetCapacityBytes(), FreeBytes: heartbeat.GetFreeBytes(), CopyCount: heartbeat.GetCopyCount(),
		RunningTaskCount: heartbeat.GetRunningTaskCount(), QueuedTaskCount: heartbeat.GetQueuedTaskCount(),
		PendingRepairCount: heartbeat.GetPendingRepairCount(),
	}
	for _, role := range node.Roles {
		status.Roles = append(status.Roles, clusterpb.FormatRole(role))
	}
	return status
}

func addNodeToSite(site *api.SiteStatus, node api.NodeStatus) {
	if node.State == api.StateRemoved {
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

func (v view) describeGroup(group consensus.GroupID) api.GroupStatus {
	leader := v.findLeader(group)
	status := api.GroupStatus{Name: formatGroup(group), SilentSite: leader.GetSilentSite()}
	if leader != nil {
		status.Leader = v.getName(rpc.NodeID(leader.Leader))
	}
	status.StopReason, status.MetadataLost = v.describeStop(group)
	assigned, voters := v.GetReplicas(group), rpc.ConvertIDs[rpc.NodeID](leader.GetVoters())
	members := slices.Compact(slices.Sorted(slices.Values(slices.Concat(assigned, voters))))
	var highestTerm uint64
	for _, id := range members {
		replica := v.reports[id].FindReplica(uint32(group))
		highestTerm, status.AppliedIndex = max(highestTerm, replica.GetTerm()), max(status.AppliedIndex, replica.GetAppliedIndex())
	}
	status.ForcedRecoveryCount, status.Term = consensus.SplitTerm(highestTerm)
	for _, id := range members {
		replica := v.reports[id].FindReplica(uint32(group))
		described := api.ReplicaStatus{Node: v.getName(id), State: api.ReplicaVoter, RebuildCount: replica.GetDiscardCount(), Detail: replica.GetDiscardReason()}
		switch {
		case v.reports[id] == nil:
			described.State = api.ReplicaUnreachable
		case !v.isHealthy(id):
			described.State, described.Detail = api.ReplicaFailed, v.reports[id].DiskProblem
		case !slices.Contains(assigned, id):
			described.State = api.ReplicaLeaving
		case replica == nil || leader != nil && !slices.Contains(voters, id):
			described.State = api.ReplicaJoining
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

func formatNames(names []string) string {
	if len(names) > maxListedNames {
		return fmt.Sprintf("%s and %d more", strings.Join(names[:maxListedNames], ", "), len(names)-maxListedNames)
	}
	return strings.Join(names, ", ")
}

// findings groups names by what is wrong with them, in order of first appearance.
type findings struct {
	descriptions []string
	names        map[string][]string
}

func (f *findings) add(description, name string) {
	if f.names == nil {
		f.names = map[string][]string{}
	}
	if f.names[description] == nil {
		f.descriptions = append(f.descriptions, description)
	}
	if !slices.Contains(f.names[description], name) {
		f.names[description] = append(f.names[description], name)
	}
}

// evaluateHealth sets the verdict, and the problems from the most to the least severe.
func evaluateHealth(status *api.ClusterStatus) {
	var unavailable, readOnly, degraded findings
	for _, name := range status.DivergedNodes {
		degraded.add("the sites have diverged: each has removed the other and keeps its own writes; copy what is needed out of one half, and empty it; the other half has", name)
	}
	isSiteInUse := map[string]bool{}
	for _, site := range status.Sites {
		isSiteInUse[site.Name] = site.State != api.StateRemoved
		switch {
		case site.State == api.StateRemoved:
			degraded.add("writes are in one site only; removed site", site.Name)
		case site.State == api.SiteJoining:
			degraded.add("not every object is in both sites yet; joining site", site.Name)
		case !site.Reachable && site.Witness:
			degraded.add("unreachable site", site.Name)
		case !site.Reachable:
			readOnly.add("unreachable site", site.Name)
		case !site.Witness && site.CapacityBytes == 0:
			readOnly.add("no live storage node in site", site.Name)
		case !site.Witness && site.FreeBytes == 0:
			readOnly.add("no free space on a live storage node in site", site.Name)
		}
	}
	for _, node := range status.Nodes {
		switch {
		case node.State == api.StateRemoved || !isSiteInUse[node.Site]:
		case !node.Live:
			degraded.add("nodes down", node.Name)
		case node.Problem != "":
			degraded.add(node.Problem, node.Name)
		case node.PendingRepairCount > 0:
			degraded.add("copies await repair on", node.Name)
		}
	}
	for _, group := range status.Groups {
		if group.MetadataLost {
			unavailable.add("metadata was lost or rolled back; start any intact replica, or run 'mobula admin restore'; stopped", group.Name)
		} else if group.Leader == "" {
			unavailable.add("no leader", group.Name)
		} else if group.SilentSite != "" {
			readOnly.add("writes are not acknowledged by site", group.SilentSite)
		}
		for _, replica := range group.Replicas {
			if replica.State != api.ReplicaVoter {
				degraded.add(replica.State+" replicas", group.Name)
			}
		}
	}
	status.Health, status.Problems = api.HealthHealthy, []string{}
	for index, level := range []findings{unavailable, readOnly, degraded} {
		for _, description := range level.descriptions {
			if len(status.Problems) == 0 {
				status.Health = []string{api.HealthUnavailable, api.HealthReadOnly, api.HealthDegraded}[index]
			}
			appendFormatted(&status.Problems, "%s: %s", description, formatNames(level.names[description]))
		}
	}
}
