package sandbox

import (
	"errors"
	"slices"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// maxResidentBytes bounds the memory of a sandbox's idle residents, which is added to the memory limit.
const maxResidentBytes = 8 << 20

// Resident is a child of the runner that outlives tasks. For each message on its socket it runs one stage, and replies with one byte, the status.
// It is not traced, so it must be unable to fork, except for a shell server. If it ends during a task other than by SIGPIPE, the execution is void.
type Resident struct {
	// pid is 0 after its end.
	pid, socket int
	request     *spawnRequest
	// memoryBytes is what it occupies while it is idle.
	memoryBytes int64
	// handleLoss is called if it ends during a task, or is killed between two.
	handleLoss func()
	// isDelegated is set while it runs a delegatedCall.
	isDelegated bool
}

// IsAlive accepts nil.
func (s *Resident) IsAlive() bool { return s != nil && s.pid != 0 }

// CreateResident starts program with the socket as its standard descriptors. No task may be running.
// prepare gets the process as the runner's tracee, about to stop after its execve. It must detach it, and return its memory use.
func (r *Runner) CreateResident(program Program, prepare func(pid int, ptraceKey uint64) (int64, error), handleLoss func()) (*Resident, error) {
	if err := r.events.installSignalFilter(); err != nil {
		return nil, err
	}
	pair, err := newSocketPair(unix.SOCK_SEQPACKET)
	if err != nil {
		return nil, err
	}
	r.hostPrograms.recordFile(program.Path, program.Path)
	// A warning of the dynamic linker, which every task would have to repeat, arrives in place of the first status.
	child, err := spawnProcess(program, []int{pair[1], pair[1], pair[1]}, spawnOptions{isTraced: true})
	if closeAll(pair[1]); err != nil {
		closeAll(pair[0])
		return nil, err
	}
	s := &Resident{pid: child.pid, socket: pair[0], request: child.request, handleLoss: handleLoss}
	r.residents = append(r.residents, s)
	if s.memoryBytes, err = prepare(child.pid, ptraceKey); err == nil {
		if status, isAlive := s.receiveStatus(0); !isAlive || status != 0 || s.request.errno != 0 {
			err = errors.New("the resident did not start")
		} else if r.getResidentBytes() > maxResidentBytes {
			err = errors.New("the residents exceed their memory")
		}
	}
	if err != nil {
		r.killResident(s)
		return nil, err
	}
	return s, nil
}

// StartResident reports whether the resident has taken message and descriptors. Wait then waits for its status.
func (e *Execution) StartResident(s *Resident, stage Stage, message []byte, descriptors []int) bool {
	if sendAll(s.socket, message, descriptors) != nil {
		e.killResident(s)
		return false
	}
	e.processes, e.isProvisional = append(e.processes, process{pid: s.pid, resident: s, Exit: Exit{Stage: stage, Status: -1}}), true
	return true
}

// receiveStatus returns the exit status of the program, or -1 if it has not exited and flags is MSG_DONTWAIT.
func (s *Resident) receiveStatus(flags int) (status int, isAlive bool) {
	var message [2]byte
	count, _, errno := unix.RawSyscall6(unix.SYS_RECVFROM, uintptr(s.socket), uintptr(unsafe.Pointer(&message)), uintptr(len(message)), uintptr(flags), 0, 0)
	if errno == unix.EAGAIN {
		return -1, true
	}
	return int(message[0]), errno == 0 && count == 1
}

// killResident reaps the process, unless that has been done. One that was already ending keeps its own status.
func (r *Runner) killResident(s *Resident) (status unix.WaitStatus) {
	if s.pid != 0 {
		_ = unix.Kill(s.pid, unix.SIGKILL)
		// A tracee first reports a stop that has not been consumed.
		for pid := s.pid; pid == s.pid && (status == 0 || status.Stopped()); {
			pid, _ = unix.Wait4(s.pid, &status, unix.WALL, nil)
		}
		r.forgetResident(s.pid)
	}
	return status
}

// forgetResident is called with each child that has been reaped.
func (r *Runner) forgetResident(pid int) {
	if index := slices.IndexFunc(r.residents, func(s *Resident) bool { return s.pid == pid }); index >= 0 {
		closeAll(r.residents[index].socket)
		r.residents[index].pid = 0
		r.residents = slices.Delete(r.residents, index, index+1)
	}
}

// signalResidents costs much less than signalAll, for which the kernel visits every process of the machine.
func (r *Runner) signalResidents(signal unix.Signal) {
	for _, s := range r.residents {
		_ = unix.Kill(s.pid, signal)
	}
}

// KillResidents must not be called while a task runs.
func (r *Runner) KillResidents() {
	for len(r.residents) > 0 {
		r.residents[0].handleLoss()
		r.killResident(r.residents[0])
	}
}

func (r *Runner) getResidentBytes() (totalBytes int64) {
	for _, s := range r.residents {
		totalBytes += s.memoryBytes
	}
	return totalBytes
}

// getResidentCPUTime returns what the residents have used since their creation.
func (r *Runner) getResidentCPUTime() (total time.Duration) {
	const schedulerClock = 2
	for _, s := range r.residents {
		var used unix.Timespec
		_ = unix.ClockGettime(int32(^s.pid<<3|schedulerClock), &used) // The encoding is that of clock_getcpuclockid.
		total += time.Duration(used.Nano())
	}
	return total
}

// waitForRequest returns when the runner's next request has arrived. A status is only a resident's own claim
// that its program has ended, so the residents are stopped while no watchdog runs for more than a moment.
func (r *Runner) waitForRequest() {
	request := []unix.PollFd{{Fd: requestSocket, Events: unix.POLLIN}}
	if len(r.residents) == 0 {
		return
	}
	if count, _ := unix.Poll(request, int(maxCheckInterval.Milliseconds())); count == 0 {
		signalAll(unix.SIGSTOP)
		_, _ = unix.Poll(request, -1)
		signalAll(unix.SIGCONT)
	}
}
