package sandbox

import (
	"errors"
	"fmt"
	"time"

	"golang.org/x/sys/unix"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/internal/job/sandbox/sandboxpb"
	"github.com/mobula-store/mobula/internal/job/sandbox/taskenv"
	"github.com/mobula-store/mobula/internal/job/sandbox/trace"
)

const (
	// A task's stdout travels in its one reply, unless it reaches maxInlineOutputBytes
	// or has waited for maxOutputDelay. Then the node takes over the pipe.
	maxInlineOutputBytes = 64 << 10
	maxOutputDelay       = 200 * time.Millisecond
	// A task that may have to run again holds its stdout back, and is rerun if that reaches MaxProvisionalOutputBytes.
	MaxProvisionalOutputBytes = 1 << 20
	// maxSequentialDuration bounds an execution with isSequential, isBatched or a delegated call.
	maxSequentialDuration = time.Second
)

// Input is what a task reads. Its paths are empty if it has none.
type Input struct {
	URL, Path, Directory string
	// IsRow means that Path is one file of a row, and neither stdin nor $MOBULA_INPUT_FILE.
	IsRow bool
	// Variables are the task's own NAME=VALUE pairs.
	Variables []string
	// Data is the content of Path, if that is in memory.
	Data []byte
	// Pipe is the stdin that the node has sent, or -1.
	Pipe int
}

// Execution is one run of a task in the runner. An error ends the runner, so error paths release nothing.
type Execution struct {
	*Runner
	Input Input

	request *sandboxpb.Request
	// shellDescriptors are the standard descriptors of request.Shell.
	shellDescriptors []int

	// processes are the stages since the last Wait.
	processes []process
	// observer and tracer are set with hasNewProcesses, except for request.Shell.
	observer Observer
	tracer   *trace.Tracer
	// hasUnreadEvents is set if wait4 may have a result that the notifier has not announced.
	hasUnreadEvents bool
	// readObserver is nil if all compressed files of the task are intact.
	readObserver *readObserver

	// worker is nil unless the command serves many tasks.
	worker *workerProcess

	streams []*stream
	// hasStreamedInput is set if a stream does the work of the first stages.
	hasStreamedInput bool

	delegation delegation
	feeder     pipeFeeder
	watchdog   watchdog
	// hasSmallInput means that stdin is a file in memory.
	hasSmallInput bool
	// hasNewProcesses is set once a stage has run in a process that is no resident.
	hasNewProcesses bool
	// isProvisional is set if the execution may become void, as with a resident. isSequential implies it: see SetSequential.
	isProvisional, isSequential bool
	// isBatched makes the execution provisional. If it is void, fails or leaves large files, run returns no reply.
	isBatched bool
	// needsScratchProbe is set if the result counts only after a checkFreeSpace at the end of the batch.
	needsScratchProbe bool
	// hasWrittenFiles is set once OpenTaskFile has opened a file for writing.
	hasWrittenFiles bool
	// outputFiles are the named files that travel in the reply.
	outputFiles []*sandboxpb.File
	// hasOpenPipes is set once the task has needed stdoutPipe and stderrPipe.
	hasOpenPipes bool
	// hasStreamBuffers is set once a stream has stood in for a program that would have needed less memory.
	hasStreamBuffers bool
	// needsRerun voids a provisional execution. The rerun takes no fast path.
	needsRerun, isRerun bool
	// err is an error that a method could not return.
	err error
	// limitFailure is set once the task has been killed.
	limitFailure *sandboxpb.Failure
	// stderrSize counts the bytes of stderr, and loggedSize those that the log has seen.
	stderrSize, loggedSize int64
}

func newExecution(r *Runner, request *sandboxpb.Request) *Execution {
	input := Input{URL: string(request.InputUrl), Pipe: -1, IsRow: request.IsRowInput, Variables: request.Variables}
	if request.HasInputTree {
		input.Directory = inputPath
	}
	if len(request.InputName) > 0 {
		input.Path = inputPath + "/" + string(request.InputName)
	}
	if len(request.Files) > 0 {
		input.Data = request.Files[0].Data
	}
	return &Execution{Runner: r, Input: input, request: request, feeder: pipeFeeder{pipe: -1}}
}

// IsInit reports whether the command is Spec.Init.
func (e *Execution) IsInit() bool { return e.request.IsInit }

