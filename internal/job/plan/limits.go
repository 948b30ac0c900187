package plan

import (
	"cmp"
	"math"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
	"github.com/mobula-store/mobula/internal/job/jobpb"
	"github.com/mobula-store/mobula/internal/rpc"
)

// Default limits of a task. They are caps and reserve nothing.
const (
	DefaultMillicores  = 1000
	DefaultMemoryBytes = 1 << 30
	DefaultDiskBytes   = 8 << 30
	DefaultTimeout     = 24 * time.Hour
)

const (
	minCPU         = 0.01
	maxCPU         = 4096
	minMemoryBytes = 4 << 20
	minDiskBytes   = 64 << 10
	minTimeout     = time.Millisecond
	maxTimeout     = 365 * 24 * time.Hour
)

// ParseLimits validates limits. A zero limit takes its value from base, which may be nil.
func ParseLimits(limits api.Limits, base *jobpb.Limits) (*jobpb.Limits, error) {
	isValid := func(value, minimum, maximum float64) bool { return value == 0 || value >= minimum && value <= maximum }
	switch {
	case !isValid(limits.CPU, minCPU, maxCPU):
		return nil, rpc.Errorf(rpc.Invalid, "cpu limit %v is outside %v to %v", limits.CPU, minCPU, maxCPU)
	case !isValid(float64(limits.MemoryBytes), minMemoryBytes, math.MaxInt64):
		return nil, rpc.Errorf(rpc.Invalid, "memory limit of %d bytes is below the minimum of %s", limits.MemoryBytes, humanize.IBytes(minMemoryBytes))
	case !isValid(float64(limits.DiskBytes), minDiskBytes, math.MaxInt64):
		return nil, rpc.Errorf(rpc.Invalid, "disk limit of %d bytes is below the minimum of %s", limits.DiskBytes, humanize.IBytes(minDiskBytes))
	case !isValid(limits.TimeoutSeconds, minTimeout.Seconds(), maxTimeout.Seconds()):
		return nil, rpc.Errorf(rpc.Invalid, "timeout of %v seconds is outside %v to %v", limits.TimeoutSeconds, minTimeout, maxTimeout)
	}
	return &jobpb.Limits{
		Millicores:  cmp.Or(uint64(math.Round(limits.CPU*1000)), base.GetMillicores()),
		MemoryBytes: cmp.Or(uint64(limits.MemoryBytes), base.GetMemoryBytes()),
		DiskBytes:   cmp.Or(uint64(limits.DiskBytes), base.GetDiskBytes()),
		TimeoutMs:   cmp.Or(int64(math.Round(limits.TimeoutSeconds*1000)), base.GetTimeoutMs()),
	}, nil
}

// CountSlots returns how many tasks with these limits node runs at once when it has no other work.
func CountSlots(node *clusterpb.Node, limits *jobpb.Limits) int {
	if node.RefusesTasks() {
		return 0
	}
	return CountUncordonedSlots(node, limits)
}

// CountUncordonedSlots is CountSlots for the time after a cordon or a maintenance.
func CountUncordonedSlots(node *clusterpb.Node, limits *jobpb.Limits) int {
	if node.TaskMillicores == 0 || node.State != clusterpb.NodeState_NODE_STATE_ACTIVE {
		return 0
	}
	count := max(1, node.TaskMillicores/DefaultMillicores)
	if limits.GetMillicores() > 0 {
		count = node.TaskMillicores / limits.Millicores
	}
	if limits.GetMemoryBytes() > 0 {
		count = min(count, node.TaskMemoryBytes/limits.MemoryBytes)
	}
	if limits.GetDiskBytes() > 0 {
		count = min(count, node.TaskDiskBytes/limits.DiskBytes)
	}
	return int(count)
}

// CheckLimitsFit fails unless one of nodes can run a task with these limits. A job waits for a cordoned one.
func CheckLimitsFit(nodes []*clusterpb.Node, limits *jobpb.Limits) error {
	var millicores, memoryBytes, diskBytes uint64
	for _, node := range nodes {
		if CountUncordonedSlots(node, limits) > 0 {
			return nil
		}
		if CountUncordonedSlots(node, nil) > 0 {
			millicores = max(millicores, node.TaskMillicores)
			memoryBytes = max(memoryBytes, node.TaskMemoryBytes)
			diskBytes = max(diskBytes, node.TaskDiskBytes)
		}
	}
	if millicores == 0 {
		return rpc.Errorf(rpc.NotReady, "no storage node can run tasks; the log of a node that cannot build a sandbox says what to enable")
	}
	return rpc.Errorf(rpc.Invalid, "the task limits fit on no node: nodes offer at most cpu %v, memory %s and disk %s",
		float64(millicores)/1000, humanize.IBytes(memoryBytes), humanize.IBytes(diskBytes))
}

// FormatLimits is the inverse of parseLimits.
func FormatLimits(limits *jobpb.Limits) api.Limits {
	return api.Limits{
		CPU: float64(limits.GetMillicores()) / 1000, MemoryBytes: int64(limits.GetMemoryBytes()),
		DiskBytes: int64(limits.GetDiskBytes()), TimeoutSeconds: float64(limits.GetTimeoutMs()) / 1000,
	}
}

// GetEffectiveLimits returns limits with the defaults filled in.
func GetEffectiveLimits(limits *jobpb.Limits) api.Limits {
	return OverrideLimits(api.Limits{CPU: DefaultMillicores / 1000, MemoryBytes: DefaultMemoryBytes, DiskBytes: DefaultDiskBytes, TimeoutSeconds: DefaultTimeout.Seconds()}, FormatLimits(limits))
}

func OverrideLimits(base, given api.Limits) api.Limits {
	return api.Limits{
		CPU: cmp.Or(given.CPU, base.CPU), MemoryBytes: cmp.Or(given.MemoryBytes, base.MemoryBytes),
		DiskBytes: cmp.Or(given.DiskBytes, base.DiskBytes), TimeoutSeconds: cmp.Or(given.TimeoutSeconds, base.TimeoutSeconds),
	}
}
