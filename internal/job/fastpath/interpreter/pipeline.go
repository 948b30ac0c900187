package interpreter

import (
	"os"
	"path"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/mobula-store/mobula/internal/job/sandbox/taskenv"

	"mvdan.cc/sh/v3/syntax"

	"github.com/mobula-store/mobula/internal/job/shell"
)

const maxSubstitutionCount = 8

// Stage is one program of a pipeline.
type Stage struct {
	// Script and Offset are the stage's position, which identifies it.
	Script *shell.Script
	Offset int
	// Arguments starts with the program.
	Arguments []string
	// Assignments are NAME=VALUE pairs that override the environment.
	Assignments []string
	Channels    Channels
	// Substitutions are the buffers of its <(...) arguments.
	Substitutions []*Channel
}

// ExpandPipeline returns the stages to execute directly, or nil unless the command is one pipeline of programs whose words and
// redirections need no other program and no file but the input and those of variables.CreateFile.
func ExpandPipeline(command *shell.Command, variables Variables, standard Channels) []Stage {
	pipeline := command.GetPipeline()
	if pipeline == nil {
		return nil
	}
	i, stages := newInterpreter(command.GetScript(), variables, standard, nil), make([]Stage, len(pipeline))
	for index, statement := range pipeline {
		i.channels, i.variables = standard.connectStage(index, len(stages)), nil
		stages[index] = i.expandCall(statement, statement.Cmd.(*syntax.CallExpr))
		if i.applyRedirects(statement.Redirs); !i.require(len(stages[index].Arguments) > 0) {
			return nil
		}
		stages[index].Channels = i.channels
	}
	return stages
}

// expandCall returns a call's stage, without its channels.
func (i *interpreter) expandCall(statement *syntax.Stmt, call *syntax.CallExpr) Stage {
	stage := Stage{Script: i.script, Offset: int(statement.Pos().Offset())}
	for index, word := range call.Args {
		switch substitution, isSubstitution := word.Parts[0].(*syntax.ProcSubst); {
		case isSubstitution && len(word.Parts) == 1 && i.require(!i.holdsSubstitution && len(stage.Substitutions) < maxSubstitutionCount):
			stage.Arguments = append(stage.Arguments, "/dev/fd/"+strconv.Itoa(taskenv.FirstSubstitutionDescriptor-len(stage.Substitutions)))
			stage.Substitutions = append(stage.Substitutions, i.substituteProcess(substitution))
		case index == 0 && word.Lit() == "[":
			stage.Arguments = append(stage.Arguments, "[")
		default:
			stage.Arguments = i.appendFields(stage.Arguments, word)
		}
	}
	if !i.require(len(stage.Arguments) > 0 && stage.Arguments[0] != "" && stage.Arguments[0][0] != '%') {
		return Stage{}
	}
	isProgram := i.isProgram(stage.Arguments[0])
	i.require(isProgram || len(stage.Substitutions) == 0 && (len(call.Assigns) == 0 || stage.Arguments[0] == "read" && len(call.Assigns) == 1))
	if isProgram {
		stage.Assignments = i.listExported()
	}
	for index, assignment := range call.Assigns {
		name, text := assignment.Name.Value, i.getSource(assignment)
		// The value may neither change a variable, nor use an earlier one of the list.
		i.require(!assignment.Append && assignment.Index == nil && !strings.ContainsAny(text, "(`[") && (index == 0 || !strings.Contains(text, "$")))
		i.require(isProgram && (!isSpecialName(name) || slices.Contains(assignableVariables, name)) || !isProgram && name == "IFS")
		stage.Assignments = append(stage.Assignments, name+"="+i.expandText(assignment.Value))
	}
	// A filter or a persistent process would accept what execve refuses.
	isTooLong := func(text string) bool { return len(text) > shell.MaxArgumentBytes }
	i.require(!isProgram || !slices.ContainsFunc(stage.Arguments, isTooLong) && !slices.ContainsFunc(stage.Assignments, isTooLong))
	return stage
}

func (i *interpreter) isProgram(name string) bool {
	return i.functions[name] == nil && !shell.IsBuiltin(name)
}

