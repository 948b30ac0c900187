package blob

import (
	"unsafe"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// enableDirectIO sets O_DIRECT on file, and reports whether its file system supports that.
func enableDirectIO(file vfs.File) bool {
	if file.Fd() == vfs.InvalidFd {
		return false
	}
	_, err := unix.FcntlInt(file.Fd(), unix.F_SETFL, unix.O_DIRECT)
	return err == nil
}

// punchHole deallocates a range of file. It does nothing on an in-memory file system.
func punchHole(file vfs.File, offset, length int64) error {
	if file.Fd() == vfs.InvalidFd {
		return nil
	}
	return unix.Fallocate(int(file.Fd()), unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, offset, length)
}

// readCached fills buffer if the page cache holds all of the range. Since that cannot block,
// the Go scheduler is not told, which would wake its monitor thread for each small read.
func readCached(file vfs.File, buffer []byte, offset int64) bool {
	if file.Fd() == vfs.InvalidFd {
		return false
	}
	vector := unix.Iovec{Base: unsafe.SliceData(buffer)}
	vector.SetLen(len(buffer))
	count, _, errno := unix.RawSyscall6(unix.SYS_PREADV2, file.Fd(), uintptr(unsafe.Pointer(&vector)), 1, uintptr(offset), 0, unix.RWF_NOWAIT)
	return errno == 0 && int(count) == len(buffer)
}
