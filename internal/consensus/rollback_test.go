package consensus

import (
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/internal/consensus/consensuspb"
)

func (c *testCluster) waitForVerification(names ...string) {
	for _, name := range names {
		c.waitUntil(name+" is verified", func() (isVerified bool) {
			c.nodes[name].inspect(func(r *replica) { isVerified = r.isVerified })
			return isVerified
		})
	}
}

func TestOnlyARestartOfMostReplicasIsAGap(t *testing.T) {
	c := startMarkedCluster(t)
	mark := c.writeAndRenew(&consensuspb.Mark{Group: uint32(testGroup)})
	c.waitForVerification(fiveVoters...)
	leader := c.waitForLeader(fiveVoters...).name
	c.crash(leader)
	c.start(leader)
	successor := c.writeAndRenew(mark)
	require.Greater(t, successor.Term, mark.Term)
	require.LessOrEqual(t, successor.GapIndex, mark.Index)

	c.crash(fiveVoters...)
	c.start(fiveVoters...)
	c.reportMark(successor, fiveVoters...)
	require.Greater(t, c.writeAndRenew(successor).GapIndex, successor.Index)
}

func TestRolledBackGroupHaltsAndKeepsAnIntactReplica(t *testing.T) {
	for name, isCompacted := range map[string]bool{"append": false, "snapshot": true} {
		t.Run(name, func(t *testing.T) {
			c := startMarkedCluster(t)
			mark := c.writeAndRenew(&consensuspb.Mark{Group: uint32(testGroup)})
			others, intact := excludeNames(fiveVoters, "witness-1"), c.nodes["witness-1"]
			disks := c.copyDisks()
			c.writeRows("east-1", "later", 5, 0)
			require.NotZero(t, c.read(intact.name, "later4"))
			require.NoError(t, intact.host.flushGroups())
			c.smallLimits = isCompacted
			c.restartOn(disks, others...)
			c.reportMark(mark, others...)
			c.writeRows("east-1", "row", 20, 10<<10)
			if isCompacted {
				c.waitForCompaction(others...)
			}

			c.start(intact.name)
			c.waitUntil("the group has halted", func() bool { return c.nodes["east-1"].getStatus().HaltReason != "" })
			c.requireRefusal("east-1", "node witness-1 has seen entry")
			require.True(t, intact.getStatus().Recovering)
			require.NoError(t, intact.group.Load().store.view(0, func(database *pebble.DB) error {
				count, err := getCounter(database, "later4")
				require.NotZero(t, count)
				return err
			}))
		})
	}
}
