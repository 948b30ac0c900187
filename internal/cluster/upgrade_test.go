package cluster

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
	"github.com/mobula-store/mobula/internal/format"
	"github.com/mobula-store/mobula/internal/rpc"
)

func TestFinalizationAndAnOldBinaryExcludeEachOther(t *testing.T) {
	clusterMap, _ := buildStorageCluster(t, 1)
	var rows []*clusterpb.Row
	for _, node := range clusterMap.ListNodes(clusterpb.Role_ROLE_UNSPECIFIED) {
		node = proto.CloneOf(node)
		node.NewestVersion = format.Current + 1
		rows = append(rows, newNodeRow(node))
	}
	clusterMap = clusterMap.applyRows(2, rows)
	old := &clusterpb.Node{
		Name: "east-storage-0", Site: "east", Address: "host:1", Roles: []clusterpb.Role{clusterpb.Role_ROLE_STORAGE},
		NewestVersion: format.Current,
	}
	request := &clusterpb.Finalization{Version: format.Current + 1}
	registration, err := registerNode(clusterMap, old)
	require.NoError(t, err)
	finalization, err := finalizeUpgrade(clusterMap, request)
	require.NoError(t, err)

	_, err = registerNode(clusterMap.applyRows(3, finalization), old)
	require.Equal(t, rpc.Conflict, rpc.GetCode(err))
	_, err = finalizeUpgrade(clusterMap.applyRows(3, registration), request)
	require.Equal(t, rpc.Conflict, rpc.GetCode(err))
	request.IgnoredNodes = []uint32{uint32(rpc.ComputeNodeID(old.Name))}
	_, err = finalizeUpgrade(clusterMap.applyRows(3, registration), request)
	require.NoError(t, err)
}
