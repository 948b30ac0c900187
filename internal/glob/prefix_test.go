package glob

import (
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/bmatcuk/doublestar/v4"
	"github.com/stretchr/testify/require"
)

func TestMatchAfterPrefixEqualsAMatchOfTheWholeKey(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	generateText := func(tokens string, maxCount int) (text string) {
		choices := strings.Fields(tokens)
		for range random.IntN(maxCount + 1) {
			text += choices[random.IntN(len(choices))]
		}
		return text
	}
	matchCount := 0
	for range 50_000 {
		text := generateText(`a b / / / * ** ? . é \ \\ \* [a] { } {a,b} , ]`, 7)
		selections, _ := Resolve(text, nil)
		for _, selection := range selections {
			for index := 0; index < 8 && selection.Glob != ""; index++ {
				key := selection.Prefix + generateText(`a a b / / . * \`, 4)
				expected := doublestar.MatchUnvalidated(selection.Glob, key)
				require.Equal(t, expected, MatchAfterPrefix(selection.Prefix, selection.Glob, key), "pattern %q, key %q", text, key)
				if expected {
					matchCount++
				}
			}
		}
	}
	require.Greater(t, matchCount, 10_000)
}
