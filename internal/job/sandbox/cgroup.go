package sandbox

import (
	"bytes"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
)

const (
	cgroupMountPoint = "/sys/fs/cgroup"
	cgroupTreePrefix = "mobula-tasks-"
	// sharedCgroupName is the unit of packaging/mobula-tasks.service, beside the nodes' units.
	sharedCgroupName = "mobula-tasks.service"
	// leafCgroupName receives the processes of a cgroup v2 that is to give controllers to its children.
	leafCgroupName = "mobula-node"

	cpuPeriodMicroseconds = 100_000
	// The kernel's bounds on a CPU quota.
	minCPUQuotaMicroseconds = 1_000
	maxCPUQuotaMicroseconds = 1 << 40

	// runnerMemoryBytes is added to the memory limit, for the runner's heap, the inline input and idle persistent processes.
	runnerMemoryBytes = 8<<20 + maxResidentBytes
)

// cgroupControllers ends with cpu, which a runner joins last.
var cgroupControllers = []string{"memory", "pids", "cpu"}

// cgroupTree is one Manager's cgroup of taskCPUWeight, the parent of one cgroup for each runner.
type cgroupTree struct {
	isUnified bool
	// directories maps each controller to its directory. With cgroup v2 they are all the same.
	directories map[string]string
	// locks mark the tree as live: a tree that can be locked belongs to a dead node.
	locks []*os.File
}

type cgroupSetting struct {
	controller, file string
	value            any
	// isOptional is set for files that exist only with swap accounting.
	isOptional bool
}

// newCgroupTree creates a tree under the machine's shared cgroup for tasks, or else under the node's own.
func newCgroupTree() (*cgroupTree, error) {
	var stat unix.Statfs_t
	if err := unix.Statfs(cgroupMountPoint, &stat); err != nil {
		return nil, err
	}
	tree := &cgroupTree{isUnified: stat.Type == unix.CGROUP2_SUPER_MAGIC, directories: map[string]string{}}
	if err := tree.create(); err != nil {
		tree.remove()
		return nil, err
	}
	return tree, nil
}

func (t *cgroupTree) create() error {
	membership, err := os.ReadFile("/proc/self/cgroup")
	if err != nil {
		return err
	}
	name := cgroupTreePrefix + rand.Text()
	if t.isUnified {
		parent, err := findDelegatedParent(findOwnCgroup(string(membership), ""))
		if err != nil {
			return err
		}
		if err := t.addDirectory(parent, name, cgroupControllers...); err != nil {
			return err
		}
		return errors.Join(enableControllers(t.directories["cpu"]), t.setCPUWeight(taskCPUWeight))
	}
	for _, controller := range cgroupControllers {
		if err := t.addDirectory(findOwnCgroup(string(membership), controller), name, controller); err != nil {
			return err
		}
	}
	return t.setCPUWeight(taskCPUWeight)
}

// cpuWeight is one weight in the units of cgroup v2 and v1.
type cpuWeight struct{ weight, shares int }

// On a busy core, all tasks of a node together get a tenth of what one service gets. See journal/task-weight.md.
var taskCPUWeight, defaultCPUWeight = cpuWeight{10, 102}, cpuWeight{100, 1024}

// setCPUWeight accepts a nil tree.
func (t *cgroupTree) setCPUWeight(value cpuWeight) error {
	switch {
	case t == nil:
		return nil
	case t.isUnified:
		return writeCgroupFile(t.directories["cpu"], "cpu.weight", value.weight)
	default:
		return writeCgroupFile(t.directories["cpu"], "cpu.shares", value.shares)
	}
}

// findOwnCgroup returns the directory of a controller's line in /proc/self/cgroup. The empty controller selects cgroup v2.
func findOwnCgroup(membership, controller string) string {
	mountPoint := filepath.Join(cgroupMountPoint, controller)
	for line := range strings.Lines(membership) {
		fields := strings.SplitN(strings.TrimSuffix(line, "\n"), ":", 3)
		if len(fields) == 3 && slices.Contains(strings.Split(fields[1], ","), controller) {
			// A container without a cgroup namespace has its own cgroup mounted in place of the root.
			if directory := filepath.Join(mountPoint, fields[2]); unix.Access(directory, unix.F_OK) == nil {
				return directory
			}
		}
	}
	return mountPoint
}

