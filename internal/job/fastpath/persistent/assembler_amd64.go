package persistent

import (
	"cmp"
	"slices"

	"golang.org/x/sys/unix"
)

// The numbers of the registers in an instruction.
const (
	rax, rcx, rdx, rsp, rsi, rdi, r8, r9, r10 = 0, 1, 2, 4, 6, 7, 8, 9, 10
)

var argumentRegisters = [...]byte{rdi, rsi, rdx, r10, r8, r9}

// assembler emits amd64 code that uses no stack and no relative address outside itself.
type assembler struct{ code []byte }

func (a *assembler) emit(code ...byte) { a.code = append(a.code, code...) }

func (a *assembler) loadRegister(register byte, value uint64) {
	a.emit(0x48|register>>3, 0xb8|register&7) // movabs $value,%register
	a.code = appendWords(a.code, value)
}

// abortUnless ends the process unless the short conditional jump with this opcode is taken.
func (a *assembler) abortUnless(jumpOpcode byte) {
	a.emit(jumpOpcode, 7)
	a.emit(0xb8, unix.SYS_EXIT, 0, 0, 0, 0x0f, 0x05) // mov $SYS_exit,%eax; syscall
}

// callKernel ends the process if the system call fails.
func (a *assembler) callKernel(number uint64, arguments ...uint64) {
	for index, argument := range arguments {
		a.loadRegister(argumentRegisters[index], argument)
	}
	a.loadRegister(rax, number)
	a.emit(0x0f, 0x05, 0x48, 0x85, 0xc0) // syscall; test %rax,%rax
	a.abortUnless(0x79)                  // jns
}

func (a *assembler) jumpTo(address uint64) {
	a.loadRegister(rcx, address)
	a.emit(0xff, 0xe1) // jmp *%rcx
}

func (a *assembler) copyMemory(destination addressRange, source uint64) {
	a.loadRegister(rdi, destination.start)
	a.loadRegister(rcx, destination.end-destination.start)
	a.loadRegister(rsi, source)
	a.emit(0xf3, 0xa4) // rep movsb
}

func (a *assembler) zeroMemory(destination addressRange) {
	a.loadRegister(rdi, destination.start)
	a.loadRegister(rcx, destination.end-destination.start)
	a.loadRegister(rax, 0)
	a.emit(0xf3, 0xaa) // rep stosb
}

// unmapOthers unmaps all addresses outside kept.
func (a *assembler) unmapOthers(kept []addressRange) {
	slices.SortFunc(kept, func(first, second addressRange) int { return cmp.Compare(first.start, second.start) })
	var start uint64
	for _, next := range append(kept, addressRange{start: userAddressLimit}) {
		if next.start > start {
			a.callKernel(unix.SYS_MUNMAP, start, next.start-start)
		}
		start = next.end
	}
}

// handleTrap is the start of the handler of SIGSYS. It answers brk(0) and returns, or stores the status of exit_group and goes on.
func (a *assembler) handleTrap(heapStart, statusAddress uint64) {
	var query assembler
	query.callKernel(unix.SYS_BRK, 1) // An invalid address returns the break too. The call preserves rdx.
	query.loadRegister(rcx, heapStart+retainedBreakOffset)
	query.loadRegister(rsi, heapStart)
	query.emit(0x48, 0x39, 0xc8, 0x48, 0x0f, 0x44, 0xc6)             // cmp %rcx,%rax; cmove %rsi,%rax
	query.emit(0x48, 0x89, 0x82, contextResultOffset, 0, 0, 0, 0xc3) // mov %rax,contextResultOffset(%rdx); ret

	a.emit(0x83, 0x7e, signalCodeOffset, seccompSignalCode) // cmpl $seccompSignalCode,signalCodeOffset(%rsi)
	a.abortUnless(0x74)                                     // je
	a.emit(0x83, 0x7e, signalSyscallOffset, unix.SYS_BRK)   // cmpl $SYS_brk,signalSyscallOffset(%rsi)
	a.emit(0x75, byte(len(query.code)))                     // jne
	a.emit(query.code...)
	a.emit(0x48, 0x8b, 0x42, contextArgumentOffset) // mov contextArgumentOffset(%rdx),%rax
	a.loadRegister(rcx, statusAddress)
	a.emit(0x48, 0x89, 0x01) // mov %rax,(%rcx)
}
