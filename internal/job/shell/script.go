package shell

import (
	"fmt"
	"slices"
	"strconv"
	"strings"

	"mvdan.cc/sh/v3/syntax"
)

// ReportPath is the file in which the script names a stage that did not pass. See ParseReport.
const ReportPath = "/dev/shm/.mobula-failed-stage"

// prelude defines the functions that evaluate a pipeline. It is one line, so that bash's messages
// keep the user's line numbers.
//
//	_mb_save     records a pipeline's $? and PIPESTATUS
//	_mb_stage    evaluates the next stage, given its program
//	_mb_check    fails, and so triggers -e and an ERR trap, if a stage did not pass
//	_mb_status   sets $? back to the recorded value
//	_mb_suspend  turns -e off; _mb_resume restores it
var prelude = `_mb_save() { _mb_result=$1; shift; _mb_statuses=("$@"); _mb_index=0; _mb_failure=0; }; ` +
	`_mb_stage() { local name="${1-}" status="${_mb_statuses[_mb_index]-0}" count="${#_mb_statuses[@]}"; ` +
	`_mb_index=$((_mb_index + 1)); ` +
	`case $status:${name##*/} in 0:*|1:` + strings.Join(searchPrograms, "|1:") + `) return 0;; esac; ` +
	`if ((_mb_failure || _mb_result == 0 || status == ` + strconv.Itoa(sigpipeStatus) + ` && _mb_index < count)); then return 0; fi; ` +
	`_mb_failure=$status; builtin printf '%s %s %s %s' "$status" "$_mb_index" "$count" "$name" >|` + ReportPath + ` || :; }; ` +
	`_mb_check() { return "$_mb_failure"; }; ` +
	`_mb_status() { return "$_mb_result"; }; ` +
	`_mb_suspend() { _mb_result=$?; _mb_options=$-; set +e; return "$_mb_result"; }; ` +
	`_mb_resume() { case $_mb_options in *e*) set -e;; esac; return "$_mb_result"; }; `

// ParseReport decodes the content of ReportPath.
func ParseReport(report string) (StageFailure, bool) {
	var failure StageFailure
	fields := strings.SplitN(report, " ", 4)
	if _, err := fmt.Sscan(report, &failure.Status, &failure.Index, &failure.StageCount); err != nil || len(fields) < 4 {
		return StageFailure{}, false
	}
	failure.Index--
	failure.Program = fields[3]
	return failure, true
}

// scriptBuilder inserts text into the user's command, and never reprints it,
// so bash sees the user's own quoting, here-documents and line breaks.
type scriptBuilder struct {
	source    string
	functions []string
	output    strings.Builder
	// offset is the length of the source that is already in output.
	offset uint
}

func buildScript(source string, file *syntax.File) string {
	builder := scriptBuilder{source: source}
	syntax.Walk(file, func(node syntax.Node) bool {
		if declaration, ok := node.(*syntax.FuncDecl); ok && declaration.Name != nil {
			builder.functions = append(builder.functions, declaration.Name.Value)
		}
		if call, ok := node.(*syntax.CallExpr); ok && len(call.Args) > 0 && slices.Contains(evaluators, call.Args[0].Lit()) {
			builder.functions = append(builder.functions, anyFunction)
		}
		return true
	})
	builder.output.WriteString(prelude)
	for index, statement := range file.Stmts {
		builder.addStatement(statement, index == len(file.Stmts)-1)
	}
	builder.insert(uint(len(source)), "")
	return builder.output.String()
}

// evaluators run shell code that the parser does not see, and which may define any function.
var evaluators = []string{"eval", "source", "."}

const anyFunction = "*"

func (b *scriptBuilder) insert(offset uint, text string) {
	b.output.WriteString(b.source[b.offset:offset])
	b.output.WriteString(text)
	b.offset = offset
}

