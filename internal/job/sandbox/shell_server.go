package sandbox

import (
	"encoding/binary"
	"errors"

	"golang.org/x/sys/unix"
)

// A shell server is a resident that forks a child of the runner for each message, and replies with its process ID.
// The message has the standard descriptors and a pipe, whose end the child awaits before it does anything else.
// The child has the filter of BuildDelegationFilter. See journal/real-bash.md.

// StartFromServer is Start for a child of server, which gets startupData through its pipe. It reports whether that
// has started. Each execve of the task is offered to delegate. It must be the task's first process.
func (e *Execution) StartFromServer(
	server *Resident, stage Stage, descriptors []int, startupData []byte, delegate Delegate,
) (isStarted bool, err error) {
	if delegate != nil {
		e.pinToCurrentCore()
	}
	pipe, err := newPipe()
	if err != nil {
		return false, err
	}
	defer closeAll(pipe[0], pipe[1])
	pid, err := server.requestFork(append(descriptors, pipe[0]))
	if err != nil {
		signalAll(unix.SIGKILL) // The server may have forked before its end, and that child must not run untraced.
		e.KillResidents()
		return false, nil //nolint:nilerr // An earlier task has killed the server.
	}
	e.startTracing()
	e.delegation.delegate, e.tracer.SyscallHook = delegate, e.handleSyscall
	if err := runPrivileged(func() error { return e.tracer.Attach(pid) }); err != nil {
		return false, err
	}
	e.observer.AddStage(pid, stage)
	e.processes = append(e.processes, process{pid: pid, request: &spawnRequest{}, Exit: Exit{Stage: stage, Status: -1}})
	_, err = unix.Write(pipe[1], startupData)
	return true, err
}

// MaxStartupBytes is what any pipe takes without a reader.
const MaxStartupBytes = recordBufferBytes

func (s *Resident) requestFork(descriptors []int) (pid int, err error) {
	if err := sendAll(s.socket, []byte{0}, descriptors); err != nil {
		return 0, err
	}
	var reply [4]byte
	if count, _ := unix.Read(s.socket, reply[:]); count != len(reply) {
		return 0, errors.New("the shell server has ended")
	}
	return int(binary.NativeEndian.Uint32(reply[:])), nil
}
