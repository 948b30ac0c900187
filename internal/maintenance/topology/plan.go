package topology

import (
	"cmp"
	"slices"

	"github.com/mobula-store/mobula/internal/cluster"
	"github.com/mobula-store/mobula/internal/rpc"
)

// metadataNode is what planning knows of a metadata node that is not removed.
type metadataNode struct {
	id         rpc.NodeID
	site, rack string
	// A node that isInMaintenance keeps its replicas, and gets no further one.
	isInMaintenance bool
	// healthy is set if the node answers and its disk takes writes; stable, if it has done so for some time.
	healthy, stable bool
	// leaving is set if the node is draining or lost, so that its replicas belong elsewhere.
	leaving bool
}

func (n metadataNode) acceptsReplicas() bool { return n.healthy && !n.leaving && !n.isInMaintenance }

// sharesRack reports whether n is in the rack of another of replicas.
func (l *layout) sharesRack(n metadataNode, replicas []rpc.NodeID) bool {
	return n.rack != "" && slices.ContainsFunc(l.nodes, func(other metadataNode) bool {
		return other.id != n.id && other.rack == n.rack && slices.Contains(replicas, other.id)
	})
}

// layout is the input of planning.
type layout struct {
	// replicaSites are the data sites and the joining site.
	replicaSites []string
	witnessSite  string
	nodes        []metadataNode
	// replicas is indexed by group.
	replicas [][]rpc.NodeID
}

func (l *layout) countReplicas() map[rpc.NodeID]int {
	counts := map[rpc.NodeID]int{}
	for _, id := range slices.Concat(l.replicas...) {
		counts[id]++
	}
	return counts
}

// getVoterCounts returns each site's share of a group: 2+2+1, or 2+1 with one data site. Without a usable
// witness, a lone site takes the third voter itself, because two voters tolerate no failure.
func (l *layout) getVoterCounts(replicas []rpc.NodeID) map[string]int {
	counts := map[string]int{l.witnessSite: 1}
	for _, site := range l.replicaSites {
		counts[site] = cluster.VotersPerDataSite
	}
	hasWitness := slices.ContainsFunc(l.nodes, func(node metadataNode) bool {
		return node.site == l.witnessSite && !node.leaving && (node.healthy || slices.Contains(replicas, node.id))
	})
	if len(l.replicaSites) == 1 && !hasWitness {
		counts[l.replicaSites[0]], counts[l.witnessSite] = cluster.VotersPerDataSite+1, 0
	}
	return counts
}

// planReplicas returns every group's replicas after those of leaving nodes and removed sites have been replaced
// and each site's share has been filled. A leaving node keeps a replica that no other node of its site can take.
func planReplicas(l *layout) [][]rpc.NodeID {
	loads, planned := l.countReplicas(), make([][]rpc.NodeID, len(l.replicas))
	for group, current := range l.replicas {
		const (
			rankHealthyHolder = iota
			rankHolder
			rankNew
			rankHealthyLeavingHolder
			rankLeavingHolder
			rankIneligible
		)
		getRank := func(node metadataNode) int {
			switch isHolder := slices.Contains(current, node.id); {
			case isHolder && node.acceptsReplicas():
				return rankHealthyHolder
			case isHolder && !node.leaving:
				return rankHolder
			case node.acceptsReplicas():
				return rankNew
			case isHolder && node.healthy:
				return rankHealthyLeavingHolder
			case isHolder:
				return rankLeavingHolder
			default:
				return rankIneligible
			}
		}
		candidates := slices.SortedFunc(slices.Values(l.nodes), func(a, b metadataNode) int {
			return cmp.Or(cmp.Compare(getRank(a), getRank(b)), cmp.Compare(loads[a.id], loads[b.id]), cmp.Compare(a.id, b.id))
		})
		missingCounts := l.getVoterCounts(current)
		for _, id := range current {
			loads[id]--
		}
		// Of the new nodes, those in a rack of their own come first. planRebalance separates the present ones.
		for _, isSelected := range []func(metadataNode) bool{
			func(node metadataNode) bool { return getRank(node) < rankNew },
			func(node metadataNode) bool { return getRank(node) == rankNew && !l.sharesRack(node, planned[group]) },
			func(node metadataNode) bool { return getRank(node) != rankIneligible },
		} {
			for _, node := range candidates {
				if missingCounts[node.site] > 0 && !slices.Contains(planned[group], node.id) && isSelected(node) {
					missingCounts[node.site]--
					loads[node.id]++
					planned[group] = append(planned[group], node.id)
				}
			}
		}
	}
	return planned
}

// planRebalance returns every group's replicas after at most one move in each site, in different groups: out of a
// rack with two voters of a group, or else from the node with the most replicas to the stable node with the fewest.
func planRebalance(l *layout) [][]rpc.NodeID {
	loads, planned := l.countReplicas(), slices.Clone(l.replicas)
	nodes := slices.SortedFunc(slices.Values(l.nodes), func(a, b metadataNode) int {
		return cmp.Or(cmp.Compare(loads[a.id], loads[b.id]), cmp.Compare(a.id, b.id))
	})
	// moveReplica changes the first group that isSelected and that target would give no two voters in one rack.
	moveReplica := func(source, target metadataNode, isSelected func(replicas []rpc.NodeID) bool) bool {
		// The control group comes last, as every node follows it.
		for group, current := range slices.Backward(l.replicas) {
			index := slices.Index(current, source.id)
			if index < 0 || slices.Contains(current, target.id) || !slices.Equal(planned[group], current) {
				continue
			}
			moved := slices.Clone(current)
			if moved[index] = target.id; isSelected(current) && (source.rack == target.rack || !l.sharesRack(target, moved)) {
				planned[group] = moved
				return true
			}
		}
		return false
	}
	separateVoters := func(eligible []metadataNode) bool {
		for _, source := range slices.Backward(eligible) {
			sharesRack := func(replicas []rpc.NodeID) bool { return l.sharesRack(source, replicas) }
			for _, target := range eligible {
				if source.rack != "" && source.rack != target.rack && moveReplica(source, target, sharesRack) {
					return true
				}
			}
		}
		return false
	}
	for _, site := range append(slices.Clone(l.replicaSites), l.witnessSite) {
		eligible := slices.DeleteFunc(slices.Clone(nodes), func(node metadataNode) bool {
			return node.site != site || !node.stable || !node.acceptsReplicas()
		})
		if len(eligible) == 0 || separateVoters(eligible) {
			continue
		}
		// Racks can keep the fullest node's replicas where they are.
		for _, source := range slices.Backward(eligible) {
			if loads[source.id]-loads[eligible[0].id] < 2 || moveReplica(source, eligible[0], func([]rpc.NodeID) bool { return true }) {
				break
			}
		}
	}
	return planned
}

func isSameSet[ID cmp.Ordered](a, b []ID) bool {
	return slices.Equal(slices.Sorted(slices.Values(a)), slices.Sorted(slices.Values(b)))
}
