package sandbox

import (
	"bytes"
	"errors"
	"time"

	"golang.org/x/sys/unix"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/internal/job/sandbox/sandboxpb"
)

const (
	// The end of a task in memory measures its files and its memory if it has run this many times as long as that takes.
	measurementCostFactor = 50
	// The outputs of a single task are in memory if the last one was shorter than maxShortTaskDuration.
	maxShortTaskDuration = 20 * time.Millisecond
	// A task of a batch, which has no log and holds up the others, runs again alone after this time and that of a start.
	maxBatchedTaskDuration = 5 * time.Second
)

// workerProcess is one run of a worker's command.
type workerProcess struct {
	server    *workerServer
	execution *Execution
	pipes     workerPipes
	// task is nil while the worker is idle.
	task *workerTask
	// startedTaskCount includes task. intactTaskCount counts the last tasks that needed no observation of their reads.
	startedTaskCount, intactTaskCount int
	// hasEnded is set once serve has returned.
	hasEnded bool
	// isVoid is set if the worker has been ended for a reason that is not the failure of its task.
	isVoid bool
	// sourcesByPath has the observed files that were open at the last answer, with the values of FileSource or "".
	sourcesByPath  map[string]string
	hasMappedInput bool
	// hasFailedTask is set if the last answer had another status than 0.
	hasFailedTask bool
	// hasProcessEvents is set if a process has stopped or ended during the task.
	hasProcessEvents bool
	// processNames is nil, or the result of listProcesses since the last such event.
	processNames []string
	// hasShortTasks is set if the last task has been short, and has had outputs that suit memory.
	hasShortTasks bool

	// startDuration is zero until the worker has read its first task. startReads are kept until that task's reply.
	startDuration time.Duration
	startReads    []*sandboxpb.FileReads
	// residentBytes and measurementCost are from the last measurement.
	residentBytes   int64
	measurementCost time.Duration
	stall           stallDetector
}

func newWorkerProcess(server *workerServer, e *Execution, first *workerTask) (w *workerProcess, err error) {
	w = &workerProcess{server: server, execution: e, task: first, startedTaskCount: 1}
	e.Input.Pipe, err = w.pipes.openStdin()
	return w, err
}

func (w *workerProcess) close() { w.pipes.close() }

// mustRunAgain takes the failure with which the worker has ended. It reports whether an earlier task may be the cause.
func (w *workerProcess) mustRunAgain(failure *sandboxpb.Failure) bool {
	code := api.TaskErrorCode(failure.GetCode())
	isCumulative := code == api.MemoryLimitExceeded || code == api.DiskLimitExceeded || isThreadFailure(failure)
	return w.isVoid || w.startedTaskCount > 1 && (!w.task.hasBeenRead || isCumulative)
}

// serve returns when the worker has ended or has been killed. The caller then reaps its processes.
func (w *workerProcess) serve() error {
	e := w.execution
	w.pipes.stdout, e.stdoutPipe[0] = e.stdoutPipe[0], -1
	e.events.notifier.Enable()
	e.hasUnreadEvents = true
	err := w.pipes.watch(w.pipes.stdout, unix.EPOLLIN)
	for isAlive := true; isAlive && err == nil; {
		if w.task != nil {
			isAlive, err = w.serveTask()
		} else if len(w.server.tasks) > 0 {
			isAlive, err = w.acceptTask()
		} else {
			isAlive, err = w.waitForRequest()
		}
	}
	signalAll(unix.SIGKILL)
	w.hasEnded = true
	return err
}

// waitForRequest keeps the limits on an idle worker.
func (w *workerProcess) waitForRequest() (isAlive bool, err error) {
	for {
		w.execution.watchdog.start = time.Now()
		isReadable, err := w.waitForEvent(requestSocket)
		if isReadable && err == nil {
			return w.isAlive(), w.server.readRequest()
		}
		if err != nil || !w.isAlive() {
			return false, err
		}
	}
}

func (w *workerProcess) isAlive() bool {
	return w.execution.limitFailure == nil && w.execution.hasRunningStage() && !w.isVoid
}

