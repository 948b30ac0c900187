package sandbox

import (
	"cmp"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"

	"github.com/mobula-store/mobula/internal/job/fastpath/filter"
	"github.com/mobula-store/mobula/internal/job/fastpath/interpreter"
	"github.com/mobula-store/mobula/internal/job/sandbox/sandboxpb"
	"github.com/mobula-store/mobula/internal/job/shell"
)

const (
	// maxWrapperBytes bounds the scripts that are examined as wrappers.
	maxWrapperBytes = 8 << 10
	// maxCachedCommands bounds the plans that a runner keeps. Consecutive map phases alternate between commands.
	maxCachedCommands = 16

	outputDirectoryVariable = "MOBULA_OUTPUT_DIR"
	javaOptionsVariable     = "JAVA_TOOL_OPTIONS"
	// javaNoticePrefix starts the line with which each JVM reports the default of javaOptionsVariable on stderr.
	javaNoticePrefix = "Picked up " + javaOptionsVariable + ": -XX:MaxRAM="
)

// planner turns a command and a task's variables into execve calls.
type planner struct {
	searchPath string
	// bashPath is empty in an image without bash.
	bashPath    string
	programs    programRegistry
	environment []*byte
	// assignments are the image's and the job's part of environment.
	assignments []string
	// variables holds environment by name.
	variables map[string]string
	plans     map[string]*plan
	current   *plan
	// needsBash is set if the environment changes what bash does with a simple pipeline.
	needsBash bool
	// searchesNodeOnly is set if no task can change a directory of searchPath.
	searchesNodeOnly bool
	// changesFilters is set if it changes what a filter's program does.
	changesFilters bool
}

// plan is what does not change between the tasks of one command.
type plan struct {
	command *shell.Command
	// executables is filled by program name as tasks need them. A nil one needs bash.
	executables map[string]*executable
	histories   map[stageKey]*stageHistory
	// scripts is filled as tasks need them. A nil one needs bash.
	scripts map[scriptKey]*shell.Script
	// sequencing decides whether a filter may follow processes, which must then end before it starts.
	interpretation, sequencing fastPathPolicy
}

type stageKey struct {
	script *shell.Script
	offset int
	name   string
}

// stageHistory is what the runner keeps of one stage of a command.
type stageHistory struct {
	persistentStage
	filterCache
}

type executable struct {
	// path is where bash finds the program.
	path string
	// If wrapper is set, path is a script that executes target.
	wrapper *shell.Wrapper
	target  string
	// filterName identifies target, or else path. See identifyFilter.
	filterName string
	// isKnown permits a filter and a persistent process.
	isKnown bool
}

// stage is one program to run.
type stage struct {
	// name is the program as the user wrote it, or empty for bash.
	name string
	// program has no environment until a process needs it.
	program program
	// assignments override the task's environment.
	assignments   []string
	channels      interpreter.Channels
	substitutions []*interpreter.Channel
	// filter is nil unless the runner may compute the stage. operand is then the argument that names the task's input, if there is one.
	filter  filter.Filter
	operand string
	// history is nil for bash, and for a program that is not known.
	history *persistentStage
}

func (p *planner) configure(root *sandboxpb.Root, setup *sandboxpb.Setup) {
	for _, directory := range root.ToolDirectories {
		p.searchPath += string(directory) + "/bin:"
	}
	if root.IsOnHost {
		p.searchPath += overridePath + ":"
	}
	p.searchPath += systemPathValue
	rootAssignments := listRootAssignments(root, p.searchPath)
	p.assignments = slices.Concat(rootAssignments, setup.Environment)
	p.bashPath = findProgram(systemPathValue+":"+strings.TrimPrefix(rootAssignments[len(rootAssignments)-1], "PATH="), "bash")
	p.plans, p.programs = map[string]*plan{}, programRegistry{root: root, isKnownByPath: map[string]bool{}}
	coreCount := getCoreCount(setup.CpuLimit)
	p.environment = appendStrings(nil,
		"HOME="+workPath, "PWD="+workPath, "TMPDIR="+temporaryPath, "LC_ALL=C", "USER=task",
		// Without SHELL, bash reads the user database at each start.
		"SHELL="+cmp.Or(p.bashPath, "/bin/sh"),
		// nproc, sort and OpenMP programs size their thread pools by this.
		fmt.Sprint("OMP_NUM_THREADS=", coreCount),
		// The JVM cannot see the task's cgroup, and would size its heap and its threads by the machine.
		fmt.Sprintf("%s=-XX:MaxRAM=%d -XX:MaxRAMPercentage=%d -XX:ActiveProcessorCount=%d", javaOptionsVariable, setup.MemoryLimitBytes, getJavaHeapPercentage(setup.MemoryLimitBytes), coreCount),
		outputDirectoryVariable+"="+outputPath,
		shell.JobIDVariable+"="+replaceNUL(setup.JobId))
	p.environment = applyAssignments(p.environment, p.assignments)
	p.variables = map[string]string{}
	for _, entry := range p.environment {
		name, value, _ := strings.Cut(viewCString(entry), "=")
		p.variables[name] = value
	}
	p.searchPath = p.variables["PATH"]
	p.searchesNodeOnly = !slices.ContainsFunc(strings.Split(p.searchPath, ":"), func(path string) bool { return !isNodePath(path) })
	for _, assignment := range p.assignments {
		p.needsBash = p.needsBash || interpreter.AffectsBash(assignment)
		p.changesFilters = p.changesFilters || changesFilters(assignment)
	}
}

