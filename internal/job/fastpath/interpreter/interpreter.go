// Package interpreter runs a command without bash, for as long as it can reproduce bash exactly and nothing fails.
// It does no I/O: a Host runs the programs and holds the files.
package interpreter

import (
	"io/fs"
	"maps"
	"slices"
	"strings"

	"mvdan.cc/sh/v3/syntax"

	"github.com/mobula-store/mobula/internal/job/shell"
)

// No watchdog sees the interpreter, so it leaves to bash whatever could take much time or memory.
const (
	// maxWork bounds the bytes that the interpreter handles. A statement counts as statementWork of them.
	maxWork       = 8 << 20
	statementWork = 64
	// The runner's heap counts as the task's memory, and with its garbage reaches several times the work. So the work is also at most the limit divided by memoryPerWork.
	memoryPerWork = 16
	// maxDepth bounds the nesting of statements, and so of calls.
	maxDepth = 200
)

// Host runs the programs of an interpreted command, and holds its files. A result of false leaves the command to bash.
type Host interface {
	// RunPipeline runs stages to their end. With isStrict the command can tell a stage that SIGPIPE ended from one that exited 0.
	RunPipeline(stages []Stage, isStrict bool) (statuses []int, ok bool)
	// FindScript returns the bash script that arguments run and its own arguments, from $0 on, or nil.
	FindScript(arguments []string) (*shell.Script, []string)
	// OpenFile opens a regular file with the flags of os.OpenFile. CloseFile closes it.
	OpenFile(path string, flags int) (*Channel, bool)
	CloseFile(*Channel)
	// StatFile returns nil for a file that does not exist.
	StatFile(path string) (fs.FileInfo, bool)
	// ReadLine reads an OpenFile up to and including the next newline.
	ReadLine(*Channel) ([]byte, bool)
	Write(*Channel, []byte) bool
}

// Interpret runs a command without bash, for as long as it uses only what docs/execution.md lists and nothing fails. If it returns true, the task has
// succeeded with bash's output. Otherwise the caller must undo what has run, and run bash, so nothing here handles or reports an error.
func Interpret(command *shell.Command, variables Variables, standard Channels, host Host, memoryLimitBytes int64) bool {
	script := command.GetScript()
	if script == nil {
		return false
	}
	i := newInterpreter(script, variables, standard, host)
	i.remainingWork = int(min(maxWork, memoryLimitBytes/memoryPerWork))
	i.requireCLocale()
	i.runList(script.File.Stmts, false)
	return !i.needsBash
}

// interpretation is what all shells of one run share.
type interpretation struct {
	// host is nil while a pipeline is only expanded.
	host                 Host
	task                 Variables
	remainingWork, depth int
	// failureCount counts the non-zero statuses that were not the answer of a predicate or a grep.
	failureCount int
	// needsBash is final. Once it is set, no program starts and all results are meaningless.
	needsBash bool
}

type jumpKind int

const (
	noJump jumpKind = iota
	breakJump
	continueJump
	returnJump
	exitJump
)

// interpreter is one shell process.
type interpreter struct {
	*interpretation
	script   *shell.Script
	channels Channels
	// isChecked is false in a script file, which follows its own rules.
	isChecked  bool
	shellLevel int
	// maySkipFork is set where bash may execute a last program without a fork, which lowers its SHLVL: in bash -c, a subshell or a substitution.
	// hasUnknownLevel is set in a script that may have been started so.
	maySkipFork, hasUnknownLevel bool

	variables map[string]variable
	functions map[string]*syntax.Stmt
	// arguments starts with $0.
	arguments                                     []string
	exitsOnError, refusesUnset, failsWithAnyStage bool
	// lastStatus is $?, or -1 from a substitution to the end of its statement. substitutionStatus is that of the last $(...).
	lastStatus, substitutionStatus int
	// holdsSubstitution is set while the descriptor of a process substitution may be open.
	holdsSubstitution bool
	// isRedirecting refuses assignments such as <<<${list[n++]}, since bash expands a program's redirections in the program's process.
	isRedirecting bool

	// call is nil outside functions. loopDepth counts the loops within this call and this process.
	call      *functionCall
	loopDepth int
	jump      jumpKind
}

