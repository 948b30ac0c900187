package consensus

import (
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

// failTableReads flushes the nodes' databases, and makes the first block of every table unreadable.
func (c *testCluster) failTableReads(names ...string) {
	for _, name := range names {
		c.read(name, "key")
		c.nodes[name].setInjector(func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpFileReadAt && operation.Offset == 0 && strings.HasSuffix(operation.Path, tableSuffix) && !c.hasDiscardedDatabase(name) {
				return syscall.EIO
			}
			return nil
		})
		require.NoError(c.t, c.nodes[name].host.flushGroups())
	}
}

func (c *testCluster) hasDiscardedDatabase(name string) bool {
	return c.nodes[name].getStatus().DiscardCount > 0
}

func TestUnreadableDatabaseIsRebuilt(t *testing.T) {
	c := startTestCluster(t, threeVoters, false)
	count := c.write("east-1", "key", AllSites)
	c.failTableReads("west-1", "witness-1")
	c.waitUntil("both databases are discarded", func() bool {
		c.waitForLeader(threeVoters...).group.Load().CompareState()
		return c.hasDiscardedDatabase("west-1") && c.hasDiscardedDatabase("witness-1")
	})
	require.GreaterOrEqual(t, c.read("west-1", "key"), count)
	require.False(t, c.hasDiscardedDatabase("east-1"))
}

func TestDatabasesStayIfAllAreUnreadable(t *testing.T) {
	c := startTestCluster(t, threeVoters, false)
	c.write("east-1", "key", AllSites)
	c.failTableReads(threeVoters...)
	for _, name := range threeVoters {
		c.waitUntil("the hash of "+name+" has failed", func() (hasFailed bool) {
			c.waitForLeader(threeVoters...).group.Load().CompareState()
			c.nodes[name].inspect(func(r *replica) { hasFailed = r.hashReadError != nil && r.hashedDatabase.damage.Load() == nil })
			return hasFailed
		})
	}
	require.False(t, slices.ContainsFunc(threeVoters, c.hasDiscardedDatabase))
}
