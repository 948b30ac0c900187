package api

import (
	"errors"
	"io"
	"strconv"
	"unicode/utf16"
)

const firstLowSurrogate = 0xdc00

var errUnpairedSurrogate = errors.New(`a \u escape is an unpaired surrogate, which is not valid UTF-8`)

// surrogateValidator fails on a JSON escape that encoding/json would silently replace by U+FFFD.
type surrogateValidator struct {
	source io.Reader
	// escape is the incomplete escape sequence.
	escape            []byte
	needsLowSurrogate bool
}

func (v *surrogateValidator) Read(buffer []byte) (int, error) {
	count, err := v.source.Read(buffer)
	for _, character := range buffer[:count] {
		var codeUnit uint64
		if len(v.escape) > 0 || character == '\\' {
			if v.escape = append(v.escape, character); len(v.escape) == 1 || v.escape[1] == 'u' && len(v.escape) < len(`\u0000`) {
				continue
			}
			if v.escape[1] == 'u' {
				codeUnit, _ = strconv.ParseUint(string(v.escape[2:]), 16, 16) // The decoder reports an error.
			}
			v.escape = v.escape[:0]
		}
		isSurrogate := utf16.IsSurrogate(rune(codeUnit))
		if v.needsLowSurrogate != (isSurrogate && codeUnit >= firstLowSurrogate) {
			return 0, errUnpairedSurrogate
		}
		v.needsLowSurrogate = isSurrogate && codeUnit < firstLowSurrogate
	}
	return count, err
}
