package job_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/internal/cluster/clustertest"
)

func TestRunningJobsResultsAreListedWithoutASite(t *testing.T) {
	t.Parallel()
	f := newFixture(t, startCluster(t, 1))
	f.putNumbers(1)
	id := f.submitJob(f.newSpec(mapPhase("sleep 1000")))
	for _, name := range f.cluster.ListNodeNames() {
		if f.cluster.GetConfig(name).Site == clustertest.West {
			f.cluster.KillNode(name)
		}
	}
	require.Eventually(t, func() bool { return f.jobs.CheckResultOrder(t.Context(), f.user, id, false) == nil }, time.Minute, 10*time.Millisecond)
	require.True(t, f.getRecord(id).HasPartialListing)
}
