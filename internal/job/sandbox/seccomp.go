package sandbox

import (
	"math/rand/v2"
	"runtime"
	"slices"

	"github.com/mobula-store/mobula/internal/job/sandbox/seccomp"

	"golang.org/x/net/bpf"
	"golang.org/x/sys/unix"
)

const (
	x32SyscallBit = 0x40000000

	// ptraceKeyArgument is the index of an argument that each call which needs ptraceKey ignores.
	ptraceKeyArgument = 4
)

// ptraceKey admits the runner's own calls of those. Tasks can read neither the runner's memory nor the filter.
// The runtime seeds the generator, which is ChaCha8, from the kernel.
var ptraceKey = rand.Uint64() | 1 //nolint:gosec // See above.

// The preallocating ioctls: FS_IOC_RESVSP, FS_IOC_RESVSP64 and FS_IOC_ZERO_RANGE.
var preallocationIoctls = []uint32{0x40305828, 0x4030582a, 0x40305839}

// inodeFlagIoctls would change a directory for later tasks. The second is FS_IOC_FSSETXATTR.
var inodeFlagIoctls = []uint32{unix.FS_IOC_SETFLAGS, 0x401c5820}

// allowedFcntls are Linux's own commands that act on a descriptor, a pipe or a memory file. The others let a file's owner, whom a task may share
// with the node, act on the inode: a lease or a delegation blocks every other open. 1027 and 1028 are F_DUPFD_QUERY and F_CREATED_QUERY.
var allowedFcntls = []uint32{
	unix.F_DUPFD_CLOEXEC, 1027, 1028, unix.F_GETLEASE, unix.F_SETPIPE_SZ, unix.F_GETPIPE_SZ, unix.F_ADD_SEALS, unix.F_GET_SEALS,
}

// unavailableSyscalls fail with ENOSYS. They reach state that no namespace isolates or that would outlive
// a task, or large parts of the kernel that no analysis needs. clone3 hides its flags from the filter.
var unavailableSyscalls = []uint32{
	unix.SYS_ADD_KEY, unix.SYS_REQUEST_KEY, unix.SYS_KEYCTL, unix.SYS_MQ_OPEN,
	unix.SYS_BPF, unix.SYS_PERF_EVENT_OPEN, unix.SYS_USERFAULTFD, unix.SYS_IO_URING_SETUP, unix.SYS_FANOTIFY_INIT,
	unix.SYS_OPEN_BY_HANDLE_AT, unix.SYS_SETNS, unix.SYS_CLONE3, unix.SYS_SYSLOG, unix.SYS_QUOTACTL, unix.SYS_QUOTACTL_FD,
	unix.SYS_PROCESS_VM_READV, unix.SYS_PROCESS_VM_WRITEV, unix.SYS_MEMFD_SECRET,
}

