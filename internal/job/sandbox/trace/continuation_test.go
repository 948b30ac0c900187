package trace

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strconv"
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

// tracerBehavior is that of the loop in runPython.
type tracerBehavior struct {
	// isPausing makes it keep pausing and resuming the tracees.
	isPausing bool
	// pollInterval is added to each of its sleeps once a process has threads.
	pollInterval time.Duration
}

// runPython returns the output of python3, and the tracer's error. It reaps any child, so no two tests may run in parallel.
func runPython(t *testing.T, behavior tracerBehavior, arguments ...string) (string, error) {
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
		tracer.SetPaused(behavior.isPausing && time.Since(start).Milliseconds()%8 == 0)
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
			if tracer.hasThreads {
				time.Sleep(behavior.pollInterval)
			}
		}
	}
}

func TestIgnoredSignalsAndPausesEndNoCall(t *testing.T) {
	for _, isPausing := range []bool{false, true} {
		wrongCases, err := runPython(t, tracerBehavior{isPausing: isPausing}, "testdata/interrupted_calls.py")
		require.NoError(t, err)
		require.Empty(t, wrongCases, "isPausing: %v", isPausing)
	}
}

func TestCallThatCannotBeResumedIsAnError(t *testing.T) {
	_, err := runPython(t, tracerBehavior{isPausing: true}, "-c", `
import ctypes, socket
reader, writer = socket.socketpair(type=socket.SOCK_DGRAM)
writer.send(b'')
ctypes.CDLL(None).recvmmsg(reader.fileno(), ctypes.create_string_buffer(128), 2, 0, None)`)
	require.ErrorContains(t, err, "recvmmsg")
}

func TestIgnoredSignalOfTheKernelShortensNoWriteBeforeAnExit(t *testing.T) {
	for _, source := range []string{
		"alarm", "setitimer", "timer_create", "parent_death", "fcntl", "ioctl", "exit_signal", "orphaned_group", "cpu_limit",
	} {
		t.Run(source, func(t *testing.T) {
			// A slow tracer lets the process exit before it sees the stop of the thread that has taken the signal.
			shortCount, err := runPython(t, tracerBehavior{pollInterval: 5 * time.Millisecond}, "testdata/write_and_exit.py", source)
			require.Empty(t, shortCount, "the tracer's error: %v", err)
			require.NoError(t, err)
		})
	}
}

func TestUnannouncedSignalForAProcessWithThreadsIsAnError(t *testing.T) {
	pidPath := filepath.Join(t.TempDir(), "pid")
	require.NoError(t, unix.Mkfifo(pidPath, 0o600))
	go func() { // Its thread has no filter.
		text, _ := os.ReadFile(pidPath)
		if pid, err := strconv.Atoi(string(text)); err == nil {
			_ = unix.Kill(pid, unix.SIGALRM)
		}
	}()
	_, err := runPython(t, tracerBehavior{}, "-c", `
import os, signal, sys, threading, time
signal.signal(signal.SIGALRM, signal.SIG_IGN)
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGALRM])
is_done = threading.Event()
thread = threading.Thread(target=is_done.wait)
thread.start()
with open(sys.argv[1], 'w') as pid_file: pid_file.write(str(os.getpid()))
while not signal.sigpending(): time.sleep(0.001)
signal.pthread_sigmask(signal.SIG_UNBLOCK, [signal.SIGALRM])
is_done.set()
thread.join()`, pidPath)
	require.ErrorContains(t, err, "SIGALRM")
}
