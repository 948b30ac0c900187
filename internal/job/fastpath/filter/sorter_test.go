package filter

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/internal/testenv"
)

func generateSortInput(random *rand.Rand) (input []byte) {
	words := []string{
		"\n", "\n", "\n", "\t", ",", " ", "-", ".", "0", "0", "1", "9", "10", "-0", "1.50", "+", "e", "A",
		"AAAAAAA", "\x00", "\x01", "\xff", "\r", "\v", "\nchromosome_1\t", strings.Repeat("7", 40), strings.Repeat("A", 300),
	}
	random.Shuffle(len(words), func(first, second int) { words[first], words[second] = words[second], words[first] })
	words = append(words[:1+random.IntN(len(words))], "\n")
	for range random.IntN(1 << (2 + random.IntN(13))) {
		input = append(input, words[random.IntN(len(words))]...)
	}
	return input
}

func newFileSorter(t testing.TB, arguments []string) *Sorter {
	return NewSorter(arguments, func() (SpillFile, error) {
		file, err := os.CreateTemp(t.TempDir(), "")
		t.Cleanup(func() { file.Close() })
		return file, err
	})
}

func runSorter(sorter *Sorter, input []byte, getPartSize func() int) (output []byte, err error) {
	for len(input) > 0 && err == nil {
		size := min(len(input), getPartSize())
		err, input = sorter.AddInput(bytes.Clone(input[:size])), input[size:]
	}
	for err == nil {
		var chunk []byte
		chunk, err = sorter.ReadChunk()
		output = append(output, chunk...)
	}
	if errors.Is(err, io.EOF) {
		return output, nil
	}
	return nil, err
}

func TestSorterEqualsTheProgram(t *testing.T) {
	t.Parallel()
	if Identify("/usr/bin/sort") == "" {
		testenv.SkipUnlessRequired(t, "GNU sort is not installed")
	}
	random, comparedCount, mergedCount := rand.New(rand.NewPCG(3, 4)), 0, 0
	for range 8 * *callCount {
		arguments := generateArguments(random, "sort")
		sorter := newFileSorter(t, arguments)
		if sorter == nil {
			continue
		}
		input := generateSortInput(random)
		sorter.maxRunBytes = 256 << random.IntN(13)
		actual, err := runSorter(sorter, input, func() int { return random.IntN(1 << random.IntN(14)) })
		if errors.Is(err, errUnsortable) {
			continue
		}
		require.NoError(t, err)
		command := exec.Command("/usr/bin/sort", arguments...)
		command.Env, command.Stdin = []string{"LC_ALL=C"}, bytes.NewReader(input)
		expected, err := command.CombinedOutput()
		require.NoError(t, err, "%q", arguments)
		require.True(t, bytes.Equal(expected, actual), "%q on %.2000q", arguments, input)
		if comparedCount++; sorter.file != nil {
			mergedCount++
		}
	}
	require.Greater(t, mergedCount, *callCount/4)
	require.Greater(t, comparedCount, mergedCount+*callCount/4)
}

func TestSorterSplitsNestedPrefixes(t *testing.T) {
	var expected, input []byte
	for size := range 1000 {
		expected = append(append(expected, strings.Repeat("A", size)...), '\n')
		input = append(append(input, strings.Repeat("A", size*7%1000)...), '\n')
	}
	actual, err := runSorter(newFileSorter(t, nil), input, func() int { return len(input) })
	require.NoError(t, err)
	require.True(t, bytes.Equal(expected, actual))
}

func TestSorterRefusesWhatItCannotReproduce(t *testing.T) {
	for _, input := range []string{"1\x80000\n", strings.Repeat("1", 127), strings.Repeat("A", MaxOutputBytes+1)} {
		_, err := runSorter(newFileSorter(t, []string{"-n"}), []byte(input), func() int { return 4096 })
		require.ErrorIs(t, err, errUnsortable)
	}
	// The merge would hold a long line of each run.
	sorter := newFileSorter(t, []string{"-k1"})
	sorter.maxRunBytes = 1 << 10
	require.ErrorIs(t, sorter.AddInput(bytes.Repeat([]byte(strings.Repeat("A", 900_000)+"\n"), 5)), errUnsortable)

	sorter = newFileSorter(t, nil)
	sorter.maxRunBytes = 1 << 10
	require.NoError(t, sorter.AddInput(bytes.Repeat([]byte("line\n"), 1000)))
	require.NoError(t, sorter.spillRun())
	require.NoError(t, sorter.file.(*os.File).Truncate(100))
	_, err := runSorter(sorter, nil, nil)
	require.ErrorIs(t, err, io.ErrUnexpectedEOF)
}
