package consensus

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/internal/consensus/consensuspb"
	"github.com/mobula-store/mobula/internal/rpc"
)

func (c *testCluster) waitForLiveIncarnation(node *testNode, recipients ...string) {
	for _, recipient := range recipients {
		c.waitUntil(recipient+" knows the live incarnation", func() (isKnown bool) {
			c.nodes[recipient].inspect(func(r *replica) { isKnown = len(r.getPeer(node.id).possibleIncarnations) <= 1 })
			return isKnown
		})
	}
}

// stopGracefully returns once each of recipients has the node's shutdown record.
func (c *testCluster) stopGracefully(name string, recipients ...string) {
	node := c.nodes[name]
	c.waitForVerification(name)
	c.waitForLiveIncarnation(node, recipients...)
	require.NoError(c.t, node.host.Close())
	for _, recipient := range recipients {
		c.waitUntil(recipient+" has the shutdown record", func() (hasShutdownRecord bool) {
			c.nodes[recipient].inspect(func(r *replica) {
				hasShutdownRecord = r.getPeer(node.id).record.GetIncarnation() == node.group.Load().incarnation
			})
			return hasShutdownRecord
		})
	}
	node.transport.Close()
	node.host = nil
}

// stopWitness requires that the shutdown record goes to expectedSite. It waits for the choice beyond handoverTimeout, which an overloaded machine can exceed.
func (c *testCluster) stopWitness(expectedSite string) {
	witness := c.nodes["witness-1"]
	c.waitUntil("the witness has chosen site "+expectedSite, func() (isChosen bool) {
		witness.inspect(func(r *replica) {
			r.beginHandover(make(chan struct{}))
			isChosen = r.findAnsweringSite() == expectedSite
		})
		return isChosen
	})
	c.stopGracefully(witness.name, expectedSite+"-1", expectedSite+"-2")
}

func (c *testCluster) isIsolated(name string) (isIsolated bool) {
	c.nodes[name].inspect(func(r *replica) { isIsolated = r.isIsolated })
	return isIsolated
}

// startClusterWithLeader returns five verified voters that follow leader, and the confirmed count of "key".
func startClusterWithLeader(t *testing.T, leader string) (c *testCluster, count uint64) {
	c = startTestCluster(t, fiveVoters, false)
	c.preferredLeader.Store(uint32(c.nodes[leader].id))
	c.waitForPreferredLeader(fiveVoters...)
	c.waitForVerification(fiveVoters...)
	return c, c.write(leader, "key", AllSites)
}

func TestGracefulRestartsDuringASiteLossKeepTheQuorum(t *testing.T) {
	c, survivors := startTestCluster(t, fiveVoters, false), []string{"east-1", "east-2", "witness-1"}
	c.waitForLeader(fiveVoters...)
	for _, name := range fiveVoters {
		c.crash(name)
		c.start(name)
		c.waitForLeader(fiveVoters...)
	}
	count := c.write("east-1", "key", AllSites)
	c.crash("west-1", "west-2")
	for range 2 {
		for _, name := range survivors {
			c.waitForPreferredLeader(survivors...)
			c.stopGracefully(name, excludeNames(survivors, name)...)
			c.start(name)
			require.GreaterOrEqual(t, c.read(name, "key"), count)
		}
	}
}

// The witness has heard last from the leader, whose site is lost.
func TestWitnessThatStopsJustAfterASiteLossRejoins(t *testing.T) {
	for lostSite, site := range map[string]string{"east": "west", "west": "east"} {
		t.Run(lostSite, func(t *testing.T) {
			c, count := startClusterWithLeader(t, lostSite+"-1")
			c.crash(lostSite+"-1", lostSite+"-2")
			c.stopWitness(site)
			c.start("witness-1")
			require.GreaterOrEqual(t, c.read("witness-1", "key"), count)
		})
	}
}

func TestStoppedWitnessRejoinsAfterTheLossOfTheSecondSite(t *testing.T) {
	c, count := startClusterWithLeader(t, "west-1")
	c.stopWitness("east")
	c.crash("west-1", "west-2")
	c.start("witness-1")
	require.GreaterOrEqual(t, c.read("witness-1", "key"), count)
}

// The only other surviving holder of the entry is the restarted replica, whose disk has lost it.
func TestShutdownRecordKeepsAnOldDiskFromElectingALogWithoutItsEntry(t *testing.T) {
	c := startTestCluster(t, fiveVoters, false)
	c.preferredLeader.Store(uint32(c.nodes["west-1"].id))
	c.waitForPreferredLeader(fiveVoters...)
	c.waitForVerification(fiveVoters...)
	oldDisk := c.nodes["east-1"].disk.CrashClone(vfs.CrashCloneCfg{})
	c.Partition([2]string{"east-2", "west-1"}, [2]string{"east-2", "west-2"}, [2]string{"witness-1", "west-1"}, [2]string{"witness-1", "west-2"})
	count := c.write("west-1", "key", AllSites)
	c.stopGracefully("east-1", "east-2", "witness-1")
	c.crash("west-1", "west-2")
	c.nodes["east-1"].disk = oldDisk
	c.start("east-1")
	c.waitUntil("the probe has ended", func() bool { return !c.isIsolated("east-1") })
	require.Never(t, func() bool {
		answer, err := c.nodes["east-2"].readCounter(t.Context(), "key")
		return err == nil && answer < count
	}, 3*time.Second, heartbeatInterval)
}

func TestShutdownRecordServesOnlyTheNextIncarnation(t *testing.T) {
	c := startTestCluster(t, fiveVoters, false)
	c.waitForLeader(fiveVoters...)
	c.stopGracefully("east-1", "east-2", "witness-1")
	c.start("east-1")
	c.write("east-1", "key", AllSites)
	c.crash("east-1", "west-1", "west-2")
	c.start("east-1")
	require.Never(t, func() bool { return !c.isIsolated("east-1") }, 2*time.Second, heartbeatInterval)
}

// The transport closes directly after the host, and drops the messages that it has not written.
func TestStopWaitsForTheDeliveryOfItsShutdownRecord(t *testing.T) {
	c, count := startClusterWithLeader(t, "east-2")
	c.crash("west-1", "west-2")
	node, witness := c.nodes["east-1"], c.nodes["witness-1"]
	c.waitForLiveIncarnation(node, "east-2", "witness-1")
	var attemptCount atomic.Int32
	shutdownRecordMethod.HandleInline(witness.transport, func(from rpc.NodeID, envelope *consensuspb.Envelope, reply func(*rpc.Empty, error)) {
		if attemptCount.Add(1) == 1 {
			reply(nil, rpc.Errorf(rpc.Unreachable, "injected connection failure"))
		} else {
			witness.host.loop.receiveShutdownRecord(from, envelope, reply)
		}
	})
	node.host.shutdownRecordTimeout = testTimeout
	require.NoError(t, node.host.Close())
	node.transport.Close()
	c.start(node.name)
	require.GreaterOrEqual(t, c.read(node.name, "key"), count)
}
