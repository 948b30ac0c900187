package service_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/internal/cluster/clustertest"
	"github.com/mobula-store/mobula/internal/object"
)

func (f *fixture) killSite(site string) {
	for _, name := range f.cluster.ListNodeNames() {
		if f.cluster.GetConfig(name).Site == site {
			f.cluster.KillNode(name)
		}
	}
}

func TestDryRunAndShellWorkWithoutASite(t *testing.T) {
	t.Parallel()
	f := newFixture(t, startCluster(t, 1))
	f.putNumbers(3)
	f.killSite(clustertest.West)
	// The first requests may fail during the elections.
	waitUntil := func(check func(*assert.CollectT)) {
		require.EventuallyWithT(t, check, waitTimeout, 50*time.Millisecond)
	}
	withValues := f.newSpec(mapPhase("cat"))
	withValues.Each = []api.Each{{Name: "k", Values: []string{"1", "2"}}}
	for expectedCount, spec := range map[int64]api.JobSpec{
		2: f.newTableSpec("a\n@in/000\n@in/001\n", mapPhase("cat")), 3: f.newSpec(mapPhase("cat")), 6: withValues,
	} {
		waitUntil(func(c *assert.CollectT) {
			dryRun, err := f.jobs.DryRunJob(t.Context(), f.user, &spec)
			require.NoError(c, err)
			assert.Equal(c, &api.DryRun{InputCount: expectedCount, InputBytes: 4 * expectedCount, Missing: []string{}}, dryRun)
		})
	}
	spec := &api.ShellSpec{
		Input: f.getURL("in/001"), Assets: []api.Asset{{URL: f.getURL("in/002")}}, Command: `cat "$MOBULA_INPUT_FILE" 002`,
	}
	waitUntil(func(c *assert.CollectT) {
		shell, err := f.jobs.OpenShell(t.Context(), f.user, spec)
		require.NoError(c, err)
		var stdout []byte
		for output := new(api.ShellOutput); !output.HasEnded; stdout = append(stdout, output.Stdout...) {
			output, err = f.jobs.ReadShell(t.Context(), f.user, shell.ID, output.Offset)
			require.NoError(c, err)
		}
		assert.Equal(c, "001\n002\n", string(stdout))
	})
}

func TestRunningJobsResultsAreListedWithoutASite(t *testing.T) {
	t.Parallel()
	f := newFixture(t, startCluster(t, 1))
	f.putNumbers(1)
	id := f.submitJob(f.newSpec(mapPhase("sleep 1000")))
	f.killSite(clustertest.West)
	require.Eventually(t, func() bool { return f.jobs.CheckResultOrder(t.Context(), f.user, id, false) == nil }, time.Minute, 10*time.Millisecond)
	require.True(t, f.getRecord(id).HasPartialListing)
}

func TestDryRunFollowsTheDeadlineOfItsRequest(t *testing.T) {
	t.Parallel()
	f := newFixture(t, startCluster(t, 1))
	f.putNumbers(1)
	f.cluster.KillNode("west-metadata-1")
	f.cluster.KillNode("west-metadata-2")
	f.cluster.KillNode("witness-metadata-1")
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
