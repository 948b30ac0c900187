package consensus

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/internal/rpc"
)

func TestLeadershipIsNotRebalancedWhileAReplicaFetchesASnapshot(t *testing.T) {
	c := startTestCluster(t, fiveVoters, true)
	sources := excludeNames(fiveVoters, "west-2")
	c.write("west-2", "key", AllSites)
	c.crash("west-2")
	c.writeRows("east-1", "row", 50, 100<<10)
	c.waitForCompaction(sources...)
	// Every source appears to be sending its maximum of snapshots.
	for _, name := range sources {
		service := c.nodes[name].host.snapshots
		service.mutex.Lock()
		for id := range uint64(maxTransferCount) {
			service.transfers[id] = nil
		}
		service.mutex.Unlock()
	}
	c.start("west-2")

	var isTransferring bool
	c.waitUntil("a suitable leader has ticked with a preferred successor", func() (hasTicked bool) {
		leader := c.waitForLeader(sources...)
		successor := rpc.ComputeNodeID(excludeNames([]string{"east-1", "east-2"}, leader.name)[0])
		leader.inspect(func(r *replica) {
			p := r.getPeer(successor)
			if hasTicked = r.isLeader() && !r.isTransferring && r.isSuitableLeader() && p.isLive() && p.canLead && r.getPeer(rpc.ComputeNodeID("west-2")).isLive(); hasTicked {
				c.preferredLeader.Store(uint32(successor))
				p.eligibleSince, r.nextTransferTime = r.loop.now-rebalanceDelay, 0
				r.tickLeader()
				isTransferring = r.isTransferring
			}
		})
		return hasTicked
	})
	require.False(t, isTransferring)

	for _, name := range sources {
		service := c.nodes[name].host.snapshots
		service.mutex.Lock()
		clear(service.transfers)
		service.mutex.Unlock()
	}
	c.waitForPreferredLeader(fiveVoters...)
}
