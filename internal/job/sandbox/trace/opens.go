package trace

import (
	"runtime"
	"slices"
	"strings"

	"golang.org/x/net/bpf"
	"golang.org/x/sys/unix"

	"github.com/mobula-store/mobula/internal/job/sandbox/seccomp"
)

// openNumber is SYS_OPEN, which arm64 lacks.
var openNumber = map[string]uint32{"amd64": 2, "arm64": unix.SYS_OPENAT}[runtime.GOARCH]

// BuildOpenRules returns the start of a seccomp filter. It stops each call that may open a regular file only for reading,
// for Tracer.InspectOpen. Such a call fails without a tracer. Other calls than those of the open family reach the next instruction.
func BuildOpenRules() []bpf.Instruction {
	stop := bpf.RetConstant{Val: unix.SECCOMP_RET_TRACE}
	flagTests := seccomp.ReturnIf(bpf.JumpBitsSet, seccomp.Allow, unix.O_ACCMODE|unix.O_DIRECTORY|unix.O_PATH)
	return slices.Concat(
		[]bpf.Instruction{bpf.LoadAbsolute{Off: seccomp.NumberOffset, Size: 4}},
		seccomp.CheckArgument(unix.SYS_OPENAT, 2, flagTests, stop),
		seccomp.CheckArgument(openNumber, 1, flagTests, stop),
		seccomp.ReturnIf(bpf.JumpEqual, stop, unix.SYS_OPENAT2))
}

// inspectOpen reports whether c is a call of the open family.
func (t *Tracer) inspectOpen(caller *thread, c call) (isOpen bool) {
	directory, address := int32(c.arguments[0]), c.arguments[1]
	switch c.number {
	case unix.SYS_OPENAT, unix.SYS_OPENAT2:
	case uint64(openNumber):
		directory, address = unix.AT_FDCWD, c.arguments[0]
	default:
		return false
	}
	if t.InspectOpen == nil {
		return true
	}
	process, path := newProcess(caller.pid, caller.threadID), caller.readPath(address)
	switch {
	case path == "":
	case strings.HasPrefix(path, "/"):
		t.InspectOpen(process, path)
	case directory == unix.AT_FDCWD:
		t.InspectOpen(process, process.ReadDirectory()+"/"+path)
	default:
		t.InspectOpen(process, process.readDescriptorTarget(int(directory))+"/"+path)
	}
	return true
}
