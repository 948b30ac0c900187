package sandbox

import (
	"cmp"
	"errors"
	"io"
	"os"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"github.com/mobula-store/mobula/internal/job/shell"
)

// The runner has no descriptor for a task's orphans, so it looks for their end at growing intervals.
const (
	minOrphanInterval = 250 * time.Microsecond
	maxOrphanInterval = 100 * time.Millisecond
)

// runCommand returns when the task has no process left.
func (e *execution) runCommand() error {
	if e.request.Shell != nil {
		if err := e.startShell(e.variables); err != nil {
			return err
		}
		return e.waitForProcesses()
	}
	// Init changes the working directory's files, so what is found before it must not be cached.
	plan, mayAvoidBash := e.planner.current, !e.request.IsInit && !e.planner.needsBash
	if mayAvoidBash {
		if stages := e.planner.planStages(plan.command.ExpandPipeline(e.variables), e.variables); stages != nil {
			return e.runStages(stages)
		}
	}
	if mayAvoidBash && e.allowsShortcuts() && plan.interpretation.isDue() {
		return e.interpretCommand()
	}
	return e.runStages([]stage{e.planner.planBash(e.variables)})
}

// allowsShortcuts reports whether the task may use the interpreter and persistent processes. Only a task with a small input is cheap to rerun.
func (e *execution) allowsShortcuts() bool { return e.hasSmallInput && !e.isRerun }

// runStages runs one pipeline, and sets e.stages and e.processes.
func (e *execution) runStages(stages []stage) (err error) {
	e.stages, e.processes = stages, e.processes[:0]
	builtinOutput, hasBuiltin := e.runBuiltin()
	for index, stage := range stages {
		if e.allowsPersistence(stage) && (index > 0 || !hasBuiltin) {
			e.pool.prepareStage(stage.history, stage.program)
		}
	}
	previous := [2]int{-1, -1}
	for index, stage := range stages {
		link := [2]int{-1, -1}
		if index < len(stages)-1 {
			if link, err = newPipe(); err != nil {
				return err
			}
		}
		if index == 0 && hasBuiltin {
			e.processes, err = append(e.processes, process{}), e.feeder.start(link[1], builtinOutput)
		} else {
			err = e.startStage(stage, previous[0], link[1])
		}
		if err != nil {
			return err
		}
		previous = link
	}
	return e.waitForProcesses()
}

// openStdin returns the task's stdin, whose offset its pipelines share.
func (e *execution) openStdin() (_ int, err error) {
	if e.stdin < 0 {
		if e.stdin, err = openForReading(cmp.Or(e.variables.InputFile, os.DevNull)); err == nil && e.isStdinConsumed {
			_, err = unix.Seek(e.stdin, 0, io.SeekEnd)
		}
	}
	return e.stdin, err
}

// runBuiltin returns the output of the first stage, if the runner can play it.
func (e *execution) runBuiltin() (output []byte, ok bool) {
	first := e.stages[0]
	readsInput := first.streams[0] == shell.StageStdin || first.streams[0] == shell.InputFile
	if first.builtin == noBuiltin || len(e.stages) == 1 || !e.hasSmallInput || !readsInput || first.streams[1] != shell.StageStdout {
		return nil, false
	}
	readsStdin := first.streams[0] == shell.StageStdin && !slices.Contains(first.program.arguments, e.variables.InputFile)
	if readsStdin && !e.isStdinUnread() {
		return nil, false
	}
	if output, ok = e.computeBuiltinOutput(first.builtin, first.program, e.variables.InputFile, e.request.Files[0].Data); ok && readsStdin {
		closeAll(e.stdin)
		e.stdin, e.isStdinConsumed = -1, true
	}
	return output, ok
}

func (e *execution) isStdinUnread() bool {
	if e.stdin < 0 {
		return !e.isStdinConsumed
	}
	offset, err := unix.Seek(e.stdin, 0, io.SeekCurrent)
	return offset == 0 && err == nil
}

func (e *execution) allowsPersistence(stage stage) bool {
	return stage.history != nil && e.allowsShortcuts()
}

// startStage closes input and output, which are the pipes to its neighbors or -1.
func (e *execution) startStage(stage stage, input, output int) (err error) {
	// The defaults are indexed by shell.Stream.
	sources := [...]int{input, e.stdoutPipe[1], e.stderrPipe[1], e.nullDevice, -1}
	if output >= 0 {
		sources[shell.StageStdout] = output
	}
	if stage.streams[0] == shell.InputFile {
		sources[shell.InputFile], err = openForReading(e.variables.InputFile)
	} else if input < 0 {
		sources[shell.StageStdin], err = e.openStdin()
	}
	if err != nil {
		return err
	}
	defer closeAll(input, output, sources[shell.InputFile])
	descriptors := [3]int{sources[stage.streams[0]], sources[stage.streams[1]], sources[stage.streams[2]]}
	if e.allowsPersistence(stage) && e.pool.startStage(stage.history, stage.program, descriptors) {
		e.processes, e.isProvisional = append(e.processes, process{pid: stage.history.pid, status: -1, persistent: stage.history}), true
		return nil
	}
	child, err := spawnProcess(stage.program, descriptors, spawnOptions{needsPidfd: output < 0})
	if err == nil {
		e.processes, e.pidfd, e.hasNewProcesses = append(e.processes, child), int(child.request.pidfd), true
	}
	return err
}

