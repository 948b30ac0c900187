package service_test

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/internal/cluster/clustertest"
	"github.com/mobula-store/mobula/internal/node"
	"github.com/mobula-store/mobula/internal/node/nodetest"
	"github.com/mobula-store/mobula/internal/rpc"
)

// allocateMemory copies stdin after it has held about 150 MB for longer than any sampling interval.
const allocateMemory = `{ head -c 150000000 /dev/zero; sleep 1; } | tail -c 150000000 > /dev/null; cat`

func withLimits(phase api.Phase, limits api.Limits) api.Phase {
	phase.Limits = limits
	return phase
}

func TestPhaseLimitsApplyToTheirPhaseOnly(t *testing.T) {
	t.Parallel()
	f := newFixture(t, startCluster(t, 1))
	numbers := f.putNumbers(2)
	large := api.Limits{MemoryBytes: 400 << 20}
	spec := f.newSpec(mapPhase("cat"), withLimits(mapPhase(allocateMemory), large), reducePhase(allocateMemory, 1))
	spec.Limits, spec.Name = api.Limits{MemoryBytes: 64 << 20}, "cohort 7"
	id := f.submitJob(spec)
	status, results := f.waitForEnd(id, api.JobFailed)
	require.EqualValues(t, 2, status.SucceededCount)
	require.Equal(t, api.MemoryLimitExceeded, results[2].Error.Code)
	require.Equal(t, []any{"cohort 7", large}, []any{status.Name, status.Phases[1].Limits})

	// The retry's limit is below that of the second phase, which keeps its own.
	id, err := f.jobs.RetryJob(t.Context(), f.user, id, &api.RetryRequest{Limits: api.Limits{MemoryBytes: 300 << 20}})
	require.NoError(t, err)
	status, _ = f.waitForEnd(id, api.JobSucceeded)
	require.Equal(t, []any{numbers, large}, []any{f.readOutputs(id), status.Phases[1].Limits})

	spec = f.newSpec(mapPhase("sleep 1; cat"), withLimits(mapPhase("sleep 600"), api.Limits{TimeoutSeconds: 0.5}))
	_, results = f.waitForEnd(f.submitJob(spec), api.JobFailed)
	require.Equal(t, api.Timeout, results[0].Error.Code)
	require.Contains(t, results[0].Error.Message, "phase 1")
}

func TestTaskRunsAgainWithTwiceTheMemory(t *testing.T) {
	t.Parallel()
	// Only one node can hold a task that needs 256 MiB.
	f := newFixture(t, nodetest.New(t, nodetest.Options{Jobs: true, StorageNodesPerSite: 2, Configure: func(config *node.Config) {
		config.TaskSlots, config.TaskMemoryBytes = 2, 200<<20
		if config.Name == clustertest.West+"-storage-2" {
			config.TaskMemoryBytes = 1 << 30
		}
	}}))
	f.putObjects(map[string]string{"in/large": strings.Repeat("a\n", 1000)})
	spec := f.newSpec(mapPhase(allocateMemory), reducePhase(allocateMemory+" | wc -l", 1))
	spec.Limits.MemoryBytes, spec.MaxMemoryBytes, spec.Init = 64<<20, 300<<20, allocateMemory
	id := f.submitJob(spec)
	status, results := f.waitForEnd(id, api.JobSucceeded)
	require.Equal(t, "1000\n", f.readOutputs(id))
	require.GreaterOrEqual(t, status.RetryCount, int64(6))
	require.Equal(t, "west-storage-2", results[0].Node)

	spec = f.newSpec(mapPhase(allocateMemory))
	spec.Limits.MemoryBytes, spec.MaxMemoryBytes, spec.SplitBytes, spec.RecordLines = 64<<20, 100<<20, 1024, 1
	id = f.submitJob(spec)
	_, results = f.waitForEnd(id, api.JobFailed)
	require.Equal(t, api.MemoryLimitExceeded, results[0].Error.Code)
	require.Contains(t, results[0].Error.Message, "100 MiB")
	id, err := f.jobs.RetryJob(t.Context(), f.user, id, &api.RetryRequest{MaxMemoryBytes: 256 << 20})
	require.NoError(t, err)
	f.waitForEnd(id, api.JobSucceeded)
	require.Equal(t, strings.Repeat("a\n", 1000), f.readOutputs(id))
}

func TestMaxTasksBoundsTheRunningTasks(t *testing.T) {
	t.Parallel()
	f := newGatedFixtureWithNodes(t, 2)
	f.putNumbers(12)
	spec := f.newSpec(mapPhase(`echo "$(date +%s%N) 1"; echo started >&2; ` + f.gateCommand +
		`; sleep 0.2; echo "$(date +%s%N) -1"`))
	spec.MaxTasks = 2
	id := f.submitJob(spec)
	f.waitUntil("two tasks have started", func() bool {
		logs, err := f.jobs.GetLogs(t.Context(), f.user, id, "", false)
		return err == nil && len(slices.DeleteFunc(logs.Logs, func(log api.TaskLog) bool { return len(log.Data) == 0 })) >= 2
	})
	f.openGate()
	f.waitForEnd(id, api.JobSucceeded)
	require.Equal(t, 2, f.countPeakTasks(f.readOutputs(id)))
}

func TestInvalidControlsAreRejected(t *testing.T) {
	t.Parallel()
	f := newFixture(t, startCluster(t, 1))
	f.putNumbers(1)
	for expected, change := range map[string]func(*api.JobSpec){
		"control characters":     func(spec *api.JobSpec) { spec.Name = "a\nb" },
		"max-tasks -1":           func(spec *api.JobSpec) { spec.MaxTasks = -1 },
		"below the memory limit": func(spec *api.JobSpec) { spec.MaxMemoryBytes = 512 << 20 },
		"with max-memory":        func(spec *api.JobSpec) { spec.MaxMemoryBytes = 1 << 60 },
		"phase 1: cpu limit":     func(spec *api.JobSpec) { spec.Phases[1].Limits.CPU = -1 },
		"fit on no node":         func(spec *api.JobSpec) { spec.Phases[1].Limits.CPU = 4000 },
	} {
		spec := f.newSpec(mapPhase("cat"), reducePhase("cat", 1))
		change(&spec)
		_, err := f.jobs.SubmitJob(t.Context(), f.user, &api.SubmitRequest{Spec: spec})
		require.ErrorContains(t, err, expected)
		require.Equal(t, rpc.Invalid, rpc.GetCode(err))
	}
}
