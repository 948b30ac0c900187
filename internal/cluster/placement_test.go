package cluster

import (
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"
	"pgregory.net/rapid"

	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
	"github.com/mobula-store/mobula/internal/rpc"
)

var eastGateway = &clusterpb.Node{Id: 77, Site: "east"}

func isNeverSuspect(rpc.NodeID) bool { return false }

func buildLiveness(freeBytes uint64) liveness {
	return liveness{live: true, status: &clusterpb.NodeStatus{CapacityBytes: 1 << 40, FreeBytes: freeBytes}}
}

// buildStorageCluster returns a map with live storage nodes that have 1 GiB free.
func buildStorageCluster(t testing.TB, nodesPerSite int) (*Map, map[rpc.NodeID]liveness) {
	rows, nodes := newTestConfig(t).buildTopologyRows(), map[rpc.NodeID]liveness{}
	for _, site := range []string{"east", "west"} {
		for index := range nodesPerSite {
			name := formatStorageName(site, index)
			id := rpc.ComputeNodeID(name)
			rows = append(rows, newNodeRow(&clusterpb.Node{Id: uint32(id), Name: name, Site: site, Roles: []clusterpb.Role{clusterpb.Role_ROLE_STORAGE}}))
			nodes[id] = buildLiveness(1 << 30)
		}
	}
	return new(Map).applyRows(1, rows), nodes
}

func listPairs(clusterMap *Map) map[[2]uint32]bool {
	sets, pairs := buildCopysets(clusterMap.GetDataSites(), clusterMap.ListNodes(clusterpb.Role_ROLE_STORAGE)), map[[2]uint32]bool{}
	for node, partners := range sets.partners {
		for _, partner := range partners {
			pairs[[2]uint32{sets.nodes[node].Id, sets.nodes[partner].Id}] = true
		}
	}
	return pairs
}

// countCopies places count blobs as ChooseNodes does, and returns each node's number of copies.
func countCopies(t *testing.T, p *placement, size int64, count int) map[rpc.NodeID]int {
	counts, pairs := map[rpc.NodeID]int{}, listPairs(p.clusterMap)
	for range count {
		ids, err := p.chooseNodes(PlacementRequest{Size: size, CopiesPerSite: 1}, isNeverSuspect)
		require.NoError(t, err)
		require.True(t, len(ids) == 2 && pairs[[2]uint32{uint32(ids[0]), uint32(ids[1])}], "%v is not a copyset", ids)
		counts[ids[0]]++
		counts[ids[1]]++
	}
	return counts
}

func TestCopysetsAreBoundedAndStableUnderJoins(t *testing.T) {
	before, _ := buildStorageCluster(t, 600)
	after, _ := buildStorageCluster(t, 601)
	pairsBefore, pairsAfter := listPairs(before), listPairs(after)
	degrees, droppedCount := map[uint32]int{}, 0
	for pair := range pairsBefore {
		require.NotEqual(t, before.GetNode(rpc.NodeID(pair[0])).Site, before.GetNode(rpc.NodeID(pair[1])).Site)
		degrees[pair[0]]++
		if !pairsAfter[pair] && pair[0] < pair[1] {
			droppedCount++
		}
	}
	require.Len(t, degrees, 1200)
	sorted := slices.Sorted(maps.Values(degrees))
	t.Logf("pairs %d, partners min %d median %d max %d, pairs dropped by two joins %d", len(pairsBefore)/2, sorted[0], sorted[600], sorted[1199], droppedCount)
	require.GreaterOrEqual(t, sorted[0], partnerCount)
	require.LessOrEqual(t, sorted[1199], 3*partnerCount)
	require.LessOrEqual(t, droppedCount, 4*partnerCount)
}

func TestOneGatewaySpreadsEvenlyOverAllNodes(t *testing.T) {
	clusterMap, nodes := buildStorageCluster(t, 600)
	p := buildPlacement(nil, clusterMap, nodes, eastGateway)
	for _, size := range []int64{4096, 1 << 29, -1} {
		counts, siteCounts := countCopies(t, p, size, 192_000), map[string][]int{}
		for id := range nodes {
			site := clusterMap.GetNode(id).Site
			siteCounts[site] = append(siteCounts[site], counts[id])
		}
		east, west := slices.Sorted(slices.Values(siteCounts["east"])), slices.Sorted(slices.Values(siteCounts["west"]))
		t.Logf("size %d: east min %d max %d; west min %d p10 %d p90 %d max %d; mean 320", size, east[0], east[599], west[0], west[60], west[540], west[599])
		require.GreaterOrEqual(t, min(east[0], west[0]), 304)
		require.LessOrEqual(t, max(east[599], west[599]), 336)
	}
}

func TestPlacementIsWeightedByFreeSpaceAndLoad(t *testing.T) {
	clusterMap, nodes := buildStorageCluster(t, 3)
	normal, empty, busy := rpc.ComputeNodeID("west-storage-0"), rpc.ComputeNodeID("west-storage-1"), rpc.ComputeNodeID("west-storage-2")
	nodes[empty] = buildLiveness(3 << 30)
	nodes[busy].status.QueuedTaskCount = 1000
	counts := countCopies(t, buildPlacement(nil, clusterMap, nodes, eastGateway), 4096, 45_000)
	require.InEpsilon(t, 10_000, counts[normal], 0.05)
	require.InEpsilon(t, 30_000, counts[empty], 0.05)
	require.InEpsilon(t, 5_000, counts[busy], 0.05)
}

