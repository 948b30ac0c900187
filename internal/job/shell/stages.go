package shell

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"mvdan.cc/sh/v3/syntax"
)

// stageKind tells _mb_check which statuses pass, besides 0 and that of SIGPIPE.
type stageKind byte

const (
	programStage stageKind = 'p'
	searchStage  stageKind = 'g'
	// predicateStage answers no with status 1, and checkStage with any but 126 and 127. See testedIfPredicate.
	predicateStage stageKind = 'q'
	checkStage     stageKind = 't'
	// launchedStage is a grep in a killable job, which passes with status 1 only after _mb_launch.
	launchedStage stageKind = 'l'
	// contentsStage passes with any status, because its contents are checked.
	contentsStage stageKind = 'c'
	// subshellStage passes unless a signal ended it.
	subshellStage stageKind = 's'
	// redirectedStage is a compound command that passes if its redirections succeeded.
	redirectedStage stageKind = 'r'
)

// stagePlan is how one stage is checked.
type stagePlan struct {
	name string
	kind stageKind
	// nameWord expands to the program, if only the running command can tell whether that is a grep or a function.
	nameWord string
	// functionBit is set if the name is that of a function of the command. See _mb_called.
	functionBit int
	// requiredBit is the bit of _mb_called without which the stage never ran, or 0.
	requiredBit int
	// hasRunMarker is set if that bit comes from addRunMarker.
	hasRunMarker bool
	// runsShellCode is set if set -e can have an effect inside the stage.
	runsShellCode bool
	// mayBeImported is set if the stage may call a function that the command's text does not define.
	mayBeImported bool
	// mayFork is set if the stage may start a program, other than by the command's own text.
	mayFork bool
	// mayHideArithmeticError is set if [[ or let needs addArithmetic, so a subshell that runs it must check itself.
	mayHideArithmeticError bool
}

// runBit is the bit of _mb_called that _mb_run sets.
const runBit = 1

func (b *scriptBuilder) getFunctionBit(name string) int {
	const functionBitCount = 61
	return runBit << (1 + slices.Index(b.functions, name)%functionBitCount)
}

// mayPassWithStatusOne reports whether the status of a failed redirection or expansion could pass for an answer of the stage.
func (p stagePlan) mayPassWithStatusOne(tested string) bool {
	isPredicate := p.kind == predicateStage || p.kind == checkStage
	return p.kind == searchStage || p.nameWord != "" || isPredicate && tested != untested && tested != alwaysTested
}

// getTestMarker returns the marker of _mb_check for the last stage of a pipeline, or "" unless that may be a tested program.
func (p stagePlan) getTestMarker(at position) string {
	switch {
	case !p.mayFork || at.tested == untested || at.tested == testedIfPredicate:
		return ""
	case at.isDiscarded:
		return " _mb_discarded"
	}
	return " _mb_tested"
}

var plainNamePattern = regexp.MustCompile(`^([\w./-]+|\[)$`)

// evaluators run shell code that the parser does not see.
var evaluators = []string{"eval", "source", "."}

func (b *scriptBuilder) planStage(stage *syntax.Stmt) stagePlan {
	switch command := stage.Cmd.(type) {
	case nil:
		return stagePlan{name: "redirection", kind: programStage}
	case *syntax.CallExpr:
		if len(command.Args) > 0 {
			return b.planCall(stage, command.Args)
		}
		if slices.ContainsFunc(stage.Redirs, mayRedirectionFail) {
			return stagePlan{name: "redirection", kind: programStage}
		}
		return stagePlan{name: "assignment", kind: contentsStage, runsShellCode: true}
	case *syntax.DeclClause:
		words := []string{command.Variant.Value}
		for _, argument := range command.Args {
			words = append(words, GetSource(b.source, argument))
		}
		return stagePlan{name: words[0], kind: classifyCall(words, nil)}
	case *syntax.LetClause:
		return b.planLet(stage)
	case *syntax.TestClause:
		return stagePlan{name: "[[", kind: predicateStage, mayHideArithmeticError: len(listArithmetic(stage)) > 0}
	}
	if len(stage.Redirs) > 0 {
		return stagePlan{name: "redirection", kind: redirectedStage, runsShellCode: true}
	}
	if _, ok := stage.Cmd.(*syntax.Subshell); ok {
		return stagePlan{name: "subshell", kind: subshellStage, runsShellCode: true}
	}
	return stagePlan{name: "shell code", kind: contentsStage, runsShellCode: true}
}

