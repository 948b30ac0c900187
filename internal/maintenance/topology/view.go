package topology

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/mobula-store/mobula/internal/cluster"
	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
	"github.com/mobula-store/mobula/internal/consensus"
	"github.com/mobula-store/mobula/internal/rpc"
)

// View is a map together with the reports of the metadata nodes that answered.
type View struct {
	*cluster.Map
	Reports map[rpc.NodeID]*clusterpb.HostReport
}

// ReadView needs no quorum. It suspends the replicas of the listed groups.
func ReadView(ctx context.Context, member *cluster.Member, clusterMap *cluster.Map, suspended []consensus.GroupID) View {
	var nodes []rpc.NodeID
	for _, node := range clusterMap.ListNodes(clusterpb.Role_ROLE_METADATA) {
		nodes = append(nodes, rpc.NodeID(node.Id))
	}
	return View{clusterMap, member.InspectHosts(ctx, nodes, suspended)}
}

func (v View) isHealthy(id rpc.NodeID) bool {
	return v.Reports[id] != nil && v.Reports[id].DiskProblem == ""
}

// GetName also names a node that the map lacks.
func (v View) GetName(id rpc.NodeID) string {
	if node := v.GetNode(id); node != nil {
		return node.Name
	}
	return fmt.Sprintf("node %d", id)
}

// FindLeader returns the report of the replica that leads in the highest term, or nil.
func (v View) FindLeader(group consensus.GroupID) (leader *clusterpb.ReplicaReport) {
	for id, report := range v.Reports {
		if replica := report.FindReplica(uint32(group)); rpc.NodeID(replica.GetLeader()) == id && replica.Term >= leader.GetTerm() {
			leader = replica
		}
	}
	return leader
}

// ListLeaderlessGroups returns the groups whose leader did not answer.
func (v View) ListLeaderlessGroups() []consensus.GroupID {
	return slices.DeleteFunc(v.ListGroups(), func(group consensus.GroupID) bool { return v.FindLeader(group) != nil })
}

// hasConverged reports whether the voters of every group are its assigned replicas, and all of those are healthy.
func (v View) hasConverged() bool {
	for _, group := range v.ListGroups() {
		replicas := v.GetReplicas(group)
		if !isSameSet(rpc.ConvertIDs[rpc.NodeID](v.FindLeader(group).GetVoters()), replicas) ||
			slices.ContainsFunc(replicas, func(id rpc.NodeID) bool { return !v.isHealthy(id) }) {
			return false
		}
	}
	return true
}

// countMaxCopiesPerSite returns the storage nodes that each data site needs for the writes of every bucket.
func (v View) countMaxCopiesPerSite() int {
	return max(v.CountCopiesPerSite(0), v.countMaxBucketCopies())
}

// countMaxBucketCopies is countMaxCopiesPerSite once the cluster has two data sites.
func (v View) countMaxBucketCopies() int {
	count := 1
	for _, bucket := range v.ListBuckets() {
		count = max(count, int(bucket.CopiesPerSite))
	}
	return count
}

// hasReplicasInSite reports whether every group is assigned a replica in site.
func (v View) hasReplicasInSite(site string) bool {
	return !slices.ContainsFunc(v.ListGroups(), func(group consensus.GroupID) bool {
		return !slices.ContainsFunc(v.GetReplicas(group), func(id rpc.NodeID) bool { return v.GetNode(id).GetSite() == site })
	})
}

// buildLayout marks the draining nodes, and those for which isLost holds, as leaving.
func (v View) buildLayout(isLost func(rpc.NodeID) bool) *layout {
	l := &layout{replicaSites: addSite(v.GetDataSites(), v.GetJoiningSite()), witnessSite: v.GetWitnessSite()}
	for _, node := range v.ListNodes(clusterpb.Role_ROLE_METADATA) {
		id := rpc.NodeID(node.Id)
		l.nodes = append(l.nodes, metadataNode{
			id: id, site: node.Site, rack: node.Rack, healthy: v.isHealthy(id), isInMaintenance: node.IsInMaintenance(),
			leaving: !isActive(node) || isLost(id) && !node.IsInMaintenance(),
		})
	}
	for _, group := range v.ListGroups() {
		l.replicas = append(l.replicas, v.GetReplicas(group))
	}
	return l
}

// buildChange returns the change that assigns planned, and keeps the sites.
func (v View) buildChange(planned [][]rpc.NodeID) *clusterpb.TopologyChange {
	change := &clusterpb.TopologyChange{
		BaseTopologyVersion: v.GetTopologyVersion(), DataSites: v.GetDataSites(), JoiningSite: v.GetJoiningSite(),
		IsRemovalTemporary: v.IsRemovalTemporary(),
	}
	for group, replicas := range planned {
		if !isSameSet(replicas, v.GetReplicas(consensus.GroupID(group))) {
			change.Groups = append(change.Groups, &clusterpb.Group{Id: uint32(group), Replicas: rpc.ConvertIDs[uint32](replicas)})
		}
	}
	return change
}

func isActive(node *clusterpb.Node) bool { return node.State == clusterpb.NodeState_NODE_STATE_ACTIVE }

func isRemoved(node *clusterpb.Node) bool {
	return node.State == clusterpb.NodeState_NODE_STATE_REMOVED
}

