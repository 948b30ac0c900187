package trace

import (
	"os"
	"strconv"
	"unsafe"

	"golang.org/x/sys/unix"
)

// The kernel queues even an ignored signal for a tracee, so a child's SIGCHLD cuts a blocked write short, which it
// never does without a tracer. Programs such as python3 -u then lose the rest. So the thread writes the remainder
// before it returns to the program. See journal/process-tracing.md.

// restartResult is -ERESTARTNOINTR, with which the kernel repeats a system call.
const restartResult = 1<<64 - 513

// shortWrite is a write whose remainder is in progress.
type shortWrite struct {
	// registers are those with which the first part returned.
	registers  unix.PtraceRegs
	hasEntered bool
}

// accessRegisters takes PTRACE_GETREGS or PTRACE_SETREGS. It fails only if SIGKILL has resumed the tracee.
func (t *Tracer) accessRegisters(request uintptr, threadID int, registers *unix.PtraceRegs) bool {
	_, _, errno := unix.RawSyscall6(unix.SYS_PTRACE,
		request, uintptr(threadID), 0, uintptr(unsafe.Pointer(registers)), uintptr(t.key), 0)
	return errno == 0
}

// continueShortWrite takes a thread that is about to get signal, or to continue after a stop if that is 0.
func (t *Tracer) continueShortWrite(threadID int, signal unix.Signal) {
	var registers unix.PtraceRegs
	// The write itself raises these two, and would raise them again.
	if signal == unix.SIGPIPE || signal == unix.SIGXFSZ || !t.accessRegisters(unix.PTRACE_GETREGS, threadID, &registers) {
		return
	}
	isWrite := registers.Orig_rax == unix.SYS_WRITE || registers.Orig_rax == unix.SYS_SENDTO
	isShort := int64(registers.Rax) > 0 && registers.Rax < registers.Rdx
	if !isWrite || !isShort || hasSignalHandler(threadID, signal) {
		return
	}
	t.threads[threadID].shortWrite = &shortWrite{registers: registers}
	registers.Rsi, registers.Rdx, registers.Rax = registers.Rsi+registers.Rax, registers.Rdx-registers.Rax, restartResult
	t.accessRegisters(unix.PTRACE_SETREGS, threadID, &registers)
}

// advanceShortWrite takes each stop of a thread that has a shortWrite. Unless the thread enters the call, it gets
// its original registers back, with the size of both parts as the result.
func (t *Tracer) advanceShortWrite(threadID int, isSyscallStop bool) {
	write := t.threads[threadID].shortWrite
	if isSyscallStop && !write.hasEntered {
		write.hasEntered = true
		return
	}
	var registers unix.PtraceRegs
	if isSyscallStop && t.accessRegisters(unix.PTRACE_GETREGS, threadID, &registers) {
		write.registers.Rax += uint64(max(0, int64(registers.Rax)))
	}
	t.accessRegisters(unix.PTRACE_SETREGS, threadID, &write.registers)
	t.threads[threadID].shortWrite = nil
}

func hasSignalHandler(threadID int, signal unix.Signal) bool {
	status, _ := os.ReadFile("/proc/" + strconv.Itoa(threadID) + "/status")
	mask, _ := strconv.ParseUint(getStatusField(string(status), "SigCgt"), 16, 64)
	return signal > 0 && mask>>(signal-1)&1 != 0
}
