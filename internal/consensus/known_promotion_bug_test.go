package consensus

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/internal/testenv"
)

// The command reaches no other replica, so none has an announcement. The promoted node crashes, and they regain a quorum without it.
func TestKnownBugInterruptedPromotionSupersedesLaterWrites(t *testing.T) {
	c := startTestCluster(t, fiveVoters, false)
	promoted := c.nodes["east-1"]
	c.write(promoted.name, "key", AllSites)
	var cuts [][2]string
	for _, name := range []string{"east-2", "west-1", "west-2", "witness-1"} {
		cuts = append(cuts, [2]string{promoted.name, name})
	}
	c.Partition(cuts...)
	_, err := promoted.host.InspectGroups(t.Context(), []GroupID{testGroup})
	require.NoError(t, err)
	require.NoError(t, promoted.host.PromoteReplica(t.Context(), testGroup, 0))
	c.crash(promoted.name)
	confirmedCount := c.write("east-2", "later", AllSites)
	c.Partition()
	c.start(promoted.name)
	c.waitUntil("the reset of east-2", func() bool {
		return errors.Is(c.nodes["east-2"].getStatus().Failure, ErrResetRequired)
	})
	testenv.ExpectBug(t, "N915", checkCount(c.read(promoted.name, "later"), confirmedCount))
}
