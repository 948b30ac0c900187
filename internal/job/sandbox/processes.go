package sandbox

import (
	"errors"
	"slices"
	"time"

	"github.com/mobula-store/mobula/internal/job/sandbox/taskenv"

	"golang.org/x/sys/unix"
)

// maxEventsPerRound bounds the stops and exits that the runner handles before it serves the pipes and the watchdog again.
const maxEventsPerRound = 64

// Stage identifies a program of the command.
type Stage struct {
	// Name is the program as the user wrote it, or empty for the bash that runs the whole command.
	Name string
	// Index is its position among the Count stages of its pipeline.
	Index, Count int
}

// Exit is how a stage has ended.
type Exit struct {
	Stage
	// Status is as bash reports it, and negative while the stage runs.
	Status int
	// ExecuteError is that of a failed execve, or 0.
	ExecuteError unix.Errno
	// CPUTime is 0 for a resident.
	CPUTime    time.Duration
	IsResident bool
}

// Start starts a traced process. It takes the three standard descriptors, and then those of the process substitutions.
// It follows PrepareProcesses.
func (e *Execution) Start(stage Stage, program Program, descriptors []int) error {
	e.unpinRunner()
	e.startTracing()
	options := spawnOptions{tracer: e.tracer}
	if e.readObserver != nil {
		options.filter = e.readObserver.GetFilter()
	}
	options.filter = e.hostPrograms.addOpenRules(options.filter)
	child, err := spawnProcess(program, descriptors, options)
	if err != nil {
		return err
	}
	child.Stage = stage
	e.observer.AddStage(child.pid, stage)
	e.processes = append(e.processes, child)
	return nil
}

// Wait returns when the task has no process left, and their output has been read. It appends the stages to exits, in the order of their start.
func (e *Execution) Wait(exits []Exit) ([]Exit, error) {
	var err error
	if e.worker != nil {
		err = e.worker.serve()
	}
	if err == nil {
		err = e.waitForProcesses()
	}
	for _, child := range e.processes {
		child.IsResident = child.resident != nil
		exits = append(exits, child.Exit)
	}
	if err == nil {
		e.processes = e.processes[:0] // A child that still ran would need its request.
	}
	return exits, err
}

// getAwaitedSocket returns that of the last running stage in a resident, or -1.
func (e *Execution) getAwaitedSocket() int {
	for _, child := range slices.Backward(e.processes) {
		if child.Status < 0 && child.resident != nil {
			return child.resident.socket
		}
	}
	return -1
}

func (e *Execution) hasRunningStage() bool {
	return slices.ContainsFunc(e.processes, func(child process) bool { return child.Status < 0 })
}

