// Package seccomp has the building blocks of seccomp filters.
package seccomp

import (
	"fmt"
	"slices"
	"unsafe"

	"golang.org/x/net/bpf"
	"golang.org/x/sys/unix"
)

// Offsets in struct seccomp_data. An argument's low half comes first.
const (
	NumberOffset       = 0
	ArchitectureOffset = 4
	argumentsOffset    = 16
)

// Allow lets the call run.
var Allow = bpf.RetConstant{Val: unix.SECCOMP_RET_ALLOW}

// Fail makes the call return errno.
func Fail(errno unix.Errno) bpf.Instruction {
	return bpf.RetConstant{Val: unix.SECCOMP_RET_ERRNO | uint32(errno)}
}

// ReturnIf returns result if the loaded word passes test with any of values.
func ReturnIf(test bpf.JumpTest, result bpf.Instruction, values ...uint32) (block []bpf.Instruction) {
	for _, value := range values {
		block = append(block, bpf.JumpIf{Cond: test, Val: value, SkipFalse: 1}, result)
	}
	return block
}

// LoadArgument loads the low half of an argument, or with half 1 the high half.
func LoadArgument(argumentIndex, half uint32) bpf.Instruction {
	return bpf.LoadAbsolute{Off: argumentsOffset + 8*argumentIndex + 4*half, Size: 4}
}

// CheckArgument decides one system call by tests on the low half of an argument.
func CheckArgument(number, argumentIndex uint32, tests []bpf.Instruction, otherwise bpf.Instruction) []bpf.Instruction {
	return slices.Concat([]bpf.Instruction{
		bpf.JumpIf{Cond: bpf.JumpEqual, Val: number, SkipFalse: uint8(len(tests) + 2)},
		LoadArgument(argumentIndex, 0),
	}, tests, []bpf.Instruction{otherwise})
}

// ReturnIfArgument returns result if all 64 bits of an argument, whose low half is loaded, equal value.
func ReturnIfArgument(argumentIndex uint32, value uint64, result bpf.Instruction) []bpf.Instruction {
	return slices.Concat(
		[]bpf.Instruction{bpf.JumpIf{Cond: bpf.JumpEqual, Val: uint32(value), SkipFalse: 3}, LoadArgument(argumentIndex, 1)},
		ReturnIf(bpf.JumpEqual, result, uint32(value>>32)))
}

// Install adds filter to the calling thread and its future descendants.
func Install(filter []bpf.Instruction, flags uintptr) (listener int, err error) {
	instructions, err := bpf.Assemble(filter)
	if err != nil {
		return -1, err
	}
	program := unix.SockFprog{Len: uint16(len(instructions)), Filter: (*unix.SockFilter)(unsafe.Pointer(&instructions[0]))}
	// Without SPEC_ALLOW, kernels before 5.16 turn on slow speculation mitigations for every task.
	flags |= unix.SECCOMP_FILTER_FLAG_SPEC_ALLOW
	result, _, errno := unix.RawSyscall(unix.SYS_SECCOMP, unix.SECCOMP_SET_MODE_FILTER,
		flags, uintptr(unsafe.Pointer(&program)))
	if errno != 0 {
		return -1, fmt.Errorf("install seccomp filter: %w", errno)
	}
	return int(result), nil
}
