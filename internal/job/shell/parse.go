package shell

import (
	"errors"
	"regexp"
	"slices"
	"strings"

	"mvdan.cc/sh/v3/syntax"
)

const (
	// maxParsedBytes bounds the text that the repairs of one command pass to the parser, and so their time.
	maxParsedBytes = 16 << 20
	// maxRepairDistance is how far before a syntax error the construct that caused it may start.
	maxRepairDistance = 1 << 10
)

// parsedCommand is a command and its syntax tree. Bash parses subscripts, arithmetic and parameter expansions only when it
// evaluates them, so it accepts more than the parser does. Only the commands in them matter here, so the rest can be masked.
type parsedCommand struct {
	// source is what bash runs, and masked is what file was parsed from. Their offsets agree.
	source, masked string
	file           *syntax.File
}

var (
	// After a pipe, time is a program and not the keyword.
	pipedTimePattern    = regexp.MustCompile(`([^|]\|&?\s*tim)e\b`)
	hereDocumentPattern = regexp.MustCompile("^unclosed here-document [`\"'](.*)[`\"']$")
	// continuedCommentPattern matches what may be a comment that ends in a backslash.
	continuedCommentPattern = regexp.MustCompile(`(?m)((?:^|[ \t;&|()])#.*)\\\n`)
	// attachedHashPattern matches a # that follows a quote or a parameter, and so starts no comment.
	attachedHashPattern = regexp.MustCompile(`(["'}]|\$\w+)#`)
	// constructPattern matches the start of what a repair can mask.
	constructPattern = regexp.MustCompile(`\$\{|\$?\(\(|\$?\[\[?|\b(let|declare|export|local|readonly|typeset|nameref)\b`)
	// pipelinePrefixPattern matches the keywords before a pipeline. The parser accepts one ! there, as the first.
	pipelinePrefixPattern = regexp.MustCompile(`((!|\btime([ \t]+-p)?\b)([ \t]|\\\n)*)+`)
	negationErrorPattern  = regexp.MustCompile("cannot negate|`!` can")
	// timeOptionsPattern matches the keyword time with the -- that ends its options. The parser takes that for a program.
	timeOptionsPattern = regexp.MustCompile(`^time(?:[ \t]|\\\n)+(?:-p(?:[ \t]|\\\n)+)?(--)(?:\\\n)*(?:$|[ \t\n;(<>])`)
	// spacedGroupPattern matches the start of NAME=( EXPRESSION ) from its =. In let, the parser ends the argument at that space.
	spacedGroupPattern = regexp.MustCompile(`^=\([ \t]+`)
	// attachedBackquotePattern matches a ]] that touches a closing backquote of any depth.
	attachedBackquotePattern = regexp.MustCompile("^]]\\\\*`")
)

func parseFile(text string) (*syntax.File, error) {
	return parseBounded(maskCommentBackslashes(text))
}

// maskCommentBackslashes masks each backslash that ends a comment. The parser takes it for a line continuation, and bash does not.
func maskCommentBackslashes(text string) string {
	if !continuedCommentPattern.MatchString(text) {
		return text
	}
	// The pattern also matches a quoted #, so only a parse tells the comments. Either reading of the backslashes may be a syntax error.
	for _, probe := range []string{continuedCommentPattern.ReplaceAllString(text, "${1} \n"), text} {
		file, err := parseBounded(probe, syntax.KeepComments(true))
		if err != nil {
			continue
		}
		masked := []byte(text)
		syntax.Walk(file, func(node syntax.Node) bool {
			if comment, ok := node.(*syntax.Comment); ok {
				last := int(comment.Hash.Offset()) + len(strings.TrimSuffix(comment.Text, "\n"))
				if last < len(text) && strings.HasPrefix(text[last:], "\\\n") {
					masked[last] = ' '
				}
			}
			return true
		})
		return string(masked)
	}
	return text
}

// parseCommand returns the parser's error at the first construct that no repair helps with.
func parseCommand(source string) (current parsedCommand, err error) {
	// The parser takes a carriage return for white space, and bash does not.
	current = parsedCommand{source: source, masked: strings.ReplaceAll(source, "\r", "_")}
	current.file, err = parseFile(current.masked)
	for parsedBytes := 0; ; {
		if err == nil {
			corrected := current.correctMisparse()
			if corrected == nil {
				break
			}
			if parsedBytes += len(corrected.masked); parsedBytes > maxParsedBytes {
				return current, errors.New("too many function definitions or words with # need a second parse: pass a script as an asset")
			}
			current = *corrected
			current.file, err = parseFile(current.masked)
			continue
		}
		if errors.Is(err, errNestedTooDeeply) {
			return current, err
		}
		isRepaired := false
		for _, repair := range current.listRepairs(err) {
			repaired := repair()
			if parsedBytes += len(repaired.masked); parsedBytes > maxParsedBytes {
				break
			}
			var repairedErr error
			repaired.file, repairedErr = parseFile(repaired.masked)
			if isRepaired = repairedErr == nil || getErrorOffset(repairedErr) > getErrorOffset(err)+len(repaired.source)-len(current.source); isRepaired {
				current, err = repaired, repairedErr
				break
			}
		}
		if !isRepaired {
			return current, err
		}
	}
	if masked := pipedTimePattern.ReplaceAllString(current.masked, "${1}_"); masked != current.masked {
		if file, err := parseFile(masked); err == nil {
			current.masked, current.file = masked, file
		}
	}
	return current, nil
}

