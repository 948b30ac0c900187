package consensus

import (
	"math/bits"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/internal/consensus/consensuspb"
	"github.com/mobula-store/mobula/internal/rpc"
)

var (
	sixVoters       = slices.Concat(fiveVoters, []string{"west-3"})
	replacingVoters = excludeNames(sixVoters, "west-1")
)

// startReplacement returns a cluster that stays in the step after the promotion of west-3, which replaces west-1, and the confirmed count of "key".
func startReplacement(t *testing.T) (c *testCluster, count uint64) {
	t.Parallel()
	c = newTestCluster(t, fiveVoters)
	var isPromoted atomic.Bool
	c.adjustConfig = func(node *testNode, config *Config) {
		dataSites, setReplicas := c.dataSites, c.setReplicas
		// The loop calls DataSites before each tick, and a leader without desired voters changes nothing.
		config.DataSites = func() []string {
			if group := node.group.Load(); group != nil && len(group.GetStatus().Voters) == len(sixVoters) && !isPromoted.Swap(true) {
				setReplicas()
			}
			return dataSites
		}
	}
	c.start(fiveVoters...)
	c.waitForVerification(fiveVoters...)
	c.setReplicas(replacingVoters...)
	c.start("west-3")
	c.waitForVoters(sixVoters...)
	return c, c.write("east-1", "key", AllSites)
}

func TestSiteLossDuringAReplacementKeepsTheQuorum(t *testing.T) {
	for _, lost := range [][]string{{"east-1", "east-2"}, {"west-1", "west-2", "west-3"}} {
		t.Run(lost[0], func(t *testing.T) {
			c, count := startReplacement(t)
			c.crash(lost...)
			require.Greater(t, c.write("witness-1", "key", Majority), count)
			c.setReplicas(replacingVoters...)
			c.waitUntil("west-1 is removed", func() bool { return len(c.nodes["witness-1"].getStatus().Voters) == len(replacingVoters) })
			c.write("witness-1", "key", Majority)
		})
	}
}

func TestReplacementSurvivesRestartsAndAReversal(t *testing.T) {
	c, count := startReplacement(t)
	for _, name := range sixVoters {
		require.NoError(t, c.nodes[name].host.flushGroups())
		c.crash(name)
		c.start(name)
		c.waitForLeader(sixVoters...)
	}
	c.crash("west-1", "west-2", "west-3")
	require.Greater(t, c.write("witness-1", "key", Majority), count)
	c.start("west-1", "west-2", "west-3")
	c.preferredLeader.Store(uint32(c.nodes["west-1"].id))
	c.setReplicas(fiveVoters...)
	c.waitForVoters(fiveVoters...)
	c.requireEqualState(fiveVoters...)
}

func TestForcedRecoveryEndsAReplacement(t *testing.T) {
	for _, name := range []string{"west-1", "west-3"} {
		t.Run(name, func(t *testing.T) {
			c, _ := startReplacement(t)
			promoted, count := c.nodes[name], c.read(name, "key")
			c.crash(excludeNames(sixVoters, name)...)
			_, err := promoted.host.InspectGroups(t.Context(), []GroupID{testGroup})
			require.NoError(t, err)
			require.NoError(t, promoted.host.PromoteReplica(t.Context(), testGroup, 0))
			require.NoError(t, promoted.host.ResetGroup(testGroup))
			c.startGroup(promoted)
			require.Greater(t, c.write(name, "key", Majority), count)
			c.waitForVoters(name)
		})
	}
}

// Voters 1, 2 and 3 are a quorum, so the probe of 1 needs 2 or 3.
func TestProbeCoversTheSmallestJointQuorum(t *testing.T) {
	reply := &consensuspb.ProbeReply{LastTerm: 1, LastIndex: 9, Membership: &consensuspb.Membership{Index: 1, Voters: []uint64{1, 2, 3, 4, 5, 6}, IncomingVoter: 6, OutgoingVoter: 5}}
	replies := recoveryProbe{4: reply, 5: reply, 6: reply}
	assert.Equal(t, probeInsufficient, replies.evaluate(1, reply, nil))
	replies[3] = reply
	assert.Equal(t, probeSufficient, replies.evaluate(1, reply, nil))
}

func TestGracefulRestartDuringAReplacementAndASiteLoss(t *testing.T) {
	c, count := startReplacement(t)
	c.crash("west-1", "west-2", "west-3")
	c.stopGracefully("east-1", "east-2", "witness-1")
	c.start("east-1")
	require.GreaterOrEqual(t, c.read("east-1", "key"), count)
}

func TestProbeReplyNamesACommittedReplacementBeforeItIsApplied(t *testing.T) {
	c := startTestCluster(t, fiveVoters, false)
	c.waitForLeader(fiveVoters...)
	witness := c.nodes["witness-1"]
	witness.applyDelay.Store(int64(time.Hour))
	defer witness.applyDelay.Store(0)
	c.write("east-1", "key", AllSites)
	c.setReplicas(replacingVoters...)
	c.start("west-3")
	expectedVoters := witness.group.Load().getDesiredVoters()
	c.waitUntil("the witness reports the new voters", func() (isReported bool) {
		witness.inspect(func(r *replica) { isReported = slices.Equal(expectedVoters, r.buildProbeReply().Membership.Voters) })
		return isReported
	})
	require.ElementsMatch(t, computeIDs(fiveVoters), witness.getStatus().Voters)
}

// The Spin models of leases and notices have a fixed membership. Their arguments rest on these intersections, which are checked for all subsets of six voters.
func TestJointQuorumsIntersectProbesAndLeaseMajorities(t *testing.T) {
	const voterCount = 6
	joint := &consensuspb.Membership{Index: 1, Voters: []uint64{1, 2, 3, 4, 5, 6}, OutgoingVoter: 5, IncomingVoter: 6}
	listMembers := func(mask uint) []uint64 {
		return slices.DeleteFunc(slices.Clone(joint.Voters), func(id uint64) bool { return mask&(1<<(id-1)) == 0 })
	}
	reply := &consensuspb.ProbeReply{LastTerm: 1, LastIndex: 9, Membership: joint}
	for quorum := range uint(1 << voterCount) {
		isOldMajority, isNewMajority := bits.OnesCount(quorum&0b011111) >= 3, bits.OnesCount(quorum&0b101111) >= 3
		require.Equal(t, isOldMajority && isNewMajority, isJointQuorum(joint, listMembers(quorum)))
		acknowledgements := make([]uint64, voterCount)
		copy(acknowledgements, listMembers(quorum))
		if getQuorumValue(acknowledgements) > 0 {
			require.True(t, isOldMajority && isNewMajority, "voters %06b suffice for a lease or a notice", quorum)
		}
		if !isOldMajority && !isNewMajority {
			continue
		}
		for _, self := range listMembers(quorum) {
			for mask := range uint(1 << voterCount) {
				probed, replies := mask&^(1<<(self-1)), recoveryProbe{}
				for _, id := range listMembers(probed) {
					replies[rpc.NodeID(id)] = reply
				}
				if replies.evaluate(rpc.NodeID(self), reply, nil) != probeInsufficient {
					require.NotZero(t, probed&quorum, "voter %d has probed %06b, and misses quorum %06b", self, probed, quorum)
				}
			}
		}
	}
}
