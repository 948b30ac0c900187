package sandbox

import (
	"errors"
	"fmt"
	"io"
	"os"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/mobula-store/mobula/internal/job/sandbox/sandboxpb"
)

// Shell is a task that runs plain bash on streams that the caller serves. It is used for one task.
type Shell struct {
	// Stdin, Stdout and Stderr are the caller's ends. With a terminal,
	// Stdin and Stdout are both its master, and Stderr is nil.
	Stdin, Stdout, Stderr *os.File

	request *sandboxpb.Shell
	// descriptors are the task's ends, until they have been sent to the runner.
	descriptors []int
}

// NewShell creates a terminal, or three pipes if terminalType is empty. Without a command, bash reads commands from stdin.
func NewShell(command, terminalType string) (*Shell, error) {
	s := &Shell{request: &sandboxpb.Shell{Command: []byte(command), TerminalType: []byte(terminalType)}}
	open := s.openTerminal
	if terminalType == "" {
		open = s.openPipes
	}
	err := open()
	uid, gid := getTaskHostIDs()
	for _, descriptor := range s.descriptors {
		err = errors.Join(err, unix.Fchown(descriptor, uid, gid)) // Opening /dev/stdout checks the owner.
	}
	if err != nil {
		s.Close()
		return nil, fmt.Errorf("create the shell's streams: %w", err)
	}
	return s, nil
}

func (s *Shell) openPipes() error {
	for index, file := range []**os.File{&s.Stdin, &s.Stdout, &s.Stderr} {
		pipe, err := newPipe()
		if err != nil {
			return err
		}
		if index == 0 {
			pipe[0], pipe[1] = pipe[1], pipe[0]
		}
		*file, s.descriptors = newPolledFile(pipe[0]), append(s.descriptors, pipe[1])
	}
	return nil
}

func (s *Shell) openTerminal() error {
	const flags = unix.O_RDWR | unix.O_NOCTTY | unix.O_CLOEXEC
	master, err := unix.Open("/dev/ptmx", flags, 0)
	if err != nil {
		return err
	}
	s.Stdin = newPolledFile(master)
	s.Stdout = s.Stdin
	if err := unix.IoctlSetPointerInt(master, unix.TIOCSPTLCK, 0); err != nil {
		return err
	}
	for range 3 {
		peer, _, errno := unix.Syscall(unix.SYS_IOCTL, uintptr(master), unix.TIOCGPTPEER, flags)
		if errno != 0 {
			return errno
		}
		s.descriptors = append(s.descriptors, int(peer))
	}
	return nil
}

// Resize sets the terminal's window size, which signals its foreground processes. It has no effect on pipes.
func (s *Shell) Resize(rowCount, columnCount uint16) {
	if connection, err := s.Stdout.SyscallConn(); err == nil {
		_ = connection.Control(func(master uintptr) {
			_ = unix.IoctlSetWinsize(int(master), unix.TIOCSWINSZ, &unix.Winsize{Row: rowCount, Col: columnCount})
		})
	}
}

// CloseTaskEnds lets Stdout and Stderr reach their end if the task never started. It must not run concurrently with RunTask.
func (s *Shell) CloseTaskEnds() {
	closeAll(s.descriptors...)
	s.descriptors = nil
}

// Close closes all streams. It must not run concurrently with RunTask.
func (s *Shell) Close() {
	s.CloseTaskEnds()
	_ = errors.Join(s.Stdin.Close(), s.Stdout.Close(), s.Stderr.Close()) // Close accepts a nil or closed file.
}

func (h *runnerHandle) runShell(request *sandboxpb.Request, s *Shell) (*sandboxpb.Failure, error) {
	descriptors := s.descriptors
	request.Shell, s.descriptors = s.request, nil
	return h.executeRequest(request, io.Discard, descriptors...)
}

// IsInteractive reports whether the task is a Shell, which has no command of Executor.SetCommand.
func (e *Execution) IsInteractive() bool { return e.request.Shell != nil }

// ErrNoBash means that the image has no bash.
var ErrNoBash = errors.New("the image has no bash")

// StartShell starts the bash of an interactive task in its own session, untraced. It needs no PrepareProcesses.
func (e *Execution) StartShell() error {
	defer closeAll(e.shellDescriptors...)
	if e.Environment.BashPath == "" {
		return ErrNoBash
	}
	if err := e.PrepareProcesses(); err != nil {
		return err
	}
	request := e.request.Shell
	attributes := &syscall.ProcAttr{Sys: &syscall.SysProcAttr{Setsid: true, Setctty: len(request.TerminalType) > 0}}
	for _, descriptor := range e.shellDescriptors {
		attributes.Files = append(attributes.Files, uintptr(descriptor))
	}
	for _, entry := range e.BuildEnvironment() {
		attributes.Env = append(attributes.Env, unix.BytePtrToString(entry))
	}
	if attributes.Sys.Setctty {
		attributes.Env = append(attributes.Env, "TERM="+string(request.TerminalType), `PS1=mobula:\w\$ `, "HISTFILE=")
	}
	arguments := []string{"bash", "--norc"}
	if len(request.Command) > 0 {
		arguments = append(arguments, "-c", string(request.Command))
	}
	pid, err := syscall.ForkExec(e.Environment.BashPath, arguments, attributes)
	e.startTracing()
	e.processes = []process{{pid: pid, request: &spawnRequest{}, Exit: Exit{Stage: Stage{Name: "bash", Count: 1}, Status: -1}}}
	return err
}
