package blob

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// The path is a FIFO link and a round trip, and its uploads always have a chunk to send.
func TestNodeWindowFillsAPathAndBoundsItsQueue(t *testing.T) {
	const roundTrip, chunkCount = 20 * time.Millisecond, 2000
	for _, transferTime := range []time.Duration{time.Millisecond, 4 * time.Millisecond, 16 * time.Millisecond} {
		type chunk struct{ sendTime, answerTime time.Duration }
		var window nodeWindow
		var inFlight []chunk
		var now, linkFreeTime, maxQueueDelay time.Duration
		for answeredCount := range chunkCount {
			for len(inFlight) == 0 || window.inFlightCount < int(window.limit) {
				require.Nil(t, window.requestSlot(time.Unix(0, 0).Add(now)))
				if answeredCount > chunkCount/2 {
					maxQueueDelay = max(maxQueueDelay, linkFreeTime-now)
				}
				linkFreeTime = max(linkFreeTime, now) + transferTime
				inFlight = append(inFlight, chunk{now, linkFreeTime + roundTrip})
			}
			now = inFlight[0].answerTime
			window.releaseSlot(now - inFlight[0].sendTime)
			inFlight = inFlight[1:]
		}
		require.Less(t, now, chunkCount*transferTime*11/10, "transfer time %v", transferTime)
		require.Less(t, maxQueueDelay, 3*queueDelayTarget+transferTime, "transfer time %v", transferTime)
	}
}

func TestNodeWindowPassesSlotsInOrderAndCountsForcedOnes(t *testing.T) {
	var window nodeWindow
	now := time.Unix(0, 0)
	for range initialNodeWindowChunks {
		require.Nil(t, window.requestSlot(now))
	}
	first, second, third := window.requestSlot(now), window.requestSlot(now), window.requestSlot(now)
	window.releaseSlot(0)
	<-first
	window.forceSlot(first)
	require.Equal(t, initialNodeWindowChunks, window.inFlightCount)

	window.forceSlot(second)
	window.releaseSlot(0)
	require.Equal(t, []chan struct{}{third}, window.waiters)
	window.releaseSlot(0)
	<-third
	require.Equal(t, initialNodeWindowChunks, window.inFlightCount)
}
