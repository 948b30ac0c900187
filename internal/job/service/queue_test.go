package service_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
	"github.com/mobula-store/mobula/internal/cluster/clustertest"
	"github.com/mobula-store/mobula/internal/job/service"
	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
	"github.com/mobula-store/mobula/internal/rpc"
)

// newSuccessor returns a job that prints the objects below prefix.
func (f *fixture) newSuccessor(prefix string, after ...string) api.JobSpec {
	return api.JobSpec{Phases: []api.Phase{reducePhase("cat", 1)}, Inputs: []string{f.getURL(prefix)}, After: after}
}

func (f *fixture) requireEndedInQueue(id string, state api.JobState, cause string) {
	status := f.waitForStatus(id, func(status *api.JobStatus) bool { return status.State.IsFinal() })
	require.Equal(f, state, status.State)
	require.Contains(f, status.Error, cause)
	require.Zero(f, status.InputCount)
	require.Empty(f, f.readOutputs(id))
	f.waitUntil("the job is cleaned up", func() bool { return f.getRecord(id).CleanedUp && !f.hasIntermediates(id) })
}

func TestQueuedJobPinsItsInputsAtItsStart(t *testing.T) {
	t.Parallel()
	f := newGatedFixture(t)
	numbers := f.putNumbers(3)
	// One task waits, which leaves slots for the next job.
	first := f.submitJob(f.newSpec(mapPhase("[[ $MOBULA_INPUT != */002 ]] || " + f.gateCommand + "; cat")))
	removed := f.submitJob(api.JobSpec{Phases: []api.Phase{mapPhase("true")}, Inputs: []string{f.getURL("in/000")}})
	request := &api.SubmitRequest{Token: "token", Spec: f.newSuccessor("out/", first, removed)}
	request.Spec.Output, request.Spec.Name = f.getURL("second/"), "gather"
	second, err := f.jobs.SubmitJob(t.Context(), f.user, request)
	require.NoError(t, err)
	third := f.submitJob(f.newSuccessor("second/", second))
	status := f.waitForStatus(second, func(*api.JobStatus) bool { return true })
	require.Equal(t, []any{api.JobQueued, "gather", []string{first, removed}, f.getURL("second/" + second + "/")},
		[]any{status.State, status.Name, status.After, status.Output})
	require.Equal(t, rpc.Conflict, rpc.GetCode(f.jobs.RemoveJob(t.Context(), f.user, second)))
	f.waitForEnd(removed, api.JobSucceeded)
	require.NoError(t, f.jobs.RemoveJob(t.Context(), f.user, removed))

	f.openGate()
	f.waitForEnd(third, api.JobSucceeded)
	require.Equal(t, numbers, f.readOutputs(third))
	resent, err := f.jobs.SubmitJob(t.Context(), f.user, request)
	require.NoError(t, err)
	require.Equal(t, second, resent)
	f.waitUntil("the specification is deleted", func() bool { return !f.hasIntermediates(second) })
}

func TestQueuedJobEndsWithoutRunning(t *testing.T) {
	t.Parallel()
	f := newFixture(t, startCluster(t, 1))
	f.putNumbers(1)
	endless, failing := f.submitJob(f.newSpec(mapPhase("sleep 600"))), f.submitJob(f.newSpec(mapPhase("sleep 1; false")))
	succeeding := f.submitJob(f.newSpec(mapPhase("cat")))
	afterFailure, cancelled := f.submitJob(f.newSuccessor("in/", endless, failing)), f.submitJob(f.newSuccessor("in/", endless))
	afterCancelled, unmatched := f.submitJob(f.newSuccessor("in/", cancelled)), f.submitJob(f.newSuccessor("absent/", succeeding))
	require.NoError(t, f.jobs.CancelJob(t.Context(), f.user, cancelled))
	f.requireEndedInQueue(cancelled, api.JobCancelled, "before it started")
	f.requireEndedInQueue(afterCancelled, api.JobFailed, cancelled+", which is cancelled")
	f.requireEndedInQueue(afterFailure, api.JobFailed, failing+", which is failed")
	f.requireEndedInQueue(unmatched, api.JobFailed, "matches no object")
	_, err := f.jobs.RetryJob(t.Context(), f.user, unmatched, &api.RetryRequest{})
	require.ErrorContains(t, err, "has not started")
	spec := f.newSpec(mapPhase("cat"))
	spec.Reuse = unmatched
	require.Equal(t, "000\n", f.runJob(spec))
	require.NoError(t, f.jobs.RemoveJob(t.Context(), f.user, unmatched))

	other := newFixture(t, f.cluster)
	_, err = other.jobs.SubmitJob(t.Context(), other.user, &api.SubmitRequest{Spec: other.newSuccessor("in/", endless)})
	require.Equal(t, rpc.Absent, rpc.GetCode(err))

	restored := f.submitJob(f.newSuccessor("in/", endless))
	end := &metadatapb.RecoveryChange{Operation: &metadatapb.RecoveryChange_EndJobs{EndJobs: true}}
	require.NoError(t, f.objects.Metadata.ChangeRecovery(t.Context(), f.objects.Metadata.ComputeShard(0, restored), end))
	f.waitForStatus(restored, func(status *api.JobStatus) bool { return status.State.IsFinal() && status.InputCount == 0 })
}

