package shell

import (
	"os"
	"regexp"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"github.com/mobula-store/mobula/internal/job/sandbox/trace"
)

// Some interpreters turn SIGPIPE into an error, and then fail with a status of their own. The signal would have ended
// any other program there, so that failure passes as SIGPIPE does, unless the program has carried on.
// See journal/bugs/n1121-python-fails-before-head.md.

// stoppedMarkerSuffix follows runMarkerPath in the name of a file that makes _mb_check write stopped records.
const stoppedMarkerSuffix = "stopped"

// maxShutdownCPUTime is what an interpreter may use between its first SIGPIPE and its exit.
const maxShutdownCPUTime = time.Second

// raisingInterpreterPattern matches those whose programs end at EPIPE by default. Those of a JVM go on.
var raisingInterpreterPattern = regexp.MustCompile(`^(python[0-9.]*|R|node)$`)

// findBrokenStdout returns the name of the process's stdout if that is a pipe without a reader, and otherwise "".
func findBrokenStdout(process trace.Process) (name string) {
	if !process.DiscardsStdout() && process.OpenOutput().Close() {
		name, _ = os.Readlink(process.GetDescriptorPath(1))
	}
	return name
}

// InspectBrokenPipe implements trace.Observer.
func (c *Checker) InspectBrokenPipe(pid int, receiver trace.Process) {
	if process := c.processes[pid]; process != nil && !process.isCommandShell && process.brokenStdout == "" {
		process.brokenStdout, process.cpuTimeAtSIGPIPE, process.childCountAtSIGPIPE = findBrokenStdout(receiver), receiver.ReadCPUTime(), process.childCount
	}
}

// hasEndedAtEPIPE reports whether p, which is exiting, has only shut down since its first SIGPIPE.
func (p *Process) hasEndedAtEPIPE(exiting trace.Process) bool {
	interpreter, forkCount := exiting.ReadExecutableName(), p.childCount-p.childCountAtSIGPIPE
	if interpreter == "R" {
		forkCount-- // It removes its temporary directory with rm.
	}
	return raisingInterpreterPattern.MatchString(interpreter) && forkCount <= 0 && exiting.ReadCPUTime()-p.cpuTimeAtSIGPIPE <= maxShutdownCPUTime
}

// inspectBrokenStdout takes a process that is about to fail. A wrapper takes on the brokenStdout
// of its last child if it shares that pipe, and no child has failed otherwise.
func (c *Checker) inspectBrokenStdout(process *Process, exiting trace.Process, status unix.WaitStatus) {
	if process.brokenStdout != "" && process.status != SIGPIPEStatus && (status.Signaled() || !process.hasEndedAtEPIPE(exiting)) {
		process.brokenStdout = ""
	}
	switch {
	case status.Signaled(), process.childBrokenStdout == "" || process.hasOtherFailedChild:
	// These programs pass on their stdout, and have closed it by now.
	case isLauncher(process.name), process.name == "xargs", process.childBrokenStdout == findBrokenStdout(exiting):
		process.brokenStdout = process.childBrokenStdout
	}
	if process.brokenStdout != "" && process.status != SIGPIPEStatus && process.parent.isCommandShell && process.stage == nil {
		_ = unix.Mknod(c.markerPath+stoppedMarkerSuffix, unix.S_IFREG|0o444, 0) // Without the file, the stage fails.
	}
}

// addFailedChild takes a process that has ended with a non-zero status.
func (c *Checker) addFailedChild(child *Process) {
	switch parent := child.parent; {
	case child.brokenStdout == "":
		parent.hasOtherFailedChild = true
	case !parent.isCommandShell:
		parent.childBrokenStdout = child.brokenStdout
	case child.status == SIGPIPEStatus:
	case parent == c.root && child.stage != nil:
		c.stoppedStages = append(c.stoppedStages, child.stage.Index)
	case parent.stoppedChildren == nil:
		parent.stoppedChildren = map[int]int{child.childNumber: child.status}
	default:
		parent.stoppedChildren[child.childNumber] = child.status
	}
}

// takeStoppedChild reports whether a stage of the shell p's last pipeline has ended with status and a brokenStdout.
func (p *Process) takeStoppedChild(stages site, index, status int) bool {
	childNumber := p.childCount - (len(stages) - 1 - index)
	defer delete(p.stoppedChildren, childNumber)
	return index >= 0 && index < len(stages) && stages[index].mayFork && status != 0 && p.stoppedChildren[childNumber] == status
}

// HasStoppedAtClosedStdout reports whether a stage of AddStage has failed after its stdout had lost its reader. It accepts a nil c.
func (c *Checker) HasStoppedAtClosedStdout(index int) bool {
	return c != nil && slices.Contains(c.stoppedStages, index)
}