// planLet passes any value, as for ((...)), unless status 1 may also be that of a redirection.
func (b *scriptBuilder) planLet(stage *syntax.Stmt) stagePlan {
	plan := stagePlan{name: "let", kind: contentsStage, mayHideArithmeticError: true}
	if b.hasFallibleRedirection(stage) {
		plan.kind = predicateStage
	}
	return plan
}

// hasFallibleRedirection includes the redirections within let, which the parser takes for comparisons.
func (b *scriptBuilder) hasFallibleRedirection(stage *syntax.Stmt) bool {
	_, isClause := stage.Cmd.(*syntax.LetClause)
	return slices.ContainsFunc(stage.Redirs, mayRedirectionFail) || isClause && strings.ContainsAny(GetSource(b.source, stage.Cmd), "<>")
}

func (b *scriptBuilder) planCall(stage *syntax.Stmt, words []*syntax.Word) stagePlan {
	mayBeFunction := true
	if prefix := words[0].Lit(); (prefix == "command" || prefix == "exec" || prefix == "builtin") && len(words) > 1 && !strings.HasPrefix(words[1].Lit(), "-") {
		words, mayBeFunction = words[1:], false
	}
	name, isLiteral := CompileLiteral(b.masked, words[0])
	text := GetSource(b.source, words[0])
	if text == "[" || text != GetSource(b.masked, words[0]) {
		name, isLiteral = text, true
	}
	isProgram := !isLiteral || !IsBuiltin(name)
	plan := stagePlan{name: name, kind: programStage, mayBeImported: mayBeFunction && b.importsFunctions && isProgram, mayFork: isProgram}
	switch {
	case !isLiteral:
		plan.name, plan.runsShellCode = text, mayBeFunction && len(b.functions) > 0
		if b.isPure(words[0]) {
			plan.nameWord = text + " " + b.formatNextName(words[1:])
		}
	case mayBeFunction && slices.Contains(b.functions, name):
		plan.nameWord, plan.functionBit, plan.runsShellCode, plan.mayFork = text, b.getFunctionBit(name), true, false
	case slices.Contains(evaluators, name):
		plan.runsShellCode, plan.mayFork = true, true
	case name == "let" && stage.Cmd.(*syntax.CallExpr).Args[0].Lit() != "exec":
		return b.planLet(stage)
	case name == "wait" && b.killsJobs:
		plan.kind = contentsStage
	case name == "wait":
		plan.kind = subshellStage
	default:
		literals := append([]string{name}, b.listLiterals(words[1:])...)
		plan.kind = classifyCall(b.restoreOptions(literals, words), stage.Redirs)
	}
	return plan
}

// formatNextName returns the word that names the program if the first expands to nothing, as in $LAUNCHER grep.
func (b *scriptBuilder) formatNextName(arguments []*syntax.Word) string {
	if len(arguments) > 0 && plainNamePattern.MatchString(GetSource(b.source, arguments[0])) {
		return GetSource(b.source, arguments[0])
	}
	return "''"
}

// isPure reports whether expanding word again has no side effect, and gives the same result while no variable changes.
func (b *scriptBuilder) isPure(word *syntax.Word) bool {
	text := GetSource(b.source, word)
	isPure := text == GetSource(b.masked, word) && !strings.Contains(text, "\n") && !strings.Contains(text, "RANDOM")
	syntax.Walk(word, func(node syntax.Node) bool {
		switch node := node.(type) {
		case nil, *syntax.Word, *syntax.Lit, *syntax.SglQuoted, *syntax.DblQuoted:
		case *syntax.ParamExp:
			isPure = isPure && node.Param != nil && !slices.Contains([]string{"?", "_", "BASHPID"}, node.Param.Value)
		default:
			isPure = false
		}
		return isPure
	})
	return isPure
}