type functionCall struct {
	// shadowed holds what the call's local variables hide.
	shadowed map[string]variable
	isTested bool
}

func newInterpreter(script *shell.Script, task Variables, standard Channels, host Host) *interpreter {
	return &interpreter{
		interpretation: &interpretation{host: host, task: task, remainingWork: maxWork}, script: script, channels: standard, isChecked: true, shellLevel: 1, arguments: []string{"bash"},
	}
}

// require sets needsBash unless condition holds, and reports whether interpretation goes on.
func (i *interpretation) require(condition bool) bool {
	i.needsBash = i.needsBash || !condition
	return !i.needsBash
}

func (i *interpretation) addWork(amount int) bool {
	i.remainingWork -= amount
	return i.require(i.remainingWork >= 0)
}

// requireCLocale precedes whatever takes a byte for a character.
func (i *interpretation) requireCLocale() { i.require(i.task.Environment["LC_ALL"] == "C") }

func (i *interpreter) getSource(node syntax.Node) string {
	return shell.GetSource(i.script.Source, node)
}

func (i *interpreter) newSubshell() *interpreter {
	child := *i
	child.isRedirecting = false
	child.variables, child.functions, child.call, child.loopDepth = maps.Clone(i.variables), maps.Clone(i.functions), nil, 0
	return &child
}

// runList returns the last statement's status. isTested says whether the command branches on that status.
func (i *interpreter) runList(statements []*syntax.Stmt, isTested bool) (status int) {
	for index, statement := range statements {
		if status = i.runStatement(statement, isTested && index == len(statements)-1); !i.canContinue() {
			break
		}
	}
	return status
}

func (i *interpreter) canContinue() bool { return i.jump == noJump && !i.needsBash }

// checkStatus refuses a status on which set -e may act.
func (i *interpreter) checkStatus(status int, isTested bool) int {
	i.require(status == 0 || isTested || !i.exitsOnError)
	return status
}

// checkStage also refuses the status of a stage that does not pass.
func (i *interpreter) checkStage(status int, isTested bool) int {
	i.failureCount += min(status, 1)
	return i.checkPredicate(status, isTested)
}

// checkPredicate is checkStage for a status that is an answer.
func (i *interpreter) checkPredicate(status int, isTested bool) int {
	i.require(status == 0 || isTested || !i.isChecked)
	return i.checkStatus(status, isTested)
}

func (i *interpreter) runStatement(statement *syntax.Stmt, isTested bool) (status int) {
	if i.depth++; i.addWork(statementWork) && i.require(i.depth <= maxDepth && !statement.Background && !statement.Coprocess) {
		switch binary, _ := statement.Cmd.(*syntax.BinaryCmd); {
		case statement.Negated:
			plain := *statement
			plain.Negated = false
			status = 1 - min(i.runStatement(&plain, true), 1)
			i.require(i.jump == noJump)
		case binary != nil && (binary.Op == syntax.AndStmt || binary.Op == syntax.OrStmt):
			failureCount := i.failureCount
			status = i.runStatement(binary.X, true)
			i.require(status == 0 || isTested || !i.isChecked || binary.Op == syntax.OrStmt || i.failureCount == failureCount)
			if i.canContinue() && (status == 0) == (binary.Op == syntax.AndStmt) {
				status = i.runStatement(binary.Y, isTested)
			}
		default:
			status = i.runPipeline(statement, isTested)
		}
	}
	i.depth, i.lastStatus = i.depth-1, status
	return status
}

