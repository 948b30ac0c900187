package glob

import (
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestGlobsSelectWhatBashSelects(t *testing.T) {
	directory := t.TempDir()
	keys := strings.Fields("ab a1 a-b a]b a.b a0b aB b1 a/b a/1 a/a/b a/a/a/b b/a/1 b/b aa/b aa/a/ab 1/a .b .a/b .a/.b a/.b a/.a/b a/.a/a/.1 a/..1")
	for _, key := range keys {
		require.NoError(t, os.MkdirAll(filepath.Dir(filepath.Join(directory, key)), 0o700))
		require.NoError(t, os.WriteFile(filepath.Join(directory, key), nil, 0o600))
	}
	terms := strings.Fields(`a a b 1 * * ** ** *** ? / / / [!0] [^b] [.-0] [a-b] []] [!]] [a-] [\]a] [[:alpha:]] [![:digit:]] [[:punct:]1] \a .a .b \.a .[!.]`)
	random := rand.New(rand.NewPCG(1, 2))
	patterns := []string{"a*/**", "*/**", "a[!x]b", "a[+-9]b", "a*/**/**", `a*\/b`}
	for len(patterns) < 5000 {
		var pattern string
		for range 1 + random.IntN(5) {
			pattern += terms[random.IntN(len(terms))]
		}
		if !strings.Contains("/"+pattern+"/", "//") {
			patterns = append(patterns, pattern)
		}
	}
	command := exec.Command("bash", "-O", "globstar")
	command.Stdin = strings.NewReader("list_files() { for name; do [[ -f $name ]] && printf '%s ' $name; done; echo; }\nlist_files " + strings.Join(patterns, "\nlist_files "))
	command.Dir, command.Env = directory, []string{"LC_ALL=C"}
	output, err := command.Output()
	require.NoError(t, err)
	lines := strings.Split(string(output), "\n")
	for index, pattern := range patterns {
		selections, err := Resolve(pattern, nil)
		require.NoError(t, err, pattern)
		actual := slices.DeleteFunc(slices.Clone(keys), func(key string) bool { return !selections[0].Matches(key) })
		require.ElementsMatch(t, slices.Compact(slices.Sorted(strings.FieldsSeq(lines[index]))), actual, pattern)
	}
}

func TestUnsupportedClassesAreRejected(t *testing.T) {
	for _, pattern := range []string{"[[:letter:]]", "[[=a=]]", "[[.a.]]", "[z-a]", "a[b/c]", "[!]", "[]"} {
		_, err := Resolve(pattern, nil)
		require.ErrorIs(t, err, ErrInvalid, pattern)
	}
}