// addPipeline adds a pipeline of several stages. A stage with shell code is a subshell that checks itself.
// So is one that must show that it ran.
func (b *scriptBuilder) addPipeline(stages []*syntax.Stmt, at position) {
	plans := make([]stagePlan, len(stages))
	getTested := func(index int) string {
		if index < len(stages)-1 {
			return untested
		}
		return at.tested
	}
	for index, stage := range stages {
		plan := b.planStage(stage)
		_, isCall := stage.Cmd.(*syntax.CallExpr)
		if plan.runsShellCode || plan.mayHideArithmeticError || !isCall && plan.mayPassWithStatusOne(getTested(index)) && b.hasFallibleRedirection(stage) {
			plan = stagePlan{name: "subshell", kind: subshellStage, runsShellCode: true}
		} else if isCall && plan.mayPassWithStatusOne(getTested(index)) && mayFailToStart(stage) {
			plan.kind, plan.nameWord, plan.mayFork, b.pipelinePositions[stage] = subshellStage, "", false, [2]int{index, len(stages)}
		}
		plans[index] = plan
	}
	b.addChecked(stages, plans, at, func() {
		for index, stage := range stages {
			tested := getTested(index)
			_, isProgram := b.pipelinePositions[stage]
			addStage := func(inner position) {
				inner.tested, inner.isPiped = tested, index > 0
				b.addCommand(stage, inner)
			}
			if plans[index].runsShellCode || isProgram {
				b.inspectForkedStages(stage)
			}
			switch subshell, _ := stage.Cmd.(*syntax.Subshell); {
			case !plans[index].runsShellCode && !isProgram:
				b.addSubstitutions(stage, at)
			case subshell != nil && len(stage.Redirs) == 0:
				b.addSubshellList(subshell.Stmts, tested) // A group around it would cost a second fork.
			case index == len(stages)-1 && b.setsLastpipe:
				b.addCommand(stage, at.withTested(tested))
			case isProgram:
				// An expansion error is never a grep's answer.
				b.addStageSubshell(getStartOffset(stage), getEndOffset(stage), stages[index:index+1], untested, addStage)
			default:
				b.addSubshell(getStartOffset(stage), getEndOffset(stage), tested, addStage)
			}
		}
	})
}

// addKillableJob adds a background pipeline whose last stage is a program or a subshell, which $! must name if the command
// signals it. So that stage is left to the Checker. It reports whether the statement is such a pipeline.
func (b *scriptBuilder) addKillableJob(statement *syntax.Stmt, at position) bool {
	stages, _ := FlattenPipeline(statement)
	last := stages[len(stages)-1]
	plan := b.planStage(last)
	subshell, isSubshell := last.Cmd.(*syntax.Subshell)
	if plan.runsShellCode && !isSubshell || statement.Negated {
		return false
	}
	for _, stage := range stages[:len(stages)-1] {
		b.addStageSubshell(getStartOffset(stage), getEndOffset(stage), []*syntax.Stmt{stage}, untested, func(inner position) { b.addCommand(stage, inner) })
	}
	if isSubshell {
		plan.name, plan.kind = "subshell", subshellStage
		b.addShellList(subshell.Stmts, b.addKillableShell)
	} else if call, _ := last.Cmd.(*syntax.CallExpr); plan.kind == searchStage && mayFailToStart(last) && !IsBuiltin(call.Args[0].Lit()) {
		plan.kind = launchedStage
		b.insert(call.Args[0].Pos().Offset(), "_mb_launch ")
	}
	b.addSubstitutions(last, position{tested: untested})
	// The output of jobs would show the redirection, so the main shell's own trap gets it only without that builtin.
	if _, isCall := last.Cmd.(*syntax.CallExpr); isCall && (b.subshellDepth > 0 || at.isInFunction || b.setsTraps && !b.listsJobs) {
		offset := getEndOffset(last)
		if len(last.Redirs) > 0 {
			offset = last.Redirs[0].Pos().Offset() // The open of a FIFO may block.
		}
		b.insert(offset, takeSignal)
	}
	b.registerJob(statement, plan.kind, siteStage{name: plan.name, start: getStartOffset(last), end: getEndOffset(last)})
	return true
}