// AllowsRerun reports whether the execution may become void. Only a task with a small, intact input is cheap to run again.
func (e *Execution) AllowsRerun() bool {
	return e.hasSmallInput && !e.isRerun && e.readObserver == nil && !e.hasStreamedInput
}

// RequireRerun voids the execution. The task runs again in a clean workspace, and AllowsRerun is then false.
func (e *Execution) RequireRerun() { e.needsRerun = true }

// NeedsRerun reports whether the execution is void.
func (e *Execution) NeedsRerun() bool { return e.needsRerun }

// CanContinue is false once the execution is void, or has exceeded a limit.
func (e *Execution) CanContinue() bool { return !e.needsRerun && e.limitFailure == nil && e.err == nil }

// SetSequential declares that parts of the command run one after another, which bash would run together or in its own
// memory. An orphan, any exceeded limit and maxSequentialDuration then void the execution. It needs AllowsRerun.
func (e *Execution) SetSequential() { e.isSequential, e.isProvisional = true, true }

// GetDeadline returns the end of the task's time limit.
func (e *Execution) GetDeadline() time.Time {
	return e.watchdog.start.Add(time.Duration(e.setup.TimeoutNanoseconds))
}

// RecordMemoryUse raises the task's peak to what the runner has used for it.
func (e *Execution) RecordMemoryUse(size int64) {
	e.watchdog.peakMemoryBytes = max(e.watchdog.peakMemoryBytes, size)
}

// EnforceLimitsIfDue is for an executor that works without calling Wait, which is when the watchdog otherwise runs.
func (e *Execution) EnforceLimitsIfDue() error {
	if (e.isSequential || len(e.residents) > 0) && !time.Now().Before(e.watchdog.nextCheck) {
		return e.enforceLimits()
	}
	return nil
}

// NewDiskFailure returns the failure of a task that has exceeded its disk limit.
func (e *Execution) NewDiskFailure() *sandboxpb.Failure {
	return newDiskFailure(e.setup.DiskLimitBytes)
}

func (e *Execution) run() (*sandboxpb.Reply, error) {
	e.stdout, e.stderr = e.stdout[:0], e.stderr[:0]
	e.hasSmallInput, e.watchdog = len(e.request.Files) > 0 && e.Input.Pipe < 0, newWatchdog(e.Runner)
	e.hasStreamedInput = e.hasSmallInput && e.executor.StreamsInput(e)
	if e.prepareObservation(); e.isBatched && e.readObserver != nil {
		return nil, nil
	}
	// The executor must not take the release of the pipes for a reader that has stopped.
	outcome, runErr := e.executor.Run(e)
	if runErr != nil || e.err != nil {
		return nil, errors.Join(runErr, e.err)
	}
	failure := outcome.Failure
	closeAll(e.Input.Pipe)
	if e.hasNewProcesses && e.delegation.delegate == nil {
		e.signalResidents(unix.SIGCONT) // The task may have stopped one.
	}
	if e.hasOpenPipes {
		e.releasePipes()
	}
	e.clearLog()
	var left leftovers
	// A resident can create nothing, but it can write to a file of Init.
	if e.hasNewProcesses || e.hasWrittenFiles || e.workspace.isOverlay && e.hasOpenPipes {
		if e.limitFailure == nil && !e.deferScratchProbe() {
			e.limitFailure = e.checkFinalFreeSpace()
		}
		var err error
		if failure == nil && e.limitFailure == nil && !e.needsRerun {
			if e.limitFailure, err = e.resolveOutputLinks(); err != nil {
				return nil, fmt.Errorf("resolve the links in the output directory: %w", err)
			}
		}
		if left, err = e.workspace.reset(e.request.IsInit); err != nil {
			return nil, fmt.Errorf("reset the task's directories: %w", err)
		}
		if e.limitFailure == nil && left.usedBytes > e.setup.DiskLimitBytes {
			e.limitFailure = newDiskFailure(e.setup.DiskLimitBytes)
		}
	}
	if e.hasOpenPipes {
		if isOutOfMemory, err := e.hasNewOOMKills(); err != nil {
			return nil, err
		} else if isOutOfMemory && (e.isSequential || e.delegation.isUsed) {
			e.needsRerun = true // The executor's buffers may have been the cause.
		} else if isOutOfMemory {
			e.limitFailure = newMemoryFailure(e.setup.MemoryLimitBytes)
		}
		e.programCPUTime = getCPUTime(unix.RUSAGE_CHILDREN) + e.getResidentCPUTime()
	}
	if e.hasStreamBuffers && e.limitFailure.GetCode() == string(api.MemoryLimitExceeded) {
		e.limitFailure, e.needsRerun, e.request.DeclinesStreams = nil, true, true
	}
	if e.limitFailure != nil {
		failure, e.needsRerun = e.limitFailure, false
	}
	if left.hasOutputFiles && failure == nil && e.keepsOutputs() {
		isTaken, err := e.takeSmallOutputs()
		if left.hasOutputFiles = !isTaken; err != nil {
			return nil, fmt.Errorf("remove the task's output files: %w", err)
		}
	}
	if e.needsRerun || e.isBatched && (failure != nil || left.hasOutputFiles) {
		if left.hasOutputFiles {
			if err := runPrivileged(e.workspace.output.clean); err != nil {
				return nil, err
			}
		}
		if e.isBatched {
			return nil, nil
		}
		if e.Input.Pipe >= 0 || e.hasOpenPipes && e.stdoutPipe[0] < 0 {
			return &sandboxpb.Reply{IsStreamDeclined: true}, nil
		}
		rerun := newExecution(e.Runner, e.request)
		rerun.isRerun = true
		return rerun.run()
	}
	reply := &sandboxpb.Reply{Stdout: e.stdout, Failure: failure}
	e.describeStderr(reply)
	reply.PeakMemoryBytes = max(e.watchdog.peakMemoryBytes, pageBytes)
	if e.isProvisional && e.hasOpenPipes {
		reply.PeakMemoryBytes = max(reply.PeakMemoryBytes, e.getResidentBytes()) // A resident is not reaped.
	}
	if reply.HasTestedFailure = outcome.HasTestedFailure; e.readObserver != nil {
		reply.Reads = e.readObserver.listReads()
	}
	reply.HasOutputFiles, reply.LeftWorkFiles = left.hasOutputFiles, left.hasWorkFiles
	if failure == nil {
		reply.Files = e.outputFiles
	}
	return reply, nil
}

