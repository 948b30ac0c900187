package service_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/internal/cluster"
	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
	"github.com/mobula-store/mobula/internal/job/excerpt"
	"github.com/mobula-store/mobula/internal/job/service"
	"github.com/mobula-store/mobula/internal/rpc"
)

func formatSequence(count int) string {
	var text strings.Builder
	for number := range count {
		fmt.Fprintln(&text, number+1)
	}
	return text.String()
}

func (f *fixture) requireLog(id string, result *api.TaskResult, expectedStderr, expectedStdout string) {
	log, err := f.jobs.GetFailureLog(f.Context(), f.user, id, result.LogID)
	require.NoError(f, err)
	for actual, whole := range map[*api.StreamExcerpt]string{&log.Stderr: expectedStderr, &log.Stdout: expectedStdout} {
		headSize := min(len(whole), excerpt.PartSize)
		require.EqualValues(f, len(whole), actual.Size)
		require.True(f, whole[:headSize] == string(actual.Head) && whole[max(headSize, len(whole)-excerpt.PartSize):] == string(actual.Tail))
	}
}

func (f *fixture) countLogs(id string) int {
	return len(f.listKeys(cluster.NewIntermediateBucket(cluster.GetIntermediateBucketID(f.user.Id)), "logs/"+id))
}

func TestFailedTaskKeepsTheEndsOfItsStreams(t *testing.T) {
	t.Parallel()
	f := newFixture(t, startCluster(t, 1))
	f.putObjects(map[string]string{"in/0": "3", "in/1": "2000", "in/2": "150000", "in/3": "400000"})
	id := f.submitJob(f.newSpec(mapPhase("cat"), mapPhase(`n=$(cat); seq $n >&2; seq $((n + 1)); exit 3`), reducePhase("cat", 1)))
	_, results := f.waitForEnd(id, api.JobFailed)
	require.Equal(t, []string{"", formatSequence(3), formatSequence(4)},
		[]string{results[0].LogID, results[0].Error.Stderr, string(results[0].Stdout)})

	for name, phases := range map[string][]api.Phase{
		"phases":  {mapPhase("seq 300000 >&2; echo other"), mapPhase("echo last >&2; seq 3000; exit 1")},
		"reducer": {reducePhase("seq 300000 >&2; echo last >&2; seq 3000; exit 1", 1)},
		"timeout": {withLimits(mapPhase("seq 300000 >&2; echo last >&2; seq 3000; sleep 600"), api.Limits{TimeoutSeconds: 5})},
		"worker": {{Type: api.Worker, Command: `read -r task; seq 300000 >&2; echo last >&2
			seq 3000 > "$(sed -E 's/.*"output_file": ?"([^"]*)".*/\1/' <<< "$task")"; exit 1`}},
	} {
		t.Log(name)
		other := f.submitJob(api.JobSpec{Phases: phases, Inputs: []string{f.getURL("in/0")}})
		_, results := f.waitForEnd(other, api.JobFailed)
		f.requireLog(other, results[len(results)-1], formatSequence(300000)+"last\n", formatSequence(3000))
	}

	require.NoError(t, service.SweepIntermediates(t.Context(), f.objects.Metadata, time.Now(), func(string) bool { return true }))
	f.cluster.KillNode(results[3].Node)
	for index, count := range []int{2000, 150000, 400000} {
		f.requireLog(id, results[index+1], formatSequence(count), formatSequence(count+1))
	}
	f.cluster.StartNode(results[3].Node)
	stranger := newFixture(t, f.cluster)
	_, err := f.jobs.GetFailureLog(t.Context(), stranger.user, id, results[1].LogID)
	require.Equal(t, rpc.Absent, rpc.GetCode(err))
	require.Equal(t, 3, f.countLogs(id))
	require.NoError(t, f.jobs.RemoveJob(t.Context(), f.user, id))
	f.waitUntil("the logs are deleted", func() bool { return f.countLogs(id) == 0 })
}

func TestFailureLogsAreBoundedByTheQuota(t *testing.T) {
	t.Parallel()
	f := newFixture(t, startCluster(t, 1))
	f.putNumbers(40)
	f.setQuota(&clusterpb.Quota{StorageBytes: new(int64(1 << 20))})
	id := f.submitJob(f.newSpec(mapPhase("seq 400000 >&2; seq 400000 >&2; exit 1")))
	_, results := f.waitForEnd(id, api.JobFailed)
	refusedCount := 0
	for _, result := range results {
		require.Equal(t, api.NonZeroExit, result.Error.Code)
		require.True(t, strings.HasSuffix(result.Error.Stderr, "400000\n"))
		require.NotEqual(t, result.LogID == "", result.LogError == "")
		if result.LogError != "" {
			refusedCount++
		}
	}
	require.Positive(t, refusedCount)
	require.Less(t, refusedCount, 40)
}
