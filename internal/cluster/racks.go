package cluster

// A site's copies of a blob lie in different racks, and the nodes of a rack have their partners in few racks of the
// other site. See journal/racks.md.

import (
	"cmp"
	"maps"
	"math"
	"net"
	"slices"

	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
	"github.com/mobula-store/mobula/internal/rpc"
)

// minPartnerRackCount leaves every node partners while one rack is down.
const minPartnerRackCount = 2

// Separation ranks how independently two nodes fail.
type Separation int

// Separations.
const (
	SameMachine Separation = iota
	SameRack
	Separate
)

// GetSeparation takes the host in a node's address as its machine. Two racks outweigh that.
func GetSeparation(first, second *clusterpb.Node) Separation {
	if first.GetSite() != second.GetSite() {
		return Separate
	}
	firstHost, _, _ := net.SplitHostPort(first.GetAddress()) // An invalid address has no host.
	secondHost, _, _ := net.SplitHostPort(second.GetAddress())
	switch {
	case first.GetRack() != "" && second.GetRack() != "" && !first.SharesRack(second):
		return Separate
	case firstHost != "" && firstHost == secondHost:
		return SameMachine
	case first.SharesRack(second):
		return SameRack
	default:
		return Separate
	}
}

// FindLeastSeparation returns the separation of node from the nearest of holders.
func (m *Map) FindLeastSeparation(node *clusterpb.Node, holders []rpc.NodeID) Separation {
	least := Separate
	for _, id := range holders {
		least = min(least, GetSeparation(node, m.nodes[id]))
	}
	return least
}

func (m *Map) checkRack(node *clusterpb.Node) error {
	for _, other := range m.ListNodes(clusterpb.Role_ROLE_UNSPECIFIED) {
		if node.SharesRack(other) && other.Site != node.Site && other.State != clusterpb.NodeState_NODE_STATE_REMOVED {
			return rpc.Errorf(rpc.Conflict, "rack %q of node %q is in site %q; a rack's name is unique in the cluster",
				node.Rack, node.Name, other.Site)
		}
	}
	return nil
}

// rackArc is a rack's part of a circle of length 1, in proportion to its share of the site's nodes.
type rackArc struct {
	nodes          []int32
	center, radius float64
}

// arrangeRacks orders them by name. The nodes without a rack form one.
func (c *copysets) arrangeRacks(site copysetSite) (arcs []rackArc) {
	racks := map[string][]int32{}
	for _, index := range site.nodes {
		racks[c.nodes[index].Rack] = append(racks[c.nodes[index].Rack], index)
	}
	var start float64
	for _, name := range slices.Sorted(maps.Keys(racks)) {
		length := float64(len(racks[name])) / float64(len(site.nodes))
		arcs, start = append(arcs, rackArc{racks[name], start + length/2, length / 2}), start+length
	}
	return arcs
}

// listPartnerCandidates returns the nodes of the racks that overlap own, and of the next nearest ones while they are
// too few. Overlaps give every rack as many second copies as its nodes' share, whatever the sizes of the racks.
func listPartnerCandidates(own rackArc, others []rackArc) (candidates []int32) {
	getGap := func(other rackArc) float64 {
		return math.Abs(math.Remainder(other.center-own.center, 1)) - other.radius - own.radius
	}
	sorted := slices.SortedStableFunc(slices.Values(others), func(a, b rackArc) int { return cmp.Compare(getGap(a), getGap(b)) })
	for count, other := range sorted {
		if getGap(other) >= 0 && count >= minPartnerRackCount && len(candidates) >= partnerCount {
			break
		}
		candidates = append(candidates, other.nodes...)
	}
	return candidates
}
