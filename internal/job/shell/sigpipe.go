package shell

import (
	"io"
	"os"
	"slices"
	"strings"
	"time"

	"mvdan.cc/sh/v3/syntax"

	"github.com/mobula-store/mobula/internal/job/sandbox/trace"
)

// A script has the status of SIGPIPE also if its own set -eo pipefail has stopped it at zcat | head.
// So that status passes only if the script's output has lost its reader, or if it has stopped in its last statement.

const (
	// readerTimeout is how long after a script's end its reader may still stop by itself.
	readerTimeout = time.Second
	// scriptDescriptor is where bash keeps the file of its script.
	scriptDescriptor = 255
)

var (
	shellPrograms = strings.Fields("bash sh dash ash ksh mksh zsh busybox")
	// exhaustiveReaders have read stdin to its end if they exit 0.
	exhaustiveReaders = strings.Fields("cat cut tr sort uniq tac tail tee wc paste gzip bgzip pigz bzip2 xz zstd md5sum sha1sum sha256sum")
)

// sigpipeExit describes a process that has ended with the status of SIGPIPE.
type sigpipeExit struct {
	childNumber              int
	hasLostReader, hasPassed bool
}

func (c *Checker) inspectSIGPIPE(process *Process, exiting trace.Process, isSignaled bool) {
	output, cause := exiting.OpenOutput(), process.lastSIGPIPE
	exit := &sigpipeExit{childNumber: process.childNumber, hasLostReader: output.IsBroken()}
	switch {
	case exit.hasLostReader:
		exit.hasPassed = true
	case slices.Contains(shellPrograms, exiting.ReadExecutableName()):
		// Only an earlier stage of a pipeline loses its reader to a later child.
		isFromPipeline := cause != nil && cause.hasLostReader && cause.childNumber < process.childCount
		exit.hasPassed = !isSignaled && isFromPipeline && hasSIGPIPEOnlyAtEnd(readScript(exiting))
	case isLauncher(process.name) && cause != nil:
		exit.hasPassed = cause.hasPassed
	default:
		// A program that passes on a child's status may have stopped because of it.
		exit.hasPassed = isSignaled || cause == nil
	}
	if last := process.parent.lastSIGPIPE; last == nil || last.childNumber < exit.childNumber {
		process.parent.lastSIGPIPE = exit
	}
	if exit.hasPassed || !process.parent.isCommandShell {
		output.Close()
		return
	}
	found := finding{kind: stoppedFinding, process: process, output: output, deadline: time.Now().Add(readerTimeout)}
	if process.stage != nil {
		found.failure = process.getStageFailure()
	}
	c.addFinding(found)
}

// readScript returns the text that a shell runs, or "".
func readScript(shell trace.Process) string {
	if !shell.GetDescriptorType(scriptDescriptor).IsRegular() {
		arguments := shell.ReadArguments()
		index := slices.IndexFunc(arguments, func(argument string) bool {
			return strings.HasPrefix(argument, "-") && strings.HasSuffix(argument, "c")
		})
		if index < 0 || index+1 == len(arguments) {
			return ""
		}
		return arguments[index+1]
	}
	file, err := os.Open(shell.GetDescriptorPath(scriptDescriptor))
	if err != nil {
		return ""
	}
	defer file.Close()
	if text, err := io.ReadAll(io.LimitReader(file, MaxCommandBytes)); err == nil && len(text) < MaxCommandBytes {
		return string(text)
	}
	return ""
}

// hasSIGPIPEOnlyAtEnd reports whether no stage of a script may stop reading, other than those of a pipeline that is its last statement.
func hasSIGPIPEOnlyAtEnd(text string) bool {
	script := ParseScript(text)
	if script == nil || len(script.File.Stmts) == 0 || (parsedCommand{masked: text}).callsBuiltin(script.File, evaluators...) {
		return false
	}
	getProgram := func(statement *syntax.Stmt) string {
		if call, ok := statement.Cmd.(*syntax.CallExpr); ok && len(call.Args) > 0 {
			return call.Args[0].Lit()
		}
		return ""
	}
	lastStages, _ := FlattenPipeline(script.File.Stmts[len(script.File.Stmts)-1])
	for node := range syntax.Preorder(script.File) {
		if statement, ok := node.(*syntax.Stmt); ok && statement.Background {
			return false
		}
		if pipe, ok := node.(*syntax.BinaryCmd); ok && (pipe.Op == syntax.Pipe || pipe.Op == syntax.PipeAll) {
			if !slices.Contains(exhaustiveReaders, getProgram(pipe.Y)) && !slices.Contains(lastStages, pipe.Y) {
				return false
			}
		}
	}
	// SIGPIPE would cut the file of a tee short.
	return len(lastStages) > 1 && !slices.ContainsFunc(lastStages[:len(lastStages)-1], func(stage *syntax.Stmt) bool { return getProgram(stage) == "tee" })
}
