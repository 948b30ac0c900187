package consensus

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestBackgroundApplierWaitsForASlotOnlyBriefly(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		slots := make(chan struct{}, 1)
		a := newApplier(&Group{host: &Host{backgroundSlots: slots}})
		measureWait := func(tasks *[]applyTask) (elapsed time.Duration, release func()) {
			start := time.Now()
			release = a.waitForBackgroundSlot(tasks)
			return time.Since(start), release
		}
		elapsed, releaseSlot := measureWait(&[]applyTask{{isBackground: true}})
		require.Zero(t, elapsed)
		require.Len(t, slots, 1)

		time.AfterFunc(time.Millisecond, func() { a.tasks.Push(applyTask{generation: 2, isBackground: true}) })
		tasks := []applyTask{{generation: 1, isBackground: true}}
		elapsed, release := measureWait(&tasks)
		require.Equal(t, tickInterval, elapsed, "the slot's holder has stalled")
		require.Equal(t, []applyTask{{generation: 1, isBackground: true}, {generation: 2, isBackground: true}}, tasks)
		release()

		time.AfterFunc(time.Millisecond, func() { a.tasks.Push(applyTask{generation: 3}) })
		elapsed, release = measureWait(&tasks)
		require.Equal(t, time.Millisecond, elapsed, "an awaited task ends the wait")
		require.Len(t, tasks, 3)
		release()

		require.Len(t, slots, 1, "only the holder frees the slot")
		releaseSlot()
		require.Empty(t, slots)
	})
}