// listProcesses relies on the tracer, which reports each start and each end of a process.
func (w *workerProcess) listProcesses() []string {
	if w.processNames == nil {
		w.processNames, _ = listProcesses()
	}
	return w.processNames
}

// waitForEvent serves the worker's processes, its stdin and its stderr once. It reports whether awaited is readable.
func (w *workerProcess) waitForEvent(awaited int) (isReadable bool, err error) {
	e := w.execution
	descriptors := [...]unix.PollFd{
		{Fd: int32(awaited), Events: unix.POLLIN},
		{Fd: int32(e.stderrPipe[0]), Events: unix.POLLIN},
		{Fd: int32(e.events.notifier), Events: unix.POLLIN},
		{Fd: -1, Events: unix.POLLOUT},
	}
	if w.task != nil && (len(w.pipes.unsent) > 0 || w.startDuration == 0) {
		descriptors[3].Fd = int32(w.pipes.stdin)
	}
	var timeout unix.Timespec
	if !e.hasUnreadEvents {
		timeout = unix.NsecToTimespec(int64(max(0, time.Until(e.watchdog.nextCheck))))
	}
	if _, err := unix.Ppoll(descriptors[:], &timeout, nil); err != nil && !errors.Is(err, unix.EINTR) {
		return false, err
	}
	if descriptors[1].Revents != 0 {
		e.readStderr()
	}
	if descriptors[3].Revents != 0 {
		err = w.serveStdin()
	}
	if err == nil && (descriptors[2].Revents != 0 || e.hasUnreadEvents) {
		w.hasProcessEvents, w.processNames = true, nil
		_, err = e.collectStatuses()
	}
	if err == nil && !time.Now().Before(e.watchdog.nextCheck) {
		err = errors.Join(e.enforceLimits(), w.checkProgress())
	}
	return descriptors[0].Revents != 0, err
}

// serveStdin follows the worker's read of all that has been sent.
func (w *workerProcess) serveStdin() error {
	if err := w.observeOrder(); err != nil || len(w.pipes.unsent) == 0 {
		return err
	}
	return w.pipes.send()
}

// observeOrder notes whether the worker has first read its task, or has first printed something.
func (w *workerProcess) observeOrder() error {
	if w.task.hasBeenRead || w.task.hasPrintedEarly {
		return nil
	}
	hasRead, _, hasPrintedFirst := w.pipes.takeEvents()
	if w.task.hasPrintedEarly = hasPrintedFirst; hasPrintedFirst || !hasRead {
		return nil
	}
	return w.markTaskRead()
}

func (w *workerProcess) markTaskRead() error {
	if w.task.hasBeenRead = true; w.startDuration > 0 {
		return nil
	}
	// The start has had a time limit of its own.
	e := w.execution
	w.startDuration, e.watchdog.start = max(1, time.Since(e.watchdog.start)), time.Now()
	w.startReads = w.listReads() // These may include the task's first ones, so they also count as its own.
	return e.replies.send(&sandboxpb.Reply{WorkerStartNanoseconds: int64(w.startDuration)}, e.nullDevice)
}

// checkProgress ends the wait for a task that holds up its batch, and for an answer that the worker has not flushed.
func (w *workerProcess) checkProgress() (err error) {
	switch age := time.Since(w.execution.watchdog.start); {
	case w.task == nil:
	case w.server.batch != nil && age > max(maxBatchedTaskDuration, w.startDuration):
		w.isVoid = true
	case w.pipes.stdin >= 0 && w.stall.isWaitingForStdin(w.pipes.stdin) && !w.pipes.hasUnreadStdout():
		err = w.observeOrder()
		w.pipes.closeStdin()
	}
	return err
}

// acceptTask begins the next task, unless that needs another worker.
func (w *workerProcess) acceptTask() (isAlive bool, err error) {
	e := w.execution
	task, err := w.server.beginTask()
	if err != nil {
		return false, err
	}
	if len(task.observedPaths) > 0 && w.server.batch != nil {
		return true, w.server.abandonTask(task)
	}
	// What the worker has written since its last answer belongs to no task.
	for e.readStderr() {
	}
	e.stderr, e.stderrSize, e.loggedSize = e.stderr[:0], 0, 0
	e.watchdog.start, e.watchdog.peakMemoryBytes = time.Now(), 0
	if e.GetDeadline().Before(e.watchdog.nextCheck) {
		e.watchdog.nextCheck = e.GetDeadline()
	}
	w.task, w.startedTaskCount, w.stall = task, w.startedTaskCount+1, stallDetector{}
	w.isVoid = !w.observeReads(task) || w.endOpenObservation() || w.hasProcessEvents && e.observer.FinishTask(e) != nil
	w.hasProcessEvents = false
	return !w.isVoid, nil
}

