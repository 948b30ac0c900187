package glob

import (
	"iter"
	"math/rand/v2"
	"os/exec"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

type storedKeys []string

func (s storedKeys) HasKey(key string) (bool, error) { return slices.Contains(s, key), nil }

func (s storedKeys) ListKeys(prefix string) iter.Seq2[string, error] {
	return func(yield func(string, error) bool) {
		for _, key := range s {
			if strings.HasPrefix(key, prefix) && !yield(key, nil) {
				return
			}
		}
	}
}

func TestResolve(t *testing.T) {
	keys := storedKeys{"s1.fq", "s2.fq", "s[1].fq", "{id}", "id", "{a,b}", "a", "run[1]/a.fq", "run1/b.fq", "run1/c/d.fq", "t[1]_R1", "t1_R1", "a[b", "why?", "x*[/y",
		"d1/.a", "d1/.b/c", ".d/e"}
	for text, expected := range map[string]string{
		"s[1].fq":         "s[1].fq",
		`s\[1\].fq`:       "s[1].fq",
		"s[12].fq":        "s1.fq s2.fq",
		"s{1,2,9}.fq":     "s1.fq | s2.fq | ",
		"s{2..3}*":        "s2.fq | ",
		"s{[1],2}.fq":     "s[1].fq | s2.fq",
		"{id}":            "{id}",
		"{a}":             "",
		"{a,b}":           "{a,b}",
		"run[1]/":         "run[1]/a.fq",
		"run[1]/*.fq":     "run[1]/a.fq",
		"run[1]/{a,b}.fq": "run[1]/a.fq | ",
		"run{1,9}/":       "run1/b.fq run1/c/d.fq | ",
		"run?/":           "run1/b.fq run1/c/d.fq",
		"run1/*":          "run1/b.fq",
		"t[1]_*":          "t[1]_R1",
		"d?/":             "d1/.a d1/.b/c",
		"?d/":             "",
		".?/":             ".d/e",
		"d1/*":            "",
		"a[b":             "a[b",
		"why?":            "why?",
		"x*[/":            "x*[/y",
	} {
		selections, err := ResolveUnambiguous(text, keys)
		require.NoError(t, err, text)
		var matches []string
		for _, selection := range selections {
			matches = append(matches, strings.Join(slices.DeleteFunc(slices.Clone(keys), func(key string) bool { return !selection.Matches(key) }), " "))
		}
		require.Equal(t, expected, strings.Join(matches, " | "), text)
	}
	for text, expected := range map[string]string{
		"*.fq": "ambiguous", "[a": "malformed", `a*\`: "malformed", "{1..10001}": "limit", strings.Repeat("{a,b}", 200): "limit",
	} {
		_, err := ResolveUnambiguous(text, append(keys, "*.fq"))
		require.ErrorIs(t, err, ErrInvalid, text)
		require.ErrorContains(t, err, expected, text)
	}
}

func generateBraces(random *rand.Rand, depth int) (text string) {
	for range random.IntN(3) {
		terms := []string{"a", "é", "/", `\,`, `\{`, "{x}", "{1..3}", "{08..10}", "{3..1}", "{c..a}", "{1..x}"}
		if depth > 0 && random.IntN(2) == 0 {
			terms = []string{"{" + generateBraces(random, depth-1) + "," + generateBraces(random, depth-1) + "}"}
		}
		text += terms[random.IntN(len(terms))]
	}
	return text
}

func TestBracesExpandAsInBash(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	texts := make([]string, 300)
	for index := range texts {
		texts[index] = "k" + generateBraces(random, 2)
	}
	output, err := exec.Command("bash", "-c", "echo "+strings.Join(texts, "\necho ")).Output()
	require.NoError(t, err)
	for index, text := range texts {
		selections, err := Resolve(text, nil)
		require.NoError(t, err)
		var actual []string
		for _, selection := range selections {
			actual = append(actual, selection.Prefix)
		}
		require.Equal(t, strings.Fields(strings.Split(string(output), "\n")[index]), actual, text)
	}
}
