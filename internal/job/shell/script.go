package shell

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"mvdan.cc/sh/v3/syntax"
)

// The inserted text must not change $?, PIPESTATUS or $_, and must cost no fork. A case command changes none of them
// before its body runs, and without a match it only sets $? to 0, so it serves as test, assignment and no-op.
const (
	// keepStatus follows a call whose status must neither trigger set -e nor an ERR trap.
	keepStatus = " && case _ in esac"
	// keepStdin follows a command that a group now surrounds. Bash gives a background job /dev/null as stdin unless it
	// is a pipeline, or it or the subshell around it has its own stdin. The group would hide each of these.
	keepStdin = " <&0"
	// callDepth is an expansion that is valid at any depth under set -u.
	callDepth = "${#BASH_LINENO[@]}"
)

// The values of position.tested that are known before the command runs.
const (
	untested     = "0"
	alwaysTested = "1"
	// testedByCaller holds in the last statement of a function.
	testedByCaller = `"${_mb_tested[` + callDepth + `]-0}"`
)

// position says what becomes of a statement's status.
type position struct {
	// tested is a word that expands to 1 if the command tests the status.
	tested string
	// isFinal is set if only the end of the shell process follows, so that set -e skips nothing.
	isFinal bool
	// isInFunction is set in a function's body, outside subshells.
	isInFunction bool
	// isPiped is set for a stage that reads an earlier one.
	isPiped bool
}

// withTested returns the position of a statement that is not the last of the one at p.
func (p position) withTested(tested string) position {
	return position{tested: tested, isInFunction: p.isInFunction}
}

var (
	tracePattern        = regexp.MustCompile(`\bset\s[^;\n]*(-[a-zA-Z]*x|xtrace)`)
	hereOperatorPattern = regexp.MustCompile(`(^|[^<])<<[^<]`)
	killPattern         = regexp.MustCompile(`\bkill\s`)
	// parserOptionPattern matches commands after which bash parses the next line differently.
	parserOptionPattern = regexp.MustCompile(`\b(shopt|alias|source)\s|(^|[\s;])\.\s`)
)

// scriptBuilder inserts text into the user's command, and never reprints it,
// so bash sees the user's own quoting, here-documents and line breaks.
type scriptBuilder struct {
	parsedCommand
	// insertions at one offset keep their order.
	insertions []insertion
	// insertedBytes counts their text. Beyond maxScriptBytes nothing more is built.
	insertedBytes int
	sites         []site

	// arithmeticDepth counts the $((...)) around the current statement. There, bash 5.2 takes
	// the unbalanced parenthesis of a case pattern for the end of a command substitution.
	arithmeticDepth int

	functions     []string
	maxStageCount int
	// These are set if the command's text suggests that it uses set -x, kill, PIPESTATUS, pipefail, lastpipe, trap or <<.
	traces, killsJobs, readsStatuses, setsPipefail, setsLastpipe, setsTraps, hasHereDocument bool
}

type insertion struct {
	offset uint
	text   string
}

// buildScript fails if the script would exceed maxScriptBytes.
func buildScript(parsed parsedCommand) (_ string, _ []site, ok bool) {
	source := parsed.source
	b := &scriptBuilder{
		parsedCommand: parsed, sites: []site{endSite: nil},
		traces: tracePattern.MatchString(source), killsJobs: killPattern.MatchString(source),
		readsStatuses: strings.Contains(source, "PIPESTATUS"), setsPipefail: strings.Contains(source, "pipefail"),
		setsLastpipe: strings.Contains(source, "lastpipe"), setsTraps: strings.Contains(source, "trap"),
		hasHereDocument: strings.Contains(source, "<<"),
	}
	syntax.Walk(b.file, func(node syntax.Node) bool {
		if declaration, ok := node.(*syntax.FuncDecl); ok && declaration.Name != nil {
			b.functions = append(b.functions, declaration.Name.Value)
		}
		if statement, ok := node.(*syntax.Stmt); ok && b.readsStatuses {
			stages, _ := flattenPipeline(statement)
			b.maxStageCount = max(b.maxStageCount, len(stages))
		}
		return true
	})

	// After an expansion error such as $((1/0)), bash goes on with the next line. In a group it skips all, _mb_leave included.
	statements := b.file.Stmts
	groupStart := statements[0]
	for index, statement := range statements[:len(statements)-1] {
		if parserOptionPattern.MatchString(getSource(source, statement)) {
			groupStart = statements[index+1]
		}
	}
	b.insert(groupStart.Pos().Offset(), "{ ")
	b.addList(statements, position{tested: untested, isFinal: true})
	ending := "\n}; "
	if b.killsJobs {
		ending += b.formatCall("_mb_end") + keepStatus + "; "
	}
	b.insert(uint(len(source)), ending+b.formatUnlessZero("$?", "_mb_leave"+keepStatus))

	if b.isTooLarge() {
		return "", nil, false
	}
	slices.SortStableFunc(b.insertions, func(first, second insertion) int { return cmp.Compare(first.offset, second.offset) })
	var script strings.Builder
	var offset uint
	for _, insertion := range b.insertions {
		script.WriteString(source[offset:insertion.offset])
		script.WriteString(insertion.text)
		offset = insertion.offset
	}
	text := buildPrelude(script.String(), b.functions) + script.String()
	return text, b.sites, len(text) <= maxScriptBytes
}

