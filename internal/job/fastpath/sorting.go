package fastpath

import (
	"errors"
	"io"
	"os"
	"slices"

	"golang.org/x/sys/unix"

	"github.com/mobula-store/mobula/internal/job/fastpath/filter"
	"github.com/mobula-store/mobula/internal/job/sandbox"
	"github.com/mobula-store/mobula/internal/job/sandbox/trace"
)

// A sort that reads a pipe is suspended too, and a stream does its work. Like the program, that keeps little in memory
// and the rest in /tmp. See journal/sparse-shuffle.md.

const (
	// The sorts of a task take at most a quarter of its memory limit, and more than the programs would.
	maxSortingCount       = 2
	minSortingMemoryLimit = 32 * filter.SortRunBytes
	temporaryDirectory    = "/tmp"
)

// sorting implements sandbox.Producer.
type sorting struct {
	*execution
	process *trace.Suspension
	sorter  *filter.Sorter
	// pipe is a descriptor of the program's stdin that does not block, or -1 after its end.
	pipe      int
	spillFile *os.File
	isStopped bool
}

func (g *Engine) interceptSort(task *sandbox.Execution, process *trace.Suspension) bool {
	s := &sorting{execution: g.newExecution(task), process: process}
	if g.sortingCount == maxSortingCount || task.GetSetup().MemoryLimitBytes < minSortingMemoryLimit {
		return false
	}
	s.sorter = filter.NewSorter(process.ReadArguments(), s.createSpillFile)
	if s.sorter == nil || task.ObservesStdin() || !hasSortSettings(process) {
		return false
	}
	var output int
	var err error
	if s.pipe, output, err = openPipeAndStdout(process); err != nil {
		return false
	}
	g.sortingCount++
	task.RecordStreamBuffers()
	task.StartStream(s, output, process)
	return true
}

func hasSortSettings(process *trace.Suspension) bool {
	environment := process.ReadEnvironment()
	if !slices.Contains(environment, "LC_ALL=C") || !slices.Contains(environment, "TMPDIR="+temporaryDirectory) {
		return false
	}
	return hasDefaultSettings(process) && process.HasDefaultAction(unix.SIGPIPE)
}

// createSpillFile gives the file a name, under which it counts as the task's scratch space.
func (s *sorting) createSpillFile() (_ filter.SpillFile, err error) {
	s.RecordMemoryUse(filter.SortRunBytes)
	s.spillFile, err = os.CreateTemp(temporaryDirectory, "sort")
	return s.spillFile, err
}

func (s *sorting) Next() ([]byte, error) {
	if s.isStopped {
		return nil, io.EOF
	} else if s.pipe < 0 {
		return s.sorter.ReadChunk()
	}
	input, err := s.readPipe(s.pipe)
	switch {
	case err == nil:
		return nil, s.sorter.AddInput(input)
	case errors.Is(err, unix.EAGAIN):
		return nil, sandbox.AwaitedInput(s.pipe)
	case errors.Is(err, io.EOF):
		s.pipe, err = -1, unix.Close(s.pipe)
	}
	return nil, err
}

// Stop follows a fatal signal, or a write to a pipe without a reader.
func (s *sorting) Stop() { s.isStopped = true }

func (s *sorting) Finish(isComplete bool) (err error) {
	s.sortingCount--
	if unix.Close(s.pipe); s.spillFile != nil {
		_ = errors.Join(os.Remove(s.spillFile.Name()), s.spillFile.Close()) // The task may have removed it.
	}
	// The program has lost its input, so it must not run.
	if !isComplete && s.process.IsActive() && !s.process.HasFatalSignal() {
		if err = unix.Tgkill(s.process.PID, s.process.PID, unix.SIGPIPE); errors.Is(err, unix.ESRCH) {
			err = nil
		}
	}
	s.sorter, s.hasInterpreterGarbage = nil, true
	s.releaseInterpreterMemory()
	return errors.Join(err, endSuspension(s.process, isComplete, 0, func() {}))
}
