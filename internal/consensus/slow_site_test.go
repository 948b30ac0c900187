package consensus

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/internal/rpc"
)

func TestLeastLateHostOfASlowSiteEndsItsHoldDownFirst(t *testing.T) {
	for lateTicks, expected := range map[uint64]time.Duration{0: minReturnDelay, math.MaxUint64: minReturnDelay + 64*returnDelayPerLateTick} {
		health := hostHealth{lateTicks: [2]uint64{lateTicks}}
		health.slowHoldDown.extend(0, time.Hour, time.Hour)
		for tick := range 1000 {
			require.False(t, health.recordSiteTick(tick%10 != 9, 0), "the majority is slow only briefly")
		}
		now := tickInterval
		for !health.recordSiteTick(true, now) {
			now += tickInterval
		}
		require.Equal(t, expected, now)
		require.False(t, health.slowHoldDown.isActive(now))

		health.lateTicks[0] = math.MaxUint64
		require.False(t, health.recordOutlier(now+minSlowHoldDown-tickInterval))
		require.True(t, health.recordOutlier(now+minSlowHoldDown))
	}
}

func TestSiteWhoseHostsAreAllSlowGetsItsLeaderBack(t *testing.T) {
	c := startTestCluster(t, fiveVoters, false)
	preferred := c.waitForPreferredLeader(fiveVoters...)
	var site []*testNode
	var ids []rpc.NodeID
	for _, node := range c.nodes {
		if node.getSite() == preferred.getSite() {
			site, ids = append(site, node), append(ids, node.id)
		}
	}
	for _, node := range site {
		node.inspect(func(r *replica) { r.loop.slowHoldDown.extend(r.loop.now, time.Hour, time.Hour) })
		c.waitUntil("the other site leads", func() bool { return c.waitForLeader(fiveVoters...).getSite() != node.getSite() })
	}
	// Followers learn of each other's slowness from the cluster's liveness table.
	for _, node := range site {
		node.transport.SetSlowNodes(ids)
	}
	c.waitUntil("no host of the site declares itself slow", func() bool { return !site[0].host.HasLateTicks() && !site[1].host.HasLateTicks() })
	for _, node := range site {
		node.transport.SetSlowNodes(nil)
	}
	c.waitUntil("the preferred replica leads again", func() bool { return preferred.getStatus().Leader == preferred.id })
}