// getAwaitedDescriptor returns a descriptor that becomes readable when the last running stage ends, or -1 if none runs.
func (e *execution) getAwaitedDescriptor() (descriptor int, err error) {
	for _, child := range slices.Backward(e.processes) {
		switch {
		case child.status >= 0:
			continue
		case child.persistent != nil:
			return child.persistent.socket, nil
		case e.pidfd < 0:
			e.pidfd, err = unix.PidfdOpen(child.pid, 0)
		}
		return e.pidfd, err
	}
	return -1, nil
}

// waitForProcesses returns when the task has no process left.
func (e *execution) waitForProcesses() error {
	defer e.feeder.close()
	defer e.watchdog.resumeProcesses()
	orphanInterval := minOrphanInterval
	for {
		awaited, err := e.getAwaitedDescriptor()
		if err != nil {
			return err
		}
		timeout := time.Until(e.watchdog.nextCheck)
		if awaited < 0 && e.isInterpreted {
			e.abortForRerun() // Bash would go on to the next statement beside the orphans.
		}
		if awaited < 0 {
			timeout = min(timeout, orphanInterval)
			orphanInterval = min(orphanInterval+orphanInterval/4, maxOrphanInterval)
		}
		hasEnded, err := e.servePipes(awaited, timeout)
		if err != nil {
			return err
		}
		isCheckDue := !time.Now().Before(e.watchdog.nextCheck)
		var isEmpty bool
		if hasEnded || awaited < 0 || isCheckDue {
			isEmpty, err = e.collectStatuses()
		}
		// Persistent processes outlast the task, so its end does not spare them a check.
		if isCheckDue && err == nil && (!isEmpty || e.isProvisional) {
			err = e.enforceLimits()
		}
		if isEmpty || err != nil {
			return err
		}
	}
}

// servePipes waits for one event, and reports whether awaited is readable.
func (e *execution) servePipes(awaited int, timeout time.Duration) (isReadable bool, err error) {
	descriptors := [...]unix.PollFd{
		{Fd: int32(awaited), Events: unix.POLLIN},
		{Fd: int32(e.stdoutPipe[0]), Events: unix.POLLIN},
		{Fd: int32(e.stderrPipe[0]), Events: unix.POLLIN},
		{Fd: int32(e.feeder.pipe), Events: unix.POLLOUT},
	}
	remaining := unix.NsecToTimespec(int64(max(timeout, 0)))
	if _, err := unix.Ppoll(descriptors[:], &remaining, nil); err != nil && !errors.Is(err, unix.EINTR) {
		return false, err
	}
	if descriptors[1].Revents != 0 {
		err = e.readStdout()
	}
	if descriptors[2].Revents != 0 {
		e.readStderr()
	}
	if descriptors[3].Revents != 0 && err == nil {
		err = e.feeder.feed()
	}
	return descriptors[0].Revents != 0, err
}

// collectStatuses records the stages that have ended, and reports whether the task has no process left.
func (e *execution) collectStatuses() (isEmpty bool, err error) {
	for index := range e.processes {
		if child := &e.processes[index]; child.persistent != nil && child.status < 0 {
			if status, isAlive := child.persistent.receiveStatus(unix.MSG_DONTWAIT); isAlive {
				child.status = status
			} else {
				e.recordEnd(child.pid, e.pool.killProcess(child.persistent), 0)
			}
		}
	}
	if e.hasNewProcesses {
		if hasChildren, err := e.reapChildren(); !hasChildren || err != nil {
			return true, err
		}
	}
	if len(e.request.Shell.GetTerminalType()) > 0 && e.processes[0].status >= 0 {
		signalAll(unix.SIGKILL) // Background jobs end with an interactive shell.
	}
	if slices.ContainsFunc(e.processes, func(child process) bool { return child.status < 0 }) {
		return false, nil
	}
	if !e.hasNewProcesses || len(e.pool.stages) == 0 {
		return !e.hasNewProcesses, nil
	}
	// Any process of the task has an ancestor that is the runner's child, and that stays listed until the runner reaps it.
	pids, err := listProcesses()
	return len(pids) == len(e.pool.stages), err
}

// reapChildren reports whether the runner still has a child. As PID 1 it inherits every orphan.
func (e *execution) reapChildren() (hasChildren bool, err error) {
	closeAll(e.pidfd)
	e.pidfd = -1
	for {
		var status unix.WaitStatus
		var usage unix.Rusage
		pid, err := unix.Wait4(-1, &status, unix.WNOHANG|unix.WALL, &usage)
		if errors.Is(err, unix.ECHILD) {
			return false, nil
		}
		if pid == 0 || err != nil {
			return true, err
		}
		e.pool.forgetProcess(pid)
		e.watchdog.peakMemoryBytes = max(e.watchdog.peakMemoryBytes, usage.Maxrss<<10)
		e.recordEnd(pid, status, time.Duration(usage.Utime.Nano()+usage.Stime.Nano()))
	}
}

// recordEnd is called with each child that has been reaped.
func (e *execution) recordEnd(pid int, status unix.WaitStatus, cpuTime time.Duration) {
	index := slices.IndexFunc(e.processes, func(child process) bool { return child.pid == pid && child.status < 0 })
	if index < 0 {
		return
	}
	child, stage := &e.processes[index], e.stages[index]
	child.status = getShellStatus(status, child.getExecuteError())
	switch {
	case child.persistent == nil:
		if e.allowsPersistence(stage) {
			stage.history.recordPlainRun(cpuTime)
		} else if e.runsBash() && e.allowsShortcuts() {
			e.planner.current.interpretation.recordPlainRun(cpuTime)
		}
	case status.Signal() != unix.SIGPIPE:
		e.needsRerun = true
		child.persistent.backOff()
	case !e.needsRerun:
		child.persistent.backOff()
	}
}
