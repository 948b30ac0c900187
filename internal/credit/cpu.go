package credit

import (
	"context"
	"fmt"
	"io/fs"
	"math"
	"os"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"github.com/mobula-store/mobula/internal/wait"
)

// sampleInterval is ten of the ticks in which the kernel reports CPU time.
const sampleInterval = 100 * time.Millisecond

// cpuTimes are cumulative seconds. busy and free cover the cores on which this process may run. Time that
// a hypervisor has taken is in neither, since slowing a job does not return it. Tasks run at nice 19, which is free.
type cpuTimes struct{ busy, free, process float64 }

func (t *cpuTimes) addCore(core procfs.CPUStat) {
	t.busy += core.User + core.System + core.IRQ + core.SoftIRQ
	t.free += core.Idle + core.Iowait + core.Nice
}

func readCPUTimes() (times cpuTimes, err error) {
	var cores unix.CPUSet
	if err := unix.SchedGetaffinity(0, &cores); err != nil {
		return times, fmt.Errorf("read the CPU affinity: %w", err)
	}
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return times, err
	}
	stat, err := proc.Stat()
	for number, core := range stat.CPU {
		if cores.IsSet(int(number)) {
			times.addCore(core)
		}
	}
	var usage unix.Rusage
	_ = unix.Getrusage(unix.RUSAGE_SELF, &usage) // It fails only for a bad pointer.
	times.process = time.Duration(usage.Utime.Nano() + usage.Stime.Nano()).Seconds()
	return times, err
}

// computeUtilization returns the busy fraction of the machine or, if that is higher, of the process's quota of coreCount.
func computeUtilization(before, after cpuTimes, elapsed time.Duration, coreCount float64) float64 {
	utilization := (after.process - before.process) / (elapsed.Seconds() * coreCount)
	if busy, free := after.busy-before.busy, after.free-before.free; busy+free > 0 {
		utilization = max(utilization, busy/(busy+free))
	}
	return min(utilization, 1)
}

// readCPUQuota returns the cores that the process's cgroup and its ancestors allow, or +Inf. root is the file system at /.
func readCPUQuota(root fs.FS) float64 {
	coreCount := math.Inf(1)
	membership, _ := fs.ReadFile(root, "proc/self/cgroup") // No cgroup, no quota.
	for line := range strings.SplitSeq(string(membership), "\n") {
		_, line, _ = strings.Cut(line, ":")
		controllers, own, _ := strings.Cut(line, ":")
		mount, fileNames := "sys/fs/cgroup", []string{"cpu.max"}
		if slices.Contains(strings.Split(controllers, ","), "cpu") {
			mount, fileNames = "sys/fs/cgroup/cpu", []string{"cpu.cfs_quota_us", "cpu.cfs_period_us"}
		} else if controllers != "" {
			continue
		}
		for directory := path.Join("/", own); ; directory = path.Dir(directory) {
			coreCount = min(coreCount, readQuotaFiles(root, path.Join(mount, directory), fileNames))
			if directory == "/" {
				break
			}
		}
	}
	return coreCount
}

// readQuotaFiles divides the quota in the named files by the period after it. An absent file, "max" and -1 give +Inf.
func readQuotaFiles(root fs.FS, directory string, fileNames []string) float64 {
	var text string
	for _, name := range fileNames {
		content, _ := fs.ReadFile(root, path.Join(directory, name))
		text += string(content) + " "
	}
	var quota, period float64
	if _, err := fmt.Sscan(text, &quota, &period); err != nil || quota < 0 {
		return math.Inf(1)
	}
	return quota / period
}

// WatchCPU calls RecordCPU until ctx ends. maxCoreCount is the runtime's limit, which rounds a quota up, and to at least two cores.
// If /proc/stat cannot be read, it returns the error and leaves deferrable work its minimum share.
func (b *Budget) WatchCPU(ctx context.Context, maxCoreCount int) error {
	coreCount := min(float64(maxCoreCount), readCPUQuota(os.DirFS("/")))
	before, err := readCPUTimes()
	for start := time.Now(); err == nil && wait.Sleep(ctx, sampleInterval) == nil; {
		var after cpuTimes
		if after, err = readCPUTimes(); err == nil {
			b.RecordCPU(coreCount, computeUtilization(before, after, time.Since(start), coreCount))
			before, start = after, time.Now()
		}
	}
	if err != nil {
		b.RecordCPU(coreCount, 1)
	}
	return err
}
