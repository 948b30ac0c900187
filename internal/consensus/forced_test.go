package consensus

import (
	"context"
	"errors"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/mobula-store/mobula/internal/consensus/consensuspb"
	"github.com/mobula-store/mobula/internal/link"
	"github.com/mobula-store/mobula/internal/rpc"
)

func TestPromotionSupersedesADivergedMajority(t *testing.T) {
	c := startTestCluster(t, fiveVoters, false)
	lost := []string{"west-1", "west-2", "witness-1"}
	c.waitForPreferredLeader(fiveVoters...)
	confirmed := c.write("west-1", "key", AllSites)
	var cuts []link.Direction
	for _, site := range []string{"west", "witness"} {
		cuts = append(cuts, link.Direction{From: "east", To: site}, link.Direction{From: site, To: "east"})
	}
	c.SetCuts(cuts...)
	c.write(c.waitForLeader(lost...).name, "diverged", Majority)

	best, other := c.nodes["east-1"], c.nodes["east-2"]
	require.Equal(t, rpc.NotReady, rpc.GetCode(best.host.PromoteReplica(t.Context(), testGroup, 0)), "the replica is not suspended")
	suspend := func(node *testNode) entryID {
		inspections, err := node.host.InspectGroups(t.Context(), []GroupID{testGroup})
		require.NoError(t, err)
		return entryID{inspections[0].LastTerm, inspections[0].LastIndex}
	}
	if suspend(best).isBehind(suspend(other)) {
		best, other = other, best
	}
	require.NoError(t, best.host.PromoteReplica(t.Context(), testGroup, 0))
	reset := func(node *testNode) {
		c.waitUntil(node.name+" requires a reset", func() bool { return errors.Is(node.getStatus().Failure, ErrResetRequired) })
		require.NoError(t, node.host.ResetGroup(testGroup))
		c.startGroup(node)
	}
	reset(best)
	c.crash(best.name)
	c.start(best.name)
	reset(other)
	require.Equal(t, confirmed, c.read(best.name, "key"))

	c.SetCuts()
	for _, name := range lost {
		reset(c.nodes[name])
	}
	c.waitUntil("all replicas vote again", func() bool {
		return !slices.ContainsFunc(fiveVoters, func(name string) bool {
			return len(c.nodes[name].getStatus().Voters) != 5 || c.nodes[name].getStatus().Recovering
		})
	})
	require.Zero(t, c.read("west-1", "diverged"))
	require.Equal(t, confirmed, c.read("west-1", "key"))
	c.requireEqualState(fiveVoters...)
}

func TestReplicasThatAPromotionEmptiedDoNotFormANewGroup(t *testing.T) {
	const promoted, self = 1, 2
	voters, term := []uint64{1, 2, 3, 4, 5}, uint64(1)<<(lineageBits+electionBits)
	empty := &consensuspb.ProbeReply{
		Term: term, LastTerm: initialEntry.term, LastIndex: initialEntry.index,
		Membership: &consensuspb.Membership{Index: initialEntry.index, Voters: voters},
	}
	replies := recoveryProbe{3: empty, 4: empty, 5: empty}
	require.Equal(t, probeInsufficient, replies.evaluate(self, empty, voters))
	prefix := proto.CloneOf(empty)
	prefix.LastTerm, prefix.LastIndex = 2, 5
	require.Equal(t, probeInsufficient, recoveryProbe{3: prefix, 4: prefix, 5: prefix}.evaluate(self, prefix, voters), "the logs end before the promotion")
	replies[promoted] = &consensuspb.ProbeReply{
		Term: term + 1, LastTerm: term + 1, LastIndex: 9, Membership: &consensuspb.Membership{Index: 9, Voters: []uint64{promoted}},
	}
	require.Equal(t, probeComplete, replies.evaluate(self, empty, voters))
}

