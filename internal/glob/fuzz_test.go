package glob

import (
	"testing"
	"unicode/utf8"

	"github.com/bmatcuk/doublestar/v4"
	"github.com/stretchr/testify/require"
)

func FuzzResolve(f *testing.F) {
	for _, text := range []string{"a{1..3}{b,{c,d}e}", `\{a,b}`, "{{a,b}}", "{x}{c..a}", "**/[![:digit:]]*/", "{0..9999}{a,b}", "[{]a,b}"} {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		selections, err := Resolve(text, nil)
		if err != nil {
			require.ErrorIs(t, err, ErrInvalid)
			return
		}
		require.Len(t, selections, CountAlternatives(text))
		for _, selection := range selections {
			require.True(t, !utf8.ValidString(text) || doublestar.ValidatePattern(selection.Glob), selection.Glob)
		}
	})
}
