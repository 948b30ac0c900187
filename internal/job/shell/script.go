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
	// takeSignal is a redirection that changes nothing. A new job inherits the signal handlers of an EXIT trap, which only set a flag that
	// execve discards. Bash expands redirections after it has reset them, and tests the flag at a substitution. It forks none for an empty one.
	takeSignal = " 2>&2$() "
	// callDepth is an expansion that is valid at any depth under set -u.
	callDepth = "${#BASH_LINENO[@]}"
)

// The values of position.tested that are known before the command runs. They are bits, so 3 is as alwaysTested.
const (
	untested     = "0"
	alwaysTested = "1"
	// testedIfPredicate holds on the left side of an && list that is not tested itself.
	testedIfPredicate = "2"
	// testedByCaller holds in the last statement of a function.
	testedByCaller = `"${_mb_tested[` + callDepth + `]-0}"`
)

// position says what becomes of a statement's status.
type position struct {
	// tested is a word that expands to untested, alwaysTested, testedIfPredicate or both of those.
	tested string
	// isFinal is set if only the end of the shell process follows, so that set -e skips nothing.
	isFinal bool
	// isInFunction is set in a function's body, outside subshells.
	isInFunction bool
	// isPiped is set for a stage that reads an earlier one.
	isPiped bool
	// handlesFailure is set in a branch that depends on whether a program failed. There, return 1 is no predicate's answer.
	handlesFailure bool
	// isDiscarded is set on the left side of || true, where a status of 0 and a failure have the same effect.
	isDiscarded bool
}

// withTested returns the position of a statement that is not the last of the one at p.
func (p position) withTested(tested string) position {
	return position{tested: tested, isInFunction: p.isInFunction, handlesFailure: p.handlesFailure}
}

// withPredicateTested returns the position of the left side of an && list at p.
func (p position) withPredicateTested() position {
	switch p.tested {
	case untested:
		return p.withTested(testedIfPredicate)
	case testedByCaller:
		return p.withTested(`"$((` + strings.Trim(p.tested, `"`) + "|" + testedIfPredicate + `))"`)
	}
	return p.withTested(p.tested)
}

var hereOperatorPattern = regexp.MustCompile(`(^|[^<])<<[^<]`)

// parserBuiltins may change how bash parses the next line.
var parserBuiltins = slices.Concat(evaluators, []string{"shopt", "alias", "unalias"})

// scriptBuilder inserts text into the user's command, and never reprints it,
// so bash sees the user's own quoting, here-documents and line breaks.
type scriptBuilder struct {
	parsedCommand
	// insertions at one offset keep their order.
	insertions []insertion
	// insertedBytes counts their text. Beyond maxScriptBytes nothing more is built.
	insertedBytes int
	sites         []site

	// arithmeticDepth counts the arithmetic expressions around the current statement. There, bash 5.2 takes
	// the unbalanced parenthesis of a case pattern for the end of a command substitution.
	arithmeticDepth int
	// listedJobDepth counts the background jobs around it that jobs may print. There, an inserted if or case would add lines.
	listedJobDepth int
	// subshellDepth counts the subshells around it that have the trap of _mb_enter.
	subshellDepth int
	// pipelinePositions has the index and the stage count of each program that its own subshell checks.
	pipelinePositions map[*syntax.Stmt][2]int

	features
	hasHereDocument bool
	// repeatsErrorTrap is set if an ERR trap may run more often than in plain bash, and addsSubshellLevel if BASH_SUBSHELL may be higher.
	repeatsErrorTrap, addsSubshellLevel bool
}

type insertion struct {
	offset uint
	text   string
}

var errTooManyStatements = fmt.Errorf("command has too many statements: with their checks it exceeds %d bytes; pass a script as an asset", maxScriptBytes)