func (e *Execution) waitForProcesses() error {
	defer e.feeder.close()
	defer e.setThrottled(false)
	if e.hasUnreadEvents = e.hasNewProcesses; e.hasNewProcesses {
		e.events.notifier.Enable()
		defer e.events.notifier.Disable()
	}
	for {
		timeout := e.getStreamTimeout(time.Until(e.watchdog.nextCheck))
		if e.hasUnreadEvents {
			timeout = 0
		} else if !e.hasRunningStage() && e.isSequential {
			e.abortForRerun() // Bash would go on to the next statement beside the orphans.
		}
		hasEnded, err := e.servePipes(e.getAwaitedSocket(), timeout)
		if err != nil {
			return err
		}
		isCheckDue := !time.Now().Before(e.watchdog.nextCheck)
		var isEmpty bool
		// A stream has a round for each chunk, and wait4 takes a lock of the whole kernel.
		if hasEnded || isCheckDue || e.hasUnreadEvents || e.hasNewProcesses && len(e.streams) == 0 {
			isEmpty, err = e.collectStatuses()
		}
		if len(e.streams) > 0 {
			e.advanceStreams(isCheckDue)
			isEmpty = len(e.streams) == 0 && (isEmpty || len(e.processes) == 0)
			// The last process may have ended before the last stream.
			e.hasUnreadEvents = e.hasUnreadEvents || e.hasNewProcesses && len(e.streams) == 0
		}
		// Residents outlast the task, so its end does not spare them a check.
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
func (e *Execution) servePipes(awaited int, timeout time.Duration) (isReadable bool, err error) {
	const pipeCount = 5
	descriptors := [pipeCount + maxStreamCount]unix.PollFd{
		{Fd: int32(awaited), Events: unix.POLLIN},
		{Fd: int32(e.stdoutPipe[0]), Events: unix.POLLIN},
		{Fd: int32(e.stderrPipe[0]), Events: unix.POLLIN},
		{Fd: int32(e.feeder.pipe), Events: unix.POLLOUT},
		{Fd: int32(e.events.notifier), Events: unix.POLLIN},
	}
	e.setStreamPolls(descriptors[pipeCount:])
	polled := e.delegation.appendSockets(descriptors[:pipeCount+len(e.streams)])
	remaining := unix.NsecToTimespec(int64(max(timeout, 0)))
	if _, err := unix.Ppoll(polled, &remaining, nil); err != nil && !errors.Is(err, unix.EINTR) {
		return false, err
	}
	copy(descriptors[:], polled) // The sockets may not have fitted.
	e.finishDelegatedCalls(polled[pipeCount+len(e.streams):])
	e.handleStreamPolls(descriptors[pipeCount:])
	if descriptors[4].Revents != 0 {
		if e.hasUnreadEvents = e.hasNewProcesses; !e.hasNewProcesses {
			e.events.notifier.Clear() // An earlier task has left it readable.
		}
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
func (e *Execution) collectStatuses() (isEmpty bool, err error) {
	for index := range e.processes {
		if child := &e.processes[index]; child.resident != nil && child.Status < 0 {
			if status, isAlive := child.resident.receiveStatus(unix.MSG_DONTWAIT); isAlive {
				child.Status = status
			} else {
				e.recordEnd(child.pid, e.killResident(child.resident), 0)
			}
		}
	}
	if e.hasNewProcesses {
		if hasChildren, err := e.reapChildren(); !hasChildren || err != nil {
			return true, err
		}
	}
	if len(e.request.Shell.GetTerminalType()) > 0 && e.processes[0].Status >= 0 {
		signalAll(unix.SIGKILL) // Background jobs end with an interactive shell.
	}
	if e.hasRunningStage() {
		return false, nil
	}
	if !e.hasNewProcesses || len(e.residents) == 0 {
		return !e.hasNewProcesses, nil
	}
	// Any process of the task has an ancestor that is the runner's child, and that stays listed until the runner reaps it.
	pids, err := listProcesses()
	return len(pids) == len(e.residents), err
}

// reapChildren resumes the tracees that have stopped, and reports whether the runner still has a child or a tracee. As PID 1 it inherits every orphan.
func (e *Execution) reapChildren() (hasChildren bool, err error) {
	e.events.notifier.Clear()
	for range maxEventsPerRound {
		var status unix.WaitStatus
		var usage unix.Rusage
		pid, err := e.tracer.Wait(&status, &usage)
		if e.hasUnreadEvents = pid > 0; errors.Is(err, unix.ECHILD) {
			return false, nil
		} else if pid <= 0 {
			return true, err
		}
		if err := e.worker.checkAnswerOrder(); err != nil {
			return true, err
		}
		if e.readRecords(); e.tracer != nil {
			if e.tracer.HandleStatus(pid, status); e.tracer.Err != nil && e.limitFailure == nil {
				e.killForTracer()
			}
		}
		if !status.Stopped() {
			e.checkDelegatedCalls(pid)
			e.forgetResident(pid)
			e.watchdog.peakMemoryBytes = max(e.watchdog.peakMemoryBytes, usage.Maxrss<<10)
			e.recordEnd(pid, status, time.Duration(usage.Utime.Nano()+usage.Stime.Nano()))
		}
	}
	return true, nil
}

// recordEnd is called with each child and tracee that has ended.
func (e *Execution) recordEnd(pid int, status unix.WaitStatus, cpuTime time.Duration) {
	index := slices.IndexFunc(e.processes, func(child process) bool { return child.pid == pid && child.Status < 0 })
	if index < 0 {
		return
	}
	child := &e.processes[index]
	if child.Status = taskenv.GetStatus(status); child.resident == nil {
		if child.CPUTime, child.ExecuteError = cpuTime, unix.Errno(child.request.errno); child.ExecuteError == unix.ENOENT {
			child.Status = taskenv.NotFoundStatus
		}
	} else if status.Signal() != unix.SIGPIPE || !e.needsRerun {
		e.needsRerun = e.needsRerun || status.Signal() != unix.SIGPIPE
		child.resident.handleLoss()
	}
}
