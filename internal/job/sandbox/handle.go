package sandbox

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/internal/counter"
	"github.com/mobula-store/mobula/internal/job/sandbox/sandboxpb"
)

const (
	// streamBufferBytes is the copy buffer of a streamed stdin or stdout, and streamPipeBytes the capacity of its pipe.
	streamBufferBytes   = 256 << 10
	streamPipeBytes     = 512 << 10
	maxDiagnosticsBytes = 4 << 10
	// pidfdGetMountNamespace is the ioctl PIDFD_GET_MNT_NAMESPACE.
	pidfdGetMountNamespace = 0xff03
)

var runnerCPUCounter, programCPUCounter = counter.Get("sandbox_cpu_us"), counter.Get("program_cpu_us")

var errRunnerLost = errors.New("the sandbox's runner process ended")

// runnerHandle is the node's side of one runner process.
type runnerHandle struct {
	requests  frameWriter
	replies   frameReader
	replyFile *os.File
	// lastReply ended the last task. It aliases the buffer of the next reply.
	lastReply           *sandboxpb.Reply
	lastCPUMicroseconds int64
	// lastStdinReadSize is how much of Task.Stdin the last task has read, unless that is an os.File.
	lastStdinReadSize int64
	// diagnostics is the runner's own stderr.
	diagnostics *os.File
	// process is a pidfd. An os.File lets kill race with stop.
	process *os.File
	// mountNamespace makes the node, and not a runner of the lowest weight, take the machine's mount lock to destroy it.
	// It is nil before Linux 6.11.
	mountNamespace *os.File
	// cgroup is nil without cgroups.
	cgroup       *cgroup
	oomKillCount int64
	stopKill     func() bool

	// mountSources is the result of describeMountSources from before the runner built its root.
	mountSources string
	// affinityListener is nil if the kernel answers the tasks' sched_getaffinity.
	affinityListener *os.File

	command string
	// decodedPaths receives those of the running request.
	decodedPaths *sync.Map
	// onWorkerStart is that of the current Task.
	onWorkerStart func(time.Duration)
}

func (s *Sandbox) startRunner(ctx context.Context) (err error) {
	if err := removeContents(filepath.Join(s.directory, scratchDirectory)); err != nil {
		return err
	}
	if s.runner, err = s.manager.prepareRunner(s.directory, s.spec.Root, s.spec.HasTerminal); err != nil {
		return err
	}
	return s.configureRunner(ctx)
}

// prepareRunner returns a runner that has entered its root and its cgroup, and waits for its job.
func (m *Manager) prepareRunner(directory string, root Root, hasTerminal bool) (*runnerHandle, error) {
	h := &runnerHandle{requests: frameWriter{socket: -1}, mountSources: m.describeMountSources()}
	m.updateSystemRecord(h.mountSources)
	err := h.launch(&m.launcher, directory)
	var descriptors []int
	if err == nil && m.cgroups != nil {
		if h.cgroup, err = m.cgroups.createCgroup(m.allocateName()); err == nil {
			descriptors = h.cgroup.descriptors
		}
	}
	if err == nil {
		err = h.sendSetup(m.newRootRequest(root, hasTerminal), descriptors...)
	}
	if err != nil {
		return nil, h.abandon(err)
	}
	return h, nil
}

// configureRunner makes a prepared runner the sandbox's. After an error there is no runner.
func (s *Sandbox) configureRunner(ctx context.Context) error {
	s.runner.stopKill = context.AfterFunc(s.closing, s.runner.kill)
	stopKill := context.AfterFunc(ctx, s.runner.kill)
	err := s.setUpRunner()
	if !stopKill() {
		err = ctx.Err()
	}
	if err != nil {
		s.runner, err = nil, s.runner.abandon(err)
	}
	return err
}

func (h *runnerHandle) abandon(cause error) error {
	return fmt.Errorf("start sandbox: %w%s", cause, strings.TrimSuffix(": "+h.stop(), ": "))
}

