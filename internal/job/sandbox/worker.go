package sandbox

import (
	"bytes"
	"math/bits"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"github.com/mobula-store/mobula/internal/job/sandbox/sandboxpb"
)

// A worker is one Execution that serves many tasks. Its command starts like any other, with a pipe as stdin. Its Wait
// then serves requests (worker_process.go) until the worker ends or must be replaced. This file starts one worker after
// another, and forms the replies. See docs/workers.md and journal/workers.md.

// maxRestartedFailureCount failures in a row each occur in a worker that has not just failed another task.
const maxRestartedFailureCount = 16

// workerServer is the state of a runner from its first request for a worker on. It serves no other command.
type workerServer struct {
	*Runner
	directories workerDirectories
	// lastTaskID starts at a random value, so that a file name with a task's ID is unique in the job.
	lastTaskID uint64

	// tasks are those of the current request that have no reply yet.
	tasks []*sandboxpb.Request
	// batch is the reply so far if that request is a batch, and otherwise nil.
	batch      *sandboxpb.Reply
	batchStart time.Time
	batchBytes int
	// failureCount counts the failed tasks since the last one that has succeeded.
	failureCount uint
	// process is nil between two workers.
	process *workerProcess
}

// serveWorkers returns only with an error, which is io.EOF when the node has closed the sandbox.
func (r *Runner) serveWorkers(first *sandboxpb.Request) error {
	s := &workerServer{Runner: r, lastTaskID: rand.Uint64N(1e14) + 1e14} //nolint:gosec // IDs are no secret.
	r.KillResidents()
	err := s.directories.open(&r.workspace, r.setup)
	for s.acceptRequest(first); err == nil; {
		switch {
		case len(s.tasks) == 0:
			err = s.readRequest()
		case s.batch != nil:
			// Only a single task starts a worker, so that no other waits for the start.
			err = s.sendBatch()
		default:
			err = s.runWorker()
		}
	}
	return err
}

func (s *workerServer) readRequest() error {
	request := &sandboxpb.Request{}
	_, err := s.requests.read(request)
	s.acceptRequest(request)
	return err
}

func (s *workerServer) acceptRequest(request *sandboxpb.Request) {
	if s.tasks, s.batch = request.Batch, nil; len(s.tasks) == 0 {
		s.tasks = []*sandboxpb.Request{request}
	} else {
		s.batch, s.batchStart, s.batchBytes = &sandboxpb.Reply{}, time.Now(), 0
	}
}

// runWorker starts a worker for the next task, and returns when that worker has ended.
func (s *workerServer) runWorker() error {
	task, err := s.beginTask()
	if err != nil {
		return err
	}
	s.hostPrograms.hasStartedWorker = false
	s.hostPrograms.skipsOpens = s.hostPrograms.hasReplacedWorker || task.request.SkipsOpens
	// Without an input and without streams, the command takes no fast path.
	e := newExecution(s.Runner, &sandboxpb.Request{ObservedPaths: task.listObservedPaths(), DeclinesStreams: true})
	w, err := newWorkerProcess(s, e, task)
	if err != nil {
		return err
	}
	s.process, e.worker = w, w
	reply, err := e.run()
	if err != nil {
		return err
	}
	s.process, reply.HasOutputFiles = nil, false
	w.close()
	if err := runPrivileged(s.workspace.output.clean); err != nil {
		return err
	}
	switch task = w.task; {
	case task == nil:
	case w.mustRunAgain(reply.Failure):
		err = s.abandonTask(task)
	default:
		err = s.failTask(w, reply)
	}
	if err != nil {
		return err
	}
	return s.directories.clean()
}

// isRestartDue reports whether a worker's second failure in a row is checked in a new one. Where all tasks fail in new
// workers too, ever fewer pay for a start.
func (s *workerServer) isRestartDue() bool {
	return s.failureCount < maxRestartedFailureCount || bits.OnesCount(s.failureCount) == 1
}

// failTask takes the reply of a worker's Execution, which has ended during a task.
func (s *workerServer) failTask(w *workerProcess, reply *sandboxpb.Reply) error {
	if reply.Failure == nil {
		reply.Failure = newProtocolFailure("the worker has exited without answering its task")
		reply.Failure.Stderr, reply.Stderr = reply.Stderr, nil
	}
	if reply.IsStartFailure = !w.task.hasBeenRead; reply.IsStartFailure {
		reply.Failure.Message = slices.Concat([]byte("before the worker had read a task: "), reply.Failure.Message)
	}
	reply.StartReads = w.startReads
	output, _ := w.task.openOutput() // What a failed task has written is only kept for its logs.
	defer output.close()
	return s.finishTask(w.task, reply, output)
}

// finishTask adds output to reply, and sends that or adds it to the batch.
func (s *workerServer) finishTask(task *workerTask, reply *sandboxpb.Reply, output workerOutput) (err error) {
	if s.batch != nil && output.size > MaxProvisionalOutputBytes {
		return s.abandonTask(task)
	}
	if s.batch != nil || output.size <= maxInlineOutputBytes {
		reply.Stdout, err = output.readAll()
	} else {
		err = s.replies.send(&sandboxpb.Reply{}, output.descriptor)
	}
	if err == nil {
		err = s.endTask(task)
	}
	if s.tasks = s.tasks[1:]; err != nil {
		return err
	}
	if s.failureCount++; reply.Failure == nil {
		s.failureCount = 0
	}
	if s.batch == nil {
		return s.sendReply(reply)
	}
	if reply.Stderr = bytes.Clone(reply.Stderr); reply.Failure != nil {
		reply.Failure.Stderr = bytes.Clone(reply.Failure.Stderr)
	}
	if reply.Failure.GetCode() == scratchFaultCode {
		return s.sendReply(reply)
	}
	s.batch.Batch, s.batchBytes = append(s.batch.Batch, reply), s.batchBytes+reply.SizeVT()
	if len(s.tasks) == 0 || s.batchBytes > MaxBatchBytes || time.Since(s.batchStart) > maxBatchDuration {
		return s.sendBatch()
	}
	return nil
}

// abandonTask leaves the task without a result. One of a batch then runs alone, and any other in the next worker.
func (s *workerServer) abandonTask(task *workerTask) error {
	if err := s.endTask(task); err != nil || s.batch == nil {
		return err
	}
	s.batch.IsDeclined = true
	return s.sendBatch()
}

func (s *workerServer) sendBatch() error { return s.sendReply(s.batch) }

// sendReply ends the request. A batch shares one probe of the disk, as the steps of a task do between two checks.
func (s *workerServer) sendReply(reply *sandboxpb.Reply) error {
	s.tasks, s.batch = nil, nil
	s.programCPUTime = getCPUTime(unix.RUSAGE_CHILDREN)
	if reply.HasWorker = s.process != nil; reply.HasWorker {
		s.programCPUTime += sumProcessCPUTime(s.process.listProcesses())
		if failure := s.process.checkFreeSpace(); failure != nil {
			reply.Failure = failure
		}
	}
	return s.sendResult(reply)
}

// sumProcessCPUTime returns the CPU time of the live processes and of the children that those have reaped.
func sumProcessCPUTime(names []string) time.Duration {
	var usage processUsage
	for _, name := range names {
		usage.addStat(name)
	}
	return usage.cpuTime
}
