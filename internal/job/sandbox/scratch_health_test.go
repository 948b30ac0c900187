package sandbox

import (
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

const namespaceVariable = "MOBULA_TEST_SMALL_DISK"

// runOnSmallDisk repeats the calling test in a mount namespace, and there calls test with a fixture on a tmpfs of 16 MiB.
func runOnSmallDisk(t *testing.T, config Config, test func(f *fixture)) {
	if os.Getenv(namespaceVariable) != "" {
		require.NoError(t, unix.Mount("tmpfs", os.TempDir(), "tmpfs", 0, "size=16m,nr_inodes=200"))
		config.DisableCgroups = true
		test(newFixture(t, config))
		return
	}
	t.Parallel()
	command := exec.Command(ownExecutable, "-test.timeout=5m", "-test.run=^"+t.Name()+"$")
	command.Env = append(os.Environ(), namespaceVariable+"=1", "TMPDIR="+t.TempDir())
	command.SysProcAttr = &syscall.SysProcAttr{
		Cloneflags:  unix.CLONE_NEWUSER | unix.CLONE_NEWNS,
		UidMappings: []syscall.SysProcIDMap{{ContainerID: ordinaryUserID, HostID: os.Geteuid(), Size: 1}},
		GidMappings: []syscall.SysProcIDMap{{ContainerID: ordinaryUserID, HostID: os.Getegid(), Size: 1}},
		AmbientCaps: []uintptr{unix.CAP_SYS_ADMIN},
	}
	output, err := command.CombinedOutput()
	require.NoError(t, err, "%s", output)
}

// fillDisk writes a file until the disk of runOnSmallDisk is full, and returns its path.
func (f *fixture) fillDisk() string {
	path := os.TempDir() + "/filler"
	require.ErrorIs(f, os.WriteFile(path, make([]byte, 17<<20), 0o600), unix.ENOSPC)
	return path
}

func TestFullDiskDiscardsTheAttempt(t *testing.T) {
	runOnSmallDisk(t, Config{}, func(f *fixture) {
		s := f.newSandbox(Spec{})
		for _, command := range []string{"sh -c 'echo a >file; cat file'", "echo a >/output/file", "sleep 1000"} {
			s.requireOutput("echo a >file; cat file", "a\n")
			fillerPath := f.fillDisk()
			_, err := s.RunTask(t.Context(), newTask(command, nil))
			require.ErrorIs(t, err, unix.ENOSPC, command)
			require.NoError(t, os.Remove(fillerPath))
		}
		_, err := s.RunTask(t.Context(), newTask("touch {1..200} || true", nil))
		require.ErrorIs(t, err, unix.ENOSPC)
	})
}

func getFreeBytes(t *testing.T) int64 {
	var stat unix.Statfs_t
	require.NoError(t, unix.Statfs(os.TempDir(), &stat))
	return int64(stat.Bavail) * stat.Bsize
}

// A disk that is full between two checks has been nearly full at one of them.
func TestDiskBelowHalfOfItsReserveDiscardsTheAttempt(t *testing.T) {
	runOnSmallDisk(t, Config{ReserveBytes: 12 << 20}, func(f *fixture) {
		require.NoError(t, f.manager.CheckScratch())
		s := f.newSandbox(Spec{})
		s.requireOutput("chmod 0 /tmp; echo a >file; cat file", "a\n")
		require.NoError(t, os.WriteFile(os.TempDir()+"/filler", make([]byte, 11<<20), 0o600))
		_, err := s.RunTask(t.Context(), newTask("sh -c 'echo a >file; cat file'", nil))
		require.ErrorIs(t, err, unix.ENOSPC)
		require.ErrorIs(t, f.manager.CheckScratch(), unix.ENOSPC)
	})
}

// A failed ext4 still reports its free space, and the task leaves no file whose deletion could fail.
func TestFailedFileSystemDiscardsTheAttempt(t *testing.T) {
	const shutdownRequest, withoutFlush = 0x8004587d, 2 // EXT4_IOC_SHUTDOWN and EXT4_GOING_FLAGS_NOLOGFLUSH.
	t.Parallel()
	image, directory := filepath.Join(t.TempDir(), "image"), t.TempDir()
	if output, err := exec.Command("sh", "-c", `mkfs.ext4 -q "$0" 32M && mount -o loop "$0" "$1"`, image, directory).CombinedOutput(); err != nil {
		t.Skipf("this user cannot mount a file system: %s", output)
	}
	t.Cleanup(func() { require.NoError(t, unix.Unmount(directory, unix.MNT_DETACH)) })
	f := newFixture(t, Config{Directory: filepath.Join(directory, "sandboxes")})
	s := f.newSandbox(Spec{})
	const command = "sh -c 'echo a >>/tmp/file; echo done'"
	s.requireOutput(command, "done\n")
	require.NoError(t, unix.IoctlSetPointerInt(int(f.manager.lock.Fd()), shutdownRequest, withoutFlush))
	_, err := s.RunTask(t.Context(), newTask(command, nil))
	require.Error(t, err)
	require.ErrorIs(t, f.manager.CheckScratch(), unix.EIO)
}
