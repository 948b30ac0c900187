package fastpath

import (
	"errors"
	"io"

	"golang.org/x/sys/unix"

	"github.com/mobula-store/mobula/internal/job/fastpath/filter"
	"github.com/mobula-store/mobula/internal/job/fastpath/interpreter"
	"github.com/mobula-store/mobula/internal/job/sandbox"
)

// A plain pipeline over an input of any size starts with a stream if its first stage decompresses or searches the
// input. The stream includes the filters that follow, and any later stages are processes. See journal/streams.md.

const (
	// maxStreamedFilterCount bounds the memory of a stream.
	maxStreamedFilterCount = 6
	// lastWriteBytes is how much a filter's program can print after its reader has exited: stdio holds back 4 KiB,
	// and the first write may still have found the reader.
	lastWriteBytes = 8 << 10
	// streamPipeBytes takes two chunks.
	streamPipeBytes = 256 << 10
)

// pipelineStream implements sandbox.Producer for the first stageCount stages of a pipeline.
type pipelineStream struct {
	stageCount int
	// decompression is nil if the first stage is a filter.
	decompression *filter.Decompression
	filters       []*filter.Stream
	reader        *fileReader
	// runningCount filters have not ended.
	runningCount int
	// Once the output is complete or has lost its reader, SIGPIPE ends the running filters from the last to the first.
	// They go on as far as their programs would, which might meet damage. unwrittenSize counts down for the last one.
	isStopped     bool
	unwrittenSize int
	hasEnded      bool
}

// planStream returns nil unless the pipeline starts with a stream.
func (e *execution) planStream(stages []stage) *pipelineStream {
	isSmall := e.AllowsRerun() && !filter.IsLargeGzip(e.Input.Data)
	if isSmall || !e.AllowsStreams() || e.Input.Path == "" || e.Input.Pipe >= 0 {
		return nil
	}
	s := &pipelineStream{}
	for index, stage := range stages {
		isLast, output := index == len(stages)-1, stage.channels[1].Kind
		if output != interpreter.AdjacentStage && (!isLast || output != interpreter.TaskStdout) {
			break
		}
		if len(s.filters) == maxStreamedFilterCount || !e.addStreamStage(s, stage) {
			break
		}
		s.stageCount++
	}
	if s.runningCount = len(s.filters); s.stageCount == 0 {
		return nil
	}
	return s
}

// StreamsInput reports whether Run will decode an input in memory with a stream, and start no process.
func (g *Engine) StreamsInput(task *sandbox.Execution) bool {
	if !filter.IsLargeGzip(task.Input.Data) || g.planner.needsBash {
		return false
	}
	e := g.newExecution(task)
	pipeline := interpreter.ExpandPipeline(g.planner.current.command, e.variables, e.openStandardChannels())
	s := e.planStream(g.planner.planStages(pipeline, task.Input.Path))
	return s != nil && s.decompression != nil && s.stageCount == len(pipeline)
}

// addStreamStage reports whether stage can follow those of s.
func (e *execution) addStreamStage(s *pipelineStream, stage stage) bool {
	readsStdin := stage.operand != e.Input.Path
	if s.stageCount > 0 && (!readsStdin || stage.channels[0].Kind != interpreter.AdjacentStage) {
		return false
	}
	if s.stageCount == 0 && readsStdin && stage.channels[0].Kind != interpreter.InputFile {
		return false
	}
	arguments := stage.program.Arguments[1:]
	// The other programs are as fast on a file as their filters, or do not read all of it.
	if s.stageCount == 0 && stage.filterName != "grep" {
		s.decompression = filter.ParseDecompression(stage.filterName, arguments)
		return s.decompression != nil && len(s.decompression.Operands) == 1 &&
			(s.decompression.Operands[0] == "-" || s.decompression.Operands[0] == e.Input.Path)
	}
	if stage.operand != "" {
		arguments = arguments[:len(arguments)-1]
	}
	next := filter.NewStream(stage.filterName, arguments, stage.operand)
	if next != nil {
		s.filters = append(s.filters, next)
	}
	return next != nil
}

// runStream runs a pipeline that starts with s, and sets e.exits.
func (e *execution) runStream(s *pipelineStream, stages []stage) (err error) {
	if err := e.PrepareOutputPipes(); err != nil {
		return err
	}
	e.exits = e.exits[:0]
	if s.reader, err = e.openFileReader(e.Input.Path, s.decompression); err != nil {
		e.DeclineStreams()
		return nil
	}
	for _, stage := range stages[:s.stageCount] {
		e.exits = append(e.exits, sandbox.Exit{Stage: stage.Stage})
	}
	if later := stages[s.stageCount:]; len(later) > 0 {
		err = e.streamToProcesses(s, later)
	} else {
		err = e.streamToStdout(s)
	}
	for index, streamed := range s.filters {
		e.exits[s.stageCount-len(s.filters)+index].Status = streamed.GetStatus()
	}
	return err
}

func (e *execution) streamToStdout(s *pipelineStream) error {
	stdout, _ := e.GetOutputPipes()
	// No process shares this description.
	output, err := unix.FcntlInt(uintptr(stdout), unix.F_DUPFD_CLOEXEC, 0)
	if err = errors.Join(err, unix.SetNonblock(output, true)); err != nil {
		return err
	}
	e.StartStream(s, output, nil)
	_, err = e.Wait(nil)
	return err
}

func (e *execution) streamToProcesses(s *pipelineStream, stages []stage) error {
	var link [2]int
	if err := errors.Join(unix.Pipe2(link[:], unix.O_CLOEXEC), unix.SetNonblock(link[1], true)); err != nil {
		return err
	}
	e.EnlargePipe(link[1], streamPipeBytes)
	e.StartStream(s, link[1], nil)
	e.prepareGroup(stages)
	return e.runProcesses(stages, &interpreter.Channel{Kind: interpreter.OpenFile, Descriptor: link[0]}, nil)
}

func (s *pipelineStream) Next() ([]byte, error) {
	if s.hasEnded {
		return nil, io.EOF
	}
	chunk, err := s.reader.readChunk()
	if s.hasEnded = errors.Is(err, io.EOF); err != nil && !s.hasEnded {
		return nil, err
	}
	hasMore, doneIndex := !s.hasEnded, -1
	for index, running := range s.filters[:s.runningCount] {
		var ok bool
		if chunk, ok = running.Process(chunk, hasMore); !ok {
			return nil, errDeclined
		}
		if running.IsDone() && doneIndex < 0 {
			hasMore, doneIndex = false, index
		}
	}
	wasStopped := s.isStopped
	if s.unwrittenSize -= len(chunk); doneIndex >= 0 {
		s.endFilters(doneIndex)
	} else if wasStopped && s.unwrittenSize <= 0 && s.runningCount > 0 {
		s.endFilters(s.runningCount - 1)
	}
	if wasStopped {
		return nil, nil
	}
	return chunk, nil
}

// endFilters ends the filters from runningCount on.
func (s *pipelineStream) endFilters(runningCount int) {
	if s.isStopped, s.runningCount, s.unwrittenSize = true, runningCount, lastWriteBytes; runningCount == 0 {
		s.reader.stop()
	}
}

func (s *pipelineStream) Stop() {
	if !s.isStopped {
		s.endFilters(s.runningCount)
	}
}

func (s *pipelineStream) Finish(bool) error {
	s.reader.close()
	return nil
}
