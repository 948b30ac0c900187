package service_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
	"github.com/mobula-store/mobula/internal/rpc"
)

func TestUserWithARepeatedIDSeesNoJobOfItsPredecessor(t *testing.T) {
	t.Parallel()
	f := newFixture(t, startCluster(t, 1))
	f.putNumbers(1)
	status, _ := f.runToEnd(f.newSpec(mapPhase("cat")), api.JobSucceeded)
	_, err := f.jobs.GetStatus(t.Context(), &clusterpb.User{Id: f.user.Id, Name: "successor"}, status.ID, 0)
	require.Equal(t, rpc.Absent, rpc.GetCode(err))
}
