package sandbox

import (
	"errors"
	"os"
	"os/exec"
	"runtime"
	"syscall"
	"testing"
	"unsafe"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/mobula-store/mobula/internal/testenv"
)

const namespaceVariable = "MOBULA_TEST_SMALL_DISK"

// runOnSmallDisk repeats the calling test in a mount namespace, and there calls test with a fixture on a tmpfs of 16 MiB.
func runOnSmallDisk(t *testing.T, test func(f *fixture)) {
	if os.Getenv(namespaceVariable) != "" {
		require.NoError(t, unix.Mount("tmpfs", os.TempDir(), "tmpfs", 0, "size=16m,nr_inodes=200"))
		test(newFixture(t, Config{DisableCgroups: true}))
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
	runOnSmallDisk(t, func(f *fixture) {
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

// callbackWriter calls itself for each write.
type callbackWriter func(data []byte)

func (w callbackWriter) Write(data []byte) (int, error) {
	w(data)
	return len(data), nil
}

func TestKnownBugDiskThatIsFullBetweenChecksIsMissed(t *testing.T) {
	runOnSmallDisk(t, func(f *fixture) {
		s := f.newSandbox(Spec{Limits: Limits{CPU: 64}}) // The runner must not have stopped the task for its CPU time.
		stdin, stdinWriter, err := NewStdinPipe()
		require.NoError(t, err)
		defer stdin.Close()
		defer stdinWriter.Close()
		signalRunner := func(signal unix.Signal) {
			connection, err := s.runner.process.SyscallConn()
			require.NoError(t, err)
			require.NoError(t, connection.Control(func(pidfd uintptr) { require.NoError(t, unix.PidfdSendSignal(int(pidfd), signal, nil, 0)) }))
		}
		var fillerPath string
		var violation error
		// A stopped runner makes no check.
		task := Task{Command: "echo ready; read -r line; echo a >file || echo ignored", Stdin: stdin, Stdout: callbackWriter(func(data []byte) {
			if fillerPath == "" {
				signalRunner(unix.SIGSTOP)
				fillerPath = f.fillDisk()
				_, err := stdinWriter.WriteString("\n")
				require.NoError(t, errors.Join(err, stdinWriter.Close()))
				return
			}
			require.Equal(t, "ignored\n", string(data))
			require.NoError(t, os.Remove(fillerPath))
			signalRunner(unix.SIGCONT)
		})}
		if failure, err := s.RunTask(t.Context(), task); failure == nil && err == nil {
			violation = errors.New("the task succeeded after a write had failed with ENOSPC")
		}
		testenv.ExpectBug(t, "N333", violation)
	})
}

// An I/O error needs root, so a seccomp filter of the node returns EIO for each open that appends to a new file.
func TestKnownBugAttemptOnAFailedFileSystemCounts(t *testing.T) {
	if os.Getenv(namespaceVariable) != "" {
		const flagsOffset = 32 // The third argument in seccomp_data.
		filter := []unix.SockFilter{
			{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS},
			{Code: unix.BPF_JMP | unix.BPF_JEQ, K: unix.SYS_OPENAT, Jf: 3},
			{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS, K: flagsOffset},
			{Code: unix.BPF_JMP | unix.BPF_JEQ, K: unix.O_WRONLY | unix.O_CREAT | unix.O_APPEND, Jf: 1},
			{Code: unix.BPF_RET, K: unix.SECCOMP_RET_ERRNO | uint32(unix.EIO)},
			{Code: unix.BPF_RET, K: unix.SECCOMP_RET_ALLOW},
		}
		runtime.LockOSThread()
		require.NoError(t, unix.Prctl(unix.PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0))
		program := unix.SockFprog{Len: uint16(len(filter)), Filter: &filter[0]}
		_, _, errno := unix.Syscall(unix.SYS_SECCOMP, unix.SECCOMP_SET_MODE_FILTER, unix.SECCOMP_FILTER_FLAG_TSYNC, uintptr(unsafe.Pointer(&program)))
		require.Zero(t, errno)
		runtime.UnlockOSThread()
	}
	runOnSmallDisk(t, func(f *fixture) {
		var output []byte
		task := newTask("bash -c 'echo a 2>&1 >>/tmp/file; echo done'", nil)
		task.Stdout = callbackWriter(func(data []byte) { output = append(output, data...) })
		var violation error
		if failure, err := f.newSandbox(Spec{}).RunTask(t.Context(), task); failure == nil && err == nil {
			violation = errors.New("the task succeeded after a write had failed with EIO")
		}
		require.Contains(t, string(output), "Input/output error")
		testenv.ExpectBug(t, "N346", violation)
	})
}
