package cluster

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// runSyncs repeats one stall and fastSyncCount syncs of 1 ms for duration, and returns the highest report.
func runSyncs(window *SyncWindow, duration, stall time.Duration, fastSyncCount int) (maxMilliseconds uint32) {
	recordSync := func(duration time.Duration) {
		start := time.Now()
		time.Sleep(duration)
		window.RecordSince(start)
		maxMilliseconds = max(maxMilliseconds, window.GetMilliseconds())
	}
	for start := time.Now(); time.Since(start) < duration; {
		recordSync(stall)
		for range fastSyncCount {
			recordSync(time.Millisecond)
		}
	}
	return maxMilliseconds
}

func TestReportOfADiskGrowsWithTheShareOfItsStalls(t *testing.T) {
	for fastSyncCount, expected := range map[int]uint32{8: 64, 100: 32, 400: 16, 900: 8} {
		synctest.Test(t, func(t *testing.T) {
			var window SyncWindow
			require.Equal(t, expected, runSyncs(&window, 4*time.Second, 100*time.Millisecond, fastSyncCount))
			require.Equal(t, expected, window.GetMilliseconds())
			runSyncs(&window, 2*stallPeriod, 0, 1)
			require.Zero(t, window.GetMilliseconds())
		})
	}
}

func TestSingleStallOfADiskIsNotReported(t *testing.T) {
	for _, stall := range []time.Duration{900 * time.Millisecond, 1500 * time.Millisecond, time.Minute} {
		synctest.Test(t, func(t *testing.T) {
			var window SyncWindow
			runSyncs(&window, 2*stallPeriod, 0, 1)
			require.Zero(t, runSyncs(&window, stall, stall, 4000))
		})
	}
}

func TestLongSyncsThatOthersPassAreNoStalls(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var window SyncWindow
		for range 20 {
			start := time.Now()
			require.Zero(t, runSyncs(&window, 300*time.Millisecond, 0, 1))
			window.RecordSince(start)
		}
	})
}
