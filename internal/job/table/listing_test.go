package table

import (
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/internal/job/table/tablepb"
)

func TestGlobsWithOnePrefixTestOnlyTheirCandidates(t *testing.T) {
	const sampleCount = 100
	s := &tableSource{listed: newKeyList(t.TempDir())}
	defer s.Close()
	s.listed.runLimit = 1000
	s.header.Patterns = map[string]*tablepb.Pattern{}
	for sample := range sampleCount {
		selection := &tablepb.Selection{Prefix: "reads/", Glob: fmt.Sprintf("reads/*/S%d_*.fq", sample)}
		s.header.Patterns[fmt.Sprint(sample)] = &tablepb.Pattern{Selections: []*tablepb.Selection{selection}}
	}
	s.indexGlobs()
	for sample := range sampleCount {
		for _, format := range []string{"lab\x00reads/a/S%d_1.fq", "lab\x00reads/b/S%d_2.fq", "lab\x00reads/b/S%d_2.txt", "other\x00reads/a/S%d_1.fq"} {
			name := fmt.Sprintf(format, sample)
			for _, entry := range s.appendCandidates(nil, name, name[strings.IndexByte(name, 0)+1:]) {
				require.NoError(t, s.listed.addKey(entry))
			}
		}
	}
	require.NoError(t, s.listed.sortKeys(t.Context()))
	for sample, pattern := range s.header.Patterns {
		candidateCount := 0
		require.NoError(t, s.scanCandidates("lab", decodeSelection(pattern.Selections[0]), func(string) bool { candidateCount++; return true }))
		require.Equal(t, 3, candidateCount)
		matches, err := s.listMatches("lab", pattern)
		require.NoError(t, err)
		require.Equal(t, []string{"reads/a/S" + sample + "_1.fq", "reads/b/S" + sample + "_2.fq"}, matches)
	}
}

func newSortedList(t *testing.T, keys []string, runLimit int64) *keyList {
	list := newKeyList(t.TempDir())
	t.Cleanup(func() { list.file.closeFile() })
	list.runLimit = runLimit
	for _, key := range keys {
		require.NoError(t, list.addKey(key))
		require.LessOrEqual(t, list.runSize, runLimit)
	}
	require.NoError(t, list.sortKeys(t.Context()))
	return list
}

func TestKeyListEqualsASortedSlice(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for _, count := range []int{0, 1, blockKeyCount - 1, blockKeyCount, blockKeyCount + 1, 4 * blockKeyCount, 5000} {
		for _, runLimit := range []int64{1, 700, 30_000, maxRunSize} {
			var keys []string
			for range count {
				keys = append(keys, fmt.Sprintf("\xff%d\x00", random.IntN(3000)))
			}
			list := newSortedList(t, keys, runLimit)
			slices.Sort(keys)
			for range 30 {
				var scanned, prefixed []string
				start, prefix := random.IntN(count+1), fmt.Sprintf("\xff%d", random.IntN(400))
				require.NoError(t, list.scanKeys(start, func(key string) bool { scanned = append(scanned, key); return len(scanned) < 600 }))
				require.True(t, slices.Equal(keys[start:min(count, start+600)], scanned))
				require.NoError(t, list.scanPrefix(prefix, func(key string) bool { prefixed = append(prefixed, key); return true }))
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
	require.Less(t, list.estimateSize(), list.totalSize/40)
	entries, err := os.ReadDir(list.file.directory)
	require.NoError(t, err)
	require.Empty(t, entries)

	_, err = list.file.file.WriteAt([]byte("damage"), 20)
	require.NoError(t, err)
	require.ErrorContains(t, list.scanKeys(0, func(string) bool { return true }), "checksum")
}
