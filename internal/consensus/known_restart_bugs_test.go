package consensus

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/internal/consensus/consensuspb"
	"github.com/mobula-store/mobula/internal/testenv"
)

func TestKnownBugMajorityCannotElectAfterAPowerLoss(t *testing.T) {
	c := startTestCluster(t, fiveVoters, false)
	c.write("east-1", "key", AllSites)
	c.crash(fiveVoters...)
	c.start("east-1", "east-2", "witness-1")
	testenv.ExpectBug(t, "E18", c.retryRead("east-1"))
	c.start("west-1")
	require.EqualValues(t, 1, c.read("east-1", "key"))
}

// The test evaluates a voter's probe itself, because the learner's reply has to precede the last voter's.
func TestKnownBugLearnersUncommittedEntryOutdatesEveryVoter(t *testing.T) {
	const learner = 6
	membership := &consensuspb.Membership{Index: 10, Voters: []uint64{1, 2, 3, 4, 5}, Learners: []uint64{learner}}
	voterReply := &consensuspb.ProbeReply{Term: 3, LastTerm: 3, LastIndex: 20, Membership: membership}
	probe := recoveryProbe{learner: {Term: 3, LastTerm: 3, LastIndex: 21, Membership: membership}, 2: voterReply, 3: voterReply, 4: voterReply, 5: voterReply}
	require.Equal(t, probeComplete, probe.evaluate(1, voterReply, membership.Voters))
	_, best, _ := probe.summarize(voterReply)
	testenv.ExpectBugIf(t, "N1172", getLastEntry(voterReply).isBehind(best), "each voter waits for entry %d, which no voter has", best.index)
}
