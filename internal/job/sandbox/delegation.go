package sandbox

import (
	"slices"
	"time"

	"golang.org/x/net/bpf"
	"golang.org/x/sys/unix"

	"github.com/mobula-store/mobula/internal/job/sandbox/seccomp"
	"github.com/mobula-store/mobula/internal/job/sandbox/trace"
)

// A child of bash that is about to execute a program can leave that to a resident. It stays stopped before its execve,
// the resident gets its arguments, descriptors and working directory, and the child then exits with the resident's
// status. Whatever could tell that from a real execve voids the execution. See journal/real-bash.md.

// Delegate chooses the residents of one execution.
type Delegate interface {
	// MayDelegate reports whether FindResident can succeed for a program at path.
	MayDelegate(path string) bool
	// FindResident returns a resident that is not busy and its message for call, or nil. isExpected reports whether
	// a status can pass without a look at the process. name is the one that the process would have.
	FindResident(call Program) (_ *Resident, message []byte, name string, isExpected func(status int) bool)
}

// delegation is the state of an execution that has begun with StartFromServer.
type delegation struct {
	// delegate is nil once the task has sent a signal, changed a resource limit or measured CPU time.
	delegate Delegate
	calls    []delegatedCall
	isUsed   bool
}

type delegatedCall struct {
	// pid is that of the stopped caller.
	pid        int
	resident   *Resident
	name       string
	isExpected func(status int) bool
}

// BuildDelegationFilter returns the seccomp filter of a shell server.
func (r *Runner) BuildDelegationFilter() []bpf.Instruction {
	var openRules []bpf.Instruction
	if r.hostPrograms.root != nil {
		openRules = trace.BuildOpenRules()
	}
	stop := bpf.RetConstant{Val: unix.SECCOMP_RET_TRACE}
	return slices.Concat(openRules,
		[]bpf.Instruction{bpf.LoadAbsolute{Off: seccomp.NumberOffset, Size: 4}},
		seccomp.CheckArgument(unix.SYS_PRLIMIT64, 2, seccomp.ReturnIfArgument(2, 0, seccomp.Allow), stop),
		seccomp.ReturnIf(bpf.JumpEqual, stop, unix.SYS_EXECVE, unix.SYS_SETRLIMIT, unix.SYS_GETRUSAGE, unix.SYS_KILL,
			unix.SYS_TKILL, unix.SYS_TGKILL, unix.SYS_RT_SIGQUEUEINFO, unix.SYS_RT_TGSIGQUEUEINFO, unix.SYS_PIDFD_SEND_SIGNAL),
		[]bpf.Instruction{seccomp.Allow})
}

// handleSyscall is a trace.SyscallHook.
func (e *Execution) handleSyscall(threadID int, number uint32, arguments [6]uint64) (isHeld bool) {
	d := &e.delegation
	if number == unix.SYS_EXECVE {
		if isHeld = e.allowsDelegation() && e.delegateCall(threadID, arguments); !isHeld {
			e.unpinThread(threadID)
		}
		return isHeld
	}
	// A resident would not inherit a limit or count for bash's time, and a stopped caller would not react to a signal.
	isSignal := !slices.Contains([]uint32{unix.SYS_PRLIMIT64, unix.SYS_SETRLIMIT, unix.SYS_GETRUSAGE}, number)
	if d.delegate = nil; len(d.calls) > 0 && isSignal {
		e.abortForRerun()
	}
	return false
}

// allowsDelegation is false once the node has got any stdout, which a rerun would repeat.
func (e *Execution) allowsDelegation() bool {
	return e.delegation.delegate != nil && e.stdoutPipe[0] >= 0 && e.CanContinue()
}

// endDelegationIfDue lets a long task go on as if it had never delegated: each finished call had a real one's effect.
func (e *Execution) endDelegationIfDue() {
	if e.tracer == nil || e.tracer.SyscallHook == nil {
		return
	}
	if len(e.delegation.calls) == 0 && e.CanContinue() && time.Since(e.watchdog.start) > maxOutputDelay {
		e.delegation, e.isProvisional = delegation{}, e.isBatched
	}
}

func (e *Execution) delegateCall(pid int, arguments [6]uint64) (isHeld bool) {
	d := &e.delegation
	caller := openCaller(pid, &e.callerBuffer)
	defer caller.close()
	call := Program{Path: caller.readString(arguments[0])}
	if !d.delegate.MayDelegate(call.Path) || !caller.runsProgram(e.Environment.BashPath) || !caller.hasDefaultSignals() {
		return false
	}
	call.Arguments = caller.readStrings(arguments[1])
	call.Environment = append(AppendStrings(nil, caller.readStrings(arguments[2])...), nil)
	if call.SubstitutionCount = caller.countSubstitutions(); caller.err != nil || len(call.Arguments) == 0 {
		return false
	}
	resident, message, name, isExpected := d.delegate.FindResident(call)
	if resident == nil {
		return false
	}
	descriptors := caller.copyDescriptors(call.SubstitutionCount)
	if caller.err != nil || sendAll(resident.socket, message, descriptors) != nil {
		return false
	}
	d.calls, d.isUsed = append(d.calls, delegatedCall{pid, resident, name, isExpected}), true
	resident.isDelegated, e.isProvisional = true, true
	return true
}

// IsBusy reports whether the resident runs a call for a child of bash.
func (s *Resident) IsBusy() bool { return s.isDelegated }

// HasDelegated reports whether a resident has run a call for a child of bash.
func (e *Execution) HasDelegated() bool { return e.delegation.isUsed }

// appendSockets adds the sockets of the calls in their order.
func (d *delegation) appendSockets(descriptors []unix.PollFd) []unix.PollFd {
	for _, call := range d.calls {
		descriptors = append(descriptors, unix.PollFd{Fd: int32(call.resident.socket), Events: unix.POLLIN})
	}
	return descriptors
}

// finishDelegatedCalls takes the polled result of appendSockets.
func (e *Execution) finishDelegatedCalls(sockets []unix.PollFd) {
	for index, socket := range slices.Backward(sockets) {
		call := e.delegation.calls[index]
		if socket.Revents == 0 {
			continue
		}
		status, isAlive := call.resident.receiveStatus(unix.MSG_DONTWAIT)
		if isAlive && status < 0 {
			continue
		}
		e.delegation.calls, call.resident.isDelegated = slices.Delete(e.delegation.calls, index, index+1), false
		if isAlive && call.isExpected(status) {
			e.readRecords()
			e.tracer.EndProcess(call.pid, call.name, status)
		} else {
			e.abortDelegation(call.resident)
		}
	}
}

// abortDelegation voids the execution because of resident, unless that has only been killed with the others.
func (e *Execution) abortDelegation(resident *Resident) {
	if e.CanContinue() {
		resident.handleLoss()
	}
	e.abortForRerun()
}

// checkDelegatedCalls takes each process that has ended.
func (e *Execution) checkDelegatedCalls(pid int) {
	e.delegation.calls = slices.DeleteFunc(e.delegation.calls, func(call delegatedCall) bool {
		isBroken := call.pid == pid || call.resident.pid == pid
		if isBroken {
			e.abortDelegation(call.resident)
		}
		return isBroken
	})
}