// getJavaHeapPercentage leaves a quarter of the limit for the rest of the JVM and of the pipeline, and half of a small one.
func getJavaHeapPercentage(memoryLimitBytes int64) int {
	if memoryLimitBytes < 1<<30 {
		return 50
	}
	return 75
}

// appendStrings appends C strings. The texts contain no NUL.
func appendStrings(vector []*byte, texts ...string) []*byte {
	for _, text := range texts {
		terminated := make([]byte, len(text)+1)
		copy(terminated, text)
		vector = append(vector, &terminated[0])
	}
	return vector
}

func (p *planner) setCommand(text string) error {
	if p.current = p.plans[text]; p.current != nil {
		return nil
	}
	command, err := shell.ParseWithEnvironment(text, p.assignments)
	if err != nil {
		return err
	}
	if len(p.plans) == maxCachedCommands {
		clear(p.plans)
	}
	p.current = &plan{command: command, executables: map[string]*executable{}, histories: map[stageKey]*stageHistory{}, scripts: map[scriptKey]*shell.Script{}}
	p.plans[text] = p.current
	return nil
}

func (p *planner) buildEnvironment(variables interpreter.Variables) []*byte {
	environment := slices.Clip(p.environment)
	if variables.InputFile != "" {
		environment = appendStrings(environment, shell.InputFileVariable+"="+variables.InputFile)
	}
	if variables.InputDirectory != "" {
		environment = appendStrings(environment, shell.InputDirectoryVariable+"="+variables.InputDirectory)
	}
	return appendStrings(environment, shell.InputVariable+"="+variables.Input)
}

// planBash returns the only stage of a command that runs in bash.
func (p *planner) planBash(standard interpreter.Channels) stage {
	return stage{program: program{path: p.bashPath, arguments: p.current.command.BashArguments()}, channels: standard}
}

// planStages returns nil if pipeline is, or if one of its programs needs bash.
func (p *planner) planStages(pipeline []interpreter.Stage, inputFile string) (stages []stage) {
	for _, expanded := range pipeline {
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
		planned := stage{name: name, program: program{path: found.path, arguments: expanded.Arguments}, channels: expanded.Channels, history: &history.persistentStage}
		filterName := found.filterName
		if found.wrapper != nil {
			if arguments := found.wrapper.Unwrap(expanded.Arguments); arguments != nil {
				planned.program = program{path: found.target, arguments: arguments}
			} else {
				filterName = ""
			}
		}
		if !found.isKnown {
			planned.history, filterName = nil, ""
		}
		if filterName != "" && !p.changesFilters && !slices.ContainsFunc(expanded.Assignments, changesFilters) {
			planned.filter, planned.operand = history.getFilter(filterName, planned.program.arguments[1:], inputFile)
		}
		// Bash adds two variables.
		planned.assignments = slices.Concat([]string{"SHLVL=1"}, expanded.Assignments, []string{"_=" + found.path})
		planned.substitutions = expanded.Substitutions
		stages = append(stages, planned)
	}
	return stages
}

func applyAssignments(environment []*byte, assignments []string) []*byte {
	environment = slices.Clone(environment)
	for _, assignment := range assignments {
		prefix := assignment[:strings.IndexByte(assignment, '=')+1]
		environment = slices.DeleteFunc(environment, func(entry *byte) bool {
			return strings.HasPrefix(viewCString(entry), prefix)
		})
		environment = appendStrings(environment, assignment)
	}
	return environment
}

func (p *planner) getExecutable(name string) *executable {
	found, isCached := p.current.executables[name]
	if !isCached {
		if found = p.findExecutable(name); found != nil {
			found.isKnown = p.programs.isKnown(cmp.Or(found.target, found.path))
		}
		p.current.executables[name] = found
	}
	return found
}

// findExecutable returns nil unless execve accepts the program as it is. The read-only
// root and the reset of the working directory keep the answer true for every task.
func (p *planner) findExecutable(name string) *executable {
	path := name
	if !strings.Contains(name, "/") {
		path = findProgram(p.searchPath, name)
	}
	header := readHeader(path, maxWrapperBytes)
	if strings.HasPrefix(header, elfMagic) {
		return &executable{path: path, filterName: identifyFilter(path)}
	}
	interpreter, isScript := strings.CutPrefix(header, "#!")
	interpreter, _, _ = strings.Cut(strings.TrimLeft(interpreter, " "), "\n")
	interpreter, _, _ = strings.Cut(interpreter, " ")
	if !isScript || !strings.HasPrefix(readHeader(interpreter, maxWrapperBytes), elfMagic) {
		return nil
	}
	found := &executable{path: path}
	if wrapper := shell.ParseWrapper(header); wrapper != nil && len(header) < maxWrapperBytes && !strings.Contains(wrapper.Prefix[0], "/") {
		if target := findProgram(p.searchPath, wrapper.Prefix[0]); strings.HasPrefix(readHeader(target, maxWrapperBytes), elfMagic) {
			found.wrapper, found.target, found.filterName = wrapper, target, identifyFilter(target)
		}
	}
	return found
}

const elfMagic = "\x7fELF"

// readHeader returns the start of an executable file, or "".
func readHeader(path string, maxSize int64) string {
	if !isExecutable(path) {
		return ""
	}
	file, err := os.Open(path)
	if err != nil {
		return ""
	}
	defer file.Close()
	header, _ := io.ReadAll(io.LimitReader(file, maxSize))
	return string(header)
}
