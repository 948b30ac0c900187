package agent

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestMangledIntegerFinderIgnoresWriteBoundaries(t *testing.T) {
	for output, expected := range map[string]string{
		"3e+09\n": "3e+09", "sum=-2.14748e+09,n=3\n": "2.14748e+09", "a\t2147483647\n": "2147483647",
		"12147483647 21474836470 3e+091 1e+16 2e-09 3.000000e+09 3000000001\n": "",
		"2147483647bp\n": "2147483647", "total_length_of_sample_4.8e+10bp_of_all_the_reads\n": "4.8e+10", "n_2147483647\n": "2147483647",
		"QUJD3e+10RUZH n_12147483647_abcdefghijklmnop 21474836470bp 14.8e+10bp 4.8e+100bp\n": "",
	} {
		for size := 1; size <= len(output); size++ {
			var finder mangledIntegerFinder
			for chunk := range slices.Chunk([]byte(output), size) {
				_, _ = finder.Write(chunk)
			}
			require.Equal(t, expected, finder.match, "%q in writes of %d bytes", output, size)
		}
	}
}
