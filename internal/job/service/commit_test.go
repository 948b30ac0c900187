package service_test

import (
	"context"
	"fmt"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/internal/blob/blobpb"
	"github.com/mobula-store/mobula/internal/cluster/clustertest"
	"github.com/mobula-store/mobula/internal/link"
	"github.com/mobula-store/mobula/internal/node"
	"github.com/mobula-store/mobula/internal/node/nodetest"
	"github.com/mobula-store/mobula/internal/rpc"
	"github.com/mobula-store/mobula/internal/testenv"
)

// waitWithoutCommitRetries waits for the job's success, and fails if an agent reports that it repeats a commit.
func (f *fixture) waitWithoutCommitRetries(id string) {
	f.waitForStatus(id, func(status *api.JobStatus) bool {
		require.NotContains(f, status.Waiting, "cannot commit an output")
		return status.State != api.JobRunning
	})
	f.waitForEnd(id, api.JobSucceeded)
}

func TestOutputOfExpiredWriterIsProducedAgain(t *testing.T) {
	t.Parallel()
	f := newGatedFixture(t)
	numbers := f.putNumbers(1)
	id := f.submitJob(f.newSpec(mapPhase("head -c 2000000 /dev/zero; " + f.gateCommand + "; cat")))
	records := f.objects.Metadata
	shardID := records.ComputeShard(f.bucket.Id, "out/"+id+"/"+f.bucket.Name+"/in/000")
	f.waitUntil("the attempt's writer is expired", func() (isExpired bool) {
		writers, err := records.ListWriters(t.Context(), shardID)
		require.NoError(t, err)
		for _, writer := range writers {
			if writer.OpenTicketCount > 0 && strings.Contains(f.objects.Member.GetMap().GetNode(writer.Node).Name, "storage") {
				require.NoError(t, records.ExpireWriter(t.Context(), shardID, writer.ID))
				isExpired = true
			}
		}
		return isExpired
	})
	f.openGate()
	f.waitWithoutCommitRetries(id)
	require.Equal(t, numbers, f.readOutputs(id)[2000000:])
}

// A large output waits on one node for the other site, and that copy is lost meanwhile.
func TestOutputWhoseOnlyCopyIsLostIsProducedAgain(t *testing.T) {
	t.Parallel()
	f := newFixture(t, startCluster(t, 1))
	f.putNumbers(1)
	f.cluster.Links.SetCuts(link.Direction{From: "east-storage-1", To: "west-storage-1"}, link.Direction{From: "west-storage-1", To: "east-storage-1"})
	id := f.submitJob(f.newSpec(mapPhase("head -c 1500000 /dev/zero")))
	f.waitForStatus(id, func(status *api.JobStatus) bool { return strings.Contains(status.Waiting, "cannot commit an output") })
	f.waitUntil("the output's only copy is deleted", func() (isDeleted bool) {
		for _, name := range []string{"east-storage-1", "west-storage-1"} {
			store := f.cluster.GetNode(name).Store
			for shardID := range f.objects.Metadata.GetShardCount() {
				for _, stored := range store.ListCopies(shardID, nil, 100) {
					if stored.Size == 1500000 {
						require.NoError(t, store.DeleteCopies([]*blobpb.WriteID{stored.ID}))
						isDeleted = true
					}
				}
			}
		}
		return isDeleted
	})
	f.cluster.Links.SetCuts()
	f.waitForEnd(id, api.JobSucceeded)
	require.Len(t, f.readOutputs(id), 1500000)
}

func TestOutputThatFitsOnNoNodeFailsItsTask(t *testing.T) {
	t.Parallel()
	f := newFixture(t, nodetest.New(t, nodetest.Options{Jobs: true, StorageNodesPerSite: 1, Configure: func(config *node.Config) {
		config.TaskSlots, config.StorageCapacityBytes = 2, 4<<20
	}}))
	f.putNumbers(1)
	_, results := f.waitForEnd(f.submitJob(f.newSpec(mapPhase("yes"))), api.JobFailed)
	require.Contains(t, results[0].Error.Message, "out of space")
}

// While no write can be confirmed, finished attempts wait and none is repeated.
// The test is not parallel, because a stall of this process for 2 s also causes retries.
func TestMetadataOutageExpiresNoTask(t *testing.T) {
	require.Zero(t, newGatedFixture(t).countRetriesAcrossMetadataOutage(func(string) {}))
}

