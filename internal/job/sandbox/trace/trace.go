// Package trace observes the creation and the end of a process's descendants at any depth, with ptrace.
//
// A tracee stops at a fork, at an execve, at a signal and at its exit, and at a system call only if a seccomp filter says so.
// Each signal is passed on unchanged,
// so a program that handles SIGSEGV itself, as a JVM does, is unaffected. See journal/process-tracing.md.
package trace

import (
	"cmp"
	"fmt"

	"golang.org/x/sys/unix"
)

const processOptions = unix.PTRACE_O_TRACEFORK | unix.PTRACE_O_TRACEVFORK | unix.PTRACE_O_TRACECLONE |
	unix.PTRACE_O_TRACEEXEC | unix.PTRACE_O_TRACEEXIT | unix.PTRACE_O_TRACESYSGOOD | unix.PTRACE_O_TRACESECCOMP

// syscallStopSignal marks the entry and the exit of a system call after PTRACE_SYSCALL.
const syscallStopSignal = unix.SIGTRAP | 0x80

// Observer receives the events of processes, not of threads. The process cannot continue until a method returns.
type Observer interface {
	// AddFork precedes all other events of pid.
	AddFork(parentPID, pid int)
	// InspectStart is called when the process has loaded a program, and has not run any of it.
	InspectStart(pid int, process Process)
	// InspectFailure is called while a process that is about to end with a non-zero status still has its descriptors.
	// It is called at most once for a process, and may be skipped after SIGKILL.
	InspectFailure(pid int, process Process, status unix.WaitStatus)
	// AddExit precedes the return of the parent's wait call.
	AddExit(pid int, status unix.WaitStatus)
}

// SyscallObserver receives further events of each thread, which cannot continue until a method returns.
type SyscallObserver interface {
	// InspectSyscall precedes a call for which a seccomp filter returns SECCOMP_RET_TRACE.
	InspectSyscall(pid, threadID int, number uint32, arguments [6]uint64)
	// InspectExec follows a successful execve.
	InspectExec(pid int)
	// InspectExit is called while an exiting thread still has its descriptors.
	InspectExit(pid, threadID int)
	// RemoveProcess follows the end of all threads of pid.
	RemoveProcess(pid int)
}

// Tracer must be used from one locked thread.
type Tracer struct {
	// Syscalls is optional, and is set before Attach.
	Syscalls SyscallObserver
	// Intercept is optional, and follows Observer.InspectStart. If it returns true, the process stays stopped.
	Intercept func(*Suspension) bool
	// InspectProgram is optional, and gets the path that a process has passed to a successful execve.
	InspectProgram func(process Process, path string)
	// InspectOpen is optional, and gets the absolute path of each call that BuildOpenRules stops.
	InspectOpen func(process Process, path string)
	// SyscallHook is optional, excludes Syscalls, and is set before Attach.
	SyscallHook SyscallHook
	// Err is set if a tracee could compute another result than without a tracer. The caller must then kill all of them.
	Err error

	observer Observer
	key      uint64
	threads  map[int]*thread
	// hasThreads is set once any process has had a second thread.
	hasThreads, isPaused bool
	// watchesAll makes each new process watched.
	watchesAll bool
}

type thread struct {
	tracee
	// pid is the ID of the thread group.
	pid int
	// precedesForkEvent is set if the thread's first stop was reported before the fork event of its creator.
	precedesForkEvent bool
	// isInspected is set in the group's leader.
	isInspected, hasEnded bool
	// hasThreads and isWatched are set in the leader: see watchProcess.
	hasThreads, isWatched bool
	// isInterrupted is set from PTRACE_INTERRUPT until the next stop.
	isInterrupted bool
	// resumeRequest is not 0 while the thread is held in a stop that has been handled.
	resumeRequest int
	resumeSignal  unix.Signal
	// isSuspended is set during a Suspension, which may leave beforeExit.
	isSuspended bool
	beforeExit  func()

	continuation *continuation
	// handledRegisters are those of the latest call that a handler has interrupted. They recur after rt_sigreturn.
	handledRegisters registers
}

// NewTracer returns a tracer that passes key as the fifth argument of each ptrace call, which a seccomp filter can check.
func NewTracer(observer Observer, key uint64) *Tracer {
	return &Tracer{observer: observer, key: key, threads: map[int]*thread{}}
}

// Attach starts to trace a process that has neither threads nor children yet. It follows InstallFilter.
func (t *Tracer) Attach(pid int) error {
	attached := &thread{tracee: tracee{pid, t.key}, pid: pid}
	if errno := attached.sendRequest(unix.PTRACE_SEIZE, processOptions); errno != 0 {
		return fmt.Errorf("trace process %d: %w", pid, errno)
	}
	if t.threads[pid] = attached; t.isPaused {
		attached.interrupt()
	}
	return nil
}

// HandleStatus takes each result of wait4 with __WALL. It resumes a tracee that has stopped.
func (t *Tracer) HandleStatus(threadID int, status unix.WaitStatus) {
	if status.Stopped() {
		t.handleStop(threadID, status)
		return
	}
	// An orphan can be reported twice: to the tracer, and to the same process as its new parent.
	ended := t.threads[threadID]
	if ended == nil || ended.hasEnded {
		return
	}
	ended.runBeforeExit()
	if ended.hasEnded = true; !ended.precedesForkEvent {
		delete(t.threads, threadID)
	}
	if ended.pid == threadID {
		if t.observer.AddExit(threadID, status); t.Syscalls != nil {
			t.Syscalls.RemoveProcess(threadID)
		}
	}
}