// buildCommand returns the form that bash runs.
func buildCommand(parsed parsedCommand, environment []string) (*Command, error) {
	importsFunctions := slices.ContainsFunc(environment, func(assignment string) bool {
		return strings.HasPrefix(assignment, "BASH_ENV=") || strings.HasPrefix(assignment, "BASH_FUNC_")
	})
	source := parsed.source
	b := &scriptBuilder{
		parsedCommand: parsed, sites: []site{mainSite: nil}, pipelinePositions: map[*syntax.Stmt][2]int{},
		features: findFeatures(parsed, importsFunctions), hasHereDocument: strings.Contains(source, "<<"),
	}
	b.addGroups(func() { b.addList(b.file.Stmts, position{tested: untested, isFinal: true}) })
	b.insert(uint(len(source)), "; "+b.formatUnlessZero("$?", "_mb_leave"+keepStatus))

	if err := b.findRefusal(); err != nil {
		return nil, err
	} else if b.isTooLarge() {
		return nil, errTooManyStatements
	}
	slices.SortStableFunc(b.insertions, func(first, second insertion) int { return cmp.Compare(first.offset, second.offset) })
	var script strings.Builder
	var offset uint
	for _, insertion := range b.insertions {
		script.WriteString(source[offset:insertion.offset])
		script.WriteString(insertion.text)
		offset = insertion.offset
	}
	text := buildPrelude(script.String(), b.functions)
	if b.definesAliases {
		text += "alias _mb_run='_mb_run '; " // Bash then expands an alias in the next word too.
	}
	if text += script.String(); len(text) > maxScriptBytes {
		return nil, errTooManyStatements
	}
	return &Command{bashArguments: buildBashArguments(text), preludeSize: len(text) - script.Len(), sites: b.sites}, nil
}

// addGroups puts the command's statements into groups. After an expansion error such as $((1/0)), bash goes on with the next line, but in
// a group it skips all, and what follows on the group's last line. Bash parses a group at once, so a line with one of parserBuiltins ends it.
func (b *scriptBuilder) addGroups(addContents func()) {
	statements := b.file.Stmts
	b.insert(statements[0].Pos().Offset(), "{ ")
	var groupEnds []*syntax.Stmt
	changesParser := false
	for index, statement := range statements[:len(statements)-1] {
		next := statements[index+1].Pos().Offset()
		changesParser = changesParser || b.callsBuiltin(statement, parserBuiltins...)
		if changesParser && strings.Contains(strings.ReplaceAll(b.source[getEndOffset(statement):next], "\\\n", ""), "\n") {
			groupEnds, changesParser = append(groupEnds, statement), false
			failure := fmt.Sprintf("_mb_report failed %d 0 1; builtin exit 1", b.addSite(siteStage{name: "command"}))
			b.insert(next, fmt.Sprintf("case ${_mb_groups[%d]-} in ('') %s;; (*) ", len(groupEnds), b.formatCall(failure)))
		}
	}
	addContents()
	closer := "}"
	for index, statement := range groupEnds {
		end, separator := getEndOffset(statement), "; "
		if statement.Semicolon.IsValid() {
			end, separator = statement.Semicolon.Offset()+1, " "
		}
		record := b.formatStatusKeepingCall(fmt.Sprintf("_mb_save $((_mb_groups[%d]=1))", index+1), true)
		b.insert(end, separator+closer+"; "+b.formatCall(record))
		closer = "esac"
	}
	b.insert(uint(len(b.source)), "\n"+closer)
}

func (b *scriptBuilder) avoidsCase() bool { return b.arithmeticDepth+b.listedJobDepth > 0 }

func (b *scriptBuilder) isTooLarge() bool { return b.insertedBytes > maxScriptBytes }

