package shell

import (
	"fmt"
	"slices"
	"strings"

	"mvdan.cc/sh/v3/syntax"
)

// stageKind tells _mb_judge which statuses pass, besides 0 and that of SIGPIPE.
type stageKind byte

const (
	programStage stageKind = 'p'
	searchStage  stageKind = 'g'
	// contentsStage passes with any status, because its contents are judged.
	contentsStage stageKind = 'c'
	// subshellStage passes unless a signal ended it.
	subshellStage stageKind = 's'
	// redirectedStage is a compound command that passes if its redirections succeeded.
	redirectedStage stageKind = 'r'
)

// stagePlan is how one stage is judged.
type stagePlan struct {
	name string
	kind stageKind
	// nameWord expands to the program, if only the running command can tell whether that is a grep or a function.
	nameWord string
	// redirects are those whose failure, with status 1, would otherwise pass.
	redirects []*syntax.Redirect
	// runsShellCode is set if set -e can have an effect inside the stage.
	runsShellCode bool
}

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
		if len(stage.Redirs) > 0 {
			return stagePlan{name: "redirection", kind: programStage}
		}
		return stagePlan{name: "assignment", kind: contentsStage, runsShellCode: true}
	case *syntax.DeclClause:
		return stagePlan{name: command.Variant.Value, kind: programStage}
	case *syntax.LetClause:
		return stagePlan{name: "let", kind: programStage}
	case *syntax.TestClause:
		return stagePlan{name: "[[", kind: programStage}
	}
	if len(stage.Redirs) > 0 {
		return stagePlan{name: "redirection", kind: redirectedStage, runsShellCode: true}
	}
	if _, ok := stage.Cmd.(*syntax.Subshell); ok {
		return stagePlan{name: "subshell", kind: subshellStage, runsShellCode: true}
	}
	return stagePlan{name: "shell code", kind: contentsStage, runsShellCode: true}
}

func (b *scriptBuilder) planCall(stage *syntax.Stmt, words []*syntax.Word) stagePlan {
	mayBeFunction := len(b.functions) > 0
	if prefix := words[0].Lit(); (prefix == "command" || prefix == "exec") && len(words) > 1 && !strings.HasPrefix(words[1].Lit(), "-") {
		words, mayBeFunction = words[1:], false
	}
	name, isLiteral := compileLiteral(b.masked, words[0])
	text := getSource(b.source, words[0])
	if text == "[" || text != getSource(b.masked, words[0]) {
		name, isLiteral = text, true
	}
	plan := stagePlan{name: name, kind: programStage}
	switch {
	case !isLiteral:
		plan.name, plan.runsShellCode = text, mayBeFunction
		if plan.redirects = stage.Redirs; b.isPure(words[0]) {
			plan.nameWord = text
		}
	case mayBeFunction && slices.Contains(b.functions, name):
		plan.nameWord, plan.redirects, plan.runsShellCode = text, stage.Redirs, true
	case StagePassed(name, 1):
		plan.kind, plan.redirects = searchStage, stage.Redirs
	case slices.Contains(evaluators, name):
		plan.runsShellCode = true
	case name == "wait" && !b.killsJobs:
		plan.kind = subshellStage
	}
	return plan
}

