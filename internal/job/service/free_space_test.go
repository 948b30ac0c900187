package service_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/internal/node"
	"github.com/mobula-store/mobula/internal/node/nodetest"
	"github.com/mobula-store/mobula/internal/testenv"
)

func startSmallCluster(t *testing.T) *nodetest.Cluster {
	return nodetest.New(t, nodetest.Options{Jobs: true, StorageNodesPerSite: 1, Configure: func(config *node.Config) {
		config.TaskSlots, config.StorageCapacityBytes = 4, 64<<20
	}})
}

func TestEndedJobsYieldTheirSpaceToObjects(t *testing.T) {
	t.Parallel()
	f := newFixture(t, startSmallCluster(t))
	other := newFixture(t, f.cluster)
	f.putNumbers(1)
	other.putNumbers(1)
	small, _ := other.runToEnd(other.newSpec(mapPhase("head -c 2M /dev/zero"), reducePhase("wc -c", 1)), api.JobSucceeded)
	spec := f.newSpec(mapPhase("head -c 24M /dev/zero"), reducePhase("wc -c", 1))
	large, _ := f.runToEnd(spec, api.JobSucceeded)
	f.putObjects(map[string]string{"first": strings.Repeat("a", 9<<20)})
	f.waitUntil("the large job's outputs are evicted", func() bool { return !f.hasIntermediates(large.ID) })
	require.True(t, other.hasIntermediates(small.ID))
	require.Equal(t, fmt.Sprintln(24<<20), f.readOutputs(large.ID))
}

func TestRunningJobsLeaveSpaceForWrites(t *testing.T) {
	t.Parallel()
	f := newFixture(t, startSmallCluster(t))
	f.putNumbers(1)
	id := f.submitJob(f.newSpec(mapPhase("head -c 30M /dev/zero"), reducePhase("sleep 1000", 1)))
	f.waitForStatus(id, func(status *api.JobStatus) bool { return status.SucceededCount == 1 })
	f.putObjects(map[string]string{"object": strings.Repeat("a", 26<<20)})
	f.waitUntil("a small intermediate output is refused", func() bool {
		// The reducer fails the job also if the scheduler has not measured the space yet.
		_, results := f.runToEnd(f.newSpec(mapPhase(storedOutput), reducePhase("false", 1)), api.JobFailed)
		return results[0].Error != nil && results[0].Error.Code == api.OutOfSpace
	})
	require.Equal(t, "000\n", f.runJob(f.newSpec(mapPhase("cat"), reducePhase("cat", 1))), "an inline output needs no space")
	require.Len(t, f.runJob(f.newSpec(mapPhase("head -c 4M /dev/zero"))), 4<<20)
	require.True(t, f.hasIntermediates(id))
}

func TestKnownBugEndedJobKeepsSpaceFromARunningOne(t *testing.T) {
	t.Parallel()
	f := newFixture(t, startSmallCluster(t))
	f.putNumbers(1)
	f.runToEnd(f.newSpec(mapPhase("head -c 8M /dev/zero"), reducePhase("wc -c", 1)), api.JobSucceeded)
	f.putObjects(map[string]string{"object": strings.Repeat("a", 26<<20)})
	// The map keeps writing until the scheduler has measured the space.
	id := f.submitJob(f.newSpec(mapPhase("head -c 15M /dev/zero; while [ $SECONDS -lt 45 ]; do sleep 0.2; echo; done"), reducePhase("wc -c", 1)))
	var violation error
	if f.waitForStatus(id, func(status *api.JobStatus) bool { return status.State != api.JobRunning }).State == api.JobFailed {
		_, results := f.waitForEnd(id, api.JobFailed)
		require.Equal(t, api.OutOfSpace, results[0].Error.Code)
		violation = fmt.Errorf("a job that needs 15 of the 38 MiB that objects leave failed: %s", results[0].Error.Message)
	}
	testenv.ExpectBug(t, "N279", violation)
}
