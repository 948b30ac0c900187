package reads

import (
	"runtime"
	"slices"
	"sync"
	"unsafe"

	"github.com/mobula-store/mobula/internal/job/sandbox/seccomp"

	"golang.org/x/net/bpf"
	"golang.org/x/sys/unix"
)

// dup2Number is SYS_DUP2, which arm64 lacks.
var dup2Number = map[string]uint32{"amd64": 33, "arm64": unix.SYS_DUP3}[runtime.GOARCH]

var (
	getOffsetFilter = sync.OnceValue(func() *unix.SockFprog { return assembleFilter() })
	// No offset shows a read of an empty file or of a pipe.
	getEveryReadFilter = sync.OnceValue(func() *unix.SockFprog {
		return assembleFilter(unix.SYS_READ, unix.SYS_READV, unix.SYS_SENDFILE, unix.SYS_SPLICE, unix.SYS_COPY_FILE_RANGE)
	})
)

// GetFilter returns the seccomp filter that stops a tracee for InspectSyscall. Without a tracer those calls fail.
// The observed files must exist at the first call.
func (o *Observer) GetFilter() *unix.SockFprog {
	if o.filter == nil {
		o.filter = o.identifyFiles()
	}
	return o.filter
}

func assembleFilter(extraNumbers ...uint32) *unix.SockFprog {
	instructions, err := bpf.Assemble(buildFilter(extraNumbers))
	if err != nil {
		panic(err)
	}
	return &unix.SockFprog{Len: uint16(len(instructions)), Filter: (*unix.SockFilter)(unsafe.Pointer(&instructions[0]))}
}

// buildFilter leaves the architecture to the sandbox's own filter, whose refusals take precedence.
func buildFilter(extraNumbers []uint32) []bpf.Instruction {
	allow, stop := bpf.RetConstant{Val: unix.SECCOMP_RET_ALLOW}, bpf.RetConstant{Val: unix.SECCOMP_RET_TRACE}
	stopUnlessEqual := func(index, half, value uint32) []bpf.Instruction {
		return []bpf.Instruction{
			seccomp.LoadArgument(index, half), bpf.JumpIf{Cond: bpf.JumpEqual, Val: value, SkipTrue: 1}, stop,
		}
	}
	stopUnlessZero := func(index uint32) []bpf.Instruction {
		return slices.Concat(stopUnlessEqual(index, 0, 0), stopUnlessEqual(index, 1, 0))
	}
	program := []bpf.Instruction{bpf.LoadAbsolute{Off: seccomp.NumberOffset, Size: 4}}
	addRule := func(number uint32, tests ...bpf.Instruction) {
		program = append(program, bpf.JumpIf{Cond: bpf.JumpEqual, Val: number, SkipFalse: uint8(len(tests) + 1)})
		program = append(append(program, tests...), allow)
	}
	for _, number := range append([]uint32{
		unix.SYS_CLOSE, unix.SYS_CLOSE_RANGE, dup2Number, unix.SYS_DUP3, unix.SYS_EXECVE, unix.SYS_EXECVEAT,
		unix.SYS_PREAD64, unix.SYS_PREADV, unix.SYS_PREADV2, unix.SYS_IO_SUBMIT, unix.SYS_MREMAP,
	}, extraNumbers...) {
		addRule(number, stop)
	}
	addRule(unix.SYS_LSEEK, slices.Concat(stopUnlessZero(1), stopUnlessEqual(2, 0, unix.SEEK_CUR))...)
	addRule(unix.SYS_SENDFILE, stopUnlessZero(2)...)
	addRule(unix.SYS_SPLICE, stopUnlessZero(1)...)
	addRule(unix.SYS_COPY_FILE_RANGE, stopUnlessZero(1)...)
	addRule(unix.SYS_MMAP, seccomp.LoadArgument(3, 0),
		bpf.JumpIf{Cond: bpf.JumpBitsSet, Val: unix.MAP_ANONYMOUS, SkipTrue: 1}, stop)
	return append(program, allow)
}
