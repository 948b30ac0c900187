package service_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/internal/link"
	"github.com/mobula-store/mobula/internal/maintenance/topology"
)

// The node still hears its scheduler, and has the only task of some jobs, whose output is too large to travel with its result.
func TestJobsOutlastNodeWithoutRoute(t *testing.T) {
	t.Parallel()
	f := newFixture(t, startCluster(t, 2))
	content := strings.Repeat("line\n", 400)
	inputs := map[string]string{}
	for index := range 8 {
		inputs[fmt.Sprint("in/", index)] = content
	}
	f.putObjects(inputs)
	f.cluster.Links.SetCuts(link.ParseDirections("east-storage-1:west")...)
	var ids []string
	for key := range inputs {
		spec := f.newSpec(mapPhase("cat"))
		spec.Inputs = []string{f.getURL(key)}
		ids = append(ids, f.submitJob(spec))
	}
	for _, id := range ids {
		f.waitForEnd(id, api.JobSucceeded)
		require.Equal(t, content, f.readOutputs(id))
	}
	f.waitUntil("the status names the node", func() bool {
		status := topology.NewAdministrator(f.objects).GetStatus(t.Context())
		return status.Health == api.HealthDegraded &&
			slices.Contains(status.Problems, "other nodes reach site west, but there is no route to it from: east-storage-1")
	})
}
