package interpreter

import (
	"regexp"
	"strconv"
	"strings"

	"mvdan.cc/sh/v3/syntax"

	"github.com/mobula-store/mobula/internal/job/shell"
)

const (
	defaultSeparators = " \t\n"
	// globCharacters may make bash match an unquoted expansion against files.
	globCharacters = `*?[\(`
)

var (
	rangePattern = regexp.MustCompile(`^\{(0|[1-9]\d{0,4})\.\.(0|[1-9]\d{0,4})\}$`)
)

// listParts accepts a nil word. It refuses a line continuation, where the parser and bash may disagree.
func (i *interpreter) listParts(word *syntax.Word) []syntax.WordPart {
	if word == nil || !i.require(!strings.Contains(i.getSource(word), "\\\n")) {
		return nil
	}
	return word.Parts
}

func (i *interpreter) expandWords(words []*syntax.Word) (fields []string) {
	for _, word := range words {
		fields = i.appendFields(fields, word)
	}
	return fields
}

// appendFields expands a word, and splits it.
func (i *interpreter) appendFields(fields []string, word *syntax.Word) []string {
	parts := i.listParts(word)
	if !i.addWork(statementWork / 4) {
		return fields
	}
	if literal := word.Lit(); strings.HasPrefix(literal, "{") {
		return i.appendRange(fields, literal)
	}
	if parameter, ok := getSolePart(word).(*syntax.ParamExp); ok && parameter != parts[0] && !parameter.Length && isList(parameter, "@") {
		values := i.getValues(parameter)
		i.require(!hasOperator(parameter))
		for _, value := range values {
			i.addWork(statementWork + len(value))
		}
		return append(fields, values...)
	}
	var field string
	hasField := false
	for _, part := range parts {
		text := i.expandPart(part, false)
		switch part.(type) {
		case *syntax.Lit, *syntax.SglQuoted, *syntax.DblQuoted:
			field, hasField = field+text, true
			continue
		}
		for i.require(!strings.ContainsAny(text, globCharacters)); text != "" && i.addWork(statementWork/4); text = strings.TrimLeft(text, defaultSeparators) {
			end := strings.IndexAny(text, defaultSeparators)
			if end < 0 {
				field, hasField = field+text, true
				break
			}
			if hasField || end > 0 {
				fields = append(fields, field+text[:end])
			}
			field, hasField, text = "", false, text[end:]
		}
	}
	if hasField {
		fields = append(fields, field)
	}
	return fields
}

// appendRange expands {FIRST..LAST}.
func (i *interpreter) appendRange(fields []string, literal string) []string {
	match := rangePattern.FindStringSubmatch(literal)
	if !i.require(match != nil) {
		return fields
	}
	first, _ := strconv.Atoi(match[1])
	last, _ := strconv.Atoi(match[2])
	for i.require(first <= last); first <= last && i.addWork(statementWork); first++ {
		fields = append(fields, strconv.Itoa(first))
	}
	return fields
}

// expandText expands a word where bash does not split it.
func (i *interpreter) expandText(word *syntax.Word) string {
	return i.expandParts(i.listParts(word), false)
}

func (i *interpreter) expandParts(parts []syntax.WordPart, isQuoted bool) (text string) {
	for _, part := range parts {
		text += i.expandPart(part, isQuoted)
		i.addWork(len(text))
	}
	return text
}

func (i *interpreter) expandPart(part syntax.WordPart, isQuoted bool) (text string) {
	ok := true
	switch part := part.(type) {
	case *syntax.Lit, *syntax.SglQuoted:
		text, ok = shell.UnquotePart(part, isQuoted)
	case *syntax.DblQuoted:
		for _, inner := range part.Parts {
			parameter, isParameter := inner.(*syntax.ParamExp)
			ok = ok && (!isParameter || parameter.Length || !isList(parameter, "@"))
		}
		text, ok = i.expandParts(part.Parts, true), ok && !part.Dollar
	case *syntax.CmdSubst:
		text = i.checkExpansion(i.substituteCommand(part, false))
	case *syntax.ArithmExp:
		text, ok = strconv.FormatInt(i.evaluateArithmetic(part.X), 10), !part.Bracket && !part.Unsigned
	case *syntax.ParamExp:
		text = i.checkExpansion(i.expandParameter(part))
	default:
		ok = false
	}
	if !i.require(ok) {
		return ""
	}
	return text
}

