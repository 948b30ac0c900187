package consensus

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestLoopPausesOnlyUnderLoad(t *testing.T) {
	p := newLoopPacer()
	isPausedAt := func(byteRate int64) bool {
		for range 10 * rateTickCount {
			p.tickByteCount = byteRate / int64(time.Second/tickInterval)
			p.updateByteRate()
		}
		p.pacedEvents.Push(func() {})
		require.Len(t, p.takePacedEvents(nil), 1)
		return p.getReadyChannel() == nil
	}
	require.False(t, isPausedAt(pacedByteRate/2))
	require.True(t, isPausedAt(2*pacedByteRate))
	<-p.pause.C
	require.Empty(t, p.takePacedEvents(nil))
	require.NotNil(t, p.getReadyChannel(), "an empty iteration starts a pause")
	require.False(t, isPausedAt(pacedByteRate/2))
}
