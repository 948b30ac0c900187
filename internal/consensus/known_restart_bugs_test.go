package consensus

import (
	"testing"

	"github.com/stretchr/testify/require"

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
