package shell

import (
	"bytes"
	"maps"
	"regexp"
	"slices"
	"strings"

	"mvdan.cc/sh/v3/syntax"
)

// No watchdog sees the interpreter, so it leaves to bash whatever could take much time or memory.
const (
	maxStatementCount = 256
	maxPrintedBytes   = 1 << 20
	// maxExpandedBytes bounds the text of all words together.
	maxExpandedBytes = 256 << 10
)

// Host runs the programs of an interpreted command.
type Host interface {
	// RunPipeline runs stages to their end .
	// With isStrict the command can tell a stage that SIGPIPE ended from one that exited 0.
	RunPipeline(stages []Stage, isStrict bool) (statuses []int, ok bool)
	// GetOutput returns the buffer of the task's stdout.
	GetOutput() *[]byte
	HasEnvironmentVariable(name string) bool
}

// Interpret runs a command without bash, for as long as it uses only lists, groups, if, for, pipelines of programs, variables, $(...),
// $((...)), echo, printf and test, and no stage fails. If it returns true, the task has succeeded with bash's output.
// Otherwise the caller must undo what has run, and run bash, so nothing here handles or reports an error.
func (c *Command) Interpret(variables Variables, standard Channels, host Host) bool {
	if c.file == nil {
		return false
	}
	i := &interpreter{source: c.source, host: host, channels: standard, variables: variables, assigned: map[string]string{}}
	i.runList(c.file.Stmts, false)
	return !i.needsBash
}

type interpreter struct {
	source                        string
	host                          Host
	channels                      Channels
	variables                     Variables
	assigned                      map[string]string
	statementCount, expandedBytes int
	// substitutionStatus is that of the last $(...).
	substitutionStatus int
	// isStrict is set by set -e and set -o pipefail, which change nothing while every status is 0.
	isStrict bool
	// needsBash is final. Once it is set, no program starts and all results are meaningless.
	needsBash bool
}

// require sets needsBash unless condition holds, and reports whether interpretation goes on.
func (i *interpreter) require(condition bool) bool {
	i.needsBash = i.needsBash || !condition
	return !i.needsBash
}

// runList returns the last statement's status. isTested says whether the command branches on that status.
func (i *interpreter) runList(statements []*syntax.Stmt, isTested bool) (status int) {
	for index, statement := range statements {
		status = i.runStatement(statement, isTested && index == len(statements)-1)
	}
	return status
}

func (i *interpreter) runStatement(statement *syntax.Stmt, isTested bool) int {
	if i.statementCount++; !i.require(i.statementCount <= maxStatementCount && !statement.Background && !statement.Coprocess) {
		return 0
	}
	if statement.Negated {
		plain := *statement
		plain.Negated = false
		status := 1 - min(i.runStatement(&plain, true), 1)
		// set -e ignores this status, but not that of a subshell or an assignment that takes it.
		i.require(status == 0 || !i.isStrict)
		return status
	}
	switch command := statement.Cmd.(type) {
	case *syntax.CallExpr:
		if len(command.Args) > 0 && !slices.Contains(builtins, command.Args[0].Lit()) {
			return i.runPipeline(statement)
		}
		if i.require(len(statement.Redirs) == 0) {
			return i.runBuiltin(command, isTested)
		}
	case *syntax.BinaryCmd:
		if command.Op != syntax.AndStmt && command.Op != syntax.OrStmt {
			return i.runPipeline(statement)
		}
		if status := i.runStatement(command.X, true); (status == 0) != (command.Op == syntax.AndStmt) {
			return status
		}
		return i.runStatement(command.Y, isTested)
	case *syntax.Block:
		i.require(len(statement.Redirs) == 0)
		return i.runList(command.Stmts, isTested)
	case *syntax.Subshell:
		i.require(len(statement.Redirs) == 0)
		return i.runSubshell(command.Stmts)
	case *syntax.IfClause:
		i.require(len(statement.Redirs) == 0)
		// An else branch is a clause without a condition.
		for clause := command; clause != nil; clause = clause.Else {
			if i.runList(clause.Cond, true) == 0 {
				return i.runList(clause.Then, false)
			}
		}
	case *syntax.ForClause:
		if words, ok := command.Loop.(*syntax.WordIter); i.require(ok && words.InPos.IsValid() && !command.Select && len(statement.Redirs) == 0) {
			return i.runLoop(words, command.Do)
		}
	default:
		i.require(false)
	}
	return 0
}

