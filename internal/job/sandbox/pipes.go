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

// GetNullDevice returns a descriptor of /dev/null.
func (r *Runner) GetNullDevice() int { return r.nullDevice }

// GetOutputPipes returns the write ends of the task's stdout and stderr. It follows PrepareOutputPipes.
func (e *Execution) GetOutputPipes() (stdout, stderr int) { return e.stdoutPipe[1], e.stderrPipe[1] }

// WriteStdout adds to the task's stdout, while no process runs. It voids the execution beyond MaxProvisionalOutputBytes.
func (e *Execution) WriteStdout(data []byte) {
	e.stdout = append(e.stdout, data...)
	e.needsRerun = e.needsRerun || len(e.stdout) > MaxProvisionalOutputBytes
}

// WriteStderr is WriteStdout for stderr, with a lower limit.
func (e *Execution) WriteStderr(data []byte) {
	if len(e.stderr)+len(data) > stderrLogBytes {
		e.needsRerun = true
		return
	}
	e.stderr, e.stderrSize = append(e.stderr, data...), e.stderrSize+int64(len(data))
}

// GetStdoutSize returns how much stdout a provisional execution has so far.
func (e *Execution) GetStdoutSize() int { return len(e.stdout) }

// CutStdout removes and returns what follows that size. The result is valid until the next write.
func (e *Execution) CutStdout(size int) (removed []byte) {
	e.stdout, removed = e.stdout[:size], e.stdout[size:]
	return removed
}

// OpenDataPipe returns the read end of a pipe that delivers data. isFed says that data does not fit, so that Wait feeds the rest.
// A second such pipe voids the execution.
func (e *Execution) OpenDataPipe(data []byte) (descriptor int, isFed bool, err error) {
	pipe, err := newPipe()
	if err != nil {
		return -1, false, err
	}
	var feeder pipeFeeder
	if err = feeder.start(pipe[1], data); feeder.pipe >= 0 && e.feeder.pipe < 0 {
		e.feeder, isFed = feeder, true
	} else if feeder.pipe >= 0 {
		e.needsRerun = true
		feeder.close()
	}
	return pipe[0], isFed, err
}

// GetUnfedSize returns how much of its data Wait has not written to that pipe.
func (e *Execution) GetUnfedSize() int { return len(e.feeder.data) }

// PrepareProcesses provides what only a task with a process needs.
func (e *Execution) PrepareProcesses() error {
	if err := e.inputs.present(e.request); err != nil {
		return fmt.Errorf("present input: %w", err)
	}
	return e.PrepareOutputPipes()
}

// PrepareOutputPipes is the part of PrepareProcesses that a stream needs.
func (e *Execution) PrepareOutputPipes() error {
	if e.hasOpenPipes {
		return nil
	}
	e.hasOpenPipes = true
	return e.openPipes()
}

// openPipes reuses the pipes of a task that ran only in residents, which can change nothing but their flags.
func (r *Runner) openPipes() (err error) {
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
func (e *Execution) readStdout() error {
	for {
		if len(e.stdout) < cap(e.stdout) {
			if e.stdout = readPipe(e.stdoutPipe[0], e.stdout); len(e.stdout) < cap(e.stdout) {
				return nil
			}
		}
		switch {
		case !e.isProvisional:
			return e.transferStdout()
		case len(e.stdout) < MaxProvisionalOutputBytes:
			e.stdout = slices.Grow(e.stdout, MaxProvisionalOutputBytes-len(e.stdout))
		default:
			e.stdout = e.stdout[:0]
			e.abortForRerun()
		}
	}
}

// transferStdout gives the pipe to the node, which reads it until the runner closes the last write end.
func (e *Execution) transferStdout() error {
	e.EnlargePipe(e.stdoutPipe[0], streamPipeBytes)
	err := e.replies.send(&sandboxpb.Reply{Stdout: e.stdout}, e.stdoutPipe[0])
	closeAll(e.stdoutPipe[0])
	e.stdout, e.stdoutPipe[0] = e.stdout[:0], -1
	return err
}

// drainPipes reads what the ended processes have left.
func (e *Execution) drainPipes() (err error) {
	if e.stdoutPipe[0] >= 0 {
		err = e.readStdout()
	}
	for e.readStderr() {
	}
	return err
}

// releasePipes follows the task's last drainPipes.
func (e *Execution) releasePipes() {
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
	if size := len(data) + int(pageBytes); int64(size) > defaultPipePages*pageBytes {
		enlargePipe(pipe, min(size, streamBufferBytes))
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
