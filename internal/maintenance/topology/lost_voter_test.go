package topology

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/mobula-store/mobula/internal/cluster"
	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
	"github.com/mobula-store/mobula/internal/cluster/clustertest"
	"github.com/mobula-store/mobula/internal/rpc"
)

func TestGroupWithoutAnElectableLogIsLost(t *testing.T) {
	const restoredTerm = 1<<40 + 1
	clusterMap := clustertest.New(t, clustertest.Options{ShardCount: 1}).ListNodes(clusterpb.Role_ROLE_METADATA)[0].Member.GetMap()
	nodes := clusterMap.GetReplicas(cluster.ControlGroup)
	newLog := func(lastIndex uint64, voterCount int, isRecovering bool) *clusterpb.ReplicaReport {
		voters := rpc.ConvertIDs[uint32](nodes[:voterCount])
		return &clusterpb.ReplicaReport{Term: restoredTerm, LastTerm: restoredTerm, LastIndex: lastIndex, Voters: voters, Recovering: isRecovering}
	}
	empty := &clusterpb.ReplicaReport{Term: restoredTerm, LastTerm: 1, LastIndex: EmptyLogIndex, Voters: rpc.ConvertIDs[uint32](nodes), Recovering: true}
	prefix := &clusterpb.ReplicaReport{Term: restoredTerm, LastTerm: 3, LastIndex: 8, Voters: empty.Voters, Recovering: true}
	starting, failed := &clusterpb.ReplicaReport{Group: 1}, &clusterpb.ReplicaReport{Failure: "disk error"}
	// A nil report is a silent node. The nodes after the listed ones are empty.
	for name, test := range map[string]struct {
		replicas []*clusterpb.ReplicaReport
		isLost   bool
	}{
		"no replica has a copy":                  {[]*clusterpb.ReplicaReport{empty}, true},
		"a copy ends before the promotion":       {[]*clusterpb.ReplicaReport{empty, prefix}, true},
		"only a learner has a copy":              {[]*clusterpb.ReplicaReport{empty, newLog(10, 1, false)}, true},
		"the only voter is silent":               {[]*clusterpb.ReplicaReport{nil, newLog(10, 1, false)}, true},
		"a learner is ahead of a second voter":   {[]*clusterpb.ReplicaReport{empty, newLog(10, 2, false), newLog(11, 2, false)}, true},
		"a second voter has the log":             {[]*clusterpb.ReplicaReport{empty, newLog(10, 2, false), newLog(10, 2, false)}, false},
		"the only voter has its log":             {[]*clusterpb.ReplicaReport{newLog(10, 1, true)}, false},
		"the only voter is starting":             {[]*clusterpb.ReplicaReport{starting}, false},
		"the disk of the only voter fails":       {[]*clusterpb.ReplicaReport{failed, newLog(10, 1, false)}, false},
		"one of two voters is silent":            {[]*clusterpb.ReplicaReport{nil, newLog(10, 2, true), newLog(11, 2, false)}, false},
		"a learner is ahead of intact voters":    {[]*clusterpb.ReplicaReport{newLog(10, 3, true), newLog(10, 3, true), newLog(10, 3, true), newLog(11, 3, false)}, false},
		"a learner is ahead, and a voter empty":  {[]*clusterpb.ReplicaReport{empty, newLog(10, 3, true), newLog(10, 3, true), newLog(11, 3, false)}, false},
		"a learner is ahead, and most are empty": {[]*clusterpb.ReplicaReport{empty, empty, newLog(10, 3, true), newLog(11, 3, false)}, true},
		"a majority can elect":                   {[]*clusterpb.ReplicaReport{empty, newLog(10, 3, false), newLog(10, 3, false), newLog(11, 3, false)}, false},
	} {
		v := View{clusterMap, map[rpc.NodeID]*clusterpb.HostReport{}}
		for index, id := range nodes {
			replica := empty
			if index < len(test.replicas) {
				replica = test.replicas[index]
			}
			if replica != nil {
				v.Reports[id] = &clusterpb.HostReport{Replicas: []*clusterpb.ReplicaReport{replica}}
			}
		}
		_, isLost := v.DescribeStop(cluster.ControlGroup)
		assert.Equal(t, test.isLost, isLost, name)
	}
}
