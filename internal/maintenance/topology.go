package maintenance

import (
	"slices"
	"time"

	"github.com/mobula-store/mobula/internal/cluster"
	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
	"github.com/mobula-store/mobula/internal/rpc"
)

const (
	// A site has an outage while more than half of its storage nodes are down, or more than both minOutageCount and 1/outageDivisor of them.
	outageDivisor  = 20
	minOutageCount = 2
	// outageDelayFactor multiplies the delay of the nodes in an outage, which are likely to return together.
	outageDelayFactor = 3
)

// nodeState is what planning knows of a storage node.
type nodeState struct {
	site, rack string
	live       bool
	// A node that isInMaintenance is never lost, and is no part of an outage.
	isInMaintenance bool
	// leaving is set if the node's copies must be made again elsewhere.
	leaving bool
	// retainsCopies is cluster.Map.RetainsCopies.
	retainsCopies bool
	downDuration  time.Duration
}

// topology is an input of planning. A node that it does not list is in no site.
type topology struct {
	dataSites []string
	nodes     map[rpc.NodeID]nodeState
	// maxExtraCopyBytes is the size of the largest extra copy that any node can take.
	maxExtraCopyBytes int64
	// targetRacks holds each site's racks that have a node which takes copies, sorted.
	targetRacks map[string][]string
}

// readTopology marks the nodes as leaving that the map excludes. It marks none as lost.
func readTopology(member *cluster.Member, clusterMap *cluster.Map) topology {
	t := topology{dataSites: clusterMap.GetDataSites(), nodes: map[rpc.NodeID]nodeState{}}
	t.targetRacks = map[string][]string{}
	for _, node := range clusterMap.ListNodes(clusterpb.Role_ROLE_UNSPECIFIED) {
		if id := rpc.NodeID(node.Id); node.HasRole(clusterpb.Role_ROLE_STORAGE) {
			t.nodes[id] = nodeState{
				site: node.Site, live: member.IsStoreLive(id), downDuration: member.GetStoreDownDuration(id),
				leaving: node.State != clusterpb.NodeState_NODE_STATE_ACTIVE, retainsCopies: clusterMap.RetainsCopies(id),
				rack: node.Rack, isInMaintenance: node.IsInMaintenance(),
			}
			if clusterMap.AcceptsCopies(id) && t.nodes[id].live && !node.IsInMaintenance() {
				if position, isListed := slices.BinarySearch(t.targetRacks[node.Site], node.Rack); !isListed {
					t.targetRacks[node.Site] = slices.Insert(t.targetRacks[node.Site], position, node.Rack)
				}
				t.maxExtraCopyBytes = max(t.maxExtraCopyBytes, cluster.ComputeExtraCopySpace(member.GetNodeStatus(id)))
			}
		}
	}
	return t
}

// lossDetector decides which nodes are lost for good.
type lossDetector struct {
	delay time.Duration
	// These hold the last time at which each site was seen in an outage, and without any live storage node.
	outageTimes, totalOutageTimes map[string]time.Time
}

// markLostNodes marks a node as leaving once it has been down for the delay, and its site has had no outage for as long, so
// the slowest nodes to return from one cause no repair. A lasting outage only lengthens the delay, unless no node could take a copy.
func (d *lossDetector) markLostNodes(t topology, now time.Time) {
	nodeCounts, downCounts := map[string]int{}, map[string]int{}
	for _, node := range t.nodes {
		if !node.leaving && !node.retainsCopies {
			nodeCounts[node.site]++
			if !node.live && !node.isInMaintenance {
				downCounts[node.site]++
			}
		}
	}
	if d.outageTimes == nil {
		d.outageTimes, d.totalOutageTimes = map[string]time.Time{}, map[string]time.Time{}
	}
	for site, downCount := range downCounts {
		if downCount > max(minOutageCount, nodeCounts[site]/outageDivisor) || 2*downCount > nodeCounts[site] {
			d.outageTimes[site] = now
		}
		if downCount == nodeCounts[site] {
			d.totalOutageTimes[site] = now
		}
	}
	for id, node := range t.nodes {
		if node.live || node.retainsCopies || node.isInMaintenance {
			continue
		}
		if min(node.downDuration, now.Sub(d.outageTimes[node.site])) >= d.delay ||
			min(node.downDuration, now.Sub(d.totalOutageTimes[node.site]))/outageDelayFactor >= d.delay {
			node.leaving = true
			t.nodes[id] = node
		}
	}
}
