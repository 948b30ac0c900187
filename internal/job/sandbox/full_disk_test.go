package sandbox

import (
	"errors"
	"os"
	"os/exec"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/mobula-store/mobula/internal/testenv"
)

// runOnSmallDisk repeats the calling test in a mount namespace, and there calls test with a fixture on a tmpfs of 16 MiB.
func runOnSmallDisk(t *testing.T, test func(f *fixture)) {
	const namespaceVariable = "MOBULA_TEST_SMALL_DISK"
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
