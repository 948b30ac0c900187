package topology

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
	"github.com/mobula-store/mobula/internal/rpc"
)

// newLayout returns healthy nodes with IDs from 11 in east, 21 in west and 31 in the witness. The first five hold every group.
func newLayout(nodesPerSite, groupCount int) *layout {
	l := &layout{replicaSites: []string{"east", "west"}, witnessSite: "witness"}
	for index := range rpc.NodeID(nodesPerSite) {
		l.nodes = append(l.nodes, metadataNode{id: 11 + index, site: "east", healthy: true, stable: true}, metadataNode{id: 21 + index, site: "west", healthy: true, stable: true})
	}
	l.nodes = append(l.nodes, metadataNode{id: 31, site: "witness", healthy: true, stable: true})
	for range groupCount {
		l.replicas = append(l.replicas, []rpc.NodeID{11, 12, 21, 22, 31})
	}
	return l
}

func (l *layout) getNode(id rpc.NodeID) *metadataNode {
	return &l.nodes[slices.IndexFunc(l.nodes, func(node metadataNode) bool { return node.id == id })]
}

func TestPlanReplicas(t *testing.T) {
	for name, test := range map[string]struct {
		down, leaving, expected []rpc.NodeID
		loneSite                bool
	}{
		"down within the delay":     {down: []rpc.NodeID{11}, expected: []rpc.NodeID{11, 12, 21, 22, 31}},
		"lost":                      {down: []rpc.NodeID{11}, leaving: []rpc.NodeID{11}, expected: []rpc.NodeID{12, 13, 21, 22, 31}},
		"lost without a spare":      {down: []rpc.NodeID{11, 13, 31}, leaving: []rpc.NodeID{11, 31}, expected: []rpc.NodeID{11, 12, 21, 22, 31}},
		"lost before draining":      {down: []rpc.NodeID{11}, leaving: []rpc.NodeID{11, 12}, expected: []rpc.NodeID{12, 13, 21, 22, 31}},
		"lone site":                 {loneSite: true, expected: []rpc.NodeID{11, 12, 31}},
		"lone site without witness": {loneSite: true, down: []rpc.NodeID{31}, leaving: []rpc.NodeID{31}, expected: []rpc.NodeID{11, 12, 13}},
	} {
		l := newLayout(3, 1)
		for _, id := range test.down {
			l.getNode(id).healthy = false
		}
		for _, id := range test.leaving {
			l.getNode(id).leaving = true
		}
		if test.loneSite {
			l.replicaSites = []string{"east"}
		}
		require.ElementsMatch(t, test.expected, planReplicas(l)[0], name)
	}
}

func TestPlanningKeepsEachSitesShareAndConverges(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		l := newLayout(rapid.IntRange(2, 8).Draw(t, "nodes"), rapid.IntRange(1, 17).Draw(t, "groups"))
		applyPlan := func(planned [][]rpc.NodeID) (changed bool) {
			for group, replicas := range planned {
				siteCounts := map[string]int{}
				for _, id := range slices.Compact(slices.Sorted(slices.Values(replicas))) {
					siteCounts[l.getNode(id).site]++
					require.True(t, slices.Contains(l.replicas[group], id) || l.getNode(id).acceptsReplicas())
				}
				require.Equal(t, map[string]int{"east": 2, "west": 2, "witness": 1}, siteCounts)
				changed = changed || !isSameSet(replicas, l.replicas[group])
			}
			l.replicas = planned
			return changed
		}
		converge := func() {
			for step := 0; applyPlan(planReplicas(l)) || applyPlan(planRebalance(l)); step++ {
				require.Less(t, step, 100)
			}
		}
		for range rapid.IntRange(0, 10).Draw(t, "events") {
			node := &l.nodes[rapid.IntRange(0, len(l.nodes)-1).Draw(t, "node")]
			node.healthy, node.leaving = rapid.Bool().Draw(t, "healthy"), rapid.Bool().Draw(t, "leaving")
			converge()
		}
		for index := range l.nodes {
			l.nodes[index].healthy, l.nodes[index].leaving = true, false
		}
		converge()
		loads := l.countReplicas()
		for _, node := range l.nodes {
			for _, other := range l.nodes {
				require.False(t, node.site == other.site && loads[node.id] > loads[other.id]+1, "loads %v", loads)
			}
		}
	})
}

func TestPlanPromotionChoosesTheMostCurrentLog(t *testing.T) {
	newSurvivor := func(node rpc.NodeID, lastTerm, lastIndex uint64) Replica {
		return Replica{node, node < 20, &clusterpb.ReplicaReport{Term: lastTerm + uint64(node), LastTerm: lastTerm, LastIndex: lastIndex}}
	}
	chosen, err := planPromotion([]Replica{newSurvivor(11, 4, 900), newSurvivor(12, 5, 100), newSurvivor(31, 5, 100)})
	require.NoError(t, err)
	require.Equal(t, rpc.NodeID(12), chosen.Node)
	require.Equal(t, uint64(36), chosen.highestTerm)

	witness := newSurvivor(31, 5, 101)
	chosen, err = planPromotion([]Replica{newSurvivor(12, 5, 100), witness})
	require.NoError(t, err)
	require.Equal(t, rpc.NodeID(31), chosen.Node)

	witness.NeedsSnapshot = true
	_, err = planPromotion([]Replica{newSurvivor(12, 5, 100), witness})
	require.ErrorContains(t, err, "no database")
	_, err = planPromotion([]Replica{newSurvivor(11, 1, EmptyLogIndex)})
	require.ErrorContains(t, err, "no replica with data")
}

func TestVotersOfAGroupEndInSeparateRacksAndStayDuringMaintenance(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		l := newLayout(rapid.IntRange(2, 8).Draw(t, "nodes"), rapid.IntRange(1, 17).Draw(t, "groups"))
		racks := map[string]map[string]bool{"east": {}, "west": {}, "witness": {}}
		for index := range l.nodes {
			node := &l.nodes[index]
			node.rack = node.site + rapid.SampledFrom([]string{"a", "b", "c"}).Draw(t, "rack")
			racks[node.site][node.rack] = true
		}
		for step := 0; ; step++ {
			require.Less(t, step, 200)
			previous := l.replicas
			if l.replicas = planRebalance(l); slices.EqualFunc(previous, l.replicas, isSameSet) {
				break
			}
		}
		for _, replicas := range l.replicas {
			for _, id := range replicas {
				node := *l.getNode(id)
				require.Equal(t, node.site != "witness" && len(racks[node.site]) == 1, l.sharesRack(node, replicas))
			}
		}
		for index := range l.nodes {
			l.nodes[index].isInMaintenance = l.nodes[index].rack == "easta"
			l.nodes[index].healthy = !l.nodes[index].isInMaintenance
		}
		require.True(t, slices.EqualFunc(l.replicas, planReplicas(l), isSameSet))
	})
}

func TestLostVoterIsReplacedInAnotherRack(t *testing.T) {
	l := newLayout(4, 1)
	for id, rack := range map[rpc.NodeID]string{11: "a", 12: "b", 13: "b", 14: "a"} {
		l.getNode(id).rack = rack
	}
	l.getNode(11).healthy, l.getNode(11).leaving = false, true
	require.ElementsMatch(t, []rpc.NodeID{12, 14, 21, 22, 31}, planReplicas(l)[0])
}
