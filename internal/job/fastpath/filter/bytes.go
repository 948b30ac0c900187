package filter

import (
	"bytes"
	"cmp"
	"crypto/md5"
	"crypto/sha256"
	"encoding/hex"
	"hash"
	"strings"
	"sync"

	"github.com/mobula-store/mobula/internal/job/fastpath/gunzip"
)

// maxCompressedBytes is the size of gzip's input buffer, so that the program reads all of an accepted input at once.
const maxCompressedBytes = 256 << 10

var decoders = sync.Pool{New: func() any { return new(gunzip.Reader) }}

func compileCat(_ optionValues, operands []string) Filter {
	if len(operands) > 0 {
		return nil
	}
	return copyInput
}

func copyInput(call *Call) bool {
	call.Output = append(call.Output, call.Input...)
	return true
}

func compileGzip(options optionValues, operands []string) Filter {
	if len(operands) > 0 || !options.has('d') {
		return nil
	}
	writesStdout, isForced := options.has('c'), options.has('f')
	return func(call *Call) (ok bool) {
		input := call.Input
		switch {
		case call.Name != "" && !writesStdout:
			return false
		// gzip's other formats start with 0x1f too, or with PK.
		case len(input) > 1 && input[0] != gunzip.Magic[0] && input[0] != 0 && !bytes.HasPrefix(input, []byte("PK")):
			return isForced && writesStdout && copyInput(call)
		case call.Decoded != nil:
			call.Output, call.Decoded, call.IsDecodedUsed = call.Decoded, call.Output, true
			return true
		}
		call.Output, ok = DecodeGzip(call.Output, input)
		return ok
	}
}

// DecodeGzip decodes input into the memory of buffer, if it is intact and the filter of gzip accepts its size.
func DecodeGzip(buffer, input []byte) (output []byte, ok bool) {
	if len(input) > maxCompressedBytes || !bytes.HasPrefix(input, []byte(gunzip.Magic)) {
		return buffer[:0], false
	}
	decoder := decoders.Get().(*gunzip.Reader)
	defer decoders.Put(decoder)
	return decoder.Decompress(buffer, input, MaxOutputBytes)
}

func compileMD5(_ optionValues, operands []string) Filter { return compileDigest(md5.New(), operands) }

func compileSHA256(_ optionValues, operands []string) Filter {
	return compileDigest(sha256.New(), operands)
}

func compileDigest(digest hash.Hash, operands []string) Filter {
	if len(operands) > 0 {
		return nil
	}
	return func(call *Call) bool {
		digest.Reset()
		digest.Write(call.Input)
		call.Output = append(hex.AppendEncode(call.Output, digest.Sum(nil)), "  "+cmp.Or(call.Name, "-")+"\n"...)
		return !needsEscapes(call.Name)
	}
}

// needsEscapes reports whether a program may print the name in another form.
func needsEscapes(name string) bool { return strings.ContainsAny(name, "\\\n\r") }

func compileWc(options optionValues, operands []string) Filter {
	if len(operands) > 0 || len(options) != 1 {
		return nil
	}
	countsLines := options.has('l')
	return func(call *Call) bool {
		count := len(call.Input)
		if call.MaySeek = !countsLines; countsLines {
			count = bytes.Count(call.Input, []byte{'\n'})
		}
		if call.appendCount(count); call.Name != "" {
			call.Output = append(call.Output, " "+call.Name...)
		}
		call.appendLine(nil)
		return !needsEscapes(call.Name)
	}
}

func compileTr(options optionValues, operands []string) Filter {
	var sets [][]byte
	for _, operand := range operands {
		sets = append(sets, expandSet(operand))
	}
	var replacements [256]byte
	var keptCounts [256]uint8
	for value := range replacements {
		replacements[value], keptCounts[value] = byte(value), 1
	}
	switch {
	case len(sets) == 1 && sets[0] != nil && options.has('d'):
		for value := range keptCounts {
			if (bytes.IndexByte(sets[0], byte(value)) >= 0) != options.has('c') {
				keptCounts[value] = 0
			}
		}
	// A class is valid in the second set only opposite another.
	case len(sets) == 2 && sets[0] != nil && sets[1] != nil && len(options) == 0 && (operands[0][0] == '[' || operands[1][0] != '['):
		for index, value := range sets[0] {
			replacements[value] = sets[1][min(index, len(sets[1])-1)]
		}
	default:
		return nil
	}
	return func(call *Call) bool {
		output, size := append(call.Output, call.Input...), 0
		for _, value := range call.Input {
			output[size] = replacements[value]
			size += int(keptCounts[value])
		}
		call.Output = output[:size]
		return call.Name == "" // tr reads no file.
	}
}

var (
	setClasses = map[string]string{"[:lower:]": "a-z", "[:upper:]": "A-Z"}
	setEscapes = strings.NewReplacer(`\n`, "\n", `\r`, "\r", `\t`, "\t")
)

// expandSet returns nil unless the set is one of setClasses, or consists of characters, ascending ranges and setEscapes.
func expandSet(text string) (set []byte) {
	text = setEscapes.Replace(cmp.Or(setClasses[text], text))
	if strings.ContainsAny(text, `[\`) {
		return nil
	}
	for ; text != ""; text = text[1:] {
		first := text[0]
		if len(text) > 2 && text[1] == '-' {
			text = text[2:]
		}
		if first == '-' || text[0] == '-' || text[0] < first {
			return nil
		}
		for value := int(first); value <= int(text[0]); value++ {
			set = append(set, byte(value))
		}
	}
	return set
}
