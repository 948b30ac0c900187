package sandbox

import (
	"fmt"
	"math/bits"
	"math/rand/v2"
	"os"
	"sync/atomic"
)

// Programs seed random numbers with their process ID, so each sandbox counts from another one.

// lastPIDFraction is the latest Root.PidFraction. Steps of the golden ratio keep a node's sandboxes far apart.
var lastPIDFraction atomic.Uint64

func allocatePIDFraction() uint64 {
	const goldenRatioFraction = 0x9e3779b97f4a7c15
	lastPIDFraction.CompareAndSwap(0, rand.Uint64()) //nolint:gosec // Process IDs are no secret.
	return lastPIDFraction.Add(goldenRatioFraction)
}

// setFirstPID does nothing on a kernel without CONFIG_CHECKPOINT_RESTORE.
func setFirstPID(fraction uint64) {
	text, _ := os.ReadFile("/proc/sys/kernel/pid_max")
	var maxPID uint64
	_, _ = fmt.Sscan(string(text), &maxPID)
	pid, _ := bits.Mul64(fraction, maxPID)
	_ = os.WriteFile("/proc/sys/kernel/ns_last_pid", fmt.Append(nil, pid), 0)
}
