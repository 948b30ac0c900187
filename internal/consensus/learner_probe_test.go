package consensus

import (
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/mobula-store/mobula/internal/consensus/consensuspb"
)

// One voter stays down, so each probe lasts long enough for the learner's reply.
func TestVotersElectDespiteALearnersUncommittedEntry(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, fiveVoters)
	var hasLearner atomic.Bool
	c.adjustConfig = func(node *testNode, config *Config) {
		// The loop calls DataSites before each tick, and a leader without desired voters changes nothing.
		config.DataSites = func() []string {
			if group := node.group.Load(); group != nil && len(group.GetStatus().Learners) > 0 && !hasLearner.Swap(true) {
				c.setReplicas()
			}
			return c.dataSites
		}
	}
	c.start(fiveVoters...)
	c.waitForVerification(fiveVoters...)
	c.setReplicas(replacingVoters...)
	c.start("west-3")
	learner := c.nodes["west-3"]
	c.waitUntil("west-3 is a learner", func() bool { return hasLearner.Load() && len(learner.getStatus().Learners) > 0 })
	confirmedCount := c.write("east-1", "key", AllSites)
	c.crash(fiveVoters...)
	learner.inspect(func(r *replica) {
		last, term := r.log.getLastID(), r.log.term+10
		r.step(&raftpb.Message{
			Type: raftpb.MsgApp.Enum(), From: new(uint64(c.nodes["west-1"].id)), To: new(uint64(r.self)), Term: &term, LogTerm: &last.term, Index: &last.index,
			Entries: []*raftpb.Entry{{Term: &term, Index: new(last.index + 1), Type: raftpb.EntryNormal.Enum()}},
		})
		r.handleReady()
		require.Equal(t, term, r.log.getLastID().term)
	})
	c.setReplicas(replacingVoters...)
	c.start(excludeNames(fiveVoters, "west-1")...)
	require.Equal(t, confirmedCount, c.read("east-1", "key"))
	c.requireEqualState(replacingVoters...)
}

func TestProbeIgnoresALearnerOnlyIfMostVotersHaveALog(t *testing.T) {
	const learner, restoredTerm = 6, 1<<40 + 1
	voters := []uint64{1, 2, 3, 4, 5}
	newReply := func(lastTerm, lastIndex uint64) *consensuspb.ProbeReply {
		membership := &consensuspb.Membership{Index: 10, Voters: voters, Learners: []uint64{learner}}
		return &consensuspb.ProbeReply{Term: restoredTerm, LastTerm: lastTerm, LastIndex: lastIndex, Membership: membership}
	}
	intact, ahead, empty, prefix := newReply(restoredTerm, 20), newReply(restoredTerm, 21), newReply(initialEntry.term, initialEntry.index), newReply(3, 8)
	for name, test := range map[string]struct {
		probe     recoveryProbe
		isIgnored bool
	}{
		"all are intact":              {recoveryProbe{2: intact, 3: intact, 4: intact, 5: intact}, true},
		"one is silent":               {recoveryProbe{2: intact, 3: intact, 4: intact}, true},
		"two are silent":              {recoveryProbe{2: intact, 3: intact}, false},
		"two are empty":               {recoveryProbe{2: intact, 3: intact, 4: empty, 5: empty}, true},
		"three are empty":             {recoveryProbe{2: intact, 3: empty, 4: empty, 5: empty}, false},
		"three have an earlier epoch": {recoveryProbe{2: intact, 3: prefix, 4: prefix, 5: prefix}, false},
	} {
		test.probe[learner] = ahead
		require.Equal(t, test.isIgnored, test.probe.selectVoterReplies(1, intact, voters)[learner] == nil, name)
	}
}
