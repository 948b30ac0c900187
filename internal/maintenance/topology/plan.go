package topology

import (
	"cmp"
	"slices"

	"github.com/mobula-store/mobula/internal/cluster"
	"github.com/mobula-store/mobula/internal/rpc"
)

// metadataNode is what planning knows of a metadata node that is not removed.
type metadataNode struct {
	id   rpc.NodeID
	site string
	// healthy is set if the node answers and its disk takes writes; stable, if it has done so for some time.
	healthy, stable bool
	// leaving is set if the node is draining or lost, so that its replicas belong elsewhere.
	leaving bool
}

func (n metadataNode) acceptsReplicas() bool { return n.healthy && !n.leaving }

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
		for _, node := range candidates {
			if missingCounts[node.site] > 0 && getRank(node) != rankIneligible {
				missingCounts[node.site]--
				loads[node.id]++
				planned[group] = append(planned[group], node.id)
			}
		}
	}
	return planned
}

// planRebalance returns every group's replicas after at most one move in each site, in different
// groups, from the node with the most replicas to the stable node with the fewest.
func planRebalance(l *layout) [][]rpc.NodeID {
	loads, planned := l.countReplicas(), slices.Clone(l.replicas)
	nodes := slices.SortedFunc(slices.Values(l.nodes), func(a, b metadataNode) int {
		return cmp.Or(cmp.Compare(loads[a.id], loads[b.id]), cmp.Compare(a.id, b.id))
	})
	for _, site := range append(slices.Clone(l.replicaSites), l.witnessSite) {
		eligible := slices.DeleteFunc(slices.Clone(nodes), func(node metadataNode) bool {
			return node.site != site || !node.stable || !node.acceptsReplicas()
		})
		if len(eligible) == 0 {
			continue
		}
		target, source := eligible[0].id, eligible[len(eligible)-1].id
		if loads[source]-loads[target] < 2 {
			continue
		}
		// The control group comes last, as every node follows it.
		for group, current := range slices.Backward(l.replicas) {
			if index := slices.Index(current, source); index >= 0 && !slices.Contains(current, target) && slices.Equal(planned[group], current) {
				planned[group] = slices.Clone(current)
				planned[group][index] = target
				break
			}
		}
	}
	return planned
}

func isSameSet[ID cmp.Ordered](a, b []ID) bool {
	return slices.Equal(slices.Sorted(slices.Values(a)), slices.Sorted(slices.Values(b)))
}
