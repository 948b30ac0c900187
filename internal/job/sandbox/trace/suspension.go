package trace

import (
	"os"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
)

// Suspension is a process that has loaded a program and has run none of it, while the tracer does its work.
// It lasts until Resume, Exit or SIGKILL.
type Suspension struct {
	Process
	PID int

	tracer *Tracer
	thread *thread
}

// offerSuspension reports whether Tracer.Intercept keeps a thread stopped after its execve.
func (t *Tracer) offerSuspension(stopped *thread) bool {
	if t.Intercept == nil || exitCode == "" {
		return false
	}
	process := newProcess(stopped.pid, stopped.threadID)
	return t.Intercept(&Suspension{Process: process, PID: stopped.pid, tracer: t, thread: stopped})
}

// IsActive is false after SIGKILL.
func (s *Suspension) IsActive() bool { return s.thread.isSuspended && !s.thread.hasEnded }

// Resume lets the program run. beforeExit is called once, before its parent can learn of its end.
func (s *Suspension) Resume(beforeExit func()) {
	if !s.IsActive() {
		beforeExit()
		return
	}
	s.thread.isSuspended, s.thread.resumeRequest, s.thread.beforeExit = false, unix.PTRACE_CONT, beforeExit
	if !s.tracer.isPaused {
		s.thread.resume()
	}
}

func (t *thread) runBeforeExit() {
	if t.beforeExit != nil {
		t.beforeExit()
		t.beforeExit = nil
	}
}

// ReplaceWithExit overwrites the program's first instructions, so that it exits with status after Resume.
func (s *Suspension) ReplaceWithExit(status int) (isReplaced bool) {
	r, isRead := s.thread.getRegisters()
	address := r.prepareExit(status)
	s.thread.setRegisters(r)
	var word uintptr
	for index, value := range []byte(exitCode) {
		word |= uintptr(value) << (8 * index)
	}
	_, _, errno := unix.RawSyscall6(unix.SYS_PTRACE,
		unix.PTRACE_POKETEXT, uintptr(s.PID), uintptr(address), word, uintptr(s.thread.key), 0)
	return isRead && errno == 0
}

// HasFatalSignal reports whether a signal will end the process as soon as it resumes.
func (s *Suspension) HasFatalSignal() bool {
	status := s.thread.readProcFile("status")
	getSet := func(name string) uint64 {
		mask, _ := strconv.ParseUint(getProcField(status, name), 16, 64)
		return mask
	}
	fatal := (getSet("SigPnd") | getSet("ShdPnd")) &^ getSet("SigIgn") &^ getSet("SigBlk")
	for _, signal := range []unix.Signal{
		unix.SIGCHLD, unix.SIGCONT, unix.SIGURG, unix.SIGWINCH, unix.SIGSTOP, unix.SIGTSTP, unix.SIGTTIN, unix.SIGTTOU,
	} {
		fatal &^= 1 << (signal - 1)
	}
	return fatal != 0
}

// HasDefaultAction reports whether the process neither ignores nor blocks signal.
func (s *Suspension) HasDefaultAction(signal unix.Signal) bool {
	return !s.thread.isSignalInSet(signal, "SigIgn") && !s.thread.isSignalInSet(signal, "SigBlk")
}

// ReadLink takes a name in the process's directory of /proc, such as exe, cwd or fd/0.
func (s *Suspension) ReadLink(name string) string {
	target, _ := os.Readlink(s.thread.getProcPath(name))
	return target
}

// ReadEnvironment returns the process's NAME=VALUE pairs.
func (s *Suspension) ReadEnvironment() []string {
	return strings.Split(s.thread.readProcFile("environ"), "\x00")
}

// HasPlainDescriptor reports whether a descriptor allows access, blocks, and needs no alignment or packets.
func (s *Suspension) HasPlainDescriptor(descriptor int, access uint64) bool {
	details := s.thread.readProcFile("fdinfo/" + strconv.Itoa(descriptor))
	flags, err := strconv.ParseUint(getProcField(details, "flags"), 8, 64)
	mode := flags & unix.O_ACCMODE
	return err == nil && (mode == access || mode == unix.O_RDWR) && flags&(unix.O_NONBLOCK|unix.O_DIRECT|unix.O_PATH) == 0
}

// HasTracersLimits reports whether the process has the resource limits that it has inherited from the tracer.
func (s *Suspension) HasTracersLimits() bool {
	limits, err := os.ReadFile("/proc/self/limits")
	return err == nil && string(limits) == s.thread.readProcFile("limits")
}

// CopyDescriptor returns a descriptor of the caller that shares its offset with one of the process.
func (s *Suspension) CopyDescriptor(descriptor int) (int, error) {
	return CopyDescriptor(s.PID, descriptor, s.thread.key)
}

// CopyDescriptor is Suspension.CopyDescriptor for any process. The system call has key as its fifth argument.
func CopyDescriptor(pid, descriptor int, key uint64) (int, error) {
	process, err := unix.PidfdOpen(pid, 0)
	if err != nil {
		return -1, err
	}
	defer unix.Close(process)
	copied, _, errno := unix.RawSyscall6(unix.SYS_PIDFD_GETFD,
		uintptr(process), uintptr(descriptor), 0, 0, uintptr(key), 0)
	if errno != 0 {
		return -1, errno
	}
	return int(copied), nil
}
