package job_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/internal/cluster/clustertest"
	"github.com/mobula-store/mobula/internal/rpc"
	"github.com/mobula-store/mobula/internal/testenv"
)

func TestKnownBugRunningJobsResultsNeedBothSites(t *testing.T) {
	t.Parallel()
	f := newFixture(t, startCluster(t, 1))
	f.putNumbers(1)
	id := f.submitJob(f.newSpec(mapPhase("sleep 1000")))
	for _, name := range f.cluster.ListNodeNames() {
		if f.cluster.GetConfig(name).Site == clustertest.West {
			f.cluster.KillNode(name)
		}
	}
	err := f.jobs.CheckResultOrder(t.Context(), f.user, id, false)
	testenv.ExpectBug(t, "N227", err)
	require.True(t, rpc.IsTransient(err))
	require.ErrorContains(t, err, "allow_shift=true")
}
