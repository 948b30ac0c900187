package persistent

import (
	"errors"
	"fmt"
	"os"
	"unsafe"

	"golang.org/x/sys/unix"
)

// breakpointCode is int3, and then a system call that ends in another int3.
var breakpointCode = []byte{0xcc, 0x0f, 0x05, 0xcc}

// tracee is a stopped child of the runner. After its first error it does nothing.
type tracee struct {
	pid       int
	ptraceKey uint64
	memory    *os.File
	// registers are those of the last stop that was not an injected system call.
	registers unix.PtraceRegs
	// breakpoint is the address of breakpointCode.
	breakpoint uint64
	err        error
}

// attachTracee waits until a child that has called PTRACE_TRACEME has executed its program.
func attachTracee(pid int, ptraceKey uint64) *tracee {
	t := &tracee{pid: pid, ptraceKey: ptraceKey}
	if t.waitForTrap(&t.registers); t.err == nil {
		t.memory, t.err = os.OpenFile(fmt.Sprint("/proc/", pid, "/mem"), os.O_RDWR, 0)
	}
	return t
}

func (t *tracee) callPtrace(request, address uintptr, data unsafe.Pointer) {
	if t.err == nil {
		if _, _, errno := unix.RawSyscall6(unix.SYS_PTRACE, request, uintptr(t.pid), address, uintptr(data), uintptr(t.ptraceKey), 0); errno != 0 {
			t.err = fmt.Errorf("ptrace request %#x: %w", request, errno)
		}
	}
}

// waitForTrap does not reap a tracee that has ended.
func (t *tracee) waitForTrap(registers *unix.PtraceRegs) {
	var event, signal unix.Siginfo
	if t.err == nil {
		t.err = unix.Waitid(unix.P_PID, t.pid, &event, unix.WEXITED|unix.WSTOPPED|unix.WNOWAIT, nil)
	}
	if t.callPtrace(unix.PTRACE_GETSIGINFO, 0, unsafe.Pointer(&signal)); t.err == nil && signal.Signo != int32(unix.SIGTRAP) {
		t.err = fmt.Errorf("the tracee received signal %d", signal.Signo)
	}
	t.callPtrace(unix.PTRACE_GETREGS, 0, unsafe.Pointer(registers))
}

func (t *tracee) readMemory(address uint64, size int) []byte {
	data := make([]byte, size)
	if t.err == nil {
		_, t.err = t.memory.ReadAt(data, int64(address))
	}
	return data
}

func (t *tracee) writeMemory(address uint64, data []byte) {
	if t.err == nil {
		_, t.err = t.memory.WriteAt(data, int64(address))
	}
}

// runToBreakpoint returns the code that the breakpoint has replaced.
func (t *tracee) runToBreakpoint(address uint64) (original []byte) {
	t.breakpoint, original = address, t.readMemory(address, len(breakpointCode))
	t.writeMemory(address, breakpointCode)
	t.callPtrace(unix.PTRACE_CONT, 0, nil)
	if t.waitForTrap(&t.registers); t.err == nil && t.registers.Rip != address+1 {
		t.err = errors.New("the tracee stopped before its breakpoint")
	}
	return original
}

// injectSyscall makes a tracee that has reached its breakpoint execute a system call, and returns the result.
func (t *tracee) injectSyscall(number uint64, arguments ...uint64) uint64 {
	registers := t.registers
	registers.Rip, registers.Rax = t.breakpoint+1, number
	targets := [...]*uint64{&registers.Rdi, &registers.Rsi, &registers.Rdx, &registers.R10, &registers.R8, &registers.R9}
	for index, argument := range arguments {
		*targets[index] = argument
	}
	t.callPtrace(unix.PTRACE_SETREGS, 0, unsafe.Pointer(&registers))
	t.callPtrace(unix.PTRACE_CONT, 0, nil)
	if t.waitForTrap(&registers); t.err == nil && int64(registers.Rax) < 0 {
		t.err = fmt.Errorf("injected system call %d: %w", number, unix.Errno(-registers.Rax))
	}
	return registers.Rax
}

// unregisterRseq stops the kernel from writing to the tracee's memory at context switches. The C library then uses getcpu.
func (t *tracee) unregisterRseq() {
	const unregisterFlag = 1
	var configuration struct {
		address                uint64
		size, signature, flags uint32
		_                      uint32
	}
	t.callPtrace(unix.PTRACE_GET_RSEQ_CONFIGURATION, unsafe.Sizeof(configuration), unsafe.Pointer(&configuration))
	if configuration.address != 0 {
		t.injectSyscall(unix.SYS_RSEQ, configuration.address, uint64(configuration.size), unregisterFlag, uint64(configuration.signature))
	}
}

// detach resumes the tracee at address, and returns the first error of any method.
func (t *tracee) detach(address uint64) error {
	t.registers.Rip = address
	t.callPtrace(unix.PTRACE_SETREGS, 0, unsafe.Pointer(&t.registers))
	t.callPtrace(unix.PTRACE_DETACH, 0, nil)
	return t.err
}