// applyRedirects changes i.channels, and returns the channels that it has created.
func (i *interpreter) applyRedirects(redirects []*syntax.Redirect) (created []*Channel) {
	i.isRedirecting = true
	defer func() { i.isRedirecting = false }()
	for _, redirect := range redirects {
		descriptors := []int{1}
		switch redirect.Op {
		case syntax.RdrIn, syntax.WordHdoc, syntax.Hdoc:
			descriptors[0] = 0
		case syntax.RdrAll, syntax.AppAll:
			descriptors = []int{1, 2}
		}
		if redirect.N != nil && i.require(len(descriptors) == 1 && descriptors[0] == 1 && (redirect.N.Value == "1" || redirect.N.Value == "2")) {
			descriptors[0] = int(redirect.N.Value[0] - '0')
		}
		_, isSubstitution := redirect.Word.Parts[0].(*syntax.ProcSubst)
		i.require(!isSubstitution || len(redirects) == 1)
		channel := i.openRedirect(redirect)
		if !i.require(channel != nil) {
			break
		}
		if !slices.Contains(i.channels[:], channel) {
			created = append(created, channel)
		}
		for _, descriptor := range descriptors {
			i.channels[descriptor] = channel
		}
	}
	return created
}

var redirectFlags = map[syntax.RedirOperator]int{
	syntax.RdrIn:  os.O_RDONLY,
	syntax.RdrOut: os.O_WRONLY | os.O_CREATE | os.O_TRUNC, syntax.RdrAll: os.O_WRONLY | os.O_CREATE | os.O_TRUNC,
	syntax.AppOut: os.O_WRONLY | os.O_CREATE | os.O_APPEND, syntax.AppAll: os.O_WRONLY | os.O_CREATE | os.O_APPEND,
}

// openRedirect returns nil for a redirection that needs bash.
func (i *interpreter) openRedirect(redirect *syntax.Redirect) *Channel {
	switch substitution, isSubstitution := redirect.Word.Parts[0].(*syntax.ProcSubst); {
	case redirect.Op == syntax.DplOut:
		return map[string]*Channel{"1": i.channels[1], "2": i.channels[2]}[redirect.Word.Lit()]
	case redirect.Op == syntax.WordHdoc:
		return i.newDocument(i.expandText(redirect.Word) + "\n")
	case redirect.Op == syntax.Hdoc:
		return i.newDocument(i.expandDocument(redirect))
	case redirect.Op == syntax.RdrIn && isSubstitution && len(redirect.Word.Parts) == 1:
		channel := i.substituteProcess(substitution)
		i.holdsSubstitution = true
		return channel
	}
	flags, isKnown := redirectFlags[redirect.Op]
	switch paths := i.appendFields(nil, redirect.Word); {
	case !i.require(isKnown && len(paths) == 1 && paths[0] != ""):
	case paths[0] == os.DevNull:
		return &Channel{Kind: NullDevice}
	case paths[0] == i.task.InputFile && flags == os.O_RDONLY:
		return i.task.OpenInput()
	case paths[0] == "/dev/stderr" && flags != os.O_RDONLY && i.channels[2].Kind == TaskStderr:
		return i.channels[2]
	case i.host != nil:
		if channel, ok := i.host.OpenFile(paths[0], flags); ok {
			return channel
		}
	case i.task.CreateFile != nil:
		return i.task.CreateFile(paths[0], flags)
	}
	return nil
}

// newDocument accepts a text that bash too passes in a pipe.
func (i *interpreter) newDocument(text string) *Channel {
	i.require(i.host != nil && text != "" && len(text) <= minPipeBytes)
	return &Channel{Kind: Buffer, Data: []byte(text)}
}

// releaseChannels is called when the channels' readers and writers have ended.
func (i *interpreter) releaseChannels(channels ...*Channel) {
	for _, channel := range channels {
		if channel.Kind == OpenFile {
			i.host.CloseFile(channel)
		}
		if channel.Kind == Buffer {
			i.require(!channel.MayBlockWriter())
		}
	}
}

// pipelineRun runs the stages of a pipeline from left to right: adjacent programs together, and each stage that has shell code alone.
type pipelineRun struct {
	*interpreter
	statements []*syntax.Stmt
	isTested   bool
	statuses   []int
	// programs have been expanded and have not run. input is the output of the stage before them, and created has their other channels.
	programs []Stage
	input    *Channel
	created  []*Channel
}

