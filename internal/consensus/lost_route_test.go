package consensus

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/internal/link"
)

func TestLeaderWithoutRouteHandsOverUntilItReachesAllSites(t *testing.T) {
	c := startTestCluster(t, fiveVoters, false)
	leader := c.waitForPreferredLeader(fiveVoters...)
	var reachesAllSites, hasLostRoute atomic.Bool
	hasLostRoute.Store(true)
	c.SetCuts(link.ParseDirections(leader.name + ":" + getOtherDataSite(leader.getSite()))...)
	leader.inspect(func(r *replica) {
		r.loop.host.config.GetRouteHealth = func() (bool, bool) { return reachesAllSites.Load(), hasLostRoute.Load() }
	})
	others := excludeNames(fiveVoters, leader.name)
	c.writeOnce(c.waitForLeader(others...).name, "key", AllSites)

	// That is its state after a restart.
	hasLostRoute.Store(false)
	time.Sleep(2 * rebalanceDelay)
	require.NotEqual(t, leader.id, leader.getStatus().Leader)

	c.Heal()
	reachesAllSites.Store(true)
	require.Equal(t, leader, c.waitForPreferredLeader(fiveVoters...))
}
