package gunzip

import (
	"bytes"
	"compress/flate"
	"compress/gzip"
	"errors"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"
	"testing/iotest"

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
	decoder, buffer := new(Reader), make([]byte, 2*testMaxSize)
	for index := range 300 {
		data := generateData(random, random.IntN(1<<random.IntN(19)))
		header := gzip.Header{Name: string(bytes.Repeat([]byte("n"), index%3)), Comment: string(bytes.Repeat([]byte("c"), index%2))}
		if index%5 == 0 {
			header.Extra = []byte("XY\x02\x00\x00\x00")
		}
		input := compressBytes(data, gzip.HuffmanOnly+index%12, header)
		if index%4 == 0 {
			second, err := runGzip(data, fmt.Sprint("-", 1+index%9))
			require.NoError(t, err)
			input, data = append(input, second...), slices.Concat(data, data)
		}
		output, ok := decoder.Decompress(buffer, input, testMaxSize)
		require.True(t, ok, index)
		require.True(t, bytes.Equal(data, output), index)
	}
}

func TestOutputIsBounded(t *testing.T) {
	decoder, buffer := new(Reader), make([]byte, 2*testMaxSize)
	for _, level := range []int{gzip.NoCompression, gzip.HuffmanOnly, gzip.BestCompression} {
		for size := 990; size < 1400; size += 5 {
			_, ok := decoder.Decompress(buffer, compressBytes(make([]byte, size), level, gzip.Header{}), 1000)
			require.Equal(t, size <= 1000, ok, "size %d at level %d", size, level)
		}
	}
}

// Whatever damaged input the decoder accepts, gzip must accept silently, with the same output.
func TestOnlyWhatGzipAcceptsIsAccepted(t *testing.T) {
	t.Parallel()
	random := rand.New(rand.NewPCG(3, 4))
	decoder, buffer := new(Reader), make([]byte, 2*testMaxSize)
	acceptedCount := 0
	for index := range 60 {
		intact := compressBytes(generateData(random, random.IntN(600)), index%10, gzip.Header{})
		for size := range intact {
			_, ok := decoder.Decompress(buffer, intact[:size], testMaxSize)
			require.False(t, ok)
		}
		for range 40 {
			input := slices.Clone(intact)
			input[random.IntN(len(input))] ^= 1 << random.IntN(8)
			if output, ok := decoder.Decompress(buffer, input, testMaxSize); ok {
				acceptedCount++
				expected, err := runGzip(input, "-cd")
				require.NoError(t, err, "%x", input)
				require.Equal(t, string(expected), string(output), "%x", input)
			}
		}
	}
	require.Greater(t, acceptedCount, 20)
}

// runWithBothLoops runs test with the assembly, where there is any, and with the portable code. No other test may run.
func runWithBothLoops(test func()) {
	defer func(original bool) { usesSteps = original }(usesSteps)
	test()
	usesSteps = false
	test()
}

// readAll gives the reader its input in parts of at most readSize bytes.
func readAll(reader *Reader, input []byte, readSize int) ([]byte, error) {
	var parts []io.Reader
	for part := range slices.Chunk(input, readSize) {
		parts = append(parts, bytes.NewReader(part))
	}
	reader.Reset(io.MultiReader(parts...))
	return io.ReadAll(reader)
}

// requireLibraryResult allows for what only one of the two accepts: padding, long names, and the rules of BGZF and of flags.
func requireLibraryResult(t *testing.T, reader *Reader, input []byte, readSize int) {
	var expected []byte
	library, expectedErr := gzip.NewReader(bytes.NewReader(input))
	if expectedErr == nil {
		expected, expectedErr = io.ReadAll(library)
	}
	runWithBothLoops(func() {
		output, err := readAll(reader, input, readSize)
		switch {
		case err == nil && expectedErr == nil:
			require.True(t, bytes.Equal(expected, output))
		case err == nil:
			require.True(t, reader.HasPadding() || errors.Is(expectedErr, gzip.ErrHeader), expectedErr)
		case expectedErr == nil && !bytes.Contains(input, []byte(blockSubfieldHeader)):
			require.ErrorContains(t, err, "invalid header")
		}
	})
}

func TestReaderEqualsTheLibrary(t *testing.T) {
	random, reader := rand.New(rand.NewPCG(7, 8)), new(Reader)
	for index := range 120 {
		var input []byte
		for range 1 + random.IntN(3) {
			data := generateData(random, random.IntN(1<<random.IntN(21)))
			input = append(input, compressBytes(data, gzip.HuffmanOnly+random.IntN(12), gzip.Header{})...)
		}
		readSize := max(1+random.IntN(1<<random.IntN(20)), len(input)/5000)
		requireLibraryResult(t, reader, input, readSize)
		if index%2 == 0 {
			input[random.IntN(len(input))] ^= 1 << random.IntN(8)
		} else {
			input = input[:1+random.IntN(len(input))]
		}
		requireLibraryResult(t, reader, input, readSize)
	}
}