func TestPlacementErrorsNameTheSiteAndCause(t *testing.T) {
	clusterMap, nodes := buildStorageCluster(t, 1)
	for code, state := range map[rpc.Code]liveness{rpc.NoSpace: buildLiveness(4095), rpc.SiteUnreachable: {}} {
		nodes[rpc.ComputeNodeID("west-storage-0")] = state
		_, err := buildPlacement(nil, clusterMap, nodes, eastGateway).chooseNodes(PlacementRequest{Size: 4096, CopiesPerSite: 1}, isNeverSuspect)
		require.Equal(t, code, rpc.GetCode(err))
		require.ErrorContains(t, err, `site "west"`)
	}
}

// TestPlacementSucceedsWheneverEnoughNodesAreEligible compares each decision with a count of the eligible nodes.
func TestPlacementSucceedsWheneverEnoughNodesAreEligible(t *testing.T) {
	rapid.Check(t, func(r *rapid.T) {
		clusterMap, nodes := buildStorageCluster(t, rapid.IntRange(0, 40).Draw(r, "nodes per site"))
		request := PlacementRequest{Size: rapid.SampledFrom([]int64{-1, 0, 4096, 1 << 29}).Draw(r, "size"), CopiesPerSite: rapid.IntRange(1, 2).Draw(r, "copies")}
		if rapid.Bool().Draw(r, "single site") {
			clusterMap = clusterMap.applyRows(2, []*clusterpb.Row{newSettingsRow(&clusterpb.Settings{DataSites: []string{"west"}})})
			request.CopiesPerSite = clusterMap.CountCopiesPerSite(0)
		}
		copiesPerSite := request.CopiesPerSite
		suspects, eligible, chosenCounts := map[rpc.NodeID]bool{}, map[string][]rpc.NodeID{}, map[string]int{}
		for _, node := range clusterMap.ListNodes(clusterpb.Role_ROLE_STORAGE) {
			switch id := rpc.NodeID(node.Id); rapid.IntRange(0, 7).Draw(r, node.Name) {
			case 0:
				nodes[id] = liveness{}
			case 1:
				nodes[id] = buildLiveness(0)
			case 2:
				request.Exclude = append(request.Exclude, id)
			case 3:
				draining := proto.CloneOf(node)
				draining.State = clusterpb.NodeState_NODE_STATE_DRAINING
				clusterMap = clusterMap.applyRows(3, []*clusterpb.Row{newNodeRow(draining)})
			case 4:
				if len(request.Chosen) < 2 {
					request.Chosen = append(request.Chosen, id)
					chosenCounts[node.Site]++
					continue
				}
				fallthrough
			case 5, 6:
				suspects[id] = true
				fallthrough
			default:
				eligible[node.Site] = append(eligible[node.Site], id)
			}
		}
		ids, err := buildPlacement(nil, clusterMap, nodes, eastGateway).chooseNodes(request, func(id rpc.NodeID) bool { return suspects[id] })

		isFeasible := !slices.ContainsFunc(clusterMap.GetDataSites(), func(site string) bool { return len(eligible[site])+chosenCounts[site] < copiesPerSite })
		require.Equal(r, isFeasible, err == nil, "error: %v", err)
		if !isFeasible {
			return
		}
		expectedCount := 0
		for _, site := range clusterMap.GetDataSites() {
			missingCount := max(0, copiesPerSite-chosenCounts[site])
			trusted := slices.DeleteFunc(slices.Clone(eligible[site]), func(id rpc.NodeID) bool { return suspects[id] })
			isUnused := func(id rpc.NodeID) bool { return !slices.Contains(ids, id) }
			require.Len(r, slices.DeleteFunc(slices.Clone(eligible[site]), isUnused), missingCount)
			expectedTrustedCount := min(missingCount, len(trusted))
			require.Len(r, slices.DeleteFunc(trusted, isUnused), expectedTrustedCount)
			expectedCount += missingCount
		}
		require.Len(r, ids, expectedCount)
	})
}

func BenchmarkChooseNodes(b *testing.B) {
	clusterMap, nodes := buildStorageCluster(b, 600)
	p := buildPlacement(nil, clusterMap, nodes, eastGateway)
	p.getTargets()
	b.ReportAllocs()
	for b.Loop() {
		if _, err := p.chooseNodes(PlacementRequest{Size: 4096, CopiesPerSite: 1}, isNeverSuspect); err != nil {
			b.Fatal(err)
		}
	}
}

func BenchmarkBuildCopysets(b *testing.B) {
	clusterMap, _ := buildStorageCluster(b, 600)
	for b.Loop() {
		buildCopysets(clusterMap.GetDataSites(), clusterMap.ListNodes(clusterpb.Role_ROLE_STORAGE))
	}
}

func BenchmarkBuildTargets(b *testing.B) {
	clusterMap, nodes := buildStorageCluster(b, 600)
	p := buildPlacement(nil, clusterMap, nodes, eastGateway)
	p.getCopysets()
	for b.Loop() {
		p.buildTargets()
	}
}
