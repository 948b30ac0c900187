package maintenance

import (
	"time"

	"github.com/mobula-store/mobula/internal/cluster"
	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
	"github.com/mobula-store/mobula/internal/rpc"
)

// outageDivisor defines a site outage: more than one storage node, and more than 1/outageDivisor of them, are down.
const outageDivisor = 20

// nodeState is what planning knows of a storage node.
type nodeState struct {
	site string
	live bool
	// leaving is set if the node's copies must be made again elsewhere.
	leaving      bool
	downDuration time.Duration
}

// topology is an input of planning. A node that it does not list is in no site.
type topology struct {
	dataSites []string
	nodes     map[rpc.NodeID]nodeState
}

// readTopology marks the nodes as leaving that the map excludes. It marks none as lost.
func readTopology(member *cluster.Member, clusterMap *cluster.Map) topology {
	t := topology{dataSites: clusterMap.GetDataSites(), nodes: map[rpc.NodeID]nodeState{}}
	for _, node := range clusterMap.ListNodes(clusterpb.Role_ROLE_UNSPECIFIED) {
		if id := rpc.NodeID(node.Id); node.HasRole(clusterpb.Role_ROLE_STORAGE) {
			t.nodes[id] = nodeState{
				site: node.Site, live: member.IsLive(id), downDuration: member.GetDownDuration(id),
				leaving: node.State != clusterpb.NodeState_NODE_STATE_ACTIVE || !t.isDataSite(node.Site),
			}
		}
	}
	return t
}

// lossDetector decides which nodes are lost for good.
type lossDetector struct {
	delay time.Duration
	// outageTimes holds the last time at which each site was seen in an outage.
	outageTimes map[string]time.Time
}

// markLostNodes marks a node as leaving once it has been down for the delay, and its site has had no
// outage for as long. So neither an outage nor the slowest nodes to return from one cause any repair.
func (d *lossDetector) markLostNodes(t topology, now time.Time) {
	nodeCounts, downCounts := map[string]int{}, map[string]int{}
	for _, node := range t.nodes {
		if !node.leaving {
			nodeCounts[node.site]++
			if !node.live {
				downCounts[node.site]++
			}
		}
	}
	for site, downCount := range downCounts {
		if downCount > max(1, nodeCounts[site]/outageDivisor) || downCount == nodeCounts[site] {
			if d.outageTimes == nil {
				d.outageTimes = map[string]time.Time{}
			}
			d.outageTimes[site] = now
		}
	}
	for id, node := range t.nodes {
		if !node.live && node.downDuration >= d.delay && now.Sub(d.outageTimes[node.site]) >= d.delay {
			node.leaving = true
			t.nodes[id] = node
		}
	}
}
