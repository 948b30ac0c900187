package service_test

import (
	"cmp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/internal/blob/blobpb"
	"github.com/mobula-store/mobula/internal/cluster/clustertest"
	"github.com/mobula-store/mobula/internal/link"
)

func TestFilesComeFromOneAttemptUnderFaults(t *testing.T) {
	t.Parallel()
	const inputCount = 60
	for name, injectFault := range map[string]func(f *fixture, status *api.JobStatus){
		"node killed": func(f *fixture, _ *api.JobStatus) { f.cluster.KillNode("east-storage-1") },
		"node cut from its scheduler": func(f *fixture, status *api.JobStatus) {
			f.cluster.Links.SetCuts(link.Direction{From: "west-storage-1", To: status.Scheduler}, link.Direction{From: status.Scheduler, To: "west-storage-1"})
		},
		"scheduler killed": func(f *fixture, status *api.JobStatus) {
			f.cluster.KillNode(status.Scheduler)
			f.useGateway(clustertest.West)
		},
		"sites cut": func(f *fixture, status *api.JobStatus) {
			f.cluster.Links.SetCuts(link.Direction{From: clustertest.East, To: clustertest.West}, link.Direction{From: clustertest.West, To: clustertest.East})
			f.waitForStatus(status.ID, func(status *api.JobStatus) bool { return strings.Contains(status.Waiting, "is unreachable") })
			f.cluster.Links.SetCuts()
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newFixture(t, startCluster(t, 2))
			f.putNumbers(inputCount)
			id := f.submitJob(f.newPublishingSpec(mapPhase("sleep 0.2; " + writeTwoFiles)))
			injectFault(f, f.waitForStatus(id, isUnderWay))
			_, results := f.waitForEnd(id, api.JobSucceeded)
			f.cluster.Links.SetCuts()
			f.requireFilesOfOneAttempt(results)
			require.Len(t, f.listKeys(f.bucket, "published/"), 2*inputCount)
		})
	}
}

// A task with many files is being published for long enough to lose its scheduler meanwhile.
func TestSuccessorFinishesAPublication(t *testing.T) {
	t.Parallel()
	const fileCount = 300
	f := newFixture(t, startCluster(t, 1))
	f.putNumbers(1)
	id := f.submitJob(f.newPublishingSpec(mapPhase(`n=$SRANDOM; echo $n; for i in {1..300}; do echo $n >$MOBULA_OUTPUT_DIR/$i; done`)))
	f.waitUntil("a file is visible", func() bool { return len(f.listKeys(f.bucket, "published/")) > 0 })
	f.cluster.KillNode("east-gateway-1")
	f.useGateway(clustertest.West)
	_, results := f.waitForEnd(id, api.JobSucceeded)
	require.Len(t, results[0].Files, fileCount)
	for _, url := range results[0].Files {
		require.Equal(t, f.readOutputs(id), f.readObject(url))
	}
}

func TestCancelledJobHasOnlyItsSucceededTasksFiles(t *testing.T) {
	t.Parallel()
	f := newFixture(t, startCluster(t, 1))
	f.putNumbers(200)
	id := f.submitJob(f.newPublishingSpec(mapPhase("sleep 0.2; " + writeTwoFiles)))
	f.waitForStatus(id, isUnderWay)
	require.NoError(t, f.jobs.CancelJob(t.Context(), f.user, id))
	_, results := f.waitForEnd(id, api.JobCancelled)
	results = slices.DeleteFunc(results, func(result *api.TaskResult) bool { return result.Error != nil })
	f.requireFilesOfOneAttempt(results)
	require.Len(t, f.listKeys(f.bucket, "published/"), 2*len(results))
}

func TestSplitUsesBothHoldersAndSurvivesEither(t *testing.T) {
	t.Parallel()
	records := generateRecords(40_000)
	for killedIndex, site := range []string{clustertest.East, clustertest.West} {
		t.Run(site, func(t *testing.T) {
			t.Parallel()
			f := newFixture(t, startCluster(t, 2))
			f.putObjects(map[string]string{"in/a": records})
			spec := f.newSpec(mapPhase("echo started >&2; sleep 0.5; paste - - - - | tr '\\t' '\\n'"))
			spec.SplitBytes, spec.RecordLines = 100<<10, 4
			id := f.submitJob(spec)
			var nodes []string
			f.waitUntil("both holders run pieces", func() bool {
				logs, err := f.jobs.GetLogs(t.Context(), f.user, id, "", false)
				require.NoError(t, err)
				for _, log := range logs.Logs {
					nodes = slices.Compact(slices.Sorted(slices.Values(append(nodes, log.Node))))
				}
				return len(nodes) == 2
			})
			f.cluster.KillNode(nodes[killedIndex])
			f.waitForEnd(id, api.JobSucceeded)
			require.True(t, records == f.readOutputs(id))
		})
	}
}

func TestSplitNeverReadsADamagedCopy(t *testing.T) {
	t.Parallel()
	f := newFixture(t, startCluster(t, 1))
	content := strings.Repeat("ACGTACG\n", 300_000)
	f.putObjects(map[string]string{"in/0": content, "in/1": content})
	for index, key := range []string{"in/0", "in/1"} {
		source := f.getObject(key).Blob
		slices.SortFunc(source.Copies, func(first, second *blobpb.Copy) int { return cmp.Compare(first.Node, second.Node) })
		f.corruptCopy(source, source.Copies[index])
		// The damaged piece is the third, which the task's two slots leave to the other holder.
		spec := f.newSpec(mapPhase("sleep 0.3; cat"))
		spec.Inputs, spec.SplitBytes, spec.RecordLines = []string{f.getURL(key)}, 800<<10, 1
		require.True(t, content == f.runJob(spec))
	}
}