// TestMetadataOutageExpiresNoTask also counts the retries for a node that is silent for 2 s, as on a starved machine. Here a cut causes that silence.
func TestKnownBugSilentNodeFailsTheMetadataOutageTest(t *testing.T) {
	t.Parallel()
	f := newGatedFixture(t)
	retryCount := f.countRetriesAcrossMetadataOutage(func(id string) {
		f.waitForStatus(id, func(status *api.JobStatus) bool { return status.SucceededCount == 39 && status.RunningCount > 0 })
		var cuts []link.Direction
		for _, site := range []string{clustertest.East, clustertest.West} {
			scheduler := f.cluster.GetGateway(site).Member.GetTransport().Self().Name
			cuts = append(cuts, link.Direction{From: "east-storage-1", To: scheduler}, link.Direction{From: "west-storage-1", To: scheduler})
		}
		f.cluster.Links.SetCuts(cuts...)
		defer f.cluster.Links.SetCuts()
		f.waitForStatus(id, func(status *api.JobStatus) bool { return status.RetryCount > 0 })
	})
	var violation error
	if retryCount > 0 {
		violation = fmt.Errorf("the test counts %d retries that the outage did not cause", retryCount)
	}
	testenv.ExpectBug(t, "K40", violation)
}

func (f gatedFixture) countRetriesAcrossMetadataOutage(beforeOutage func(jobID string)) int64 {
	numbers := f.putNumbers(40)
	// The last input keeps the job from ending before the outage.
	id := f.submitJob(f.newSpec(mapPhase(randomOutput + "; if [ $n = 039 ]; then " + f.gateCommand + "; fi")))
	f.waitForStatus(id, isUnderWay)
	beforeOutage(id)
	replicas := []string{"west-metadata-1", "west-metadata-2"}
	for _, name := range replicas {
		f.cluster.KillNode(name)
	}
	f.openGate()
	f.waitForStatus(id, func(status *api.JobStatus) bool { return strings.Contains(status.Waiting, "cannot commit an output") })
	for _, name := range replicas {
		f.cluster.StartNode(name)
	}
	return f.requireOneOutputPerInput(id, numbers).RetryCount
}

func TestRepeatedCancellationWaitsForBothSites(t *testing.T) {
	t.Parallel()
	f := newFixture(t, startCluster(t, 1))
	f.putNumbers(1)
	id := f.submitJob(f.newSpec(mapPhase("sleep 1000")))
	f.waitUntil("the scheduler has written its checkpoint", func() bool { return f.getRecord(id).Progress != nil })
	f.cluster.KillNode("west-metadata-1")
	f.getRecord(id)
	f.cluster.KillNode("west-metadata-2")
	// The east and the witness commit the first request, unless they already know that the west is silent.
	for attempt := range 2 {
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
		err := f.jobs.CancelJob(ctx, f.user, id)
		cancel()
		require.True(t, rpc.IsTransient(err), "attempt %d: %v", attempt, err)
	}
	f.cluster.StartNode("west-metadata-1")
	require.NoError(t, f.jobs.CancelJob(t.Context(), f.user, id))
	f.waitForEnd(id, api.JobCancelled)
}

// The scheduler dies while it cannot commit, and its successor collects the result that the node has retained.
func TestLongTaskIsNotRepeatedForASuccessor(t *testing.T) {
	t.Parallel()
	f := newGatedFixture(t)
	f.putNumbers(1)
	// Only the east's node can run the task.
	f.cluster.KillNode("west-storage-1")
	// A node retains the result of a task from one second on.
	id := f.submitJob(f.newSpec(mapPhase(f.gateCommand + "; sleep 1; date +%s%N")))
	f.waitForStatus(id, func(status *api.JobStatus) bool { return status.RunningCount == 1 })
	f.requireGatedTaskSurvivesItsScheduler(id)
}

// A short task's row reaches the majority, provided that an earlier commit has recorded the task's programs.
func TestShortTaskIsNotRepeatedForASuccessor(t *testing.T) {
	t.Parallel()
	f := newGatedFixture(t)
	f.putNumbers(2)
	f.cluster.KillNode("west-storage-1")
	id := f.submitJob(f.newSpec(mapPhase(`read -r n; if [ $n = 000 ]; then sleep 0; date >/dev/null; else ` + f.gateCommand + "; date +%s%N; fi")))
	f.waitForStatus(id, func(status *api.JobStatus) bool { return status.SucceededCount == 1 && status.RunningCount == 1 })
	f.requireGatedTaskSurvivesItsScheduler(id)
}

// requireGatedTaskSurvivesItsScheduler expects that the job's only output is the time at which that task has ended.
func (f gatedFixture) requireGatedTaskSurvivesItsScheduler(id string) {
	replicas := []string{"west-metadata-1", "west-metadata-2"}
	for _, name := range replicas {
		f.cluster.KillNode(name)
	}
	f.openGate()
	f.waitForStatus(id, func(status *api.JobStatus) bool { return strings.Contains(status.Waiting, "cannot commit an output") })
	f.cluster.KillNode("east-gateway-1")
	killedAt := time.Now()
	for _, name := range replicas {
		f.cluster.StartNode(name)
	}
	f.useGateway("west")
	f.waitForEnd(id, api.JobSucceeded)
	printedAt, err := strconv.ParseInt(strings.TrimSpace(f.readOutputs(id)), 10, 64)
	require.NoError(f, err)
	require.Less(f, printedAt, killedAt.UnixNano())
}
