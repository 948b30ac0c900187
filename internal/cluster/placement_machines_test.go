package cluster

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
	"github.com/mobula-store/mobula/internal/rpc"
)

func TestCopiesOfOneSiteAreOnSeparateMachinesIfPossible(t *testing.T) {
	for _, machineCount := range []int{1, 2} {
		clusterMap, nodes := buildStorageCluster(t, 6)
		var rows []*clusterpb.Row
		for index, node := range clusterMap.ListNodes(clusterpb.Role_ROLE_STORAGE) {
			node = proto.CloneOf(node)
			node.Address = fmt.Sprintf("%s-%d:%d", node.Site, int(node.Name[len(node.Name)-1])%machineCount, 7000+index)
			rows = append(rows, newNodeRow(node))
		}
		clusterMap = clusterMap.applyRows(2, rows)
		p := buildPlacement(nil, clusterMap, nodes, eastGateway)
		for range 100 {
			ids, err := p.chooseNodes(PlacementRequest{Size: 1, CopiesPerSite: 2}, isNeverSuspect)
			require.NoError(t, err)
			require.Len(t, ids, 4)
			for site := range 2 {
				require.Equal(t, machineCount == 1, GetSeparation(clusterMap.GetNode(ids[site]), clusterMap.GetNode(ids[site+2])) == SameMachine)
			}
		}
	}
}

func TestPlacementAvoidsAFailedStoreAndCanFillOneSite(t *testing.T) {
	clusterMap, nodes := buildStorageCluster(t, 2)
	nodes[rpc.ComputeNodeID("east-storage-0")].status.StoreProblem = "input/output error"
	p := buildPlacement(nil, clusterMap, nodes, eastGateway)
	_, err := p.chooseNodes(PlacementRequest{Size: 1, CopiesPerSite: 2}, isNeverSuspect)
	require.Error(t, err)
	for range 10 {
		ids, err := p.chooseNodes(PlacementRequest{Size: 1, CopiesPerSite: 2, Site: "east"}, isNeverSuspect)
		require.NoError(t, err)
		require.Equal(t, []rpc.NodeID{rpc.ComputeNodeID("east-storage-1")}, ids)
	}
}
