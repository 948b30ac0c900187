package sandbox

import (
	"fmt"
	"runtime"
	"sync/atomic"
	"syscall"
	"unsafe"

	"github.com/mobula-store/mobula/internal/job/sandbox/taskenv"

	"golang.org/x/sys/unix"

	"github.com/mobula-store/mobula/internal/job/sandbox/trace"
)

// spawnRequest describes one child. The child runs in the runner's memory until its execve,
// so the request must stay reachable and unchanged until the child is reaped.
type spawnRequest struct {
	path        *byte
	arguments   **byte
	environment **byte
	// descriptors become 0, 1 and 2. All are above 2.
	descriptors [3]int
	// ptraceKey, unless it is 0, makes the child call PTRACE_TRACEME. Only amd64 implements it.
	ptraceKey uint64
	// filter, if set, is a seccomp filter that the child installs before its execve.
	filter *unix.SockFprog
	// errno is set by a child that could not execute the program.
	errno uintptr
	// isHeld is a futex on which the child first waits while it is 1.
	isHeld atomic.Uint32
}

// cloneAndExecute calls clone. The child, which touches no stack, waits for isHeld, and calls dup3 three times,
// seccomp and execve. The result is the child's PID or a negated errno.
//
// Unlike syscall.ForkExec it does not wait for the execve, and has no signal handlers to reset: see resetSignals.
func cloneAndExecute(flags uintptr, request *spawnRequest) int

// Program is an execve call.
type Program struct {
	Path      string
	Arguments []string
	// Environment ends in nil.
	Environment []*byte
	// SubstitutionCount is the number of its descriptors from taskenv.FirstSubstitutionDescriptor down.
	SubstitutionCount int
}

// process is a stage that runs in a child of the runner.
type process struct {
	Exit
	pid int
	// request is allocated on the heap, which does not move. resident is set instead if the stage runs in one.
	request  *spawnRequest
	resident *Resident
}

type spawnOptions struct {
	// tracer, if set, is attached before the child does anything.
	tracer *trace.Tracer
	filter *unix.SockFprog
	// isTraced stops the child after its execve, as the runner's tracee.
	isTraced bool
}

// spawnProcess takes the three standard descriptors, and then those of the process substitutions.
func spawnProcess(program Program, descriptors []int, options spawnOptions) (process, error) {
	for index, descriptor := range descriptors[3:] {
		// The child inherits the copy.
		inherited, err := unix.FcntlInt(uintptr(descriptor), unix.F_DUPFD, taskenv.FirstSubstitutionDescriptor-index)
		if err != nil {
			return process{}, err
		}
		defer closeAll(inherited)
		if inherited != taskenv.FirstSubstitutionDescriptor-index {
			program.Path = "" // The runner itself uses that number, so the stage must fail.
		}
	}
	path, err := syscall.BytePtrFromString(program.Path)
	if err != nil {
		return process{}, err
	}
	arguments, err := syscall.SlicePtrFromStrings(program.Arguments)
	if err != nil {
		return process{}, err
	}
	request := &spawnRequest{
		path: path, arguments: unsafe.SliceData(arguments), environment: unsafe.SliceData(program.Environment),
		descriptors: [3]int(descriptors), filter: options.filter,
	}
	if options.tracer != nil {
		request.isHeld.Store(1)
	}
	if options.isTraced {
		request.ptraceKey = ptraceKey
	}
	pid := cloneAndExecute(unix.CLONE_VM|uintptr(unix.SIGCHLD), request)
	if pid < 0 {
		return process{}, fmt.Errorf("start %s: %w", program.Path, unix.Errno(-pid))
	}
	if options.tracer != nil {
		// The child's memory is still the runner's, which only a capability opens to a tracer.
		err = runPrivileged(func() error { return options.tracer.Attach(pid) })
		if err == nil {
			const futexWakePrivate = 129
			request.isHeld.Store(0)
			_, _, _ = unix.RawSyscall(unix.SYS_FUTEX, uintptr(unsafe.Pointer(&request.isHeld)), futexWakePrivate, 1)
		}
	}
	return process{request: request, pid: pid, Exit: Exit{Status: -1}}, err
}

// RunQuietly runs a program outside any task, without stdin and stdout. It reports whether that has exited with 0 and printed nothing.
func (r *Runner) RunQuietly(program Program) bool {
	messages, err := unix.MemfdCreate("messages", unix.MFD_CLOEXEC)
	if err != nil {
		return false
	}
	defer closeAll(messages)
	child, err := spawnProcess(program, []int{r.nullDevice, r.nullDevice, messages}, spawnOptions{})
	if err != nil {
		return false
	}
	var status unix.WaitStatus
	_, err = unix.Wait4(child.pid, &status, 0, nil)
	runtime.KeepAlive(child.request)
	var stat unix.Stat_t
	return err == nil && status == 0 && unix.Fstat(messages, &stat) == nil && stat.Size == 0
}
