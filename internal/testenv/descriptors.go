//go:build linux

package testenv

import (
	"testing"
	"unsafe"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// RunWithoutDescriptors calls run while every open in the process fails with EMFILE. The test must not be parallel.
func RunWithoutDescriptors(t *testing.T, run func()) {
	var original unix.Rlimit
	require.NoError(t, unix.Getrlimit(unix.RLIMIT_NOFILE, &original))
	// unix.Setrlimit would also change the limit that later children get.
	setLimit := func(limit unix.Rlimit) {
		_, _, errno := unix.RawSyscall(unix.SYS_SETRLIMIT, unix.RLIMIT_NOFILE, uintptr(unsafe.Pointer(&limit)), 0)
		require.Zero(t, errno)
	}
	setLimit(unix.Rlimit{Max: original.Max})
	defer setLimit(original)
	run()
}
