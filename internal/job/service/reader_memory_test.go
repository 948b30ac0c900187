package service_test

import (
	"io"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/internal/job"
	"github.com/mobula-store/mobula/internal/rpc"
)

func TestReadersOfJobsReserveMemoryAndDoNotBlockEachOther(t *testing.T) {
	t.Parallel()
	f := newGatedFixture(t)
	f.jobs.OccupyFollowListings()
	f.putObjects(map[string]string{"in/a": "first\n", "in/b": "second\n"})

	spec := f.newSpec(mapPhase("sleep 600"))
	spec.Each, spec.MaxTasks = []api.Each{{Name: "k", Values: slices.Repeat([]string{"x"}, 2500)}}, 1
	largeID := f.submitJob(spec)
	largeOutputs := f.followOutputs(largeID, 0)

	smallID := f.submitJob(f.newSpec(mapPhase("case $MOBULA_INPUT in */b) " + f.gateCommand + ";; esac; cat")))
	smallOutputs, first := f.followOutputs(smallID, 0), make([]byte, len("first\n"))
	_, err := io.ReadFull(smallOutputs, first)
	require.NoError(t, err, "a small job is followed while others are being listed")
	f.openGate()
	f.waitForEnd(smallID, api.JobSucceeded)

	require.NoError(t, f.jobs.CancelJob(t.Context(), f.user, largeID))
	_, err = io.ReadAll(largeOutputs)
	require.NoError(t, err, "the job's end ends the wait for a listing")

	ctx := job.WithMemoryReserver(t.Context(), func(int64, bool) error { return rpc.Errorf(rpc.Overloaded, "no memory") })
	_, listErr := f.jobs.ListJobs(ctx, f.user, api.JobQuery{})
	for name, err := range map[string]error{
		"outputs": f.jobs.WriteOutputs(ctx, f.user, smallID, "", 0, io.Discard),
		"results": f.jobs.ScanResults(ctx, f.user, smallID, false, func(*api.TaskResult) error { return nil }),
		"jobs":    listErr,
	} {
		require.Equal(t, rpc.Overloaded, rpc.GetCode(err), name)
	}
}
