package topology

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
	"github.com/mobula-store/mobula/internal/cluster/clustertest"
	"github.com/mobula-store/mobula/internal/rpc"
)

func TestForcedRemovalWarnsOfEachReplicaThatMayLackConfirmedWrites(t *testing.T) {
	c := clustertest.New(t, clustertest.Options{ShardCount: 1})
	clusterMap := c.ListNodes(clusterpb.Role_ROLE_METADATA)[0].Member.GetMap()
	const first, second = "east-metadata-1", "east-metadata-2"
	secondID := rpc.ComputeNodeID(second)
	for name, test := range map[string]struct {
		// secondReplica is nil if its node does not answer.
		secondReplica   *clusterpb.ReplicaReport
		isVoterUnknown  bool
		wasUnassigned   bool
		expectedWarning string
	}{
		"running and behind": {secondReplica: &clusterpb.ReplicaReport{LastTerm: 2, LastIndex: 50}},
		"silent":             {expectedWarning: "do not answer or are empty"},
		"empty":              {secondReplica: &clusterpb.ReplicaReport{LastTerm: 1, LastIndex: EmptyLogIndex, Recovering: true}, expectedWarning: "do not answer or are empty"},
		"being added":        {secondReplica: &clusterpb.ReplicaReport{LastTerm: 1, LastIndex: EmptyLogIndex, Recovering: true}, isVoterUnknown: true, wasUnassigned: true},
		"assigned again, after it was emptied as a voter":    {secondReplica: &clusterpb.ReplicaReport{LastTerm: 1, LastIndex: EmptyLogIndex}, wasUnassigned: true, expectedWarning: "do not answer or are empty"},
		"emptied, and added after the end of the chosen log": {secondReplica: &clusterpb.ReplicaReport{LastTerm: 1, LastIndex: EmptyLogIndex}, isVoterUnknown: true, expectedWarning: "do not answer or are empty"},
		"rolled back": {secondReplica: &clusterpb.ReplicaReport{LastTerm: 2, LastIndex: 50, Recovering: true}, expectedWarning: "have restarted"},
		"silent, and added after the end of the chosen log": {isVoterUnknown: true, expectedWarning: "do not answer or are empty"},
	} {
		t.Run(name, func(t *testing.T) {
			reports := map[rpc.NodeID]*clusterpb.HostReport{}
			addReplica := func(node rpc.NodeID, replica *clusterpb.ReplicaReport) {
				if reports[node] == nil {
					reports[node] = &clusterpb.HostReport{}
				}
				reports[node].Replicas = append(reports[node].Replicas, replica)
			}
			for _, group := range clusterMap.ListGroups() {
				voters := slices.DeleteFunc(slices.Clone(clusterMap.GetReplicas(group)), func(id rpc.NodeID) bool { return test.isVoterUnknown && id == secondID })
				addReplica(rpc.ComputeNodeID(first), &clusterpb.ReplicaReport{Group: uint32(group), LastTerm: 2, LastIndex: 100, Voters: rpc.ConvertIDs[uint32](voters)})
				if state := test.secondReplica; state != nil {
					addReplica(secondID, &clusterpb.ReplicaReport{Group: uint32(group), LastTerm: state.LastTerm, LastIndex: state.LastIndex, Recovering: state.Recovering})
				}
				if test.wasUnassigned {
					reports[secondID].OnceUnassignedGroups = append(reports[secondID].OnceUnassignedGroups, uint32(group))
				}
			}
			plan, refused := NewPlan(), NewPlan()
			View{clusterMap, reports}.describePromotions(plan, &api.ChangeRequest{AcceptDataLoss: true}, clusterMap.ListGroups(), clustertest.East)
			View{clusterMap, reports}.describePromotions(refused, &api.ChangeRequest{Force: true}, clusterMap.ListGroups(), clustertest.East)
			require.Len(t, refused.Problems, len(plan.Warnings))
			require.Empty(t, plan.Problems)
			if test.expectedWarning == "" {
				require.Empty(t, plan.Warnings)
				return
			}
			require.Len(t, plan.Warnings, 1)
			require.Contains(t, plan.Warnings[0], "replicas on "+second+" "+test.expectedWarning)
		})
	}
}
