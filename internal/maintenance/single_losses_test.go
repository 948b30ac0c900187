package maintenance

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/internal/rpc"
)

func TestSingleLossNeedsTheDelayWithoutAnOutageOrAGap(t *testing.T) {
	const delay = time.Minute
	var detector SingleLossDetector
	now := time.Now()
	// observeSite reports whether the first of five nodes is lost, after downCount of them have been down for duration.
	observeSite := func(downCount int, duration time.Duration) (isLost bool) {
		for end := now.Add(duration); now.Before(end); now = now.Add(time.Second) {
			site := topology{nodes: map[rpc.NodeID]nodeState{}}
			for index := range 5 {
				site.nodes[rpc.NodeID(index)] = nodeState{site: "east", live: index >= downCount, downDuration: time.Hour}
			}
			isLost = detector.findLostNodes(site, delay, now)[0]
		}
		return isLost
	}
	require.False(t, observeSite(1, delay/2), "the detector has just started")
	require.False(t, observeSite(4, 10*delay), "the site has an outage")
	require.False(t, observeSite(1, delay/2), "the outage has just ended")
	require.True(t, observeSite(1, delay))
	now = now.Add(time.Hour)
	require.False(t, observeSite(1, delay/2), "an outage may have gone unseen")
}
