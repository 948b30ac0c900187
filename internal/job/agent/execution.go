package agent

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/internal/job"
	"github.com/mobula-store/mobula/internal/job/indexcheck"
	"github.com/mobula-store/mobula/internal/job/inputcheck"
	"github.com/mobula-store/mobula/internal/job/jobpb"
	jobplan "github.com/mobula-store/mobula/internal/job/plan"
	jobresult "github.com/mobula-store/mobula/internal/job/result"
	"github.com/mobula-store/mobula/internal/job/sandbox"
	"github.com/mobula-store/mobula/internal/job/shuffle"
)

// execution turns a task's input into its output. It holds the attempt's temporary files.
type execution struct {
	agent    *Agent
	attempt  *attempt
	plan     *jobpb.Plan
	ctx      context.Context
	cleanups []func()
	spools   []*spool
	// piece is set if the execution is a part of a split task.
	piece *sandbox.File
	// stderr collects the ends of the stderr of the commands that succeeded.
	stderr bytes.Buffer
	// stderrSize counts all stderr of the commands that have ended. notes are lines that follow the kept part.
	stderrSize int64
	notes      string
	// capture is nil until a command has started, or has written to stderr.
	capture *streamCapture
	// logID is guarded by the job's runningCommands.
	logID           uint32
	peakMemoryBytes int64
	// files are the commands' output files on this node.
	files    []sandbox.File
	fileSize int64
	// fileChecksums has the checksum that each of files had at the end of its command.
	fileChecksums []uint64
	// inputReads is the Report.InputReads of the first command.
	inputReads []inputcheck.Range
	// stdout counts what the task prints.
	stdout        countingWriter
	leftWorkFiles bool
	// limiter is nil for a piece or a shell, whose stdout is not stored.
	limiter *quotaWriter
	// observed is all that decides the result.
	observed jobresult.Observation

	fileChecks  []fileCheck
	heldWorkers []heldWorker

	// The fields below exist once startInput has been called.
	abort        context.CancelCauseFunc
	inputs       sync.WaitGroup
	commandEnded chan struct{}
}

func (e *execution) newSpool() *spool {
	file := e.agent.newSpool()
	e.cleanups, e.spools = append(e.cleanups, file.remove), append(e.spools, file)
	return file
}

// startInput runs deliver beside the first command. An error of deliver kills the command and discards its result.
func (e *execution) startInput(deliver func(ctx context.Context, commandEnded <-chan struct{}) error) {
	if e.abort == nil {
		e.ctx, e.abort = context.WithCancelCause(e.ctx)
		e.commandEnded = make(chan struct{})
	}
	ctx := e.ctx
	e.inputs.Go(func() {
		if err := job.CatchPanic(func() error { return deliver(ctx, e.commandEnded) }); err != nil {
			e.abort(err)
		}
	})
}

// produceOutput runs the task and writes its output. If err is set, the attempt has no result whatever its commands did.
func (e *execution) produceOutput(output io.Writer) (result *jobpb.Result, err error) {
	result = &jobpb.Result{NodeName: e.agent.self.Name}
	var partitions *partitioner
	var compressed *compressedOutput
	stageOutput := output
	if count := jobplan.GetPartitionCount(e.plan, e.attempt.task.Stage); count > 1 && e.piece == nil {
		partitions = newPartitioner(count, e.newSpool())
		if stageOutput = partitions; !e.plan.AllowDamagedInputs {
			compressed = &compressedOutput{content: e.newSpool()}
			stageOutput = io.MultiWriter(partitions, compressed)
		}
	}
	e.stdout.output = stageOutput
	observed := &e.observed
	observed.Fault = job.CatchPanic(func() (err error) {
		observed.Command, err = e.runStage(&e.stdout)
		return err
	})
	observed.StallDuration = e.stdout.stalls.getDuration()
	e.finishInputs()
	if partitions != nil && errors.Is(partitions.err, errLineTooLong) {
		observed.RefusedOutput = jobplan.NewFailure(api.LineTooLong, "%v", partitions.err)
	}
	if compressed != nil && observed.IsSuccess() {
		observed.RefusedOutput, observed.Fault = compressed.findDamage(e.attempt.ctx)
	}
	if partitions != nil && observed.IsSuccess() {
		result.PartitionSizes, observed.Fault = partitions.writePartitions(output)
		result.PartitionChecksums = partitions.computeChecksums()
	}
	if observed.Fault == nil && observed.InputFault == nil {
		observed.InputFault = e.verifySpools()
	}
	e.releaseWorkers()
	if e.limiter != nil {
		e.limiter.finish(observed)
	}
	if observed.IsSuccess() && len(e.files)+len(e.attempt.stagedFiles) > 0 {
		observed.Fault = e.stageFiles(result)
	}
	if observed.Command != nil {
		e.attempt.job.trees.reportFailure()
	}
	result.Failure, err = jobresult.Decide(observed)
	e.describeRun(result)
	e.releaseCapture(result.Failure)
	for _, cleanup := range e.cleanups {
		cleanup()
	}
	return result, err
}

