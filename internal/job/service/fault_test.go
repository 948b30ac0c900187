package service_test

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/internal/blob/blobpb"
	"github.com/mobula-store/mobula/internal/cluster/clustertest"
	"github.com/mobula-store/mobula/internal/link"
	"github.com/mobula-store/mobula/internal/rpc"
)

// randomOutput is a map command whose output differs between attempts. Every second output is too large to be inline.
const randomOutput = `read n; sleep 0.2; printf '%s %*s\n' $n $((10#$n % 2 * 300)) $RANDOM$RANDOM`

func isUnderWay(status *api.JobStatus) bool { return status.SucceededCount >= 4 }

// requireOneOutputPerInput checks a job that ran randomOutput over putNumbers.
func (f *fixture) requireOneOutputPerInput(id, numbers string) *api.JobStatus {
	status, _ := f.waitForEnd(id, api.JobSucceeded)
	var inputs strings.Builder
	for line := range strings.Lines(f.readOutputs(id)) {
		inputs.WriteString(strings.Fields(line)[0] + "\n")
	}
	require.Equal(f, numbers, inputs.String())
	require.Len(f, f.listKeys(f.bucket, "out/"+id), int(status.InputCount))
	return status
}

func (f *fixture) getNodeName(stored *blobpb.Copy) string {
	return f.objects.Member.GetMap().GetNode(rpc.NodeID(stored.Node)).Name
}

// corruptCopy alters one byte near the end of a large copy.
func (f *fixture) corruptCopy(source *blobpb.Blob, stored *blobpb.Copy) {
	f.overwriteCopy(stored, "\n", source.Size-4)
}

func (f *fixture) overwriteCopy(stored *blobpb.Copy, text string, offset int64) {
	file, err := f.cluster.GetNode(f.getNodeName(stored)).Store.OpenFile(f.Context(), stored.Id)
	require.NoError(f, err)
	defer file.Close()
	require.NoError(f, os.Chmod(file.Path, 0o644))
	handle, err := os.OpenFile(file.Path, os.O_WRONLY, 0)
	require.NoError(f, err)
	defer handle.Close()
	_, err = handle.WriteAt([]byte(text), offset)
	require.NoError(f, err)
}

// `wc -l` exits 0 on a damaged input.
func TestDamagedCopyNeverGivesAWrongAnswer(t *testing.T) {
	t.Parallel()
	f := newFixture(t, startCluster(t, 1))
	content := strings.Repeat("ACGTACG\n", 300_000)
	f.putObjects(map[string]string{"in/east": content, "in/west": content, "in/missing-east": "A\n", "in/missing-west": "A\n"})
	for _, site := range []string{clustertest.East, clustertest.West} {
		isInSite := func(stored *blobpb.Copy) bool { return strings.HasPrefix(f.getNodeName(stored), site) }
		large, small := f.getObject("in/"+site).Blob, f.getObject("in/missing-"+site).Blob
		f.corruptCopy(large, large.Copies[slices.IndexFunc(large.Copies, isInSite)])
		deleted := small.Copies[slices.IndexFunc(small.Copies, isInSite)]
		require.NoError(t, f.objects.Blobs.DeleteCopies(t.Context(), rpc.NodeID(deleted.Node), []*blobpb.WriteID{deleted.Id}))
	}
	require.Equal(t, "300000\n1\n1\n300000\n", f.runJob(f.newSpec(mapPhase("wc -l"))))
	require.Equal(t, "600002\n", f.runJob(f.newSpec(reducePhase("wc -l", 1))))

	// Parity corrects one sector of each copy, and not 64 KiB.
	f.putObjects(map[string]string{"correctable": content, "lost": content})
	correctable := f.getObject("correctable").Blob
	for _, stored := range correctable.Copies {
		f.corruptCopy(correctable, stored)
	}
	require.Equal(t, "300000\n", f.runJob(api.JobSpec{Phases: []api.Phase{mapPhase("wc -l")}, Inputs: []string{f.getURL("correctable")}}))
	for _, stored := range f.getObject("lost").Blob.Copies {
		f.overwriteCopy(stored, strings.Repeat("\n", 64<<10), 0)
	}
	for _, phase := range []api.Phase{mapPhase("wc -l"), reducePhase("wc -l", 1)} {
		id := f.submitJob(api.JobSpec{Phases: []api.Phase{phase}, Inputs: []string{f.getURL("lost")}})
		_, results := f.waitForEnd(id, api.JobFailed)
		failure := results[slices.IndexFunc(results, func(result *api.TaskResult) bool { return result.Error != nil })].Error
		require.Equal(t, api.InputUnavailable, failure.Code, failure.Message)
		require.Empty(t, f.readOutputs(id))
	}
}

