package cluster

import (
	"cmp"
	"slices"

	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
	"github.com/mobula-store/mobula/internal/rpc"
)

// partnerCount is the number of partners that each node selects. It also partners with the nodes that select it.
const partnerCount = 8

// copysets is the part of placement that depends on the set of storage nodes only.
type copysets struct {
	// nodes are the active storage nodes of the data sites, ordered by site and then ID.
	nodes []*clusterpb.Node
	index map[rpc.NodeID]int32
	sites []copysetSite
	// partners holds indexes into nodes: of the other site, or of the same site if there is only one.
	partners [][]int32
	// Small and large blobs each spread evenly, whatever their mix.
	smallRotation, largeRotation *rotation
}

type copysetSite struct {
	name string
	// nodes holds indexes into copysets.nodes.
	nodes []int32
}

// mixBits is the finalizer of the SplitMix64 generator.
func mixBits(value uint64) uint64 {
	value = (value ^ value>>30) * 0xbf58476d1ce4e5b9
	value = (value ^ value>>27) * 0x94d049bb133111eb
	return value ^ value>>31
}

// computePairScore is symmetric, so most selections are mutual and all nodes have about as many partners.
func computePairScore(a, b uint32) uint64 { return mixBits(uint64(min(a, b))<<32 | uint64(max(a, b))) }

// buildCopysets selects partners by rendezvous hashing: a join or a departure changes only the pairs of that
// node and the pairs that they displace. The cost is quadratic in the node count.
func buildCopysets(siteNames []string, storageNodes []*clusterpb.Node) *copysets {
	c := &copysets{index: map[rpc.NodeID]int32{}}
	sorted := slices.SortedFunc(slices.Values(storageNodes), func(a, b *clusterpb.Node) int { return cmp.Compare(a.Id, b.Id) })
	var ids []uint32
	for _, name := range siteNames {
		site := copysetSite{name: name}
		for _, node := range sorted {
			if node.Site == name && node.State == clusterpb.NodeState_NODE_STATE_ACTIVE {
				index := int32(len(c.nodes))
				c.index[rpc.NodeID(node.Id)] = index
				c.nodes, ids, site.nodes = append(c.nodes, node), append(ids, node.Id), append(site.nodes, index)
			}
		}
		c.sites = append(c.sites, site)
	}
	c.partners = make([][]int32, len(c.nodes))
	c.smallRotation, c.largeRotation = newRotation(len(c.nodes)), newRotation(len(c.nodes))
	switch len(c.sites) {
	case 1:
		c.addPartners(ids, c.sites[0].nodes, c.sites[0].nodes)
	case 2:
		racks := [2][]rackArc{c.arrangeRacks(c.sites[0]), c.arrangeRacks(c.sites[1])}
		// With the second circle turned by half a rack, equal racks overlap two of the other site each.
		for index := range racks[1] {
			racks[1][index].center += 0.5 / float64(max(len(racks[0]), len(racks[1])))
		}
		for site := range racks {
			for _, rack := range racks[site] {
				c.addPartners(ids, rack.nodes, listPartnerCandidates(rack, racks[1-site]))
			}
		}
	}
	return c
}

func (c *copysets) addPartners(ids []uint32, nodes, candidates []int32) {
	for _, node := range nodes {
		for _, partner := range selectPartners(ids, node, candidates) {
			if !slices.Contains(c.partners[node], partner) {
				c.partners[node] = append(c.partners[node], partner)
				c.partners[partner] = append(c.partners[partner], node)
			}
		}
	}
}

// selectPartners returns the partnerCount candidates with the lowest scores.
func selectPartners(ids []uint32, node int32, candidates []int32) []int32 {
	selected, scores := make([]int32, 0, partnerCount+1), make([]uint64, 0, partnerCount+1)
	for _, candidate := range candidates {
		score := computePairScore(ids[node], ids[candidate])
		if candidate == node || (len(scores) == partnerCount && score >= scores[partnerCount-1]) {
			continue
		}
		position, _ := slices.BinarySearch(scores, score)
		count := min(len(scores)+1, partnerCount)
		selected, scores = slices.Insert(selected, position, candidate)[:count], slices.Insert(scores, position, score)[:count]
	}
	return selected
}
