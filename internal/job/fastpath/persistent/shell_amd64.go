package persistent

import (
	"debug/elf"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"slices"

	"golang.org/x/sys/unix"

	"github.com/mobula-store/mobula/internal/job/sandbox"
)

const (
	// A fork gets the descriptors 0 to startupDescriptor.
	startupDescriptor = 3
	serverDescriptor  = startupDescriptor + 1
	// maxStartupStops bounds the entries and exits of system calls before bash opens StartupPath.
	maxStartupStops = 10_000
	// shellServerBytes is an estimate of what an idle server occupies.
	shellServerBytes = 1 << 20

	auxiliaryEntry = 9 // AT_ENTRY
)

// installShellServer takes a bash that was spawned like the child of installStub.
func installShellServer(runner *sandbox.Runner, pid int, ptraceKey uint64) (memoryBytes int64, err error) {
	t := attachTracee(pid, ptraceKey)
	defer t.memory.Close()
	// Each fork copies the page table of a mapping that has been written to. That of the linker is short.
	t.breakpoint = t.registers.Rip
	t.runToStartupFile()
	pidAddress := t.findPIDVariable()
	opening := t.registers
	originalCode := t.readMemory(t.breakpoint, len(breakpointCode))
	t.writeMemory(t.breakpoint, breakpointCode)
	size := 2 * uint64(pageBytes)
	base := t.injectSyscall(unix.SYS_MMAP,
		0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS, ^uint64(0), 0)
	s, err := generateShellStub(runner, base, &opening, pidAddress)
	if err != nil {
		return 0, err
	}
	t.writeMemory(base, s.variables)
	t.writeMemory(s.constantsAddress, s.constants)
	t.injectSyscall(unix.SYS_MPROTECT, s.constantsAddress, uint64(pageBytes), unix.PROT_READ|unix.PROT_EXEC)
	t.writeMemory(t.breakpoint, originalCode)
	return shellServerBytes, t.detach(s.startAddress)
}

// runToStartupFile leaves the tracee at the exit of the call that has failed to open StartupPath.
func (t *tracee) runToStartupFile() {
	for range maxStartupStops {
		t.callPtrace(unix.PTRACE_SYSCALL, 0, nil)
		if t.waitForTrap(&t.registers); t.err != nil {
			return
		}
		isFailedOpen := t.registers.Orig_rax == unix.SYS_OPENAT && int64(t.registers.Rax) == -int64(unix.ENOENT)
		if isFailedOpen && string(t.readMemory(t.registers.Rsi, len(StartupPath)+1)) == StartupPath+"\x00" {
			return
		}
	}
	t.err = errors.New("bash does not open " + StartupPath)
}

// findPIDVariable returns the address of $$, which bash exports for its loadable builtins.
func (t *tracee) findPIDVariable() (address uint64) {
	if t.err != nil {
		return 0
	}
	file, err := elf.Open(fmt.Sprint("/proc/", t.pid, "/exe"))
	if t.err = err; err != nil {
		return 0
	}
	defer file.Close()
	symbols, _ := file.DynamicSymbols()
	vector, _ := os.ReadFile(fmt.Sprint("/proc/", t.pid, "/auxv"))
	index := slices.IndexFunc(symbols, func(symbol elf.Symbol) bool { return symbol.Name == "dollar_dollar_pid" })
	for entry := range slices.Chunk(vector, 16) {
		if index >= 0 && binary.LittleEndian.Uint64(entry) == auxiliaryEntry {
			address = binary.LittleEndian.Uint64(entry[8:]) - file.Entry + symbols[index].Value
		}
	}
	if binary.LittleEndian.Uint32(t.readMemory(address, 4)) != uint32(t.pid) {
		t.err = errors.New("bash does not export dollar_dollar_pid")
	}
	return address
}

// generateShellStub returns the server's loop. Each fork continues with the registers of opening, as if that call had
// returned startupDescriptor.
func generateShellStub(runner *sandbox.Runner, base uint64, opening *unix.PtraceRegs, pidAddress uint64) (*stub, error) {
	s := &stub{variablesAddress: base, constantsAddress: base + uint64(pageBytes)}
	filter, err := s.addFilter(runner.BuildDelegationFilter())
	if err != nil {
		return nil, err
	}
	reply, controlSize := s.addVariable(0), unix.CmsgSpace(4*(startupDescriptor+1))
	vector, control := s.addVariable(reply, 1), s.addVariable(make([]uint64, controlSize/8)...)
	header := s.addVariable(0, 0, vector, 1, control, uint64(controlSize), 0)

	var child assembler
	child.callKernel(unix.SYS_CLOSE, serverDescriptor)
	child.callKernel(unix.SYS_PRCTL, unix.PR_SET_DUMPABLE, 1)
	for index, value := range []uint64{opening.Rdi, opening.Rsi, opening.Rdx, opening.R10, opening.R8, opening.R9} {
		child.loadRegister(argumentRegisters[index], value)
	}
	child.loadRegister(rax, startupDescriptor)
	child.jumpTo(opening.Rip)
	var fork assembler
	fork.jumpTo(s.addConstant(child.code))

	var loop assembler
	loop.callKernel(unix.SYS_CLOSE_RANGE, 0, startupDescriptor, 0)
	loop.callKernel(unix.SYS_RECVMSG, serverDescriptor, header, 0)
	loop.abortUnless(0x75) // jnz
	const flags = unix.CLONE_PARENT | unix.CLONE_PARENT_SETTID | unix.CLONE_CHILD_SETTID | uint64(unix.SIGCHLD)
	loop.callKernel(unix.SYS_CLONE, flags, 0, reply, pidAddress)
	loop.emit(0x75, byte(len(fork.code))) // jnz
	loop.emit(fork.code...)
	loop.callKernel(unix.SYS_WRITE, serverDescriptor, reply, 4)
	loopAddress := s.constantsAddress + uint64(len(s.constants))
	loop.jumpTo(loopAddress)
	s.addConstant(loop.code)

	var start assembler
	start.callKernel(unix.SYS_DUP3, 0, serverDescriptor, 0)
	start.callKernel(unix.SYS_PRCTL, unix.PR_SET_DUMPABLE, 0) // No task can open its memory or its socket.
	start.callKernel(unix.SYS_SECCOMP, unix.SECCOMP_SET_MODE_FILTER, unix.SECCOMP_FILTER_FLAG_SPEC_ALLOW, filter)
	start.callKernel(unix.SYS_WRITE, serverDescriptor, reply, 1)
	start.jumpTo(loopAddress)
	s.startAddress = s.addConstant(start.code)
	return s, nil
}
