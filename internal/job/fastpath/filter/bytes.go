package filter

import (
	"bytes"
	"cmp"
	"crypto/md5"
	"crypto/sha256"
	"encoding/hex"
	"hash"
	"strings"
)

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

func compileMD5(_ optionValues, operands []string) Filter { return compileDigest(md5.New(), operands) }

func compileSHA256(_ optionValues, operands []string) Filter {
	return compileDigest(sha256.New(), operands)
}

func compileDigest(digest hash.Hash, operands []string) Filter {
	if len(operands) > 0 {
		return nil
	}
	return func(call *Call) bool {
		if digest.Write(call.Input); call.HasMore {
			return true
		}
		defer digest.Reset()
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
		if call.count += count; call.HasMore {
			return true
		}
		if call.appendCount(call.count); call.Name != "" {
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
		output, size := append(call.Output, call.Input...), len(call.Output)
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
