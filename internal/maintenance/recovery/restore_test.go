package recovery

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/internal/cluster"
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
		require.True(t, slices.Contains(v.GetReplicas(group), (&restoration{View: v}).chooseUploadTarget(group, 0)), topology.FormatGroup(group))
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
	metadataNodes := v.ListNodes(clusterpb.Role_ROLE_METADATA)
	require.Equal(t, []string{"east-metadata-2"}, listPossibleHolders(v, metadataNodes, group))
	for _, report := range v.Reports {
		report.Replicas = append(report.Replicas, &clusterpb.ReplicaReport{Group: uint32(cluster.ControlGroup), HaltReason: "a node has a mark"})
	}
	require.Equal(t, []string{"east-metadata-2"}, listPossibleHolders(v, metadataNodes, group), "the control group is lost too")
	replica.LastTerm, replica.LastIndex, replica.Leader = restoredTerm, 100, uint32(replicas[0])
	require.Empty(t, listPossibleHolders(v, metadataNodes, group))
}

// A site is added between the plan and the suspension, at which the leader has stepped down.
func TestPreviousVotersAreThoseOfTheSuspension(t *testing.T) {
	const group, term = 1, 5
	buildView := func(replica *clusterpb.ReplicaReport) topology.View {
		return topology.View{Reports: map[rpc.NodeID]*clusterpb.HostReport{1: {Replicas: []*clusterpb.ReplicaReport{replica}}}}
	}
	planned := buildView(&clusterpb.ReplicaReport{Group: group, Term: term, Leader: 1, AppliedIndex: 10, Voters: []uint32{1, 2, 3}})
	suspended := buildView(&clusterpb.ReplicaReport{Group: group, Term: term, AppliedIndex: 20, Voters: []uint32{1, 2, 3, 4, 5}})
	r := &restoration{View: planned, isRollback: true}
	require.Equal(t, []uint64{1, 2, 3, 4, 5}, r.listPreviousVoters(suspended, group))
	emptied := buildView(&clusterpb.ReplicaReport{Group: group, Term: term, AppliedIndex: 1, Voters: []uint32{7, 8, 9}})
	require.Equal(t, []uint64{1, 2, 3}, r.listPreviousVoters(emptied, group))
}

func TestRestorePrefersAnUpgradedNodeAmongEqualLogs(t *testing.T) {
	const upgraded = 2
	v := topology.View{Reports: map[rpc.NodeID]*clusterpb.HostReport{}}
	for id := range rpc.NodeID(4) {
		v.Reports[id] = &clusterpb.HostReport{Replicas: []*clusterpb.ReplicaReport{{LastIndex: topology.EmptyLogIndex}}}
	}
	v.Reports[upgraded].HighestActiveVersion = 4
	source, _, err := chooseRestoreSource(v, cluster.ControlGroup)
	require.NoError(t, err)
	require.EqualValues(t, upgraded, source.Node)
}
