package trace

import (
	"strconv"
	"strings"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	syscallInstructionBytes = 4
	syscallInstruction      = 0xd4000001 // svc #0
	numberRegister          = 8
)

type registers unix.PtraceRegs

// getReturningCall returns the system call from which a thread in a signal stop or an event stop is about to return.
//
// By then the kernel has cleared the thread's call number, and the result has replaced the first argument.
// The kernel keeps a copy of that, which /proc shows only while the number is set.
func (r *registers) getReturningCall(t tracee) (_ call, isReturning bool) {
	code, isReadable := t.readWords(r.Pc-2*syscallInstructionBytes, 1)
	if !isReadable || code[0]>>32 != syscallInstruction {
		return call{}, false
	}
	returning := call{r.Regs[numberRegister], [6]uint64(r.Regs[:6])}
	t.setCallNumber(uint32(returning.number))
	fields := strings.Fields(t.readProcFile("syscall"))
	t.setCallNumber(1<<32 - 1)
	if len(fields) <= len(returning.arguments) {
		return call{}, false
	}
	var err error
	returning.arguments[0], err = strconv.ParseUint(fields[1], 0, 64)
	return returning, err == nil
}

func (r *registers) getResult() int64 { return int64(r.Regs[0]) }

func (r *registers) setResult(result int64) { r.Regs[0] = uint64(result) }

// setNextCall makes the thread execute its system call instruction again, for next.
func (r *registers) setNextCall(next call) {
	r.Pc, r.Regs[numberRegister] = r.Pc-syscallInstructionBytes, next.number
	copy(r.Regs[:], next.arguments[:])
}

func (t tracee) setCallNumber(number uint32) {
	t.accessRegisterSet(unix.PTRACE_SETREGSET, unix.NT_ARM_SYSTEM_CALL, unsafe.Pointer(&number), int(unsafe.Sizeof(number)))
}

// replaceCall takes a thread in a seccomp stop.
func (t tracee) replaceCall(number, argument uint64) {
	r, _ := t.getRegisters()
	r.Regs[0] = argument
	t.setRegisters(r)
	t.setCallNumber(uint32(number))
}

func isEpollWait(number uint64) bool { return number == unix.SYS_EPOLL_PWAIT }