// correctMisparse returns a variant without the first construct that the parser accepts with another meaning than bash, or nil.
func (p parsedCommand) correctMisparse() *parsedCommand {
	for node := range syntax.Preorder(p.file) {
		switch node := node.(type) {
		case *syntax.Word:
			// In a substitution or an array, the parser starts a comment at the # of "a"#b.
			if end := int(node.End().Offset()); strings.HasPrefix(p.masked[min(end, len(p.masked)):], "#") {
				return new(p.mask(end, end+1, '%'))
			}
		case *syntax.TimeClause:
			if offset := p.findTimeOptionsEnd(int(node.Pos().Offset())); offset >= 0 {
				return new(p.mask(offset, offset+len("--"), ' '))
			}
		case *syntax.FuncDecl:
			// The parser takes all of f() { a; } && b for the definition.
			body := node.Body
			for binary, ok := body.Cmd.(*syntax.BinaryCmd); ok; binary, ok = body.Cmd.(*syntax.BinaryCmd) {
				body = binary.X
			}
			if body != node.Body {
				return new(p.insert(int(getEndOffset(body)), "; }").insert(int(node.Pos().Offset()), "{ "))
			}
		}
	}
	return nil
}

// findTimeOptionsEnd returns the offset of the -- in a match of timeOptionsPattern at start, or -1.
func (p parsedCommand) findTimeOptionsEnd(start int) int {
	if match := timeOptionsPattern.FindStringSubmatchIndex(p.masked[start:]); match != nil {
		return start + match[2]
	}
	return -1
}

func getErrorOffset(err error) int {
	if parseError, ok := errors.AsType[syntax.ParseError](err); ok {
		return int(parseError.Pos.Offset())
	}
	if languageError, ok := errors.AsType[syntax.LangError](err); ok {
		return int(languageError.Pos.Offset())
	}
	return 0
}

// listRepairs returns functions that make variants which mean the same to bash, starting with the construct nearest to the error.
// Each variant is a copy of the text, and there may be thousands.
func (p parsedCommand) listRepairs(err error) (repairs []func() parsedCommand) {
	addInsertion := func(offset int, text string) {
		repairs = append(repairs, func() parsedCommand { return p.insert(offset, text) })
	}
	addMask := func(start, end int, filler byte) {
		repairs = append(repairs, func() parsedCommand { return p.mask(start, end, filler) })
	}
	if parseError, ok := errors.AsType[syntax.ParseError](err); ok {
		if match := hereDocumentPattern.FindStringSubmatch(parseError.Text); match != nil {
			// The end of the text ends a here-document.
			addInsertion(len(p.source), strings.TrimPrefix("\n"+match[1], p.source[len(p.source)-1:]))
			return repairs
		}
	}
	errorOffset := getErrorOffset(err)
	base := max(0, errorOffset-maxRepairDistance)
	window := p.masked[base:min(len(p.masked), errorOffset+maxRepairDistance)]
	if attachedBackquotePattern.MatchString(p.masked[min(errorOffset, len(p.masked)):]) {
		addInsertion(errorOffset+len("]]"), " ")
	}
	if match := spacedGroupPattern.FindString(p.masked[max(0, min(errorOffset, len(p.masked))-1):]); match != "" {
		addMask(errorOffset+1, errorOffset-1+len(match), '!')
	}
	for _, match := range pipelinePrefixPattern.FindAllStringIndex(window, -1) {
		if start, end := base+match[0], base+match[1]; start <= errorOffset && errorOffset < end && negationErrorPattern.MatchString(err.Error()) {
			repairs = append(repairs, func() parsedCommand { return p.normalizePipelinePrefix(start, end) })
		}
		keywordOffset := base + match[0] + max(0, strings.LastIndex(window[match[0]:match[1]], "time"))
		if offset := p.findTimeOptionsEnd(keywordOffset); 0 <= offset && offset <= errorOffset {
			addMask(offset, offset+len("--"), ' ')
		}
	}
	for _, match := range slices.Backward(constructPattern.FindAllStringIndex(window, -1)) {
		start, bodyStart := base+match[0], base+match[1]
		// The parser reports a[b] at the start of the name.
		if start > errorOffset && strings.ContainsAny(p.masked[errorOffset:start], " \t\n;") {
			continue
		}
		opener := p.masked[start:bodyStart]
		end := findCloser(p.masked, bodyStart-1)
		switch {
		case !strings.ContainsAny(opener, "{(["):
			addMask(start, start+1, '_')
		case end < 0:
		case strings.HasSuffix(opener, "((") && !strings.HasPrefix(p.masked[end:], "))"):
			// Bash falls back to two nested parentheses.
			addInsertion(bodyStart-1, " ")
		case opener == "[[":
			addMask(min(bodyStart+1, end), max(bodyStart+1, end-1), '0')
		default:
			addMask(bodyStart, end, '0')
			addMask(start, end+1, '_')
		}
	}
	// A false comment may have hidden the end of a substitution or an array.
	if masked := attachedHashPattern.ReplaceAllString(p.masked, "${1}%"); masked != p.masked {
		repairs = append(repairs, func() parsedCommand { return parsedCommand{source: p.source, masked: masked} })
	}
	return repairs
}

