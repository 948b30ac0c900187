package consensus

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/internal/consensus/consensuspb"
	"github.com/mobula-store/mobula/internal/rpc"
)

func (c *testCluster) inspectGroup(name string) Inspection {
	inspections, err := c.nodes[name].host.InspectGroups(c.t.Context(), nil)
	require.NoError(c.t, err)
	return inspections[0]
}

// losePromotedNode leaves east-2 as the only running replica, reset before it has received anything of the new epoch.
// It returns the count of "key".
func (c *testCluster) losePromotedNode() (confirmedCount uint64) {
	return c.loseFirstNodeOfEpoch(func() {
		c.announcePromotion("east-1", "east-2")
		c.promoteReplica("east-1")
	})
}

func (c *testCluster) promoteReplica(name string) {
	require.NoError(c.t, c.nodes[name].host.PromoteReplica(c.t.Context(), testGroup, 0))
}

func (c *testCluster) loseFirstNodeOfEpoch(beginEpoch func()) (confirmedCount uint64) {
	c.waitForPreferredLeader(fiveVoters...)
	c.writeRows("east-1", "row", 40, 4<<10)
	c.write("east-1", "key", AllSites)
	c.read("east-2", "key")
	c.crash("east-1")
	partner := c.nodes["east-2"]
	c.waitForLeader(fiveVoters[1:]...)
	confirmedCount = c.write("west-1", "key", AllSites)
	c.crash("west-1", "west-2", "witness-1")
	c.start("east-1")
	c.setReplicas("east-1", "east-2")
	beginEpoch()
	c.resetReplica("east-1")
	c.waitUntil("east-2 is superseded", func() bool { return errors.Is(partner.getStatus().Failure, ErrResetRequired) })
	c.crash("east-1")
	delete(c.nodes, "east-1")
	return confirmedCount
}

// promoteSupersededState repeats the recovery, and requires that both replicas end with confirmedCount.
func (c *testCluster) promoteSupersededState(confirmedCount uint64) {
	c.suspend("east-2")
	require.NoError(c.t, c.nodes["east-2"].host.PromoteReplica(c.t.Context(), testGroup, 0))
	c.resetReplica("east-2")
	require.Equal(c.t, confirmedCount, c.read("east-2", "key"))
	c.crash("east-2")
	c.start("east-2", "east-1")
	c.resetReplica("east-1")
	c.waitForVoters("east-1", "east-2")
	require.Equal(c.t, confirmedCount, c.read("east-1", "key"))
	c.requireEqualState("east-1", "east-2")
}

func TestSupersededStateSurvivesTheLossOfThePromotedNode(t *testing.T) {
	t.Parallel()
	for _, smallLimits := range []bool{false, true} {
		t.Run(fmt.Sprint("small limits ", smallLimits), func(t *testing.T) {
			c := startTestCluster(t, fiveVoters, smallLimits)
			confirmedCount := c.losePromotedNode()
			previous := c.inspectGroup("east-2")
			c.resetReplica("east-2")
			_, err := c.nodes["east-2"].host.deleteSuperseded(t.Context(), 0, nil)
			require.NoError(t, err)
			c.crash("east-2")
			c.start("east-2")
			current := c.inspectGroup("east-2")
			require.Equal(t, entryID{previous.LastTerm, previous.LastIndex}, entryID{current.LastTerm, current.LastIndex})
			require.True(t, current.Recovering)
			c.promoteSupersededState(confirmedCount)
		})
	}
}

func TestPromotionOfASupersededStateSurvivesCrashes(t *testing.T) {
	t.Parallel()
	for name, interrupt := range map[string]func(c *testCluster, node *testNode){
		"between the move of the database and the reset of the log": func(c *testCluster, node *testNode) {
			require.NoError(c.t, node.host.stopGroup(testGroup))
			require.NoError(c.t, node.host.keepSupersededState(node.group.Load()))
		},
		"before the promoted log is written": func(c *testCluster, node *testNode) {
			c.resetReplica(node.name)
			c.suspend(node.name)
			require.NoError(c.t, node.host.PromoteReplica(c.t.Context(), testGroup, 0))
		},
		"before the database is moved back": func(c *testCluster, node *testNode) {
			c.resetReplica(node.name)
			c.suspend(node.name)
			require.NoError(c.t, node.host.PromoteReplica(c.t.Context(), testGroup, 0))
			require.NoError(c.t, node.host.ResetGroup(testGroup))
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := startTestCluster(t, fiveVoters, true)
			confirmedCount := c.losePromotedNode()
			interrupt(c, c.nodes["east-2"])
			c.crash("east-2")
			c.start("east-2")
			c.promoteSupersededState(confirmedCount)
		})
	}
}

