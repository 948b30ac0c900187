package trace

import "golang.org/x/sys/unix"

// SyscallHook receives each call for which a seccomp filter returns SECCOMP_RET_TRACE. If it returns true, the thread
// stays stopped before the call until EndProcess.
type SyscallHook func(threadID int, number uint32, arguments [6]uint64) (isHeld bool)

// EndProcess makes a process of one thread, which the SyscallHook holds, exit with status in place of its call.
// The observer sees it under name.
func (t *Tracer) EndProcess(pid int, name string, status int) {
	held := t.threads[pid]
	if held == nil {
		return // SIGKILL has ended it.
	}
	held.replaceCall(unix.SYS_EXIT_GROUP, uint64(status))
	waitStatus := unix.WaitStatus(status << 8)
	if held.isInspected = true; status != 0 {
		exiting := newProcess(pid, pid)
		exiting.name = name
		t.observer.InspectFailure(pid, exiting, waitStatus)
	}
	if t.hasThreads { // See Wait.
		_ = held.sendRequest(unix.PTRACE_CONT, 0)
		return
	}
	// Its end is certain, so its last two events are not worth a wake-up each.
	delete(t.threads, pid)
	t.observer.AddExit(pid, waitStatus)
	_ = held.sendRequest(unix.PTRACE_DETACH, 0)
}
