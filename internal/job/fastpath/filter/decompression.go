package filter

import (
	"bytes"
	"encoding/binary"
	"slices"
	"strings"
	"sync"

	"github.com/mobula-store/mobula/internal/compression/gunzip"
)

const (
	// GzipBufferBytes is the size of gzip's input buffer. The filter accepts only what the program reads at once.
	GzipBufferBytes = 256 << 10
	// maxThreadCount is far below a task's limit, which the program could otherwise exceed.
	maxThreadCount = 64
)

var decoders = sync.Pool{New: func() any { return new(gunzip.Reader) }}

// decompressorOptions has the long options that gzip, pigz and bgzip share.
var decompressorOptions = map[string]string{"--decompress": "-d", "--stdout": "-c"}

// Decompression is a call of gzip, pigz or bgzip that decodes files to stdout.
type Decompression struct {
	// Operands has at least one. "-" is stdin.
	Operands []string
	// DiscardsOutput is set for a test of the files.
	DiscardsOutput bool
	// NeedsBlocks is set for bgzip, whose result for other gzip files depends on its version.
	NeedsBlocks bool

	copiesOtherFormats bool
}

// ParseDecompression takes a result of Identify and all arguments. It returns nil for any other call.
func ParseDecompression(name string, arguments []string) *Decompression {
	if name != "gzip" && name != "pigz" && name != "bgzip" {
		return nil
	}
	options, operands := programs[name].parseOptions(arguments)
	// Before htslib 1.19, bgzip ignores all operands but the first, and takes - for a file's name. So does pigz after --.
	hasDash := slices.Contains(operands, "-")
	if name == "bgzip" && (len(operands) > 1 || hasDash) || name == "pigz" && hasDash && slices.Contains(arguments, "--") {
		return nil
	}
	if len(operands) == 0 {
		operands = []string{"-"}
	}
	for _, letter := range []byte("@p") {
		if count, ok := parseCount(options[letter]); options.has(letter) && (!ok || count > maxThreadCount) {
			return nil
		}
	}
	isTest := options.has('t')
	isRefused := func(operand string) bool {
		// The other two programs may skip a file for its name.
		hasOtherOutput := !options.has('c') && !isTest
		return operand != "-" && (hasOtherOutput || name != "gzip" && !strings.HasSuffix(operand, ".gz"))
	}
	if !options.has('d') && !isTest || slices.ContainsFunc(operands, isRefused) {
		return nil
	}
	return &Decompression{
		Operands: operands, DiscardsOutput: isTest, NeedsBlocks: name == "bgzip",
		copiesOtherFormats: options.has('f') && options.has('c') && !isTest,
	}
}

// CopiesFile reports whether the program copies a file that starts with header.
func (d *Decompression) CopiesFile(header []byte) bool {
	// gzip's other formats start with 0x1f too, or with PK.
	isUncompressed := len(header) > 1 && header[0] != gunzip.Magic[0] && header[0] != 0
	return d.copiesOtherFormats && isUncompressed && !bytes.HasPrefix(header, []byte("PK"))
}

func compileGzip(options optionValues, operands []string) Filter {
	if len(operands) > 0 || !options.has('d') || options.has('t') {
		return nil
	}
	writesStdout := options.has('c')
	decompression := Decompression{copiesOtherFormats: writesStdout && options.has('f')}
	return func(call *Call) (ok bool) {
		switch {
		case call.Name != "" && !writesStdout:
			return false
		case decompression.CopiesFile(call.Input):
			return copyInput(call)
		case call.Decoded != nil:
			call.Output, call.Decoded, call.IsDecodedUsed = call.Decoded, call.Output, true
			return true
		}
		call.Output, ok = DecodeGzip(call.Output, call.Input)
		return ok
	}
}

// IsGzip reports whether data starts like a gzip file.
func IsGzip(data []byte) bool { return bytes.HasPrefix(data, []byte(gunzip.Magic)) }

// IsLargeGzip reports whether DecodeGzip refuses input for its size, or for the size that its last member declares.
func IsLargeGzip(input []byte) bool {
	if !IsGzip(input) || len(input) < 4 {
		return false
	}
	return len(input) > GzipBufferBytes || binary.LittleEndian.Uint32(input[len(input)-4:]) > MaxOutputBytes
}

// DecodeGzip decodes input into the memory of buffer, if it is intact and the filter of gzip accepts its size.
func DecodeGzip(buffer, input []byte) (output []byte, ok bool) {
	if !IsGzip(input) || IsLargeGzip(input) {
		return buffer[:0], false
	}
	decoder := decoders.Get().(*gunzip.Reader)
	defer decoders.Put(decoder)
	return decoder.Decompress(buffer, input, MaxOutputBytes)
}
