package sandbox

import (
	"errors"
	"fmt"
	"os"
	"time"

	"golang.org/x/sys/unix"

	"github.com/mobula-store/mobula/internal/job/sandbox/sandboxpb"
	"github.com/mobula-store/mobula/internal/job/shell"
)

const (
	// A task's stdout travels in its one reply, unless it reaches maxInlineOutputBytes
	// or has waited for maxOutputDelay. Then the node takes over the pipe.
	maxInlineOutputBytes = 64 << 10
	maxOutputDelay       = 200 * time.Millisecond

	stderrTailBytes   = 4 << 10
	stderrBufferBytes = 64<<10 + stderrTailBytes

	// The runner has no descriptor for a task's orphans, so it looks for their end at growing intervals.
	minOrphanInterval = 250 * time.Microsecond
	maxOrphanInterval = 100 * time.Millisecond
)

// execution is one task in the runner. An error ends the runner, so error paths release nothing.
type execution struct {
	*runner
	request *sandboxpb.Request
	stdin   int
	// shellDescriptors are the standard descriptors of request.Shell.
	shellDescriptors []int
	// The runner keeps the write ends open, so that a stage's exit does not wake it.
	// stdoutPipe[0] is -1 once the node has taken it over.
	stdoutPipe, stderrPipe [2]int

	stages    []stage
	processes []process
	// pidfd is that of one stage that has not been reaped, or -1.
	pidfd    int
	watchdog watchdog
	// limitFailure is set once the task has been killed.
	limitFailure *sandboxpb.Failure
}

func (e *execution) run() (*sandboxpb.Reply, error) {
	e.stdout, e.stderr = e.stdout[:0], e.stderr[:0]
	e.watchdog = newWatchdog(e.runner)
	if err := e.startStages(); err != nil {
		return nil, err
	}
	if err := e.waitForProcesses(); err != nil {
		return nil, err
	}
	if err := e.drainPipes(); err != nil {
		return nil, err
	}

	failure := e.classifyStages()
	usedBytes, err := e.workspace.reset(e.request.IsInit)
	if err != nil {
		return nil, fmt.Errorf("reset the task's directories: %w", err)
	}
	if e.limitFailure == nil && usedBytes > e.setup.DiskLimitBytes {
		e.limitFailure = newDiskFailure(e.setup.DiskLimitBytes)
	}
	if isOutOfMemory, err := e.hasNewOOMKills(); err != nil {
		return nil, err
	} else if isOutOfMemory {
		e.limitFailure = newMemoryFailure(e.setup.MemoryLimitBytes)
	}
	if e.limitFailure != nil {
		failure = e.limitFailure
	}
	reply := &sandboxpb.Reply{Stdout: e.stdout, Failure: failure, Stderr: e.stderr[max(0, len(e.stderr)-stderrTailBytes):]}
	if failure != nil {
		failure.Stderr, reply.Stderr = reply.Stderr, nil
	}
	return reply, nil
}

