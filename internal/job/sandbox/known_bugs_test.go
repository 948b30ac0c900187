package sandbox

import (
	"fmt"
	"io"
	"os"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/internal/testenv"
)

// runSuspendedTask runs a command that prints a line and then reads its stdin, which ends when whileSuspended has returned.
func (s testSandbox) runSuspendedTask(command string, whileSuspended func()) (output string, err error) {
	reader, writer := io.Pipe()
	defer writer.Close()
	var stdout strings.Builder
	task := Task{Command: command, Stdin: reader}
	task.Stdout = writerFunc(func(data []byte) (int, error) {
		if stdout.Len() == 0 {
			defer writer.Close()
			whileSuspended()
		}
		return stdout.Write(data)
	})
	failure, err := s.RunTask(s.Context(), task)
	require.Nil(s, failure)
	return stdout.String(), err
}

func TestKnownBugAnotherJobShrinksATasksPipes(t *testing.T) {
	if rerunAsExclusiveUser(t, ordinaryUserID+1) {
		return
	}
	f := newFixture(t, Config{})
	s, other := f.newSandbox(Spec{}), f.newSandbox(Spec{})
	s.requirePrograms("python3")
	var pipeSize string
	_, err := other.runSuspendedTask(exhaustPipePagesCommand, func() {
		pipeSize, _ = s.runTask(newTask(`python3 -c 'import fcntl, os; print(fcntl.fcntl(os.pipe()[0], fcntl.F_GETPIPE_SZ), end="")'`, nil))
	})
	require.NoError(t, err)
	pipeBytes, err := strconv.Atoi(pipeSize)
	require.NoError(t, err)
	testenv.ExpectBugIf(t, "N844", int64(pipeBytes) < 16*pageBytes, "a task's new pipe holds %d bytes", pipeBytes)
}

func TestKnownBugTaskSeesAnotherJobsLockInTheRoot(t *testing.T) {
	t.Parallel()
	f := newFixture(t, Config{})
	s, other := f.newSandbox(Spec{}), f.newSandbox(Spec{})
	s.requirePrograms("flock")
	var output string
	_, err := other.runSuspendedTask("flock --shared /usr/bin/env sh -c 'echo locked; cat'", func() {
		output, _ = s.runTask(newTask("flock --nonblock --conflict-exit-code 7 /usr/bin/env true || echo $?", nil))
	})
	require.NoError(t, err)
	testenv.ExpectBugIf(t, "E15", output == "7\n", "the lock of another sandbox on /usr/bin/env conflicts with the task's")
}

// The disk is full for a fraction of a millisecond. A probe that meets that period discards the attempt, which is then repeated.
func TestKnownBugDiskThatIsFullBetweenTwoProbesTruncatesAFile(t *testing.T) {
	runOnSmallDisk(t, Config{}, func(f *fixture) {
		require.NoError(t, os.WriteFile(os.TempDir()+"/filler", make([]byte, 14<<20), 0o600))
		s := f.newSandbox(Spec{})
		const command = `sh -c 'head -c 3M /dev/zero >other; echo result >file; rm other; cat file' 2>/dev/null`
		var violation error
		for attempt := 0; attempt < 200 && violation == nil; attempt++ {
			var stdout strings.Builder
			task := newTask(command, nil)
			task.Stdout = &stdout
			if failure, err := s.RunTask(t.Context(), task); failure == nil && err == nil && stdout.String() != "result\n" {
				violation = fmt.Errorf("the task succeeded with the output %q", stdout.String())
			}
		}
		testenv.ExpectBug(t, "N333", violation)
	})
}
