package node

// The Go runtime does not know a container's memory limit, and lets the heap grow to three times its live bytes.

import (
	"os"
	"runtime/debug"

	"github.com/KimMachineGun/automemlimit/memlimit"
)

// runtimeMemoryPercent leaves the rest to the executable, the kernel's buffers and allocations during a collection.
const runtimeMemoryPercent = 80

// readCgroupMemoryLimit is replaced by tests.
var readCgroupMemoryLimit = memlimit.FromCgroup

// getMemoryBytes returns the machine's memory, or the limit of the process's cgroup if that is lower.
func getMemoryBytes() uint64 {
	size, _ := memlimit.FromSystem() // On Linux it cannot fail.
	if limit, err := readCgroupMemoryLimit(); err == nil {
		return min(size, limit)
	}
	return size
}

// limitRuntimeMemory makes the collector run before the kernel would kill the process. GOMEMLIMIT overrides it.
func limitRuntimeMemory() {
	if os.Getenv("GOMEMLIMIT") == "" {
		debug.SetMemoryLimit(int64(getMemoryBytes() / 100 * runtimeMemoryPercent))
	}
}
