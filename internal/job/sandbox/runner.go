package sandbox

import (
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"golang.org/x/sys/unix"

	"github.com/mobula-store/mobula/internal/job/excerpt"
	"github.com/mobula-store/mobula/internal/job/sandbox/sandboxpb"
)

// The runner's standard descriptors are sockets to the node.
const (
	requestSocket = 0
	replySocket   = 1
)

// monitorTimerSlack is how late the Go runtime's monitor thread may wake. The runner has one goroutine,
// so that thread has nothing to do, yet it would poll every 20 µs to 10 ms and hand the runner's P back and forth.
const monitorTimerSlack = time.Second

// Runner is the state of a sandbox's PID 1. All of it belongs to the main thread.
type Runner struct {
	Environment Environment

	setup    *sandboxpb.Setup
	requests frameReader
	replies  frameWriter
	// oomFile counts the cgroup's OOM kills. It is -1 without cgroups.
	oomFile      int
	oomKillCount int64
	// lateJoinFiles are the cgroups that the runner joins after its mounts.
	lateJoinFiles []int
	nullDevice    int
	logFile       int
	// hasOnlyVisibleLimits describes the scratch file system.
	hasOnlyVisibleLimits bool

	executor     Executor
	programs     programRegistry
	hostPrograms hostProgramTracker
	inputs       inputStore
	workspace    workspace
	residents    []*Resident
	events       processEvents
	pinning      pinning
	// callerBuffer is reused by each caller.
	callerBuffer []byte
	// programCPUTime is that of all processes but the runner, as of the last task that ran one.
	programCPUTime time.Duration
	// lastCheck is when a watchdog last looked at the sandbox's processes.
	lastCheck time.Time
	// stdout and stderr are reused by each task.
	stdout, stderr []byte
	// earlierStderr has what stderr has dropped. See getEarlierStderr.
	earlierStderr excerpt.Buffer
	// The runner keeps the write ends open, so that a stage's exit does not wake it.
	// stdoutPipe[0] is -1 once the node has taken it over.
	stdoutPipe, stderrPipe [2]int
	hasPipes               bool
}

// serveTasks is the runner's main function. Its return kills everything in the sandbox.
func serveTasks() {
	r := &Runner{replies: frameWriter{socket: replySocket}, oomFile: -1}
	r.requests.receive = func(data, control []byte) (int, int, error) {
		return receiveMessage(requestSocket, data, control)
	}
	r.workspace.beforeReplacement = r.KillResidents
	root, err := r.setUpRoot()
	if err == nil {
		err = r.setUpJob(root)
	}
	for err == nil {
		err = r.serveRequest()
	}
	if !errors.Is(err, io.EOF) {
		_ = r.replies.send(&sandboxpb.Reply{Error: []byte(err.Error())})
	}
}

// setUpRoot does all that a spare runner can do before it has a job.
func (r *Runner) setUpRoot() (*sandboxpb.Root, error) {
	root := &sandboxpb.Root{}
	descriptors, err := r.requests.read(root)
	if err != nil {
		return nil, err
	}
	if len(descriptors) > 0 {
		r.oomFile, descriptors = descriptors[0], descriptors[1:]
	}
	// All mounts of the machine share one lock, and a waiter of a low weight blocks it until it gets a busy core.
	// The only cgroup of v2 is still joined here, because that move waits for an RCU grace period.
	if last := len(descriptors) - 1; last > 0 {
		descriptors, r.lateJoinFiles = descriptors[:last], descriptors[last:]
	}
	unix.Umask(0o022)
	if err := enterRoot(root); err != nil {
		return nil, err
	}
	if err := enableLoopback(); err != nil {
		return nil, err
	}
	slowMonitorThread()
	setFirstPID(root.PidFraction)
	if r.nullDevice, err = unix.Open(os.DevNull, unix.O_RDWR|unix.O_CLOEXEC, 0); err != nil {
		return nil, err
	}
	if r.logFile, err = unix.Open(scratchPath+"/"+logName, unix.O_WRONLY|unix.O_CREAT|unix.O_CLOEXEC, 0o600); err != nil {
		return nil, err
	}
	r.stdout, r.stderr = make([]byte, 0, maxInlineOutputBytes), make([]byte, 0, stderrBufferBytes)
	if err := errors.Join(r.inputs.open(), r.events.open(), joinCgroups(descriptors)); err != nil {
		return nil, err
	}
	return root, r.replies.send(&sandboxpb.Reply{})
}

func (r *Runner) setUpJob(root *sandboxpb.Root) error {
	r.setup = &sandboxpb.Setup{}
	if _, err := r.requests.read(r.setup); err != nil {
		return err
	}
	if err := errors.Join(r.workspace.open(r.setup), mountCoreFiles(r.setup), joinCgroups(r.lateJoinFiles)); err != nil {
		return err
	}
	r.Environment, r.programs = newEnvironment(root, r.setup), programRegistry{root: root, isKnownByPath: map[string]bool{}}
	r.hostPrograms, r.hasOnlyVisibleLimits = newHostProgramTracker(root), hasOnlyVisibleLimits(r.logFile)
	r.executor = driver.NewExecutor(r)
	if err := confineThread(r.setup, r.oomFile >= 0); err != nil {
		return err
	}
	var cores unix.CPUSet
	_ = unix.SchedGetaffinity(0, &cores) // It stays empty on a machine with more cores than the set holds.
	listeners, err := installSeccompFilter()
	if err != nil {
		return err
	}
	if len(listeners) > 0 {
		r.pinning.allowedCores = cores
	}
	defer closeAll(listeners...)
	return r.replies.send(&sandboxpb.Reply{}, listeners...)
}

func (r *Runner) serveRequest() error {
	request := &sandboxpb.Request{}
	r.unpinRunner()
	r.waitForRequest()
	descriptors, err := r.requests.read(request)
	if err != nil {
		return err
	}
	if len(request.Command) > 0 {
		if err := r.executor.SetCommand(string(request.Command)); err != nil {
			return err
		}
	}
	if request.IsWorker {
		return r.serveWorkers(request)
	}
	var reply *sandboxpb.Reply
	if len(request.Batch) > 0 {
		reply, err = r.runBatch(request.Batch)
	} else {
		reply, err = r.runRequest(request, descriptors)
	}
	if err != nil {
		return err
	}
	// An unmount can wait long on a busy machine, and the node sends the next task to the runner that has replied last.
	// See journal/input-mounts.md.
	if err := r.inputs.withdraw(request); err != nil {
		return err
	}
	return r.sendResult(reply)
}

func (r *Runner) runRequest(request *sandboxpb.Request, descriptors []int) (*sandboxpb.Reply, error) {
	task := newExecution(r, request)
	if request.Shell != nil {
		task.shellDescriptors = descriptors
	} else if len(descriptors) > 0 {
		task.Input.Pipe = descriptors[0]
	}
	return task.run()
}

// GetSetup returns the job's limits and options. The caller must not change them.
func (r *Runner) GetSetup() *sandboxpb.Setup { return r.setup }

// slowMonitorThread is an optimization, so it ignores errors. The monitor is the runtime's first new thread.
func slowMonitorThread() {
	_ = os.WriteFile("/proc/2/timerslack_ns", fmt.Append(nil, monitorTimerSlack.Nanoseconds()), 0)
}
