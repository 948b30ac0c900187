package fastpath

import (
	"fmt"
	"math/rand/v2"
	"path"
	"slices"
	"strings"
	"unicode"

	"github.com/mobula-store/mobula/internal/job/fastpath/interpreter"
	"github.com/mobula-store/mobula/internal/job/fastpath/persistent"
	"github.com/mobula-store/mobula/internal/job/sandbox"
	"github.com/mobula-store/mobula/internal/job/shell"
)

// A command that needs bash runs in a fork of one that has already parsed it, and the programs that it starts run in
// persistent processes. See journal/real-bash.md.

// maxCallKinds bounds the programs of one command that get a persistent process, and the paths that are looked up.
const maxCallKinds = 64

// bashPlan is what the runner keeps for the real bash of one command.
type bashPlan struct {
	server *sandbox.Resident
	// inputNames are the variables that the server's forks assign.
	inputNames string
	// forking decides whether to use a server, and delegation whether to use persistent processes as well.
	forking, delegation policy
	histories           map[callKind][]*callHistory
}

// callKind is what calls need in common to take turns in one persistent process.
type callKind struct {
	path                                            string
	argumentCount, variableCount, substitutionCount int
}

// callHistory is one of the persistent processes of a callKind, which has several if its calls overlap.
type callHistory struct {
	process persistent.Process
	policy
	// missedCall is the latest call that has found no process, until the next task starts.
	missedCall *sandbox.Program
}

// RunBash runs the command with its inserted checks.
func (g *Engine) RunBash(task *sandbox.Execution, descriptors []int) ([]sandbox.Exit, error) {
	current, stage := g.planner.current, sandbox.Stage{Count: 1}
	isStarted, err := g.startFromServer(task, stage, descriptors)
	if !isStarted && err == nil {
		err = task.Start(stage, sandbox.Program{
			Path: task.Environment.BashPath, Arguments: current.command.BashArguments(),
			Environment: append(task.BuildEnvironment(), nil),
		}, descriptors)
	}
	if err != nil {
		return nil, err
	}
	exits, err := task.Wait(nil)
	if task.HasDelegated() {
		current.bash.delegation.useCount++
	}
	return exits, err
}

// RecordRerun follows a RunBash whose execution is void.
func (g *Engine) RecordRerun() {
	if !g.hasLostProcess {
		g.planner.current.bash.delegation.backOff()
	}
}

func (g *Engine) startFromServer(task *sandbox.Execution, stage sandbox.Stage, descriptors []int) (bool, error) {
	b := &g.planner.current.bash
	if g.hasLostProcess = false; !task.AllowsRerun() || !b.forking.isDue() {
		return false, nil
	}
	inputs := task.ListInputAssignments()
	startup, names := fmt.Sprintf("RANDOM=%d SECONDS=0", rand.Int32()), "" //nolint:gosec // No secret.
	for _, assignment := range inputs {
		name, value, _ := strings.Cut(assignment, "=")
		if !interpreter.IsPlainName(name) {
			return false, nil
		}
		startup, names = startup+" "+name+"="+shell.QuoteWord(value), names+name+"= "
	}
	if !b.server.IsAlive() {
		if b.server, b.inputNames = g.createServer(task, strings.Fields(names)), names; b.server == nil {
			b.forking.backOff()
			return false, nil
		}
	}
	if names != b.inputNames || len(startup) > sandbox.MaxStartupBytes || strings.ContainsFunc(startup, unicode.IsControl) {
		return false, nil
	}
	var delegate sandbox.Delegate
	if b.delegation.isDue() {
		delegate = bashDelegate{g}
		g.createMissedProcesses()
	}
	b.forking.useCount++
	return task.StartFromServer(b.server, stage, descriptors, []byte(startup), delegate)
}

// createServer returns nil if a fork could differ from a new bash.
func (g *Engine) createServer(task *sandbox.Execution, emptyInputs []string) *sandbox.Resident {
	current, environment := g.planner.current, &task.Environment
	arguments := current.command.FormatSourcingArguments(persistent.StartupPath)
	if arguments == nil || g.planner.needsBash || !task.IsKnownProgram(environment.BashPath) {
		return nil
	}
	// The kernel's copy of a fork's environment is the server's.
	if slices.ContainsFunc(current.command.BashArguments(), persistent.NamesProcFile) {
		return nil
	}
	bash := sandbox.Program{
		Path: environment.BashPath, Arguments: arguments, Environment: append(environment.AppendVariables(emptyInputs), nil),
	}
	server, _ := persistent.CreateShellServer(g.runner, bash, current.bash.forking.backOff) // An error means nil.
	return server
}

// createMissedProcesses runs between tasks, when no other process can interfere with a snapshot.
func (g *Engine) createMissedProcesses() {
	for _, histories := range g.planner.current.bash.histories {
		for _, h := range histories {
			if h.missedCall == nil {
				continue
			}
			handleLoss := func() { h.backOff(); g.hasLostProcess = true }
			if h.recordPlainRun(0); h.isDue() && !h.process.Create(g.runner, *h.missedCall, handleLoss) {
				h.backOff()
			}
			h.missedCall = nil
		}
	}
}

// bashDelegate implements sandbox.Delegate.
type bashDelegate struct{ *Engine }

func (d bashDelegate) MayDelegate(path string) bool {
	_, isCached := d.planner.current.executables[path]
	if !isCached && (!sandbox.IsNodePath(path) || len(d.planner.current.executables) > maxCallKinds) {
		return false
	}
	found := d.planner.getExecutable(path)
	return found != nil && found.canPersist
}

func (d bashDelegate) FindResident(call sandbox.Program) (*sandbox.Resident, []byte, string, func(int) bool) {
	if found := d.planner.getExecutable(call.Path); found.wrapper != nil {
		// The wrapper finds its target on PATH.
		searchPath := "PATH=" + d.runner.Environment.SearchPath
		hasSearchPath := slices.ContainsFunc(call.Environment, func(entry *byte) bool {
			return entry != nil && sandbox.ViewCString(entry) == searchPath
		})
		call.Path, call.Arguments = found.target, found.wrapper.Unwrap(call.Arguments)
		if call.Arguments == nil || !hasSearchPath || !d.planner.searchesNodeOnly {
			return nil, nil, "", nil
		}
	}
	h := d.planner.current.bash.findIdleHistory(call)
	if h == nil {
		return nil, nil, "", nil
	}
	if !h.process.IsAlive() {
		h.missedCall = &call
		return nil, nil, "", nil
	}
	resident, message := h.process.PrepareCall(call)
	h.useCount++
	name := path.Base(call.Path)
	return resident, message, name, func(status int) bool { return status == 0 || status == 1 && shell.IsSearchProgram(name) }
}

// findIdleHistory returns one whose process is not busy, or is absent, or else nil.
func (b *bashPlan) findIdleHistory(call sandbox.Program) *callHistory {
	const maxOverlap = 4
	kind := callKind{call.Path, len(call.Arguments), len(call.Environment), call.SubstitutionCount}
	histories := b.histories[kind]
	if index := slices.IndexFunc(histories, func(h *callHistory) bool { return !h.process.IsBusy() }); index >= 0 {
		return histories[index]
	}
	if len(histories) == maxOverlap || len(b.histories) == maxCallKinds {
		return nil
	}
	h := &callHistory{process: persistent.Process{IsDelegated: true}}
	if b.histories == nil {
		b.histories = map[callKind][]*callHistory{}
	}
	b.histories[kind] = append(histories, h)
	return h
}
