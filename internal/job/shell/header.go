package shell

import (
	"regexp"
	"slices"
	"strings"

	"mvdan.cc/sh/v3/syntax"
)

// sedCommand is a command of sed that sees only the current line.
const sedCommand = `(/(\\.|[^/])*/\s*!?\s*)?([dp]|([sy]/((\\.|[^/])*/){2}|s\|([^|]*\|){2}|s#([^#]*#){2}|s,([^,]*,){2}|s:([^:]*:){2})[gpiI0-9]*)`

var (
	// lineFilters treat the first line like any other.
	lineFilters = strings.Fields(`cat cut tr wc sort uniq rev tee cp mv rm mktemp cd base64 md5sum sha1sum sha256sum sha512sum cksum`)
	// contextOptionPattern matches the options with which grep prints other lines than those that match, or stops.
	contextOptionPattern = regexp.MustCompile(`\s(-[a-zA-Z]*[ABCm0-9]|--(after|before|context|max))`)
	lineWiseSedPattern   = regexp.MustCompile(`^sed(\s+-[nEr]+)*((\s+-[nEr]*e)?\s+['"]?(` + sedCommand + `\s*;?\s*)+['"]?)+(\s+"?\$MOBULA_INPUT_FILE"?)?$`)
	// harmlessAwkPattern matches the ways to drop, pass or count marked lines, and to use the count of lines at the end.
	harmlessAwkPattern = regexp.MustCompile(`(?s)!~?\s*/\^[^/]*/|/\^[^/]*/\s*(\|\||\{\s*(print(\s*\\?\$0)?\s*;|\w+\+\+\s*;?)?\s*(next\s*;?)?\s*\})|\bEND\s*\{[^{}]*\}`)
	// headerAwkPattern matches what depends on a line's number, counts lines in a condition, keeps a header's content, selects a field by a variable, or hides the program.
	headerAwkPattern = regexp.MustCompile(`\b(F?NR|RS|next|getline|system|CHROM)\b|["/]\^?[#>@]|@include|\s(-[fiE]|--[fie])|\s"\$\{?[a-zA-LN-Z_(]|` +
		`\$([a-z_]|\([^N])|(['"}(]|&&|\|\|)\s*!?(\+\+\w|\w+\+\+)|split\(\\?\$0`)
	// subtractionPattern matches the ways to subtract a header from a count.
	subtractionPattern = regexp.MustCompile(`(\bF?NR|\)|\$1)\s*-\s*[1-9]`)
	// firstLineSkipPattern matches the common ways to skip or select the first line of stdin.
	firstLineSkipPattern = regexp.MustCompile(`^\s*(cat\s*\|\s*)?(tail\s+(-n\s*|--lines[= ])?\+[2-9]|sed\s+['"]?1(,\d+)?d|\w?awk\s[^|]*\bF?NR\s*(>|>=|!=|==)\s*[12]\b)`)
)

// SkipsFirstLine reports whether the command is known to take the first line of its stdin for a header.
func SkipsFirstLine(command string) bool { return firstLineSkipPattern.MatchString(command) }

// IgnoresHeader reports whether the command is known to need neither the header of its input nor the numbers of its lines.
func IgnoresHeader(command string) bool {
	file, err := parseFile(command)
	if err != nil || subtractionPattern.MatchString(command) {
		return false
	}
	isKnown := true
	syntax.Walk(file, func(node syntax.Node) bool {
		if call, isCall := node.(*syntax.CallExpr); isCall && len(call.Args) > 0 {
			isKnown = isKnown && isLineFilter(call.Args, command[call.Args[0].Pos().Offset():call.End().Offset()])
		}
		return isKnown
	})
	return isKnown
}

func isLineFilter(words []*syntax.Word, text string) bool {
	switch program := words[0].Lit(); program {
	case "grep", "egrep", "fgrep", "zgrep":
		return !contextOptionPattern.MatchString(text)
	case "sed":
		return lineWiseSedPattern.MatchString(text)
	case "awk", "gawk", "mawk":
		return !headerAwkPattern.MatchString(harmlessAwkPattern.ReplaceAllString(text, ""))
	default:
		return slices.Contains(lineFilters, program) || IsDecompressor(program) || program == "zcat" || isNonReader(words)
	}
}
