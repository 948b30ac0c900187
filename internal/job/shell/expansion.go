package shell

import (
	"regexp"
	"strconv"
	"strings"

	"mvdan.cc/sh/v3/syntax"
)

func (i *interpreter) compileWords(nodes []*syntax.Word) (words []word) {
	for _, node := range nodes {
		compiled, ok := compileWord(i.source, node)
		i.require(ok)
		words = append(words, compiled)
	}
	return words
}

// expandWords splits a word only if it is one unquoted expansion, and refuses any other that bash would split or match against files.
func (i *interpreter) expandWords(words []word) (fields []string) {
	for _, compiled := range words {
		if len(compiled) == 1 && compiled[0].isExpanded() && !compiled[0].isQuoted {
			for _, field := range strings.FieldsFunc(i.expandPart(compiled[0]), func(r rune) bool { return r == ' ' || r == '\t' || r == '\n' }) {
				i.require(isSingleField(field))
				fields = append(fields, field)
			}
			continue
		}
		text, ok := compiled.expand(i.expandPart)
		i.require(ok)
		fields = append(fields, text)
	}
	return fields
}

// expandText expands a word where bash does not split it.
func (i *interpreter) expandText(node *syntax.Word) (text string) {
	for _, part := range i.compileWords([]*syntax.Word{node})[0] {
		text += i.expandPart(part)
	}
	return text
}

func (i *interpreter) expandPart(part wordPart) (text string) {
	switch node := part.expansion.(type) {
	case nil:
		text = i.variables.expandPart(part)
	case *syntax.CmdSubst:
		text = i.substituteCommand(node)
	case *syntax.ArithmExp:
		i.require(!node.Bracket && !node.Unsigned)
		text = strconv.FormatInt(i.evaluateArithmetic(node.X), 10)
	case *syntax.ParamExp:
		text = i.expandParameter(getSource(i.source, node))
	}
	if i.expandedBytes += len(text); !i.require(i.expandedBytes <= maxExpandedBytes) {
		return ""
	}
	return text
}

// parameterPattern matches $NAME and ${NAME}, and the latter with ##*/ or with % and a literal suffix.
var parameterPattern = regexp.MustCompile(`^\$(?:(\w+)|\{(\w+)(?:(##\*/)|%([\w.-]+))?\})$`)

func (i *interpreter) expandParameter(source string) string {
	match := parameterPattern.FindStringSubmatch(source)
	if !i.require(match != nil) {
		return ""
	}
	value := i.getVariable(match[1] + match[2])
	if match[3] != "" {
		return value[strings.LastIndexByte(value, '/')+1:]
	}
	return strings.TrimSuffix(value, match[4])
}

func (i *interpreter) getVariable(name string) string {
	value, isAssigned := i.assigned[name]
	if !isAssigned {
		value = i.variables.expandPart(wordPart{text: name, isVariable: true})
		i.require(value != "")
	}
	return value
}

// numberPattern matches the numbers that arithmetic, test and printf all read as decimal.
var numberPattern = regexp.MustCompile(`^(0|[1-9]\d{0,17})$`)

func parseNumber(text string) (number int64, ok bool) {
	number, _ = strconv.ParseInt(text, 10, 64)
	return number, numberPattern.MatchString(text)
}

func (i *interpreter) evaluateArithmetic(expression syntax.ArithmExpr) int64 {
	switch expression := expression.(type) {
	case *syntax.ParenArithm:
		return i.evaluateArithmetic(expression.X)
	case *syntax.Word:
		i.require(!strings.ContainsAny(getSource(i.source, expression)[:1], `'"\`) && len(expression.Parts) == 1)
		text := i.expandText(expression)
		if syntax.ValidName(expression.Lit()) {
			text = i.getVariable(text)
		}
		number, ok := parseNumber(text)
		i.require(ok)
		return number
	case *syntax.BinaryArithm:
		left := i.evaluateArithmetic(expression.X)
		right := i.evaluateArithmetic(expression.Y)
		switch operator := expression.Op; {
		case operator == syntax.Add:
			return left + right
		case operator == syntax.Sub:
			return left - right
		case operator == syntax.Mul:
			return left * right
		case operator == syntax.Quo && right != 0:
			return left / right
		case operator == syntax.Rem && right != 0:
			return left % right
		}
	}
	i.require(false)
	return 0
}