func TestEmptyFixedBlocksAreSkipped(t *testing.T) {
	// Each ends at a byte's boundary: four empty blocks, and an empty last one.
	const emptyBlocks, lastBlock = "\x02\x08\x20\x80\x00", "\x03\x00"
	var content []byte
	var deflated bytes.Buffer
	writer, _ := flate.NewWriter(&deflated, flate.BestCompression)
	for _, size := range []int{0, 9, 300, 9, 9, 300} {
		data := generateData(rand.New(rand.NewPCG(uint64(len(content)), 0)), size)
		_, _ = writer.Write(data)
		require.NoError(t, writer.Flush())
		deflated.WriteString(emptyBlocks)
		content = append(content, data...)
	}
	frame, reader := compressBytes(content, gzip.NoCompression, gzip.Header{}), new(Reader)
	input := slices.Concat(frame[:headerBytes], deflated.Bytes(), []byte(lastBlock), frame[len(frame)-trailerBytes:])
	output, err := readAll(reader, input, len(input))
	require.NoError(t, err)
	require.Equal(t, content, output)
	for index := range input {
		_, err := readAll(reader, input[:index], 1+index%9)
		require.ErrorIs(t, err, io.ErrUnexpectedEOF, index)
		damaged := slices.Clone(input)
		damaged[index] ^= 1 << (index % 8)
		requireLibraryResult(t, reader, damaged, 1+index%9)
	}
}

func TestMatchMayNotReachAnEarlierMember(t *testing.T) {
	data := generateData(rand.New(rand.NewPCG(9, 0)), 3000)
	first := compressBytes(data, gzip.BestCompression, gzip.Header{})
	for start := range 100 {
		// Its checksum is right for a decoder that keeps the first member as its history.
		content, second := data[10*start:], bytes.NewBuffer(slices.Clone(first[:headerBytes]))
		writer, _ := flate.NewWriterDict(second, flate.BestCompression, data[:10*start+4+start%20])
		_, _ = writer.Write(content)
		require.NoError(t, writer.Close())
		trailer := compressBytes(content, gzip.NoCompression, gzip.Header{})
		input := slices.Concat(first, second.Bytes(), trailer[len(trailer)-trailerBytes:])
		runWithBothLoops(func() {
			reader := new(Reader)
			_, ok := reader.Decompress(nil, input, 10_000)
			require.False(t, ok)
			require.ErrorIs(t, reader.err, errInvalidData)
		})
	}
}

func TestErrorOfTheSourceIsNoDamage(t *testing.T) {
	input := compressBytes(generateData(rand.New(rand.NewPCG(9, 1)), 500), gzip.BestSpeed, gzip.Header{Name: "name"})
	reader := new(Reader)
	for size := range len(input) + 1 {
		reader.Reset(io.MultiReader(bytes.NewReader(input[:size]), iotest.ErrReader(os.ErrClosed)))
		_, err := io.ReadAll(reader)
		require.ErrorIs(t, err, os.ErrClosed, size)
	}
}

func FuzzReader(f *testing.F) {
	for level := range 10 {
		f.Add(compressBytes(generateData(rand.New(rand.NewPCG(uint64(level), 0)), 200*level), level, gzip.Header{}), uint8(level))
	}
	reader := new(Reader)
	f.Fuzz(func(t *testing.T, input []byte, readSize uint8) {
		requireLibraryResult(t, reader, input, 1+int(readSize)*int(readSize))
		// A mutation seldom keeps its checksum, so the data before that is compared too.
		if len(input) > headerBytes {
			content, err := io.ReadAll(flate.NewReader(bytes.NewReader(input[headerBytes:])))
			output, _ := readAll(reader, slices.Concat([]byte(Magic), make([]byte, headerBytes-len(Magic)), input[headerBytes:]), 1<<20)
			if err == nil && len(content) > 0 && len(content) < chunkBytes && len(output) == 0 {
				require.Equal(t, string(content), string(reader.output[:reader.size]))
			}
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
		decoder, buffer := new(Reader), make([]byte, 2*testMaxSize)
		var reader gzip.Reader
		for name, decompress := range map[string]func([]byte){
			"Decoder":       func(input []byte) { decoder.Decompress(buffer, input, testMaxSize) },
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

var benchmarkFiles = flag.String("gunzip.files", "", "pattern of the gzip files for BenchmarkFiles")

func BenchmarkFiles(b *testing.B) {
	paths, err := filepath.Glob(*benchmarkFiles)
	require.NoError(b, err)
	reader := new(Reader)
	for _, path := range paths {
		input, err := os.ReadFile(path)
		require.NoError(b, err)
		b.Run(filepath.Base(path), func(b *testing.B) {
			for b.Loop() {
				reader.Reset(bytes.NewReader(input))
				size := 0
				for chunk, err := reader.Next(); !errors.Is(err, io.EOF); chunk, err = reader.Next() {
					require.NoError(b, err)
					size += len(chunk)
				}
				b.SetBytes(int64(size))
			}
		})
	}
}