func (w *workerProcess) serveTask() (isAlive bool, err error) {
	e := w.execution
	hasAnswer, err := w.waitForAnswer()
	if err != nil || !hasAnswer {
		return false, err
	}
	reported, violation := parseAnswer(w.pipes.printed, w.task.id)
	if violation == nil {
		if err := w.markTaskRead(); err != nil {
			return false, err
		}
		if violation, err = w.inspectProcesses(); err != nil || w.isVoid {
			return false, err
		}
	}
	reply, output := &sandboxpb.Reply{Failure: reported}, noWorkerOutput
	if violation == nil {
		reply.Reads = w.takeReads()
		// The last failure may have left the worker broken.
		if w.isVoid = w.isVoid || reported != nil && w.hasFailedTask && w.server.isRestartDue(); w.isVoid {
			return false, nil
		}
		w.hasFailedTask = reported != nil
	}
	if violation == nil && reported != nil {
		output, _ = w.task.openOutput() // It is only kept for the task's logs.
	} else if violation == nil {
		output, violation, err = w.collectOutputs(reply)
	}
	defer output.close()
	task := w.task
	switch {
	case errors.Is(err, errNeedsDisk):
		w.task, w.hasShortTasks = nil, false
		return w.isAlive() && !w.hasMappedInput, w.server.abandonTask(task)
	case violation != nil || err != nil:
		e.limitFailure = violation
		return false, err
	}
	w.describeTask(reply)
	hasSmallOutputs := output.size <= maxInlineOutputBytes && !reply.HasOutputFiles
	w.task, w.hasShortTasks = nil, hasSmallOutputs && time.Since(e.watchdog.start) < maxShortTaskDuration
	// What follows the answer has been printed between two tasks.
	isReusable := w.pipes.stdin >= 0 && bytes.IndexByte(w.pipes.printed, '\n') == len(w.pipes.printed)-1
	return w.isAlive() && isReusable && !w.hasMappedInput, w.server.finishTask(task, reply, output)
}

// waitForAnswer sends the task. It reports whether the worker has printed a line before its end or a limit, or anything
// before it had read the task.
func (w *workerProcess) waitForAnswer() (hasAnswer bool, err error) {
	w.pipes.printed = w.pipes.printed[:0]
	_, w.task.hasPrintedEarly, _ = w.pipes.takeEvents()
	if w.pipes.unsent, err = w.task.encodeLine(); err == nil {
		err = w.pipes.send()
	}
	for err == nil && !hasAnswer && w.isAlive() {
		var isReadable bool
		// A worker may answer and exit at once.
		if isReadable, err = w.waitForEvent(w.pipes.stdout); err == nil && (isReadable || len(w.pipes.printed) > 0 || !w.isAlive()) {
			err = w.observeOrder()
			hasAnswer = w.pipes.receive() || w.task.hasPrintedEarly
		}
	}
	return hasAnswer && w.execution.limitFailure == nil && !w.isVoid, err
}

// checkAnswerOrder precedes each event that the tracer handles. A process stays stopped until then, so an answer that
// has arrived is no consequence of that event, and the task does not fail for it. w may be nil.
func (w *workerProcess) checkAnswerOrder() error {
	if w == nil || w.hasEnded || w.task == nil || w.task.isAnswered || !w.pipes.hasUnreadStdout() && len(w.pipes.printed) == 0 {
		return nil
	}
	err := w.observeOrder()
	if w.pipes.receive() && !w.execution.observer.HasExitingProcess() {
		w.closeTaskEvents()
	}
	w.hasProcessEvents = true
	return err
}

