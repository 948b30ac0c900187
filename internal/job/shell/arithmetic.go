package shell

import (
	"fmt"
	"regexp"
	"slices"
	"strings"

	"mvdan.cc/sh/v3/syntax"
)

// After an arithmetic error, ((...)), a loop's header, [[ ]] and let go on as for the answer no. So _mb_errors counts the
// expressions whose evaluation has started and has not ended, and a check follows. See journal/arithmetic-errors.md.
const (
	countingPrefix = "_mb_errors++,_mb_value=("
	countingSuffix = "),_mb_errors--,_mb_value"
)

var arithmeticComparisons = []syntax.BinTestOperator{syntax.TsEql, syntax.TsNeq, syntax.TsLeq, syntax.TsGeq, syntax.TsLss, syntax.TsGtr}

// addArithmetic checks the expressions of the stage's own command, around the text that addContents inserts.
func (b *scriptBuilder) addArithmetic(stage *syntax.Stmt, at position, addContents func()) {
	expressions := listArithmetic(stage)
	isLet := len(expressions) == 0 && b.planStage(stage).mayHideArithmeticError
	if at.tested == alwaysTested || len(expressions) == 0 && !isLet {
		addContents()
		return
	}
	start, end := stage.Cmd.Pos().Offset(), stage.Cmd.End().Offset()
	siteIndex := b.addSite(siteStage{name: "arithmetic", start: start, end: end})
	if isLet {
		b.replaceLet(stage, fmt.Sprintf(" %d %s ", siteIndex, at.tested))
		addContents()
		return
	}
	_, isLoop := stage.Cmd.(*syntax.ForClause)
	quote, tested := `"`, at.tested
	if _, isTest := stage.Cmd.(*syntax.TestClause); !isTest {
		quote, tested = "", untested
	}
	prefix, suffix := b.formatGroup(start, end)
	if !isLoop && slices.ContainsFunc(expressions, mayExpandToNothing) {
		prefix = b.formatPreparation("_mb_clear", strings.Contains(b.source[start:end], "PIPESTATUS")) + prefix
	}
	check := b.formatStatusKeepingCall(fmt.Sprintf("_mb_check_arithmetic %d %s", siteIndex, tested), isLoop)
	b.wrap(start, end, "{ "+prefix, suffix+"; "+b.formatUnlessZero("$?$_mb_errors", check)+"; }", func() {
		for index, expression := range expressions {
			prefix, suffix := quote+countingPrefix+quote, quote+countingSuffix+quote
			// An empty expression is 0, but only as a whole or as the value of a variable. In a loop's header it crashes bash 5.2.
			if !isLoop && mayExpandToNothing(expression) {
				// The outer expansion hides the text, and yields a number or nothing.
				element := fmt.Sprintf("_mb_text[%d]", index)
				prefix, suffix = "${_mb_errors#${"+element+"=", "}}+"+prefix+element+suffix
			}
			b.insert(expression.Pos().Offset(), prefix)
			defer b.insert(expression.End().Offset(), suffix)
		}
		addContents()
	})
}

