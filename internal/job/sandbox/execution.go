package sandbox

import (
	"fmt"
	"os"
	"time"

	"golang.org/x/sys/unix"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/internal/job/fastpath/interpreter"
	"github.com/mobula-store/mobula/internal/job/sandbox/sandboxpb"
	"github.com/mobula-store/mobula/internal/job/sandbox/trace"
	"github.com/mobula-store/mobula/internal/job/shell"
)

const (
	// A task's stdout travels in its one reply, unless it reaches maxInlineOutputBytes
	// or has waited for maxOutputDelay. Then the node takes over the pipe.
	maxInlineOutputBytes = 64 << 10
	maxOutputDelay       = 200 * time.Millisecond
	// A task that may have to run again holds its stdout back, and is rerun if that reaches maxProvisionalOutputBytes.
	maxProvisionalOutputBytes = 1 << 20
	// maxSequentialDuration bounds an execution with isSequential, isInterpreted or isBatched.
	maxSequentialDuration = time.Second
)

// execution is one task in the runner. An error ends the runner, so error paths release nothing.
type execution struct {
	*runner
	request   *sandboxpb.Request
	variables interpreter.Variables
	// stdin is the pipe that the node has sent, or -1.
	stdin int
	// shellDescriptors are the standard descriptors of request.Shell.
	shellDescriptors []int

	stages    []stage
	processes []process
	// checker and tracer are set with hasNewProcesses, except for request.Shell.
	checker *shell.Checker
	tracer  *trace.Tracer
	// hasUnreadEvents is set if wait4 may have a result that the notifier has not announced.
	hasUnreadEvents bool
	// readObserver is nil if all compressed files of the task are intact.
	readObserver *readObserver
	// hasDecodedInput is set while decodedInput holds the output of gzip for the task's input.
	hasDecodedInput bool

	feeder   pipeFeeder
	watchdog watchdog
	// hasSmallInput means that stdin is a file in memory.
	hasSmallInput bool
	// hasNewProcesses is set once a stage has run in a process that is not persistent.
	hasNewProcesses bool
	// isProvisional is set if the command is interpreted, or a stage is persistent.
	isProvisional, isInterpreted bool
	// isSequential is set once a process has had to end before a later stage of its pipeline could start.
	isSequential bool
	// isBatched makes the execution provisional. If it is void, fails or leaves output files, run returns no reply.
	isBatched bool
	// hasWrittenFiles is set once the interpreter has opened a file for writing.
	hasWrittenFiles bool
	// hasOpenPipes is set once the task has needed stdoutPipe and stderrPipe.
	hasOpenPipes bool
	// needsRerun voids a provisional execution. The rerun takes no fast path.
	needsRerun, isRerun bool
	// reapedCPUTime is that of the stages that ran in new processes.
	reapedCPUTime time.Duration
	// limitFailure is set once the task has been killed.
	limitFailure *sandboxpb.Failure
	// stderrSize counts the bytes of stderr, and loggedSize those that the log has seen.
	stderrSize, loggedSize int64
}

func newExecution(r *runner, request *sandboxpb.Request) *execution {
	variables := interpreter.Variables{Input: string(request.InputUrl), Environment: r.planner.variables}
	if request.HasInputTree {
		variables.InputDirectory = inputPath
	}
	if len(request.InputName) > 0 {
		variables.InputFile = inputPath + "/" + string(request.InputName)
	}
	if len(request.Files) > 0 {
		variables.InputData = request.Files[0].Data
	}
	return &execution{runner: r, request: request, variables: variables, stdin: -1, feeder: pipeFeeder{pipe: -1}}
}

