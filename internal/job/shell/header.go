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
	// contextOptionPattern matches the options with which grep prints other lines than those that match, prints their positions, or stops.
	contextOptionPattern = regexp.MustCompile(`^(-[a-zA-Z]*[ABCbmn0-9]|--(after|before|byte|context|line-n|max))`)
	numberOptionPattern  = regexp.MustCompile(`^(-[a-zA-Z]*[bn]|--n)`)
	lineWiseSedPattern   = regexp.MustCompile(`^sed(\s+-[nEr]+)*((\s+-[nEr]*e)?\s+['"]?(` + sedCommand + `\s*;?\s*)+['"]?)+(\s+"?\$MOBULA_INPUT_FILE"?)?$`)
	// harmlessAwkPattern matches the ways to drop, pass or count marked lines, to drop lines by a field,
	// to print REF>ALT, and to use the count of lines at the end.
	harmlessAwkPattern = regexp.MustCompile(`(?s)!~?\s*(/[#>@]/|"\^?[#>@]")\s*(?P<operator>\{|&&|')|\$\d+\s*[<>=!]+\s*([\d.]+|"[^"]*")\s*\{\s*next\s*;?\s*(?P<brace>\})|\$\d+\s*">"|` +
		`!~?\s*/\^[^/]*/|/\^[^/]*/\s*(\|\||\{\s*(print(\s*\\?\$0)?\s*;|\w+\+\+\s*;?)?\s*(next\s*;?)?\s*\})|\bEND\s*\{[^{}]*\}`)
	// headerAwkPattern matches what depends on a line's number, counts lines in a condition, keeps a header's content, selects a field by a variable, or hides the program.
	headerAwkPattern = regexp.MustCompile(`\b(F?NR|RS|next|getline|system|CHROM)\b|["/]\^?[#>@]|@include|\s(-[fiE]|--[fie])|\s"\$\{?[a-zA-LN-Z_(]|` +
		`\$([a-z_]|\([^N])|(['"}(]|&&|\|\|)\s*!?(\+\+\w|\w+\+\+)|split\(\\?\$0`)
	// headerSelectionPattern matches a grep or a sed that names the marker of a header. With an option of headerRemovalPattern, it prints no header.
	headerSelectionPattern = regexp.MustCompile(`^(\w?grep\s.*(\^[#>@]|CHROM|##|@(HD|SQ|RG|PG))|sed\s.*(\^[#>@]|CHROM|##).*/\s*(g?p|!\s*d)\b)`)
	headerRemovalPattern   = regexp.MustCompile(`^(-[a-zA-Z]*[vc]|--(invert|count))`)
	quietOptionPattern     = regexp.MustCompile(`^(-[a-zA-Z]*q|--(quiet|silent))`)
	// counterPattern matches a call that may print a count of lines.
	counterPattern = regexp.MustCompile(`(?s)^(wc\b|(\w?grep|uniq)\b.*\s(-[a-zA-Z]*c|--count)|\w?awk\b.*\bEND\s*\{)`)
	awkEndPattern  = regexp.MustCompile(`(?s)\bEND\s*\{.*`)
	// subtrahendPattern matches the subtraction of a constant at the start of a text.
	subtrahendPattern = regexp.MustCompile(`^["')\s]*-\s*[1-9]`)
	// subtractionPattern matches the ways in which awk subtracts a header from a count.
	subtractionPattern = regexp.MustCompile(`(\bF?NR|\)|\$1)\s*-\s*[1-9]`)
	fieldLengthPattern = regexp.MustCompile(`\blength\((\\?\$\w+)?\)`)
	// firstLineSkipPattern matches the common ways to skip or select the first line of stdin.
	firstLineSkipPattern = regexp.MustCompile(`^\s*(cat\s*\|\s*)?(tail\s+(-n\s*|--lines[= ])?\+[2-9]|sed\s+['"]?1(,\d+)?d|\w?awk\s[^|]*\bF?NR\s*(>|>=|!=|==)\s*[12]\b)`)
)

// SkipsFirstLine reports whether the command is known to take the first line of its stdin for a header.
func SkipsFirstLine(command string) bool { return firstLineSkipPattern.MatchString(command) }

// IgnoresHeader reports whether the command is known to need neither the header of its input nor the numbers of its lines.
func IgnoresHeader(command string) bool {
	file, err := parseFile(command)
	if err != nil || subtractsFromCount(command, file) {
		return false
	}
	isKnown, substitutionEnd := true, uint(0)
	syntax.Walk(file, func(node syntax.Node) bool {
		switch node := node.(type) {
		case *syntax.CmdSubst:
			if !strings.Contains(getSource(command, node), "wc -l") {
				substitutionEnd = max(substitutionEnd, node.End().Offset())
			}
		case *syntax.CallExpr:
			isKnown = isKnown && (len(node.Args) == 0 || isLineFilter(command, node) && !capturesHeader(command, node, node.Pos().Offset() < substitutionEnd))
		}
		return isKnown
	})
	return isKnown
}

