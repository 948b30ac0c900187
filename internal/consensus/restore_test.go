package consensus

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/internal/link"
)

func (c *testCluster) isolateSite(site string) {
	c.SetCuts(append(link.ParseDirections("east:west"), link.ParseDirections(site+":witness")...)...)
}

// rollBackInIsolatedSite installs a backup on east-1, which only east-2 hears of.
func rollBackInIsolatedSite(t *testing.T) *testCluster {
	c := startTestCluster(t, fiveVoters, false)
	c.write("east-1", "key", AllSites)
	c.read("west-1", "key")
	c.isolateSite("east")
	c.suspend("east-1")
	c.rollBack("east-1", fiveVoters...)
	c.resetReplica("east-1")
	c.resetReplica("east-2")
	c.crash("east-1")
	c.start("east-1")
	c.waitUntil("east-1 has heard east-2, and waits for a majority", func() (isWaiting bool) {
		c.nodes["east-1"].inspect(func(r *replica) {
			isWaiting = r.recoveryProbe[c.nodes["east-2"].id] != nil && strings.Contains(r.status.Blocker, "previous voters")
		})
		return isWaiting
	})
	_, err := c.nodes["east-1"].readCounter(t.Context(), "key")
	require.Error(t, err)
	return c
}

func TestRollbackServesOnceAMajorityHasJoined(t *testing.T) {
	c := rollBackInIsolatedSite(t)
	c.isolateSite("west")
	c.resetReplica("witness-1")
	require.Positive(t, c.read("east-1", "key"))
}

func TestIsolatedRollbackYieldsToItsRepetition(t *testing.T) {
	c := rollBackInIsolatedSite(t)
	c.suspend("west-1")
	c.rollBack("west-1", fiveVoters...)
	for _, name := range []string{"west-1", "west-2", "witness-1"} {
		c.resetReplica(name)
	}
	confirmedCount := c.write("west-1", "later", Majority)
	c.SetCuts()
	c.resetReplica("east-1")
	c.resetReplica("east-2")
	require.GreaterOrEqual(t, c.read("east-1", "later"), confirmedCount)
}
