package fastpath

import (
	"cmp"
	"slices"
	"strings"

	"mvdan.cc/sh/v3/syntax"

	"github.com/mobula-store/mobula/internal/job/fastpath/persistent"
	"github.com/mobula-store/mobula/internal/job/sandbox"

	"github.com/mobula-store/mobula/internal/job/fastpath/filter"
	"github.com/mobula-store/mobula/internal/job/fastpath/interpreter"
	"github.com/mobula-store/mobula/internal/job/shell"
)

const (
	// maxWrapperBytes bounds the scripts that are examined as wrappers.
	maxWrapperBytes = 8 << 10
	// maxCachedCommands bounds the plans that a runner keeps. Consecutive map phases alternate between commands.
	maxCachedCommands = 16
)

// planner turns a command and a task's variables into execve calls.
type planner struct {
	runner  *sandbox.Runner
	plans   map[string]*plan
	current *plan
	// needsBash is set if the environment changes what bash does with a simple pipeline.
	needsBash bool
	// searchesNodeOnly is set if no task can change a directory of PATH.
	searchesNodeOnly bool
	// changesFilters is set if it changes what a filter's program does.
	changesFilters bool
	// namesByPath has the results of identifyProgram.
	namesByPath map[string]string
}

// plan is what does not change between the tasks of one command.
type plan struct {
	command *shell.Command
	// finalOffset is that of the first stage of the command's last statement, or -1.
	finalOffset int
	// executables is filled by program name as tasks need them. A nil one needs bash.
	executables map[string]*executable
	histories   map[stageKey]*stageHistory
	// scripts is filled as tasks need them. A nil one needs bash.
	scripts map[scriptKey]*shell.Script
	// sequencing decides whether a filter may follow processes, which must then end before it starts.
	interpretation, sequencing policy
	bash                       bashPlan
}

type stageKey struct {
	script *shell.Script
	offset int
	name   string
}

// stageHistory is what the runner keeps of one stage of a command.
type stageHistory struct {
	process persistent.Process
	policy
	filterCache
}

type executable struct {
	// path is where bash finds the program.
	path string
	// If wrapper is set, path is a script that executes target.
	wrapper *shell.Wrapper
	target  string
	// filterName identifies target, or else path. See filter.Identify.
	filterName string
	// isKnown permits a filter and a persistent process.
	isKnown bool
	// canPersist is set if it is known, and one of persistent.Programs.
	canPersist bool
}

// stage is one program to run.
type stage struct {
	sandbox.Stage
	// program has no environment until a process needs it.
	program sandbox.Program
	// assignments override the task's environment.
	assignments   []string
	channels      interpreter.Channels
	substitutions []*interpreter.Channel
	// filter is nil unless the runner may compute the stage. operand is then the argument that names the task's input, if there is one.
	filter filter.Filter
	// filterName is empty unless a filter or a stream may stand in for the program.
	filterName string
	operand    string
	// constantOutput, unless nil, is all that the program prints. It reads nothing, and succeeds.
	constantOutput []byte
	// isFinal is set if nothing of the command runs after the stage's pipeline.
	isFinal bool
	// history is nil for a program that is not known.
	history *stageHistory
}

func newPlanner(runner *sandbox.Runner) planner {
	assignments := runner.Environment.Assignments
	return planner{
		namesByPath: map[string]string{},
		runner:      runner, plans: map[string]*plan{}, searchesNodeOnly: runner.Environment.HasFixedSearchPath(),
		needsBash: slices.ContainsFunc(assignments, interpreter.AffectsBash), changesFilters: slices.ContainsFunc(assignments, changesFilters),
	}
}

func (p *planner) setCommand(text string) error {
	if p.current = p.plans[text]; p.current != nil {
		return nil
	}
	command, err := shell.ParseWithEnvironment(text, p.runner.Environment.Assignments)
	if err != nil {
		return err
	}
	if len(p.plans) == maxCachedCommands {
		p.runner.KillResidents()
		clear(p.plans)
	}
	p.current = &plan{command: command, executables: map[string]*executable{}, histories: map[stageKey]*stageHistory{}, scripts: map[scriptKey]*shell.Script{}}
	p.current.finalOffset, p.plans[text] = findFinalOffset(command.GetScript()), p.current
	return nil
}

