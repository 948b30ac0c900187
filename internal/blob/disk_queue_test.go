package blob

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestChunksAreSerialOnlyAfterAGroupCommit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		queue := newDiskQueue()
		admitsSecondChunk := func() bool {
			defer queue.slots.Release(queue.acquireSlots())
			if !queue.slots.TryAcquire(1) {
				return false
			}
			queue.slots.Release(1)
			return true
		}
		require.True(t, admitsSecondChunk())
		queue.recordGroupCommit()
		require.False(t, admitsSecondChunk())
		time.Sleep(sharedDiskDuration)
		require.True(t, admitsSecondChunk())
	})
}
