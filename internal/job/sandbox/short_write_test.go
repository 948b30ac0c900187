package sandbox

import (
	"errors"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/internal/testenv"
)

// formatInterruptedWrite returns a command in which a child runs childStatement and exits while call blocks on a full
// pipe. reader starts after that. The command prints the output of reader, and then the result of call.
func formatInterruptedWrite(setup, childStatement, call, reader string) string {
	return `mkfifo start; python3 -c "
import os, select, signal, time
data, parent = b''.join(b'%d\n' % number for number in range(1, 100001)), os.getpid()
` + setup + `
if not os.fork():
    if os.fork():
        while select.select([], [1], [], 0)[1]: time.sleep(0.01)
        ` + childStatement + `
    else:
        child = os.getppid()
        while select.select([], [1], [], 0)[1] or os.getppid() == child and child != 1: time.sleep(0.01)
        time.sleep(0.2); open('start', 'w').close()
    os._exit(0)
open('result', 'w').write('%s\n' % (` + call + ` == len(data)))" | { cat start; ` + reader + `; }; cat result`
}

func TestSignalWithoutAHandlerShortensNoWrite(t *testing.T) {
	t.Parallel()
	if runtime.GOARCH != "amd64" {
		t.Skip("N471 is open on this architecture")
	}
	s := newFixture(t, Config{}).newSandbox(Spec{})
	s.requirePrograms("python3")
	const call, comparison = "os.write(1, data)", "cmp - <(seq 100000)"
	for _, statement := range []string{
		"pass",
		"for _ in range(200): os.kill(parent, signal.SIGWINCH); os.kill(parent, signal.SIGURG)",
		"os.kill(parent, signal.SIGSTOP); time.sleep(0.1); os.kill(parent, signal.SIGCONT)",
	} {
		s.requireTaskOutput(newTask(formatInterruptedWrite("", statement, call, comparison), nil), "True\n")
	}
	const handler = "signal.signal(signal.SIGCHLD, lambda *_: None)"
	s.requireTaskOutput(newTask(formatInterruptedWrite(handler, "pass", call, "cat >f"), nil), "False\n")
	s.requireTaskOutput(newTask(formatInterruptedWrite("", "pass", call, "head -1"), nil), "1\nFalse\n")
}

func TestKnownBugIgnoredSignalShortensAVectoredWrite(t *testing.T) {
	t.Parallel()
	s := newFixture(t, Config{}).newSandbox(Spec{})
	s.requirePrograms("python3")
	stdout, failure := s.runTask(newTask(formatInterruptedWrite("", "pass", "os.writev(1, [data])", "cat >f"), nil))
	require.Nil(t, failure)
	var violation error
	if stdout != "True\n" {
		violation = errors.New("writev returned before it had written all data")
	}
	testenv.ExpectBug(t, "N471", violation)
}

func TestKnownBugIgnoredSignalInterruptsEpollWait(t *testing.T) {
	t.Parallel()
	s := newFixture(t, Config{}).newSandbox(Spec{})
	s.requirePrograms("python3")
	stdout, failure := s.runTask(newTask(`python3 -c "
import ctypes, os, time
libc = ctypes.CDLL(None)
if not os.fork():
    while open('/proc/%d/stat' % os.getppid()).read().split()[2] != 'S': time.sleep(0.01)
    os._exit(0)
print(libc.epoll_wait(libc.epoll_create(1), ctypes.create_string_buffer(16), 1, 30000))"`, nil))
	require.Nil(t, failure)
	var violation error
	if stdout != "0\n" {
		violation = errors.New("epoll_wait failed before its timeout")
	}
	testenv.ExpectBug(t, "N472", violation)
}
