package sandbox

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"sync"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/mobula-store/mobula/internal/job/sandbox/sandboxpb"
)

const (
	// The values of argv[0] that select a child role.
	launcherName = "mobula-sandbox-launcher"
	runnerName   = "mobula-sandbox-runner"

	// lowWeightArgument makes the launcher give its session launcherAutogroupNice.
	lowWeightArgument = "low-weight"

	ownExecutable = "/proc/self/exe"

	// taskID is the user and group ID of tasks inside a sandbox. It is not 0, so execve drops all capabilities.
	taskID = 1000
	// rootTaskHostID is what taskID maps to if the node is root. Distributions
	// allocate it to no account, and it is within a container's usual 65,536 IDs.
	rootTaskHostID = 65533
)

// runnerCapabilities are held inside the sandbox's user namespace only.
var runnerCapabilities = []uintptr{unix.CAP_SYS_ADMIN, unix.CAP_DAC_OVERRIDE, unix.CAP_FOWNER, unix.CAP_SYS_PTRACE, unix.CAP_SYS_NICE, unix.CAP_NET_ADMIN}

// RunChildIfRequested takes over the process if it was started as this package's
// launcher. main, and TestMain of tests that build sandboxes, call it first.
func RunChildIfRequested() {
	if os.Args[0] == launcherName {
		serveLaunches()
		syscall.Exit(0)
	}
}

func getTaskHostIDs() (uid, gid int) {
	if os.Geteuid() == 0 {
		return rootTaskHostID, rootTaskHostID
	}
	return os.Geteuid(), os.Getegid()
}

// launcher is the node's side of the launcher process. A clone with CLONE_NEWUSER
// copies the caller's page tables, which takes 60 ms for each GiB of heap.
type launcher struct {
	mutex   sync.Mutex
	command *exec.Cmd
	socket  int
	// hasCgroups is set if each runner gets its low weight from a cgroup, and can build its root at the normal one.
	hasCgroups bool
}

// requestRunner asks for a runner with the given standard descriptors. It starts a launcher if there is no live one.
func (l *launcher) requestRunner(directory string, descriptors []int) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.command != nil {
		if err := sendAll(l.socket, []byte(directory), descriptors); !errors.Is(err, unix.EPIPE) && !errors.Is(err, unix.ECONNRESET) {
			return err
		}
		l.stop()
	}
	pair, err := newSocketPair(unix.SOCK_SEQPACKET)
	if err != nil {
		return err
	}
	remote := os.NewFile(uintptr(pair[1]), "launcher")
	defer remote.Close()
	command := &exec.Cmd{
		Path: ownExecutable, Args: []string{launcherName}, Env: []string{"GOMAXPROCS=8"}, Dir: "/",
		Stdin: remote, SysProcAttr: &syscall.SysProcAttr{Setsid: true},
	}
	if !l.hasCgroups {
		command.Args = append(command.Args, lowWeightArgument)
	}
	if err := command.Start(); err != nil {
		closeAll(pair[0])
		return fmt.Errorf("start sandbox launcher: %w", err)
	}
	l.command, l.socket = command, pair[0]
	return sendAll(l.socket, []byte(directory), descriptors)
}

// stop must not run concurrently with requestRunner.
func (l *launcher) stop() {
	if l.command != nil {
		closeAll(l.socket)
		_ = l.command.Wait()
		l.command = nil
	}
}

// serveLaunches is the launcher's main function. It returns when the node's socket closes.
func serveLaunches() {
	// Runners and tasks inherit these. With automatic scheduler groups, the
	// weight of the launcher's session matters more than a task's own policy.
	if slices.Contains(os.Args, lowWeightArgument) {
		_ = os.WriteFile("/proc/self/autogroup", []byte(launcherAutogroupNice), 0)
	}
	_ = os.WriteFile("/proc/self/oom_score_adj", []byte("1000"), 0)
	// Descriptors that the node inherited without O_CLOEXEC must not reach a task.
	_ = unix.CloseRange(3, ^uint(0)>>32, unix.CLOSE_RANGE_CLOEXEC)

	directory, control := make([]byte, unix.PathMax), make([]byte, unix.CmsgSpace(4*maxFrameDescriptors))
	for {
		count, controlCount, err := receiveMessage(0, directory, control)
		if errors.Is(err, errDescriptorsDropped) {
			continue // The node sees the end of that runner's sockets.
		}
		if err != nil || count == 0 {
			return
		}
		if descriptors := parseRights(control[:controlCount]); len(descriptors) == 3 {
			go superviseRunner(string(directory[:count]), descriptors)
		} else {
			closeAll(descriptors...)
		}
	}
}

// superviseRunner starts a runner, replies with its pidfd and reaps it.
func superviseRunner(directory string, descriptors []int) {
	// The thread has its own working directory, and its end kills the runner, so it is never unlocked.
	runtime.LockOSThread()
	replies := frameWriter{socket: descriptors[1]}
	pid, pidfd, err := cloneRunner(directory, descriptors)
	if err != nil {
		_ = replies.send(&sandboxpb.Reply{Error: fmt.Appendf(nil, "create namespaces and execute the runner: %v", err)})
		closeAll(descriptors...)
		return
	}
	_ = replies.send(&sandboxpb.Reply{}, pidfd)
	closeAll(append(descriptors, pidfd)...)
	for err = unix.EINTR; errors.Is(err, unix.EINTR); {
		_, err = unix.Wait4(pid, nil, 0, nil)
	}
}

func cloneRunner(directory string, descriptors []int) (pid, pidfd int, err error) {
	// The runner's user may be unable to traverse the path, but a working directory carries over to the new mount namespace.
	if err := errors.Join(unix.Unshare(unix.CLONE_FS), unix.Chdir(directory)); err != nil {
		return 0, 0, err
	}
	uid, gid := getTaskHostIDs()
	pid, err = syscall.ForkExec(ownExecutable, []string{runnerName}, &syscall.ProcAttr{
		// The runner has no signal handlers, so its goroutines cannot be preempted by signal.
		Env:   []string{"GOMAXPROCS=1", "GODEBUG=asyncpreemptoff=1"},
		Files: []uintptr{uintptr(descriptors[0]), uintptr(descriptors[1]), uintptr(descriptors[2])},
		Sys: &syscall.SysProcAttr{
			Cloneflags: unix.CLONE_NEWUSER | unix.CLONE_NEWNS | unix.CLONE_NEWPID |
				unix.CLONE_NEWNET | unix.CLONE_NEWIPC | unix.CLONE_NEWUTS,
			UidMappings:                []syscall.SysProcIDMap{{ContainerID: taskID, HostID: uid, Size: 1}},
			GidMappings:                []syscall.SysProcIDMap{{ContainerID: taskID, HostID: gid, Size: 1}},
			GidMappingsEnableSetgroups: os.Geteuid() == 0,
			Credential:                 &syscall.Credential{Uid: taskID, Gid: taskID},
			AmbientCaps:                runnerCapabilities,
			Setpgid:                    true,
			Pdeathsig:                  unix.SIGKILL,
			PidFD:                      &pidfd,
		},
	})
	if errors.Is(err, unix.EACCES) && os.Geteuid() == 0 {
		err = fmt.Errorf("%w (this binary's mode must let user %d execute it)", err, uid)
	}
	return pid, pidfd, err
}