// closeTaskEvents makes later events of the worker's processes count as those between two tasks. It is idempotent.
func (w *workerProcess) closeTaskEvents() {
	if e := w.execution; !w.task.isAnswered {
		e.readRecords()
		w.task.isAnswered, w.task.processFailure, w.hasProcessEvents = true, e.observer.FinishTask(e), false
	}
}

// inspectProcesses follows an answer. It returns the failure of a process or a limit.
func (w *workerProcess) inspectProcesses() (*sandboxpb.Failure, error) {
	e := w.execution
	// A child that crashes closes its pipes before its end is reported.
	for !w.task.isAnswered && e.observer.HasExitingProcess() && e.limitFailure == nil && !w.isVoid {
		if _, err := w.waitForEvent(-1); err != nil {
			return nil, err
		}
	}
	if e.limitFailure != nil {
		return e.limitFailure, nil
	}
	if w.hasProcessEvents {
		if isOutOfMemory, err := e.hasNewOOMKills(); isOutOfMemory || err != nil {
			return newMemoryFailure(e.setup.MemoryLimitBytes), err
		}
	}
	if w.closeTaskEvents(); w.task.processFailure != nil {
		return w.task.processFailure, nil
	}
	if w.task.isInMemory && time.Since(e.watchdog.start) < measurementCostFactor*w.measurementCost {
		return nil, nil
	}
	return w.measureTask()
}

// measureTask applies the limits on scratch space and memory to a task that has ended between two checks.
func (w *workerProcess) measureTask() (failure *sandboxpb.Failure, err error) {
	e, costBefore := w.execution, getCPUTime(unix.RUSAGE_THREAD)
	err = runPrivileged(func() error {
		peakBytes, residentBytes := takePeakMemory(w.listProcesses())
		e.RecordMemoryUse(peakBytes)
		w.residentBytes = residentBytes
		if usedBytes, _ := e.workspace.measureScratch(); usedBytes > e.setup.DiskLimitBytes {
			failure = e.NewDiskFailure()
		}
		return nil
	})
	w.measurementCost = getCPUTime(unix.RUSAGE_THREAD) - costBefore
	return failure, err
}

// checkFreeSpace spares short tasks the probe's new file, which each check of the limits still creates.
func (w *workerProcess) checkFreeSpace() *sandboxpb.Failure {
	e := w.execution
	if w.hasShortTasks && acceptsWrites(e.workspace.temporary.descriptor, e.setup.ReserveBytes) {
		return nil
	}
	return e.checkFreeSpace()
}

// collectOutputs sets the named files of reply.
func (w *workerProcess) collectOutputs(reply *sandboxpb.Reply) (_ workerOutput, _ *sandboxpb.Failure, err error) {
	e, task := w.execution, w.task
	output, err := task.openOutput()
	var failure *sandboxpb.Failure
	switch {
	case err != nil || task.removeEmptyOutputDirectory():
	case task.isInMemory:
		reply.Files, err = task.readNamedFiles()
	default:
		if err, reply.HasOutputFiles = task.moveNamedFiles(), true; err == nil {
			failure, err = e.resolveOutputLinks()
		}
	}
	if failed, isFailure := errors.AsType[taskFailureError](err); isFailure {
		return output, failed.failure, nil
	}
	if usedBytes := output.size + int64(reply.SizeVT()); failure == nil && usedBytes > e.setup.DiskLimitBytes {
		failure = e.NewDiskFailure()
	}
	return output, failure, err
}

// describeTask sets all of reply but its outputs.
func (w *workerProcess) describeTask(reply *sandboxpb.Reply) {
	e := w.execution
	for e.readStderr() {
	}
	if w.pipes.stdin < 0 {
		e.stderr, e.stderrSize = append(e.stderr, unflushedAnswerNote...), e.stderrSize+int64(len(unflushedAnswerNote))
	}
	e.clearLog()
	e.describeStderr(reply)
	reply.PeakMemoryBytes = max(e.watchdog.peakMemoryBytes, w.residentBytes, pageBytes)
	reply.StartReads, w.startReads = w.startReads, nil
}

func isThreadFailure(failure *sandboxpb.Failure) bool {
	return bytes.Equal(failure.GetMessage(), newThreadFailure().Message)
}
