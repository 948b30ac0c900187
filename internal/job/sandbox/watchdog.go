package sandbox

import (
	"fmt"
	"os"
	"time"

	"github.com/mobula-store/mobula/internal/job/sandbox/taskenv"

	"github.com/dustin/go-humanize"
	"golang.org/x/sys/unix"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/internal/job/sandbox/sandboxpb"
)

const (
	// The interval between checks is a tenth of the task's age, within these bounds, and the upper one with cgroups.
	// It is stretched to checkCostFactor times a check's CPU time if the task has very many files or processes.
	minCheckInterval = 25 * time.Millisecond
	maxCheckInterval = 100 * time.Millisecond
	checkCostFactor  = 10
	// Reading /proc/PID/maps is most of a check of a program with many libraries. It is repeated after
	// mappingScanInterval while the task may write minSpaceForRareScans, which takes longer.
	mappingScanInterval  = time.Second
	minSpaceForRareScans = 4 << 30

	// cpuBurst is the CPU time that a task may use beyond its rate before it is stopped, without cgroups.
	cpuBurst = 50 * time.Millisecond
	// minorScratchBytes is the scratch space that a task may use even on a nearly full disk.
	minorScratchBytes = 1 << 20
)

// watchdog enforces one task's limits on time, disk and threads, and without cgroups those on memory and CPU.
type watchdog struct {
	runner           *Runner
	start, nextCheck time.Time
	minInterval      time.Duration

	// cpuDebt is the CPU time used beyond the limit's rate, as of lastCheck.
	cpuDebt     time.Duration
	cpuTime     time.Duration
	lastCheck   time.Time
	isThrottled bool
	// streamStartCPUTime is that of the runner's thread when the first stream started, or 0. What follows is the task's.
	streamStartCPUTime time.Duration

	peakMemoryBytes int64
	transit         transitMeter
	nextMappingScan time.Time
	pipes           pipeRestorer
}

func newWatchdog(r *Runner) watchdog {
	now := time.Now()
	w := watchdog{runner: r, start: now, lastCheck: now, minInterval: maxCheckInterval}
	if r.oomFile < 0 {
		w.cpuTime, w.minInterval = r.programCPUTime, minCheckInterval
	}
	w.nextCheck = now.Add(min(w.minInterval, time.Duration(r.setup.TimeoutNanoseconds)))
	// Residents outlive short tasks, so the interval runs on from one task to the next.
	if len(r.residents) == 0 {
		r.lastCheck = now
	} else if due := r.lastCheck.Add(maxCheckInterval); due.Before(w.nextCheck) {
		w.nextCheck = due
	}
	return w
}

