package agent

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/internal/job/jobpb"
)

func TestSmallJobKeepsOneSandboxOnACrowdedNode(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a := &Agent{allocator: allocator{
			capacity: Resources{Millicores: 32_000}, usedByUser: map[uint64]Resources{}, launchLimit: 2,
		}}
		j := &jobState{plan: &jobpb.Plan{}, queue: []*attempt{{}, {}}}
		jobs := map[string]*jobState{"job": j, "second": {}}
		a.allocator.acquire(j)
		require.Same(t, j, a.allocator.chooseJob(jobs), "the node has few jobs")
		jobs["third"] = &jobState{}
		require.Nil(t, a.allocator.chooseJob(jobs))

		setupStart := a.beginSetup(j)
		time.Sleep(2 * maxSerialDuration)
		require.Nil(t, a.allocator.chooseJob(jobs), "the setup says nothing of the task's duration")
		a.endSetup(j, setupStart)
		require.Nil(t, a.allocator.chooseJob(jobs))

		j.meanDuration = maxSerialDuration / 2
		require.Same(t, j, a.allocator.chooseJob(jobs), "the queued tasks are long")
		j.meanDuration = 0
		time.Sleep(maxSerialDuration)
		require.Same(t, j, a.allocator.chooseJob(jobs), "the running task is long")
	})
}

func TestLongFirstTaskDoesNotEndThePacing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		j := (&Agent{ctx: t.Context(), jobs: map[string]*jobState{}}).addJob(&jobpb.Plan{})
		j.responseTimer.Stop()
		time.Sleep(shortTaskDuration)
		j.recordDuration(shortTaskDuration)
		require.True(t, j.isPaced())
		time.Sleep(shortTaskMemory)
		j.recordDuration(shortTaskDuration)
		require.False(t, j.isPaced())
	})
}

func TestLaunchSlotLastsWhileTheTaskMayOnlyHaveWaited(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		j := &jobState{}
		running := &attempt{job: j, startedAt: time.Now(), launchSlotTimer: time.NewTimer(launchSlotTimeout)}
		time.Sleep(launchSlotTimeout)
		require.True(t, running.extendLaunchSlot(false), "its command has not started")
		running.commandStart.Store(new(time.Now()))
		time.Sleep(launchSlotTimeout)
		require.False(t, running.extendLaunchSlot(false))
		require.True(t, running.extendLaunchSlot(true))
		j.recordDuration(2 * launchSlotTimeout)
		require.True(t, j.isPaced())
		time.Sleep(maxLaunchSlotDuration)
		require.False(t, running.extendLaunchSlot(true))
	})
	require.Positive(t, countRunnableThreads())
}
