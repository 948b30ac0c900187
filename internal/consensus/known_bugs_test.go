package consensus

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/mobula-store/mobula/internal/consensus/consensuspb"
	"github.com/mobula-store/mobula/internal/testenv"
	"github.com/mobula-store/mobula/internal/wait"
)

func checkCount(count, confirmedCount uint64) error {
	if count < confirmedCount {
		return fmt.Errorf("a read returned count %d after count %d was confirmed", count, confirmedCount)
	}
	return nil
}

func TestKnownBugRollbackAfterEveryMarkLosesAWrite(t *testing.T) {
	c := startMarkedCluster(t)
	mark := c.writeAndRenew(&consensuspb.Mark{Group: uint32(testGroup)})
	disks := c.copyDisks()
	c.write("east-1", "later", AllSites)
	c.restartOn(disks, fiveVoters...)
	c.reportMark(mark, fiveVoters...)
	testenv.ExpectBug(t, "K5", checkCount(c.read("east-1", "later"), 1))
}

func TestKnownBugCutOffMajorityServesStaleReadsAfterAForcedRecovery(t *testing.T) {
	c := startTestCluster(t, threeVoters, false)
	promoted := c.nodes["east-1"]
	c.write(promoted.name, "key", AllSites)
	c.waitForLeader(threeVoters...)
	c.Partition([2]string{"east-1", "west-1"}, [2]string{"east-1", "witness-1"})
	_, err := promoted.host.InspectGroups(t.Context(), []GroupID{testGroup})
	require.NoError(t, err)
	require.NoError(t, promoted.host.PromoteReplica(t.Context(), testGroup, 0))
	require.NoError(t, promoted.host.ResetGroup(testGroup))
	c.startGroup(promoted)
	confirmedCount := c.write(promoted.name, "later", Majority)
	testenv.ExpectBug(t, "K6", checkCount(c.read("west-1", "later"), confirmedCount))
}

func TestKnownBugFrozenClockExtendsALease(t *testing.T) {
	c := startTestCluster(t, fiveVoters, false)
	holder, confirmedCount := c.writePastFrozenHolder(func(lease *leaseView) {
		lease.expiry, lease.wallExpiry = wait.ReadBootClock()+testTimeout, readWallClock()+testTimeout
	})
	testenv.ExpectBug(t, "K21", checkCount(c.read(holder.name, "key"), confirmedCount))
}

func TestKnownBugCrashDuringASiteLossStopsReads(t *testing.T) {
	c := startTestCluster(t, fiveVoters, false)
	c.write("east-1", "key", AllSites)
	c.crash("west-1", "west-2", "east-1")
	c.start("east-1")
	testenv.ExpectBug(t, "K27", c.retryRead("east-1"))
}

func TestKnownBugLossOfTheFirstSiteWhileTheWitnessIsStoppedStopsReads(t *testing.T) {
	c, _ := startClusterWithLeader(t, "west-1")
	c.stopWitness("east")
	c.crash("east-1", "east-2")
	c.start("witness-1")
	testenv.ExpectBug(t, "N167", c.retryRead("witness-1"))
}

// retryRead returns the last error unless a read succeeds within 3 s.
func (c *testCluster) retryRead(name string) error {
	ctx, cancel := context.WithTimeout(c.t.Context(), 3*time.Second)
	defer cancel()
	_, err := c.nodes[name].readCounter(ctx, "key")
	for err != nil && wait.Sleep(ctx, heartbeatInterval) == nil {
		_, err = c.nodes[name].readCounter(ctx, "key")
	}
	return err
}

// The witness acknowledges the end of a replacement and stops before it applies it, so its farewell names the previous membership.
func TestKnownBugMembershipChangeInvalidatesAFarewell(t *testing.T) {
	c, _ := startReplacement(t)
	witness := c.nodes["witness-1"]
	c.preferredLeader.Store(uint32(c.nodes["east-1"].id))
	c.crash("west-1", "west-2", "west-3")
	c.waitForPreferredLeader("east-1", "east-2", witness.name)
	witness.applyDelay.Store(int64(time.Hour))
	go func(group *Group) {
		_ = group.waitForStatus(t.Context(), func(*Status) bool { return false }) // It returns at the stop.
		witness.applyDelay.Store(0)
	}(witness.group.Load())
	c.write("east-1", "key", Majority)
	c.setReplicas(replacingVoters...)
	c.waitUntil("west-1 is removed", func() bool { return len(c.nodes["east-1"].getStatus().Voters) == len(replacingVoters) })
	c.stopWitness("east")
	c.start(witness.name)
	testenv.ExpectBug(t, "N220", c.retryRead(witness.name))
}

// The test delivers the last appends of a leader in east itself, because the site has to fail between two packets.
func TestKnownBugRemovedVoterWithTheLongestLogBlocksAnElection(t *testing.T) {
	c, _ := startReplacement(t)
	c.preferredLeader.Store(uint32(c.nodes["east-1"].id))
	leader := c.waitForPreferredLeader(sixVoters...)
	var links [][2]string
	for index, name := range sixVoters {
		for _, other := range sixVoters[:index] {
			links = append(links, [2]string{name, other})
		}
	}
	var last entryID
	c.waitUntil("the isolated replicas have equal logs and terms", func() bool {
		c.Heal()
		c.write(leader.name, "key", AllSites)
		for _, name := range sixVoters {
			c.read(name, "key")
		}
		c.Partition(links...)
		isLeader, isEqual := false, true
		leader.inspect(func(r *replica) { last, isLeader = r.log.getLastID(), r.isLeader() && !r.isTransferring })
		for _, node := range c.nodes {
			node.inspect(func(r *replica) { isEqual = isEqual && r.log.getLastID() == last && r.status.Term == last.term })
		}
		return isLeader && isEqual
	})
	c.crash("east-1", "east-2")
	entries := []*raftpb.Entry{
		{Term: new(last.term), Index: new(last.index + 1), Type: raftpb.EntryConfChangeV2.Enum()},
		{Term: new(last.term), Index: new(last.index + 2)},
	}
	// With the witness's copy, the end of the joint configuration is committed. Only west-1 learns that.
	for name, entryCount := range map[string]uint64{"witness-1": 1, "west-1": 2} {
		c.nodes[name].group.Load().post(func(r *replica) {
			r.step(&raftpb.Message{
				Type: raftpb.MsgApp.Enum(), From: new(uint64(leader.id)), Term: new(last.term), LogTerm: new(last.term), Index: new(last.index),
				Entries: slices.Clone(entries[:entryCount]), Commit: new(last.index + entryCount - 1),
			})
		})
	}
	c.waitUntil("west-1 has applied its removal", func() bool { return len(c.nodes["west-1"].getStatus().Voters) == len(replacingVoters) })
	c.Heal()
	testenv.ExpectBug(t, "N313", c.retryRead("witness-1"))
}
