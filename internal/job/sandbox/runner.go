package sandbox

import (
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"golang.org/x/sys/unix"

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

// runner is the state of a sandbox's PID 1. All of it belongs to the main thread.
type runner struct {
	setup    *sandboxpb.Setup
	requests frameReader
	replies  frameWriter
	// oomFile counts the cgroup's OOM kills. It is -1 without cgroups.
	oomFile      int
	oomKillCount int64
	nullDevice   int

	planner   planner
	inputs    inputStore
	workspace workspace
	// stdout and stderr are reused by each task.
	stdout, stderr []byte
}

// serveTasks is the runner's main function. Its return kills everything in the sandbox.
func serveTasks() {
	r := &runner{replies: frameWriter{socket: replySocket}, oomFile: -1}
	r.requests.receive = func(data, control []byte) (int, int, error) {
		return receiveMessage(requestSocket, data, control)
	}
	err := r.setUp()
	for err == nil {
		err = r.serveRequest()
	}
	if !errors.Is(err, io.EOF) {
		_ = r.replies.send(&sandboxpb.Reply{Error: []byte(err.Error())})
	}
}

func (r *runner) setUp() error {
	r.setup = &sandboxpb.Setup{}
	descriptors, err := r.requests.read(r.setup)
	if err != nil {
		return err
	}
	// The setup keeps referring to its buffer.
	r.requests.buffer = nil
	if len(descriptors) > 0 {
		r.oomFile, descriptors = descriptors[0], descriptors[1:]
	}
	defer closeAll(descriptors...)
	unix.Umask(0o022)
	if err := enterRoot(r.setup); err != nil {
		return err
	}
	slowMonitorThread()
	if r.nullDevice, err = unix.Open(os.DevNull, unix.O_RDWR|unix.O_CLOEXEC, 0); err != nil {
		return err
	}
	r.stdout, r.stderr = make([]byte, 0, maxInlineOutputBytes), make([]byte, 0, stderrBufferBytes)
	if err := errors.Join(r.inputs.open(), r.workspace.open(r.setup), r.planner.configure(r.setup)); err != nil {
		return err
	}
	if err := confineThread(r.setup, descriptors); err != nil {
		return err
	}
	return r.replies.send(&sandboxpb.Reply{})
}

func (r *runner) serveRequest() error {
	request := &sandboxpb.Request{}
	descriptors, err := r.requests.read(request)
	if err != nil {
		return err
	}
	if len(request.Command) > 0 {
		if err := r.planner.setCommand(string(request.Command)); err != nil {
			return err
		}
	}
	if err := r.inputs.present(request); err != nil {
		return fmt.Errorf("present input: %w", err)
	}
	task := &execution{runner: r, request: request, stdin: -1, stdoutPipe: [2]int{-1, -1}}
	if request.Shell != nil {
		task.shellDescriptors = descriptors
	} else if len(descriptors) > 0 {
		task.stdin = descriptors[0]
	}
	reply, err := task.run()
	if err != nil {
		return err
	}
	if err := r.replies.send(reply); err != nil {
		return err
	}
	return r.inputs.withdraw(request)
}

// slowMonitorThread is an optimization, so it ignores errors. The monitor is the runtime's first new thread.
func slowMonitorThread() {
	_ = os.WriteFile("/proc/2/timerslack_ns", fmt.Append(nil, monitorTimerSlack.Nanoseconds()), 0)
}