func (b *scriptBuilder) isTooLarge() bool { return b.insertedBytes > maxScriptBytes }

func (b *scriptBuilder) insert(offset uint, text string) {
	// Between backquotes, the parser's offset of an escaped character is after its backslashes.
	if unescaped := uint(len(strings.TrimRight(b.source[:offset], `\`))); (offset-unescaped)%2 == 1 {
		offset = unescaped
	}
	b.insertedBytes += len(text)
	b.insertions = append(b.insertions, insertion{offset, text})
}

// wrap surrounds the text from start to end, and what addContents inserts there.
func (b *scriptBuilder) wrap(start, end uint, prefix, suffix string, addContents func()) {
	b.insert(start, prefix)
	addContents()
	b.insert(end, suffix)
}

func (b *scriptBuilder) addSite(stages ...siteStage) int {
	b.sites = append(b.sites, stages)
	return len(b.sites) - 1
}

// formatCall keeps inserted commands out of the command's own trace.
func (b *scriptBuilder) formatCall(commands string) string {
	if b.traces {
		return "{ " + commands + "; } 2>/dev/null"
	}
	return commands
}

// formatUnlessZero skips commands if all the statuses are 0.
func (b *scriptBuilder) formatUnlessZero(statuses, commands string) string {
	if b.arithmeticDepth > 0 {
		return b.formatCall(commands)
	}
	return b.formatCall("case " + statuses + " in (*[1-9]*) " + commands + ";; esac")
}

// formatGroup returns the text around a statement that more commands follow on its line. Bash 5.2 reprints a command
// substitution, and up to patch 15 at least drops the first semicolon after a here-document unless a redirection intervenes.
func (b *scriptBuilder) formatGroup(start, end uint) (prefix, suffix string) {
	if b.hasHereDocument && hereOperatorPattern.MatchString(b.source[start:end]) {
		return "{ ", "; } 2>&2"
	}
	return "", ""
}

// formatAssignment returns the text around a statement before which expression is evaluated.
func (b *scriptBuilder) formatAssignment(expression string) (prefix, suffix string) {
	if b.arithmeticDepth > 0 {
		return "{ _mb_return $? $((" + expression + "))" + keepStatus + "; ", "; }"
	}
	return "case $((" + expression + ")) in (*) ", ";; esac"
}

// formatStatusRestore returns a pipeline that sets PIPESTATUS to _mb_statuses.
func formatStatusRestore(stageCount int) string {
	exits := make([]string, stageCount)
	for index := range exits {
		exits[index] = fmt.Sprintf(`(exit "${_mb_statuses[%d]-0}")`, index)
	}
	return strings.Join(exits, "|")
}

// formatAnyStatusRestore returns a command that sets $? to _mb_status, and PIPESTATUS to _mb_statuses of any length.
func (b *scriptBuilder) formatAnyStatusRestore() string {
	var command strings.Builder
	command.WriteString("if ((${#_mb_statuses[@]} < 2)); then _mb_return $_mb_status" + keepStatus)
	for stageCount := 2; stageCount <= b.maxStageCount && command.Len() <= maxScriptBytes; stageCount++ {
		fmt.Fprintf(&command, "; elif ((${#_mb_statuses[@]} == %d)); then %s%s", stageCount, formatStatusRestore(stageCount), keepStatus)
	}
	return command.String() + "; fi"
}

func (b *scriptBuilder) addList(statements []*syntax.Stmt, at position) {
	for index, statement := range statements {
		switch {
		case index == len(statements)-1:
			b.addStatement(statement, at)
		case at.isInFunction && b.returnsLastStatus(statements[index+1]):
			// The statement's status is the function's, and is judged once.
			b.addStatement(statement, at.withTested(testedByCaller))
			return
		default:
			b.addStatement(statement, at.withTested(untested))
		}
	}
}

func (b *scriptBuilder) returnsLastStatus(statement *syntax.Stmt) bool {
	text := b.source[statement.Pos().Offset():getEndOffset(statement)]
	return !statement.Background && (text == "return" || text == "return $?" || text == `return "$?"`)
}

func (b *scriptBuilder) addStatement(statement *syntax.Stmt, at position) {
	start, end := statement.Pos().Offset(), getEndOffset(statement)
	switch {
	case !statement.Background:
		b.addForeground(statement, at)
		return
	case !b.killsJobs:
		b.addSubshell(start, end, untested, false, func(inner position) { b.addForeground(statement, inner) })
	case b.addKillableJob(statement):
		return
	default:
		b.wrap(start, end, "{ ", "; }", func() { b.addForeground(statement, position{tested: untested}) })
	}
	if stages, _ := flattenPipeline(statement); len(stages) > 1 || redirectsStdin(statement) {
		b.insert(end, keepStdin)
	}
}

func redirectsStdin(statement *syntax.Stmt) bool {
	return slices.ContainsFunc(statement.Redirs, func(redirect *syntax.Redirect) bool {
		return strings.HasPrefix(redirect.Op.String(), "<") && (redirect.N == nil || redirect.N.Value == "0")
	})
}

func (b *scriptBuilder) addForeground(statement *syntax.Stmt, at position) {
	stages, _ := flattenPipeline(statement)
	if statement.Negated || stages[0].Negated {
		at = at.withTested(alwaysTested)
	}
	if len(stages) > 1 {
		b.addPipeline(stages, at)
		return
	}
	switch command := statement.Cmd.(type) {
	case *syntax.BinaryCmd:
		b.addForeground(command.X, at.withTested(alwaysTested))
		b.addForeground(command.Y, at)
	case *syntax.TimeClause:
		if command.Stmt != nil {
			b.addForeground(command.Stmt, at)
		}
	default:
		b.addCommand(statement, at)
	}
}

// addSubshell wraps the text that a subshell runs. With needsPipefail, its status is tested only under set -o pipefail.
func (b *scriptBuilder) addSubshell(start, end uint, tested string, needsPipefail bool, addContents func(position)) {
	if b.isTooLarge() {
		return
	}
	siteIndex := b.addSite(siteStage{"subshell", start, end})
	inner := position{tested: tested, isFinal: true}
	pipefailArgument := 0
	if needsPipefail && tested != untested {
		inner.tested, pipefailArgument = fmt.Sprintf(`"${_mb_subshell[%d]-0}"`, siteIndex), 1
	}
	entry := fmt.Sprintf(`_mb_enter %d %s %d "$_"%s`, siteIndex, tested, pipefailArgument, keepStatus)
	if b.readsStatuses && b.maxStageCount > 1 && (len(b.functions) > 0 || strings.Contains(b.source[start:end], "PIPESTATUS")) {
		entry += "; " + b.formatAnyStatusRestore()
	}
	prefix, suffix := b.formatGroup(start, end)
	b.wrap(start, end, "{ "+b.formatCall(entry)+"; "+prefix, suffix+"; "+b.formatUnlessZero("$?", "_mb_leave"+keepStatus)+"; }", func() { addContents(inner) })
}

func (b *scriptBuilder) addSubshellList(statements []*syntax.Stmt, tested string) {
	if len(statements) == 0 {
		return
	}
	last := statements[len(statements)-1]
	if last.Background {
		// The group must close after the ampersand.
		end := last.Semicolon.Offset() + 1
		b.addSubshell(statements[0].Pos().Offset(), end, tested, false, func(inner position) {
			b.addList(statements, inner)
			b.insert(end, " case _ in esac")
		})
		return
	}
	b.addSubshell(statements[0].Pos().Offset(), getEndOffset(last), tested, false, func(inner position) { b.addList(statements, inner) })
}

// addContents adds the statements and substitutions within one stage.
func (b *scriptBuilder) addContents(stage *syntax.Stmt, at position) {
	isPiped := at.isPiped
	at.isPiped = false
	condition, loopBody := at.withTested(alwaysTested), at.withTested(untested)
	switch command := stage.Cmd.(type) {
	case *syntax.Block:
		b.addList(command.Stmts, at)
	case *syntax.Subshell:
		if b.addSubshellList(command.Stmts, at.tested); isPiped || redirectsStdin(stage) {
			b.insert(command.End().Offset(), keepStdin)
		}
	case *syntax.IfClause:
		for clause := command; clause != nil; clause = clause.Else {
			b.addList(clause.Cond, condition)
			b.addList(clause.Then, at)
		}
	case *syntax.WhileClause:
		b.addList(command.Cond, condition)
		b.addList(command.Do, loopBody)
	case *syntax.ForClause:
		b.addList(command.Do, loopBody)
	case *syntax.CaseClause:
		for _, item := range command.Items {
			if item.Op == syntax.Break {
				b.addList(item.Stmts, at)
			} else {
				b.addList(item.Stmts, loopBody)
			}
		}
	case *syntax.FuncDecl:
		b.wrap(getStartOffset(command.Body), getEndOffset(command.Body), "{ "+foreignPrelude, ";; esac; }", func() {
			b.addCommand(command.Body, position{tested: testedByCaller, isInFunction: true})
		})
	case *syntax.CoprocClause:
		b.addSubshell(getStartOffset(command.Stmt), getEndOffset(command.Stmt), untested, false, func(inner position) { b.addForeground(command.Stmt, inner) })
	}
	b.addSubstitutions(stage, at)
}

func (b *scriptBuilder) addSubstitutions(stage *syntax.Stmt, at position) {
	for _, substitution := range findNodes[*syntax.ProcSubst](stage) {
		b.addSubshellList(substitution.Stmts, untested)
	}
	substitutions, expansions := findNodes[*syntax.CmdSubst](stage), findNodes[*syntax.ArithmExp](stage)
	outerDepth := b.arithmeticDepth
	for index, substitution := range substitutions {
		tested := untested
		// An assignment's status is that of its last substitution.
		if isAssignment(stage) && index == len(substitutions)-1 {
			tested = at.tested
		}
		for len(expansions) > 0 && substitution.Pos().After(expansions[0].End()) {
			expansions = expansions[1:]
		}
		if len(expansions) > 0 && substitution.Pos().After(expansions[0].Pos()) {
			b.arithmeticDepth++
		}
		switch statements := substitution.Stmts; {
		case substitution.TempFile || substitution.ReplyVar:
			b.addList(statements, at.withTested(tested))
		case isFileRead(statements):
			// Bash reads $(<FILE) itself only if nothing else is in it.
			b.addSubshell(statements[0].Pos().Offset(), getEndOffset(statements[0]), tested, false, func(inner position) {
				b.addJudged(statements, []stagePlan{{name: "redirection", kind: programStage}}, inner, func() {
					b.insert(statements[0].Pos().Offset(), "command -p cat ")
					b.addSubstitutions(statements[0], inner)
				})
			})
		default:
			b.addSubshellList(statements, tested)
		}
		b.arithmeticDepth = outerDepth
	}
}

func isAssignment(stage *syntax.Stmt) bool {
	call, ok := stage.Cmd.(*syntax.CallExpr)
	return ok && len(call.Args) == 0 && len(stage.Redirs) == 0
}

func isFileRead(statements []*syntax.Stmt) bool {
	return len(statements) == 1 && statements[0].Cmd == nil && len(statements[0].Redirs) == 1 && statements[0].Redirs[0].Op == syntax.RdrIn
}
