package cluster

import (
	"cmp"
	"slices"

	"github.com/mobula-store/mobula/internal/consensus"
	"github.com/mobula-store/mobula/internal/rpc"
)

// assignLeaders gives each group in turn to its data-site replica that leads the fewest, and then to the site that does.
// The control group has little work, and comes last.
func (m *Map) assignLeaders() map[consensus.GroupID]rpc.NodeID {
	leaders, nodeCounts, siteCounts := map[consensus.GroupID]rpc.NodeID{}, map[rpc.NodeID]int{}, map[string]int{}
	getSite := func(id rpc.NodeID) string { return m.nodes[id].GetSite() }
	for _, group := range append(m.ListGroups()[1:], ControlGroup) {
		candidates := slices.DeleteFunc(slices.Clone(m.GetReplicas(group)), func(id rpc.NodeID) bool { return !slices.Contains(m.GetDataSites(), getSite(id)) })
		if len(candidates) == 0 {
			continue
		}
		leader := slices.MinFunc(candidates, func(a, b rpc.NodeID) int {
			return cmp.Or(cmp.Compare(nodeCounts[a], nodeCounts[b]), cmp.Compare(siteCounts[getSite(a)], siteCounts[getSite(b)]))
		})
		leaders[group] = leader
		nodeCounts[leader]++
		siteCounts[getSite(leader)]++
	}
	return leaders
}

// GetPreferredLeader returns the replica that should lead group, or 0.
func (m *Map) GetPreferredLeader(group consensus.GroupID) rpc.NodeID { return m.leaders[group] }
