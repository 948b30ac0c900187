package persistent

import (
	"slices"

	"github.com/mobula-store/mobula/internal/job/sandbox/seccomp"

	"golang.org/x/net/bpf"
	"golang.org/x/sys/unix"
)

// reversibleSyscalls change nothing but descriptors, mappings and signal state, which the stub
// resets, and return nothing that tells a persistent process from a new one.
var reversibleSyscalls = []uint32{
	unix.SYS_READ, unix.SYS_WRITE, unix.SYS_PREAD64, unix.SYS_READV, unix.SYS_WRITEV, unix.SYS_LSEEK, unix.SYS_FADVISE64,
	unix.SYS_COPY_FILE_RANGE, unix.SYS_SENDFILE, unix.SYS_SPLICE, unix.SYS_POLL, unix.SYS_PIPE2, unix.SYS_DUP, unix.SYS_DUP2, unix.SYS_DUP3,
	unix.SYS_CLOSE, unix.SYS_CLOSE_RANGE, unix.SYS_RECVMSG,
	unix.SYS_STAT, unix.SYS_LSTAT, unix.SYS_FSTAT, unix.SYS_NEWFSTATAT, unix.SYS_STATX, unix.SYS_STATFS, unix.SYS_FSTATFS,
	unix.SYS_ACCESS, unix.SYS_FACCESSAT, unix.SYS_FACCESSAT2, unix.SYS_READLINK, unix.SYS_READLINKAT, unix.SYS_GETCWD,
	unix.SYS_MUNMAP, unix.SYS_MREMAP, unix.SYS_MINCORE, unix.SYS_FUTEX,
	unix.SYS_RT_SIGPROCMASK, unix.SYS_SIGALTSTACK, unix.SYS_RT_SIGRETURN, unix.SYS_RESTART_SYSCALL,
	unix.SYS_GETUID, unix.SYS_GETEUID, unix.SYS_GETGID, unix.SYS_GETEGID, unix.SYS_GETGROUPS,
	unix.SYS_UNAME, unix.SYS_SYSINFO, unix.SYS_SCHED_GETAFFINITY, unix.SYS_GETCPU, unix.SYS_GETRANDOM, unix.SYS_GETTIMEOFDAY, unix.SYS_TIME,
}

// buildFilter returns the filter of a persistent process, which adds to the runner's. exit_group and brk(0) enter the stub.
// A call that the stub could not undo, or whose result could differ in a new process, kills the process.
func buildFilter(options stubOptions) []bpf.Instruction {
	allow, kill, trap := seccomp.Allow, bpf.RetConstant{Val: unix.SECCOMP_RET_KILL_PROCESS}, bpf.RetConstant{Val: unix.SECCOMP_RET_TRAP}
	allowed := slices.Clip(reversibleSyscalls)
	if options.allowsGetpid {
		allowed = append(allowed, unix.SYS_GETPID)
	}
	if options.allowsGetpid || !options.isDelegated {
		allowed = append(allowed, unix.SYS_GETPPID, unix.SYS_GETPGRP)
	}
	if options.isDelegated {
		allowed = append(allowed, unix.SYS_FCHDIR) // The stub sets the directory for each call.
	}
	// SIGSYS is the last standard signal. The disposition of any signal may be read.
	signalTests := slices.Concat(
		seccomp.ReturnIf(bpf.JumpLessThan, allow, uint32(unix.SIGSYS)),
		[]bpf.Instruction{seccomp.LoadArgument(1, 0)}, seccomp.ReturnIfArgument(1, 0, allow))
	const temporaryFileFlag = unix.O_TMPFILE &^ unix.O_DIRECTORY
	return slices.Concat(
		[]bpf.Instruction{bpf.LoadAbsolute{Off: seccomp.NumberOffset, Size: 4}},
		seccomp.CheckArgument(unix.SYS_RT_SIGACTION, 0, signalTests, kill),
		seccomp.CheckArgument(unix.SYS_OPENAT, 2, seccomp.ReturnIf(bpf.JumpBitsSet, kill, unix.O_CREAT|unix.O_TRUNC|temporaryFileFlag), allow),
		seccomp.CheckArgument(unix.SYS_MMAP, 3, seccomp.ReturnIf(bpf.JumpBitsSet, kill, unix.MAP_FIXED), allow),
		seccomp.CheckArgument(unix.SYS_PRLIMIT64, 2, seccomp.ReturnIfArgument(2, 0, allow), kill),
		seccomp.CheckArgument(unix.SYS_IOCTL, 1, seccomp.ReturnIf(bpf.JumpEqual, allow, unix.TCGETS, unix.TCGETS2, unix.TIOCGWINSZ), kill),
		seccomp.CheckArgument(unix.SYS_FCNTL, 1, seccomp.ReturnIf(bpf.JumpEqual, allow,
			unix.F_GETFD, unix.F_SETFD, unix.F_GETFL, unix.F_SETFL, unix.F_DUPFD, unix.F_DUPFD_CLOEXEC, unix.F_GETPIPE_SZ), kill),
		// The other clocks include those of the process's CPU time.
		seccomp.CheckArgument(unix.SYS_CLOCK_GETTIME, 0, seccomp.ReturnIf(bpf.JumpEqual, allow, unix.CLOCK_REALTIME, unix.CLOCK_MONOTONIC), kill),
		seccomp.CheckArgument(unix.SYS_BRK, 0, seccomp.ReturnIfArgument(0, 0, trap), allow),
		seccomp.ReturnIf(bpf.JumpEqual, trap, unix.SYS_EXIT_GROUP),
		seccomp.ReturnIf(bpf.JumpEqual, allow, allowed...),
		[]bpf.Instruction{kill})
}
