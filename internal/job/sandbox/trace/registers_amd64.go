package trace

import "golang.org/x/sys/unix"

const syscallInstructionBytes = 2

type registers unix.PtraceRegs

// getReturningCall returns the system call from which a thread in a signal stop or an event stop is about to return.
func (r *registers) getReturningCall(tracee) (_ call, isReturning bool) {
	return call{r.Orig_rax, [6]uint64{r.Rdi, r.Rsi, r.Rdx, r.R10, r.R8, r.R9}}, int64(r.Orig_rax) >= 0
}

func (r *registers) getResult() int64 { return int64(r.Rax) }

func (r *registers) setResult(result int64) { r.Rax = uint64(result) }

// setNextCall makes the thread execute its system call instruction again, for next.
func (r *registers) setNextCall(next call) {
	r.Rip, r.Rax, r.Orig_rax = r.Rip-syscallInstructionBytes, next.number, 1<<64-1
	a := next.arguments
	r.Rdi, r.Rsi, r.Rdx, r.R10, r.R8, r.R9 = a[0], a[1], a[2], a[3], a[4], a[5]
}

// replaceCall takes a thread in a seccomp stop.
func (t tracee) replaceCall(number, argument uint64) {
	r, _ := t.getRegisters()
	r.Orig_rax, r.Rdi = number, argument
	t.setRegisters(r)
}

func isEpollWait(number uint64) bool {
	return number == unix.SYS_EPOLL_WAIT || number == unix.SYS_EPOLL_PWAIT
}
