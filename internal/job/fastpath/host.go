package fastpath

import (
	"bytes"
	"errors"
	"io"
	"io/fs"
	"os"
	"runtime"
	"runtime/debug"
	"slices"
	"strings"

	"github.com/mobula-store/mobula/internal/job/sandbox"

	"golang.org/x/sys/unix"

	"github.com/mobula-store/mobula/internal/job/fastpath/interpreter"
	"github.com/mobula-store/mobula/internal/job/shell"
)

const (
	// maxReadLineBytes bounds a line that the interpreter reads from a file.
	maxReadLineBytes = 4 << 10
	// maxCachedScripts bounds a plan's scripts, since the text of bash -c may differ in each task.
	maxCachedScripts = 16
	// maxIdleHeapBytes is the heap's part of the memory that the sandbox reserves for its runner.
	maxIdleHeapBytes = 5 << 20
)

type scriptKind int

const (
	executedScript scriptKind = iota
	operandScript
	inlineScript
)

type scriptKey struct {
	// source is the text of an inlineScript, and otherwise a path.
	source string
	kind   scriptKind
}

// bashShebangs start a script that bash runs without options.
var bashShebangs = []string{"#!/bin/bash\n", "#!/usr/bin/bash\n", "#!/usr/bin/env bash\n"}

// interpreterHost implements interpreter.Host.
type interpreterHost struct {
	*execution
	err error
}

// interpretCommand runs the command without bash. Unless that succeeds, bash runs it again and decides.
func (e *execution) interpretCommand(standard interpreter.Channels) error {
	plan, host := e.planner.current, &interpreterHost{execution: e}
	e.isInterpreted, e.hasInterpreterGarbage = true, true
	e.SetSequential()
	if plan.interpretation.useCount++; !interpreter.Interpret(plan.command, e.variables, standard, host, e.GetSetup().MemoryLimitBytes) {
		e.RequireRerun()
		plan.interpretation.backOff()
	}
	return host.err
}

// releaseInterpreterMemory precedes a task that is not interpreted. The runner's heap counts towards the sandbox's memory limit.
func (g *Engine) releaseInterpreterMemory() {
	if !g.hasInterpreterGarbage {
		return
	}
	g.hasInterpreterGarbage = false
	var statistics runtime.MemStats
	if runtime.ReadMemStats(&statistics); statistics.HeapSys-statistics.HeapReleased > maxIdleHeapBytes {
		debug.FreeOSMemory()
	}
}

func (h *interpreterHost) canContinue() bool {
	return h.err == nil && h.CanContinue()
}

// readAsset returns "" unless path names an asset that is smaller than a command may be.
func (g *Engine) readAsset(path string) string {
	if !g.runner.IsAssetPath(path) {
		return ""
	}
	if text := sandbox.ReadHeader(path, shell.MaxCommandBytes); len(text) < shell.MaxCommandBytes {
		return text
	}
	return ""
}

// isFixedProgram reports whether no task can change what name executes. The planner caches what it finds.
func (g *Engine) isFixedProgram(name string) bool {
	if strings.Contains(name, "/") {
		return sandbox.IsNodePath(name) || g.runner.IsAssetPath(name)
	}
	return g.planner.searchesNodeOnly
}

func (h *interpreterHost) RunPipeline(pipeline []interpreter.Stage, isStrict bool) (statuses []int, ok bool) {
	if slices.ContainsFunc(pipeline, func(stage interpreter.Stage) bool { return !h.isFixedProgram(stage.Arguments[0]) }) {
		return nil, false
	}
	stages := h.planner.planStages(pipeline, h.variables.InputFile)
	if stages == nil {
		return nil, false
	}
	h.err = h.runStages(stages, isStrict)
	for _, child := range h.exits {
		statuses = append(statuses, child.Status)
	}
	return statuses, h.canContinue()
}

func (e *execution) runsScript(stage interpreter.Stage) bool {
	script, _ := e.FindScript(stage.Arguments)
	return script != nil
}