func TestQueuedJobSurvivesTheRestartOfAllSchedulers(t *testing.T) {
	t.Parallel()
	f := newGatedFixture(t)
	numbers := f.putNumbers(3)
	id := f.submitJob(f.newSuccessor("out/", f.submitJob(f.newSpec(mapPhase(f.gateCommand+"; cat")))))
	schedulers := f.objects.Member.GetMap().ListNodes(clusterpb.Role_ROLE_SCHEDULER)
	for _, node := range schedulers {
		f.cluster.KillNode(node.Name)
	}
	f.openGate()
	for _, node := range schedulers {
		f.cluster.StartNode(node.Name)
	}
	f.useGateway(clustertest.West)
	f.waitForStatus(id, func(status *api.JobStatus) bool { return status.State.IsFinal() })
	f.waitForEnd(id, api.JobSucceeded)
	require.Equal(t, numbers, f.readOutputs(id))
}

// listSnapshotIDs returns those of job id.
func (f *fixture) listSnapshotIDs(id string) (ids []string) {
	snapshots, err := f.objects.Metadata.ListSnapshots(f.Context())
	require.NoError(f, err)
	for _, snapshot := range snapshots {
		if strings.HasPrefix(snapshot.ID, id) {
			ids = append(ids, snapshot.ID)
		}
	}
	return ids
}

// The image of the second phase does not exist at the submission.
func TestQueuedJobPinsItsImagesAtItsSubmission(t *testing.T) {
	t.Parallel()
	f := newGatedFixture(t)
	f.putNumbers(1)
	store := f.addImage("tools")
	spec := f.newSpec(mapPhase("cat /data/motif"), reducePhase("cat; false", 1))
	spec.Image, spec.Phases[1].Image = "tools", "later"
	spec.After = []string{f.submitJob(f.newSpec(mapPhase(f.gateCommand)))}
	id, cancelledID := f.submitJob(spec), f.submitJob(spec)
	require.NoError(t, f.jobs.CancelJob(t.Context(), f.user, cancelledID))
	require.NoError(t, store.Remove(t.Context(), f.user, "tools"))
	f.addImage("later")
	releaseAbandoned := func() {
		isOwn := func(snapshotID string) bool { return strings.HasPrefix(snapshotID, id) }
		require.NoError(t, service.ReleaseAbandonedSnapshots(t.Context(), f.objects.Metadata, time.Now().Add(time.Hour), isOwn))
	}
	releaseAbandoned()
	f.openGate()
	f.waitForStatus(id, func(status *api.JobStatus) bool { return status.State.IsFinal() })
	_, results := f.waitForEnd(id, api.JobFailed)
	require.Equal(t, "GATTACA\n", string(results[1].Stdout))
	releaseAbandoned()
	require.Len(t, f.listSnapshotIDs(id), 2)
	require.NoError(t, f.jobs.RemoveJob(t.Context(), f.user, id))
	f.waitUntil("the snapshots are released", func() bool { return len(f.listSnapshotIDs(id))+len(f.listSnapshotIDs(cancelledID)) == 0 })
}
