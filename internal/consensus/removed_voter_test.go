package consensus

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/mobula-store/mobula/internal/consensus/consensuspb"
)

// The test delivers the last appends of a leader in east itself, because the site has to fail between two packets.
func TestRemovedVoterWithTheLongestLogBlocksNoElection(t *testing.T) {
	c, _ := startReplacement(t)
	c.preferredLeader.Store(uint32(c.nodes["east-1"].id))
	leader := c.waitForPreferredLeader(sixVoters...)
	var links [][2]string
	for index, name := range sixVoters {
		for _, other := range sixVoters[:index] {
			links = append(links, [2]string{name, other})
		}
	}
	var last entryID
	var confirmedCount uint64
	c.waitUntil("the isolated replicas have equal logs and terms", func() bool {
		c.Heal()
		confirmedCount = c.write(leader.name, "key", AllSites)
		for _, name := range sixVoters {
			c.read(name, "key")
		}
		c.Partition(links...)
		isLeader, isEqual := false, true
		leader.inspect(func(r *replica) { last, isLeader = r.log.getLastID(), r.isLeader() && !r.isTransferring })
		for _, node := range c.nodes {
			node.inspect(func(r *replica) { isEqual = isEqual && r.log.getLastID() == last && r.status.Term == last.term })
		}
		return isLeader && isEqual
	})
	c.crash("east-1", "east-2")
	entries := []*raftpb.Entry{
		{Term: new(last.term), Index: new(last.index + 1), Type: raftpb.EntryConfChangeV2.Enum()},
		{Term: new(last.term), Index: new(last.index + 2)},
	}
	// With the witness's copy, the end of the joint configuration is committed. Only west-1 learns that.
	for name, entryCount := range map[string]uint64{"witness-1": 1, "west-1": 2} {
		c.nodes[name].group.Load().post(func(r *replica) {
			r.step(&raftpb.Message{
				Type: raftpb.MsgApp.Enum(), From: new(uint64(leader.id)), Term: new(last.term), LogTerm: new(last.term), Index: new(last.index),
				Entries: slices.Clone(entries[:entryCount]), Commit: new(last.index + entryCount - 1),
			})
		})
	}
	c.waitUntil("west-1 has applied its removal", func() bool { return len(c.nodes["west-1"].getStatus().Voters) == len(replacingVoters) })
	c.Heal()
	require.GreaterOrEqual(t, c.read("witness-1", "key"), confirmedCount)
	c.waitForLeader("west-2", "west-3", "witness-1")
}

func TestVoteRejectionCommitsOnlyAMatchingEntry(t *testing.T) {
	runScript(t, func(s scriptedPeers) {
		s.answerProbe(2, initialEntry)
		s.deliver(0, &consensuspb.Envelope{Messages: []*consensuspb.Message{{
			Type: int32(raftpb.MsgApp), Term: 2, LogTerm: initialEntry.term, Index: initialEntry.index, Entries: []*consensuspb.Entry{{Term: 2}, {Term: 2}},
		}}})
		assert.NoError(t, s.node.ForgetLeader())
		deliverRejection := func(committed entryID) {
			s.deliver(1, &consensuspb.Envelope{Messages: []*consensuspb.Message{{
				Type: int32(raftpb.MsgPreVoteResp), Reject: true, Term: 4, LogTerm: committed.term, Commit: committed.index,
			}}})
		}
		deliverRejection(entryID{term: 3, index: 3})
		deliverRejection(entryID{term: 2, index: 4})
		assert.Equal(t, initialEntry.index, s.log.commit)
		deliverRejection(entryID{term: 2, index: 2})
		assert.EqualValues(t, 2, s.log.commit)
		assert.EqualValues(t, 4, s.log.term)
		assert.Zero(t, s.status.Leader)
	})
}
