package rpc

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/internal/chunkpool"
)

func TestOnlyMonitoredCallsAndLongSilenceCausePings(t *testing.T) {
	// countTicksUntilPing drives a connection with one pending call as the monitor does.
	countTicksUntilPing := func(callBits uint64) (tickCount int) {
		transport := &Transport{ctx: t.Context()}
		c := newOutboundConnection(transport.addPeer(Peer{ID: 1}), Control, nil)
		c.stream.Store(new(Transport).newStream(nil))
		_, err := c.startCall(frameHeader{callID: callBits}, &Empty{}, func(chunkpool.Slice, error) {})
		require.NoError(t, err)
		for sleepTicks := 1; c.pingTicks == 0; {
			tickCount += sleepTicks
			sleepTicks = c.checkLiveness(sleepTicks)
		}
		return tickCount
	}
	require.Equal(t, replyTicks, countTicksUntilPing(0))
	require.InDelta(t, keepAliveTicks+maxSleepTicks/2, countTicksUntilPing(unmonitoredCallBit), maxSleepTicks/2)
}
