package sortedlist

import (
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func newSortedList(t *testing.T, keys []string, runLimit int64) *List {
	list := New(t.TempDir(), runLimit)
	t.Cleanup(list.Close)
	for _, key := range keys {
		require.NoError(t, list.AddKey(key))
		require.LessOrEqual(t, list.runSize, runLimit)
	}
	require.NoError(t, list.SortKeys(t.Context()))
	return list
}

func TestKeyListEqualsASortedSlice(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for _, count := range []int{0, 1, 64, 700, 5000} {
		for _, runLimit := range []int64{1, 700, 30_000, 1 << 30} {
			var keys []string
			common := strings.Repeat("\xff", []int{0, 1, 60, 1500}[random.IntN(4)])
			for range count {
				keys = append(keys, fmt.Sprintf("%s%d\x00", common, random.IntN(3000)))
			}
			list := newSortedList(t, keys, runLimit)
			slices.Sort(keys)
			for range 30 {
				var scanned, prefixed []string
				start, prefix := random.IntN(count+1), fmt.Sprint(common, random.IntN(400))
				require.NoError(t, list.ScanKeys(start, func(key string) bool { scanned = append(scanned, key); return len(scanned) < 600 }))
				require.True(t, slices.Equal(keys[start:min(count, start+600)], scanned))
				require.NoError(t, list.ScanPrefix(prefix, func(key string) bool { prefixed = append(prefixed, key); return true }))
				require.True(t, slices.Equal(slices.DeleteFunc(slices.Clone(keys), func(key string) bool { return !strings.HasPrefix(key, prefix) }), prefixed))
			}
		}
	}
}

func TestLargeKeyListStaysOutOfMemory(t *testing.T) {
	var keys []string
	for index := range 100_000 {
		keys = append(keys, fmt.Sprintf("lab\x00reads/sample-%d.fq.gz", index))
	}
	list := newSortedList(t, keys, 64<<10)
	require.Empty(t, list.keys)
	require.Less(t, list.EstimateSize(), list.totalSize/40)
	entries, err := os.ReadDir(list.file.directory)
	require.NoError(t, err)
	require.Empty(t, entries)

	_, err = list.file.file.WriteAt([]byte("damage"), 20)
	require.NoError(t, err)
	require.ErrorContains(t, list.ScanKeys(0, func(string) bool { return true }), "checksum")
}
