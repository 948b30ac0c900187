package table

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/internal/job/sortedlist"
	"github.com/mobula-store/mobula/internal/job/table/tablepb"
)

func TestGlobsWithOnePrefixTestOnlyTheirCandidates(t *testing.T) {
	const sampleCount = 100
	s := &tableSource{listed: sortedlist.New(t.TempDir(), 1000)}
	defer s.Close()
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
				require.NoError(t, s.listed.AddKey(entry))
			}
		}
	}
	require.NoError(t, s.listed.SortKeys(t.Context()))
	for sample, pattern := range s.header.Patterns {
		candidateCount := 0
		require.NoError(t, s.scanCandidates("lab", decodeSelection(pattern.Selections[0]), func(string) bool { candidateCount++; return true }))
		require.Equal(t, 3, candidateCount)
		matches, err := s.listMatches("lab", pattern)
		require.NoError(t, err)
		require.Equal(t, []string{"reads/a/S" + sample + "_1.fq", "reads/b/S" + sample + "_2.fq"}, matches)
	}
}