// killForTracer ends a task that could otherwise compute a wrong result.
func (e *Execution) killForTracer() {
	e.limitFailure = newFailure(api.NonZeroExit, "%v", e.tracer.Err)
	e.limitFailure.ExitCode = taskenv.SignalStatusBase + int32(unix.SIGKILL)
	signalAll(unix.SIGKILL)
}

// abortForRerun voids the execution, and kills its processes.
func (e *Execution) abortForRerun() {
	e.needsRerun = true
	signalAll(unix.SIGKILL)
}

func (e *Execution) enforceLimits() (err error) {
	e.unpinTask()
	e.endDelegationIfDue()
	failure, err := e.watchdog.check()
	e.setThrottled(e.watchdog.cpuDebt > cpuBurst && len(e.processes)+len(e.streams) > 0)
	// The watchdog cannot tell the descriptors that the runner has sent to a resident from the task's own.
	code := failure.GetCode()
	mayBeSpurious := e.isProvisional && (code == string(api.DiskLimitExceeded) || code == scratchFaultCode)
	if failure == nil && e.hasNewProcesses {
		failure = e.checkFreeSpace()
	}
	// Stages that run one after another may wait, or work on, where concurrent ones would have ended. A batch holds up other tasks.
	isBounded := e.isSequential || e.isBatched || e.delegation.isUsed
	if mayBeSpurious || isBounded && (failure != nil || time.Since(e.watchdog.start) > maxSequentialDuration) {
		e.needsRerun = true
	} else if e.limitFailure == nil {
		e.limitFailure = failure
	}
	// A stage that failed in a subshell does not end the main shell, and a stage may wait forever for a resident that was killed.
	if e.limitFailure != nil || e.needsRerun || e.hasFailedStage() {
		signalAll(unix.SIGKILL)
	}
	e.writeLog()
	if err == nil && len(e.stdout) > 0 && !e.isProvisional && time.Since(e.watchdog.start) > maxOutputDelay {
		return e.transferStdout()
	}
	return err
}

// signalAll signals every process of the PID namespace but the runner. No fork escapes it.
func signalAll(signal unix.Signal) { _ = unix.Kill(-1, signal) }

// hasNewOOMKills reports whether the memory limit has killed a process since the last call.
func (r *Runner) hasNewOOMKills() (bool, error) {
	if r.oomFile < 0 {
		return false, nil
	}
	count, err := readOOMKillCount(r.oomFile)
	previous := r.oomKillCount
	r.oomKillCount = count
	return count > previous, err
}
