package shell

import (
	"slices"
	"strings"

	"mvdan.cc/sh/v3/syntax"
)

// builtins are bash's builtins, which differ from the programs of the same name.
// They are sorted.
var builtins = strings.Fields(`. : [ alias bg bind break builtin caller cd command compgen complete compopt
	continue declare dirs disown echo enable eval exec exit export false fc fg getopts hash help history jobs
	kill let local logout mapfile popd printf pushd pwd read readarray readonly return set shift shopt source
	suspend test times trap true type typeset ulimit umask unalias unset wait`)

// IsBuiltin reports whether bash has a builtin of this name.
func IsBuiltin(name string) bool {
	_, isFound := slices.BinarySearch(builtins, name)
	return isFound
}

var quotedEscapes = strings.NewReplacer(`\$`, `$`, "\\`", "`", `\"`, `"`, `\\`, `\`)

// CompileLiteral returns the text of a word that has no expansion. It refuses a line continuation, where the parser and bash may disagree.
func CompileLiteral(source string, word *syntax.Word) (text string, ok bool) {
	if strings.Contains(GetSource(source, word), "\\\n") {
		return "", false
	}
	return unquoteParts(word.Parts, false)
}

func unquoteParts(parts []syntax.WordPart, isQuoted bool) (text string, ok bool) {
	for _, part := range parts {
		partText, isLiteral := UnquotePart(part, isQuoted)
		if !isLiteral {
			return "", false
		}
		text += partText
	}
	return text, true
}

// UnquotePart returns the text of a part that has no expansion. isQuoted says that double quotes surround it.
func UnquotePart(part syntax.WordPart, isQuoted bool) (text string, ok bool) {
	switch part := part.(type) {
	case *syntax.Lit:
		if !isQuoted {
			return unescapeUnquoted(part.Value)
		} else if !strings.Contains(part.Value, `\`) {
			return part.Value, true
		}
		return quotedEscapes.Replace(part.Value), true
	case *syntax.SglQuoted:
		if part.Dollar {
			return ReplaceEscapes(part.Value)
		}
		return part.Value, true
	case *syntax.DblQuoted:
		if !part.Dollar {
			return unquoteParts(part.Parts, true)
		}
	}
	return "", false
}

// unescapeUnquoted removes backslashes. It refuses text that pathname, brace or tilde expansion could change.
func unescapeUnquoted(text string) (string, bool) {
	if !strings.ContainsAny(text, `\*?[{~$`) {
		return text, true
	}
	var result strings.Builder
	for index := 0; index < len(text); index++ {
		if strings.IndexByte("*?[{$", text[index]) >= 0 || text[index] == '~' && (index == 0 || text[index-1] == '=' || text[index-1] == ':') {
			return "", false
		}
		if text[index] == '\\' {
			if index++; index == len(text) {
				return "", false
			}
		}
		result.WriteByte(text[index])
	}
	return result.String(), true
}

// maxEscapedBytes bounds the text of ReplaceEscapes, whose time is quadratic.
const maxEscapedBytes = 32 << 10

// ReplaceEscapes accepts text whose only escapes are \n, \r, \t and \\.
func ReplaceEscapes(text string) (result string, ok bool) {
	for {
		plain, rest, hasEscape := strings.Cut(text, `\`)
		if !hasEscape {
			return result + plain, true
		}
		index := strings.Index(`nrt\`, rest[:min(1, len(rest))])
		if rest == "" || index < 0 || len(result) > maxEscapedBytes {
			return "", false
		}
		result, text = result+plain+"\n\r\t\\"[index:index+1], rest[1:]
	}
}
