package interpreter

import (
	"strconv"
	"strings"

	"mvdan.cc/sh/v3/syntax"
)

// parseNumber accepts the numbers that arithmetic, test and printf all read as decimal.
func (i *interpretation) parseNumber(text string) int64 {
	const maxLength = 18
	number, _ := strconv.ParseInt(text, 10, 64)
	i.require(len(text) <= maxLength && strconv.FormatInt(number, 10) == text)
	return number
}

// arithmetic is the evaluation of one expression. Bash expands all its words first.
type arithmetic struct {
	*interpreter
	expanded map[*syntax.Word]int64
}

func (i *interpreter) evaluateArithmetic(expression syntax.ArithmExpr) int64 {
	if !i.require(expression != nil) {
		return 0
	}
	a := arithmetic{interpreter: i}
	syntax.Walk(expression, func(node syntax.Node) bool {
		word, isWord := node.(*syntax.Word)
		if isWord && word.Lit() == "" && i.require(len(word.Parts) == 1 && strings.HasPrefix(i.getSource(word), "$") && !strings.HasPrefix(i.getSource(word), "$'")) {
			if a.expanded == nil {
				a.expanded = map[*syntax.Word]int64{}
			}
			// A minus sign could merge with the operator before it.
			a.expanded[word] = i.parseNumber(i.expandText(word))
			i.require(a.expanded[word] >= 0)
		}
		return !isWord
	})
	return a.evaluate(expression)
}

func (a arithmetic) evaluate(expression syntax.ArithmExpr) int64 {
	if !a.addWork(1) {
		return 0
	}
	switch expression := expression.(type) {
	case *syntax.ParenArithm:
		return a.evaluate(expression.X)
	case *syntax.Word:
		return a.evaluateWord(expression)
	case *syntax.UnaryArithm:
		return a.evaluateUnary(expression)
	case *syntax.BinaryArithm:
		return a.evaluateBinary(expression)
	}
	a.require(false)
	return 0
}

func (a arithmetic) evaluateWord(word *syntax.Word) int64 {
	text := word.Lit()
	if text == "" {
		return a.expanded[word]
	}
	if syntax.ValidName(text) {
		values := a.getVariable(text).values
		if len(values) == 0 {
			a.require(!a.refusesUnset)
			return 0
		}
		text = values[0]
	}
	return a.parseNumber(text)
}

func (a arithmetic) assign(target syntax.ArithmExpr, value int64) int64 {
	if word, isWord := target.(*syntax.Word); a.require(isWord) {
		a.setScalar(word.Lit(), strconv.FormatInt(value, 10))
	}
	return value
}

func (a arithmetic) evaluateUnary(expression *syntax.UnaryArithm) int64 {
	value := a.evaluate(expression.X)
	switch expression.Op {
	case syntax.Minus:
		return -value
	case syntax.Not:
		return convertBoolean(value == 0)
	case syntax.Inc, syntax.Dec:
		if changed := a.assign(expression.X, value+2*convertBoolean(expression.Op == syntax.Inc)-1); !expression.Post {
			return changed
		}
		return value
	}
	a.require(false)
	return 0
}

var assignmentOperators = map[syntax.BinAritOperator]syntax.BinAritOperator{syntax.AddAssgn: syntax.Add, syntax.SubAssgn: syntax.Sub, syntax.MulAssgn: syntax.Mul}

func (a arithmetic) evaluateBinary(expression *syntax.BinaryArithm) int64 {
	if expression.Op == syntax.Assgn {
		return a.assign(expression.X, a.evaluate(expression.Y))
	}
	left := a.evaluate(expression.X)
	if expression.Op == syntax.AndArit || expression.Op == syntax.OrArit {
		if (left != 0) == (expression.Op == syntax.OrArit) {
			// Bash finds some errors in the side that it skips, so that is evaluated with no effect.
			arithmetic{a.newSubshell(), a.expanded}.evaluate(expression.Y)
			return convertBoolean(left != 0)
		}
		return convertBoolean(a.evaluate(expression.Y) != 0)
	}
	if operator, isAssignment := assignmentOperators[expression.Op]; isAssignment {
		return a.assign(expression.X, a.applyBinary(operator, left, a.evaluate(expression.Y)))
	}
	return a.applyBinary(expression.Op, left, a.evaluate(expression.Y))
}

func (a arithmetic) applyBinary(operator syntax.BinAritOperator, left, right int64) int64 {
	switch {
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
	return convertBoolean(a.compareNumbers(operator.String(), left, right))
}

// compareNumbers takes the operators of arithmetic and of test.
func (i *interpretation) compareNumbers(operator string, left, right int64) bool {
	switch operator {
	case "==", "-eq":
		return left == right
	case "!=", "-ne":
		return left != right
	case "<", "-lt":
		return left < right
	case "<=", "-le":
		return left <= right
	case ">", "-gt":
		return left > right
	case ">=", "-ge":
		return left >= right
	}
	return i.require(false)
}

func convertBoolean(isTrue bool) int64 {
	if isTrue {
		return 1
	}
	return 0
}
