package topology

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/internal/cluster"
	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
	"github.com/mobula-store/mobula/internal/cluster/clustertest"
	"github.com/mobula-store/mobula/internal/rpc"
)

func TestBlockedReplicaOfAGroupWithALeaderIsNoVoter(t *testing.T) {
	c := clustertest.New(t, clustertest.Options{ShardCount: 1})
	v := View{c.ListNodes(clusterpb.Role_ROLE_METADATA)[0].Member.GetMap(), map[rpc.NodeID]*clusterpb.HostReport{}}
	voters := v.GetReplicas(cluster.ControlGroup)
	for _, id := range voters {
		replica := &clusterpb.ReplicaReport{Group: uint32(cluster.ControlGroup), Leader: uint32(voters[0]), Voters: rpc.ConvertIDs[uint32](voters)}
		v.Reports[id] = &clusterpb.HostReport{Replicas: []*clusterpb.ReplicaReport{replica}}
	}
	blocked := v.Reports[voters[1]].Replicas[0]
	blocked.Leader, blocked.Blocker = 0, "awaits a promotion"
	expected := api.ReplicaStatus{Node: v.GetName(voters[1]), State: api.ReplicaRecovering, Detail: blocked.Blocker}
	require.Contains(t, v.DescribeGroup(cluster.ControlGroup).Replicas, expected)
}