// runCompound runs any command but a call and a pipeline.
func (i *interpreter) runCompound(command syntax.Command, isTested bool) int {
	switch command := command.(type) {
	case *syntax.Block:
		return i.runList(command.Stmts, isTested)
	case *syntax.Subshell:
		child := i.newSubshell()
		child.maySkipFork = true
		return i.checkStatus(child.runList(command.Stmts, isTested), isTested)
	case *syntax.IfClause:
		// An else branch is a clause without a condition.
		for clause := command; clause != nil; clause = clause.Else {
			if status := i.runList(clause.Cond, true); !i.canContinue() {
				return status
			} else if status == 0 {
				return i.runList(clause.Then, isTested)
			}
		}
	case *syntax.CaseClause:
		return i.runCase(command, isTested)
	case *syntax.WhileClause:
		return i.runLoop(command.Do, func() bool {
			status := i.runList(command.Cond, true)
			return i.require(i.jump == noJump) && (status == 0) != command.Until
		})
	case *syntax.ForClause:
		return i.runFor(command)
	case *syntax.FuncDecl:
		if i.require(command.Name != nil && syntax.ValidName(command.Name.Value) && !shell.IsBuiltin(command.Name.Value) && !strings.HasPrefix(command.Name.Value, "_mb_")) {
			i.functions = setEntry(i.functions, command.Name.Value, command.Body)
		}
	case *syntax.DeclClause:
		i.declareVariables(command)
	case *syntax.TestClause:
		return i.checkPredicate(getTestStatus(i.evaluateCondition(command.X)), isTested)
	case *syntax.ArithmCmd:
		return i.checkStatus(getTestStatus(i.evaluateArithmetic(command.X) != 0), isTested)
	default:
		i.require(false)
	}
	return 0
}

func setEntry[V any](entries map[string]V, name string, value V) map[string]V {
	if entries == nil {
		entries = map[string]V{}
	}
	entries[name] = value
	return entries
}

func (i *interpreter) runCase(clause *syntax.CaseClause, isTested bool) int {
	text := i.expandText(clause.Word)
	for _, item := range clause.Items {
		if slices.ContainsFunc(item.Patterns, func(word *syntax.Word) bool { return i.matchesPattern(text, word) }) {
			i.require(item.Op == syntax.Break)
			return i.runList(item.Stmts, isTested)
		}
	}
	return 0
}

func (i *interpreter) runFor(clause *syntax.ForClause) int {
	index := -1
	switch loop := clause.Loop.(type) {
	case *syntax.WordIter:
		i.require(loop.InPos.IsValid() && syntax.ValidName(loop.Name.Value) && !clause.Select)
		values := i.expandWords(loop.Items)
		return i.runLoop(clause.Do, func() bool {
			if index++; index < len(values) {
				i.setScalar(loop.Name.Value, values[index])
			}
			return index < len(values)
		})
	case *syntax.CStyleLoop:
		return i.runLoop(clause.Do, func() bool {
			step := loop.Post
			if index++; index == 0 {
				step = loop.Init
			}
			i.evaluateArithmetic(step)
			return i.evaluateArithmetic(loop.Cond) != 0
		})
	}
	i.require(false)
	return 0
}

// runLoop runs body for as long as advance returns true.
func (i *interpreter) runLoop(body []*syntax.Stmt, advance func() bool) (status int) {
	i.loopDepth++
	for i.canContinue() && advance() && i.addWork(statementWork) {
		if status = i.runList(body, false); i.jump == continueJump {
			i.jump = noJump
		}
	}
	if i.loopDepth--; i.jump == breakJump {
		i.jump = noJump
	}
	return status
}

func (i *interpreter) callFunction(body *syntax.Stmt, arguments []string, isTested bool) int {
	outerCall, outerArguments, outerLoopDepth := i.call, i.arguments, i.loopDepth
	i.call, i.arguments, i.loopDepth = &functionCall{isTested: isTested}, slices.Concat(i.arguments[:1], arguments), 0
	status := i.runStatement(body, isTested)
	for name, value := range i.call.shadowed {
		i.variables = setEntry(i.variables, name, value)
	}
	if i.call, i.arguments, i.loopDepth = outerCall, outerArguments, outerLoopDepth; i.jump == returnJump {
		i.jump = noJump
	}
	return i.checkStatus(status, isTested)
}

// runScript returns the status of a new bash that runs script.
func (i *interpreter) runScript(script *shell.Script, arguments []string, isInline, hasUnknownLevel bool) int {
	child := &interpreter{
		interpretation: i.interpretation, script: script, channels: i.channels, shellLevel: i.shellLevel + 1, arguments: arguments,
		variables: maps.Clone(i.variables), holdsSubstitution: i.holdsSubstitution, maySkipFork: isInline, hasUnknownLevel: hasUnknownLevel,
	}
	maps.DeleteFunc(child.variables, func(_ string, value variable) bool { return !value.isExported })
	return child.runList(script.File.Stmts, false)
}