func TestCopyThatIsDamagedDuringItsTaskGivesNoWrongAnswer(t *testing.T) {
	t.Parallel()
	f := newGatedFixture(t)
	f.putObjects(map[string]string{"in/a": strings.Repeat("ACGTACG\n", 300_000)})
	f.cordonWest()
	id := f.submitJob(f.newSpec(mapPhase(`md5sum "$MOBULA_INPUT_FILE" >&2; sleep 1; echo started >&2; ` + f.gateCommand + "; wc -l")))
	f.waitForLog(id, "started")
	source := f.getObject("in/a").Blob
	f.corruptCopy(source, source.Copies[slices.IndexFunc(source.Copies, func(stored *blobpb.Copy) bool { return f.getNodeName(stored) == "east-storage-1" })])
	f.openGate()
	f.waitForEnd(id, api.JobSucceeded)
	require.Equal(t, "300000\n", f.readOutputs(id))
}

func TestDamagedTemporaryFileGivesNoWrongAnswer(t *testing.T) {
	t.Parallel()
	for _, kind := range []string{"second map", "file reducer", "piece"} {
		t.Run(kind, func(t *testing.T) {
			f := newGatedFixture(t)
			f.putObjects(map[string]string{"in/a": strings.Repeat("ACGTACG\n", 300_000)})
			command := "echo started >&2; " + f.gateCommand + "; wc -l"
			spec := f.newSpec(mapPhase("cat"), mapPhase(command))
			switch kind {
			case "file reducer":
				spec.Phases = []api.Phase{reduceFilesPhase(command + ` <"$MOBULA_INPUT_DIR/a"`)}
			case "piece":
				spec.Phases, spec.SplitBytes, spec.RecordLines = spec.Phases[1:], 4<<20, 1
			}
			id := f.submitJob(spec)
			f.waitForLog(id, "started")
			f.damageCachedAssets() // It overwrites all of the nodes' temporary files.
			f.openGate()
			f.waitForEnd(id, api.JobSucceeded)
			require.Equal(t, "300000\n", f.readOutputs(id))
		})
	}
}

func TestKilledNodeIsRetriedOnTheOtherCopy(t *testing.T) {
	t.Parallel()
	f := newFixture(t, startCluster(t, 2))
	numbers := f.putNumbers(100)
	id := f.submitJob(f.newSpec(mapPhase(randomOutput)))
	f.waitForStatus(id, isUnderWay)
	f.cluster.KillNode("east-storage-1")
	status := f.requireOneOutputPerInput(id, numbers)
	require.Positive(t, status.RetryCount)

	// A task runs on a holder, or on a temporary copy from a surviving holder in its own site.
	var remoteCount, otherCopyCount int64
	_, results := f.waitForEnd(id, api.JobSucceeded)
	for _, result := range results {
		var holders []string
		for _, stored := range f.getObject(strings.TrimPrefix(result.Input, f.getURL(""))).Blob.Copies {
			holders = append(holders, f.getNodeName(stored))
		}
		if !slices.Contains(holders, result.Node) {
			remoteCount++
			require.False(t, strings.HasPrefix(result.Node, clustertest.East) && slices.Contains(holders, "east-storage-1"), "%+v", result)
		} else if slices.Contains(holders, "east-storage-1") && result.Node != "east-storage-1" {
			otherCopyCount++
		}
	}
	require.Positive(t, otherCopyCount, "inputs of the killed node that ran on their other copy")
	require.Less(t, 2*remoteCount, int64(len(results)), "most tasks run on a holder")
	require.Equal(t, remoteCount, status.RemoteInputCount)
}

// The node cannot reach its scheduler, and keeps results whose tasks run again elsewhere.
func TestSupersededAttemptsNeverDuplicateOutputs(t *testing.T) {
	t.Parallel()
	f := newFixture(t, startCluster(t, 2))
	numbers := f.putNumbers(100)
	id := f.submitJob(f.newSpec(mapPhase(randomOutput)))
	scheduler := f.waitForStatus(id, isUnderWay).Scheduler
	f.cluster.Links.SetCuts(link.Direction{From: "west-storage-1", To: scheduler}, link.Direction{From: scheduler, To: "west-storage-1"})
	require.Positive(t, f.requireOneOutputPerInput(id, numbers).RetryCount)
	outputs := f.readOutputs(id)
	f.cluster.Links.SetCuts()
	require.Equal(t, numbers, f.runJob(f.newSpec(mapPhase("cat"))))
	require.Equal(t, outputs, f.readOutputs(id))
}

