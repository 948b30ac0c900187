package table

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/internal/job/table/tablepb"
)

func TestGlobsWithOnePrefixTestOnlyTheirCandidates(t *testing.T) {
	const sampleCount = 100
	s := &tableSource{}
	s.header.Patterns = map[string]*tablepb.Pattern{}
	for sample := range sampleCount {
		selection := &tablepb.Selection{Prefix: "reads/", Glob: fmt.Sprintf("reads/*/S%d_*.fq", sample)}
		s.header.Patterns[fmt.Sprint(sample)] = &tablepb.Pattern{Selections: []*tablepb.Selection{selection}}
		for _, format := range []string{"lab\x00reads/a/S%d_1.fq", "lab\x00reads/b/S%d_2.fq", "lab\x00reads/b/S%d_2.txt", "other\x00reads/a/S%d_1.fq"} {
			s.listed = append(s.listed, fmt.Sprintf(format, sample))
		}
	}
	slices.Sort(s.listed)
	s.indexGlobs()
	for sample, pattern := range s.header.Patterns {
		require.Len(t, s.listCandidates(decodeSelection(pattern.Selections[0])), 4)
		require.Equal(t, []string{"reads/a/S" + sample + "_1.fq", "reads/b/S" + sample + "_2.fq"}, s.listMatches("lab", pattern))
	}
}