// normalizePipelinePrefix rewrites a match of pipelinePrefixPattern. For bash, each ! toggles one flag, and an absent pipeline has status 0.
func (p parsedCommand) normalizePipelinePrefix(start, end int) parsedCommand {
	prefix := p.source[start:end]
	prefix = strings.Repeat("! ", strings.Count(prefix, "!")%2) + strings.ReplaceAll(prefix, "!", " ")
	if end == len(p.source) || strings.Contains(";\n#", p.source[end:end+1]) {
		prefix += "[[ _ ]] "
	}
	return parsedCommand{source: p.source[:start] + prefix + p.source[end:], masked: p.masked[:start] + prefix + p.masked[end:]}
}

func (p parsedCommand) insert(offset int, text string) parsedCommand {
	return parsedCommand{source: p.source[:offset] + text + p.source[offset:], masked: p.masked[:offset] + text + p.masked[offset:]}
}

// mask overwrites the range, except for the command substitutions in it.
func (p parsedCommand) mask(start, end int, filler byte) parsedCommand {
	masked := []byte(p.masked)
	for index := start; index < end; index++ {
		if rest := p.masked[index:end]; strings.HasPrefix(rest, "$(") && !strings.HasPrefix(rest, "$((") {
			if closer := findCloser(p.masked[:end], index+1); closer >= 0 {
				index = closer
				continue
			}
		}
		masked[index] = filler
	}
	return parsedCommand{source: p.source, masked: string(masked)}
}

// findCloser returns the offset of the bracket that closes the one at start, or -1.
func findCloser(text string, start int) int {
	opener := text[start]
	closer, isBracket := map[byte]byte{'(': ')', '[': ']', '{': '}'}[opener]
	var quote byte
	for index, depth := start, 0; isBracket && index < len(text); index++ {
		switch character := text[index]; {
		case character == '\\' && quote != '\'':
			index++
		case quote != 0:
			if character == quote {
				quote = 0
			}
		case character == '\'' || character == '"':
			quote = character
		case character == opener:
			depth++
		case character == closer:
			if depth--; depth == 0 {
				return index
			}
		}
	}
	return -1
}

// getStartOffset returns where the statement's words start: after any "!".
func getStartOffset(statement *syntax.Stmt) uint {
	if binary, ok := statement.Cmd.(*syntax.BinaryCmd); ok {
		return getStartOffset(binary.X)
	}
	start := statement.End().Offset()
	if statement.Cmd != nil {
		start = statement.Cmd.Pos().Offset()
	}
	if len(statement.Redirs) > 0 {
		start = min(start, statement.Redirs[0].Pos().Offset())
	}
	return start
}

// getEndOffset returns where the statement's words end: before any semicolon, ampersand or here-document body.
func getEndOffset(statement *syntax.Stmt) (end uint) {
	switch command := statement.Cmd.(type) {
	case nil:
	case *syntax.BinaryCmd:
		end = getEndOffset(command.Y)
	case *syntax.FuncDecl:
		end = getEndOffset(command.Body)
	case *syntax.CoprocClause:
		end = getEndOffset(command.Stmt)
	case *syntax.TimeClause:
		if end = command.End().Offset(); command.Stmt != nil {
			end = getEndOffset(command.Stmt)
		}
	default:
		end = command.End().Offset()
	}
	for _, redirect := range statement.Redirs {
		end = max(end, redirect.Word.End().Offset())
	}
	return end
}

// findNodes returns the nodes of type T below root, without those in other ones or in nested statements.
func findNodes[T syntax.Node](root *syntax.Stmt) (found []T) {
	for _, node := range findMatches(root, func(node syntax.Node) bool { _, ok := node.(T); return ok }) {
		found = append(found, node.(T))
	}
	return found
}

// findMatches is findNodes for any test of a node.
func findMatches(root *syntax.Stmt, isMatch func(syntax.Node) bool) (found []syntax.Node) {
	syntax.Walk(root, func(node syntax.Node) bool {
		if node != nil && isMatch(node) {
			found = append(found, node)
			return false
		}
		switch node := node.(type) {
		case *syntax.Stmt:
			return node == root
		case *syntax.Redirect:
			// The parser finds expansions in a here-document if only the last part of its delimiter is unquoted, as in E"O"F.
			return node.Hdoc == nil || node.Word.Lit() != ""
		}
		return true
	})
	return found
}
