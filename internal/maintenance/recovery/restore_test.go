package recovery

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
	"github.com/mobula-store/mobula/internal/cluster/clustertest"
	"github.com/mobula-store/mobula/internal/maintenance/topology"
	"github.com/mobula-store/mobula/internal/rpc"
)

// Every node reports a replica of every group, as during moves.
func TestBackupIsUploadedToAnAssignedReplica(t *testing.T) {
	c := clustertest.New(t, clustertest.Options{ShardCount: 12, StorageNodesPerSite: 1})
	clusterMap, err := c.ListNodes(clusterpb.Role_ROLE_METADATA)[0].Member.RefreshMap(t.Context())
	require.NoError(t, err)
	v := topology.View{Map: clusterMap, Reports: map[rpc.NodeID]*clusterpb.HostReport{}}
	report := &clusterpb.HostReport{}
	for _, group := range v.ListGroups() {
		report.Replicas = append(report.Replicas, &clusterpb.ReplicaReport{Group: uint32(group)})
	}
	for _, node := range v.ListNodes(clusterpb.Role_ROLE_UNSPECIFIED) {
		v.Reports[rpc.NodeID(node.Id)] = report
	}
	for _, group := range v.ListGroups() {
		require.Less(t, len(v.GetReplicas(group)), len(v.Reports))
		require.True(t, slices.Contains(v.GetReplicas(group), chooseUploadTarget(v, group, 0)), topology.FormatGroup(group))
	}
}