func (e *execution) startStages() (err error) {
	variables := shell.Variables{Input: string(e.request.InputUrl)}
	stdinPath := os.DevNull
	if len(e.request.InputName) > 0 {
		variables.InputFile = inputPath + "/" + string(e.request.InputName)
		stdinPath = variables.InputFile
	}
	if e.stdin < 0 {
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
	e.stages = e.planner.planStages(variables, e.request.IsInit)
	for index, stage := range e.stages {
		isLast := index == len(e.stages)-1
		// The defaults are indexed by shell.Stream.
		sources := [...]int{e.stdin, e.stdoutPipe[1], e.stderrPipe[1], e.nullDevice, -1}
		link := [2]int{-1, -1}
		if !isLast {
			if link, err = newPipe(); err != nil {
				return err
			}
			sources[shell.StageStdout] = link[1]
		}
		if stage.streams[0] == shell.InputFile {
			if sources[shell.InputFile], err = openForReading(variables.InputFile); err != nil {
				return err
			}
		}
		child, err := spawnProcess(stage.program, [3]int{sources[stage.streams[0]], sources[stage.streams[1]], sources[stage.streams[2]]}, isLast)
		if err != nil {
			return err
		}
		closeAll(e.stdin, link[1], sources[shell.InputFile])
		e.processes, e.stdin, e.pidfd = append(e.processes, child), link[0], int(child.request.pidfd)
	}
	return nil
}

func openForReading(path string) (int, error) {
	descriptor, err := unix.Open(path, unix.O_RDONLY|unix.O_CLOEXEC, 0)
	if err != nil {
		return -1, &os.PathError{Op: "open", Path: path, Err: err}
	}
	return descriptor, nil
}

// waitForProcesses returns when the runner has no child. As PID 1 it inherits every orphan, so the namespace is then empty.
func (e *execution) waitForProcesses() error {
	orphanInterval := minOrphanInterval
	for {
		timeout := time.Until(e.watchdog.nextCheck)
		if e.pidfd < 0 {
			timeout = min(timeout, orphanInterval)
			orphanInterval = min(orphanInterval+orphanInterval/4, maxOrphanInterval)
		}
		descriptors := [...]unix.PollFd{
			{Fd: int32(e.pidfd), Events: unix.POLLIN},
			{Fd: int32(e.stdoutPipe[0]), Events: unix.POLLIN},
			{Fd: int32(e.stderrPipe[0]), Events: unix.POLLIN},
		}
		remaining := unix.NsecToTimespec(int64(max(timeout, 0)))
		if _, err := unix.Ppoll(descriptors[:], &remaining, nil); err != nil && !errors.Is(err, unix.EINTR) {
			return err
		}
		if descriptors[1].Revents != 0 {
			if err := e.readStdout(); err != nil {
				return err
			}
		}
		if descriptors[2].Revents != 0 {
			e.readStderr()
		}
		isCheckDue := !time.Now().Before(e.watchdog.nextCheck)
		if descriptors[0].Revents != 0 || e.pidfd < 0 || isCheckDue {
			if isEmpty, err := e.reapChildren(); isEmpty || err != nil {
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

// reapChildren reports whether no child is left, and otherwise chooses the stage to wait for.
func (e *execution) reapChildren() (isEmpty bool, err error) {
	for {
		var status unix.WaitStatus
		pid, err := unix.Wait4(-1, &status, unix.WNOHANG|unix.WALL, nil)
		if errors.Is(err, unix.ECHILD) {
			closeAll(e.pidfd)
			return true, nil
		}
		if err != nil {
			return false, err
		}
		if pid == 0 {
			break
		}
		for index := range e.processes {
			if child := &e.processes[index]; child.pid == pid && child.status < 0 {
				child.status = getShellStatus(status, unix.Errno(child.request.errno))
			}
		}
	}
	if len(e.request.Shell.GetTerminalType()) > 0 && e.processes[0].status >= 0 {
		signalAll(unix.SIGKILL) // Background jobs end with an interactive shell.
	}
	closeAll(e.pidfd)
	e.pidfd = -1
	for index := len(e.processes) - 1; index >= 0 && e.pidfd < 0; index-- {
		if child := e.processes[index]; child.status < 0 {
			if e.pidfd, err = unix.PidfdOpen(child.pid, 0); err != nil {
				return false, err
			}
		}
	}
	return false, nil
}

func getShellStatus(status unix.WaitStatus, executeError unix.Errno) int {
	const notFoundStatus = 127
	switch {
	case executeError == unix.ENOENT:
		return notFoundStatus
	case status.Signaled():
		return shell.SignalStatusBase + int(status.Signal())
	}
	return status.ExitStatus()
}

func (e *execution) enforceLimits() (err error) {
	failure, err := e.watchdog.check()
	if e.limitFailure == nil {
		e.limitFailure = failure
	}
	// A stage that failed in a subshell does not end the main shell.
	if e.limitFailure != nil || e.runsBash() && e.planner.current.command.Judge(readStageReport(), 0) != nil {
		signalAll(unix.SIGKILL)
	}
	if err == nil && len(e.stdout) > 0 && time.Since(e.watchdog.start) > maxOutputDelay {
		return e.transferStdout()
	}
	return err
}

// signalAll signals every process of the PID namespace but the runner. No fork escapes it.
func signalAll(signal unix.Signal) { _ = unix.Kill(-1, signal) }

// hasNewOOMKills reports whether the memory limit has killed a process since the last call.
func (r *runner) hasNewOOMKills() (bool, error) {
	if r.oomFile < 0 {
		return false, nil
	}
	count, err := readOOMKillCount(r.oomFile)
	previous := r.oomKillCount
	r.oomKillCount = count
	return count > previous, err
}
