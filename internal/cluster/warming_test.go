package cluster

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/internal/testenv"
)

func TestWarmingCoversItsRingInBatches(t *testing.T) {
	for _, test := range []struct {
		nodeCount, batchSize, roundCount int
		isGateway                        bool
	}{
		{nodeCount: 10, batchSize: 10, roundCount: 1, isGateway: true},
		{nodeCount: 600, batchSize: 64, roundCount: 10, isGateway: true},
		{nodeCount: 0, batchSize: 0, roundCount: 1},
		{nodeCount: 1, batchSize: 1, roundCount: 1},
		{nodeCount: 9, batchSize: 2, roundCount: 5},
		{nodeCount: 600, batchSize: 64, roundCount: 10},
	} {
		ring, warmed := make([]int32, test.nodeCount), map[int32]bool{}
		for index := range ring {
			ring[index] = int32(index)
		}
		for round := range uint64(test.roundCount) {
			batch := listWarmingBatch(ring, 0xfedcba98+round, test.isGateway)
			require.Len(t, batch, test.batchSize, "%+v", test)
			for _, index := range batch {
				warmed[index] = true
			}
		}
		require.Len(t, warmed, test.nodeCount, "%+v", test)
	}
}

// Placement passes every node of a site within seconds, and a write to one without a connection waits for a handshake.
func TestKnownBugGatewayLacksConnectionsAfterARestartOfAllNodes(t *testing.T) {
	ring := make([]int32, 600)
	count := len(ring) - len(listWarmingBatch(ring, 0, true))
	testenv.ExpectBugIf(t, "N371", count > 0, "%v after their restart, a gateway has not dialed %d of a site's %d nodes", warmingInterval, count, len(ring))
}
