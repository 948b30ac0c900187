package node

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestScrapesShareAScanOfTheDeletionQueues(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var cache backlogCache
		var scanCount int64
		for scrape := range int64(2 * backlogReuseFactor) {
			count, err := cache.getCount(func() (int64, error) {
				time.Sleep(time.Second)
				scanCount++
				return scanCount, nil
			})
			require.NoError(t, err)
			require.Equal(t, 1+scrape/backlogReuseFactor, count)
			time.Sleep(time.Second)
		}
	})
}