func (i *interpreter) runPipeline(statement *syntax.Stmt, isTested bool) (status int) {
	statements, pipesStderr := shell.FlattenPipeline(statement)
	run := pipelineRun{interpreter: i, statements: statements, isTested: isTested}
	outerChannels, heldSubstitution := i.channels, i.holdsSubstitution
	for index, stage := range statements {
		process := i
		if len(statements) > 1 {
			process = i.newSubshell()
		}
		if process.channels = outerChannels.connectStage(index, len(statements)); i.require(!pipesStderr && !stage.Negated) {
			run.addStage(process, stage, isTested && index == len(statements)-1)
		}
	}
	run.runPrograms()
	i.channels, i.holdsSubstitution = outerChannels, heldSubstitution
	for _, stageStatus := range run.statuses {
		if stageStatus != 0 || !i.failsWithAnyStage {
			status = stageStatus
		}
	}
	if len(statements) > 1 {
		i.checkStatus(status, isTested)
	}
	return status
}

// addStage runs a stage in process, unless it is a program.
func (r *pipelineRun) addStage(process *interpreter, statement *syntax.Stmt, isTested bool) {
	var stage Stage
	var script *shell.Script
	var isInline bool
	hasUnknownLevel := r.hasUnknownLevel || r.maySkipFork && len(r.statements) == 1
	call, isCall := statement.Cmd.(*syntax.CallExpr)
	if isCall && len(call.Args) > 0 {
		if stage = process.expandCall(statement, call); r.needsBash {
			return
		}
		if process.isProgram(stage.Arguments[0]) {
			var scriptArguments []string
			if script, scriptArguments = r.host.FindScript(stage.Arguments); script == nil || len(call.Assigns)+len(stage.Substitutions) > 0 {
				r.require(!hasUnknownLevel || ignoresShellLevel(stage.Arguments))
				r.created = slices.Concat(r.created, stage.Substitutions, process.applyRedirects(statement.Redirs))
				if stage.Channels = process.channels; r.shellLevel > 1 {
					stage.Assignments = append(stage.Assignments, "SHLVL="+strconv.Itoa(r.shellLevel))
				}
				r.programs = append(r.programs, stage)
				return
			}
			stage.Arguments, isInline = scriptArguments, slices.Contains(stage.Arguments, script.Source)
		}
	}
	r.runPrograms()
	// In bash, SIGPIPE could end this stage between two of its statements.
	isSingleBuiltin := isCall && len(call.Args) > 0 && shell.IsBuiltin(stage.Arguments[0]) && script == nil
	r.require(isSingleBuiltin || shell.ReadsAllInput(r.statements[len(r.statuses)+1:]))
	output := &Channel{Kind: Buffer}
	process.channels = process.channels.Resolve(r.input, output)
	r.created = process.applyRedirects(statement.Redirs)
	var status int
	switch {
	case r.needsBash:
	case script != nil:
		status = process.checkStage(process.runScript(script, stage.Arguments, isInline, hasUnknownLevel), isTested)
	case !isCall:
		status = process.runCompound(statement.Cmd, isTested)
	case len(call.Args) == 0:
		r.require(len(statement.Redirs) == 0)
		status = process.checkStatus(process.assignVariables(call.Assigns, isTested), isTested)
	case process.functions[stage.Arguments[0]] != nil:
		status = process.callFunction(process.functions[stage.Arguments[0]], stage.Arguments[1:], isTested)
	default:
		status = process.runBuiltin(stage, isTested)
	}
	r.finishStep(output, status)
}

var (
	// levelIndependentPrograms neither read SHLVL nor run the user's code.
	levelIndependentPrograms = strings.Fields(`cat cut tr sort uniq tac tail tee wc paste rev cp mv rm mktemp base64 cksum
		md5sum sha1sum sha256sum sha512sum basename dirname readlink realpath head seq expr bc date stat ls mkdir touch nl od
		comm join cmp diff samtools tabix`)
	// awkEnvironmentPattern matches an argument with which awk may read its environment, start a program or load code.
	awkEnvironmentPattern = regexp.MustCompile(`^-[^Fv]|ENVIRON|SYMTAB|system|getline|@\s*[a-zA-Z_]|(^|[^|])\|($|[^|])`)
)

