package scheduler

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
)

func TestCommitsAreSortedByRowKey(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for range 500 {
		var batch commitBatch
		var expected, actual []string
		prefix, maxSize := strings.Repeat("p", random.IntN(20)), 1+random.IntN(16)
		for range random.IntN(maxBatchResultCount + 1) {
			rowKey := []byte(prefix)
			for range random.IntN(maxSize) {
				rowKey = append(rowKey, "\x00\x00\x00\xff"[random.IntN(4)])
			}
			encoded, err := (&metadatapb.NewResult{Task: rowKey}).MarshalVT()
			require.NoError(t, err)
			batch.commits, expected = append(batch.commits, commit{result: encoded}), append(expected, string(rowKey))
		}
		batch.sortCommits()
		for _, c := range batch.commits {
			actual = append(actual, string(metadatapb.PeekResultTask(c.result)))
		}
		slices.Sort(expected)
		require.Equal(t, expected, actual)
	}
}