// FindScript accepts bash -c TEXT, and an asset that is the operand of bash, or is executed and has one of bashShebangs.
func (g *Engine) FindScript(arguments []string) (*shell.Script, []string) {
	isOperand := func(index int) bool {
		return arguments[0] == "bash" && index < len(arguments) && arguments[index] != "" && arguments[index][0] != '-' && arguments[index][0] != '+'
	}
	key := scriptKey{source: arguments[0], kind: executedScript}
	switch {
	case isOperand(1):
		key, arguments = scriptKey{source: arguments[1], kind: operandScript}, arguments[1:]
	case isOperand(2) && arguments[1] == "-c":
		if key = (scriptKey{source: arguments[2], kind: inlineScript}); len(arguments) > 3 {
			arguments = arguments[3:]
		} else {
			arguments = arguments[:1]
		}
	case !strings.Contains(key.source, "/"):
		return nil, nil
	}
	scripts := g.planner.current.scripts
	script, isCached := scripts[key]
	if !isCached && len(scripts) < maxCachedScripts && (key.kind == inlineScript || g.runner.IsAssetPath(key.source)) {
		script = g.loadScript(key)
		scripts[key] = script
	}
	return script, arguments
}

func (g *Engine) loadScript(key scriptKey) *shell.Script {
	text := key.source
	if key.kind != inlineScript {
		text = g.readAsset(key.source)
	}
	hasShebang := slices.ContainsFunc(bashShebangs, func(line string) bool { return strings.HasPrefix(text, line) })
	if text == "" || len(text) >= shell.MaxCommandBytes || key.kind == executedScript && !hasShebang ||
		!g.planner.searchesNodeOnly || g.runner.Environment.FindProgram("bash") != g.runner.Environment.BashPath {
		return nil
	}
	if script := shell.ParseScript(text); script != nil && g.isValidBash(text) {
		return script
	}
	return nil
}

// isValidBash asks bash, since the parser accepts more. A command needs no such check: bash has run it to its end.
func (g *Engine) isValidBash(text string) bool {
	// After an error in [[ ]], bash prints a message and exits 0.
	arguments := []string{"bash", "-n", "-c", "--", text}
	return g.runner.RunQuietly(sandbox.Program{Path: g.runner.Environment.BashPath, Arguments: arguments, Environment: []*byte{nil}})
}

func (h *interpreterHost) OpenFile(path string, flags int) (*interpreter.Channel, bool) {
	if channel := h.openMemoryFile(path, flags); channel != nil {
		return channel, true
	}
	h.moveFilesToDisk()
	// Without O_NONBLOCK, a FIFO would block the runner.
	descriptor, err := h.OpenTaskFile(path, flags|unix.O_NONBLOCK)
	if err != nil {
		return nil, false
	}
	h.openFiles = append(h.openFiles, descriptor)
	var stat unix.Stat_t
	_, err = unix.FcntlInt(uintptr(descriptor), unix.F_SETFL, flags)
	return &interpreter.Channel{Kind: interpreter.OpenFile, Descriptor: descriptor}, err == nil && unix.Fstat(descriptor, &stat) == nil && stat.Mode&unix.S_IFMT == unix.S_IFREG
}

func (h *interpreterHost) CloseFile(channel *interpreter.Channel) {
	if channel.Descriptor == noDescriptor {
		h.closeMemoryFile(channel)
		return
	}
	unix.Close(channel.Descriptor)
	h.openFiles = slices.DeleteFunc(h.openFiles, func(descriptor int) bool { return descriptor == channel.Descriptor })
}

func (h *interpreterHost) StatFile(path string) (fs.FileInfo, bool) {
	h.moveFilesToDisk()
	descriptor, err := h.OpenTaskFile(path, unix.O_PATH)
	if err != nil {
		return nil, errors.Is(err, unix.ENOENT) && h.canContinue()
	}
	file := os.NewFile(uintptr(descriptor), path)
	defer file.Close()
	info, err := file.Stat()
	return info, err == nil
}

func (h *interpreterHost) ReadLine(channel *interpreter.Channel) ([]byte, bool) {
	data := make([]byte, maxReadLineBytes)
	count, err := unix.Read(channel.Descriptor, data)
	if err != nil {
		return nil, false
	}
	end := bytes.IndexByte(data[:count], '\n') + 1
	if end == 0 {
		return data[:count], count < len(data)
	}
	_, err = unix.Seek(channel.Descriptor, int64(end-count), io.SeekCurrent)
	return data[:end], err == nil
}

func (h *interpreterHost) Write(channel *interpreter.Channel, data []byte) bool {
	h.writeChannel(channel, data)
	return h.canContinue()
}
