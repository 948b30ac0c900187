package trace

import (
	"fmt"
	"slices"
	"unsafe"

	"golang.org/x/net/bpf"
	"golang.org/x/sys/unix"

	"github.com/mobula-store/mobula/internal/job/sandbox/seccomp"
)

// A signal for a whole process can wake one thread while another dequeues it. The first then returns a partial count
// without any stop. So before such a signal that it ignores can be sent, a process becomes watched: if it has several
// threads, they stop after each system call from then on. See journal/process-tracing.md.

// InstallFilter makes the calling thread and its future descendants announce the signals that they send. Such a call
// fails without a tracer, except for SIGKILL, SIGSTOP and SIGCONT, for which each thread of the target ends or stops.
func InstallFilter() error {
	stop := bpf.RetConstant{Val: unix.SECCOMP_RET_TRACE}
	unannounced := seccomp.ReturnIf(bpf.JumpEqual, seccomp.Allow,
		0, uint32(unix.SIGKILL), uint32(unix.SIGSTOP), uint32(unix.SIGCONT))
	_, err := seccomp.Install(slices.Concat(
		[]bpf.Instruction{bpf.LoadAbsolute{Off: seccomp.NumberOffset, Size: 4}},
		seccomp.CheckArgument(unix.SYS_KILL, 1, unannounced, stop),
		seccomp.CheckArgument(unix.SYS_RT_SIGQUEUEINFO, 1, unannounced, stop),
		seccomp.CheckArgument(unix.SYS_PIDFD_SEND_SIGNAL, 1, unannounced, stop),
		seccomp.CheckArgument(unix.SYS_PRCTL, 0,
			seccomp.ReturnIf(bpf.JumpEqual, stop, unix.PR_SET_CHILD_SUBREAPER), seccomp.Allow),
		[]bpf.Instruction{seccomp.Allow}), 0)
	return err
}

// watchReceivers precedes each call for which a filter returns SECCOMP_RET_TRACE. It reports whether that is
// a call of InstallFilter.
func (t *Tracer) watchReceivers(caller *thread, c call) (isAnnouncement bool) {
	switch c.number {
	case unix.SYS_PRCTL: // A subreaper gets SIGCHLD for each zombie that it inherits.
		t.watchProcess(t.threads[caller.pid])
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

// inspectSignal precedes the delivery of signal. It returns an error for an ignored one that nothing has announced,
// such as a timer's, in a process with several threads.
func (t *Tracer) inspectSignal(receiver *thread, signal unix.Signal) error {
	switch signal {
	case unix.SIGSTOP, unix.SIGTSTP, unix.SIGTTIN, unix.SIGTTOU:
		t.watchProcess(t.getParent(receiver)) // It gets SIGCHLD at the stop, and after SIGCONT.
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
