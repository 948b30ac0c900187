package glob

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/bmatcuk/doublestar/v4"
	"github.com/stretchr/testify/require"
)

func listCandidates(index *LiteralIndex, key string) (candidates []int) {
	for _, indexes := range index.FindLiterals(key) {
		candidates = append(candidates, indexes...)
	}
	slices.Sort(candidates)
	return candidates
}

func TestLiteralIndexMissesNoMatch(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	join := func(parts ...string) (text string) {
		for range 1 + random.IntN(6) {
			text += parts[random.IntN(len(parts))]
		}
		return text
	}
	for range 50 {
		var selections []Selection
		for len(selections) < 100 {
			pattern := join("a", "b", "é", "/", "]", "*", "?", "**", "/**/", "**/", "/**", "[ab]", `[!\]a]`, "[a-é]", "{a,b/}", "{,b}", `\*`, `\é`, `\[`)
			if doublestar.ValidatePattern(pattern) {
				selections = append(selections, Selection{Glob: pattern})
			}
		}
		index := NewLiteralIndex(selections)
		for range 100 {
			key := join("a", "b", "é", "/", "*", "[", "]")
			candidates := listCandidates(index, key)
			require.Len(t, slices.Compact(slices.Clone(candidates)), len(candidates))
			for number, selection := range selections {
				if doublestar.MatchUnvalidated(selection.Glob, key) {
					require.Contains(t, candidates, number, "glob %q, key %q", selection.Glob, key)
				}
			}
		}
	}
}

func TestLiteralIndexSeparatesGlobsWithOnePrefix(t *testing.T) {
	var selections []Selection
	for number := range 1000 {
		selections = append(selections, Selection{Prefix: "project/reads/", Glob: fmt.Sprintf("project/reads/*/S%d_*.fastq.gz", number)})
	}
	require.Equal(t, []int{42}, listCandidates(NewLiteralIndex(selections), "project/reads/run/S42_L001.fastq.gz"))
}