// buildSeccompFilter returns a filter that the runner and its tasks share. Mounting
// is left to the capability check, which tasks fail because they cannot create a user namespace.
func buildSeccompFilter(hasListener bool) []bpf.Instruction {
	architecture := map[string]uint32{"amd64": unix.AUDIT_ARCH_X86_64, "arm64": unix.AUDIT_ARCH_AARCH64}[runtime.GOARCH]
	program := []bpf.Instruction{
		bpf.LoadAbsolute{Off: seccomp.ArchitectureOffset, Size: 4},
		bpf.JumpIf{Cond: bpf.JumpEqual, Val: architecture, SkipTrue: 1},
		bpf.RetConstant{Val: unix.SECCOMP_RET_KILL_PROCESS},
		bpf.LoadAbsolute{Off: seccomp.NumberOffset, Size: 4},
	}
	allow, fail := seccomp.Allow, seccomp.Fail
	denyUserNamespace := seccomp.ReturnIf(bpf.JumpBitsSet, fail(unix.EPERM), unix.CLONE_NEWUSER)

	requireKey := func(number uint32, errno unix.Errno) []bpf.Instruction {
		tests := seccomp.ReturnIfArgument(ptraceKeyArgument, ptraceKey, allow)
		return seccomp.CheckArgument(number, ptraceKeyArgument, tests, fail(errno))
	}

	if hasListener {
		// The reported mask is not the real one, so a program that restores it must not be pinned to its cores.
		program = slices.Concat(program,
			seccomp.ReturnIf(bpf.JumpEqual, bpf.RetConstant{Val: unix.SECCOMP_RET_USER_NOTIF}, unix.SYS_SCHED_GETAFFINITY),
			requireKey(unix.SYS_SCHED_SETAFFINITY, 0))
	}

	return slices.Concat(program,
		seccomp.ReturnIf(bpf.JumpBitsSet, fail(unix.ENOSYS), x32SyscallBit),
		seccomp.CheckArgument(unix.SYS_CLONE, 0, denyUserNamespace, allow),
		seccomp.CheckArgument(unix.SYS_UNSHARE, 0, denyUserNamespace, allow),
		requireKey(unix.SYS_PTRACE, unix.ENOSYS), requireKey(unix.SYS_PIDFD_GETFD, unix.ENOSYS),
		// A process may change the resource limits of any other of its user, the runner included.
		seccomp.CheckArgument(unix.SYS_PRLIMIT64, 0, seccomp.ReturnIf(bpf.JumpEqual, allow, 0), fail(unix.EPERM)),
		seccomp.CheckArgument(unix.SYS_IOPRIO_SET, 2, seccomp.ReturnIf(bpf.JumpLessThan, fail(unix.EPERM), ioPriorityIdle), allow),
		seccomp.CheckArgument(unix.SYS_FCNTL, 1, slices.Concat(
			seccomp.ReturnIf(bpf.JumpLessThan, allow, unix.F_SETLEASE), seccomp.ReturnIf(bpf.JumpEqual, allow, allowedFcntls...),
			// See openClosedFile.
			[]bpf.Instruction{seccomp.LoadArgument(ptraceKeyArgument, 0)},
			seccomp.ReturnIfArgument(ptraceKeyArgument, ptraceKey, allow)), fail(unix.EINVAL)),
		// Other families, such as AF_VSOCK, are not confined by a network namespace.
		seccomp.CheckArgument(unix.SYS_SOCKET, 0,
			seccomp.ReturnIf(bpf.JumpEqual, allow, unix.AF_UNIX, unix.AF_INET, unix.AF_INET6, unix.AF_NETLINK), fail(unix.EAFNOSUPPORT)),
		// Preallocation could fill the disk between two checks of the watchdog. The C library falls back to writing.
		seccomp.CheckArgument(unix.SYS_IOCTL, 1, seccomp.ReturnIf(bpf.JumpEqual, fail(unix.EOPNOTSUPP), slices.Concat(preallocationIoctls, inodeFlagIoctls)...), allow),
		seccomp.ReturnIf(bpf.JumpEqual, fail(unix.EOPNOTSUPP), unix.SYS_FALLOCATE),
		// Flushing the node's whole file system would stall its writes, and scratch need not be durable.
		seccomp.ReturnIf(bpf.JumpEqual, fail(0), unix.SYS_SYNC, unix.SYS_SYNCFS),
		seccomp.ReturnIf(bpf.JumpEqual, fail(unix.ENOSYS), unavailableSyscalls...),
		[]bpf.Instruction{allow})
}

// installSeccompFilter applies to the calling thread and its descendants. It returns the descriptor for serveAffinityCalls,
// except before Linux 5.19, where a signal could end a call whose memory the node is writing, and under another listener.
func installSeccompFilter() (listeners []int, err error) {
	const listenerFlags = unix.SECCOMP_FILTER_FLAG_NEW_LISTENER | unix.SECCOMP_FILTER_FLAG_WAIT_KILLABLE_RECV
	if listener, err := seccomp.Install(buildSeccompFilter(true), listenerFlags); err == nil {
		return []int{listener}, nil
	}
	_, err = seccomp.Install(buildSeccompFilter(false), 0)
	return nil, err
}
