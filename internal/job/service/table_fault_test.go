package service_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
	"github.com/mobula-store/mobula/internal/cluster/clustertest"
)

// newCohortSpec has four lanes of the samples b and a, and publishes a file for each lane and each sample.
// The lanes run laneCommand, and the merges sampleCommand, before they write anything.
func (f *fixture) newCohortSpec(laneCommand, sampleCommand string) api.JobSpec {
	f.putObjects(map[string]string{"1": "1\n", "2": "2\n", "3": "3\n", "4": "4\n"})
	spec := f.newTableSpec("sample,lane,reads\nb,1,@1\na,2,@2\nb,3,@3\na,4,@4\n",
		mapPhase(laneCommand+`; cp "$reads" "$MOBULA_OUTPUT_DIR/$lane.lane"`),
		api.Phase{Type: api.ReduceFiles, GroupBy: "sample", Command: sampleCommand +
			`; echo $sample $(cat "$MOBULA_INPUT_DIR"/*.lane) | tee "$MOBULA_OUTPUT_DIR/$sample"`})
	spec.Publish = f.getURL("published/")
	return spec
}

func (f *fixture) requireWholeCohort(id string) *api.JobStatus {
	status, results := f.waitForEnd(id, api.JobSucceeded)
	require.Len(f, results, 6)
	require.Equal(f, "b 1 3\na 2 4\n", f.readOutputs(id))
	require.Equal(f, "1.lane 2.lane 3.lane 4.lane a b", f.listPublishedNames())
	require.Equal(f, "b 1 3\na 2 4\n", f.readObject(f.getURL("published/b"))+f.readObject(f.getURL("published/a")))
	return status
}

func TestCohortIsInterrupted(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		blocksGroup    bool
		isBlocked      func(*api.JobStatus) bool
		cancelledCodes []api.TaskErrorCode
		cancelledNames string
	}{
		"in a row": {
			false, func(status *api.JobStatus) bool { return status.SucceededCount == 3 },
			[]api.TaskErrorCode{"", "", "", api.Cancelled, api.Cancelled, api.Cancelled}, "1.lane 2.lane 3.lane",
		},
		"in a group": {
			true, func(status *api.JobStatus) bool { return status.EndedReducerCount == 1 },
			[]api.TaskErrorCode{"", "", "", "", "", api.Cancelled}, "1.lane 2.lane 3.lane 4.lane b",
		},
	} {
		submitBlockedJob := func(f gatedFixture) *api.JobStatus {
			spec := f.newCohortSpec("if [ $lane = 4 ]; then "+f.gateCommand+"; fi", ":")
			if test.blocksGroup {
				spec = f.newCohortSpec(":", "if [ $sample = a ]; then "+f.gateCommand+"; fi")
			}
			status := f.waitForStatus(f.submitJob(spec), test.isBlocked)
			f.putObjects(map[string]string{"4": "overwritten\n"})
			return status
		}
		t.Run("by a cancel "+name, func(t *testing.T) {
			t.Parallel()
			f := newGatedFixture(t)
			id := submitBlockedJob(f).ID
			require.NoError(t, f.jobs.CancelJob(t.Context(), f.user, id))
			_, results := f.waitForEnd(id, api.JobCancelled)
			require.Equal(t, test.cancelledCodes, listResultCodes(results))
			require.Equal(t, test.cancelledNames, f.listPublishedNames())
			f.openGate()
			f.requireWholeCohort(f.retryJob(id, api.Limits{}))
		})
		t.Run("by the loss of its scheduler "+name, func(t *testing.T) {
			t.Parallel()
			f := newGatedFixture(t)
			status := submitBlockedJob(f)
			f.cluster.KillNode(status.Scheduler)
			if strings.HasPrefix(status.Scheduler, clustertest.East) {
				f.useGateway(clustertest.West)
			}
			f.openGate()
			f.requireWholeCohort(status.ID)
		})
	}
}

func TestCohortLacksSpace(t *testing.T) {
	t.Parallel()
	for code, capacityBytes := range map[api.TaskErrorCode]uint64{api.QuotaExceeded: 1 << 30, api.OutOfSpace: 32 << 20} {
		t.Run(string(code), func(t *testing.T) {
			t.Parallel()
			f := newFixture(t, startClusterWithCapacity(t, capacityBytes))
			if code == api.QuotaExceeded {
				f.setQuota(&clusterpb.Quota{StorageBytes: new(int64(1 << 20))})
			}
			spec := f.newCohortSpec(`if [ $lane = 4 ]; then truncate -s 40M "$MOBULA_OUTPUT_DIR/large"; fi`,
				`if [ $sample = b ]; then head -c 40M /dev/zero; fi`)
			id := f.submitJob(spec)
			// The file waits for space, which would take much of the timeout of waitForEnd.
			f.waitForStatus(id, func(status *api.JobStatus) bool { return status.FailedCount == 1 })
			status, results := f.waitForEnd(id, api.JobFailed)
			require.Equal(t, []api.TaskErrorCode{"", "", "", code, code, api.UpstreamFailed}, listResultCodes(results))
			require.Equal(t, "1.lane 2.lane 3.lane", f.listPublishedNames())
			spec = f.newCohortSpec(":", ":")
			spec.Reuse, spec.Overwrite = status.ID, true
			f.requireWholeCohort(f.submitJob(spec))
		})
	}
}

// countPeakTasks takes lines with a time and +1 or -1.
func (f *fixture) countPeakTasks(events string) (peakCount int) {
	runningCount := 0
	for _, line := range slices.Sorted(strings.Lines(events)) {
		var timestamp, change int
		_, err := fmt.Sscan(line, &timestamp, &change)
		require.NoError(f, err)
		runningCount += change
		peakCount = max(peakCount, runningCount)
	}
	return peakCount
}

func TestRowsAndGroupsStayWithinTheirTaskLimit(t *testing.T) {
	t.Parallel()
	const recordInterval = `date "+%s%N +1"; sleep 0.1; date "+%s%N -1"`
	running := startCluster(t, 2)
	for _, limits := range []struct{ maxTasks, quota int }{{2, 100}, {0, 2}} {
		f := newFixture(t, running)
		f.setQuota(&clusterpb.Quota{TaskCount: new(int64(limits.quota))})
		spec := f.newTableSpec("n\n1\n2\n3\n4\n5\n6\n7\n8\n", mapPhase(recordInterval),
			api.Phase{Type: api.Reduce, GroupBy: "n", Command: "cat; " + recordInterval})
		spec.MaxTasks = limits.maxTasks
		events := f.runJob(spec)
		require.Equal(t, 32, strings.Count(events, "\n"))
		require.LessOrEqual(t, f.countPeakTasks(events), 2)
	}
}
