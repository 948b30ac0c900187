package sandbox

import (
	"errors"
	"fmt"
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

// prepareProcesses provides what only a task with a process needs.
func (e *execution) prepareProcesses() error {
	if e.hasOpenPipes {
		return nil
	}
	e.hasOpenPipes = true
	if err := e.inputs.present(e.request); err != nil {
		return fmt.Errorf("present input: %w", err)
	}
	return e.openPipes()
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
	return err
}

// releasePipes follows the task's last drainPipes.
func (e *execution) releasePipes() {
	if e.hasPipes = e.isProvisional && !e.hasNewProcesses; !e.hasPipes {
		closeAll(e.stdoutPipe[0], e.stdoutPipe[1], e.stderrPipe[0], e.stderrPipe[1])
	}
}

// pipeFeeder writes data that is in memory to a process. The pipe refers to the pages of data, so those must not change while it is open.
type pipeFeeder struct {
	// pipe is -1 unless data is left.
	pipe int
	data []byte
}

func (f *pipeFeeder) start(pipe int, data []byte) error {
	const defaultPipeBytes = 64 << 10
	if size := len(data) + int(pageBytes); size > defaultPipeBytes {
		_, _ = unix.FcntlInt(uintptr(pipe), unix.F_SETPIPE_SZ, min(size, streamBufferBytes))
	}
	f.pipe, f.data = pipe, data
	return f.feed()
}

// feed writes what fits. The runner holds the pipe's read end too, so the pipe never breaks.
func (f *pipeFeeder) feed() (err error) {
	if len(f.data) > 0 {
		var count int
		count, err = unix.Vmsplice(f.pipe, []unix.Iovec{newIovec(f.data)}, unix.SPLICE_F_NONBLOCK)
		f.data = f.data[max(count, 0):]
	}
	if len(f.data) == 0 {
		f.close()
	}
	if errors.Is(err, unix.EAGAIN) {
		return nil
	}
	return err
}

func (f *pipeFeeder) close() {
	closeAll(f.pipe)
	f.pipe = -1
}
