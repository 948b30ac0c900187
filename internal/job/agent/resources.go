package agent

import (
	"fmt"
	"runtime"

	"golang.org/x/sys/unix"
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

func (r Resources) add(other Resources) Resources {
	return Resources{r.Millicores + other.Millicores, r.MemoryBytes + other.MemoryBytes, r.DiskBytes + other.DiskBytes}
}

func (r Resources) subtract(other Resources) Resources {
	return Resources{r.Millicores - other.Millicores, r.MemoryBytes - other.MemoryBytes, r.DiskBytes - other.DiskBytes}
}

func (r Resources) fitsIn(capacity Resources) bool {
	return r.Millicores <= capacity.Millicores && r.MemoryBytes <= capacity.MemoryBytes && r.DiskBytes <= capacity.DiskBytes
}

// getDominantShare returns the largest fraction of any of capacity's resources that r is.
func (r Resources) getDominantShare(capacity Resources) float64 {
	getShare := func(used, total uint64) float64 { return float64(used) / float64(max(1, total)) }
	return max(getShare(r.Millicores, capacity.Millicores), getShare(r.MemoryBytes, capacity.MemoryBytes), getShare(r.DiskBytes, capacity.DiskBytes))
}

// countFitting returns how many times the nonzero resources of r fit in capacity.
func (r Resources) countFitting(capacity Resources) int {
	count := capacity.Millicores / max(1, r.Millicores)
	if r.MemoryBytes > 0 {
		count = min(count, capacity.MemoryBytes/r.MemoryBytes)
	}
	if r.DiskBytes > 0 {
		count = min(count, capacity.DiskBytes/r.DiskBytes)
	}
	return int(count)
}
