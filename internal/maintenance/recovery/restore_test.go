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

func TestEpochsOfAReturningNodeAreInspected(t *testing.T) {
	const group, generationShift = 1, 56
	c := clustertest.New(t, clustertest.Options{ShardCount: 1, StorageNodesPerSite: 1})
	clusterMap, err := c.ListNodes(clusterpb.Role_ROLE_METADATA)[0].Member.RefreshMap(t.Context())
	require.NoError(t, err)
	buildReport := func(generation uint64) *clusterpb.HostReport {
		return &clusterpb.HostReport{Replicas: []*clusterpb.ReplicaReport{{Group: group, Term: generation<<generationShift | 1, LastIndex: 100}}}
	}
	v, nodes := topology.View{Map: clusterMap, Reports: map[rpc.NodeID]*clusterpb.HostReport{}}, clusterMap.ListNodes(clusterpb.Role_ROLE_METADATA)
	for _, node := range nodes {
		v.Reports[rpc.NodeID(node.Id)] = buildReport(0)
	}
	for name, scenario := range map[string]struct {
		report                     *clusterpb.HostReport
		isSilent, hasSeveralEpochs bool
	}{
		"down":       {nil, true, false},
		"starting":   {&clusterpb.HostReport{}, true, false},
		"unassigned": {&clusterpb.HostReport{OnceUnassignedGroups: []uint32{group}}, false, false},
		"unchanged":  {buildReport(0), false, false},
		"installed":  {buildReport(1), false, true},
	} {
		v.Reports[rpc.NodeID(nodes[0].Id)] = scenario.report
		silentHosts, hasSeveralEpochs := inspectEpochs(v, group)
		require.Equal(t, []bool{scenario.isSilent, scenario.hasSeveralEpochs}, []bool{len(silentHosts) > 0, hasSeveralEpochs}, name)
	}
}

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

func TestSilentUnassignedNodeMayHoldALostGroup(t *testing.T) {
	const group, restoredTerm = 1, 1<<56 | 1
	c := clustertest.New(t, clustertest.Options{ShardCount: 1, StorageNodesPerSite: 1})
	member := c.ListNodes(clusterpb.Role_ROLE_METADATA)[0].Member
	clusterMap, err := member.RefreshMap(t.Context())
	require.NoError(t, err)
	silentID := rpc.ComputeNodeID("east-metadata-2")
	replicas := slices.DeleteFunc(slices.Clone(clusterMap.GetReplicas(group)), func(id rpc.NodeID) bool { return id == silentID })
	require.NoError(t, member.SetReplicas(t.Context(), group, replicas))
	v := topology.View{Map: member.GetMap(), Reports: map[rpc.NodeID]*clusterpb.HostReport{}}
	replica := &clusterpb.ReplicaReport{Group: group, Term: restoredTerm, LastTerm: 1, LastIndex: topology.EmptyLogIndex}
	for _, id := range replicas {
		v.Reports[id] = &clusterpb.HostReport{Replicas: []*clusterpb.ReplicaReport{replica}}
	}
	require.Empty(t, v.ListSilentHosts(group))
	require.Equal(t, []string{"east-metadata-2"}, listPossibleHolders(v, group))
	replica.LastTerm, replica.LastIndex, replica.Leader = restoredTerm, 100, uint32(replicas[0])
	require.Empty(t, listPossibleHolders(v, group))
}
