package cluster

import (
	"testing"

	"github.com/stretchr/testify/require"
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