func (s *Sandbox) setUpRunner() error {
	limits := s.spec.Limits
	if s.runner.cgroup != nil {
		if err := s.runner.cgroup.setLimits(s.manager.cgroups, limits); err != nil {
			return err
		}
	}
	coreDescription, maxCoreID := readHostCores()
	err := s.runner.sendSetup(&sandboxpb.Setup{
		JobId:               s.spec.JobID,
		CpuLimit:            limits.CPU,
		MemoryLimitBytes:    limits.MemoryBytes,
		DiskLimitBytes:      limits.DiskBytes,
		TimeoutNanoseconds:  int64(limits.Timeout),
		ReserveBytes:        s.manager.config.ReserveBytes,
		Assets:              s.spec.JobFiles.assetNames,
		JobFiles:            s.spec.JobFiles.name,
		RunsInit:            s.runsInit,
		Environment:         s.spec.Environment,
		HasInit:             s.spec.Init != "" || s.spec.InitDirectory != "",
		InitDirectory:       s.manager.getImagePath(s.spec.InitDirectory),
		HasHardLinks:        s.spec.JobFiles.hasHardLinks,
		CoreDescription:     coreDescription,
		MaxCoreId:           maxCoreID,
		AllowsDamagedInputs: s.spec.AllowsDamagedInputs,
		KeepsPriority:       s.spec.keepsPriority,
	})
	if listener := s.runner.affinityListener; listener != nil {
		go serveAffinityCalls(listener, getCoreCount(limits.CPU))
	}
	return err
}

func (h *runnerHandle) sendSetup(setup message, descriptors ...int) error {
	if err := h.requests.send(setup, descriptors...); err != nil {
		return fmt.Errorf("%w: %w", errRunnerLost, err)
	}
	_, descriptors, err := h.receiveReply()
	if len(descriptors) > 0 {
		h.affinityListener = newPolledFile(descriptors[0])
	}
	return err
}

func toAbsolutePaths(paths []string) (absolutePaths [][]byte) {
	for _, path := range paths {
		if absolute, err := filepath.Abs(path); err == nil {
			path = absolute
		}
		absolutePaths = append(absolutePaths, []byte(path))
	}
	return absolutePaths
}

func (h *runnerHandle) launch(launcher *launcher, directory string) error {
	// The runner's descriptors 0, 1 and 2 are the other ends of these.
	var local, remote [3]int
	for index := range local {
		pair, err := newSocketPair(unix.SOCK_STREAM)
		if err != nil {
			closeAll(local[:index]...)
			closeAll(remote[:index]...)
			return err
		}
		local[index], remote[index] = pair[0], pair[1]
	}
	h.requests.socket, h.replyFile, h.diagnostics = local[0], newPolledFile(local[1]), newPolledFile(local[2])
	// Only stop reads the diagnostics, so a runner whose traceback blocked there would never exit.
	_ = unix.SetNonblock(remote[2], true)
	// A batch should fit, or its sender blocks a thread. The kernel may grant less.
	_ = unix.SetsockoptInt(local[0], unix.SOL_SOCKET, unix.SO_SNDBUF, MaxBatchBytes)
	err := launcher.requestRunner(directory, remote[:])
	closeAll(remote[:]...)
	if err != nil {
		return err
	}
	connection, err := h.replyFile.SyscallConn()
	if err != nil {
		return err
	}
	h.replies.receive = func(data, control []byte) (count, controlCount int, err error) {
		pollErr := connection.Read(func(socket uintptr) bool {
			count, controlCount, err = tryTransfer(unix.SYS_RECVMSG, int(socket), data, control, unix.MSG_CMSG_CLOEXEC)
			return !errors.Is(err, unix.EAGAIN)
		})
		return count, controlCount, errors.Join(pollErr, err)
	}
	// The launcher sends the first reply. The runner is silent until it has a request.
	_, descriptors, err := h.receiveReply()
	if err != nil {
		return err
	}
	if len(descriptors) == 0 {
		return errors.New("the runner's pidfd was not received: too many open files")
	}
	if namespace, err := unix.IoctlRetInt(descriptors[0], pidfdGetMountNamespace); err == nil {
		h.mountNamespace = os.NewFile(uintptr(namespace), "mount namespace")
	}
	h.process = newPolledFile(descriptors[0])
	return nil
}

// newPolledFile returns a file whose reads and writes block a goroutine, not a thread.
func newPolledFile(descriptor int) *os.File {
	_ = unix.SetNonblock(descriptor, true)
	return os.NewFile(uintptr(descriptor), "sandbox")
}

