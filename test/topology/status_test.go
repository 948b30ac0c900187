package topology

import (
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/internal/devcluster"
	"github.com/mobula-store/mobula/test/harness"
)

func TestStatusIsReadOnlyOnBothSidesOfACutBetweenTheDataSites(t *testing.T) {
	f := newTopologyFixture(t, devcluster.Options{StorageNodes: 1})
	require.NoError(t, f.Partition(t.Context(), "east:west"))
	for _, site := range []string{east, west} {
		reader := f.newSingleAttemptClient(site)
		harness.WaitUntil(t, func(t *assert.CollectT) {
			status, err := reader.GetClusterStatus(f.t.Context())
			require.NoError(t, err)
			assert.Equal(t, api.HealthReadOnly, status.Health, status.Problems)
		})
	}
}

func TestStatusAndReadsNameObjectsWithoutACopy(t *testing.T) {
	f, ctx := newTopologyFixture(t, devcluster.Options{StorageNodes: 1}), t.Context()
	holders := []string{"east-storage-1", "west-storage-1"}
	waitForProblem := func(expected string) {
		f.waitForStatus(func(t *assert.CollectT, status *api.ClusterStatus) {
			assert.Equal(t, api.HealthUnavailable, status.Health)
			assert.Contains(t, strings.Join(status.Problems, "; "), expected)
		})
	}
	require.NoError(t, f.Kill(ctx, holders...))
	waitForProblem("objects with no copy on a live node")
	for _, name := range holders {
		require.NoError(t, os.RemoveAll(f.GetDataDirectory(name)))
	}
	require.NoError(t, f.Start(ctx, holders...))
	waitForProblem("no intact copy")
	_, _, err := f.newSingleAttemptClient(east).GetObject(ctx, topologyBucket, "object-3")
	require.ErrorContains(t, err, api.NoIntactCopy)
}
