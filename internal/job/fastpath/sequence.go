package fastpath

import (
	"slices"
	"strings"

	"github.com/mobula-store/mobula/internal/job/sandbox"

	"github.com/mobula-store/mobula/internal/job/fastpath/filter"
	"github.com/mobula-store/mobula/internal/job/fastpath/interpreter"
)

// A pipeline over a small input runs as a sequence of steps that pass their output on in memory. A step is either a
// filter, which the runner computes itself, or a group of concurrent processes. See journal/runner-filters.md.

// changesFilters reports whether the environment's NAME=VALUE may change what the program of a filter does.
func changesFilters(assignment string) bool {
	return assignment != "LC_ALL=C" && slices.ContainsFunc([]string{"LC_ALL=", "LD_", "GLIBC_", "GREP_", "GZIP=", "PIGZ=", "POSIX", "_POSIX"},
		func(prefix string) bool { return strings.HasPrefix(assignment, prefix) })
}

// filterCache holds the filter for a stage's last arguments.
type filterCache struct {
	arguments  []string
	compiled   filter.Filter
	isCompiled bool
}

// getFilter returns the stage's filter or nil, and its last argument if that is inputFile or "-".
func (c *filterCache) getFilter(name string, arguments []string, inputFile string) (_ filter.Filter, operand string) {
	if last := len(arguments) - 1; last >= 0 && (arguments[last] == inputFile && inputFile != "" || arguments[last] == "-") {
		arguments, operand = arguments[:last], arguments[last]
	}
	if !c.isCompiled || !slices.Equal(arguments, c.arguments) {
		*c = filterCache{arguments: arguments, compiled: filter.Compile(name, arguments), isCompiled: true}
	}
	return c.compiled, operand
}

// runStages runs one pipeline, and sets e.exits. With isStrict the command can tell a stage that SIGPIPE ended from one that exited 0.
func (e *execution) runStages(stages []stage, isStrict bool) (err error) {
	e.exits, err = e.exits[:0], e.EnforceLimitsIfDue()
	var input *interpreter.Channel
	hasRunProcesses := false
	for step := 0; len(e.exits) < len(stages) && err == nil && e.CanContinue(); step++ {
		remaining, output := stages[len(e.exits):], &e.links[step%2]
		*output = interpreter.Channel{Kind: interpreter.Buffer, Data: output.Data[:0]}
		isFiltered := e.runFilter(remaining[0], input, output)
		if !isFiltered {
			err = e.runProcesses(remaining[:e.prepareGroup(remaining)], input, output)
		}
		// SIGPIPE could have ended the earlier stages. For a filter, that changes only its status and how much it has read.
		if input != nil && input.MayBlockWriter() {
			e.requireRerunIf(hasRunProcesses || isStrict)
			if first := stages[0]; first.operand != e.variables.InputFile {
				first.channels[0].HasUnknownOffset = true
			}
		}
		input, hasRunProcesses = output, hasRunProcesses || !isFiltered
	}
	return err
}

// runFilter reports whether it has computed the stage. input and output stand for the stages before and after it.
func (e *execution) runFilter(stage stage, input, output *interpreter.Channel) bool {
	if stage.constantOutput != nil && e.AllowsRerun() {
		e.writeChannel(stage.channels.Resolve(input, output)[1], stage.constantOutput)
		e.exits = append(e.exits, sandbox.Exit{Stage: stage.Stage})
		return true
	}
	if stage.filter == nil || !e.AllowsRerun() {
		return false
	}
	channels := stage.channels.Resolve(input, output)
	source, sink := channels[0], channels[1]
	if stage.operand == e.variables.InputFile {
		source = e.variables.OpenInput()
	}
	// grep reads less if its output is /dev/null.
	if source.Kind != interpreter.InputFile && source.Kind != interpreter.Buffer || source.HasUnknownOffset || sink.Kind == interpreter.NullDevice {
		return false
	}
	call := filter.Call{Input: source.Data[source.Offset:], Name: stage.operand, Output: output.Data}
	if e.hasDecodedInput && source.Kind == interpreter.InputFile && source.Offset == 0 {
		call.Decoded = e.decodedInput
	}
	ok := stage.filter(&call)
	if call.IsDecodedUsed {
		e.decodedInput, e.hasDecodedInput = call.Decoded, false
	}
	// The command's next reader starts where the program would have left the file's offset.
	hasNextReader := source == channels[0] && source.Kind == interpreter.InputFile && e.isInterpreted && !stage.isFinal
	if output.Data = call.Output[:0]; !ok || (call.UnreadSize > 0 || call.MaySeek) && hasNextReader {
		return false
	}
	source.Offset, source.HasUnknownOffset = len(source.Data)-call.UnreadSize, call.UnreadSize > 0
	if sink == output {
		output.Data = call.Output
	} else {
		e.writeChannel(sink, call.Output)
	}
	e.RecordMemoryUse(int64(len(call.Input) + len(call.Output)))
	e.exits = append(e.exits, sandbox.Exit{Stage: stage.Stage, Status: call.Status})
	return true
}

// prepareGroup returns how many of the stages run together as processes, and completes their calls.
// The group ends before a filter only if it is all persistent: such programs are short, and have no effect but their output.
func (e *execution) prepareGroup(stages []stage) (count int) {
	environment, sequencing := e.BuildEnvironment(), &e.planner.current.sequencing
	isPersistent := true
	for index := range stages {
		stage := &stages[index]
		if index > 0 && isPersistent && stage.filter != nil && stage.channels[0].Kind == interpreter.AdjacentStage {
			if sequencing.recordPlainRun(0); sequencing.isDue() {
				sequencing.useCount++
				e.hasSequencedStages = true
				e.SetSequential()
				return index
			}
		}
		stage.program.SubstitutionCount = len(stage.substitutions)
		stage.program.Environment = append(sandbox.ApplyAssignments(environment, stage.assignments), nil)
		if e.allowsPersistence(*stage) {
			stage.history.prepareProcess(e.runner, stage.program)
		}
		isPersistent = isPersistent && e.allowsPersistence(*stage) && stage.history.process.Accepts(stage.program)
	}
	return len(stages)
}