func (h *runnerHandle) receiveReply() (*sandboxpb.Reply, []int, error) {
	reply := &sandboxpb.Reply{}
	descriptors, err := h.replies.read(reply)
	if err != nil {
		return nil, nil, fmt.Errorf("%w: %w", errRunnerLost, err)
	}
	if len(reply.Error) > 0 {
		return nil, nil, errors.New(string(reply.Error))
	}
	return reply, descriptors, nil
}

// run returns the task's failure, which is valid until the next call.
func (h *runnerHandle) run(ctx context.Context, request *sandboxpb.Request, task Task) (*sandboxpb.Failure, error) {
	if task.Shell != nil {
		return h.runShell(request, task.Shell)
	}
	stdin, stdout := task.Stdin, task.Stdout
	if stdin == nil {
		return h.executeRequest(request, stdout)
	}
	if reader, isPipe := stdin.(*os.File); isPipe {
		enlargeStdin(request, reader)
		return h.exchangeWithStdin(request, stdout, reader)
	}
	reader, writeEnd, err := openStdinPipe()
	if err != nil {
		return nil, err
	}
	defer reader.Close()
	enlargeStdin(request, reader)
	writer, err := newPacedPipe(writeEnd)
	if err != nil {
		return nil, err
	}
	readErrors := make(chan error, 1)
	counted := &countingWriter{writer: writer}
	go func() {
		readErr, _ := copyStream(counted, stdin)
		if readErr != nil {
			h.kill()
		}
		writer.Close()
		readErrors <- readErr
	}()
	failure, err := h.exchangeWithStdin(request, stdout, reader)
	writer.Close()
	select {
	case <-ctx.Done():
		return nil, ctx.Err()
	case readErr := <-readErrors:
		if readErr != nil {
			return nil, fmt.Errorf("read task input: %w", readErr)
		}
	}
	unreadSize, _ := unix.IoctlGetUint32(int(reader.Fd()), unix.TIOCINQ) // After an error, everything counts as read.
	h.lastStdinReadSize = counted.size - int64(unreadSize)
	return failure, err
}

type countingWriter struct {
	writer io.Writer
	size   int64
}

func (w *countingWriter) Write(data []byte) (int, error) {
	count, err := w.writer.Write(data)
	w.size += int64(count)
	return count, err
}

// NewStdinPipe returns a pipe whose reader, as Task.Stdin, goes to the task itself, which saves a copy. The caller closes both ends.
func NewStdinPipe() (reader, writer *os.File, err error) {
	reader, writeEnd, err := openStdinPipe()
	if err != nil {
		return nil, nil, err
	}
	return reader, newPolledFile(writeEnd), nil
}

func openStdinPipe() (reader *os.File, writeEnd int, err error) {
	pipe, err := newPipe()
	if err != nil {
		return nil, -1, err
	}
	// Opening /dev/stdin checks the pipe's mode, and tasks may have another user ID than the node.
	_ = unix.Fchmod(pipe[0], 0o444)
	return os.NewFile(uintptr(pipe[0]), "stdin"), pipe[1], nil
}

func (h *runnerHandle) exchangeWithStdin(request *sandboxpb.Request, stdout io.Writer, stdin *os.File) (*sandboxpb.Failure, error) {
	descriptor, err := unix.FcntlInt(stdin.Fd(), unix.F_DUPFD_CLOEXEC, 0)
	if err != nil {
		return nil, err
	}
	return h.executeRequest(request, stdout, descriptor)
}

// executeRequest sends a request, closes its descriptors and waits for the result.
func (h *runnerHandle) executeRequest(request *sandboxpb.Request, stdout io.Writer, descriptors ...int) (*sandboxpb.Failure, error) {
	err := h.requests.send(request, descriptors...)
	closeAll(descriptors...)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", errRunnerLost, err)
	}
	return h.receiveResult(stdout)
}

