package cluster

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
	"github.com/mobula-store/mobula/internal/rpc"
)

// buildRackCluster gives each site's nodes to racks of the given sizes, which repeat.
func buildRackCluster(t *testing.T, nodesPerSite int, rackSizes map[string][]int) (*Map, map[rpc.NodeID]liveness) {
	clusterMap, nodes := buildStorageCluster(t, nodesPerSite)
	var rows []*clusterpb.Row
	for site, sizes := range rackSizes {
		for index, rack, count := 0, 0, 0; index < nodesPerSite; index++ {
			if count++; count > sizes[rack%len(sizes)] {
				rack, count = rack+1, 1
			}
			node := proto.CloneOf(clusterMap.GetNode(rpc.ComputeNodeID(formatStorageName(site, index))))
			node.Rack = fmt.Sprintf("%s-%02d", site, rack)
			rows = append(rows, newNodeRow(node))
		}
	}
	return clusterMap.applyRows(2, rows), nodes
}

// computeExposure returns the mean share of west's nodes that have a partner in a given rack of east.
func computeExposure(clusterMap *Map, nodesPerSite int, getRack func(uint32) string) float64 {
	partners := map[string]map[uint32]bool{}
	for pair := range listPairs(clusterMap) {
		if rack := getRack(pair[0]); clusterMap.GetNode(rpc.NodeID(pair[0])).Site == "east" {
			if partners[rack] == nil {
				partners[rack] = map[uint32]bool{}
			}
			partners[rack][pair[1]] = true
		}
	}
	var sum int
	for _, nodes := range partners {
		sum += len(nodes)
	}
	return float64(sum) / float64(len(partners)*nodesPerSite)
}

func TestRacksLimitTheExposureAndKeepTheBalance(t *testing.T) {
	const nodesPerSite = 600
	withoutRacks, _ := buildStorageCluster(t, nodesPerSite)
	for _, sizes := range []map[string][]int{
		{"east": {40}, "west": {40}}, {"east": {40}, "west": {20}}, {"east": {40, 7, 25}, "west": {33, 48, 2}},
	} {
		clusterMap, nodes := buildRackCluster(t, nodesPerSite, sizes)
		getRack := func(id uint32) string { return clusterMap.GetNode(rpc.NodeID(id)).Rack }
		before, after := computeExposure(withoutRacks, nodesPerSite, getRack), computeExposure(clusterMap, nodesPerSite, getRack)
		counts := slices.Collect(maps.Values(countCopies(t, buildPlacement(nil, clusterMap, nodes, eastGateway), 1, 100*nodesPerSite)))
		t.Logf("%v: exposure %.3f, without racks %.3f; %d to %d copies", sizes, after, before, slices.Min(counts), slices.Max(counts))
		require.Less(t, after, before/2)
		require.Len(t, counts, 2*nodesPerSite)
		require.Less(t, slices.Max(counts), 125)
	}
}

func TestCopiesAvoidASharedRackAndNodesInMaintenance(t *testing.T) {
	clusterMap, nodes := buildRackCluster(t, 6, map[string][]int{"east": {4, 1, 1}, "west": {6}})
	getID := func(index int) rpc.NodeID { return rpc.ComputeNodeID(formatStorageName("east", index)) }
	startMaintenance := func(index int) {
		rows, err := setMaintenance(clusterMap, &clusterpb.MaintenanceChange{
			Nodes: []uint32{uint32(getID(index))}, UntilUnixMs: 1, BaseTopologyVersion: clusterMap.GetTopologyVersion(),
			CheckedNodes: rpc.ConvertIDs[uint32](clusterMap.ListNodesInMaintenance()),
		})
		require.NoError(t, err)
		clusterMap = clusterMap.applyRows(clusterMap.GetVersion()+1, rows)
	}
	choose := func(request PlacementRequest) ([]rpc.NodeID, error) {
		request.Size, request.CopiesPerSite = 1, 2
		return buildPlacement(nil, clusterMap, nodes, eastGateway).chooseNodes(request, isNeverSuspect)
	}
	startMaintenance(5)
	for range 20 {
		ids, err := choose(PlacementRequest{})
		require.NoError(t, err)
		require.Contains(t, ids, getID(4))
		require.NotContains(t, ids, getID(5))
	}
	startMaintenance(4)
	ids, err := choose(PlacementRequest{})
	require.NoError(t, err)
	require.NotContains(t, ids, getID(4))
	_, err = choose(PlacementRequest{Site: "east", Chosen: []rpc.NodeID{getID(0)}, RequiresOwnRack: true})
	require.Error(t, err)
	for index := range 3 {
		startMaintenance(index)
	}
	_, err = choose(PlacementRequest{})
	require.NoError(t, err, "a write uses a node in maintenance rather than fail")
}

func TestMaintenanceEntryRejectsAnOutdatedCheckAndExpiry(t *testing.T) {
	clusterMap, _ := buildStorageCluster(t, 2)
	east, west := uint32(rpc.ComputeNodeID("east-storage-0")), uint32(rpc.ComputeNodeID("west-storage-0"))
	version := clusterMap.GetTopologyVersion()
	rows, err := setMaintenance(clusterMap, &clusterpb.MaintenanceChange{Nodes: []uint32{east}, UntilUnixMs: 9, BaseTopologyVersion: version})
	require.NoError(t, err)
	clusterMap = clusterMap.applyRows(2, rows)
	_, err = setMaintenance(clusterMap, &clusterpb.MaintenanceChange{Nodes: []uint32{west}, UntilUnixMs: 9, BaseTopologyVersion: version})
	require.Equal(t, rpc.Stale, rpc.GetCode(err))
	rows, err = setMaintenance(clusterMap, &clusterpb.MaintenanceChange{Nodes: []uint32{east}, ExpiredUnixMs: 8})
	require.NoError(t, err)
	require.Empty(t, rows, "the maintenance has been extended since")
}

func TestRackNameBelongsToOneSite(t *testing.T) {
	clusterMap, _ := buildRackCluster(t, 2, map[string][]int{"east": {2}})
	node := &clusterpb.Node{Name: "new", Site: "west", Rack: "east-00", Address: "host:1", Roles: []clusterpb.Role{clusterpb.Role_ROLE_STORAGE}}
	_, err := registerNode(clusterMap, node)
	require.ErrorContains(t, err, "unique in the cluster")
	node.Site = "east"
	_, err = registerNode(clusterMap, node)
	require.NoError(t, err)
}
