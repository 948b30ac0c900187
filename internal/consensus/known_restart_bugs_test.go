package consensus

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/internal/consensus/consensuspb"
	"github.com/mobula-store/mobula/internal/rpc"
	"github.com/mobula-store/mobula/internal/testenv"
)

// Each promoted replica is the only voter of another membership, so all have the same index.
func TestKnownBugTwoPromotionsChooseTheSameEpoch(t *testing.T) {
	const promotionCount = 513
	terms := map[uint64]bool{}
	for index := range promotionCount {
		voter := rpc.NodeID(index + 1)
		terms[chooseEpochTerm(0, []rpc.NodeID{voter}, voter)] = true
	}
	testenv.ExpectBugIf(t, "E4", len(terms) < promotionCount, "%d promotions have chosen %d epochs", promotionCount, len(terms))
}

// Incarnations have no order, so delayed envelopes of earlier ones can follow an envelope of the live one.
func TestKnownBugSeventeenthIncarnationHidesARestart(t *testing.T) {
	c := startTestCluster(t, threeVoters, false)
	c.waitForLeader(threeVoters...)
	restarted := c.nodes["west-1"]
	liveIncarnation := restarted.group.Load().incarnation + 1
	var isReported bool
	c.nodes["east-1"].inspect(func(r *replica) {
		for offset := range uint64(17) {
			r.learnIncarnations(r.getPeer(restarted.id), &consensuspb.Envelope{Incarnation: liveIncarnation + offset})
		}
		isReported = slices.Contains(r.knownIncarnations, liveIncarnation)
	})
	testenv.ExpectBugIf(t, "E5", !isReported, "the replica's envelopes omit the live incarnation of %s", restarted.name)
}

func TestKnownBugMajorityCannotElectAfterAPowerLoss(t *testing.T) {
	c := startTestCluster(t, fiveVoters, false)
	c.write("east-1", "key", AllSites)
	c.crash(fiveVoters...)
	c.start("east-1", "east-2", "witness-1")
	testenv.ExpectBug(t, "E18", c.retryRead("east-1"))
	c.start("west-1")
	require.EqualValues(t, 1, c.read("east-1", "key"))
}