// findDelegatedParent returns a cgroup v2 directory whose children have the controllers. Only a
// cgroup without processes can give them, so its only process moves to a leaf.
func findDelegatedParent(own string) (string, error) {
	if filepath.Base(own) == leafCgroupName {
		own = filepath.Dir(own)
	}
	// Weights count only among siblings, so only tasks in the shared cgroup yield to the other nodes of the machine.
	// To move a process there, the node must be allowed to write to cgroup.procs of the common ancestor.
	shared := filepath.Join(own, "..", sharedCgroupName)
	isShared := unix.Access(shared, unix.W_OK) == nil && unix.Access(filepath.Join(own, "..", "cgroup.procs"), unix.W_OK) == nil
	if isShared {
		own = shared
	}
	members, _ := os.ReadFile(filepath.Join(own, "cgroup.procs"))
	if process := strings.TrimSpace(string(members)); process == strconv.Itoa(os.Getpid()) || isShared && process != "" {
		if leaf := filepath.Join(own, leafCgroupName); os.MkdirAll(leaf, 0o755) == nil {
			_ = writeCgroupFile(leaf, "cgroup.procs", process) // enableControllers reports a process that has stayed.
		}
	}
	if err := enableControllers(own); err != nil {
		return "", fmt.Errorf("%w (run the node alone in a delegated cgroup, as with systemd's Delegate=yes)", err)
	}
	return own, nil
}

func enableControllers(directory string) error {
	return writeCgroupFile(directory, "cgroup.subtree_control", "+"+strings.Join(cgroupControllers, " +"))
}

// addDirectory creates and locks the tree's directory in one hierarchy, and removes dead nodes' trees there.
func (t *cgroupTree) addDirectory(parent, name string, controllers ...string) error {
	if err := unix.Access(parent, unix.W_OK); err != nil {
		return fmt.Errorf("write to %s: %w", parent, err)
	}
	// This lock keeps other nodes from seeing the new tree before it is locked.
	parentLock, err := lockDirectory(parent, 0)
	if err != nil {
		return err
	}
	defer parentLock.Close()
	others, _ := filepath.Glob(filepath.Join(parent, cgroupTreePrefix+"*"))
	for _, other := range others {
		if lock, err := lockDirectory(other, unix.LOCK_NB); err == nil {
			removeCgroupDirectory(other)
			lock.Close()
		}
	}
	directory := filepath.Join(parent, name)
	if err := os.Mkdir(directory, 0o755); err != nil {
		return err
	}
	for _, controller := range controllers {
		t.directories[controller] = directory
	}
	lock, err := lockDirectory(directory, 0)
	t.locks = append(t.locks, lock)
	return err
}

// removeCgroupDirectory leaves a cgroup that still has processes to a later start.
func removeCgroupDirectory(directory string) {
	if unix.Rmdir(directory) == nil {
		return
	}
	entries, _ := os.ReadDir(directory)
	for _, entry := range entries {
		if entry.IsDir() {
			removeCgroupDirectory(filepath.Join(directory, entry.Name()))
		}
	}
	_ = unix.Rmdir(directory)
}

func (t *cgroupTree) remove() {
	for _, directory := range t.directories {
		removeCgroupDirectory(directory)
	}
	for _, lock := range t.locks {
		lock.Close()
	}
}