// isPure reports whether expanding word again has no side effect, and gives the same result while no variable changes.
func (b *scriptBuilder) isPure(word *syntax.Word) bool {
	text := getSource(b.source, word)
	isPure := text == getSource(b.masked, word) && !strings.Contains(text, "\n") && !strings.Contains(text, "RANDOM")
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

// addPipeline adds a pipeline of several stages. A stage with shell code is a subshell that judges itself.
func (b *scriptBuilder) addPipeline(stages []*syntax.Stmt, at position) {
	plans := make([]stagePlan, len(stages))
	for index, stage := range stages {
		if plans[index] = b.planStage(stage); plans[index].runsShellCode {
			plans[index] = stagePlan{name: "subshell", kind: subshellStage, runsShellCode: true}
		}
	}
	b.addJudged(stages, plans, at, func() {
		for index, stage := range stages {
			isLast, tested := index == len(stages)-1, at.tested
			if !isLast && !b.setsPipefail {
				tested = untested
			}
			switch subshell, _ := stage.Cmd.(*syntax.Subshell); {
			case !plans[index].runsShellCode:
				b.addSubstitutions(stage, at)
			case subshell != nil && len(stage.Redirs) == 0 && (isLast || tested == untested):
				b.addSubshellList(subshell.Stmts, tested) // A group around it would cost a second fork.
			case isLast && b.setsLastpipe:
				b.addCommand(stage, at.withTested(tested))
			default:
				b.addSubshell(getStartOffset(stage), getEndOffset(stage), tested, !isLast, func(inner position) {
					inner.isPiped = index > 0
					b.addCommand(stage, inner)
				})
			}
		}
	})
}

// addKillableJob adds a background pipeline whose last stage is a program, which $! must name if the command
// signals it. So that stage is judged by _mb_reap. It reports whether the statement is such a pipeline.
func (b *scriptBuilder) addKillableJob(statement *syntax.Stmt) bool {
	stages, _ := flattenPipeline(statement)
	last := stages[len(stages)-1]
	plan := b.planStage(last)
	if plan.runsShellCode || statement.Negated {
		return false
	}
	for _, stage := range stages[:len(stages)-1] {
		b.addSubshell(getStartOffset(stage), getEndOffset(stage), untested, false, func(inner position) { b.addCommand(stage, inner) })
	}
	b.addSubstitutions(last, position{tested: untested})
	siteIndex := b.addSite(siteStage{plan.name, getStartOffset(last), getEndOffset(last)})
	b.insert(statement.Semicolon.Offset()+1, fmt.Sprintf(" case ${_mb_jobs[$!]:=%c %d} in esac; ", plan.kind, siteIndex))
	return true
}

// addCommand adds a pipeline of one stage.
func (b *scriptBuilder) addCommand(stage *syntax.Stmt, at position) {
	start, end, plan := getStartOffset(stage), getEndOffset(stage), b.planStage(stage)
	addContents := func() { b.addContents(stage, at) }
	call, _ := stage.Cmd.(*syntax.CallExpr)
	if call != nil && len(call.Args) > 0 && !plan.runsShellCode && b.addBuiltin(stage, call.Args, plan, at) {
		return
	}
	if inner := b.findSoleProgram(stage); inner != nil {
		// The assignment has the program's status, so the subshell can execute the program without another fork.
		b.addJudged([]*syntax.Stmt{stage}, []stagePlan{b.planStage(inner)}, at, func() { b.addSubstitutions(inner, at) })
		return
	}
	switch {
	case plan.kind == redirectedStage && at.tested != alwaysTested:
		addContents = func() {
			b.wrap(start, stage.Cmd.End().Offset(), "{ ", "; "+b.formatUnlessZero("$?", `_mb_mark "$_"`+keepStatus)+"; }", func() { b.addContents(stage, at) })
		}
	case plan.runsShellCode && call != nil && len(call.Args) > 0:
		prefix, suffix := b.formatAssignment("_mb_tested[" + callDepth + "+1]=" + strings.Trim(at.tested, `"`))
		addContents = func() { b.wrap(start, end, prefix, suffix, func() { b.addContents(stage, at) }) }
	}
	b.addJudged([]*syntax.Stmt{stage}, []stagePlan{plan}, at, addContents)
}

// findSoleProgram returns PROGRAM if stage is NAME=$(PROGRAM ARGUMENT...) or NAME=$(<FILE), and otherwise nil.
func (b *scriptBuilder) findSoleProgram(stage *syntax.Stmt) *syntax.Stmt {
	substitutions := findNodes[*syntax.CmdSubst](stage)
	if !isAssignment(stage) || len(substitutions) != 1 || len(substitutions[0].Stmts) != 1 || len(findNodes[*syntax.ProcSubst](stage)) > 0 {
		return nil
	}
	inner := substitutions[0].Stmts[0]
	if plan := b.planStage(inner); inner.Negated || inner.Background || plan.runsShellCode {
		return nil
	}
	return inner
}

// addBuiltin adds a call of a builtin that changes the judging or does not return. It reports whether it was one.
func (b *scriptBuilder) addBuiltin(stage *syntax.Stmt, words []*syntax.Word, plan stagePlan, at position) bool {
	start, end, name := getStartOffset(stage), getEndOffset(stage), words[0].Lit()
	addSubstitutions := func() { b.addSubstitutions(stage, at) }
	// rename calls the prelude's function of that name instead, which returns.
	rename := func() {
		b.insert(words[0].Pos().Offset(), "_mb_")
		addSubstitutions()
	}
	addJudged := func(at position, addContents func()) {
		b.addJudged([]*syntax.Stmt{stage}, []stagePlan{plan}, at, addContents)
	}
	switch {
	case name == "return" && at.isInFunction:
		b.wrap(start, end, "{ ", keepStatus+"; return; }", func() { addJudged(at.withTested(testedByCaller), rename) })
	case name == "exit" && b.setsTraps:
		// The command may have replaced the trap of _mb_enter.
		b.wrap(start, end, "{ ", keepStatus+"; _mb_abort $?"+keepStatus+"; exit; }", rename)
	case name == "return" || name == "exit" || name == "break" || name == "continue":
		addSubstitutions()
	case name == "exec" && len(words) > 1:
		b.wrap(start, end, "{ ", keepStatus+"; _mb_replaced; }", func() {
			addJudged(at.withTested(`"${_mb_subshell[_mb_current]-0}"`), func() { b.wrap(start, end, "( ", " )", addSubstitutions) })
		})
	case name == "wait" && b.killsJobs:
		addJudged(at, rename)
	case name == "set" && findErrexitChange(words) != "":
		prefix, suffix := b.formatAssignment("_mb_off=" + findErrexitChange(words))
		b.wrap(start, end, prefix, suffix, func() { addJudged(at, addSubstitutions) })
	default:
		return false
	}
	return true
}

// findErrexitChange returns the value of _mb_off after a set command: 1 for +e, 0 for -e, and "" if it has neither.
func findErrexitChange(words []*syntax.Word) (value string) {
	for index := 1; index < len(words); index++ {
		option := words[index].Lit()
		if len(option) < 2 || option == "--" || option[0] != '-' && option[0] != '+' {
			break
		}
		hasErrexit := strings.Contains(option, "e")
		if strings.Contains(option, "o") && index+1 < len(words) {
			index++
			hasErrexit = hasErrexit || words[index].Lit() == "errexit"
		}
		if hasErrexit {
			value = map[byte]string{'-': "0", '+': "1"}[option[0]]
		}
	}
	return value
}

// addJudged adds the check that follows a pipeline. The prelude runs only if a status is not 0.
func (b *scriptBuilder) addJudged(stages []*syntax.Stmt, plans []stagePlan, at position, addContents func()) {
	start, end := getStartOffset(stages[0]), getEndOffset(stages[len(stages)-1])
	prefix, suffix := b.formatGroup(start, end)
	if len(stages) == 1 && (at.tested == alwaysTested || plans[0].kind == contentsStage) {
		if prefix != "" && len(stages[0].Redirs) > 0 {
			// Bash prints the here-document's body at the next operator.
			b.wrap(start, end, prefix, keepStatus+suffix, addContents)
		} else {
			addContents()
		}
		return
	}
	judge, quietJudge := b.formatJudge(stages, plans, at)
	unlessAllZero := b.formatUnlessZero("${PIPESTATUS[@]}", quietJudge)
	// As a condition, the pipeline is judged before set -e can end the shell. But bash ignores set -e inside a condition.
	isCondition := !slices.ContainsFunc(plans, func(plan stagePlan) bool { return plan.runsShellCode }) &&
		!strings.Contains(b.source[start:end], "set -") && prefix == ""
	switch {
	case isCondition && len(stages) == 1:
		b.wrap(start, end, "{ ", "||"+judge+"; }", addContents)
	case isCondition:
		b.wrap(start, end, "if ", "; then "+unlessAllZero+"; else "+judge+"; fi", addContents)
	case len(stages) == 1:
		b.wrap(start, end, "{ "+prefix, suffix+"; "+b.formatUnlessZero("$?", quietJudge)+"; }", addContents)
	default:
		b.wrap(start, end, "{ "+prefix, suffix+"; "+unlessAllZero+"; }", addContents)
	}
}

// formatJudge returns the call of _mb_judge, and a form of it that triggers neither set -e nor an ERR trap.
func (b *scriptBuilder) formatJudge(stages []*syntax.Stmt, plans []stagePlan, at position) (judge, quietJudge string) {
	var kinds, markers string
	var entry site
	for index, plan := range plans {
		entry = append(entry, siteStage{plan.name, getStartOffset(stages[index]), getEndOffset(stages[index])})
		kinds += string(plan.kind)
		if plan.nameWord != "" {
			markers += fmt.Sprintf(" _mb_name=%d %s", index, plan.nameWord)
		}
		for _, redirect := range plan.redirects {
			if marker := redirectMarkers[redirect.Op]; marker != "" && b.isPure(redirect.Word) {
				markers += fmt.Sprintf(" %s=%d %s", marker, index, getSource(b.source, redirect.Word))
			}
		}
	}
	if at.isFinal {
		kinds += "."
	}
	judge = fmt.Sprintf(`_mb_judge %d %s %s%s "$_"`, b.addSite(entry...), at.tested, kinds, markers)
	if b.readsStatuses && len(stages) > 1 {
		judge = "{ " + judge + keepStatus + "; " + formatStatusRestore(len(stages))
		return b.formatCall(judge + "; }"), judge + keepStatus + "; }"
	}
	return b.formatCall(judge), judge + keepStatus
}

var redirectMarkers = map[syntax.RedirOperator]string{
	syntax.RdrIn: "_mb_read", syntax.RdrOut: "_mb_write", syntax.AppOut: "_mb_write", syntax.RdrClob: "_mb_write",
	syntax.RdrAll: "_mb_write", syntax.AppAll: "_mb_write",
}