// registerJob reports the background statement's process to the Checker.
func (b *scriptBuilder) registerJob(statement *syntax.Stmt, kind stageKind, stage siteStage) {
	call := fmt.Sprintf(`_mb_add_job %d %c "$_"`, b.addSite(stage), kind)
	if b.readsStatuses && !b.isTooLarge() {
		call += "; " + b.formatAnyStatusRestore()
	}
	b.insert(statement.Semicolon.Offset()+1, " "+b.formatCall(call)+"; ")
}

// addCommand adds a pipeline of one stage.
func (b *scriptBuilder) addCommand(stage *syntax.Stmt, at position) {
	start, plan := getStartOffset(stage), b.planStage(stage)
	addContents := func() { b.addContents(stage, at) }
	call, _ := stage.Cmd.(*syntax.CallExpr)
	isCall := call != nil && len(call.Args) > 0
	if plan.mayPassWithStatusOne(at.tested) && b.hasFallibleRedirection(stage) {
		plan.requiredBit = cmp.Or(plan.functionBit, runBit)
	}
	if isCall && !plan.runsShellCode && b.addBuiltin(stage, call, plan, at) {
		return
	}
	if inner := b.findSoleProgram(stage); inner != nil {
		if innerPlan := b.planStage(inner); !innerPlan.mayPassWithStatusOne(at.tested) || !mayFailToStart(inner) {
			// The assignment has the program's status, so the subshell can execute the program without another fork.
			b.addChecked([]*syntax.Stmt{stage}, []stagePlan{innerPlan}, at, func() { b.addSubstitutions(inner, at) })
			return
		}
	}
	switch _, isSubshell := stage.Cmd.(*syntax.Subshell); {
	case isSubshell && at.tested != alwaysTested && b.hasRedirectionSideEffect(stage):
		// The subshell expands its redirections itself. For a group around it, this shell would.
		plan.kind, plan.requiredBit, plan.hasRunMarker = subshellStage, runBit, true
		addContents = func() { b.addRunMarker(stage, at) }
	case plan.kind == redirectedStage && at.tested != alwaysTested:
		addContents = func() {
			b.wrap(start, stage.Cmd.End().Offset(), "{ ", "; "+b.formatUnlessZero("$?", `_mb_mark "$_"`+keepStatus)+"; }", func() { b.addContents(stage, at) })
		}
	case plan.requiredBit == runBit && (!isCall || IsBuiltin(plan.name) || plan.nameWord != "" || b.inheritsErrorTrap && b.setsTraps || !at.isFinal && b.hasRedirectionSideEffect(stage)):
		// In _mb_run, a builtin would act on that function's arguments, variables, loops and descriptors. An inherited ERR trap would run there too.
		plan.hasRunMarker = true
		addContents = func() { b.addRunMarker(stage, at) }
	case plan.requiredBit == runBit:
		addContents = func() {
			b.insert(call.Args[0].Pos().Offset(), "_mb_run ")
			b.addContents(stage, at)
		}
	}
	b.addChecked([]*syntax.Stmt{stage}, []stagePlan{plan}, at, addContents)
}

// hasRedirectionSideEffect reports whether it may matter which process expands the stage's redirections.
// For a program that is a child of the shell, but for a function such as _mb_run it is the shell itself.
func (b *scriptBuilder) hasRedirectionSideEffect(stage *syntax.Stmt) bool {
	return len(findMatches(&syntax.Stmt{Redirs: stage.Redirs}, func(node syntax.Node) bool {
		switch node := node.(type) {
		case *syntax.Redirect:
			return node.N != nil && strings.HasPrefix(node.N.Value, "{")
		case *syntax.ParamExp:
			return node.Index != nil || node.Slice != nil || strings.Contains(GetSource(b.source, node), "=") ||
				node.Param != nil && (node.Param.Value == "BASHPID" || node.Param.Value == "RANDOM")
		case *syntax.ArithmExp, *syntax.ProcSubst:
			return true
		}
		return false
	})) > 0
}

