package object

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/internal/rpc"
)

func TestNodeIsStalledWhileItOwesAnAnswerWithoutProgress(t *testing.T) {
	b, start := newCopyBatcher(), time.Now()
	late := start.Add(2 * stalledNodeTimeout)
	for node := range rpc.NodeID(3) {
		b.recordSend(node, start)
	}
	b.recordAnswer(0, start)
	b.recordSend(1, late)
	b.recordAnswer(1, late)
	b.recordSend(2, late)
	require.Equal(t, []rpc.NodeID{2}, b.listStalledNodes(late, stalledNodeTimeout))
	require.ElementsMatch(t, []rpc.NodeID{1, 2}, b.listStalledNodes(late.Add(2*stalledNodeTimeout), stalledNodeTimeout))
}

func TestWriterIsBusyOnlyAfterASustainedRate(t *testing.T) {
	b, now := newCopyBatcher(), time.Now()
	for range rateSampleCount {
		require.False(t, b.recordArrival(now))
	}
	require.True(t, b.recordArrival(now))
	require.False(t, b.recordArrival(now.Add(time.Second)))
}
