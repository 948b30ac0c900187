package glob

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestExclusionPatterns(t *testing.T) {
	paths := strings.Fields("a.tmp d/.b.tmp logs logs/x d/logs/x d/e lane2/r work/ S1.bam run[1]/x run1/x")
	for pattern, expected := range map[string]string{
		"*.tmp": "a.tmp d/.b.tmp", "/*.tmp": "a.tmp", "./d/*": "d/.b.tmp d/logs/x d/e", "logs": "logs logs/x d/logs/x",
		"logs/": "logs/x d/logs/x", "**/logs/x": "logs/x d/logs/x", "e?": "", "lane{1..4}": "lane2/r", "S[[:digit:]].bam": "S1.bam",
		"log*/**": "logs/x", "d[!0-9]*": "", "run[1]/*": "run[1]/x run1/x", `run\[1\]`: "run[1]/x", "{e,logs/}": "logs/x d/logs/x d/e",
		"work/**": "work/", "[*S]1.bam": "S1.bam", "d/**/": "d/.b.tmp d/logs/x d/e", "d/**/*/": "d/logs/x",
		"*.{bam}": "S1.bam", "{{S}1,a}.{{bam},x}": "S1.bam", "{lane{1..4}}": "lane2/r", `*.\{bam\}`: "", "{}": "",
		"d[!x]logs/x": "", "**/**/x": "logs/x d/logs/x run[1]/x run1/x", "d/**/**": "d/.b.tmp d/logs/x d/e", "d//e": "",
	} {
		exclusions, err := ParseExclusions(pattern)
		require.NoError(t, err, pattern)
		excluded := slices.DeleteFunc(slices.Clone(paths), func(path string) bool { return !exclusions.Matches(path) })
		require.Equal(t, expected, strings.Join(excluded, " "), pattern)
		for _, path := range paths {
			state := exclusions.GetRootState()
			for segment := range strings.SplitAfterSeq(path, "/") {
				if name, isDirectory := strings.CutSuffix(segment, "/"); name != "" {
					state = exclusions.AdvanceState(state, name, isDirectory)
				}
			}
			require.Equal(t, exclusions.Matches(path), state == AllExcluded, "%s with %s", path, pattern)
		}
	}
	for _, pattern := range []string{"[", "[[:number:]]", "{1..20000}"} {
		_, err := ParseExclusions(pattern)
		require.ErrorIs(t, err, ErrInvalid, pattern)
	}
}