// addRunMarker replaces _mb_run by a last redirection that changes nothing, and whose expansion sets runBit.
// For a program, bash expands it in a child process, which writes the time of this call to a file instead.
func (b *scriptBuilder) addRunMarker(stage *syntax.Stmt, at position) {
	// A bash without the prelude would not remove the file.
	const fileWrite = `$({ _mb_status=$?; builtin umask 077; [[ ! ${_mb_off[1]-} ]] || builtin echo "${_mb_marker[1]}" >|` + runMarkerPath + `"$_mb_marker" || ((1)); builtin exit "$_mb_status"; } 2>/dev/null)`
	const redirection = ` 2>&"${_mb_stderr[$((_mb_called[` + callDepth + `+1]=1,BASHPID!=_mb_marker))]-2` + fileWrite + `}"`
	b.addContents(stage, at)
	b.insert(getEndOffset(stage), redirection)
}

// findSoleProgram returns PROGRAM if stage is NAME=$(PROGRAM ARGUMENT...) or NAME=$(<FILE), and otherwise nil.
func (b *scriptBuilder) findSoleProgram(stage *syntax.Stmt) *syntax.Stmt {
	substitutions := findNodes[*syntax.CmdSubst](stage)
	if !isAssignment(stage) || slices.ContainsFunc(stage.Redirs, mayRedirectionFail) || len(substitutions) != 1 || len(substitutions[0].Stmts) != 1 || len(findNodes[*syntax.ProcSubst](stage)) > 0 {
		return nil
	}
	inner := substitutions[0].Stmts[0]
	if plan := b.planStage(inner); inner.Negated || inner.Background || plan.runsShellCode || plan.mayHideArithmeticError {
		return nil
	}
	return inner
}

// addBuiltin adds a call of a builtin that changes the checks or does not return. It reports whether it was one.
func (b *scriptBuilder) addBuiltin(stage *syntax.Stmt, call *syntax.CallExpr, plan stagePlan, at position) bool {
	words, literals := call.Args, b.listBuiltinWords(call)
	start, end, name := getStartOffset(stage), getEndOffset(stage), words[0].Lit()
	addSubstitutions := func() { b.addSubstitutions(stage, at) }
	// rename calls the prelude's function of that name instead, which returns.
	rename := func() {
		b.insert(words[0].Pos().Offset(), "_mb_")
		addSubstitutions()
	}
	addChecked := func(at position, addContents func()) {
		b.addChecked([]*syntax.Stmt{stage}, []stagePlan{plan}, at, addContents)
	}
	// In a trap, a return or an exit without an argument has the status from before the trap.
	repetition := name
	if len(words) > 1 {
		repetition += ` "$?"`
	}
	prefix, suffix := "{ ", keepStatus+"; "
	if b.traces && len(findNodes[*syntax.CmdSubst](stage)) == 0 {
		prefix, suffix = "{ { ", suffix+"} 2>/dev/null; "
	}
	switch errexitSign := findOptionSign(literals, "e", "errexit"); {
	case name == "return" && at.isInFunction:
		if !at.handlesFailure {
			plan.kind = predicateStage
		}
		b.wrap(start, end, prefix, suffix+repetition+"; }", func() { addChecked(at.withTested(testedByCaller), rename) })
	case name == "exit" && b.setsTraps:
		// Code that the command imports may have replaced the trap of _mb_enter.
		calls := "_mb_abort $?" + keepStatus
		if isFailingExit(call) {
			calls += "; _mb_revoke" + keepStatus
		}
		b.wrap(start, end, prefix, suffix+b.formatCall(calls)+"; "+repetition+"; }", rename)
	case name == "return" || name == "exit" || name == "break" || name == "continue":
		addSubstitutions()
	case name == "exec" && len(words) > 1:
		plan.mayBeImported, plan.hasRunMarker = false, plan.requiredBit != 0
		b.wrap(start, end, "{ ", keepStatus+"; _mb_replaced; }", func() {
			addChecked(at.withTested(`"${_mb_subshell[_mb_current]-0}"`), func() {
				if plan.hasRunMarker {
					addSubstitutions = func() { b.addRunMarker(stage, at) }
				}
				b.wrap(start, end, "( ", b.formatExecReturn(words)+" )", addSubstitutions)
			})
		})
	case name == "wait" && b.killsJobs:
		addChecked(at, func() {
			rename()
			b.insert(words[0].End().Offset(), " "+at.tested+" wait")
		})
	case literals[0] == "trap":
		chain := fmt.Sprintf(`_mb_chain '{ _mb_abort $?%s; } 2>/dev/null; ' "$_"%[1]s`, keepStatus)
		b.wrap(start, end, "{ ", "; "+b.formatCall(chain)+"; }", func() {
			addChecked(at, func() {
				b.addTrapExits(words[len(words)-len(literals)+1:])
				addSubstitutions()
			})
		})
	case errexitSign != 0:
		prefix, suffix := b.formatAssignment(map[byte]string{'+': "_mb_off=1", '-': "_mb_off=0"}[errexitSign])
		if errexitSign == '+' {
			prefix += b.formatCall(`_mb_disable "$_"`+keepStatus) + "; "
		}
		b.wrap(start, end, prefix, suffix, func() { addChecked(at, addSubstitutions) })
	default:
		return false
	}
	return true
}

