package consensus

import (
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/mobula-store/mobula/internal/consensus/consensuspb"
	"github.com/mobula-store/mobula/internal/rpc"
)

func (c *testCluster) waitForVoters(names ...string) {
	c.t.Helper()
	expected := slices.Sorted(slices.Values(computeIDs(names)))
	for _, name := range names {
		c.waitUntil(name+" has the desired voters", func() bool {
			status := c.nodes[name].getStatus()
			return slices.Equal(status.Voters, expected) && len(status.Learners) == 0
		})
	}
}

func TestMembershipPlan(t *testing.T) {
	liveNodes := []rpc.NodeID{2}
	plan := func(voters, learners, desired []uint64) *raftpb.ConfChange {
		return planMembershipChange(&consensuspb.Membership{Voters: voters, Learners: learners}, desired, 1,
			func(id rpc.NodeID) bool { return slices.Contains(liveNodes, id) })
	}
	voters, desired := []uint64{1, 2, 3}, []uint64{1, 2, 4}
	require.Nil(t, plan(voters, nil, voters))
	require.Equal(t, newConfChange(raftpb.ConfChangeAddLearnerNode, 4), plan(voters, nil, desired))
	require.Nil(t, plan(voters, []uint64{4}, desired), "the learner has not caught up")
	require.Equal(t, newConfChange(raftpb.ConfChangeRemoveNode, 4), plan(voters, []uint64{4}, voters))
	require.Nil(t, plan(voters, nil, []uint64{1, 3}), "the remaining voters have no live majority")
	liveNodes = append(liveNodes, 4)
	require.Equal(t, newConfChange(raftpb.ConfChangeAddNode, 4), plan(voters, []uint64{4}, desired))
	require.Equal(t, newConfChange(raftpb.ConfChangeRemoveNode, 3), plan([]uint64{1, 2, 3, 4}, nil, desired))
}

func TestReplaceDeadReplicaAndLeader(t *testing.T) {
	c := startTestCluster(t, fiveVoters, true)
	leader := c.waitForPreferredLeader(fiveVoters...)
	c.writeRows(leader.name, "row", 20, 10<<10)
	otherSite := getOtherDataSite(leader.getSite())
	dead := otherSite + "-1"
	c.crash(dead)
	remaining := excludeNames(fiveVoters, dead, leader.name)
	stopLoad := c.startLoad(remaining)

	added := []string{"east-3", "west-3"}
	voters := slices.Concat(remaining, added)
	c.setReplicas(voters...)
	c.start(added...)
	c.waitForVoters(voters...)
	stopLoad()
	c.requireEqualState(voters...)

	require.NoError(t, leader.host.RemoveGroup(testGroup))
	c.crash(leader.name)
	_, err := leader.disk.Stat(testStateDirectory)
	require.Error(t, err)

	// A replica that loses its disk learns the membership from its peers.
	count := c.write("east-3", "key", AllSites)
	c.crash(voters...)
	c.nodes["witness-1"].disk = vfs.NewCrashableMem()
	c.start(voters...)
	require.Equal(t, count, c.read("witness-1", "key"))
	c.waitForVoters(voters...)
}

func TestGrowFromOneVoterAndShrink(t *testing.T) {
	c := startTestCluster(t, threeVoters[:1], false)
	c.write("east-1", "key", Majority)
	c.setReplicas(threeVoters...)
	c.start(threeVoters[1:]...)
	c.waitForVoters(threeVoters...)
	count := c.write("west-1", "key", AllSites)
	c.setReplicas("west-1")
	c.waitForVoters("west-1")
	require.Equal(t, count, c.read("west-1", "key"))
}

func TestStoppedGroupDoesNotBlockTruncation(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, threeVoters[:1])
	c.smallLimits = true
	c.start("east-1")
	node := c.nodes["east-1"]
	count := c.write(node.name, "key", Majority)
	require.NoError(t, node.host.StopGroup(testGroup))

	busy, err := node.host.StartGroup(GroupConfig{ID: testGroup + 1, InitialVoters: c.initialVoters, StateMachine: counterMachine{&node.failApply, &node.applyDelay}})
	require.NoError(t, err)
	c.waitUntil("the first 100 segments are truncated", func() bool {
		_, err := busy.Propose(t.Context(), append([]byte("key="), make([]byte, 20<<10)...), Majority)
		require.NoError(t, err)
		names, err := node.disk.List(testLogDirectory)
		require.NoError(t, err)
		return slices.Min(names) > "0000000000000064"
	})
	c.crash(node.name)
	c.start(node.name)
	require.Equal(t, count+1, c.writeOnce(node.name, "key", Majority))
}

// A forced site removal skips each group in which a replica names a leader.
func TestLearnerForgetsASilentLeader(t *testing.T) {
	c := startTestCluster(t, threeVoters, false)
	c.setReplicas()
	c.start("east-2")
	learner := c.nodes["east-2"]
	c.waitUntil("the learner follows a leader", func() bool {
		c.waitForLeader(threeVoters...).inspect(func(r *replica) {
			if len(r.status.Learners) == 0 {
				_ = r.node.ProposeConfChange(newConfChange(raftpb.ConfChangeAddLearnerNode, uint64(learner.id)))
			}
		})
		return learner.getStatus().Leader != 0 && len(learner.getStatus().Learners) == 1
	})
	c.crash(threeVoters...)
	c.waitUntil("the learner names no leader", func() bool { return learner.getStatus().Leader == 0 })
}
