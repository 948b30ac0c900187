package cluster

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestDiskIsSlowWhileStallsFillMostOfItsTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var window SyncWindow
		// Each of 10 cycles has three concurrent syncs that stall for 100 ms, and then syncs of 1 ms.
		runCycles := func(fastSyncCount int) uint32 {
			for range 10 {
				start := time.Now()
				time.Sleep(100 * time.Millisecond)
				for range 3 {
					window.RecordSince(start)
				}
				for range fastSyncCount {
					time.Sleep(time.Millisecond)
					window.RecordSince(time.Now().Add(-time.Millisecond))
				}
			}
			return window.GetMilliseconds()
		}
		require.Zero(t, runCycles(200))
		require.EqualValues(t, 64, runCycles(20))
		time.Sleep(stallPeriod)
		require.Zero(t, window.GetMilliseconds())
	})
}
