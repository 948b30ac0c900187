package fastpath

import (
	"errors"
	"io"
	"path"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/mobula-store/mobula/internal/job/fastpath/filter"
	"github.com/mobula-store/mobula/internal/job/sandbox"
	"github.com/mobula-store/mobula/internal/job/sandbox/trace"
)

// A decompressor that any process starts, at any depth, is suspended before its first instruction. A stream writes its
// output, and it then exits with status 0. If that output loses its reader, the program runs after all, and meets the
// broken pipe in its first write. See journal/streams.md.

// minInterceptedBytes is the size of a file that the program decodes in the time that an interception takes.
const minInterceptedBytes = 32 << 10

// interception implements sandbox.Producer.
type interception struct {
	*execution
	process       *trace.Suspension
	decompression *filter.Decompression
	reader        *fileReader
	// laterPaths follow the file of reader.
	laterPaths []string
	// stdin is -1 unless the program reads it, and would move its offset.
	stdin int
	// stdoutName is what /proc calls its stdout.
	stdoutName string
}

// Intercept reports whether it has started a stream in place of process.
func (g *Engine) Intercept(task *sandbox.Execution, process *trace.Suspension) bool {
	if !task.AllowsStreams() || !task.CanContinue() {
		return false
	}
	name := g.planner.identifyProgram(process.ReadLink("exe"))
	if name == "sort" {
		return g.interceptSort(task, process)
	}
	return name != "" && (g.interceptDecompressor(task, process, name) || g.interceptSummary(task, process, name))
}

// hasDefaultSettings reports whether nothing but its arguments and its descriptors decides what a known program does.
func hasDefaultSettings(process *trace.Suspension) bool {
	return !slices.ContainsFunc(process.ReadEnvironment(), changesFilters) && process.HasTracersLimits()
}

func (g *Engine) interceptDecompressor(task *sandbox.Execution, process *trace.Suspension, name string) bool {
	s := &interception{execution: g.newExecution(task), process: process, stdin: -1}
	if s.decompression = filter.ParseDecompression(name, process.ReadArguments()); s.decompression == nil {
		return false
	}
	paths := s.listPaths()
	if paths == nil || !hasDefaultSettings(process) {
		return false
	}
	output, err := openStdout(process)
	if err != nil {
		return false
	}
	if s.laterPaths = paths[1:]; s.decompression.Operands[0] == "-" {
		s.stdin, err = copyUnreadStdin(process)
	}
	if err == nil {
		s.reader, err = s.openFileReader(paths[0], s.decompression)
	}
	if err != nil {
		unix.Close(output)
		unix.Close(s.stdin)
		return false
	}
	s.stdoutName, g.interceptions = process.ReadLink("fd/1"), append(g.interceptions, s)
	task.StartStream(s, output, process)
	return true
}

// listPaths returns nil unless the program only decodes files that cannot change.
func (s *interception) listPaths() (paths []string) {
	var totalSize int64
	for _, operand := range s.decompression.Operands {
		if operand == "-" && len(s.decompression.Operands) == 1 {
			operand = s.process.ReadLink("fd/0")
		} else if !path.IsAbs(operand) && operand != "-" {
			operand = strings.TrimSuffix(s.process.ReadLink("cwd"), "/") + "/" + strings.TrimPrefix(operand, "./")
		}
		var stat unix.Stat_t
		if !path.IsAbs(operand) || !s.IsReadOnlyPath(operand) || unix.Lstat(operand, &stat) != nil {
			return nil
		}
		paths, totalSize = append(paths, operand), totalSize+stat.Size
	}
	if totalSize < minInterceptedBytes {
		return nil
	}
	return paths
}

// openStdout returns a descriptor that does not block, for a regular file, /dev/null or a pipe that no process can
// open by name.
func openStdout(process *trace.Suspension) (int, error) {
	switch name := process.ReadLink("fd/1"); {
	case !process.HasPlainDescriptor(1, unix.O_WRONLY):
		return -1, errDeclined
	case name == "/dev/null", process.GetDescriptorType(1).IsRegular():
		return process.CopyDescriptor(1)
	case !strings.HasPrefix(name, "pipe:"):
		return -1, errDeclined
	}
	return unix.Open(process.GetDescriptorPath(1), unix.O_WRONLY|unix.O_NONBLOCK|unix.O_CLOEXEC, 0)
}

func copyUnreadStdin(process *trace.Suspension) (int, error) {
	stdin, err := process.CopyDescriptor(0)
	if err != nil {
		return -1, err
	}
	if offset, err := unix.Seek(stdin, 0, io.SeekCurrent); offset != 0 || err != nil {
		unix.Close(stdin)
		return -1, errDeclined
	}
	return stdin, nil
}

func (s *interception) Next() ([]byte, error) {
	chunk, err := s.reader.readChunk()
	if reader := s.summaries[s.stdoutName]; reader != nil && err == nil {
		return nil, reader.takeChunk(chunk)
	}
	if !errors.Is(err, io.EOF) || len(s.laterPaths) == 0 {
		return chunk, err
	}
	next, err := s.openFileReader(s.laterPaths[0], s.decompression)
	if err == nil {
		s.reader.close()
		s.reader, s.laterPaths = next, s.laterPaths[1:]
	}
	return nil, err
}

func (s *interception) Stop() {
	s.reader.stop()
	s.laterPaths, s.stdoutName = nil, ""
}

func (s *interception) Finish(isComplete bool) error {
	s.reader.close()
	s.interceptions = slices.DeleteFunc(s.interceptions, func(other *interception) bool { return other == s })
	return endSuspension(s.process, isComplete, 0, func() {
		if s.stdin >= 0 {
			_, _ = unix.Seek(s.stdin, s.reader.readSize, io.SeekStart)
			unix.Close(s.stdin)
		}
	})
}

// endSuspension makes process exit with status if its work isComplete, and otherwise lets its program run.
func endSuspension(process *trace.Suspension, isComplete bool, status int, beforeExit func()) (err error) {
	if isComplete && !process.ReplaceWithExit(status) {
		err = errDeclined
		_ = unix.Kill(process.PID, unix.SIGKILL) // The program would repeat the output.
	}
	process.Resume(beforeExit)
	return err
}
