package sandbox

import (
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

// killCounter counts the OOM kills around a node without cgroups of its own.
type killCounter struct {
	// path is from findKillsPath.
	path string

	mutex    sync.Mutex
	count    int64
	readTime time.Time
}

// findKillsPath returns the file that counts the OOM kills in the memory cgroup of the node, and so of its tasks, or else in the whole machine.
// The arguments are the node's directories in the two versions of cgroups.
func findKillsPath(version1Directory, version2Directory string) string {
	if path := filepath.Join(version1Directory, "memory.oom_control"); unix.Access(path, unix.R_OK) == nil {
		return path
	}
	// A cgroup without the memory controller belongs to the nearest ancestor that has it.
	for directory := version2Directory; unix.Access(filepath.Join(directory, "cgroup.controllers"), unix.F_OK) == nil; directory = filepath.Dir(directory) {
		if path := filepath.Join(directory, "memory.events.local"); unix.Access(path, unix.R_OK) == nil {
			return path
		}
	}
	return "/proc/vmstat"
}

// getCount returns a count that is at most maxAge old. A reading takes longer than a small task's whole overhead.
func (m *killCounter) getCount(maxAge time.Duration) int64 {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if time.Since(m.readTime) >= maxAge {
		text, _ := os.ReadFile(m.path)
		m.count, m.readTime = parseField(text, "\noom_kill "), time.Now()
	}
	return m.count
}

// wasKilledByMachine reports whether the machine's lack of memory, and not the task's limit, killed one of its processes.
// killBaseline is from before the task.
func (s *Sandbox) wasKilledByMachine(failure *sandboxpb.Failure, killBaseline int64) bool {
	code, runner := api.TaskErrorCode(failure.GetCode()), s.runner
	if runner.cgroup != nil {
		return code == api.MemoryLimitExceeded && !runner.cgroup.hasReachedLimit()
	}
	// The kernel does not say whom it killed. It prefers tasks, and a task may hide the kill.
	return (failure == nil || code == api.NonZeroExit) && s.manager.kills.getCount(0) > killBaseline
}