// Each attempt sends its IDs to other partitions.
func TestReducersReadOneAttemptOfEachMapper(t *testing.T) {
	t.Parallel()
	f := newFixture(t, startCluster(t, 2))
	f.putNumbers(20)
	id := f.submitJob(f.newSpec(
		mapPhase(`read n; for i in $(seq 100 149); do printf '%s\t%s\n' $RANDOM $n$i; done`),
		reducePhase("cut -f2; sleep 0.5", 24), reducePhase("sort", 1)))
	f.waitForStatus(id, func(status *api.JobStatus) bool { return status.CurrentPhase >= 1 && status.RunningCount > 0 })
	f.cluster.KillNode("west-storage-2")
	f.waitForEnd(id, api.JobSucceeded)
	var expected strings.Builder
	for index := range 20 * 50 {
		fmt.Fprintf(&expected, "%03d%d\n", index/50, 100+index%50)
	}
	require.Equal(t, expected.String(), f.readOutputs(id))
}

func TestSuccessorContinuesFromTheRows(t *testing.T) {
	t.Parallel()
	f := newFixture(t, startCluster(t, 2))
	numbers := f.putNumbers(100)
	id := f.submitJob(f.newSpec(mapPhase(randomOutput + "; echo warning >&2")))
	require.Equal(t, "east-gateway-1", f.waitForStatus(id, isUnderWay).Scheduler)
	f.cluster.KillNode("east-gateway-1")
	f.useGateway(clustertest.West)
	status := f.requireOneOutputPerInput(id, numbers)
	require.Equal(t, "west-gateway-1", status.Scheduler)
	require.Equal(t, []api.StderrLine{{Text: "warning", TaskCount: 100}}, status.Stderr.LastLines)
}

func TestJobWaitsWhileTheSitesAreCut(t *testing.T) {
	t.Parallel()
	f := newFixture(t, startCluster(t, 2))
	numbers := f.putNumbers(100)
	id := f.submitJob(f.newSpec(mapPhase(randomOutput)))
	f.waitForStatus(id, isUnderWay)
	f.cluster.Links.SetCuts(link.Direction{From: clustertest.East, To: clustertest.West}, link.Direction{From: clustertest.West, To: clustertest.East})
	for site, otherSite := range map[string]string{clustertest.East: clustertest.West, clustertest.West: clustertest.East} {
		f.useGateway(site)
		status := f.waitForStatus(id, func(status *api.JobStatus) bool {
			return strings.Contains(status.Waiting, "site "+otherSite+" is unreachable")
		})
		require.Equal(t, []any{api.JobRunning, int64(100), int64(0)}, []any{status.State, status.InputCount, status.FailedCount})
	}
	f.cluster.Links.SetCuts()
	f.requireOneOutputPerInput(id, numbers)
}

func TestInputWaitsForItsUnreachableCopies(t *testing.T) {
	t.Parallel()
	f := newFixture(t, startCluster(t, 2))
	numbers := f.putNumbers(1)
	copies := f.getObject("in/000").Blob.Copies
	for _, stored := range copies {
		f.cluster.KillNode(f.getNodeName(stored))
	}
	id := f.submitJob(f.newSpec(mapPhase("cat")))
	f.waitForStatus(id, func(status *api.JobStatus) bool { return strings.Contains(status.Waiting, f.getURL("in/000")) })
	f.cluster.StartNode(f.getNodeName(copies[0]))
	f.waitForEnd(id, api.JobSucceeded)
	require.Equal(t, numbers, f.readOutputs(id))
}

func TestDeletedOutputBucketFailsTheTask(t *testing.T) {
	t.Parallel()
	f := newFixture(t, startCluster(t, 1))
	f.putNumbers(2)
	bucket, err := f.objects.CreateBucket(t.Context(), "outputs", f.user.Id)
	require.NoError(t, err)
	// The first job reserves both nodes, which holds the second one back until the bucket is gone.
	spec := f.newSpec(mapPhase("sleep 1000"))
	spec.Limits.CPU = 2
	blockingID := f.submitJob(spec)
	f.waitForStatus(blockingID, func(status *api.JobStatus) bool { return status.RunningCount == 2 })
	spec.Phases, spec.Output = []api.Phase{mapPhase("cat")}, "s3://outputs"
	id := f.submitJob(spec)
	require.NoError(t, f.objects.DeleteBucket(t.Context(), bucket))
	require.NoError(t, f.jobs.CancelJob(t.Context(), f.user, blockingID))
	_, results := f.waitForEnd(id, api.JobFailed)
	require.Equal(t, api.AccessDenied, results[0].Error.Code)
}
