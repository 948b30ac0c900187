package gunzip

import (
	"bytes"
	"compress/gzip"
	"fmt"
	"io"
	"math/rand/v2"
	"os/exec"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

const testMaxSize = 1 << 20

func compressBytes(data []byte, level int, header gzip.Header) []byte {
	var compressed bytes.Buffer
	writer, _ := gzip.NewWriterLevel(&compressed, level)
	writer.Header = header
	_, _ = writer.Write(data)
	writer.Close()
	return compressed.Bytes()
}

// generateData mixes runs, repetitions at any distance, and bytes of a skewed distribution, whose rare ones get long codes.
func generateData(random *rand.Rand, size int) (data []byte) {
	for len(data) < size {
		length := 1 + random.IntN(1<<random.IntN(10))
		if distance := 1 + random.IntN(1<<random.IntN(16)); distance <= len(data) && random.IntN(2) == 0 {
			for range length {
				data = append(data, data[len(data)-distance])
			}
			continue
		}
		for scale := float64(1 + size%40); length > 0; length-- {
			data = append(data, byte(int(scale*random.ExpFloat64())))
		}
	}
	return data[:size]
}

func runGzip(input []byte, options ...string) ([]byte, error) {
	command := exec.Command("gzip", options...)
	command.Stdin = bytes.NewReader(input)
	return command.CombinedOutput()
}

func TestIntactFilesAreAccepted(t *testing.T) {
	t.Parallel()
	random := rand.New(rand.NewPCG(1, 2))
	var decoder Decoder
	for index := range 300 {
		data := generateData(random, random.IntN(1<<random.IntN(19)))
		header := gzip.Header{Name: string(bytes.Repeat([]byte("n"), index%3)), Comment: string(bytes.Repeat([]byte("c"), index%2))}
		if index%5 == 0 {
			header.Extra = []byte("BC\x02\x00\x00\x00")
		}
		input := compressBytes(data, gzip.HuffmanOnly+index%12, header)
		if index%4 == 0 {
			second, err := runGzip(data, fmt.Sprint("-", 1+index%9))
			require.NoError(t, err)
			input, data = append(input, second...), slices.Concat(data, data)
		}
		output, ok := decoder.Decompress(input, testMaxSize)
		require.True(t, ok, index)
		require.True(t, bytes.Equal(data, output), index)
	}
}

func TestOutputIsBounded(t *testing.T) {
	var decoder Decoder
	for _, level := range []int{gzip.NoCompression, gzip.HuffmanOnly, gzip.BestCompression} {
		for size := 990; size < 1400; size += 5 {
			_, ok := decoder.Decompress(compressBytes(make([]byte, size), level, gzip.Header{}), 1000)
			require.Equal(t, size <= 1000, ok, "size %d at level %d", size, level)
		}
	}
}

// Whatever damaged input the decoder accepts, gzip must accept silently, with the same output.
func TestOnlyWhatGzipAcceptsIsAccepted(t *testing.T) {
	t.Parallel()
	random := rand.New(rand.NewPCG(3, 4))
	var decoder Decoder
	acceptedCount := 0
	for index := range 60 {
		intact := compressBytes(generateData(random, random.IntN(600)), index%10, gzip.Header{})
		for size := range intact {
			_, ok := decoder.Decompress(intact[:size], testMaxSize)
			require.False(t, ok)
		}
		for range 40 {
			input := slices.Clone(intact)
			input[random.IntN(len(input))] ^= 1 << random.IntN(8)
			if output, ok := decoder.Decompress(input, testMaxSize); ok {
				acceptedCount++
				expected, err := runGzip(input, "-cd")
				require.NoError(t, err, "%x", input)
				require.Equal(t, string(expected), string(output), "%x", input)
			}
		}
	}
	require.Greater(t, acceptedCount, 20)
}

func FuzzDecompress(f *testing.F) {
	for level := range 10 {
		f.Add(compressBytes(generateData(rand.New(rand.NewPCG(uint64(level), 0)), 100*level), level, gzip.Header{}))
	}
	var decoder Decoder
	f.Fuzz(func(t *testing.T, input []byte) {
		if output, ok := decoder.Decompress(input, 4<<10); ok {
			expected, err := runGzip(input, "-cd")
			require.NoError(t, err)
			require.Equal(t, string(expected), string(output))
		}
	})
}

// BenchmarkDecompress uses 64 different FASTQ files, so that the processor cannot learn their branches.
func BenchmarkDecompress(b *testing.B) {
	const size = 64 << 10
	random := rand.New(rand.NewPCG(5, 6))
	drawLine := func(alphabet string) (line []byte) {
		for range 100 {
			line = append(line, alphabet[random.IntN(len(alphabet))])
		}
		return line
	}
	for _, level := range []int{1, 6} {
		var inputs [64][]byte
		for index := range inputs {
			var text []byte
			for len(text) < size {
				text = fmt.Appendf(text, "@read.%d\n%s\n+\n%s\n", len(text), drawLine("ACGT"), drawLine("FFFFFF:,"))
			}
			inputs[index] = compressBytes(text[:size], level, gzip.Header{})
		}
		var decoder Decoder
		var reader gzip.Reader
		for name, decompress := range map[string]func([]byte){
			"Decoder":       func(input []byte) { decoder.Decompress(input, testMaxSize) },
			"compress/gzip": func(input []byte) { _ = reader.Reset(bytes.NewReader(input)); _, _ = io.Copy(io.Discard, &reader) },
		} {
			b.Run(fmt.Sprint("level=", level, "/", name), func(b *testing.B) {
				b.SetBytes(size)
				for index := 0; b.Loop(); index++ {
					decompress(inputs[index%len(inputs)])
				}
			})
		}
	}
}
