package node

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestHeapGrowthFollowsTheCostOfACollection(t *testing.T) {
	const liveBytes, scannedBytes = 2000 << 20, 50 << 20
	for name, test := range map[string]struct {
		markSeconds float64
		expected    int
	}{
		"memtables, which have no pointers":       {0.005, 7},
		"a full block cache":                      {0.3, 62},
		"a starved process, up to its live bytes": {10, 101},
	} {
		require.Equal(t, test.expected, chooseCollectionPercent(liveBytes, scannedBytes, test.markSeconds), name)
	}
}