func TestUnusableSupersededStateIsNotReported(t *testing.T) {
	t.Parallel()
	for name, invalidate := range map[string]func(c *testCluster, node *testNode){
		"removed replica": func(c *testCluster, node *testNode) { require.NoError(c.t, node.host.RemoveGroup(testGroup)) },
		"unreadable file": func(c *testCluster, node *testNode) {
			require.NoError(c.t, node.host.stopGroup(testGroup))
			node.setInjector(func(operation errorfs.Op) error {
				if strings.HasSuffix(operation.Path, supersededLogFile) {
					return errorfs.ErrInjected
				}
				return nil
			})
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := startTestCluster(t, fiveVoters, false)
			c.losePromotedNode()
			c.resetReplica("east-2")
			invalidate(c, c.nodes["east-2"])
			c.startGroup(c.nodes["east-2"])
			require.Equal(t, initialEntry.index, c.inspectGroup("east-2").LastIndex)
		})
	}
}

func TestSupersededStateOutlastsAnUnannouncedPromotion(t *testing.T) {
	c := startTestCluster(t, fiveVoters, false)
	confirmedCount := c.loseFirstNodeOfEpoch(func() {
		c.suspend("east-1")
		c.promoteReplica("east-1")
	})
	c.resetReplica("east-2")
	c.promoteSupersededState(confirmedCount)
}

// rollBack installs a copy of the node's own database as a backup. The replica must be suspended.
func (c *testCluster) rollBack(name string, previousVoters ...string) {
	const backupID = 1
	node := c.nodes[name]
	require.NoError(c.t, node.group.Load().store.view(0, func(database *pebble.DB) error {
		snapshot := database.NewSnapshot()
		defer snapshot.Close()
		rows, _, err := readRows(snapshot, nil)
		return errors.Join(err, node.group.Load().writeRestoredRows(&consensuspb.RestoreChunk{BackupId: backupID, Last: true}, rows))
	}))
	request := &consensuspb.InstallRequest{Group: uint32(testGroup), BackupId: backupID, PreviousVoters: rpc.ConvertIDs[uint64](computeIDs(previousVoters))}
	_, err := node.host.installBackup(c.t.Context(), 0, request)
	require.NoError(c.t, err)
}

func TestStateBeforeARollbackIsNotReported(t *testing.T) {
	t.Parallel()
	for name, beginEpoch := range map[string]func(c *testCluster){
		"unannounced": func(c *testCluster) {
			c.suspend("east-1")
			c.rollBack("east-1")
		},
		"announced": func(c *testCluster) {
			c.announcePromotion("east-1", "east-2")
			c.rollBack("east-1")
		},
		"missed, and followed by a promotion": func(c *testCluster) {
			c.crash("east-2")
			c.suspend("east-1")
			c.rollBack("east-1")
			c.resetReplica("east-1")
			c.read("east-1", "key")
			c.suspend("east-1")
			c.promoteReplica("east-1")
			c.start("east-2")
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := startTestCluster(t, fiveVoters, false)
			c.loseFirstNodeOfEpoch(func() { beginEpoch(c) })
			c.resetReplica("east-2")
			require.Equal(t, initialEntry.index, c.inspectGroup("east-2").LastIndex)
		})
	}
}

func TestAbandonedLineageIsNotReported(t *testing.T) {
	c := startTestCluster(t, threeVoters, false)
	c.write("east-1", "key", AllSites)
	c.crash("west-1", "witness-1")
	c.suspend("east-1")
	require.NoError(t, c.nodes["east-1"].host.PromoteReplica(t.Context(), testGroup, 0))
	c.resetReplica("east-1")
	c.read("east-1", "key")
	c.nodes["east-1"].inspect(func(r *replica) {
		r.admitEnvelope(c.nodes["west-1"].id, &consensuspb.Envelope{RecoveryEpoch: r.getEpoch() ^ 1, LeadsOtherVoters: true})
	})
	c.resetReplica("east-1")
	require.Equal(t, initialEntry.index, c.inspectGroup("east-1").LastIndex)
}
