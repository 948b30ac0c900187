package sandbox

import (
	"errors"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"github.com/mobula-store/mobula/internal/job/fastpath/interpreter"
	"github.com/mobula-store/mobula/internal/job/sandbox/reads"
)

// maxEventsPerRound bounds the stops and exits that the runner handles before it serves the pipes and the watchdog again.
const maxEventsPerRound = 64

// runCommand returns when the task has no process left.
func (e *execution) runCommand() error {
	if e.planner.bashPath == "" {
		return e.runWithoutBash()
	}
	if e.request.Shell != nil {
		if err := e.prepareProcesses(); err != nil {
			return err
		}
		if err := e.startShell(e.variables); err != nil {
			return err
		}
		return e.waitForProcesses()
	}
	standard := e.openStandardChannels()
	// Init changes the working directory's files, so what is found before it must not be cached.
	if plan := e.planner.current; !e.request.IsInit && !e.planner.needsBash {
		pipeline := interpreter.ExpandPipeline(plan.command, e.variables, standard)
		stages := e.planner.planStages(pipeline, e.variables.InputFile)
		mayInterpret := e.allowsFastPaths() && plan.interpretation.isDue()
		if mayInterpret && (stages == nil || slices.ContainsFunc(pipeline, e.runsScript)) && e.planner.programs.isKnown(e.planner.bashPath) {
			return e.interpretCommand(standard)
		}
		if stages != nil {
			return e.runStages(stages, false)
		}
	}
	return e.runStages([]stage{e.planner.planBash(standard)}, false)
}

func (e *execution) openStandardChannels() interpreter.Channels {
	standard := interpreter.Channels{e.variables.OpenInput(), {Kind: interpreter.TaskStdout}, {Kind: interpreter.TaskStderr}}
	if e.stdin >= 0 {
		standard[0] = &interpreter.Channel{Kind: interpreter.OpenFile, Descriptor: e.stdin}
	} else if e.variables.InputFile == "" {
		standard[0] = &interpreter.Channel{Kind: interpreter.NullDevice}
	}
	return standard
}

// allowsFastPaths reports whether the task may use filters, the interpreter and persistent processes. Only a task with a small input is cheap to rerun.
func (e *execution) allowsFastPaths() bool {
	return e.hasSmallInput && !e.isRerun && e.readObserver == nil
}

func (e *execution) allowsPersistence(stage stage) bool {
	return stage.history != nil && e.allowsFastPaths()
}

// runProcesses runs adjacent stages together. input and output stand for the stages before and after them.
func (e *execution) runProcesses(stages []stage, input, output *interpreter.Channel) error {
	if err := e.prepareProcesses(); err != nil {
		return err
	}
	if !e.isInterpreted {
		e.releaseInterpreterMemory()
	}
	connections := stageConnections{execution: e, captureStart: len(e.stdout)}
	previous := input
	for index, stage := range stages {
		next := output
		var link [2]int
		if index < len(stages)-1 {
			var err error
			if link, err = newPipe(); err != nil {
				return err
			}
			next = &interpreter.Channel{Kind: interpreter.OpenFile, Descriptor: link[1]}
		}
		descriptors, err := connections.openDescriptors(stage.channels.Resolve(previous, next), stage.substitutions)
		if err == nil {
			err = e.startStage(stage, descriptors)
		}
		if err != nil {
			return err
		}
		if previous != input {
			closeAll(previous.Descriptor)
		}
		if next != output {
			closeAll(link[1])
			previous = &interpreter.Channel{Kind: interpreter.OpenFile, Descriptor: link[0]}
		}
	}
	if err := e.waitForProcesses(); err != nil {
		return err
	}
	return connections.finish()
}

func (e *execution) startStage(stage stage, descriptors []int) error {
	if e.allowsPersistence(stage) && e.pool.startStage(stage.history, stage.program, descriptors) {
		e.processes, e.isProvisional = append(e.processes, process{pid: stage.history.pid, status: -1, persistent: stage.history}), true
		return nil
	}
	e.startTracing()
	options := spawnOptions{tracer: e.tracer}
	if e.readObserver != nil {
		options.filter = reads.GetFilter()
	}
	child, err := spawnProcess(stage.program, descriptors, options)
	if err != nil {
		return err
	}
	if stage.name == "" {
		e.checker.AddShell(child.pid)
	} else {
		e.checker.AddStage(child.pid, stage.name, len(e.processes), len(e.stages))
	}
	e.processes = append(e.processes, child)
	return nil
}

