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
	reader, err := os.Open(fmt.Sprint("/proc/self/fd/", file.Fd()))
	if err != nil {
		return errors.Join(err, file.Close())
	}
	defer reader.Close()
	// The copies share the exclusive lock, which ends with the last of them.
	return errors.Join(
		unix.Flock(int(file.Fd()), unix.LOCK_EX), file.Close(), unix.Flock(int(reader.Fd()), unix.LOCK_SH),
	)
}
