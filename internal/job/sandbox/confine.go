package sandbox

import (
	"errors"
	"fmt"
	"math"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/mobula-store/mobula/internal/job/sandbox/sandboxpb"
)

const (
	// threadLimit bounds a task's processes and threads together. The
	// watchdog enforces it, and the kernel enforces hardThreadLimit between checks.
	threadLimit     = 1024
	hardThreadLimit = 3 * threadLimit

	// sortBufferDivisor sizes GNU sort's buffer, so that several sorts in one pipeline fit in the memory limit.
	sortBufferDivisor = 4

	// noResourceLimit is RLIM_INFINITY as a signed value.
	noResourceLimit = -1

	ioPriorityWhoProcess = 1
	ioPriorityIdle       = 3 << 13
	taskNiceValue        = 19
)

// getBackstop returns a kernel limit far enough above limit that the watchdog, which can name the cause, acts first.
func getBackstop(limit int64) int64 { return 2*min(limit, math.MaxInt64/4) + 256<<20 }

// joinCgroups closes joinFiles.
func joinCgroups(joinFiles []int) error {
	defer closeAll(joinFiles...)
	for _, file := range joinFiles {
		if _, err := unix.Write(file, []byte("0")); err != nil {
			return fmt.Errorf("join cgroup: %w", err)
		}
	}
	return nil
}

// confineThread applies to the runner's main thread everything that
// tasks inherit, so that starting a task needs none of these calls.
func confineThread(setup *sandboxpb.Setup, hasCgroups bool) error {
	// /proc/stat then tells tasks from other load, which package credit relies on. SCHED_IDLE ignores SchedAttr.Nice.
	if !setup.KeepsPriority {
		if err := unix.Setpriority(unix.PRIO_PROCESS, 0, taskNiceValue); err != nil {
			return fmt.Errorf("set the nice value %d: %w", taskNiceValue, err)
		}
	}
	if !hasCgroups && !setup.KeepsPriority {
		if err := unix.SchedSetAttr(0, &unix.SchedAttr{Policy: unix.SCHED_IDLE}, 0); err != nil {
			return fmt.Errorf("set SCHED_IDLE: %w", err)
		}
	}
	if _, _, errno := unix.RawSyscall(unix.SYS_IOPRIO_SET, ioPriorityWhoProcess, 0, ioPriorityIdle); errno != 0 {
		return fmt.Errorf("set idle I/O priority: %w", errno)
	}
	return errors.Join(
		lowerLimit(unix.RLIMIT_CORE, 0),
		lowerLimit(unix.RLIMIT_NICE, 0),
		lowerLimit(unix.RLIMIT_RTPRIO, 0),
		lowerLimit(unix.RLIMIT_NPROC, hardThreadLimit),
		// A file's size is no use of the disk, so only the node's hard limit stays.
		lowerLimit(unix.RLIMIT_FSIZE, noResourceLimit),
		// Linux ignores RLIMIT_RSS, but GNU sort reads it.
		lowerLimit(unix.RLIMIT_RSS, setup.MemoryLimitBytes/sortBufferDivisor),
		unix.Prctl(unix.PR_SET_DUMPABLE, 0, 0, 0, 0),
		unix.Prctl(unix.PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0),
		setCapabilities(false),
		resetSignals())
}

func lowerLimit(resource int, value int64) error {
	var limit syscall.Rlimit
	if err := syscall.Getrlimit(resource, &limit); err != nil {
		return err
	}
	limit.Max = min(limit.Max, uint64(value))
	limit.Cur = limit.Max
	return syscall.Setrlimit(resource, &limit)
}

// setCapabilities raises or lowers the effective set, and empties the inheritable and ambient sets.
// The permitted set stays, which also keeps tasks from tracing or reprioritizing the runner.
func setCapabilities(areEffective bool) error {
	var data [2]unix.CapUserData
	for _, capability := range runnerCapabilities {
		data[0].Permitted |= 1 << capability
	}
	if areEffective {
		data[0].Effective = data[0].Permitted
	}
	return unix.Capset(&unix.CapUserHeader{Version: unix.LINUX_CAPABILITY_VERSION_3}, &data[0])
}

func runPrivileged(operation func() error) error {
	if err := setCapabilities(true); err != nil {
		return err
	}
	return errors.Join(operation(), setCapabilities(false))
}

// resetSignals removes the Go runtime's handlers. The kernel discards a signal that a task sends
// to PID 1 unless it has a handler, and a child that shares the runner's memory must run none.
func resetSignals() error {
	const signalCount, maskBytes = 64, 8
	var defaultAction [4]uint64
	for signal := uintptr(1); signal <= signalCount; signal++ {
		_, _, errno := unix.RawSyscall6(unix.SYS_RT_SIGACTION, signal, uintptr(unsafe.Pointer(&defaultAction)), 0, maskBytes, 0, 0)
		if errno != 0 && signal != uintptr(unix.SIGKILL) && signal != uintptr(unix.SIGSTOP) {
			return fmt.Errorf("reset signal %d: %w", signal, errno)
		}
	}
	return unix.PthreadSigmask(unix.SIG_SETMASK, &unix.Sigset_t{}, nil)
}
