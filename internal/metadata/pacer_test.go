package metadata

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnlySustainedLoadIsPaced(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var p pacer
		countPaced := func(itemsPerSecond int) (count int) {
			for range itemsPerSecond {
				if time.Sleep(time.Second / time.Duration(itemsPerSecond)); p.recordItems(1) {
					count++
				}
			}
			return count
		}
		require.False(t, p.recordItems(1000))
		require.Zero(t, countPaced(1000))
		require.Greater(t, countPaced(2000), 1300)
		time.Sleep(3 * rateWindow)
		require.False(t, p.recordItems(1))
	})
}
