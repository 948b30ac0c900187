package topology

import (
	"context"
	"fmt"
	"slices"

	"github.com/mobula-store/mobula/internal/cluster"
	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
	"github.com/mobula-store/mobula/internal/consensus"
	"github.com/mobula-store/mobula/internal/rpc"
)

// view is a map together with the reports of the metadata nodes that answered.
type view struct {
	*cluster.Map
	reports map[rpc.NodeID]*clusterpb.HostReport
}

// readView needs no quorum. It suspends the replicas of the listed groups.
func readView(ctx context.Context, member *cluster.Member, clusterMap *cluster.Map, suspended []consensus.GroupID) view {
	var nodes []rpc.NodeID
	for _, node := range clusterMap.ListNodes(clusterpb.Role_ROLE_METADATA) {
		nodes = append(nodes, rpc.NodeID(node.Id))
	}
	return view{clusterMap, member.InspectHosts(ctx, nodes, suspended)}
}

func (v view) isHealthy(id rpc.NodeID) bool {
	return v.reports[id] != nil && v.reports[id].DiskProblem == ""
}

func (v view) getName(id rpc.NodeID) string {
	if node := v.GetNode(id); node != nil {
		return node.Name
	}
	return fmt.Sprintf("node %d", id)
}

// findLeader returns the report of the replica that leads in the highest term, or nil.
func (v view) findLeader(group consensus.GroupID) (leader *clusterpb.ReplicaReport) {
	for id, report := range v.reports {
		if replica := report.FindReplica(uint32(group)); rpc.NodeID(replica.GetLeader()) == id && replica.Term >= leader.GetTerm() {
			leader = replica
		}
	}
	return leader
}

func (v view) listLeaderlessGroups() []consensus.GroupID {
	return slices.DeleteFunc(v.ListGroups(), func(group consensus.GroupID) bool { return v.findLeader(group) != nil })
}

// hasConverged reports whether the voters of every group are its assigned replicas, and all of those are healthy.
func (v view) hasConverged() bool {
	for _, group := range v.ListGroups() {
		replicas := v.GetReplicas(group)
		if !isSameSet(rpc.ConvertIDs[rpc.NodeID](v.findLeader(group).GetVoters()), replicas) ||
			slices.ContainsFunc(replicas, func(id rpc.NodeID) bool { return !v.isHealthy(id) }) {
			return false
		}
	}
	return true
}

// countMaxCopiesPerSite returns the storage nodes that each data site needs for the writes of every bucket.
func (v view) countMaxCopiesPerSite() int {
	return max(v.CountCopiesPerSite(0), v.countMaxBucketCopies())
}

// countMaxBucketCopies is countMaxCopiesPerSite once the cluster has two data sites.
func (v view) countMaxBucketCopies() int {
	count := 1
	for _, bucket := range v.ListBuckets() {
		count = max(count, int(bucket.CopiesPerSite))
	}
	return count
}

// hasReplicasInSite reports whether every group is assigned a replica in site.
func (v view) hasReplicasInSite(site string) bool {
	return !slices.ContainsFunc(v.ListGroups(), func(group consensus.GroupID) bool {
		return !slices.ContainsFunc(v.GetReplicas(group), func(id rpc.NodeID) bool { return v.GetNode(id).GetSite() == site })
	})
}

// buildLayout marks the draining nodes, and those for which isLost holds, as leaving.
func (v view) buildLayout(isLost func(rpc.NodeID) bool) *layout {
	l := &layout{replicaSites: addSite(v.GetDataSites(), v.GetJoiningSite()), witnessSite: v.GetWitnessSite()}
	for _, node := range v.ListNodes(clusterpb.Role_ROLE_METADATA) {
		id := rpc.NodeID(node.Id)
		l.nodes = append(l.nodes, metadataNode{id: id, site: node.Site, healthy: v.isHealthy(id), leaving: !isActive(node) || isLost(id)})
	}
	for _, group := range v.ListGroups() {
		l.replicas = append(l.replicas, v.GetReplicas(group))
	}
	return l
}

// buildChange returns the change that assigns planned, and keeps the sites.
func (v view) buildChange(planned [][]rpc.NodeID) *clusterpb.TopologyChange {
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

func formatGroup(group consensus.GroupID) string {
	if group == cluster.ControlGroup {
		return "control"
	}
	return fmt.Sprintf("shard-%d", group-cluster.GetShardGroup(0))
}