// formatExecReturn returns what follows an exec in its subshell. If words expand to no program, exec returns, and
// plain bash continues with its redirections. The subshell cannot pass those on, so the task fails.
func (b *scriptBuilder) formatExecReturn(words []*syntax.Word) string {
	if program := b.listLiterals(words)[1]; program != "" && program[0] != '-' {
		return ""
	}
	return fmt.Sprintf(" && _mb_report failed %d 0 1", b.addSite(siteStage{name: "exec, whose arguments name no program,"}))
}

// isFailingExit reports whether call is exit with a literal status other than 0.
func isFailingExit(call *syntax.CallExpr) bool {
	return len(call.Args) == 2 && call.Args[0].Lit() == "exit" && strings.Trim(call.Args[1].Lit(), "0") != ""
}

// addTrapExits adds _mb_revoke to each failing exit in the quoted action of a trap. arguments start with the action.
func (b *scriptBuilder) addTrapExits(arguments []*syntax.Word) {
	if len(arguments) < 2 || len(arguments[0].Parts) != 1 {
		return
	}
	text := GetSource(b.source, arguments[0])
	if text[0] != '\'' && (text[0] != '"' || strings.ContainsAny(text, "(`\\")) {
		return
	}
	action, err := parseFile(text[1 : len(text)-1])
	if err != nil {
		return
	}
	for node := range syntax.Preorder(action) {
		if call, ok := node.(*syntax.CallExpr); ok && isFailingExit(call) {
			b.insert(arguments[0].Pos().Offset()+1+call.Args[0].Pos().Offset(), "_mb_revoke ")
		}
	}
}