func (t *Tracer) handleStop(threadID int, status unix.WaitStatus) {
	if known := t.threads[threadID]; known == nil || known.hasEnded {
		t.addThread(threadID, 0).precedesForkEvent = true
	}
	stopped, event := t.threads[threadID], int(status>>16)
	pid, request, signal := stopped.pid, unix.PTRACE_CONT, unix.Signal(0)
	wasInterrupted := stopped.isInterrupted
	stopped.isInterrupted, stopped.isSuspended = false, false
	switch event {
	case 0:
		if status.StopSignal() != syscallStopSignal {
			signal = status.StopSignal()
			t.Err = cmp.Or(t.Err, stopped.handleInterruption(signal), t.inspectSignal(stopped, signal))
		} else if stopped.continuation != nil {
			stopped.handleSyscallStop()
		} else {
			stopped.interruptAfterCall()
		}
	case unix.PTRACE_EVENT_STOP:
		if status.StopSignal() != unix.SIGTRAP {
			request = unix.PTRACE_LISTEN // The process stays stopped until SIGCONT.
		}
		t.Err = cmp.Or(t.Err, stopped.handleInterruption(0))
	case unix.PTRACE_EVENT_FORK, unix.PTRACE_EVENT_VFORK:
		t.handleFork(stopped.getEventMessage(), pid)
	case unix.PTRACE_EVENT_CLONE:
		t.handleFork(stopped.getEventMessage(), 0)
	case unix.PTRACE_EVENT_SECCOMP:
		if isHeld := t.handleSyscall(stopped); isHeld {
			return
		} else if wasInterrupted {
			stopped.interrupt() // Any stop cancels the request, but its wake-up would still shorten the call.
		}
	case unix.PTRACE_EVENT_EXEC:
		// A thread that calls execve takes the ID of its leader.
		if formerID := stopped.getEventMessage(); formerID != threadID {
			delete(t.threads, formerID)
		}
		stopped.isInspected, stopped.hasThreads, stopped.continuation = false, false, nil
		if t.InspectProgram != nil {
			t.InspectProgram(newProcess(pid, threadID), stopped.readExecutedPath())
		}
		if t.observer.InspectStart(pid, newProcess(pid, threadID)); t.Syscalls != nil {
			t.Syscalls.InspectExec(pid)
		}
		if stopped.isSuspended = t.offerSuspension(stopped); stopped.isSuspended {
			stopped.resumeSignal = 0
			return
		}
	case unix.PTRACE_EVENT_EXIT:
		if stopped.runBeforeExit(); t.Syscalls != nil {
			t.Syscalls.InspectExit(pid, threadID)
		}
		exitStatus := unix.WaitStatus(stopped.getEventMessage())
		if leader := t.threads[pid]; exitStatus != 0 && leader != nil && !leader.isInspected {
			leader.isInspected = true
			t.observer.InspectFailure(pid, newProcess(pid, threadID), exitStatus)
		}
	}
	if request == unix.PTRACE_CONT && (stopped.continuation != nil || t.stopsAtEachCall(pid)) {
		request = unix.PTRACE_SYSCALL
	}
	stopped.resumeRequest, stopped.resumeSignal = request, signal
	if !t.isPaused || event == unix.PTRACE_EVENT_EXIT {
		stopped.resume()
	}
}

func (t *Tracer) handleSyscall(stopped *thread) (isHeld bool) {
	info, isRead := stopped.getSyscallInfo()
	if !isRead {
		return false // After SIGKILL the tracee skips the call.
	}
	number := info.numberOrResult
	if t.inspectOpen(stopped, call{number, info.arguments}) {
		return false
	}
	isAnnouncement := t.watchReceivers(stopped, call{number, info.arguments})
	if t.SyscallHook != nil {
		return t.SyscallHook(stopped.threadID, uint32(number), info.arguments)
	} else if t.Syscalls != nil && !isAnnouncement {
		t.Syscalls.InspectSyscall(stopped.pid, stopped.threadID, uint32(number), info.arguments)
	}
	return false
}

// handleFork takes the arguments of addThread.
func (t *Tracer) handleFork(threadID, parentPID int) {
	switch created := t.threads[threadID]; {
	case threadID == 0:
	case created == nil || !created.precedesForkEvent:
		t.addThread(threadID, parentPID)
	case created.hasEnded:
		delete(t.threads, threadID)
	default:
		created.precedesForkEvent = false
	}
}

// addThread adds a child process of parentPID. If that is 0, /proc tells whether threadID is a process, and its parent.
func (t *Tracer) addThread(threadID, parentPID int) *thread {
	created := &thread{tracee: tracee{threadID, t.key}, pid: threadID, isWatched: t.watchesAll}
	if parentPID == 0 {
		status := created.readProcFile("status")
		created.pid, parentPID = parseProcField(status, "Tgid"), parseProcField(status, "PPid")
	}
	if t.threads[threadID] = created; created.pid == threadID {
		t.observer.AddFork(parentPID, threadID)
	} else if leader := t.threads[created.pid]; leader != nil {
		t.hasThreads, leader.hasThreads = true, true
	}
	return created
}
