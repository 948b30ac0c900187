package consensus

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnlyTheStartOfABurstOfCompactionsIsPaced(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var pacer compactionPacer
		measureBusyShare := func(duration time.Duration) float64 {
			var workDuration time.Duration
			for start, sliceStart := time.Now(), time.Now(); time.Since(start) < duration; workDuration += compactionSlice / 4 {
				time.Sleep(compactionSlice / 4)
				sliceStart = pacer.pauseIfDue(sliceStart)
			}
			return float64(workDuration) / float64(duration)
		}
		require.InDelta(t, 1.0/3, measureBusyShare(maxPacedDuration), 0.01)
		require.InDelta(t, 1, measureBusyShare(maxPacedDuration), 0.01)
		time.Sleep(burstGap / 2)
		require.InDelta(t, 1, measureBusyShare(time.Second), 0.01)
		time.Sleep(2 * burstGap)
		require.InDelta(t, 1.0/3, measureBusyShare(time.Second), 0.01)
	})
}
