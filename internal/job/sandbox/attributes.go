package sandbox

import (
	"errors"
	"slices"
	"strings"

	"golang.org/x/sys/unix"
)

// listTaskAttributes returns the extended attributes of a directory that a task can have set. An overlay keeps its own on its upper layer.
func listTaskAttributes(descriptor int, isUpperLayer bool) []string {
	size, _ := unix.Flistxattr(descriptor, nil)
	if size <= 0 {
		return nil
	}
	names := make([]byte, size)
	size, _ = unix.Flistxattr(descriptor, names)
	return slices.DeleteFunc(strings.Split(string(names[:max(size, 0)]), "\x00"), func(name string) bool {
		isOverlayAttribute := isUpperLayer && strings.HasPrefix(name, "user.overlay.") && !strings.HasPrefix(name, "user.overlay.overlay.")
		return isOverlayAttribute || !strings.HasPrefix(name, "user.") && !strings.HasPrefix(name, "system.posix_acl_")
	})
}

// resetAttributes restores the directory's mode and extended attributes.
func (d *writableDirectory) resetAttributes() (err error) {
	for _, name := range listTaskAttributes(d.descriptor, d.isUpperLayer) {
		err = errors.Join(err, unix.Fremovexattr(d.descriptor, name))
	}
	return errors.Join(err, unix.Fchmod(d.descriptor, directoryMode))
}
