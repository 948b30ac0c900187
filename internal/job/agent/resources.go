package agent

import (
	"fmt"
	"runtime"

	"golang.org/x/sys/unix"

	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
)

// Resources is an amount of CPU, memory and scratch disk.
type Resources struct {
	Millicores, MemoryBytes, DiskBytes uint64
}

// DetectResources offers tasks every core, three quarters of the memory, and half of the
// capacity of the file system that holds directory.
func DetectResources(directory string) (Resources, error) {
	var system unix.Sysinfo_t
	if err := unix.Sysinfo(&system); err != nil {
		return Resources{}, fmt.Errorf("read memory size: %w", err)
	}
	var fileSystem unix.Statfs_t
	if err := unix.Statfs(directory, &fileSystem); err != nil {
		return Resources{}, fmt.Errorf("read capacity of %s: %w", directory, err)
	}
	return Resources{
		Millicores:  uint64(runtime.NumCPU()) * 1000,
		MemoryBytes: system.Totalram * uint64(system.Unit) / 4 * 3,
		DiskBytes:   fileSystem.Blocks * uint64(fileSystem.Bsize) / 2,
	}, nil
}

// FillNode sets the task resources of the node's row.
func (r Resources) FillNode(node *clusterpb.Node) {
	node.TaskMillicores, node.TaskMemoryBytes, node.TaskDiskBytes = r.Millicores, r.MemoryBytes, r.DiskBytes
}
