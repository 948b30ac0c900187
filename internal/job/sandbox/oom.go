package sandbox

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/internal/job/sandbox/sandboxpb"
	"github.com/mobula-store/mobula/internal/job/shell"
)

// errMachineOutOfMemory discards an attempt: the machine, or a cgroup around the node, had no memory left.
var errMachineOutOfMemory = errors.New("the kernel killed a process of the task below its memory limit, because the machine ran out of memory")

// maxKillCountAge is how long a reading of the machine's OOM kills serves as the baseline of new tasks.
const maxKillCountAge = time.Second

// watchLimit registers for the OOM events of cgroup v1, which has no count of them. A cgroup also
// gets the events of its ancestors, so its own are those that its parent, which has no limit, does not get.
func (c *cgroup) watchLimit(directory string) error {
	for _, watched := range []string{directory, filepath.Dir(directory)} {
		events, err := unix.Eventfd(0, unix.EFD_CLOEXEC|unix.EFD_NONBLOCK)
		if err != nil {
			return err
		}
		c.oomEvents = append(c.oomEvents, events)
		control, err := openForReading(filepath.Join(watched, "memory.oom_control"))
		if err != nil {
			return err
		}
		err = writeCgroupFile(watched, "cgroup.event_control", fmt.Sprint(events, " ", control))
		closeAll(control)
		if err != nil {
			return err
		}
	}
	return nil
}

// hasReachedLimit reports whether the cgroup's own limit has caused an OOM since the last call.
func (c *cgroup) hasReachedLimit() bool {
	if len(c.oomEvents) > 0 {
		return takeEventCount(c.oomEvents[0]) > takeEventCount(c.oomEvents[1])
	}
	previous := c.oomCount
	c.oomCount, _ = readCgroupField(c.descriptors[0], "\noom ")
	return c.oomCount > previous
}

func takeEventCount(events int) uint64 {
	var count [8]byte
	_, _ = unix.Read(events, count[:])
	return binary.NativeEndian.Uint64(count[:])
}

// machineKills counts the OOM kills around a node without cgroups of its own.
type machineKills struct {
	// path is /proc/vmstat, or from findNodeKillsPath.
	path string

	mutex    sync.Mutex
	count    int64
	readTime time.Time
}

// findNodeKillsPath returns the file that counts the OOM kills in the memory cgroup of the node, and so of its tasks. It may not exist.
func findNodeKillsPath() string {
	membership, _ := os.ReadFile("/proc/self/cgroup")
	if path := filepath.Join(findOwnCgroup(string(membership), "memory"), "memory.oom_control"); unix.Access(path, unix.R_OK) == nil {
		return path
	}
	return filepath.Join(findOwnCgroup(string(membership), ""), "memory.events.local")
}

// killCounts are readings of Manager.machineKills and Manager.nodeKills.
type killCounts struct{ machine, node int64 }

// getCount returns a count that is at most maxAge old. A reading takes longer than a small task's whole overhead.
func (m *machineKills) getCount(maxAge time.Duration) int64 {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if time.Since(m.readTime) >= maxAge {
		text, _ := os.ReadFile(m.path)
		m.count, m.readTime = parseField(text, "\noom_kill "), time.Now()
	}
	return m.count
}

// killedMessage is what a shell prints for a process that SIGKILL has ended.
var killedMessage = []byte("Killed")

// wasKilledByMachine reports whether the machine's lack of memory, and not the task's limit, killed one of its processes.
// killBaseline is from before the task.
func (s *Sandbox) wasKilledByMachine(failure *sandboxpb.Failure, killBaseline killCounts) bool {
	code, runner := api.TaskErrorCode(failure.GetCode()), s.runner
	if runner.cgroup != nil {
		return code == api.MemoryLimitExceeded && !runner.cgroup.hasReachedLimit()
	}
	// The kernel does not say whom it killed. In the node's cgroup it picks a task, and that may hide the kill.
	if (failure == nil || code == api.NonZeroExit) && s.manager.nodeKills.getCount(0) > killBaseline.node {
		return true
	}
	// Elsewhere the victim may be anyone's, so the task must show a SIGKILL: in its status, or in a shell's message.
	killedStage := []byte(shell.DescribeStatus(shell.SignalStatusBase + int(unix.SIGKILL)))
	showsKill := failure == nil && bytes.Contains(runner.lastReply.Stderr, killedMessage) ||
		code == api.NonZeroExit && (bytes.HasSuffix(failure.Message, killedStage) || bytes.Contains(failure.Stderr, killedMessage))
	return showsKill && s.manager.machineKills.getCount(0) > killBaseline.machine
}
