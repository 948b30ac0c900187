package fastpath

import (
	"errors"
	"io"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/mobula-store/mobula/internal/job/fastpath/filter"
	"github.com/mobula-store/mobula/internal/job/sandbox"
	"github.com/mobula-store/mobula/internal/job/sandbox/trace"
)

// A pipe costs more than the decoding of what it carries. So a program that reads all of a pipe and prints one line,
// as grep -c does, is suspended too. If an interception writes to that pipe, it passes its chunks on in memory.
// If the first data comes from any other writer, the program runs. See journal/streams.md.

const (
	pipeReadBytes = 64 << 10
	// maxPipeReadCount reads empty the largest pipe.
	maxPipeReadCount = 16
)

// summary implements sandbox.Producer for such a program.
type summary struct {
	*Engine
	process *trace.Suspension
	filter  *filter.Stream
	// pipeName is what /proc calls the program's stdin, and pipe a descriptor of that which does not block.
	pipeName string
	pipe     int
	// isEngaged is set once the filter may take data. The program can then no longer do its work.
	isEngaged, hasEnded bool
}

func (g *Engine) interceptSummary(task *sandbox.Execution, process *trace.Suspension, name string) bool {
	s := &summary{Engine: g, process: process, filter: filter.NewSummary(name, process.ReadArguments())}
	if s.filter == nil {
		return false
	}
	// grep reads less if its output is /dev/null.
	s.pipeName = process.ReadLink("fd/0")
	if process.DiscardsStdout() || g.summaries[s.pipeName] != nil || !hasDefaultSettings(process) {
		return false
	}
	var output int
	var err error
	if s.pipe, output, err = openPipeAndStdout(process); err != nil {
		return false
	}
	g.summaries[s.pipeName] = s
	task.StartStream(s, output, process)
	return true
}

// openPipeAndStdout returns descriptors that do not block, if the program's stdin is a pipe without a name.
func openPipeAndStdout(process *trace.Suspension) (stdin, stdout int, err error) {
	if !strings.HasPrefix(process.ReadLink("fd/0"), "pipe:") || !process.HasPlainDescriptor(0, unix.O_RDONLY) {
		return -1, -1, errDeclined
	}
	if stdout, err = openStdout(process); err != nil {
		return -1, -1, err
	}
	if stdin, err = unix.Open(process.GetDescriptorPath(0), unix.O_RDONLY|unix.O_NONBLOCK|unix.O_CLOEXEC, 0); err != nil {
		unix.Close(stdout)
	}
	return stdin, stdout, err
}

// takeChunk does what a write of chunk to the pipe would lead to.
func (s *summary) takeChunk(chunk []byte) error {
	s.isEngaged = true
	for range maxPipeReadCount {
		if err := s.filterPipe(); errors.Is(err, unix.EAGAIN) {
			return s.runFilter(chunk)
		} else if err != nil {
			return errDeclined
		}
	}
	return errDeclined
}

func (s *summary) runFilter(chunk []byte) error {
	if _, ok := s.filter.Process(chunk, true); !ok {
		return errDeclined
	}
	return nil
}

// filterPipe passes the result of one read to the filter.
func (s *summary) filterPipe() error {
	input, err := s.readPipe(s.pipe)
	if err != nil {
		return err
	}
	return s.runFilter(input)
}

// readPipe returns the result of one read, which is valid until the next.
func (g *Engine) readPipe(pipe int) ([]byte, error) {
	if g.pipeBuffer == nil {
		g.pipeBuffer = make([]byte, pipeReadBytes)
	}
	count, err := unix.Read(pipe, g.pipeBuffer)
	if count == 0 && err == nil {
		err = io.EOF
	}
	return g.pipeBuffer[:max(count, 0)], err
}

func (s *summary) Next() ([]byte, error) {
	if s.hasEnded {
		return nil, io.EOF
	}
	s.isEngaged = s.isEngaged || slices.ContainsFunc(s.interceptions, func(writer *interception) bool {
		return writer.stdoutName == s.pipeName
	})
	if !s.isEngaged {
		polls := []unix.PollFd{{Fd: int32(s.pipe), Events: unix.POLLIN}}
		if _, _ = unix.Poll(polls, 0); polls[0].Revents != 0 {
			return nil, io.EOF
		}
		return nil, sandbox.AwaitedInput(s.pipe)
	}
	switch err := s.filterPipe(); {
	case errors.Is(err, unix.EAGAIN):
		return nil, sandbox.AwaitedInput(s.pipe)
	case !errors.Is(err, io.EOF):
		return nil, err
	}
	output, ok := s.filter.Process(nil, false)
	if s.hasEnded = true; !ok {
		return nil, errDeclined
	}
	return output, nil
}

// Stop follows a fatal signal, or the failed write of the one line. The program then fails to write its own.
func (s *summary) Stop() { s.hasEnded = true }

func (s *summary) Finish(isComplete bool) error {
	delete(s.summaries, s.pipeName)
	unix.Close(s.pipe)
	return endSuspension(s.process, isComplete && s.isEngaged, s.filter.GetStatus(), func() {})
}
