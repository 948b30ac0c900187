package consensus

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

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