func writeCgroupFile(directory, name string, value any) error {
	file, err := os.OpenFile(filepath.Join(directory, name), os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	_, err = fmt.Fprint(file, value)
	return errors.Join(err, file.Close())
}

// cgroup limits one runner and its tasks.
type cgroup struct {
	name        string
	directories []string
	// descriptors are those of sandboxpb.Setup.
	descriptors []int
	// oomEvents are eventfds, with cgroup v1. oomCount is the last reading, with v2.
	oomEvents []int
	oomCount  int64
}

func (t *cgroupTree) createCgroup(name string) (*cgroup, error) {
	group := &cgroup{name: name}
	if err := group.create(t, name); err != nil {
		group.remove()
		return nil, fmt.Errorf("create cgroup: %w", err)
	}
	return group, nil
}

func (c *cgroup) create(tree *cgroupTree, name string) error {
	for _, controller := range cgroupControllers {
		if directory := filepath.Join(tree.directories[controller], name); !slices.Contains(c.directories, directory) {
			c.directories = append(c.directories, directory)
			if err := os.Mkdir(directory, 0o755); err != nil {
				return err
			}
		}
	}
	// A thread that writes 0 to cgroup v1's tasks file moves without waiting for an RCU grace period.
	oomFile, joinFile := "memory.oom_control", "tasks"
	if tree.isUnified {
		oomFile, joinFile = "memory.events", "cgroup.procs"
	}
	err := c.openFile(filepath.Join(tree.directories["memory"], name, oomFile), unix.O_RDONLY)
	if !tree.isUnified {
		err = errors.Join(err, c.watchLimit(filepath.Join(tree.directories["memory"], name)))
	}
	for _, directory := range c.directories {
		err = errors.Join(err, c.openFile(filepath.Join(directory, joinFile), unix.O_WRONLY))
	}
	return err
}

func (c *cgroup) setLimits(tree *cgroupTree, limits Limits) error {
	for _, setting := range getCgroupSettings(tree.isUnified, limits) {
		err := writeCgroupFile(filepath.Join(tree.directories[setting.controller], c.name), setting.file, setting.value)
		// cgroup v1 refuses a quota above an ancestor's, which is then the effective limit anyway.
		isAboveAncestor := setting.file == "cpu.cfs_quota_us" && errors.Is(err, unix.EINVAL)
		if err != nil && !setting.isOptional && !isAboveAncestor {
			return fmt.Errorf("set the cgroup's limits: %w", err)
		}
	}
	return nil
}

func (c *cgroup) openFile(path string, flags int) error {
	descriptor, err := unix.Open(path, flags|unix.O_CLOEXEC, 0)
	if err != nil {
		return &os.PathError{Op: "open", Path: path, Err: err}
	}
	c.descriptors = append(c.descriptors, descriptor)
	return nil
}

func getCgroupSettings(isUnified bool, limits Limits) []cgroupSetting {
	memoryBytes := uint64(limits.MemoryBytes) + runnerMemoryBytes
	quota := int64(min(max(limits.CPU*cpuPeriodMicroseconds, minCPUQuotaMicroseconds), maxCPUQuotaMicroseconds))
	if isUnified {
		return []cgroupSetting{
			{"memory", "memory.max", memoryBytes, false},
			{"memory", "memory.swap.max", 0, true},
			{"cpu", "cpu.max", fmt.Sprint(quota, " ", cpuPeriodMicroseconds), false},
			{"pids", "pids.max", hardThreadLimit, false},
		}
	}
	return []cgroupSetting{
		{"memory", "memory.limit_in_bytes", memoryBytes, false},
		{"memory", "memory.memsw.limit_in_bytes", memoryBytes, true},
		{"cpu", "cpu.cfs_quota_us", quota, false},
		{"pids", "pids.max", hardThreadLimit, false},
	}
}

func (c *cgroup) remove() {
	closeAll(c.descriptors...)
	closeAll(c.oomEvents...)
	for _, directory := range c.directories {
		removeCgroupDirectory(directory)
	}
}

// readOOMKillCount reads memory.oom_control or memory.events.
func readOOMKillCount(descriptor int) (int64, error) {
	return readCgroupField(descriptor, "\noom_kill ")
}

func readCgroupField(descriptor int, label string) (int64, error) {
	var buffer [256]byte
	count, err := unix.Pread(descriptor, buffer[:], 0)
	if err != nil {
		return 0, fmt.Errorf("read the cgroup's counters: %w", err)
	}
	return parseField(buffer[:count], label), nil
}

// parseField returns the integer that follows label in a kernel file, or 0.
func parseField(text []byte, label string) (value int64) {
	_, text, _ = bytes.Cut(text, []byte(label))
	for _, digit := range bytes.TrimLeft(text, " \t") {
		if digit < '0' || digit > '9' {
			break
		}
		value = 10*value + int64(digit-'0')
	}
	return value
}
