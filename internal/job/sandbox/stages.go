package sandbox

import (
	"errors"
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

func (e *execution) startStages() (err error) {
	variables := shell.Variables{Input: string(e.request.InputUrl), HasInputTree: e.request.HasInputTree}
	stdinPath := os.DevNull
	if len(e.request.InputName) > 0 {
		variables.InputFile = inputPath + "/" + string(e.request.InputName)
		stdinPath = variables.InputFile
	}
	e.hasSmallInput = len(e.request.Files) > 0 && e.stdin < 0
	var builtinOutput []byte
	var hasBuiltin bool
	if e.request.Shell == nil {
		e.stages = e.planner.planStages(variables, e.request.IsInit)
		builtinOutput, hasBuiltin = e.runBuiltin(variables.InputFile)
	}
	for index, stage := range e.stages {
		if e.allowsPersistence(stage) && (index > 0 || !hasBuiltin) {
			e.pool.prepareStage(stage.history, stage.program)
		}
	}
	e.watchdog = newWatchdog(e.runner)
	if e.stdin < 0 && !hasBuiltin {
		if e.stdin, err = openForReading(stdinPath); err != nil {
			return err
		}
	}
	if e.stdoutPipe, err = newPipe(); err != nil {
		return err
	}
	if e.stderrPipe, err = newPipe(); err != nil {
		return err
	}
	if e.request.Shell != nil {
		return e.startShell(variables)
	}
	for index, stage := range e.stages {
		link := [2]int{-1, -1}
		if index < len(e.stages)-1 {
			if link, err = newPipe(); err != nil {
				return err
			}
		}
		if index == 0 && hasBuiltin {
			e.processes, err = append(e.processes, process{}), e.feeder.start(link[1], builtinOutput)
		} else {
			err = e.startStage(stage, link[1], variables.InputFile)
		}
		if err != nil {
			return err
		}
		e.stdin = link[0]
	}
	return nil
}

// runBuiltin returns the output of the first stage, if the runner can play it.
func (e *execution) runBuiltin(inputFile string) (output []byte, ok bool) {
	first := e.stages[0]
	readsInput := first.streams[0] == shell.StageStdin || first.streams[0] == shell.InputFile
	if first.builtin == noBuiltin || len(e.stages) == 1 || !e.hasSmallInput || !readsInput || first.streams[1] != shell.StageStdout {
		return nil, false
	}
	return e.builtins.computeOutput(first.builtin, first.program, inputFile, e.request.Files[0].Data)
}

// allowsPersistence reports whether the stage may use a persistent process. Only a task with a small input is cheap to rerun.
func (e *execution) allowsPersistence(stage stage) bool {
	return stage.history != nil && e.hasSmallInput && !e.isRerun
}

// startStage closes e.stdin and link, which is the pipe to the next stage or -1.
func (e *execution) startStage(stage stage, link int, inputFile string) (err error) {
	// The defaults are indexed by shell.Stream.
	sources := [...]int{e.stdin, e.stdoutPipe[1], e.stderrPipe[1], e.nullDevice, -1}
	if link >= 0 {
		sources[shell.StageStdout] = link
	}
	if stage.streams[0] == shell.InputFile {
		if sources[shell.InputFile], err = openForReading(inputFile); err != nil {
			return err
		}
	}
	defer closeAll(e.stdin, link, sources[shell.InputFile])
	descriptors := [3]int{sources[stage.streams[0]], sources[stage.streams[1]], sources[stage.streams[2]]}
	if e.allowsPersistence(stage) && e.pool.startStage(stage.history, stage.program, descriptors) {
		e.processes, e.isProvisional = append(e.processes, process{pid: stage.history.pid, status: -1, persistent: stage.history}), true
		return nil
	}
	child, err := spawnProcess(stage.program, descriptors, spawnOptions{needsPidfd: link < 0})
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
		if awaited < 0 {
			timeout = min(timeout, orphanInterval)
			orphanInterval = min(orphanInterval+orphanInterval/4, maxOrphanInterval)
		}
		hasEnded, err := e.servePipes(awaited, timeout)
		if err != nil {
			return err
		}
		isCheckDue := !time.Now().Before(e.watchdog.nextCheck)
		if hasEnded || awaited < 0 || isCheckDue {
			if isEmpty, err := e.collectStatuses(); isEmpty || err != nil {
				return err
			}
		}
		if isCheckDue {
			if err := e.enforceLimits(); err != nil {
				return err
			}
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
		if e.allowsPersistence(stage) && cpuTime < maxPersistentCPUTime {
			stage.history.shortRunCount++
		}
	case status.Signal() != unix.SIGPIPE:
		e.needsRerun = true
		child.persistent.backOff()
	case !e.needsRerun:
		child.persistent.backOff()
	}
}
