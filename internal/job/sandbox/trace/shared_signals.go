package trace

import (
	"fmt"
	"runtime"
	"slices"
	"unsafe"

	"golang.org/x/net/bpf"
	"golang.org/x/sys/unix"

	"github.com/mobula-store/mobula/internal/job/sandbox/seccomp"
)

// A signal for a whole process can wake one thread while another dequeues it. The first then returns a partial count
// without any stop. So before such a signal that it ignores can be sent, a process becomes watched: if it has several
// threads, they stop after each system call from then on. See journal/process-tracing.md.

// The ioctls that choose the receiver of SIGIO and SIGURG. Package unix lacks the first.
const fileSetOwnerIoctl, socketSetOwnerIoctl = 0x8901, unix.SIOCSPGRP

// alarmNumber is SYS_ALARM, which arm64 lacks.
var alarmNumber = map[string]uint32{"amd64": 37, "arm64": unix.SYS_SETITIMER}[runtime.GOARCH]

// InstallFilter makes the calling thread and its future descendants announce the signals that they send, and each call
// after which the kernel may send one. Such a call fails without a tracer, except for SIGKILL, SIGSTOP and SIGCONT, for
// which each thread of the target ends or stops. The sandbox has no terminals, leases, F_NOTIFY or message queues.
func InstallFilter() error {
	allow, stop := seccomp.Allow, bpf.RetConstant{Val: unix.SECCOMP_RET_TRACE}
	stopIf := func(values ...uint32) []bpf.Instruction { return seccomp.ReturnIf(bpf.JumpEqual, stop, values...) }
	allowIf := func(values ...uint32) []bpf.Instruction { return seccomp.ReturnIf(bpf.JumpEqual, allow, values...) }
	unannounced := allowIf(0, uint32(unix.SIGKILL), uint32(unix.SIGSTOP), uint32(unix.SIGCONT))
	allowUnless := func(value uint32) []bpf.Instruction { return seccomp.ReturnIf(bpf.JumpNotEqual, allow, value) }
	_, err := seccomp.Install(slices.Concat(
		[]bpf.Instruction{bpf.LoadAbsolute{Off: seccomp.NumberOffset, Size: 4}},
		seccomp.CheckArgument(unix.SYS_FCNTL, 1, stopIf(unix.F_SETOWN, unix.F_SETOWN_EX), allow),
		seccomp.CheckArgument(unix.SYS_IOCTL, 1, stopIf(fileSetOwnerIoctl, socketSetOwnerIoctl), allow),
		seccomp.CheckArgument(unix.SYS_KILL, 1, unannounced, stop),
		seccomp.CheckArgument(unix.SYS_RT_SIGQUEUEINFO, 1, unannounced, stop),
		seccomp.CheckArgument(unix.SYS_PIDFD_SEND_SIGNAL, 1, unannounced, stop),
		seccomp.CheckArgument(unix.SYS_PRCTL, 0, slices.Concat(stopIf(unix.PR_SET_CHILD_SUBREAPER),
			allowUnless(unix.PR_SET_PDEATHSIG), []bpf.Instruction{seccomp.LoadArgument(1, 0)}, unannounced), stop),
		seccomp.CheckArgument(unix.SYS_CLONE, 0, slices.Concat(
			[]bpf.Instruction{bpf.ALUOpConstant{Op: bpf.ALUOpAnd, Val: unix.CSIGNAL}}, allowIf(0, uint32(unix.SIGCHLD))), stop),
		stopIf(unix.SYS_SETITIMER, unix.SYS_TIMER_CREATE),
		seccomp.CheckArgument(alarmNumber, 0, allowIf(0), stop),
		seccomp.CheckArgument(unix.SYS_SETRLIMIT, 0, stopIf(unix.RLIMIT_CPU), allow),
		seccomp.CheckArgument(unix.SYS_PRLIMIT64, 1, slices.Concat(allowUnless(unix.RLIMIT_CPU),
			[]bpf.Instruction{seccomp.LoadArgument(2, 0)}, seccomp.ReturnIfArgument(2, 0, allow)), stop),
		[]bpf.Instruction{allow}), 0)
	return err
}