func (b *scriptBuilder) insert(offset uint, text string) {
	// Between backquotes, the parser's offset of an escaped character is after its backslashes.
	if unescaped := uint(len(strings.TrimRight(b.source[:offset], `\`))); (offset-unescaped)%2 == 1 {
		offset = unescaped
	}
	if b.listedJobDepth > 0 && !b.readsStatuses {
		text = strings.ReplaceAll(text, keepStatus, " && [[ _ ]]") // That differs only in PIPESTATUS.
	}
	// A keyword or a comment can follow a parenthesis without a space, but not the inserted word.
	if strings.HasSuffix(b.source[:offset], ")") && !strings.HasSuffix(text, "_") {
		text += " "
	}
	// Nor can it follow a keyword as an operator can.
	if rest := b.source[offset:]; rest != "" && strings.Contains("(<>", rest[:1]) {
		text = " " + text
	}
	b.insertExactly(offset, text)
}

// insertExactly is insert for text within a word.
func (b *scriptBuilder) insertExactly(offset uint, text string) {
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
	if b.avoidsCase() {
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
	if b.avoidsCase() || b.traces && !b.readsStatuses {
		return "{ " + b.formatCall("_mb_return $? $(("+expression+`)) "$_"`+keepStatus) + "; ", "; }"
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
	formatBranches := func(prefix string, soleStatus string) string {
		var command strings.Builder
		command.WriteString("if ((${#_mb_statuses[@]} < 2)); then " + prefix + "_mb_return " + soleStatus + ` "$_"` + keepStatus)
		for stageCount := 2; stageCount <= b.maxStageCount && command.Len() <= maxScriptBytes; stageCount++ {
			fmt.Fprintf(&command, "; elif ((${#_mb_statuses[@]} == %d)); then %s%s%s", stageCount, prefix, formatStatusRestore(stageCount), keepStatus)
		}
		return command.String() + "; fi"
	}
	return `if _mb_is_negated "$_"; then ` + formatBranches("! ", `"$_mb_statuses"`) + "; else " + formatBranches("", `"$_mb_status"`) + "; fi"
}

// formatStatusKeepingCall returns a call that keeps $? and $_, and with keepsStatuses PIPESTATUS, which the function must save.
func (b *scriptBuilder) formatStatusKeepingCall(call string, keepsStatuses bool) string {
	if call += ` "$_"` + keepStatus; keepsStatuses && b.maxStageCount > 1 && !b.isTooLarge() {
		call += "; " + b.formatAnyStatusRestore()
	}
	return call
}

// formatPreparation returns such a call as a statement that precedes another.
func (b *scriptBuilder) formatPreparation(call string, keepsStatuses bool) string {
	return b.formatCall(b.formatStatusKeepingCall(call, keepsStatuses)) + "; "
}

func (b *scriptBuilder) addList(statements []*syntax.Stmt, at position) {
	for index, statement := range statements {
		switch {
		case index == len(statements)-1:
			b.addStatement(statement, at)
		case at.isInFunction && b.returnsLastStatus(statements[index+1]):
			// The statement's status is the function's, and is checked once.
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
	if !statement.Background {
		b.addForeground(statement, at)
		return
	}
	if b.listsJobs {
		b.listedJobDepth++
		defer func() { b.listedJobDepth-- }()
	}
	start, end := statement.Pos().Offset(), getEndOffset(statement)
	stages, _ := FlattenPipeline(statement)
	_, isSubshell := statement.Cmd.(*syntax.Subshell)
	b.addsSubshellLevel = b.addsSubshellLevel || isSubshell || len(stages) > 1
	b.inspectForkedStages(stages...)
	switch {
	case !b.killsJobs:
		b.addStageSubshell(start, end, stages, untested, func(inner position) { b.addForeground(statement, inner) })
	case b.addKillableJob(statement, at):
		return
	default:
		b.addKillableShell(start, end, func(inner position) { b.addForeground(statement, inner) })
		b.registerJob(statement, subshellStage, siteStage{name: "subshell", start: start, end: end})
	}
	if len(stages) > 1 || redirectsStdin(statement) {
		b.insert(end, keepStdin)
	}
}

func redirectsStdin(statement *syntax.Stmt) bool {
	return slices.ContainsFunc(statement.Redirs, func(redirect *syntax.Redirect) bool {
		return strings.HasPrefix(redirect.Op.String(), "<") && (redirect.N == nil || redirect.N.Value == "0")
	})
}

func (b *scriptBuilder) addForeground(statement *syntax.Stmt, at position) {
	stages, _ := FlattenPipeline(statement)
	if statement.Negated || stages[0].Negated {
		if b.needsErrorTrapGuard(stages...) {
			b.insert(statement.Pos().Offset(), "{ ")
			defer b.insert(getEndOffset(statement), keepStatus+"; }")
		} else if at.tested != alwaysTested {
			b.repeatsErrorTrap = true
		}
		at = at.withTested(alwaysTested)
		// Bash ignores the ! of a background pipeline, but not within the subshell that now surrounds it.
		if statement.Background {
			b.insert(statement.Pos().Offset(), "! ")
			defer b.insert(getEndOffset(statement), keepStatus)
		}
	}
	if len(stages) > 1 {
		b.addPipeline(stages, at)
		return
	}
	switch command := statement.Cmd.(type) {
	case *syntax.BinaryCmd:
		if command.Op == syntax.AndStmt {
			b.addForeground(command.X, at.withPredicateTested())
		} else {
			left, right := at.withTested(alwaysTested), b.source[command.Y.Pos().Offset():getEndOffset(command.Y)]
			left.isDiscarded = right == "true" || right == ":"
			b.addForeground(command.X, left)
			at.handlesFailure = at.handlesFailure || at.isInFunction && !b.isPredicate(command.X)
		}
		b.addForeground(command.Y, at)
	case *syntax.TimeClause:
		if command.Stmt != nil {
			b.addForeground(command.Stmt, at)
		}
	default:
		b.addCommand(statement, at)
	}
}

// needsErrorTrapGuard reports whether keepStatus must follow stages that are negated, piped or in the background. Bash runs no ERR trap
// for these, but would for their checks. It is false if the trap may run inside a stage, which keepStatus would prevent too.
func (b *scriptBuilder) needsErrorTrapGuard(stages ...*syntax.Stmt) bool {
	return b.trapsErrors && !slices.ContainsFunc(stages, func(stage *syntax.Stmt) bool {
		plan := b.planStage(stage)
		return plan.runsShellCode || plan.mayBeImported || b.hasErrexitInSubstitution(stage)
	})
}

// inspectForkedStages takes stages that are piped or in the background. Under set -e, a subshell ends at its first ERR trap.
func (b *scriptBuilder) inspectForkedStages(stages ...*syntax.Stmt) {
	b.repeatsErrorTrap = b.repeatsErrorTrap || b.inheritsErrorTrap && !b.setsErrexit && !b.needsErrorTrapGuard(stages...)
}

// addSubshell wraps the text that a subshell runs.
func (b *scriptBuilder) addSubshell(start, end uint, tested string, addContents func(position)) {
	b.addShell(start, end, b.addSite(siteStage{name: "subshell", start: start, end: end}), tested, addContents)
}

// addStageSubshell is addSubshell for stages that plain bash may execute without a shell around them.
func (b *scriptBuilder) addStageSubshell(start, end uint, stages []*syntax.Stmt, tested string, addContents func(position)) {
	b.addSubshell(start, end, tested, func(inner position) {
		if addContents(inner); b.inheritsErrorTrap && b.needsErrorTrapGuard(stages...) {
			b.insert(end, keepStatus)
		}
	})
}

// addKillableShell wraps the text of a background job that the command may kill. The Checker observes its status.
func (b *scriptBuilder) addKillableShell(start, end uint, addContents func(position)) {
	b.addShell(start, end, mainSite, untested, addContents)
}

func (b *scriptBuilder) addShell(start, end uint, siteIndex int, tested string, addContents func(position)) {
	if b.isTooLarge() {
		return
	}
	entry, leave, inner := fmt.Sprintf(`_mb_enter %d %s "$_"%s`, siteIndex, tested, keepStatus), "_mb_leave", position{tested: tested, isFinal: true}
	if siteIndex == mainSite {
		leave, inner.isFinal = "_mb_leave_job", false
	} else {
		b.subshellDepth++
		defer func() { b.subshellDepth-- }()
	}
	if b.readsStatuses && (len(b.functions) > 0 || strings.Contains(b.source[start:end], "PIPESTATUS")) {
		entry += "; " + b.formatAnyStatusRestore()
	}
	prefix, suffix := b.formatGroup(start, end)
	suffix += "; " + b.formatUnlessZero("$?", leave+keepStatus) + "; }"
	b.wrap(start, end, "{ "+b.formatCall(entry)+"; "+prefix, suffix, func() { addContents(inner) })
}

func (b *scriptBuilder) addSubshellList(statements []*syntax.Stmt, tested string) {
	b.addShellList(statements, func(start, end uint, addContents func(position)) { b.addSubshell(start, end, tested, addContents) })
}

// addShellList adds statements within addShell, which is a form of addSubshell.
func (b *scriptBuilder) addShellList(statements []*syntax.Stmt, addShell func(start, end uint, addContents func(position))) {
	if len(statements) == 0 {
		return
	}
	last := statements[len(statements)-1]
	if last.Background {
		// The group must close after the ampersand.
		end := last.Semicolon.Offset() + 1
		addShell(statements[0].Pos().Offset(), end, func(inner position) {
			b.addList(statements, inner)
			b.insert(end, " case _ in esac")
		})
		return
	}
	addShell(statements[0].Pos().Offset(), getEndOffset(last), func(inner position) { b.addList(statements, inner) })
}

// addContents adds the statements and substitutions within one stage.
func (b *scriptBuilder) addContents(stage *syntax.Stmt, at position) {
	b.addArithmetic(stage, at, func() { b.addNestedCommands(stage, at) })
}

func (b *scriptBuilder) addNestedCommands(stage *syntax.Stmt, at position) {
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
			at.handlesFailure = at.handlesFailure || at.isInFunction && len(clause.Cond) > 0 && !b.isPredicate(clause.Cond[len(clause.Cond)-1])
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
		prefix, suffix := b.formatFunctionBody(command)
		b.wrap(getStartOffset(command.Body), getEndOffset(command.Body), prefix, suffix, func() {
			b.addCommand(command.Body, position{tested: testedByCaller, isInFunction: true})
		})
	case *syntax.DeclClause:
		// With this argument, the function's changes to the options end with it.
		if command.Variant.Value == "local" && len(command.Args) == 1 && GetSource(b.source, command.Args[0]) == "-" {
			b.insert(command.End().Offset(), ` _mb_off=("${_mb_off[@]}")`)
		}
	case *syntax.CoprocClause:
		b.addSubshell(getStartOffset(command.Stmt), getEndOffset(command.Stmt), untested, func(inner position) { b.addForeground(command.Stmt, inner) })
	}
	b.addSubstitutions(stage, at)
}

// formatFunctionBody returns the text around a function's body, which sets the function's bit of _mb_called.
func (b *scriptBuilder) formatFunctionBody(function *syntax.FuncDecl) (prefix, suffix string) {
	var bit int
	if function.Name != nil {
		bit = b.getFunctionBit(function.Name.Value)
	}
	entry := fmt.Sprintf("case ${_mb_off[1]-}:$((_mb_called[%s]=${_mb_called[%[1]s]-0}|%d)) in (:*) %s;;& (*) ", callDepth, bit, foreignPrelude)
	if b.traces && !b.readsStatuses {
		return "{ " + b.formatCall(entry+`_mb_return $? "$_"`+keepStatus+";; esac") + "; ", "; }"
	}
	return "{ " + entry, ";; esac; }"
}

func (b *scriptBuilder) addSubstitutions(stage *syntax.Stmt, at position) {
	for _, substitution := range findNodes[*syntax.ProcSubst](stage) {
		if isFileRead(substitution.Stmts) {
			b.addFileRead(substitution.Stmts, untested)
		} else {
			b.addSubshellList(substitution.Stmts, untested)
		}
	}
	substitutions, expansions := findNodes[*syntax.CmdSubst](stage), findArithmetic(stage)
	outerDepth := b.arithmeticDepth
	for _, expansion := range expansions {
		// Each case pattern closes a parenthesis. Outside them, bash would pair the ? of an inserted $? with the colon after the offset.
		if parameter, ok := expansion.(*syntax.ParamExp); ok && parameter.Slice.Offset != nil {
			if offset, count := parameter.Slice.Offset, countCaseItems(parameter.Slice.Offset); count > 0 {
				b.insert(offset.Pos().Offset(), strings.Repeat("(", count))
				defer b.insert(offset.End().Offset(), strings.Repeat(")", count))
			}
		}
	}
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
			b.addFileRead(statements, tested)
		default:
			b.addSubshellList(statements, tested)
		}
		b.arithmeticDepth = outerDepth
	}
}

// addFileRead adds the contents of $(<FILE) or <(<FILE). Bash reads the file itself only if nothing else is in the substitution.
func (b *scriptBuilder) addFileRead(statements []*syntax.Stmt, tested string) {
	b.addSubshell(statements[0].Pos().Offset(), getEndOffset(statements[0]), tested, func(inner position) {
		b.addChecked(statements, []stagePlan{{name: "redirection", kind: programStage}}, inner, func() {
			b.insert(statements[0].Pos().Offset(), "command -p cat ")
			b.addSubstitutions(statements[0], inner)
		})
	})
}

// findArithmetic returns the outermost nodes of the stage within which bash looks for the end of an arithmetic expression.
func findArithmetic(stage *syntax.Stmt) []syntax.Node {
	return findMatches(stage, func(node syntax.Node) bool {
		switch node := node.(type) {
		case *syntax.ArithmExp, *syntax.ArithmCmd, *syntax.CStyleLoop:
			return true
		case *syntax.ParamExp:
			return node.Slice != nil
		}
		return false
	})
}

func countCaseItems(root syntax.Node) (count int) {
	for node := range syntax.Preorder(root) {
		if _, ok := node.(*syntax.CaseItem); ok {
			count++
		}
	}
	return count
}

func isAssignment(stage *syntax.Stmt) bool {
	call, ok := stage.Cmd.(*syntax.CallExpr)
	return ok && len(call.Args) == 0
}

func isFileRead(statements []*syntax.Stmt) bool {
	return len(statements) == 1 && statements[0].Cmd == nil && len(statements[0].Redirs) == 1 && statements[0].Redirs[0].Op == syntax.RdrIn
}