func getCPUTime(who int) time.Duration {
	var usage unix.Rusage
	_ = unix.Getrusage(who, &usage)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// check returns the limit that the task has exceeded, if any, and sets nextCheck.
func (w *watchdog) check() (failure *sandboxpb.Failure, err error) {
	costBefore := getCPUTime(unix.RUSAGE_THREAD)
	err = runPrivileged(func() (err error) {
		failure, err = w.findExceededLimit()
		return err
	})
	age := time.Since(w.start)
	interval := max(min(max(age/10, w.minInterval), maxCheckInterval), checkCostFactor*(getCPUTime(unix.RUSAGE_THREAD)-costBefore))
	if remaining := time.Duration(w.runner.setup.TimeoutNanoseconds) - age; remaining > 0 {
		interval = min(interval, remaining)
	}
	w.runner.lastCheck = time.Now()
	w.nextCheck = w.runner.lastCheck.Add(interval)
	return failure, err
}

func (w *watchdog) findExceededLimit() (*sandboxpb.Failure, error) {
	setup, workspace := w.runner.setup, &w.runner.workspace
	if timeout := time.Duration(setup.TimeoutNanoseconds); time.Since(w.start) >= timeout {
		return newFailure(api.Timeout, "task exceeded its time limit of %v", timeout), nil
	}
	if isOutOfMemory, err := w.runner.hasNewOOMKills(); isOutOfMemory || err != nil {
		return newMemoryFailure(setup.MemoryLimitBytes), err
	}
	// Only a task that may be near a limit of the disk is worth the cost at each check.
	hasLittleSpace := min(setup.DiskLimitBytes, workspace.getFreeBytes()-setup.ReserveBytes) < minSpaceForRareScans
	readsMappings := hasLittleSpace || !time.Now().Before(w.nextMappingScan)
	usage, err := measureProcesses(workspace.device, readsMappings)
	if err != nil {
		return nil, err
	}
	if readsMappings && !usage.hasUnlinkedMapping {
		w.nextMappingScan = time.Now().Add(mappingScanInterval)
	}
	// Resident sizes count shared libraries and mapped inputs, so they only bound the sum.
	if len(usage.directories) > 1 && usage.residentBytes > w.peakMemoryBytes {
		w.peakMemoryBytes = max(w.peakMemoryBytes, usage.sumKilobytes("/status", "\nRssAnon:", "\nRssShmem:"))
	}
	if usage.threadCount > threadLimit {
		return newThreadFailure(), nil
	}
	w.pipes.restoreIfIdle(&usage)
	if w.runner.oomFile < 0 {
		if usage.exceedsMemory(setup.MemoryLimitBytes+w.runner.getResidentBytes(), workspace.measureSharedMemory()) {
			return newMemoryFailure(setup.MemoryLimitBytes), nil
		}
		if w.streamStartCPUTime > 0 {
			usage.cpuTime += getCPUTime(unix.RUSAGE_THREAD) - w.streamStartCPUTime
		}
		w.updateCPUDebt(usage.cpuTime + getCPUTime(unix.RUSAGE_CHILDREN))
		usage.lowerAutogroups()
	}

	scratchBytes, isTooDeep := workspace.measureScratch()
	scratchBytes = w.transit.boundScratch(&usage, scratchBytes+usage.unlinkedDiskBytes)
	switch {
	case isTooDeep:
		return newFailure(api.DiskLimitExceeded, "task exceeded its limit of %d nested directories", maxDirectoryDepth), nil
	case scratchBytes > setup.DiskLimitBytes:
		return newDiskFailure(setup.DiskLimitBytes), nil
	case (scratchBytes > minorScratchBytes || usage.hasUnlinkedMapping || usage.hasDescriptorsInTransit) && workspace.getFreeBytes() < setup.ReserveBytes:
		return newScratchFault(unix.ENOSPC), nil
	}
	return nil, nil
}

func (w *watchdog) updateCPUDebt(cpuTime time.Duration) {
	now := time.Now()
	allowance := time.Duration(float64(now.Sub(w.lastCheck)) * min(w.runner.setup.CpuLimit, hardThreadLimit))
	w.cpuDebt = max(w.cpuDebt+cpuTime-w.cpuTime-allowance, -cpuBurst)
	w.cpuTime, w.lastCheck = cpuTime, now
}

// setThrottled pauses the task's processes, which are ahead of the CPU limit's rate, or resumes them.
func (e *Execution) setThrottled(isThrottled bool) {
	if isThrottled == e.watchdog.isThrottled {
		return
	}
	e.watchdog.isThrottled = isThrottled
	signal := unix.SIGCONT
	if isThrottled {
		signal = unix.SIGSTOP
		// No tracer would complete a call of a resident that the signal cuts short.
		e.needsRerun = e.needsRerun || e.getAwaitedSocket() >= 0 || len(e.delegation.calls) > 0
	}
	if e.request.Shell != nil {
		signalAll(signal)
	} else if e.tracer != nil {
		e.tracer.SetPaused(isThrottled)
	}
	e.signalResidents(signal)
}

func newFailure(code api.TaskErrorCode, format string, arguments ...any) *sandboxpb.Failure {
	return &sandboxpb.Failure{Code: string(code), Message: fmt.Appendf(nil, format, arguments...)}
}

func newMemoryFailure(limitBytes int64) *sandboxpb.Failure {
	return newFailure(api.MemoryLimitExceeded, "task exceeded its memory limit of %s", formatBytes(limitBytes))
}

func newThreadFailure() *sandboxpb.Failure {
	failure := newFailure(api.NonZeroExit, "task exceeded its limit of %d processes and threads", threadLimit)
	failure.ExitCode = taskenv.SignalStatusBase + int32(unix.SIGKILL)
	return failure
}

func newDiskFailure(limitBytes int64) *sandboxpb.Failure {
	return newFailure(api.DiskLimitExceeded, "task exceeded its disk limit of %s", formatBytes(limitBytes))
}

func formatBytes(count int64) string { return humanize.IBytes(uint64(count)) }

var pageBytes = int64(os.Getpagesize())
