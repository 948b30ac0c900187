package blob

import (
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