// getAwaitedSocket returns that of the last running stage in a persistent process, or -1.
func (e *execution) getAwaitedSocket() int {
	for _, child := range slices.Backward(e.processes) {
		if child.status < 0 && child.persistent != nil {
			return child.persistent.socket
		}
	}
	return -1
}

func (e *execution) hasRunningStage() bool {
	return slices.ContainsFunc(e.processes, func(child process) bool { return child.status < 0 })
}

// waitForProcesses returns when the task has no process left, and their output has been read.
func (e *execution) waitForProcesses() error {
	defer e.feeder.close()
	defer e.watchdog.resumeProcesses()
	if e.hasUnreadEvents = e.hasNewProcesses; e.hasNewProcesses {
		e.events.notifier.Enable()
		defer e.events.notifier.Disable()
	}
	for {
		timeout := time.Until(e.watchdog.nextCheck)
		if e.hasUnreadEvents {
			timeout = 0
		} else if !e.hasRunningStage() && (e.isInterpreted || e.isSequential) {
			e.abortForRerun() // Bash would go on to the next statement beside the orphans.
		}
		hasEnded, err := e.servePipes(e.getAwaitedSocket(), timeout)
		if err != nil {
			return err
		}
		isCheckDue := !time.Now().Before(e.watchdog.nextCheck)
		var isEmpty bool
		if hasEnded || e.hasNewProcesses || isCheckDue {
			isEmpty, err = e.collectStatuses()
		}
		// Persistent processes outlast the task, so its end does not spare them a check.
		if isCheckDue && err == nil && (!isEmpty || e.isProvisional) {
			err = e.enforceLimits()
		}
		if err != nil {
			return err
		}
		if isEmpty {
			return e.drainPipes()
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
		{Fd: int32(e.events.notifier), Events: unix.POLLIN},
	}
	remaining := unix.NsecToTimespec(int64(max(timeout, 0)))
	if _, err := unix.Ppoll(descriptors[:], &remaining, nil); err != nil && !errors.Is(err, unix.EINTR) {
		return false, err
	}
	if descriptors[4].Revents != 0 && !e.hasNewProcesses {
		e.events.notifier.Clear() // An earlier task has left it readable.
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
	if e.hasRunningStage() {
		return false, nil
	}
	if !e.hasNewProcesses || len(e.pool.stages) == 0 {
		return !e.hasNewProcesses, nil
	}
	// Any process of the task has an ancestor that is the runner's child, and that stays listed until the runner reaps it.
	pids, err := listProcesses()
	return len(pids) == len(e.pool.stages), err
}

// reapChildren resumes the tracees that have stopped, and reports whether the runner still has a child or a tracee. As PID 1 it inherits every orphan.
func (e *execution) reapChildren() (hasChildren bool, err error) {
	e.events.notifier.Clear()
	for range maxEventsPerRound {
		var status unix.WaitStatus
		var usage unix.Rusage
		pid, err := unix.Wait4(-1, &status, unix.WNOHANG|unix.WALL, &usage)
		if e.hasUnreadEvents = pid > 0; errors.Is(err, unix.ECHILD) {
			return false, nil
		} else if pid <= 0 {
			return true, err
		}
		if e.readRecords(); e.tracer != nil {
			e.tracer.HandleStatus(pid, status)
		}
		if !status.Stopped() {
			e.pool.forgetProcess(pid)
			e.watchdog.peakMemoryBytes = max(e.watchdog.peakMemoryBytes, usage.Maxrss<<10)
			e.recordEnd(pid, status, time.Duration(usage.Utime.Nano()+usage.Stime.Nano()))
		}
	}
	return true, nil
}

// recordEnd is called with each child and tracee that has ended.
func (e *execution) recordEnd(pid int, status unix.WaitStatus, cpuTime time.Duration) {
	index := slices.IndexFunc(e.processes, func(child process) bool { return child.pid == pid && child.status < 0 })
	if index < 0 {
		return
	}
	child, stage := &e.processes[index], e.stages[index]
	child.status = getShellStatus(status, child.getExecuteError())
	switch {
	case child.persistent == nil:
		if e.reapedCPUTime += cpuTime; e.allowsPersistence(stage) {
			stage.history.recordPlainRun(cpuTime)
		}
	case status.Signal() != unix.SIGPIPE:
		e.needsRerun = true
		child.persistent.backOff()
	case !e.needsRerun:
		child.persistent.backOff()
	}
}