func TestFullDiskDelaysAWriteUntilThereIsSpace(t *testing.T) {
	c := startTestCluster(t, threeVoters, false)
	leader := c.waitForPreferredLeader(threeVoters...)
	follower := c.nodes[getOtherDataSite(leader.getSite())+"-1"]
	follower.setInjector(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileWrite || operation.Kind == errorfs.OpCreate {
			return syscall.ENOSPC
		}
		return nil
	})
	ctx, cancel := context.WithTimeout(t.Context(), 500*time.Millisecond)
	defer cancel()
	_, err := leader.increment(ctx, "unconfirmed", AllSites)
	require.True(t, rpc.IsTransient(err), "%v", err)
	c.waitUntil("the follower waits for space", follower.host.IsOutOfSpace)
	follower.setInjector(func(errorfs.Op) error { return nil })
	count := c.write(leader.name, "key", AllSites)
	require.Equal(t, count, c.read(follower.name, "key"))
}

func TestFailedManifestSyncStopsTheReplicasAndNotTheProcess(t *testing.T) {
	c := startTestCluster(t, fiveVoters, false)
	leader := c.waitForPreferredLeader(fiveVoters...)
	count := c.write(leader.name, "key", AllSites)
	failing := c.nodes["witness-1"]
	require.Equal(t, count, c.read(failing.name, "key"))
	failing.setInjector(func(operation errorfs.Op) error {
		if (operation.Kind == errorfs.OpFileSync || operation.Kind == errorfs.OpFileSyncData) && strings.Contains(operation.Path, "MANIFEST") {
			return errorfs.ErrInjected
		}
		return nil
	})
	_, err := failing.group.Load().store.database.AsyncFlush()
	require.NoError(t, err)
	c.waitUntil("the replica has failed", func() bool { return failing.getStatus().Failure != nil })
	require.ErrorContains(t, failing.getStatus().Failure, "MANIFEST")
	require.Greater(t, c.write(leader.name, "key", AllSites), count)
	// The database can never be closed.
	failing.transport.Close()
	require.NoError(t, failing.host.loop.stop())
	delete(c.nodes, failing.name)
}

// The first promoted replica is cut off before any other has heard of it, and the command is repeated without it.
func TestAbandonedPromotionYieldsToTheRepeatedOne(t *testing.T) {
	c := startTestCluster(t, fiveVoters, false)
	c.waitForPreferredLeader(fiveVoters...)
	c.write("east-1", "key", AllSites)
	c.read("east-2", "key")
	c.crash("west-1", "west-2")
	c.Partition([2]string{"east-1", "east-2"}, [2]string{"east-1", "witness-1"})
	c.setReplicas("east-1", "east-2", "witness-1")
	reset := func(name string) {
		node := c.nodes[name]
		c.waitUntil(name+" requires a reset", func() bool { return errors.Is(node.getStatus().Failure, ErrResetRequired) })
		require.NoError(t, node.host.ResetGroup(testGroup))
		c.startGroup(node)
	}
	for _, name := range []string{"east-1", "east-2"} {
		_, err := c.nodes[name].host.InspectGroups(t.Context(), []GroupID{testGroup})
		require.NoError(t, err)
		require.NoError(t, c.nodes[name].host.PromoteReplica(t.Context(), testGroup, 0))
		reset(name)
	}
	reset("witness-1")
	c.waitUntil("the second promotion has two voters", func() bool { return len(c.nodes["east-2"].getStatus().Voters) == 2 })
	count := c.write("east-2", "key", Majority)
	c.Heal()
	reset("east-1")
	require.Equal(t, count, c.read("east-1", "key"))
}

func TestTwoVotersNeverChooseTheSameEpoch(t *testing.T) {
	voters, chosenBy := computeIDs(fiveVoters), map[uint64]rpc.NodeID{}
	for range 1000 {
		for _, voter := range voters {
			term := chooseEpochTerm(0, voters, voter)
			require.Contains(t, []rpc.NodeID{0, voter}, chosenBy[term])
			chosenBy[term] = voter
		}
	}
}
