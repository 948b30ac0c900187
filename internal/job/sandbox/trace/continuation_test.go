package trace

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/mobula-store/mobula/internal/testenv"
)

type nullObserver struct{}

func (nullObserver) AddFork(int, int)                             {}
func (nullObserver) InspectStart(int, Process)                    {}
func (nullObserver) InspectFailure(int, Process, unix.WaitStatus) {}
func (nullObserver) AddExit(int, unix.WaitStatus)                 {}

// runPython returns the output of python3, and the tracer's error. If isPausing, it keeps pausing and resuming the
// tracees. It reaps any child, so no two tests may run in parallel.
func runPython(t *testing.T, isPausing bool, arguments ...string) (string, error) {
	if _, err := exec.LookPath("python3"); err != nil {
		testenv.SkipUnlessRequired(t, "python3 is not installed")
	}
	runtime.LockOSThread() // The thread ends with the test, and so does its filter.
	require.NoError(t, errors.Join(unix.Prctl(unix.PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0), InstallFilter()))
	output, err := os.Create(filepath.Join(t.TempDir(), "output"))
	require.NoError(t, err)
	defer output.Close()
	command := exec.Command("sh", append([]string{"-c", `read line; exec python3 "$@"`, "sh"}, arguments...)...)
	command.Stdout, command.Stderr = output, output
	stdin, err := command.StdinPipe()
	require.NoError(t, errors.Join(err, command.Start()))
	tracer := NewTracer(nullObserver{}, 0)
	require.NoError(t, errors.Join(tracer.Attach(command.Process.Pid), stdin.Close()))
	for start := time.Now(); ; {
		tracer.SetPaused(isPausing && time.Since(start).Milliseconds()%8 == 0)
		var status unix.WaitStatus
		if pid, err := tracer.Wait(&status, nil); err != nil {
			require.ErrorIs(t, err, unix.ECHILD)
			text, err := os.ReadFile(output.Name())
			require.NoError(t, err)
			return string(text), tracer.Err
		} else if pid > 0 {
			tracer.HandleStatus(pid, status)
		} else {
			_ = unix.Nanosleep(&unix.Timespec{Nsec: 20_000}, nil) // time.Sleep would take a millisecond.
		}
	}
}

func TestIgnoredSignalsAndPausesEndNoCall(t *testing.T) {
	for _, isPausing := range []bool{false, true} {
		wrongCases, err := runPython(t, isPausing, "testdata/interrupted_calls.py")
		require.NoError(t, err)
		require.Empty(t, wrongCases, "isPausing: %v", isPausing)
	}
}

func TestCallThatCannotBeResumedIsAnError(t *testing.T) {
	_, err := runPython(t, true, "-c", `
import ctypes, socket
reader, writer = socket.socketpair(type=socket.SOCK_DGRAM)
writer.send(b'')
ctypes.CDLL(None).recvmmsg(reader.fileno(), ctypes.create_string_buffer(128), 2, 0, None)`)
	require.ErrorContains(t, err, "recvmmsg")
}

func TestIgnoredTimerOfAProcessWithThreadsIsAnError(t *testing.T) {
	_, err := runPython(t, false, "-c", `
import signal, threading, time
signal.signal(signal.SIGALRM, signal.SIG_IGN)
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGALRM])
is_done = threading.Event()
thread = threading.Thread(target=is_done.wait)
thread.start()
signal.setitimer(signal.ITIMER_REAL, 0.001)
while not signal.sigpending(): time.sleep(0.001)
signal.pthread_sigmask(signal.SIG_UNBLOCK, [signal.SIGALRM])
is_done.set()
thread.join()`)
	require.ErrorContains(t, err, "SIGALRM")
}
