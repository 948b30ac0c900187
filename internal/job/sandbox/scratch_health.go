package sandbox

import (
	"errors"
	"fmt"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/mobula-store/mobula/internal/job/sandbox/sandboxpb"
)

// A program may ignore a failed write, and the kernel counts none. So an attempt counts only if its scratch file system
// had room to spare at each check, and still took a write at the end. See journal/node-health.md.

const (
	// minFreeBytes is the least margin. A file system may refuse a write while it reports a few free blocks.
	minFreeBytes      = 1 << 20
	minFreeInodeCount = 1 << 10
	// scratchFaultCode marks a Failure that discards the attempt. Its exit code is an errno.
	scratchFaultCode = "ScratchFault"
)

// probeScratch returns 0 if the file system of directory has half of reserveBytes free, and accepts a new file with data.
func probeScratch(directory int, reserveBytes int64) unix.Errno {
	var stat unix.Statfs_t
	err := unix.Fstatfs(directory, &stat)
	// A total of zero means that the file system has no such limit.
	if err == nil && stat.Blocks > 0 && int64(stat.Bavail)*stat.Bsize < max(minFreeBytes, reserveBytes/2) {
		return unix.ENOSPC
	}
	if err == nil {
		var file int
		if file, err = unix.Openat(directory, ".", unix.O_TMPFILE|unix.O_WRONLY|unix.O_CLOEXEC, 0); err == nil {
			_, err = unix.Write(file, []byte{0})
			closeAll(file)
		}
	}
	if errors.Is(err, unix.EOPNOTSUPP) {
		err = unix.Futimes(directory, nil) // The file system has no unnamed files.
	}
	errno, _ := errors.AsType[unix.Errno](err)
	return errno
}

// acceptsWrites is probeScratch without a new file. It is false wherever that may fail.
func acceptsWrites(directory int, reserveBytes int64) bool {
	var stat unix.Statfs_t
	if unix.Fstatfs(directory, &stat) != nil || int64(stat.Bavail)*stat.Bsize < max(minFreeBytes, reserveBytes) {
		return false
	}
	return stat.Ffree > minFreeInodeCount && unix.Futimes(directory, nil) == nil
}

// hasOnlyVisibleLimits reports whether acceptsWrites sees every limit of the file system of directory. That holds
// for ext4 without quotas. It precedes the seccomp filter.
func hasOnlyVisibleLimits(directory int) bool {
	const getFormatCommand, quotaTypeCount = 0x800004 << 8, 3 // Q_GETFMT, for users, groups and projects.
	var stat unix.Statfs_t
	if unix.Fstatfs(directory, &stat) != nil || stat.Type != unix.EXT4_SUPER_MAGIC {
		return false
	}
	for quotaType := range uintptr(quotaTypeCount) {
		var format uint32
		_, _, errno := unix.Syscall6(unix.SYS_QUOTACTL_FD, uintptr(directory), getFormatCommand|quotaType, 0, uintptr(unsafe.Pointer(&format)), 0, 0)
		// ENOSYS may also come from a container's seccomp filter, and is then no answer.
		if errno != unix.ESRCH && (errno != unix.ENOSYS || hasQuotaSupport()) {
			return false
		}
	}
	return true
}

func hasQuotaSupport() bool {
	return !errors.Is(unix.Access("/proc/sys/fs/quota", unix.F_OK), unix.ENOENT)
}

// checkFinalFreeSpace is checkFreeSpace at the end of a task. It creates no file where that would show nothing more:
// ext4 without a journal searches through all recently deleted inodes for each new one.
func (e *Execution) checkFinalFreeSpace() *sandboxpb.Failure {
	if e.hasOnlyVisibleLimits && acceptsWrites(e.workspace.temporary.descriptor, e.setup.ReserveBytes) {
		return nil
	}
	return e.checkFreeSpace()
}

func newScratchFault(errno unix.Errno) *sandboxpb.Failure {
	return &sandboxpb.Failure{Code: scratchFaultCode, ExitCode: int32(errno)}
}

func newScratchError(errno unix.Errno) error {
	if errno == unix.ENOSPC {
		return fmt.Errorf("the disk of tasks has no free inode, or too little space for its reserve: %w", errno)
	}
	return fmt.Errorf("the disk of tasks refuses writes: %w", errno)
}

// CheckScratch fails while the node would discard the attempts that start a process.
func (m *Manager) CheckScratch() error {
	if errno := probeScratch(int(m.lock.Fd()), m.config.ReserveBytes); errno != 0 {
		return newScratchError(errno)
	}
	return nil
}

// checkFreeSpace returns the failure that discards the attempt, or nil.
func (e *Execution) checkFreeSpace() *sandboxpb.Failure {
	if e.request.Shell != nil {
		return nil
	}
	probe := func() error {
		if errno := probeScratch(e.workspace.temporary.descriptor, e.setup.ReserveBytes); errno != 0 {
			return errno
		}
		return nil
	}
	err := probe()
	if errors.Is(err, unix.EACCES) {
		err = runPrivileged(probe) // The task has changed the directory's mode.
	}
	if err == nil {
		return nil
	}
	errno, _ := errors.AsType[unix.Errno](err)
	return newScratchFault(errno)
}

// deferScratchProbe reports whether the batch's one probe can stand for the task's. The probe's inode takes locks of the
// whole file system. A task that has left files needs its own, since their removal may end the shortage.
func (e *Execution) deferScratchProbe() bool {
	w := &e.workspace
	e.needsScratchProbe = e.isBatched && w.work.isClean() && w.output.isClean() && w.temporary.isClean()
	return e.needsScratchProbe
}