// findFinalOffset returns -1 unless the last statement starts with a call, and has no operator but pipes.
func findFinalOffset(script *shell.Script) int {
	if script == nil || len(script.File.Stmts) == 0 {
		return -1
	}
	stages, _ := shell.FlattenPipeline(script.File.Stmts[len(script.File.Stmts)-1])
	if _, isCall := stages[0].Cmd.(*syntax.CallExpr); !isCall {
		return -1
	}
	return int(stages[0].Pos().Offset())
}

// planStages returns nil if pipeline is, or if one of its programs needs bash.
func (p *planner) planStages(pipeline []interpreter.Stage, inputFile string) (stages []stage) {
	for index, expanded := range pipeline {
		name := expanded.Arguments[0]
		found := p.getExecutable(name)
		if found == nil {
			return nil
		}
		key := stageKey{expanded.Script, expanded.Offset, name}
		history := p.current.histories[key]
		if history == nil {
			history = &stageHistory{}
			p.current.histories[key] = history
		}
		planned := stage{
			Stage:   sandbox.Stage{Name: name, Index: index, Count: len(pipeline)},
			program: sandbox.Program{Path: found.path, Arguments: expanded.Arguments}, channels: expanded.Channels, history: history,
		}
		filterName := found.filterName
		if found.wrapper != nil {
			if arguments := found.wrapper.Unwrap(expanded.Arguments); arguments != nil {
				planned.program = sandbox.Program{Path: found.target, Arguments: arguments}
			} else {
				filterName = ""
			}
		}
		if !found.isKnown {
			planned.history, filterName = nil, ""
		}
		if filterName != "" && !p.changesFilters && !slices.ContainsFunc(expanded.Assignments, changesFilters) {
			planned.filterName = filterName
			planned.filter, planned.operand = history.getFilter(filterName, planned.program.Arguments[1:], inputFile)
			if filterName == "basename" {
				planned.constantOutput = filter.ComputeBasename(planned.program.Arguments[1:])
			}
		}
		planned.isFinal = expanded.Script == p.current.command.GetScript() && expanded.Offset == p.current.finalOffset
		// Bash adds two variables.
		planned.assignments = slices.Concat([]string{"SHLVL=1"}, expanded.Assignments, []string{"_=" + found.path})
		planned.substitutions = expanded.Substitutions
		stages = append(stages, planned)
	}
	return stages
}

func (p *planner) getExecutable(name string) *executable {
	found, isCached := p.current.executables[name]
	if !isCached {
		if found = p.findExecutable(name); found != nil {
			p.runner.RecordProgram(found.path)
			found.isKnown = p.runner.IsKnownProgram(cmp.Or(found.target, found.path))
			found.canPersist = found.isKnown && persistent.CanPersist(cmp.Or(found.target, found.path))
		}
		p.current.executables[name] = found
	}
	return found
}

// identifyProgram is filter.Identify for the file of a running process, if that is a known program.
func (p *planner) identifyProgram(path string) string {
	name, isCached := p.namesByPath[path]
	if !isCached && sandbox.IsNodePath(path) {
		if p.runner.IsKnownProgram(path) {
			name = filter.Identify(path)
		}
		p.namesByPath[path] = name
	}
	return name
}

// findExecutable returns nil unless execve accepts the program as it is. The read-only
// root and the reset of the working directory keep the answer true for every task.
func (p *planner) findExecutable(name string) *executable {
	path := name
	if !strings.Contains(name, "/") {
		path = p.runner.Environment.FindProgram(name)
	}
	header := sandbox.ReadHeader(path, maxWrapperBytes)
	if strings.HasPrefix(header, elfMagic) {
		return &executable{path: path, filterName: filter.Identify(path)}
	}
	interpreter, isScript := strings.CutPrefix(header, "#!")
	interpreter, _, _ = strings.Cut(strings.TrimLeft(interpreter, " "), "\n")
	interpreter, _, _ = strings.Cut(interpreter, " ")
	if !isScript || !strings.HasPrefix(sandbox.ReadHeader(interpreter, maxWrapperBytes), elfMagic) {
		return nil
	}
	found := &executable{path: path}
	if wrapper := shell.ParseWrapper(header); wrapper != nil && len(header) < maxWrapperBytes && !strings.Contains(wrapper.Prefix[0], "/") {
		if target := p.runner.Environment.FindProgram(wrapper.Prefix[0]); strings.HasPrefix(sandbox.ReadHeader(target, maxWrapperBytes), elfMagic) {
			found.wrapper, found.target, found.filterName = wrapper, target, filter.Identify(target)
		}
	}
	return found
}

const elfMagic = "\x7fELF"
