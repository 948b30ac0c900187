// Package writtenfile closes the files that a node writes for tasks to execute.
//
// A child of the node holds a copy of every descriptor until its execve, so a file can stay open for writing after its
// Close. Until then its execution fails with ETXTBSY, and afterwards inotify reports a late IN_CLOSE_WRITE.
package writtenfile

import (
	"errors"
	"fmt"
	"os"

	"golang.org/x/sys/unix"
)

// Close closes file, and returns once every copy of its descriptor is closed too. Its mode must let the owner read it.
func Close(file *os.File) error {
	// os.Open would add five system calls for each file of an image.
	reader, err := unix.Open(fmt.Sprint("/proc/self/fd/", file.Fd()), unix.O_RDONLY|unix.O_CLOEXEC, 0)
	if err != nil {
		return errors.Join(fmt.Errorf("reopen %s: %w", file.Name(), err), file.Close())
	}
	defer unix.Close(reader)
	// The copies share the exclusive lock, which ends with the last of them.
	return errors.Join(unix.Flock(int(file.Fd()), unix.LOCK_EX), file.Close(), unix.Flock(reader, unix.LOCK_SH))
}
