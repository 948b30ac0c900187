package sandbox

import (
	"fmt"
	"os"
	"strconv"

	"golang.org/x/sys/unix"
)

// Unmounting an overlay waits for two RCU grace periods, and holds a mutex of the whole kernel during each. Runners of a low
// weight pass that mutex on only as fast as they get a busy core. So a runner only moves its task's mount to a new directory,
// which the node then removes. That detaches the mount from every namespace. See journal/input-mounts.md.

const (
	// retiredMountsPath is a read-only view of writableRetiredMounts, because a worker may keep a descriptor of a moved directory.
	retiredMountsPath     = runnerPath + "/retired"
	writableRetiredMounts = generatedPath + "/retired"
)

func (b *rootBuilder) addRetiredMounts() {
	b.addDirectory(writableRetiredMounts)
	b.addBind(b.prefix+writableRetiredMounts, retiredMountsPath, readOnlyAttributes)
}

// retireMount takes the mount at path out of the tasks' view.
func (s *inputStore) retireMount(path string) error {
	name := "/" + strconv.FormatUint(s.retiredMountCount, 10)
	return runPrivileged(func() error {
		if err := unix.Mkdir(writableRetiredMounts+name, 0); err != nil {
			return err
		}
		s.retiredMountCount++
		return unix.Mount(path, retiredMountsPath+name, "", unix.MS_MOVE, "")
	})
}

// mountRemover is the node's side of retireMount, for one runner.
type mountRemover struct {
	// directory is the runner's writableRetiredMounts.
	directory    *os.File
	removedCount uint64
	// result is nil unless a removal has started since the last wait.
	result chan error
}

// startRemoval takes Reply.RetiredMountCount. It waits only for the previous removal, and returns the error of that.
func (r *mountRemover) startRemoval(retiredCount uint64) error {
	if retiredCount <= r.removedCount {
		return nil
	}
	if err := r.waitForRemoval(); err != nil {
		return fmt.Errorf("unmount a task's input: %w", err)
	}
	first, result := r.removedCount, make(chan error, 1)
	r.removedCount, r.result = retiredCount, result
	go func() {
		var err error
		for number := first; number < retiredCount && err == nil; number++ {
			err = unix.Unlinkat(int(r.directory.Fd()), strconv.FormatUint(number, 10), unix.AT_REMOVEDIR)
		}
		result <- err
	}()
	return nil
}

func (r *mountRemover) waitForRemoval() (err error) {
	if r.result != nil {
		err, r.result = <-r.result, nil
	}
	return err
}

// close ignores errors, since the end of the runner's namespace removes all its mounts.
func (r *mountRemover) close() { _, _ = r.waitForRemoval(), r.directory.Close() }