// ignoresShellLevel reports whether a call is known to have the same result for any SHLVL.
func ignoresShellLevel(arguments []string) bool {
	if slices.ContainsFunc(arguments, func(argument string) bool { return path.Base(argument) == "environ" }) {
		return false
	}
	if slices.Contains([]string{"awk", "gawk", "mawk"}, arguments[0]) {
		return !slices.ContainsFunc(arguments, awkEnvironmentPattern.MatchString)
	}
	if shell.IsSearchProgram(arguments[0]) || shell.IsDecompressor(arguments[0]) {
		return !strings.ContainsAny(arguments[0], "/-")
	}
	return slices.Contains(levelIndependentPrograms, arguments[0])
}

func (r *pipelineRun) runPrograms() {
	programs := r.programs
	if r.programs = nil; len(programs) == 0 || r.needsBash {
		return
	}
	output, last := &Channel{Kind: Buffer}, len(programs)-1
	programs[0].Channels = programs[0].Channels.Resolve(r.input, adjacentStage)
	programs[last].Channels = programs[last].Channels.Resolve(adjacentStage, output)
	previousSize := sumBufferedOutput(programs)
	statuses, ok := r.host.RunPipeline(programs, r.failsWithAnyStage)
	if !r.require(ok) || !r.addWork(sumBufferedOutput(programs)-previousSize) {
		return
	}
	for index, status := range statuses {
		position := len(r.statuses) + index
		_, isLiteral := shell.CompileLiteral(r.script.Source, r.statements[position].Cmd.(*syntax.CallExpr).Args[0])
		isTested := r.isTested && position == len(r.statements)-1
		r.require(status < shell.CannotExecuteStatus || status == shell.SIGPIPEStatus)
		if name := programs[index].Arguments[0]; status != 0 && (!isLiteral && r.isChecked || !shell.StagePassed(name, status)) {
			r.failureCount++
			// Nothing observes what a filter or a persistent process has failed on.
			r.require((!r.isChecked || isTested && !shell.IsSearchProgram(name)) && !shell.IsDecompressor(name))
		}
	}
	if len(r.statements) == 1 {
		r.checkStatus(statuses[0], r.isTested)
	}
	r.finishStep(output, statuses...)
}

// sumBufferedOutput returns the size of the buffers to which the programs write.
func sumBufferedOutput(programs []Stage) (size int) {
	for _, program := range programs {
		if size += len(program.Channels[1].Data); program.Channels[2] != program.Channels[1] {
			size += len(program.Channels[2].Data)
		}
	}
	return size
}

func (r *pipelineRun) finishStep(output *Channel, statuses ...int) {
	if r.releaseChannels(r.created...); r.input != nil {
		r.releaseChannels(r.input)
	}
	r.statuses, r.input, r.created = append(r.statuses, statuses...), output, nil
}

// captureOutput runs statements in a subshell, and returns what they print and their status.
func (i *interpreter) captureOutput(statements []*syntax.Stmt, holdsSubstitution, isTested bool) (*Channel, int) {
	output := &Channel{Kind: Buffer}
	if !i.require(i.host != nil && len(statements) > 0 && i.channels[2].Kind != AdjacentStage) {
		return output, 0
	}
	child := i.newSubshell()
	child.maySkipFork = true
	child.channels[1], child.holdsSubstitution, i.lastStatus = output, i.holdsSubstitution || holdsSubstitution, -1
	if child.channels[0].Kind == AdjacentStage {
		// The previous stage has not run yet, so any read must fail.
		child.channels[0] = &Channel{Kind: Buffer, Data: []byte{'\n'}, HasUnknownOffset: true}
	}
	return output, child.runList(statements, isTested)
}

func (i *interpreter) substituteProcess(substitution *syntax.ProcSubst) *Channel {
	i.require(substitution.Op == syntax.CmdIn)
	output, _ := i.captureOutput(substitution.Stmts, true, false)
	return output
}

// substituteCommand returns what the statements print, without its last newlines.
func (i *interpreter) substituteCommand(substitution *syntax.CmdSubst, isTested bool) string {
	// Bash finds the closing backquote without regard to quotes and comments.
	source := i.getSource(substitution)
	i.require(!substitution.TempFile && !substitution.ReplyVar && (!substitution.Backquotes || !strings.ContainsAny(source[1:len(source)-1], "\\#`")))
	var output *Channel
	output, i.substitutionStatus = i.captureOutput(substitution.Stmts, false, isTested)
	return strings.TrimRight(string(output.Data), "\n")
}