// checkExpansion refuses NUL, and the two bytes with which bash marks quoted text.
func (i *interpreter) checkExpansion(text string) string {
	if !i.addWork(len(text)) || !i.require(!strings.ContainsAny(text, "\x00\x01\x7f")) {
		return ""
	}
	return text
}

// expandDocument returns the body of a here-document, if it has no backslash or its delimiter is quoted.
func (i *interpreter) expandDocument(redirect *syntax.Redirect) (text string) {
	isQuoted := strings.ContainsAny(i.getSource(redirect.Word), `'"\`)
	for _, part := range i.listParts(redirect.Hdoc) {
		if literal, isLiteral := part.(*syntax.Lit); isLiteral {
			i.require(isQuoted || !strings.Contains(literal.Value, `\`))
			text += literal.Value
		} else if parameter, isParameter := part.(*syntax.ParamExp); i.require(isParameter && !hasOperator(parameter)) {
			text += i.expandPart(part, true)
		}
	}
	i.require(strings.HasSuffix(text, "\n"))
	return i.checkExpansion(text)
}

// isList reports whether parameter is $@ or ${NAME[@]}, with any of symbols for the @.
func isList(parameter *syntax.ParamExp, symbols string) bool {
	var symbol string
	if index, hasIndex := parameter.Index.(*syntax.Word); hasIndex {
		symbol = index.Lit()
	} else if parameter.Param != nil {
		symbol = parameter.Param.Value
	}
	return len(symbol) == 1 && strings.Contains(symbols, symbol)
}

func hasOperator(parameter *syntax.ParamExp) bool {
	return parameter.Slice != nil || parameter.Repl != nil || parameter.Exp != nil
}

// getValues returns a list's values, or else the one value of a parameter that is set.
func (i *interpreter) getValues(parameter *syntax.ParamExp) []string {
	if !i.require(parameter.Param != nil && !parameter.Excl && !parameter.Width && parameter.Names == 0) {
		return nil
	}
	var values []string
	var index int64
	switch name := parameter.Param.Value; {
	case syntax.ValidName(name):
		found := i.getVariable(name)
		if values = found.values; parameter.Index != nil && i.require(found.isArray) && !isList(parameter, "@*") {
			index = i.evaluateArithmetic(parameter.Index)
		}
	case !i.require(parameter.Index == nil):
	case name == "@" || name == "*":
		values = i.arguments[1:]
	case name == "#":
		values = []string{strconv.Itoa(len(i.arguments) - 1)}
	case name == "?":
		values = []string{strconv.Itoa(i.getLastStatus())}
	default:
		values, index = i.arguments, i.parseNumber(name)
	}
	if isList(parameter, "@*") {
		// The parser also accepts ${list[ @ ]}.
		i.require(!strings.ContainsAny(i.getSource(parameter), defaultSeparators))
		return values
	}
	if !i.require(index >= 0) || index >= int64(len(values)) {
		return nil
	}
	return values[index : index+1]
}

func (i *interpreter) getLastStatus() int {
	i.require(i.lastStatus >= 0)
	return i.lastStatus
}

func (i *interpreter) expandParameter(parameter *syntax.ParamExp) string {
	values := i.getValues(parameter)
	if isList(parameter, "@*") && i.require(!hasOperator(parameter)) && parameter.Length {
		return strconv.Itoa(len(values))
	}
	text := strings.Join(values, " ")
	if isList(parameter, "@*") {
		// Bash has changed how it joins and splits empty elements.
		i.require(text == strings.Join(strings.Fields(text), " "))
		return text
	}
	if operation := parameter.Exp; operation != nil && i.require(!parameter.Length) {
		switch isEmpty := len(values) == 0 || text == "" && operation.Op.String()[0] == ':'; operation.Op {
		case syntax.DefaultUnset, syntax.DefaultUnsetOrNull:
			if isEmpty {
				return i.expandOperand(operation.Word)
			}
			return text
		case syntax.ErrorUnset, syntax.ErrorUnsetOrNull:
			i.require(!isEmpty)
			return text
		}
	}
	if i.require(len(values) > 0 || !i.refusesUnset); !parameter.Length && !hasOperator(parameter) {
		return text
	}
	switch i.requireCLocale(); {
	case !i.require(len(values) > 0):
		return ""
	case parameter.Slice != nil && i.require(!parameter.Length):
		return i.expandSlice(text, parameter.Slice)
	case parameter.Repl != nil && i.require(!parameter.Length):
		return i.replaceMatches(text, parameter.Repl)
	case parameter.Exp != nil:
		return i.applyOperator(text, parameter.Exp)
	}
	return strconv.Itoa(len(text))
}

// expandOperand expands a word within ${...}. It refuses quotes, whose meaning there depends on the context.
func (i *interpreter) expandOperand(word *syntax.Word) string {
	if word == nil || !i.require(!strings.ContainsAny(i.getSource(word), "\\'\"~`@*(")) {
		return ""
	}
	return i.expandParts(word.Parts, true)
}

func (i *interpreter) expandSlice(text string, slice *syntax.Slice) string {
	size := int64(len(text))
	start, end := i.evaluateArithmetic(slice.Offset), size
	if start < 0 {
		start += size
	}
	// Bash does not evaluate the length after an offset that is out of range.
	if !i.require(0 <= start && start <= size) {
		return ""
	}
	if slice.Length != nil {
		if length := i.evaluateArithmetic(slice.Length); length < 0 {
			end += length
		} else {
			end = start + min(length, size-start)
		}
	}
	if !i.require(start <= end) {
		return ""
	}
	return text[start:end]
}

func (i *interpreter) applyOperator(text string, operation *syntax.Expansion) string {
	switch operation.Op {
	case syntax.UpperAll, syntax.LowerAll:
		if i.require(operation.Word == nil && !strings.ContainsFunc(text, func(character rune) bool { return character > '~' })); operation.Op == syntax.UpperAll {
			return strings.ToUpper(text)
		}
		return strings.ToLower(text)
	case syntax.RemSmallPrefix, syntax.RemLargePrefix:
		return text[max(0, i.matchEnd(i.compileOperandPattern(operation.Word), text, false, operation.Op == syntax.RemLargePrefix)):]
	case syntax.RemSmallSuffix, syntax.RemLargeSuffix:
		return text[:len(text)-max(0, i.matchEnd(i.compileOperandPattern(operation.Word), text, true, operation.Op == syntax.RemLargeSuffix))]
	}
	i.require(false)
	return ""
}

func (i *interpreter) replaceMatches(text string, replace *syntax.Replace) string {
	compiled, replacement := i.compileOperandPattern(replace.Orig), i.expandOperand(replace.With)
	// A leading # or % anchors the pattern, and & stands for the match.
	if !i.require(text != "" && len(compiled) > 0 && !strings.ContainsAny(replacement, `&\`) &&
		(compiled[0].isWildcard || !compiled[0].contains('#') && !compiled[0].contains('%') && !compiled[0].contains('/'))) {
		return ""
	}
	var result strings.Builder
	for text != "" && i.addWork(1+len(replacement)) {
		length := i.matchEnd(compiled, text, false, true)
		if length <= 0 {
			result.WriteByte(text[0])
			text = text[1:]
			continue
		}
		result.WriteString(replacement)
		if text = text[length:]; !replace.All {
			break
		}
	}
	return result.String() + text
}
