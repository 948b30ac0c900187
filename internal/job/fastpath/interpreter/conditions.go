package interpreter

import (
	"regexp"
	"strings"

	"mvdan.cc/sh/v3/syntax"
)

func getTestStatus(isTrue bool) int { return 1 - int(convertBoolean(isTrue)) }

// evaluateTest computes the builtin test.
func (i *interpreter) evaluateTest(arguments []string) bool {
	switch count := len(arguments); {
	case count == 1:
		return arguments[0] != ""
	case count == 3 && (arguments[1] == "=" || arguments[1] == "==" || arguments[1] == "!="):
		return (arguments[0] == arguments[2]) == (arguments[1] != "!=")
	case count == 3 && len(arguments[1]) == len("-eq") && arguments[1][0] == '-':
		return i.compareNumbers(arguments[1], i.parseNumber(arguments[0]), i.parseNumber(arguments[2]))
	case count > 1 && count <= 4 && arguments[0] == "!":
		return !i.evaluateTest(arguments[1:])
	case count == 2:
		return i.evaluateUnaryTest(arguments[0], arguments[1])
	}
	return i.require(false)
}

func (i *interpreter) evaluateUnaryTest(operator, operand string) bool {
	switch operator {
	case "-z", "-n":
		return (operand == "") == (operator == "-z")
	case "-e", "-f", "-d", "-s":
		info, ok := i.host.StatFile(operand)
		return i.require(ok) && info != nil &&
			(operator == "-e" || operator == "-f" && info.Mode().IsRegular() || operator == "-d" && info.IsDir() || operator == "-s" && info.Size() > 0)
	}
	return i.require(false)
}

// evaluateCondition computes [[ ... ]]. The parser gives !, && and || other precedences than bash, so it refuses to mix them without parentheses.
func (i *interpreter) evaluateCondition(expression syntax.TestExpr) bool {
	switch expression := expression.(type) {
	case *syntax.Word:
		return i.require(!strings.HasPrefix(expression.Lit(), "-")) && i.expandText(expression) != ""
	case *syntax.ParenTest:
		return i.evaluateCondition(expression.X)
	case *syntax.UnaryTest:
		if expression.Op == syntax.TsNot {
			return i.require(getLogicalOperator(expression.X) == 0) && !i.evaluateCondition(expression.X)
		}
		word, isWord := expression.X.(*syntax.Word)
		return i.require(isWord) && i.evaluateUnaryTest(expression.Op.String(), i.expandText(word))
	case *syntax.BinaryTest:
		if operator := getLogicalOperator(expression); operator != 0 {
			i.require(isUniformChain(expression, operator))
			if isTrue := i.evaluateCondition(expression.X); isTrue == (operator == syntax.OrTest) {
				return isTrue
			}
			return i.evaluateCondition(expression.Y)
		}
		left, isLeftWord := expression.X.(*syntax.Word)
		right, isRightWord := expression.Y.(*syntax.Word)
		return i.require(isLeftWord && isRightWord) && i.compareWords(expression.Op, i.expandText(left), right)
	}
	return i.require(false)
}

// isUniformChain reports whether operator is the only logical operator outside parentheses, and no ! precedes it. It covers the operands that evaluation skips.
func isUniformChain(expression syntax.TestExpr, operator syntax.BinTestOperator) bool {
	if negation, ok := expression.(*syntax.UnaryTest); ok && negation.Op == syntax.TsNot {
		return isUniformChain(negation.X, 0)
	}
	found := getLogicalOperator(expression)
	if found == 0 {
		return true
	}
	binary := expression.(*syntax.BinaryTest)
	return found == operator && isUniformChain(binary.X, 0) && isUniformChain(binary.Y, operator)
}

// getLogicalOperator returns 0 unless the expression is a conjunction or a disjunction.
func getLogicalOperator(expression syntax.TestExpr) syntax.BinTestOperator {
	if binary, ok := expression.(*syntax.BinaryTest); ok && (binary.Op == syntax.AndTest || binary.Op == syntax.OrTest) {
		return binary.Op
	}
	return 0
}

func (i *interpreter) compareWords(operator syntax.BinTestOperator, left string, right *syntax.Word) bool {
	switch operator {
	case syntax.TsMatch, syntax.TsMatchShort, syntax.TsNoMatch:
		return i.matchesPattern(left, right) == (operator != syntax.TsNoMatch)
	case syntax.TsReMatch:
		return i.matchesExpression(left, right.Lit())
	}
	return i.require(operator.String()[0] == '-') && i.compareNumbers(operator.String(), i.parseNumber(left), i.parseNumber(i.expandText(right)))
}

// plainExpressionPattern matches the extended regular expressions, without groups, that Go and the C library read alike.
var plainExpressionPattern = regexp.MustCompile(`^\^?(?:(?:[\w.,:@#=-]|\\\.|\[\^?(?:[[:alnum:]]-[[:alnum:]]|\w)+\])[*+?]?)+\$?$`)

func (i *interpreter) matchesExpression(text, expression string) bool {
	const compilationWork = 4 << 10
	isPlain := plainExpressionPattern.MatchString(expression) && !strings.ContainsFunc(text, func(character rune) bool { return character == '\n' || character > '~' })
	compiled, err := regexp.Compile(expression)
	return i.require(isPlain && err == nil) && i.addWork(compilationWork+len(text)*len(expression)) && compiled.MatchString(text)
}