func (i *interpreter) runSubshell(statements []*syntax.Stmt) int {
	outer := i.assigned
	defer func() { i.assigned = outer }()
	i.assigned = maps.Clone(outer)
	return i.runList(statements, false)
}

func (i *interpreter) runLoop(loop *syntax.WordIter, body []*syntax.Stmt) (status int) {
	for _, value := range i.expandWords(i.compileWords(loop.Items)) {
		i.setVariable(loop.Name.Value, value)
		status = i.runList(body, false)
	}
	return status
}

func (i *interpreter) runPipeline(statement *syntax.Stmt) int {
	templates := compileStages(i.source, statement)
	i.require(templates != nil)
	stages := make([]Stage, len(templates))
	for index, template := range templates {
		// A substitution in a later stage would read that stage's pipe.
		i.require(index == 0 || !template.hasSubstitution)
		i.require(template.streams[0] != inputStream || isSingleField(i.variables.InputFile))
		stages[index] = template.newStage(i.expandWords(template.words), i.channels, index, len(stages), i.variables)
	}
	if i.needsBash {
		return 0
	}
	statuses, ok := i.host.RunPipeline(stages, i.isStrict)
	if !i.require(ok) {
		return 0
	}
	for index, status := range statuses {
		i.require(status == 0 || !i.isStrict && StagePassed(stages[index].Arguments[0], status))
	}
	return statuses[len(statuses)-1]
}

var (
	// Bash's own variables are in upper case and have three letters or more, but for these two.
	plainNamePattern     = regexp.MustCompile(`^([A-Za-z]\w?|[A-Za-z]\w*[a-z]\w*|[a-z]\w*)$`)
	specialNames         = []string{"histchars", "auto_resume"}
	strictOptionsPattern = regexp.MustCompile(`^( -[eu]+| -[eu]*o pipefail)+$`)
)

func (i *interpreter) runBuiltin(call *syntax.CallExpr, isTested bool) (status int) {
	if len(call.Args) == 0 {
		return i.assignVariables(call.Assigns)
	}
	i.require(len(call.Assigns) == 0)
	arguments, text, ok := i.expandWords(i.compileWords(call.Args[1:])), "", true
	switch name := call.Args[0].Lit(); name {
	case "true", ":":
	case "set":
		i.isStrict, ok = true, len(arguments) > 0 && strictOptionsPattern.MatchString(" "+strings.Join(arguments, " ")) &&
			!slices.ContainsFunc(arguments, func(argument string) bool { return strings.Contains(argument, " ") })
	case "echo":
		text, ok = formatEcho(arguments)
	case "printf":
		text, ok = formatPrintf(arguments)
	case "test", "[":
		if name == "[" && i.require(len(arguments) > 0 && arguments[len(arguments)-1] == "]") {
			arguments = arguments[:len(arguments)-1]
		}
		var isTrue bool
		if isTrue, ok = evaluateTest(arguments); !isTrue {
			status, ok = 1, ok && isTested && !i.isStrict
		}
	default:
		ok = false
	}
	if output := i.host.GetOutput(); i.require(ok && len(*output)+len(text) <= maxPrintedBytes) {
		*output = append(*output, text...)
	}
	return status
}

func (i *interpreter) assignVariables(assignments []*syntax.Assign) int {
	i.substitutionStatus = 0
	for _, assignment := range assignments {
		if !i.require(assignment.Name != nil && assignment.Value != nil && assignment.Index == nil && !assignment.Append) {
			break
		}
		i.setVariable(assignment.Name.Value, i.expandText(assignment.Value))
	}
	return i.substitutionStatus
}

func (i *interpreter) setVariable(name, value string) {
	if i.require(plainNamePattern.MatchString(name) && !slices.Contains(specialNames, name) && !i.host.HasEnvironmentVariable(name)) {
		i.assigned[name] = value
	}
}

// substituteCommand returns what the statements print, without its last newlines.
func (i *interpreter) substituteCommand(substitution *syntax.CmdSubst) string {
	i.require(!substitution.Backquotes && !substitution.TempFile && !substitution.ReplyVar && len(substitution.Stmts) > 0)
	output := i.host.GetOutput()
	start := len(*output)
	i.substitutionStatus = i.runSubshell(substitution.Stmts)
	if i.needsBash || !i.require(bytes.IndexByte((*output)[start:], 0) < 0) {
		return ""
	}
	text := string(bytes.TrimRight((*output)[start:], "\n"))
	*output = (*output)[:start]
	return text
}
