package sandbox

import (
	"math"
	"os"
	"strconv"
	"time"

	"golang.org/x/sys/unix"

	"github.com/mobula-store/mobula/internal/job/sandbox/sandboxpb"
	"github.com/mobula-store/mobula/internal/job/sandbox/trace"
)

// All tasks of a machine have one user ID, and so share fs.pipe-user-pages-soft. Beyond it the kernel creates pipes of
// shrunkenPipePages, with which a script can deadlock. See journal/bugs/n844-other-tasks-shrink-pipes.md.

const (
	defaultPipePages, shrunkenPipePages = 16, 2
	// Enlarged pipes take about 1/pipeBudgetDivisor of the kernel's limit at most.
	pipeBudgetDivisor = 4
	// enlargedPipeBytes is the usual excess of one task's pipes over their default size: its stdout, and a stream.
	enlargedPipeBytes = 640 << 10
	// pipeRestoreInterval is how long a task uses no CPU time before its shrunken pipes are restored.
	pipeRestoreInterval = time.Second
)

// readPipePageLimit returns 0 if there is no limit.
func readPipePageLimit() (pageCount int64) {
	text, _ := os.ReadFile("/proc/sys/fs/pipe-user-pages-soft")
	return parseField(text, "")
}

// computePipeBudget returns how many of a node's running tasks may have enlarged pipes.
func computePipeBudget(pageLimit int64, nodesPerMachine int) (taskCount int64) {
	if pageLimit == 0 {
		return math.MaxInt64
	}
	return pageLimit * pageBytes / pipeBudgetDivisor / enlargedPipeBytes / int64(max(1, nodesPerMachine))
}

// enlargePipe ignores errors, since a smaller pipe is only slower.
func enlargePipe(descriptor, size int) {
	_, _ = unix.FcntlInt(uintptr(descriptor), unix.F_SETPIPE_SZ, size)
}

// EnlargePipe does nothing if other tasks have used up the node's budget.
func (e *Execution) EnlargePipe(descriptor, size int) {
	if !e.request.KeepsDefaultPipes {
		enlargePipe(descriptor, size)
	}
}

func enlargeStdin(request *sandboxpb.Request, stdin *os.File) {
	if !request.KeepsDefaultPipes {
		enlargePipe(int(stdin.Fd()), streamPipeBytes)
	}
}

// processDescriptor is an entry of /proc/PID/fd.
type processDescriptor struct{ pid, descriptor string }

// pipeRestorer gives the shrunken pipes of a blocked task their default size, as soon as the kernel's limit allows that.
type pipeRestorer struct {
	// The task has had cpuTime since idleStart.
	cpuTime   time.Duration
	idleStart time.Time
}

// restoreIfIdle is called at each check of the limits, with the runner's capabilities.
func (r *pipeRestorer) restoreIfIdle(usage *processUsage) {
	isIdle := usage.cpuTime == r.cpuTime && !r.idleStart.IsZero()
	if isIdle && time.Since(r.idleStart) < pipeRestoreInterval {
		return
	}
	if r.cpuTime, r.idleStart = usage.cpuTime, time.Now(); isIdle {
		for _, pipe := range usage.pipes {
			restorePipe(pipe)
		}
	}
}

func restorePipe(pipe processDescriptor) {
	pid, _ := strconv.Atoi(pipe.pid)
	descriptor, _ := strconv.Atoi(pipe.descriptor)
	// Opening the path in /proc would add a reader or a writer, which ends another process's wait in open.
	copied, err := trace.CopyDescriptor(pid, descriptor, ptraceKey)
	if err != nil {
		return
	}
	defer closeAll(copied)
	if size, _ := unix.FcntlInt(uintptr(copied), unix.F_GETPIPE_SZ, 0); int64(size) == shrunkenPipePages*pageBytes {
		enlargePipe(copied, int(defaultPipePages*pageBytes))
	}
}