// finishInputs waits for the deliveries of startInput, and observes how they ended.
func (e *execution) finishInputs() {
	observed := &e.observed
	if e.abort != nil {
		if observed.Fault != nil {
			e.abort(observed.Fault) // This has no effect if a failed input caused the fault.
		}
		close(e.commandEnded)
		e.inputs.Wait()
		if cause := context.Cause(e.ctx); !errors.Is(cause, observed.Fault) {
			observed.InputFault = cause
		}
		e.abort(nil)
	}
	// A piece or a shell returns these errors to its caller.
	cause := cmp.Or(observed.InputFault, observed.Fault)
	if e.limiter != nil && (errors.Is(cause, shuffle.ErrUnavailable) || errors.Is(cause, shuffle.ErrAmbiguousJoin)) {
		observed.UnavailableInput = jobplan.NewFailure(api.InputUnavailable, "%v", cause)
	}
}

// describeRun sets the stderr and the peak memory of result.
func (e *execution) describeRun(result *jobpb.Result) {
	kept := &result.Stderr
	if result.Failure != nil {
		kept = &result.Failure.Stderr
	} else {
		*kept = jobresult.FormatStderr(e.stderr.Bytes())
		if e.leftWorkFiles && e.stdout.size == 0 && len(result.Files) == 0 {
			e.notes += workFilesNote
		}
	}
	result.PeakMemoryKib, result.StderrOffset = e.peakMemoryBytes>>10, max(0, e.stderrSize-int64(len(*kept)))
	if e.notes != "" {
		if *kept != "" && !strings.HasSuffix(*kept, "\n") {
			*kept += "\n"
		}
		*kept += e.notes
	}
}

type countingWriter struct {
	output io.Writer
	size   int64
	// stalls also has those of a reducer's stdin.
	stalls stallMeter
}

func (w *countingWriter) Write(data []byte) (int, error) {
	defer w.stalls.recordCall(time.Now())
	w.size += int64(len(data))
	return w.output.Write(data)
}