func (e *execution) run() (*sandboxpb.Reply, error) {
	e.stdout, e.stderr = e.stdout[:0], e.stderr[:0]
	e.hasSmallInput, e.watchdog = len(e.request.Files) > 0 && e.stdin < 0, newWatchdog(e.runner)
	if e.prepareObservation(); e.isBatched && e.readObserver != nil {
		return nil, nil
	}
	if err := e.runCommand(); err != nil {
		return nil, err
	}
	closeAll(e.stdin)
	if e.hasNewProcesses && len(e.pool.stages) > 0 {
		signalAll(unix.SIGCONT) // The task may have stopped an idle process.
	}
	// The checker must not take the release of the pipes for a reader that has stopped.
	failure := e.findFailure()
	if e.hasOpenPipes {
		e.releasePipes()
	}
	e.clearLog()
	e.needsRerun = e.needsRerun || failure != nil && e.isInterpreted // Only bash records what the command tests.
	var left leftovers
	// A persistent process can create nothing, but it can write to a file of Init.
	if e.hasNewProcesses || e.hasWrittenFiles || e.workspace.isOverlay && e.hasOpenPipes {
		if e.limitFailure == nil {
			e.limitFailure = e.checkFreeSpace()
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
		} else if isOutOfMemory && e.isInterpreted {
			e.needsRerun = true // The interpreter's buffers may have been the cause.
		} else if isOutOfMemory {
			e.limitFailure = newMemoryFailure(e.setup.MemoryLimitBytes)
		}
		e.programCPUTime = getCPUTime(unix.RUSAGE_CHILDREN) + e.pool.getCPUTime()
	}
	if e.limitFailure != nil {
		failure, e.needsRerun = e.limitFailure, false
	}
	if e.needsRerun && e.isSequential {
		e.planner.current.sequencing.backOff()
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
		rerun := newExecution(e.runner, e.request)
		rerun.isRerun = true
		return rerun.run()
	}
	if failure == nil && !e.isInterpreted && e.allowsFastPaths() && e.request.Shell == nil {
		e.planner.current.interpretation.recordPlainRun(e.reapedCPUTime)
	}
	reply := &sandboxpb.Reply{Stdout: e.stdout, Failure: failure, Stderr: e.getStderrTail()}
	reply.StderrSize, reply.PeakMemoryBytes = e.stderrSize, max(e.watchdog.peakMemoryBytes, pageBytes)
	if e.isProvisional && e.hasOpenPipes {
		reply.PeakMemoryBytes = max(reply.PeakMemoryBytes, e.pool.getMemoryBytes()) // A persistent process is not reaped.
	}
	if reply.HasTestedFailure = e.checker != nil && e.checker.HasTestedFailure(); e.readObserver != nil {
		reply.Reads = e.readObserver.listReads()
	}
	reply.HasOutputFiles, reply.LeftWorkFiles = left.hasOutputFiles, left.hasWorkFiles
	if failure != nil {
		failure.Stderr, reply.Stderr = reply.Stderr, nil
	}
	return reply, nil
}

// abortForRerun voids a provisional execution, and kills its processes.
func (e *execution) abortForRerun() {
	e.needsRerun = true
	signalAll(unix.SIGKILL)
}

func openForReading(path string) (int, error) {
	descriptor, err := unix.Open(path, unix.O_RDONLY|unix.O_CLOEXEC, 0)
	if err != nil {
		return -1, &os.PathError{Op: "open", Path: path, Err: err}
	}
	return descriptor, nil
}

func getShellStatus(status unix.WaitStatus, executeError unix.Errno) int {
	const notFoundStatus = 127
	if executeError == unix.ENOENT {
		return notFoundStatus
	}
	return shell.GetStatus(status)
}

func (e *execution) enforceLimits() (err error) {
	failure, err := e.watchdog.check()
	if failure == nil && e.hasNewProcesses {
		failure = e.checkFreeSpace()
	}
	// The watchdog cannot tell the descriptors that the runner has sent to a persistent process from the task's own.
	mayBeSpurious := e.isProvisional && failure.GetCode() == string(api.DiskLimitExceeded)
	// Stages that run one after another may wait, or work on, where concurrent ones would have ended. A batch holds up other tasks.
	if mayBeSpurious || (e.isSequential || e.isInterpreted || e.isBatched) && (failure != nil || time.Since(e.watchdog.start) > maxSequentialDuration) {
		e.needsRerun = true
	} else if e.limitFailure == nil {
		e.limitFailure = failure
	}
	// A stage that failed in a subshell does not end the main shell, and a stage may wait forever for a persistent one that was killed.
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
func (r *runner) hasNewOOMKills() (bool, error) {
	if r.oomFile < 0 {
		return false, nil
	}
	count, err := readOOMKillCount(r.oomFile)
	previous := r.oomKillCount
	r.oomKillCount = count
	return count > previous, err
}