// watchReceivers precedes each call for which a filter returns SECCOMP_RET_TRACE. It reports whether InstallFilter
// announces calls with that number. A process that the kernel will signal later may ignore the signal by then, so it is
// watched whatever its handlers are.
func (t *Tracer) watchReceivers(caller *thread, c call) (isAnnouncement bool) {
	switch c.number {
	// A subreaper gets SIGCHLD for each zombie that it inherits, and clone names the signal for its child's exit.
	case unix.SYS_PRCTL, unix.SYS_CLONE, unix.SYS_SETITIMER, unix.SYS_TIMER_CREATE, uint64(alarmNumber):
		t.watchProcess(t.threads[caller.pid])
	case unix.SYS_FCNTL, unix.SYS_IOCTL: // A descriptor's owner may be any process group.
		t.watchAllProcesses()
	case unix.SYS_SETRLIMIT:
		t.watchCPULimit(caller, c.arguments[0], c.arguments[1])
	case unix.SYS_PRLIMIT64:
		t.watchCPULimit(caller, c.arguments[1], c.arguments[2])
	case unix.SYS_KILL, unix.SYS_RT_SIGQUEUEINFO, unix.SYS_PIDFD_SEND_SIGNAL:
		signal := unix.Signal(uint32(c.arguments[1]))
		if signal == 0 || signal == unix.SIGCONT {
			break
		}
		// A descriptor or a process group may stand for any process.
		candidates := t.threads
		if target := t.threads[int(int32(c.arguments[0]))]; target != nil && c.number != unix.SYS_PIDFD_SEND_SIGNAL {
			candidates = map[int]*thread{target.pid: t.threads[target.pid]}
		}
		for threadID, leader := range candidates {
			if leader != nil && leader.pid == threadID && leader.ignoresSignal(signal) {
				t.watchProcess(leader)
			}
		}
	default:
		return false
	}
	return true
}

// watchProcess accepts nil.
func (t *Tracer) watchProcess(leader *thread) {
	if leader == nil || leader.isWatched {
		return
	}
	if leader.isWatched = true; leader.hasThreads {
		t.interruptThreads(leader.pid)
	}
}

// watchAllProcesses includes the future ones.
func (t *Tracer) watchAllProcesses() {
	t.watchesAll = true
	for _, thread := range t.threads {
		t.watchProcess(t.threads[thread.pid])
	}
}

// watchCPULimit precedes the change of a resource limit. Children inherit it, and get SIGXCPU below its hard value.
func (t *Tracer) watchCPULimit(caller *thread, resource, limitAddress uint64) {
	if uint32(resource) != unix.RLIMIT_CPU {
		return
	}
	if limit, isReadable := caller.readWords(limitAddress, 2); !isReadable || limit[0] < limit[1] {
		t.watchAllProcesses()
	}
}

func (t *Tracer) stopsAtEachCall(pid int) bool {
	leader := t.threads[pid]
	return leader != nil && leader.isWatched && leader.hasThreads
}

// interruptAfterCall takes a watched thread in a system call stop. If its call may have been cut short, it gets the
// event stop that handleInterruption needs.
func (t *thread) interruptAfterCall() {
	info, isRead := t.getSyscallInfo()
	result := int64(info.numberOrResult)
	if isRead && info.operation == unix.PTRACE_SYSCALL_INFO_EXIT && (result > 0 || result == interruptedResult) {
		t.interrupt()
	}
}

// inspectSignal precedes the delivery of signal. It returns an error for an ignored one that nothing has announced
// in a process with several threads.
func (t *Tracer) inspectSignal(receiver *thread, signal unix.Signal) error {
	switch signal {
	case unix.SIGSTOP, unix.SIGTSTP, unix.SIGTTIN, unix.SIGTTOU:
		// The parent gets SIGCHLD at the stop and after SIGCONT, and the process group gets SIGHUP if it is orphaned.
		t.watchAllProcesses()
	case unix.SIGCHLD, unix.SIGCONT, unix.SIGPIPE, unix.SIGXFSZ:
		return nil // Every thread stops for the first two, and the others go to the thread that causes them.
	}
	if leader := t.threads[receiver.pid]; leader == nil || leader.isWatched || !leader.hasThreads {
		return nil
	}
	const threadDirectedCode = -6 // SI_TKILL
	var info unix.Siginfo
	isRead := receiver.accessData(unix.PTRACE_GETSIGINFO, 0, unsafe.Pointer(&info))
	if !isRead || info.Code == threadDirectedCode || !receiver.ignoresSignal(signal) {
		return nil
	}
	return fmt.Errorf("a process with several threads was sent %s, which it ignores, and which may have cut a call short",
		unix.SignalName(signal))
}

func (t tracee) ignoresSignal(signal unix.Signal) bool {
	if slices.Contains([]unix.Signal{unix.SIGCHLD, unix.SIGURG, unix.SIGWINCH}, signal) {
		return !t.hasSignalHandler(signal)
	}
	return t.isSignalInSet(signal, "SigIgn")
}
