package shell

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/mobula-store/mobula/internal/job/sandbox/taskenv"
)

// signalJobAtStop runs a script whose fork number forkNumber is a job, and sends that SIGTERM at its stop number stopNumber,
// counting the entries and exits of system calls. It reports whether the job has executed its program before that stop, or after it.
func signalJobAtStop(t *testing.T, script string, forkNumber, stopNumber int) (startsBefore, startsAfter bool) {
	command := exec.CommandContext(t.Context(), "bash", "-c", script)
	command.Env, command.SysProcAttr = []string{"PATH=/usr/bin:/bin"}, &unix.SysProcAttr{Ptrace: true}
	var err error
	runOnNewThread(func() {
		if err = command.Start(); err != nil {
			return
		}
		defer func() { _ = command.Process.Release() }()
		// A child cannot fork before its first stop, so the processes appear in the order of their forks.
		forkNumbers, stopCount := map[int]int{}, 0
		for {
			var status unix.WaitStatus
			pid, waitErr := unix.Wait4(-1, &status, unix.WALL|unix.WNOTHREAD, nil)
			if waitErr == unix.ECHILD { //nolint:errorlint // It is not wrapped.
				return
			} else if waitErr != nil || !status.Stopped() {
				continue
			}
			signal := status.StopSignal()
			if _, isKnown := forkNumbers[pid]; !isKnown {
				forkNumbers[pid], signal = len(forkNumbers), 0
				_ = unix.PtraceSetOptions(pid, unix.PTRACE_O_TRACEFORK|unix.PTRACE_O_TRACEEXEC|unix.PTRACE_O_EXITKILL)
			} else if signal == unix.SIGTRAP {
				signal = 0
			}
			if forkNumbers[pid] != forkNumber {
				_ = unix.PtraceCont(pid, int(signal))
				continue
			}
			switch stopCount++; {
			case status.TrapCause() == unix.PTRACE_EVENT_EXEC:
				// A signal that arrives inside execve is pending now, and ends the program at the next stop.
				startsBefore = stopCount <= stopNumber+1
				startsAfter = !startsBefore
				_ = unix.Kill(pid, unix.SIGKILL)
			case stopCount == stopNumber:
				_ = unix.Kill(pid, unix.SIGTERM)
			}
			_ = unix.PtraceSyscall(pid, int(signal))
		}
	})
	require.NoError(t, err)
	return startsBefore, startsAfter
}

func TestSignalEndsANewJobAtEachSystemCall(t *testing.T) {
	type testCase struct {
		command    string
		forkNumber int
	}
	runEach(t, []testCase{
		{"(((0)); sleep 1 & wait)", 2},
		{"f() { ((0)); >/dev/null sleep 1 & wait; }; x=$(f)", 2},
		{"trap : EXIT; sleep 1 </dev/null & wait", 1},
	}, func(t *testing.T, test testCase) {
		command, err := Parse("kill -0 $$; " + test.command)
		require.NoError(t, err)
		reportPath := filepath.Join(t.TempDir(), "report")
		script := strings.ReplaceAll(command.BashArguments()[2], taskenv.ReportPath, reportPath)
		for stopNumber, isPastStart := 1, false; !isPastStart; stopNumber++ {
			var hasSurvived bool
			isPastStart, hasSurvived = signalJobAtStop(t, script, test.forkNumber, stopNumber)
			require.False(t, hasSurvived, "SIGTERM at stop %d", stopNumber)
			records, err := os.ReadFile(reportPath)
			require.NoError(t, err)
			require.NotContains(t, string(records), "failed", "SIGTERM at stop %d", stopNumber)
			require.Less(t, stopNumber, 2000, "the job never starts its program")
		}
	})
}