func (e *execution) runStage(output io.Writer) (*jobpb.Failure, error) {
	task := &e.attempt.task
	if e.agent.config.Simulator != nil {
		return e.simulateStage(output)
	}
	if result := e.attempt.batchResult; result != nil {
		e.attempt.batchResult = nil
		e.addReport(&result.Report)
		e.stderr.Write(result.Stderr)
		if result.Failure != nil {
			_, _ = e.getCapture().stdout.Write(result.Stdout)
			return convertTaskError(result.Failure, e.attempt.getSandboxKey(0)), nil
		}
		_, err := output.Write(result.Stdout)
		return nil, err
	}
	if e.piece != nil {
		return e.runPieceCommands(output)
	}
	if e.plan.PieceSize > 0 && task.Stage == 0 {
		return e.runSplit(output)
	}
	if e.plan.Stages[task.Stage].ReadsFiles {
		return e.runFileReducer(output)
	}
	if task.Stage > 0 {
		var reducer sandbox.Task
		reducer.Stdin, reducer.StdinCheck = e.startReduceInput()
		return e.runCommands(reducer, output)
	}
	if jobplan.IsPassThrough(e.plan, 0) {
		// The reducer reads the input in place. This task only establishes that a copy is readable.
		extent := shuffle.NewPinnedExtent(e.plan, task.Input)
		extent.Length = min(extent.Length, 1)
		return nil, shuffle.CopyExtent(e.ctx, e.agent.config.Objects, extent, io.Discard)
	}
	if len(task.Sidecars) > 0 {
		if err := indexcheck.CheckObjects(e.ctx, e.agent.config.Objects, e.plan, append(slices.Clip(task.Sidecars), task.Input)); err != nil {
			return nil, err
		}
	}
	if jobplan.IsSheetRow(task) {
		return e.runSheetRow(output)
	}
	first := sandbox.Task{InputURL: jobplan.FormatURL(e.plan, task.Input.BucketId, task.Input.Key)}
	hasCommands := len(e.plan.Stages[0].Commands) > 0
	if !hasCommands || !e.streamInput(&first) {
		input, err := e.openPinned(task.Input)
		if err != nil {
			return nil, err
		}
		if first.Input = &input; !hasCommands {
			return nil, copyFile(input, output)
		}
	}
	for _, pinned := range task.Sidecars {
		sidecar, err := e.openPinned(pinned)
		if err != nil {
			return nil, err
		}
		first.Sidecars = append(first.Sidecars, sidecar)
	}
	return e.runCommands(first, output)
}

// readFile calls read with the bytes of file.
func readFile(file sandbox.File, read func(content *io.SectionReader) error) error {
	if file.Path == "" {
		return read(io.NewSectionReader(bytes.NewReader(file.Data), 0, int64(len(file.Data))))
	}
	handle, err := os.Open(file.Path)
	if err != nil {
		return err
	}
	defer handle.Close()
	info, err := handle.Stat()
	if err != nil {
		return err
	}
	return read(io.NewSectionReader(handle, 0, info.Size()))
}

func copyFile(file sandbox.File, output io.Writer) error {
	return readFile(file, func(content *io.SectionReader) error {
		_, err := io.Copy(output, content)
		return err
	})
}

// startReduceInput streams the task's partition of the previous stage's committed outputs.
func (e *execution) startReduceInput() (io.Reader, *inputcheck.Stream) {
	task := &e.attempt.task
	selection := shuffle.StageRange{Plan: e.plan, Stage: task.Stage - 1, Partition: task.Reducer, RowCount: task.UpstreamCount}
	if task.Group != nil {
		selection.GroupTask = task
	}
	// A partition of several has lines, not files. See compressedOutput.
	if jobplan.GetPartitionCount(e.plan, selection.Stage) == 1 && e.agent.config.Simulator == nil {
		selection.Check = e.newStdinCheck()
	}
	reader, writer := io.Pipe()
	e.startPipedInput(reader, writer, func(ctx context.Context) error {
		return shuffle.CopyStageOutputs(ctx, e.agent.config.Objects, selection, writer)
	})
	return meteredReader{reader, &e.stdout.stalls}, selection.Check
}

// newStdinCheck returns nil if the job allows damaged inputs.
func (e *execution) newStdinCheck() *inputcheck.Stream {
	if e.plan.AllowDamagedInputs {
		return nil
	}
	check := inputcheck.NewStream(e.attempt.ctx)
	e.cleanups = append(e.cleanups, check.Close)
	return check
}

