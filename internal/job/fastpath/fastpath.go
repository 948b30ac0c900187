// Package fastpath runs a command without bash. It either gives the result of the real programs, or declines.
//
// A plain pipeline starts its programs directly. For a small input there are three more ways: package interpreter in place
// of bash, package filter in place of a program, and package persistent in place of a new process. Each may find
// late that it does not apply. It then voids the execution, and the sandbox runs the task again without them.
// For an input of any size, a stream does the work of a decompressor and of the filters after it.
package fastpath

import (
	"slices"
	"time"

	"github.com/mobula-store/mobula/internal/job/fastpath/filter"
	"github.com/mobula-store/mobula/internal/job/fastpath/interpreter"
	"github.com/mobula-store/mobula/internal/job/fastpath/persistent"
	"github.com/mobula-store/mobula/internal/job/sandbox"
	"github.com/mobula-store/mobula/internal/job/shell"
)

// Programs are those whose work a fast path may do.
var Programs = append([]string{"bash", "bgzip", "pigz"}, persistent.Programs...)

// Engine holds what one runner has learned about its commands.
type Engine struct {
	runner  *sandbox.Runner
	planner planner
	// links hold, in turn, what the runner passes from one stage to the next.
	links [2]interpreter.Channel
	// decodedInput is the output of gzip for the task's input while hasDecodedInput is set. It exchanges its memory with that of links.
	decodedInput    []byte
	hasDecodedInput bool
	// hasInterpreterGarbage is set from an interpreted task or a sort until releaseInterpreterMemory.
	hasInterpreterGarbage bool
	idleBuffers           []*readerBuffers
	pipeBuffer            []byte
	// These are the streams that stand in for a process. summaries is indexed by pipeName.
	interceptions []*interception
	summaries     map[string]*summary
	sortingCount  int
	// hasLostProcess is set if a persistent process is why the latest RunBash is void.
	hasLostProcess bool
	// exits are those of the last pipeline, so far.
	exits []sandbox.Exit
}

// execution is one call of Engine.Run.
type execution struct {
	*Engine
	*sandbox.Execution
	variables interpreter.Variables
	// hasSequencedStages is set once a process has had to end before a later stage of its pipeline could start.
	isInterpreted, hasSequencedStages bool
	// openFiles and memoryFiles are those of the command's redirections.
	openFiles   []int
	memoryFiles []memoryFile
}

// Result is that of a command which a fast path has run.
type Result struct {
	// Exits are the stages of a plain pipeline, and are valid until the next Run. An interpreted command has none.
	Exits []sandbox.Exit
	// IsInterpreted means that each stage has passed, and that only bash can tell whether the command tests any other failure.
	IsInterpreted bool
}

// NewEngine returns an engine without a command.
func NewEngine(runner *sandbox.Runner) *Engine {
	return &Engine{runner: runner, planner: newPlanner(runner), summaries: map[string]*summary{}}
}

// SetCommand parses the command of the following tasks, unless it has done so before.
func (g *Engine) SetCommand(text string) (*shell.Command, error) {
	if err := g.planner.setCommand(text); err != nil {
		return nil, err
	}
	return g.planner.current.command, nil
}

// DecodeInput reports whether data is intact gzip that the filter accepts. It keeps the output for that filter, until the end of the next Run.
func (g *Engine) DecodeInput(data []byte) bool {
	g.decodedInput, g.hasDecodedInput = filter.DecodeGzip(g.decodedInput, data)
	return g.hasDecodedInput
}

// Run runs the command to its end, or declines before it has had any effect. The result does not count if the execution is void.
func (g *Engine) Run(task *sandbox.Execution) (result Result, isDeclined bool, err error) {
	defer func() { g.hasDecodedInput = false }()
	e, plan, bashPath := g.newExecution(task), g.planner.current, task.Environment.BashPath
	if bashPath != "" && (task.IsInit() || g.planner.needsBash) {
		g.releaseInterpreterMemory()
		return Result{}, true, nil
	}
	standard := e.openStandardChannels()
	if !task.IsInit() {
		e.variables.CreateFile = e.openMemoryFile
	}
	defer e.closeFiles()
	pipeline := interpreter.ExpandPipeline(plan.command, e.variables, standard)
	stages := g.planner.planStages(pipeline, task.Input.Path)
	if task.IsInit() {
		clear(plan.executables) // Init changes the working directory's files.
	}
	mayInterpret := bashPath != "" && task.AllowsRerun() && plan.interpretation.isDue()
	interprets := mayInterpret && (stages == nil || slices.ContainsFunc(pipeline, e.runsScript)) && task.IsKnownProgram(bashPath)
	stream := e.planStream(stages)
	if stages == nil || interprets && stream == nil {
		e.memoryFiles = nil
	} else if (stream != nil || !task.AllowsRerun()) && !e.tryMoveFilesToDisk() {
		stream, stages, interprets = nil, nil, false // Bash reports why a file cannot be created.
	}
	switch {
	case stream != nil:
		err = e.runStream(stream, stages)
		result.Exits = g.exits
	case interprets:
		result.IsInterpreted, err = true, e.interpretCommand(standard)
	case stages != nil:
		err = e.runStages(stages, false)
		result.Exits = g.exits
	default:
		g.releaseInterpreterMemory()
		return Result{}, true, nil
	}
	if task.NeedsRerun() && e.hasSequencedStages {
		plan.sequencing.backOff()
	}
	return result, false, err
}

// RecordSuccess takes the stages of a successful task that was not interpreted. A short one makes the fast paths due.
func (g *Engine) RecordSuccess(task *sandbox.Execution, exits []sandbox.Exit) {
	var cpuTime time.Duration
	for _, exit := range exits {
		cpuTime += exit.CPUTime
	}
	if task.AllowsRerun() {
		current := g.planner.current
		for _, due := range []*policy{&current.interpretation, &current.bash.forking, &current.bash.delegation} {
			due.recordPlainRun(cpuTime)
		}
	}
}

// FindMissingProgram returns the name of a program that keeps a plain pipeline from running without bash, or "".
func (g *Engine) FindMissingProgram(task *sandbox.Execution) string {
	e := g.newExecution(task)
	for _, stage := range interpreter.ExpandPipeline(g.planner.current.command, e.variables, e.openStandardChannels()) {
		if name := stage.Arguments[0]; g.planner.findExecutable(name) == nil {
			return name
		}
	}
	return ""
}

func (g *Engine) newExecution(task *sandbox.Execution) *execution {
	input := task.Input
	g.planner.changesFilters = g.planner.changesFilters || slices.ContainsFunc(input.Variables, changesFilters)
	return &execution{Engine: g, Execution: task, variables: interpreter.Variables{
		Input: input.URL, InputFile: input.Path, InputDirectory: input.Directory, InputData: input.Data, Environment: task.Environment.Variables,
		IsRow: input.IsRow, Assignments: input.Variables,
	}}
}

func (e *execution) openStandardChannels() interpreter.Channels {
	standard := interpreter.Channels{e.variables.OpenInput(), {Kind: interpreter.TaskStdout}, {Kind: interpreter.TaskStderr}}
	if e.Input.Pipe >= 0 {
		standard[0] = &interpreter.Channel{Kind: interpreter.OpenFile, Descriptor: e.Input.Pipe}
	} else if e.Input.Path == "" || e.Input.IsRow {
		standard[0] = &interpreter.Channel{Kind: interpreter.NullDevice}
	}
	return standard
}

func (e *execution) requireRerunIf(condition bool) {
	if condition {
		e.RequireRerun()
	}
}