// addChecked adds the check that follows a pipeline, and what must precede it for that.
func (b *scriptBuilder) addChecked(stages []*syntax.Stmt, plans []stagePlan, at position, addContents func()) {
	start, end, first, last := getStartOffset(stages[0]), getEndOffset(stages[len(stages)-1]), plans[0], plans[len(plans)-1]
	hasPlan := func(test func(stagePlan) bool) bool { return slices.ContainsFunc(plans, test) }
	check := pipelineCheck{statuses: "${PIPESTATUS[@]}"}
	var assignments []string
	if call, ok := stages[0].Cmd.(*syntax.CallExpr); ok && len(call.Args) > 0 && len(stages) == 1 && (first.runsShellCode || first.mayBeImported) {
		assignments = append(assignments, "_mb_tested["+callDepth+"+1]="+strings.Trim(at.tested, `"`))
	}
	if first.requiredBit != 0 {
		assignments = append(assignments, "_mb_called["+callDepth+"+1]=0")
	}
	if first.hasRunMarker {
		assignments = append(assignments, "_mb_marker[0]=BASHPID", "_mb_marker[1]=10#0${EPOCHREALTIME//[^0-9]}")
		check.statuses += "$((!_mb_called[" + callDepth + "+1]))" // The call removes the file.
	}
	// The Checker must know of each tested failure of a program, and of each program after set +e.
	mayBeOff := b.disablesErrexit && hasPlan(func(plan stagePlan) bool { return plan.mayFork })
	if len(stages) > 1 || first.kind != contentsStage && (at.tested != alwaysTested || first.kind == searchStage || first.mayFork) {
		check.call, check.quietCall = b.formatCheckCall(stages, plans, at)
	}
	if mayBeOff {
		check.statuses += "${_mb_off-}"
	}
	if at.isDiscarded && last.mayFork {
		check.statuses += "1"
	}

	// As a condition, the pipeline is checked before set -e can end the shell. But bash ignores set -e inside a condition.
	check.isCondition = !hasPlan(func(plan stagePlan) bool { return plan.runsShellCode }) && !slices.ContainsFunc(stages, b.hasErrexitInSubstitution)
	var prefix, suffix string
	if check.isCondition && hasPlan(func(plan stagePlan) bool { return plan.mayBeImported }) {
		if check.isCondition = false; at.isFinal && check.call != "" && !strings.Contains(b.source[start:end], "PIPESTATUS") {
			prefix, suffix = "{ "+b.formatCall("_mb_suspend "+b.formatProgramNames(stages)+`"$_"`+keepStatus)+"; ", "; }"
			check.statuses += "${_mb_suspended-}"
		}
	} else if !check.isCondition && at.isFinal && len(stages) > 1 {
		assignments = append(assignments, "_mb_final=1")
	}
	if last.getTestMarker(at) != "" {
		mayReadStatuses := hasPlan(func(plan stagePlan) bool { return plan.runsShellCode || plan.mayBeImported }) || strings.Contains(b.source[start:end], "PIPESTATUS")
		prefix, suffix = "{ "+b.formatPreparation("_mb_start", mayReadStatuses)+prefix, suffix+"; }"
	}
	if len(assignments) > 0 {
		assignmentPrefix, assignmentSuffix := b.formatAssignment(strings.Join(assignments, ","))
		prefix, suffix = assignmentPrefix+prefix, suffix+assignmentSuffix
	}
	b.wrap(start, end, prefix, suffix, func() { b.addCheck(stages, check, addContents) })
}

// pipelineCheck is the text with which addCheck checks a pipeline.
type pipelineCheck struct {
	// call and quietCall are from formatCheckCall, or empty if every status passes.
	call, quietCall string
	// statuses expands to zeros if the check can be skipped.
	statuses    string
	isCondition bool
}

func (b *scriptBuilder) addCheck(stages []*syntax.Stmt, check pipelineCheck, addContents func()) {
	start, end := getStartOffset(stages[0]), getEndOffset(stages[len(stages)-1])
	prefix, suffix := b.formatGroup(start, end)
	hasOneStatus := len(stages) == 1 && check.statuses == "${PIPESTATUS[@]}"
	if len(stages) == 1 {
		check.statuses = strings.Replace(check.statuses, "${PIPESTATUS[@]}", "$?", 1)
	}
	unlessAllZero := b.formatUnlessZero(check.statuses, check.quietCall)
	switch isCondition := check.isCondition && prefix == ""; {
	case check.call == "" && prefix != "" && len(stages[0].Redirs) > 0:
		// Bash prints the here-document's body at the next operator.
		b.wrap(start, end, prefix, keepStatus+suffix, addContents)
	case check.call == "":
		addContents()
	case isCondition && hasOneStatus:
		b.wrap(start, end, "{ ", "||"+check.call+"; }", addContents)
	case isCondition && b.listedJobDepth > 0:
		b.wrap(start, end, "{ ", "&&"+check.call+"||"+check.call+"; }", addContents)
	case isCondition:
		b.wrap(start, end, "if ", "; then "+unlessAllZero+"; else "+check.call+"; fi", addContents)
	default:
		b.wrap(start, end, "{ "+prefix, suffix+"; "+unlessAllZero+"; }", addContents)
	}
}

