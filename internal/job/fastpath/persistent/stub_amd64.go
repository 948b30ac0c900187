package persistent

import (
	"encoding/binary"
	"fmt"
	"math"

	"github.com/mobula-store/mobula/internal/job/sandbox/taskenv"

	"golang.org/x/net/bpf"
	"golang.org/x/sys/unix"
)

// A stub is the code that the runner adds to a persistent process. It is the handler of the SIGSYS that replaces exit_group.
// It undoes everything that buildFilter lets a program do, reports the exit status, receives the next task's
// descriptors and arguments, and resumes the dynamic linker. Its first page is writable. Code and saved memory are not.
type stub struct {
	variablesAddress, constantsAddress uint64
	variables, constants               []byte
	// startAddress is where the process continues after the snapshot.
	startAddress uint64
}

const (
	// maxStubCodeBytes bounds the constants besides the saved memory.
	maxStubCodeBytes = 32 << 10

	// The start of the heap is zeroed rather than unmapped, which saves its page faults. Its size is malloc's first request.
	// The kernel's break is then at retainedBreakOffset, where no allocator would put it, and brk(0) reports an empty heap.
	retainedHeapBytes   = 132 << 10
	retainedBreakOffset = retainedHeapBytes - 7

	// maxDescriptorCount covers the standard descriptors, the substitutions and the working directory.
	maxDescriptorCount = taskenv.FirstSubstitutionDescriptor + 2

	standardSignalCount = 31
	signalMaskBytes     = 8
	// Values of the kernel's signal interface on amd64.
	signalIgnoreHandler = 1
	signalInfoFlag      = 0x4
	signalRestorerFlag  = 0x4000000
	signalStackDisable  = 2
	seccompSignalCode   = 1
	signalCodeOffset    = 8
	signalSyscallOffset = 24
	// The offsets of rdi and rax in struct ucontext.
	contextArgumentOffset, contextResultOffset = 104, 144
)

func (s *snapshot) getStubSize() uint64 {
	size := int(pageBytes) + maxStubCodeBytes
	for _, run := range s.runs {
		size += len(run.data)
	}
	return uint64(size)
}

func appendWords(data []byte, words ...uint64) []byte {
	for _, word := range words {
		data = binary.LittleEndian.AppendUint64(data, word)
	}
	return data
}

// addVariable and addConstant return the address of their data.
func (s *stub) addVariable(words ...uint64) uint64 {
	address := s.variablesAddress + uint64(len(s.variables))
	s.variables = appendWords(s.variables, words...)
	return address
}

func (s *stub) addConstant(data []byte) uint64 {
	address := s.constantsAddress + uint64(len(s.constants))
	s.constants = append(s.constants, data...)
	return address
}

