package consensus

import (
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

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

func TestReplicaBehindItsProbeConfirmsNoPeer(t *testing.T) {
	var reply *consensuspb.ProbeReply
	runScript(t, func(s scriptedPeers) {
		s.answerProbe(4, entryID{term: 4, index: 20})
		assert.True(t, s.isVerified)
		reply = s.buildProbeReply()
	})
	runScript(t, func(s scriptedPeers) {
		reply.Incarnation = s.group.incarnation
		for i := range s.ids {
			s.deliver(i, &consensuspb.Envelope{ProbeReply: reply})
		}
		assert.False(t, s.isIsolated)
		assert.False(t, s.isVerified)
	})
}

func TestProbeOfUnverifiedPeersEndsAnEarlierVerification(t *testing.T) {
	runScript(t, func(s scriptedPeers) {
		s.answerProbe(4, entryID{term: 4, index: 20})
		assert.True(t, s.isVerified)
		s.recoveryProbe = recoveryProbe{}
		for i := range s.ids {
			s.deliver(i, &consensuspb.Envelope{Unverified: true, ProbeReply: &consensuspb.ProbeReply{Incarnation: s.group.incarnation, Term: 4, LastTerm: 4, LastIndex: 19}})
		}
		assert.EqualValues(t, 19, s.probeEntry.index)
		assert.False(t, s.isVerified)
	})
}

func TestLeaderVerifiesOnlyALogWithItsConfirmedEntries(t *testing.T) {
	runScript(t, func(s scriptedPeers) {
		s.answerProbe(2, initialEntry)
		s.isVerified = false
		for range 4 {
			last := s.log.getLastID()
			s.deliver(0, &consensuspb.Envelope{SiteIndex: 5, Messages: []*consensuspb.Message{{
				Type: int32(raftpb.MsgApp), Term: 2, LogTerm: last.term, Index: last.index, Commit: last.index + 1, Entries: []*consensuspb.Entry{{Term: 2}},
			}}})
			s.tickRollbackEvidence()
			assert.Equal(t, last.index+1, s.log.commit)
			assert.Equal(t, s.log.commit == 5, s.isVerified, "at index %d", s.log.commit)
		}
	})
}