// replaceLet makes a stage that runs the builtin let call _mb_let, with siteArguments as SITE and TESTED.
func (b *scriptBuilder) replaceLet(stage *syntax.Stmt, siteArguments string) {
	if call, isCall := stage.Cmd.(*syntax.CallExpr); isCall {
		b.insert(call.Args[0].Pos().Offset(), "_mb_let"+siteArguments+`"$#" "$@" `)
		for _, name := range call.Args {
			if b.wrap(name.Pos().Offset(), name.End().Offset(), "${_mb_unset+", "}", func() {}); name.Lit() != "builtin" && name.Lit() != "command" {
				break
			}
		}
		return
	}
	clause := stage.Cmd.(*syntax.LetClause)
	b.insert(clause.Pos().Offset(), "_mb_")
	b.insert(clause.Pos().Offset()+uint(len("let")), siteArguments+formatLetParameters(clause, GetSource(b.source, clause)))
	// Bash parses NAME=(...) as one word only after the word let, so each operator and space in it gets a backslash.
	for _, group := range findNodes[*syntax.ParenArithm](&syntax.Stmt{Cmd: clause}) {
		offset := group.Pos().Offset()
		escapeUpTo := func(end uint) {
			for ; offset < end; offset++ {
				if b.source[offset] != '\\' && b.source[offset-1] != '\\' {
					b.insertExactly(offset, `\`)
				}
			}
		}
		for _, operand := range findNodes[*syntax.Word](&syntax.Stmt{Cmd: &syntax.ArithmCmd{X: group}}) {
			escapeUpTo(operand.Pos().Offset())
			offset = operand.End().Offset()
		}
		escapeUpTo(group.End().Offset())
	}
}

// deferredParameterPattern matches a positional or indirect parameter in single quotes or after a backslash.
var deferredParameterPattern = regexp.MustCompile(`('[^']*|\\)\$(\{!|\{?#?[0-9#@*])`)

// formatLetParameters passes the caller's parameters only if let itself may expand one, since each call copies them.
func formatLetParameters(clause *syntax.LetClause, source string) string {
	isExpansion := func(expression syntax.ArithmExpr) bool { return mayExpandToNothing(expression) }
	if deferredParameterPattern.MatchString(source) || slices.ContainsFunc(clause.Exprs, isExpansion) {
		return `"$#" "$@"`
	}
	return "0"
}

// listArithmetic returns the expressions of ((...)) or of a loop's header, or those operands of [[ ]] that may be invalid numbers.
func listArithmetic(stage *syntax.Stmt) (expressions []syntax.Node) {
	switch command := stage.Cmd.(type) {
	case *syntax.ArithmCmd:
		expressions = []syntax.Node{command.X}
	case *syntax.ForClause:
		if header, isArithmetic := command.Loop.(*syntax.CStyleLoop); isArithmetic {
			expressions = []syntax.Node{header.Init, header.Cond, header.Post}
		}
	case *syntax.TestClause:
		for _, node := range findMatches(stage, isArithmeticComparison) {
			comparison := node.(*syntax.BinaryTest)
			expressions = append(expressions, comparison.X, comparison.Y)
		}
	}
	return slices.DeleteFunc(expressions, func(expression syntax.Node) bool { return expression == nil || isValidNumber(expression) })
}

func isArithmeticComparison(node syntax.Node) bool {
	comparison, isBinary := node.(*syntax.BinaryTest)
	return isBinary && slices.Contains(arithmeticComparisons, comparison.Op)
}

// isValidNumber reports whether expression is a decimal number, a length, $? or $#.
func isValidNumber(expression syntax.Node) bool {
	word, isWord := expression.(*syntax.Word)
	if !isWord || len(word.Parts) != 1 {
		return false
	}
	if parameter, ok := word.Parts[0].(*syntax.ParamExp); ok {
		return parameter.Length || parameter.Short && (parameter.Param.Value == "?" || parameter.Param.Value == "#")
	}
	text := word.Lit()
	return text == "0" || text != "" && text[0] != '0' && strings.Trim(text, "0123456789") == ""
}

// mayExpandToNothing reports whether expression is a word without literal text other than spaces.
func mayExpandToNothing(expression syntax.Node) bool {
	switch node := expression.(type) {
	case *syntax.Word:
		return !slices.ContainsFunc(node.Parts, func(part syntax.WordPart) bool { return !mayExpandToNothing(part) })
	case *syntax.DblQuoted:
		return mayExpandToNothing(&syntax.Word{Parts: node.Parts})
	case *syntax.SglQuoted:
		return strings.TrimSpace(node.Value) == ""
	case *syntax.Lit:
		return strings.TrimSpace(node.Value) == ""
	case *syntax.ParamExp:
		return node.Dollar.IsValid()
	case *syntax.CmdSubst:
		return true
	}
	return false
}
