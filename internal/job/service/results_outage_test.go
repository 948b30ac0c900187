package service_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/internal/cluster/clustertest"
	"github.com/mobula-store/mobula/internal/object"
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

func TestDryRunFollowsTheDeadlineOfItsRequest(t *testing.T) {
	t.Parallel()
	f := newFixture(t, startCluster(t, 1))
	f.putNumbers(1)
	f.cluster.KillNode("west-metadata-1")
	f.cluster.KillNode("west-metadata-2")
	// A later deadline gives a lower bound for the duration, which holds under any load.
	const extension = 3 * time.Second
	var deadline object.RequestDeadline
	start := time.Now()
	ctx := deadline.Begin(t.Context())
	deadline.ExcludeTime(start.Add(-extension))
	spec := f.newSpec(mapPhase("cat"))
	_, err := f.jobs.DryRunJob(ctx, f.user, &spec)
	require.Error(t, err)
	require.GreaterOrEqual(t, time.Since(start), object.RequestTimeout+extension)
}