// capturesHeader reports whether a line filter turns the header into a value or a condition, on which the output for other lines may depend.
func capturesHeader(command string, call *syntax.CallExpr, isInSubstitution bool) bool {
	text := getCallText(command, call)
	searchesInput := strings.HasSuffix(call.Args[0].Lit(), "grep") && strings.Contains(text, InputFileVariable)
	if hasMatchingOption(command, call.Args, headerRemovalPattern) {
		return false
	}
	if isInSubstitution {
		return searchesInput || headerSelectionPattern.MatchString(text)
	}
	return headerSelectionPattern.MatchString(text) && hasMatchingOption(command, call.Args, quietOptionPattern)
}

// subtractsFromCount reports whether the command may subtract a header from a count of lines. That can only follow the call, or awk's END, that counts.
func subtractsFromCount(command string, file *syntax.File) bool {
	var counterOffsets []uint
	for node := range syntax.Preorder(file) {
		if counterPattern.MatchString(getCallText(command, node)) {
			counterOffsets = append(counterOffsets, node.Pos().Offset())
		}
	}
	slices.Sort(counterOffsets)
	hasCounter := func(root syntax.Node) bool {
		index, _ := slices.BinarySearch(counterOffsets, root.Pos().Offset())
		return index < len(counterOffsets) && counterOffsets[index] < root.End().Offset()
	}
	followsCounter, countNames := false, map[string]bool{}
	for node := range syntax.Preorder(file) {
		isCount := false
		switch node := node.(type) {
		case *syntax.Stmt:
			followsCounter = followsCounter || slices.ContainsFunc(node.Redirs, func(redirect *syntax.Redirect) bool { return hasCounter(redirect) })
		case *syntax.CallExpr:
			text := getCallText(command, node)
			afterCount := awkEndPattern.FindString(text)
			if followsCounter || text != "" && slices.ContainsFunc(node.Args[1:], func(word *syntax.Word) bool { return hasCounter(word) }) {
				afterCount = text
			}
			isCount = subtractionPattern.MatchString(fieldLengthPattern.ReplaceAllString(afterCount, "")) && strings.HasSuffix(node.Args[0].Lit(), "awk")
			followsCounter = followsCounter || counterPattern.MatchString(text)
		case *syntax.Assign:
			if node.Name != nil && hasCounter(node) {
				countNames[node.Name.Value] = true
			}
		case *syntax.CmdSubst:
			isCount = subtrahendPattern.MatchString(command[node.End().Offset():]) && (followsCounter || hasCounter(node))
		case *syntax.BinaryArithm:
			isCount = subtrahendPattern.MatchString(command[node.X.End().Offset():]) && (hasCounter(node.X) || countNames[strings.Trim(getSource(command, node.X), `"${}() `)])
		}
		if isCount {
			return true
		}
	}
	return false
}

// hasMatchingOption reports whether pattern matches one of the arguments that precede --, other than the value of -e.
func hasMatchingOption(command string, words []*syntax.Word, pattern *regexp.Regexp) bool {
	for index := 1; index < len(words) && words[index].Lit() != "--"; index++ {
		if words[index].Lit() == "-e" && words[0].Lit() != "cat" {
			index++
		} else if pattern.MatchString(strings.TrimLeft(getSource(command, words[index]), `"'`)) {
			return true
		}
	}
	return false
}

// getCallText returns a call without its assignments, and "" for any other node.
func getCallText(command string, node syntax.Node) string {
	if call, isCall := node.(*syntax.CallExpr); isCall && len(call.Args) > 0 {
		return command[call.Args[0].Pos().Offset():call.End().Offset()]
	}
	return ""
}

func isLineFilter(command string, call *syntax.CallExpr) bool {
	words, text := call.Args, getCallText(command, call)
	switch program := words[0].Lit(); program {
	case "grep", "egrep", "fgrep", "zgrep":
		return !hasMatchingOption(command, words, contextOptionPattern)
	case "cat":
		return !hasMatchingOption(command, words, numberOptionPattern)
	case "sed":
		return lineWiseSedPattern.MatchString(text)
	case "awk", "gawk", "mawk":
		return !headerAwkPattern.MatchString(harmlessAwkPattern.ReplaceAllString(text, "${operator}${brace}"))
	default:
		return slices.Contains(lineFilters, program) || IsDecompressor(program) || program == "zcat" || isNonReader(words)
	}
}
