package sandbox

import (
	"testing"

	"github.com/mobula-store/mobula/api"
)

// Package trace tests each kind of call.
func TestCPULimitEndsNoCallOfATask(t *testing.T) {
	t.Parallel()
	s := newFixture(t, Config{DisableCgroups: true}).newSandbox(Spec{Limits: Limits{CPU: 0.25}})
	s.requirePrograms("python3")
	// The handlers would run if the watchdog sent signals.
	s.requireOutput(`python3 -c "
import os, signal
for number in signal.SIGCONT, signal.SIGCHLD: signal.signal(number, lambda *_: None)
os.writev(1, [bytes(200000), bytes(200000)])" | python3 -c "
import sys, time
while time.process_time() < 0.2: pass
print(len(sys.stdin.buffer.read()))"`, "400000\n")
}

func TestTaskFailsIfAnInterruptedCallCannotBeResumed(t *testing.T) {
	t.Parallel()
	s := newFixture(t, Config{}).newSandbox(Spec{})
	s.requirePrograms("python3")
	s.requireFailure(`python3 -c "
import ctypes, os, socket, time
reader, writer = socket.socketpair(type=socket.SOCK_DGRAM)
writer.send(b'')
if not os.fork():
    while open('/proc/%d/stat' % os.getppid()).read().split()[2] != 'S': time.sleep(0.01)
    os._exit(0)
ctypes.CDLL(None).recvmmsg(reader.fileno(), ctypes.create_string_buffer(128), 2, 0, None)"`, api.NonZeroExit, "recvmmsg")
}
