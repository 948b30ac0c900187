package sandbox

import (
	"errors"
	"slices"

	"golang.org/x/sys/unix"

	"github.com/mobula-store/mobula/internal/job/sandbox/sandboxpb"
)

// readPipe appends what the pipe holds, up to the buffer's capacity. It is called when poll has found data,
// but a task can open its own pipe for reading and take that data first, so it must not block.
func readPipe(pipe int, buffer []byte) []byte {
	if count, err := unix.Vmsplice(pipe, []unix.Iovec{newIovec(buffer[len(buffer):cap(buffer)])}, unix.SPLICE_F_NONBLOCK); err == nil {
		return buffer[:len(buffer)+count]
	}
	return buffer
}

func newIovec(buffer []byte) unix.Iovec {
	return unix.Iovec{Base: &buffer[0], Len: uint64(len(buffer))}
}

// openPipes reuses the pipes of a task that ran only in persistent processes, which can change nothing but their flags.
func (r *runner) openPipes() (err error) {
	if r.hasPipes {
		_, stdoutErr := unix.FcntlInt(uintptr(r.stdoutPipe[1]), unix.F_SETFL, 0)
		_, stderrErr := unix.FcntlInt(uintptr(r.stderrPipe[1]), unix.F_SETFL, 0)
		return errors.Join(stdoutErr, stderrErr)
	}
	if r.stdoutPipe, err = newPipe(); err == nil {
		r.stderrPipe, err = newPipe()
	}
	return err
}

// readStdout reads all that the pipe holds, or transfers it.
func (e *execution) readStdout() error {
	for {
		if len(e.stdout) < cap(e.stdout) {
			if e.stdout = readPipe(e.stdoutPipe[0], e.stdout); len(e.stdout) < cap(e.stdout) {
				return nil
			}
		}
		switch {
		case !e.isProvisional:
			return e.transferStdout()
		case len(e.stdout) < maxProvisionalOutputBytes:
			e.stdout = slices.Grow(e.stdout, maxProvisionalOutputBytes-len(e.stdout))
		default:
			e.stdout = e.stdout[:0]
			e.abortForRerun()
		}
	}
}

// transferStdout gives the pipe to the node, which reads it until the runner closes the last write end.
func (e *execution) transferStdout() error {
	_, _ = unix.FcntlInt(uintptr(e.stdoutPipe[0]), unix.F_SETPIPE_SZ, streamBufferBytes)
	err := e.replies.send(&sandboxpb.Reply{Stdout: e.stdout}, e.stdoutPipe[0])
	closeAll(e.stdoutPipe[0])
	e.stdout, e.stdoutPipe[0] = e.stdout[:0], -1
	return err
}

// drainPipes reads what the ended processes have left.
func (e *execution) drainPipes() (err error) {
	if e.stdoutPipe[0] >= 0 {
		err = e.readStdout()
	}
	for e.readStderr() {
	}
	if e.hasPipes = e.isProvisional && !e.hasNewProcesses; !e.hasPipes {
		closeAll(e.stdoutPipe[0], e.stdoutPipe[1], e.stderrPipe[0], e.stderrPipe[1])
	}
	return err
}