// addStatement adds the status check of the statement's top-level pipeline, if it has one.
func (b *scriptBuilder) addStatement(statement *syntax.Stmt, isLast bool) {
	if statement.Background || statement.Coprocess {
		return
	}
	for {
		list, ok := statement.Cmd.(*syntax.BinaryCmd)
		if !ok || list.Op != syntax.AndStmt {
			break
		}
		statement = list.Y
	}
	start := statement.Pos().Offset()
	if timed, ok := statement.Cmd.(*syntax.TimeClause); ok && timed.Stmt != nil && !statement.Negated {
		statement = timed.Stmt
	}
	stages, _ := flattenPipeline(statement)
	if statement.Negated || stages[0].Negated {
		return
	}
	end := getEndOffset(stages[len(stages)-1])
	statusCheck := b.buildStatusCheck(stages, isLast)
	const save = `_mb_save $? "${PIPESTATUS[@]}"; `

	switch {
	case !slices.ContainsFunc(stages, b.runsShellCode), len(stages) == 1 && b.isSearch(stages[0]):
		b.insert(start, "{ ")
		b.insert(end, " || { "+save+statusCheck+"}; }")
	case len(stages) > 1:
		// Left of ||, bash would ignore -e inside the stages too. Turn it off in this shell only.
		b.insert(start, "{ _mb_suspend && :; ")
		for _, stage := range stages {
			if b.runsShellCode(stage) {
				b.insert(stage.Pos().Offset(), "{ _mb_resume && :; ")
				b.insert(getEndOffset(stage), "; }")
			}
		}
		b.insert(end, "; "+save+"_mb_resume || :; "+statusCheck+"}")
	}
}

// buildStatusCheck returns commands that fail if a stage did not pass,
// and otherwise leave $? and PIPESTATUS as the pipeline did.
func (b *scriptBuilder) buildStatusCheck(stages []*syntax.Stmt, isLast bool) string {
	var text strings.Builder
	var exits []string
	for index, stage := range stages {
		fmt.Fprintf(&text, "_mb_stage %s; ", b.getProgramWord(stage))
		exits = append(exits, fmt.Sprintf(`(exit "${_mb_statuses[%d]}")`, index))
	}
	text.WriteString("_mb_check; ")
	switch {
	case isLast:
	case strings.Contains(b.source, "PIPESTATUS"):
		text.WriteString(strings.Join(exits, "|") + " && " + strings.Join(exits, "|") + "; ")
	default:
		text.WriteString("_mb_status && :; ")
	}
	return text.String()
}

// getProgramWord returns shell text without side effects that expands to the stage's program.
func (b *scriptBuilder) getProgramWord(stage *syntax.Stmt) string {
	call, ok := stage.Cmd.(*syntax.CallExpr)
	if !ok || len(call.Args) == 0 {
		return "'shell code'"
	}
	isPure := true
	syntax.Walk(call.Args[0], func(node syntax.Node) bool {
		switch node := node.(type) {
		case nil, *syntax.Word, *syntax.Lit, *syntax.SglQuoted, *syntax.DblQuoted:
		case *syntax.ParamExp:
			isPure = isPure && (node.Exp == nil || node.Exp.Op == syntax.DefaultUnsetOrNull)
		default:
			isPure = false
		}
		return isPure
	})
	if !isPure {
		return "'computed program'"
	}
	return getSource(b.source, call.Args[0])
}

func (b *scriptBuilder) isSearch(stage *syntax.Stmt) bool {
	program := strings.Trim(b.getProgramWord(stage), `'"\`)
	return StagePassed(program, 1, true) && !slices.Contains(b.functions, program)
}

// runsShellCode reports whether -e can have an effect inside the stage.
func (b *scriptBuilder) runsShellCode(stage *syntax.Stmt) bool {
	call, ok := stage.Cmd.(*syntax.CallExpr)
	if !ok {
		return true
	}
	if len(call.Args) > 0 && len(b.functions) > 0 {
		name := call.Args[0].Lit()
		if name == "" || strings.Contains(name, `\`) || slices.Contains(b.functions, name) || slices.Contains(b.functions, anyFunction) {
			return true
		}
	}
	hasSubstitution := false
	syntax.Walk(stage, func(node syntax.Node) bool {
		switch node.(type) {
		case *syntax.ProcSubst, *syntax.CmdSubst:
			hasSubstitution = true
		}
		return !hasSubstitution
	})
	return hasSubstitution
}

// getEndOffset returns where the stage's words end: before any semicolon or here-document body.
func getEndOffset(stage *syntax.Stmt) uint {
	var end uint
	if stage.Cmd != nil {
		end = stage.Cmd.End().Offset()
	}
	for _, redirect := range stage.Redirs {
		end = max(end, redirect.Word.End().Offset())
	}
	return end
}