// hasErrexitInSubstitution reports whether set -e could skip a command, or an ERR trap could run, in one of the stage's substitutions.
func (b *scriptBuilder) hasErrexitInSubstitution(stage *syntax.Stmt) bool {
	canSkip := func(statements []*syntax.Stmt) bool {
		if len(statements) != 1 {
			return len(statements) > 1
		}
		stages, _ := FlattenPipeline(statements[0])
		return slices.ContainsFunc(stages, func(stage *syntax.Stmt) bool {
			plan := b.planStage(stage)
			return plan.runsShellCode || plan.mayBeImported || b.hasErrexitInSubstitution(stage)
		})
	}
	return slices.ContainsFunc(findNodes[*syntax.ProcSubst](stage), func(substitution *syntax.ProcSubst) bool { return canSkip(substitution.Stmts) }) ||
		slices.ContainsFunc(findNodes[*syntax.CmdSubst](stage), func(substitution *syntax.CmdSubst) bool {
			return b.inheritsErrexit && canSkip(substitution.Stmts) || b.inheritsErrorTrap && b.setsTraps || b.callsBuiltin(substitution, "set")
		})
}

// formatProgramNames returns the first word of each call, if it can be expanded again, followed by a space.
func (b *scriptBuilder) formatProgramNames(stages []*syntax.Stmt) (names string) {
	for _, stage := range stages {
		if inner := b.findSoleProgram(stage); inner != nil {
			stage = inner
		}
		if call, ok := stage.Cmd.(*syntax.CallExpr); ok && len(call.Args) > 0 {
			if b.isPure(call.Args[0]) {
				names += GetSource(b.source, call.Args[0]) + " "
			} else {
				names += "_mb_suspend " // It may be a function, as this is.
			}
		}
	}
	return names
}

// formatCheckCall returns the call of _mb_check, and a form of it that triggers neither set -e nor an ERR trap.
func (b *scriptBuilder) formatCheckCall(stages []*syntax.Stmt, plans []stagePlan, at position) (call, quietCall string) {
	var kinds, markers string
	var entry site
	for index, plan := range plans {
		entry = append(entry, siteStage{name: plan.name, start: getStartOffset(stages[index]), end: getEndOffset(stages[index]), position: b.pipelinePositions[stages[index]]})
		entry[index].precedesAnd = at.tested == testedIfPredicate && index == len(plans)-1 &&
			plan.mayFork && plan.kind == programStage && !IsDecompressor(plan.name)
		kinds += string(plan.kind)
		if plan.nameWord != "" {
			markers += fmt.Sprintf(" _mb_name=%d %s", index, plan.nameWord)
		}
		if plan.kind == searchStage && !IsSearchProgram(plan.name) && index == len(plans)-1 {
			markers += " _mb_launcher"
		}
		if plan.hasRunMarker {
			markers += " _mb_marked"
		}
		if plan.requiredBit != 0 {
			markers += fmt.Sprint(" _mb_requires=", plan.requiredBit)
		}
	}
	markers = plans[len(plans)-1].getTestMarker(at) + markers
	if at.isFinal {
		kinds += "."
	}
	call = fmt.Sprintf(`_mb_check %d %s %s%s "$_"`, b.addSite(entry...), at.tested, kinds, markers)
	if b.readsStatuses && len(stages) > 1 {
		call = "{ " + call + keepStatus + "; " + formatStatusRestore(len(stages))
		return b.formatCall(call + "; }"), call + keepStatus + "; }"
	}
	if b.maxStageCount > 1 && plans[0].kind == redirectedStage && !b.isTooLarge() {
		return b.formatCall(call), call + keepStatus + "; " + b.formatAnyStatusRestore()
	}
	return b.formatCall(call), call + keepStatus
}