// listStorageTargets returns the live and active storage nodes of site.
func listStorageTargets(member *cluster.Member, clusterMap *cluster.Map, site string) (targets []rpc.NodeID) {
	for _, node := range clusterMap.ListNodes(clusterpb.Role_ROLE_STORAGE) {
		if id := rpc.NodeID(node.Id); node.Site == site && isActive(node) && member.IsStoreLive(id) {
			targets = append(targets, id)
		}
	}
	return targets
}

// countWritableTargets counts the nodes of listStorageTargets that have free space.
func countWritableTargets(member *cluster.Member, clusterMap *cluster.Map, site string) int {
	return len(slices.DeleteFunc(listStorageTargets(member, clusterMap, site), func(id rpc.NodeID) bool { return member.GetNodeStatus(id).GetFreeBytes() == 0 }))
}

// addSite returns sites with site, unless that is "".
func addSite(sites []string, site string) []string {
	if site == "" || slices.Contains(sites, site) {
		return sites
	}
	return append(slices.Clone(sites), site)
}

// FormatGroup returns the name of group in plans and in the status.
func FormatGroup(group consensus.GroupID) string {
	if group == cluster.ControlGroup {
		return "control"
	}
	return fmt.Sprintf("shard-%d", group-cluster.GetShardGroup(0))
}

// ListReplicas returns the replicas of group that answered.
func (v View) ListReplicas(group consensus.GroupID) (replicas []Replica) {
	for id, report := range v.Reports {
		if replica := report.FindReplica(uint32(group)); replica != nil {
			replicas = append(replicas, Replica{Node: id, ReplicaReport: replica})
		}
	}
	slices.SortFunc(replicas, func(a, b Replica) int { return cmp.Compare(a.Node, b.Node) })
	return replicas
}

// DescribeStop says why a group does not serve, unless it only lacks a majority. isLost is set if it has lost committed entries.
func (v View) DescribeStop(group consensus.GroupID) (description string, isLost bool) {
	replicas, leader := v.ListReplicas(group), v.FindLeader(group)
	if leader != nil {
		replicas = []Replica{{ReplicaReport: leader}}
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
	if !isLost && len(v.ListSilentHosts(group)) == 0 && len(replicas) >= len(v.GetReplicas(group)) &&
		slices.ContainsFunc(replicas, func(s Replica) bool { return s.MarkTerm > 0 }) &&
		!slices.ContainsFunc(replicas, func(s Replica) bool { return s.LastIndex > EmptyLogIndex || s.Failure != "" }) {
		return "metadata was lost or rolled back: every replica is empty, and a node has a mark; run 'mobula admin restore'", true
	}
	if !isLost && v.hasLostElectableLog(group) {
		return "no voter that answers has the group's current log; start the other replicas, or run 'mobula admin restore'", true
	}
	return description, isLost
}

// hasLostElectableLog reports whether group cannot elect a leader among the replicas that answer although no mark
// shows a loss. That follows the loss of the only voter of a new epoch.
func (v View) hasLostElectableLog(group consensus.GroupID) bool {
	replicas := v.ListReplicas(group)
	// Such a replica is about to report its log, or may have it on a disk that recovers.
	isStarting := func(id rpc.NodeID) bool {
		replica := v.Reports[id].FindReplica(uint32(group))
		return v.Reports[id] != nil && (replica == nil || replica.Failure != "")
	}
	followsLeader := func(replica Replica) bool { return replica.Leader != 0 }
	if len(replicas) == 0 || slices.ContainsFunc(v.GetReplicas(group), isStarting) || slices.ContainsFunc(replicas, followsLeader) {
		return false
	}
	best := slices.MaxFunc(replicas, CompareLogs)
	logGeneration, _ := consensus.SplitTerm(best.LastTerm)
	if slices.ContainsFunc(replicas, func(replica Replica) bool {
		generation, _ := consensus.SplitTerm(replica.Term)
		return generation > logGeneration
	}) {
		return true
	}
	// Only a learner may have the log. A voter whose probe has found it votes for no other replica, and the learner does not campaign.
	// If most voters have a log of its epoch, they have the committed entries, and their next probes ignore the learner.
	blockedCount, logCount := 0, 0
	for _, id := range rpc.ConvertIDs[rpc.NodeID](best.Voters) {
		voter := v.Reports[id].FindReplica(uint32(group))
		if voter.GetLastIndex() > EmptyLogIndex && consensus.GetEpoch(voter.LastTerm) == consensus.GetEpoch(best.LastTerm) {
			logCount++
		}
		switch {
		case voter == nil && len(best.Voters) == 1:
			blockedCount++
		case voter == nil || CompareLogs(Replica{ReplicaReport: voter}, best) == 0:
			return false
		case voter.Recovering:
			blockedCount++
		}
	}
	return !best.NeedsSnapshot && blockedCount > 0 && 2*blockedCount >= len(best.Voters) && 2*logCount <= len(best.Voters)
}

// CompareLogs is Raft's order of two logs.
func CompareLogs(a, b Replica) int {
	return cmp.Or(cmp.Compare(a.LastTerm, b.LastTerm), cmp.Compare(a.LastIndex, b.LastIndex))
}

// ListSilentHosts names the metadata nodes that did not answer, and that may have a replica of group.
func (v View) ListSilentHosts(group consensus.GroupID) (names []string) {
	for _, id := range v.GetReplicas(group) {
		if v.Reports[id] == nil {
			names = append(names, v.GetName(id))
		}
	}
	return names
}
