package shell

import (
	"bytes"
	"compress/gzip"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/mobula-store/mobula/internal/job/sandbox/taskenv"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/mobula-store/mobula/internal/job/sandbox/trace"
)

// testInput is a gzip file of "GATTACA" and numbered lines.
type testInput struct {
	name string
	data []byte
}

var (
	smallInput, truncatedSmallInput = newTestInputs("small", 40)
	// The large input exceeds a pipe's capacity, so a stage that stops reading sends SIGPIPE.
	largeInput, truncatedLargeInput = newTestInputs("large", 60_000)
)

func newTestInputs(name string, lineCount int) (intact, truncated testInput) {
	var compressed bytes.Buffer
	writer := gzip.NewWriter(&compressed)
	fmt.Fprintln(writer, "GATTACA")
	for number := range lineCount {
		fmt.Fprintln(writer, number)
	}
	writer.Close()
	return testInput{name, compressed.Bytes()}, testInput{"truncated " + name, compressed.Bytes()[:compressed.Len()-10]}
}

type bashResult struct {
	stdout, stderr string
	status         int
	failure        *StageFailure
}

// runBash runs bash in an empty directory with input as stdin and $F, and waits for all processes that keep its stdout or stderr.
func runBash(t *testing.T, arguments []string, input testInput) bashResult {
	return runObserved(t, arguments, input, nil)
}

// runObserved is runBash. It passes the records and the events of all processes to checker, unless that is nil.
func runObserved(t *testing.T, arguments []string, input testInput, checker *Checker) (result bashResult) {
	directory, err := os.MkdirTemp("", "shell")
	require.NoError(t, err)
	defer os.RemoveAll(directory)
	inputPath, reportPath := filepath.Join(directory, ".input.gz"), filepath.Join(directory, ".report")
	require.NoError(t, errors.Join(os.WriteFile(inputPath, input.data, 0o444), os.WriteFile(reportPath, nil, 0o600)))
	stdin, err := os.Open(inputPath)
	require.NoError(t, err)
	defer stdin.Close()
	if checker != nil {
		script := arguments[2]
		if len(arguments) > 3 {
			script = strings.Join(arguments[4:], "")
		}
		arguments = buildBashArguments(strings.NewReplacer(taskenv.ReportPath, reportPath, runMarkerPath, reportPath+"-run-").Replace(script))
		arguments = append([]string{"sh", "-c", `kill -STOP $$; unset PWD; exec "$@"`, "sh"}, arguments...)
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	var stdout, stderr strings.Builder
	command := exec.CommandContext(ctx, arguments[0], arguments[1:]...)
	command.Dir, command.Env = directory, []string{"PATH=" + os.Getenv("PATH"), "LC_ALL=C", "F=.input.gz", "SHELL=bash"}
	command.Stdin, command.Stdout, command.Stderr = stdin, &stdout, &stderr
	command.WaitDelay, command.SysProcAttr = time.Minute, &unix.SysProcAttr{Setpgid: true}
	command.Cancel = func() error { return unix.Kill(-command.Process.Pid, unix.SIGKILL) } // traceBash also waits for background jobs.
	// The thread waits only for its own children and tracees, so no other goroutine may have started one on it.
	runOnNewThread(func() {
		if err = command.Start(); err == nil && checker != nil {
			result.status, err = traceBash(command.Process.Pid, reportPath, checker)
			result.failure = checker.Finish(time.Now().Add(time.Minute), result.status)
		}
		if waitErr := command.Wait(); errors.Is(waitErr, exec.ErrWaitDelay) {
			err = waitErr
		}
	})
	require.NoError(t, err)
	require.NoError(t, ctx.Err())
	if result.stdout, result.stderr = stdout.String(), stderr.String(); checker == nil {
		result.status = command.ProcessState.ExitCode()
	}
	return result
}

func runOnNewThread(run func()) {
	done := make(chan struct{})
	go func() {
		runtime.LockOSThread() // The thread ends with the goroutine.
		run()
		close(done)
	}()
	<-done
}

// traceBash takes a process that stops itself and then executes bash. It returns when all its descendants have ended.
func traceBash(pid int, reportPath string, checker *Checker) (exitCode int, err error) {
	report, err := os.Open(reportPath)
	if err != nil {
		return 0, err
	}
	defer report.Close()
	tracer := trace.NewTracer(checker, 0)
	checker.AddShell(pid)
	for err = unix.EINTR; errors.Is(err, unix.EINTR); {
		_, err = unix.Wait4(pid, nil, unix.WUNTRACED, nil)
	}
	if err = errors.Join(err, tracer.Attach(pid), unix.Kill(pid, unix.SIGCONT)); err != nil {
		return 0, err
	}
	var mutex sync.Mutex
	ctx, cancel := context.WithCancel(context.Background())
	var group sync.WaitGroup
	defer group.Wait()
	defer cancel()
	group.Go(func() {
		for ticks := time.Tick(readerTimeout / 10); ctx.Err() == nil; {
			select {
			case <-ctx.Done():
			case <-ticks:
				mutex.Lock()
				checker.Poll()
				mutex.Unlock()
			}
		}
	})
	for unread := ""; ; {
		var status unix.WaitStatus
		threadID, err := unix.Wait4(-1, &status, unix.WALL|unix.WNOTHREAD, nil)
		if errors.Is(err, unix.ECHILD) {
			return exitCode, nil
		} else if err != nil {
			continue
		}
		mutex.Lock()
		data, _ := io.ReadAll(report)
		records := strings.Split(unread+string(data), "\x00")
		for _, record := range records[:len(records)-1] {
			checker.AddRecord(record)
		}
		unread = records[len(records)-1]
		if tracer.HandleStatus(threadID, status); threadID == pid {
			exitCode = status.ExitStatus()
		}
		mutex.Unlock()
	}
}

func runChecked(t *testing.T, text string, input testInput) (bashResult, *StageFailure) {
	command, err := Parse(text)
	require.NoError(t, err, text)
	result := runObserved(t, command.BashArguments(), input, NewChecker(command))
	return result, result.failure
}

// requireSameAsBash requires that the command succeeds with the output and status of plain bash.
func requireSameAsBash(t *testing.T, text string, input testInput) {
	actual, failure := runChecked(t, text, input)
	expected := runBash(t, []string{"bash", "-c", text}, input)
	description := fmt.Sprintf("%s input, command:\n%s\nstderr: %s", input.name, text, actual.stderr)
	require.Nil(t, failure, description)
	require.Equal(t, expected.stdout, actual.stdout, description)
	require.Equal(t, expected.status, actual.status, description)
	if expected.stderr == "" {
		require.Empty(t, actual.stderr, description)
	}
}