// startPipedInput runs produce, which writes to a pipe, and closes both ends. An error aborts the attempt, unless the command has ended.
func (e *execution) startPipedInput(reader, writer io.Closer, produce func(context.Context) error) {
	e.startInput(func(ctx context.Context, commandEnded <-chan struct{}) error {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		go func() {
			<-commandEnded
			cancel()
			reader.Close()
		}()
		err := produce(ctx)
		select {
		case <-commandEnded:
			err = nil // The command ended without reading to the end, as `head` does.
		default:
		}
		if err != nil {
			// The attempt is aborted before the command can see the end of a short input.
			e.abort(err)
		}
		writer.Close()
		return err
	})
}

// runCommands runs the stage's commands back to back. Each one's output is the input of the next.
func (e *execution) runCommands(next sandbox.Task, output io.Writer) (*jobpb.Failure, error) {
	j, stage := e.attempt.job, e.plan.Stages[e.attempt.task.Stage]
	inputName := cmp.Or(jobplan.GetFileName(e.attempt.task.Input.GetKey()), "input")
	if e.piece != nil {
		inputName = e.piece.Name
	} else if jobplan.IsSheetRow(&e.attempt.task) {
		inputName = rowStdoutName
	}
	next.Variables = jobplan.ListVariables(e.plan, &e.attempt.task)
	for index, command := range stage.Commands {
		var intermediate *spool
		next.Command, next.Stdout, next.Stderr = command, output, &e.stderr
		if index < len(stage.Commands)-1 {
			intermediate = e.newSpool()
			next.Stdout = intermediate
		}
		next.Stdout = e.captureStdout(next.Stdout)
		var report sandbox.Report
		if next.Report = &report; j.shell == nil {
			next.FileDirectory = e.agent.config.Directory
		}
		next.ObservesStdin, next.DeclinesStreams = j.observesStdin.Load(), e.attempt.task.DeclinesStreams
		key := e.attempt.getSandboxKey(stage.FirstPhase + uint32(index))
		runCommand := e.runCommand
		if key.worker != nil {
			runCommand = e.runWorkerCommand
		}
		taskError, err := runCommand(key, next)
		if errors.Is(err, sandbox.ErrUnknownStdinReaders) {
			j.observesStdin.Store(true)
			err = replacementError{proto.CloneOf(&e.attempt.task)}
		} else if errors.Is(err, sandbox.ErrStreamDeclined) {
			replacement := proto.CloneOf(&e.attempt.task)
			replacement.DeclinesStreams, err = true, replacementError{replacement}
		}
		if e.addReport(&report); index == 0 {
			e.inputReads = report.InputReads
		} else if len(next.RowFiles) > 0 {
			e.inputReads = nil // A later command sees them too.
		}
		if err != nil {
			return nil, err
		}
		if taskError != nil {
			if len(stage.Commands) > 1 {
				taskError.Message = fmt.Sprintf("phase %d: %s", int(stage.FirstPhase)+index, taskError.Message)
			}
			return convertTaskError(taskError, key), nil
		}
		if intermediate != nil {
			if err := errors.Join(intermediate.finish(0o444), e.recordFileChecksums()); err != nil {
				return nil, err
			}
			next.Input, next.Stdin, next.StdinCheck, next.InputTree = new(intermediate.getFile(inputName)), nil, nil, nil
			next.Input.IsStdout = true
		}
	}
	return nil, nil
}

// runCommand runs task in one of the job's sandboxes with this key.
func (e *execution) runCommand(key sandboxKey, task sandbox.Task) (*api.TaskError, error) {
	j, start := e.attempt.job, time.Now()
	box, err := e.agent.acquireSandbox(e.ctx, j, key)
	e.attempt.setupDuration += time.Since(start)
	if err != nil {
		return nil, err
	}
	if j.shell != nil {
		task.Shell = j.shell.markStarted()
	}
	e.observed.Timeout = key.limits.Timeout
	e.attempt.commandStart.Store(new(time.Now()))
	var failure *api.TaskError
	err = job.CatchPanic(func() (err error) {
		failure, err = j.commands.runTask(e, box, task)
		return err
	})
	if e.agent.collectHostPrograms(j, box); err != nil {
		box.Close()
	} else {
		e.releaseSandbox(key, box, task)
	}
	return failure, err
}