func generateStub(saved *snapshot, mapping addressRange, options stubOptions) (*stub, error) {
	s := &stub{variablesAddress: mapping.start, constantsAddress: mapping.start + uint64(pageBytes)}
	var restoration assembler
	for _, run := range saved.runs {
		if run.data == nil {
			restoration.zeroMemory(run.addressRange)
		} else {
			restoration.copyMemory(run.addressRange, s.addConstant(run.data))
		}
	}
	filter, err := s.addFilter(buildFilter(options))
	if err != nil {
		return nil, err
	}
	status := s.addVariable(0)

	var reset assembler
	reset.loadRegister(rsp, saved.stackPointer)
	reset.callKernel(unix.SYS_CLOSE_RANGE, 0, controlDescriptor-1, 0)
	reset.callKernel(unix.SYS_CLOSE_RANGE, controlDescriptor+1, math.MaxUint32, 0)
	s.resetSignals(&reset)
	heap := addressRange{saved.programBreak, saved.programBreak + retainedHeapBytes}
	reset.callKernel(unix.SYS_BRK, heap.start+retainedBreakOffset)
	reset.unmapOthers(append(saved.mappings, mapping, heap))
	reset.zeroMemory(heap)
	reset.code = append(reset.code, restoration.code...)
	reset.callKernel(unix.SYS_GETRANDOM, saved.randomAddress, 16, 0)
	reset.callKernel(unix.SYS_WRITE, controlDescriptor, status, 1)
	// All other descriptors are closed, so those that arrive are numbered from 0.
	reset.callKernel(unix.SYS_RECVMSG, controlDescriptor, s.addMessageHeader(saved), 0)
	if directory := uint64(3 + options.substitutionCount); options.isDelegated {
		reset.callKernel(unix.SYS_FCHDIR, directory)
		reset.callKernel(unix.SYS_CLOSE, directory)
	}
	for index := range uint64(saved.layout.substitutionCount) {
		reset.callKernel(unix.SYS_DUP2, 3+index, taskenv.FirstSubstitutionDescriptor-index)
		reset.callKernel(unix.SYS_CLOSE, 3+index)
	}
	reset.loadRegister(rax, saved.programEntry)
	reset.jumpTo(saved.resumeAddress)
	resetAddress := s.addConstant(reset.code)

	var handler, restorer assembler
	handler.handleTrap(heap.start, status)
	handler.jumpTo(resetAddress)
	restorer.callKernel(unix.SYS_RT_SIGRETURN)

	action := s.addVariable(s.addConstant(handler.code), signalInfoFlag|signalRestorerFlag, s.addConstant(restorer.code), math.MaxUint64)
	var start assembler
	start.callKernel(unix.SYS_RT_SIGACTION, uint64(unix.SIGSYS), action, 0, signalMaskBytes)
	start.callKernel(unix.SYS_SECCOMP, unix.SECCOMP_SET_MODE_FILTER, unix.SECCOMP_FILTER_FLAG_SPEC_ALLOW, filter)
	start.jumpTo(resetAddress)
	s.startAddress = s.addConstant(start.code)
	if s.constantsAddress+uint64(len(s.constants)) > mapping.end {
		return nil, fmt.Errorf("the stub for %d mappings exceeds %d bytes", len(saved.mappings), maxStubCodeBytes)
	}
	return s, nil
}

// addFilter returns the address of a struct sock_fprog.
func (s *stub) addFilter(filter []bpf.Instruction) (uint64, error) {
	instructions, err := bpf.Assemble(filter)
	if err != nil {
		return 0, err
	}
	var encoded []byte
	for _, raw := range instructions {
		encoded = appendWords(encoded, uint64(raw.Op)|uint64(raw.Jt)<<16|uint64(raw.Jf)<<24|uint64(raw.K)<<32)
	}
	return s.addVariable(uint64(len(instructions)), s.addConstant(encoded)), nil
}

// addMessageHeader returns the address of a struct msghdr that scatters a message of stackLayout.encode over the stack.
func (s *stub) addMessageHeader(saved *snapshot) uint64 {
	layout, controlSize := saved.layout, unix.CmsgSpace(4*maxDescriptorCount)
	vectors := s.addVariable(saved.stackPointer+8, uint64(8*layout.pointerCount), layout.stringsAddress, uint64(layout.stringsSize))
	control := s.addVariable(make([]uint64, controlSize/8)...)
	return s.addVariable(0, 0, vectors, 2, control, uint64(controlSize), 0)
}

func (s *stub) resetSignals(a *assembler) {
	zeros := s.addConstant(appendWords(nil, 0, 0, 0, 0))
	// Ignoring a signal discards it if it is pending, as an exit would.
	a.callKernel(unix.SYS_RT_SIGACTION, uint64(unix.SIGPIPE), s.addConstant(appendWords(nil, signalIgnoreHandler, 0, 0, 0)), 0, signalMaskBytes)
	for signal := unix.Signal(1); signal <= standardSignalCount; signal++ {
		if signal != unix.SIGKILL && signal != unix.SIGSTOP && signal != unix.SIGSYS {
			a.callKernel(unix.SYS_RT_SIGACTION, uint64(signal), zeros, 0, signalMaskBytes)
		}
	}
	a.callKernel(unix.SYS_SIGALTSTACK, s.addConstant(appendWords(nil, 0, signalStackDisable, 0)), 0)
	a.callKernel(unix.SYS_RT_SIGPROCMASK, unix.SIG_SETMASK, zeros, 0, signalMaskBytes)
}
