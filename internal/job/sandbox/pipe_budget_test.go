package sandbox

import (
	"fmt"
	"io"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/semaphore"
)

// exhaustPipePagesCommand stands for many tasks. It holds its pipes until its stdin ends.
const exhaustPipePagesCommand = `python3 -c '
import contextlib, fcntl, os, sys
with contextlib.suppress(PermissionError):
    for _ in range(2000):
        reader, writer = os.pipe()
        os.close(writer)
        fcntl.fcntl(reader, fcntl.F_SETPIPE_SZ, 512 << 10)
pipes = [os.pipe() for _ in range(32)]
print("ready", flush=True)
sys.stdin.read()'`

// rerunAsExclusiveUser repeats the test under an ID that no other test uses, since the kernel accounts pipes by user ID.
// It returns false in that repetition.
func rerunAsExclusiveUser(t *testing.T, userID uint32) (hasRerun bool) {
	if os.Geteuid() == int(userID) {
		return false
	}
	if pageLimit := readPipePageLimit(); os.Geteuid() != 0 || pageLimit == 0 || pageLimit*pageBytes > 2000*512<<10 {
		t.Skip("the test needs root, and an fs.pipe-user-pages-soft that exhaustPipePagesCommand reaches")
	}
	t.Parallel()
	command := exec.Command(ownExecutable, "-test.timeout=5m", "-test.run=^"+t.Name()+"$")
	command.Dir = "/"
	command.SysProcAttr = &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: userID, Gid: userID}}
	output, err := command.CombinedOutput()
	require.NoError(t, err, "%s", output)
	return true
}

func TestTaskThatIsBlockedOnAShrunkenPipeContinuesAfterTheOtherJob(t *testing.T) {
	if rerunAsExclusiveUser(t, ordinaryUserID+2) {
		return
	}
	f := newFixture(t, Config{})
	s, other := f.newSandbox(Spec{}), f.newSandbox(Spec{})
	s.requirePrograms("python3")
	reader, writer := io.Pipe()
	task := newTask(`python3 -c '
import fcntl, os
reader, writer = os.pipe()
print(fcntl.fcntl(reader, fcntl.F_GETPIPE_SZ), flush=True)
print(os.write(writer, bytes(60000)))'`, nil)
	task.Stdout = writer
	var pipeBytes, writtenSize int64
	_, err := other.runSuspendedTask(exhaustPipePagesCommand, func() {
		go func() {
			failure, err := s.RunTask(t.Context(), task)
			writer.CloseWithError(fmt.Errorf("the task has ended with %+v, %w", failure, err))
		}()
		_, _ = fmt.Fscanln(reader, &pipeBytes)
	})
	require.NoError(t, err)
	require.Equal(t, shrunkenPipePages*pageBytes, pipeBytes)
	_, err = fmt.Fscanln(reader, &writtenSize)
	require.NoError(t, err)
	require.EqualValues(t, 60000, writtenSize)
}

func TestTasksBeyondThePipeBudgetKeepDefaultPipes(t *testing.T) {
	if rerunAsExclusiveUser(t, ordinaryUserID+3) {
		return
	}
	f := newFixture(t, Config{})
	f.manager.pipeBudget = semaphore.NewWeighted(1)
	s, other := f.newSandbox(Spec{}), f.newSandbox(Spec{})
	s.requirePrograms("python3")
	// The write ends only after the node has taken over stdout.
	getPipeSizes := func() string {
		output, failure := s.runTask(Task{Stdin: strings.NewReader(""), Command: `python3 -c '
import fcntl, os
os.write(1, b" " * (1 << 20))
print(*(fcntl.fcntl(descriptor, fcntl.F_GETPIPE_SZ) for descriptor in (0, 1)))'`})
		require.Nil(t, failure)
		return strings.TrimSpace(output)
	}
	_, err := other.runSuspendedTask("echo ready; cat", func() {
		require.Equal(t, fmt.Sprint(defaultPipePages*pageBytes, defaultPipePages*pageBytes), getPipeSizes())
	})
	require.NoError(t, err)
	require.Equal(t, fmt.Sprint(streamPipeBytes, streamPipeBytes), getPipeSizes())
}