func (h *runnerHandle) receiveResult(stdout io.Writer) (*sandboxpb.Failure, error) {
	for {
		reply, descriptors, err := h.receiveReply()
		if err != nil {
			return nil, err
		}
		if reply.WorkerStartNanoseconds > 0 {
			closeAll(descriptors...)
			h.onWorkerStart(time.Duration(reply.WorkerStartNanoseconds))
			continue
		}
		if len(reply.DecodedPath) > 0 {
			closeAll(descriptors...)
			h.decodedPaths.Store(string(reply.DecodedPath), nil)
			continue
		}
		if err := writeOutput(stdout, reply.Stdout, descriptors); err != nil {
			return nil, fmt.Errorf("write task output: %w", err)
		}
		if len(descriptors) > 0 {
			continue
		}
		if reply.Failure.GetCode() == string(api.MemoryLimitExceeded) {
			h.hasNewOOMKills()
		}
		runnerTime := reply.RunnerCpuNanoseconds/1000 - h.lastReply.GetRunnerCpuNanoseconds()/1000
		programTime := reply.ProgramCpuNanoseconds/1000 - h.lastReply.GetProgramCpuNanoseconds()/1000
		runnerCPUCounter.Add(runnerTime)
		programCPUCounter.Add(programTime)
		h.lastReply, h.lastCPUMicroseconds = reply, runnerTime+programTime
		return reply.Failure, nil
	}
}

// writeOutput writes data, then everything from the pipe in descriptors, if there is one.
func writeOutput(stdout io.Writer, data []byte, descriptors []int) (err error) {
	var pipe *pacedPipe
	if len(descriptors) > 0 {
		if pipe, err = newPacedPipe(descriptors[0]); err != nil {
			return err
		}
		defer pipe.Close()
	}
	if len(data) > 0 {
		if _, err := stdout.Write(data); err != nil {
			return err
		}
	}
	if pipe == nil {
		return nil
	}
	return errors.Join(copyStream(stdout, pipe))
}

var streamBuffers = sync.Pool{New: func() any { return new([streamBufferBytes]byte) }}

// copyStream is io.Copy with the two kinds of error kept apart: a task may close its stdin early.
func copyStream(writer io.Writer, reader io.Reader) (readErr, writeErr error) {
	buffer := streamBuffers.Get().(*[streamBufferBytes]byte)
	defer streamBuffers.Put(buffer)
	for readErr == nil && writeErr == nil {
		var count int
		if count, readErr = reader.Read(buffer[:]); count > 0 {
			_, writeErr = writer.Write(buffer[:count])
		}
	}
	if readErr == io.EOF { //nolint:errorlint // A wrapped io.EOF reports a truncated input.
		readErr = nil
	}
	return readErr, writeErr
}

// hasNewOOMKills reports whether the memory limit has killed a process since the last call.
func (h *runnerHandle) hasNewOOMKills() bool {
	if h.cgroup == nil {
		return false
	}
	previous := h.oomKillCount
	h.oomKillCount, _ = readOOMKillCount(h.cgroup.descriptors[0])
	return h.oomKillCount > previous
}

// kill ends every process of the sandbox. It may be called from any goroutine.
func (h *runnerHandle) kill() {
	if connection, err := h.process.SyscallConn(); err == nil {
		_ = connection.Control(func(pidfd uintptr) { _ = unix.PidfdSendSignal(int(pidfd), unix.SIGKILL, nil, 0) })
	}
}

// stop kills the sandbox's processes, waits for them and returns what the runner wrote to stderr.
func (h *runnerHandle) stop() (diagnostics string) {
	if h.stopKill != nil {
		h.stopKill()
	}
	closeAll(h.requests.socket)
	if connection, err := h.process.SyscallConn(); err == nil {
		h.kill()
		// PID 1's pidfd becomes readable only when its namespace is empty.
		_ = connection.Read(func(pidfd uintptr) bool {
			count, _ := unix.Poll([]unix.PollFd{{Fd: int32(pidfd), Events: unix.POLLIN}}, 0)
			return count > 0
		})
		text, _ := io.ReadAll(io.LimitReader(h.diagnostics, maxDiagnosticsBytes))
		diagnostics = string(text)
	}
	// Close accepts a nil file.
	_ = errors.Join(h.process.Close(), h.replyFile.Close(), h.diagnostics.Close(), h.affinityListener.Close())
	_ = h.mountNamespace.Close()
	if h.cgroup != nil {
		h.cgroup.remove()
	}
	return diagnostics
}
