package sandbox

import (
	"bytes"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

const unflushedAnswerNote = "mobula: the worker answered only after the end of its stdin, " +
	"so each task starts a new one; flush stdout after each answer\n"

func listProcessIDs() (pids []int) {
	names, _ := listProcesses()
	for _, name := range names {
		pid, _ := strconv.Atoi(name)
		pids = append(pids, pid)
	}
	return pids
}

// takePeakMemory returns the largest resident size of a process since the last call, and the largest now.
func takePeakMemory(names []string) (peakBytes, residentBytes int64) {
	var buffer procBuffer
	for _, name := range names {
		status := buffer.read("/proc/" + name + "/status")
		peak, resident := parseField(status, "\nVmHWM:")<<10, parseField(status, "\nVmRSS:")<<10
		if peakBytes, residentBytes = max(peakBytes, peak), max(residentBytes, resident); peak > resident {
			const resetPeak = "5"
			_ = os.WriteFile("/proc/"+name+"/clear_refs", []byte(resetPeak), 0) // The next peak is then too high.
		}
	}
	return peakBytes, residentBytes
}

const (
	// A worker with a thread that wakes by itself, as every JVM has, is stalled once it has been idle for minIdleDuration.
	minIdleDuration = 5 * time.Second
	// maxIdleCPUTime is what its timers may use in that period.
	maxIdleCPUTime = 100 * time.Millisecond
)

// stallDetector finds a worker that waits for its next task while the runner waits for its answer, as one does that
// leaves the answer in a buffer. The end of stdin makes it exit and flush. A wrong finding costs a new worker, and may repeat the task.
type stallDetector struct {
	last blockedCalls
	// The readers of stdin have not moved since idleStart, when the worker had used idleCPUTime.
	idleReads   string
	idleStart   time.Time
	idleCPUTime time.Duration
}

// blockedCalls describes the system calls of a worker's threads. Any progress of a thread changes its part.
type blockedCalls struct {
	// stdinReads has the threads that read stdin, and all has those that cannot wake by themselves too.
	stdinReads, all string
	// hasTimer is set if a thread is in any other call, or waits for stdin among other events.
	hasTimer, hasRunningThread bool
	cpuTime                    time.Duration
}

// isWaitingForStdin is called at each check of the limits. stdin is the runner's end of that pipe.
func (d *stallDetector) isWaitingForStdin(stdin int) bool {
	var calls blockedCalls
	_ = runPrivileged(func() error {
		calls = listBlockedCalls(readDescriptorName(1, stdin))
		return nil
	})
	return d.recordCalls(calls, time.Now())
}

func (d *stallDetector) recordCalls(calls blockedCalls, now time.Time) (isStalled bool) {
	last := d.last
	// An event loop that waits for a core after its timer is in no call, and has not moved.
	hasMoved := calls.stdinReads != d.idleReads && (calls.stdinReads != "" || !calls.hasRunningThread)
	if d.last = calls; hasMoved || (calls.cpuTime-d.idleCPUTime).Abs() > maxIdleCPUTime {
		d.idleReads, d.idleStart, d.idleCPUTime = calls.stdinReads, now, calls.cpuTime
	}
	switch {
	case calls.stdinReads == "" || calls.hasRunningThread:
		return false
	case calls.hasTimer:
		return now.Sub(d.idleStart) >= minIdleDuration
	}
	return calls == last
}

// listBlockedCalls takes the name in /proc of the worker's stdin.
func listBlockedCalls(stdinName string) (calls blockedCalls) {
	var buffer procBuffer
	var usage processUsage
	for _, pid := range listProcessIDs() {
		usage.addStat(strconv.Itoa(pid))
		directory := "/proc/" + strconv.Itoa(pid) + "/task/"
		threads, _ := listPath(directory)
		for _, thread := range threads {
			call := string(buffer.read(directory + thread + "/syscall"))
			const timeoutField = 4
			fields := strings.Fields(call)
			if len(fields) <= timeoutField {
				// A zombie is in no call either.
				calls.hasRunningThread = calls.hasRunningThread || !bytes.Contains(buffer.read(directory+thread+"/status"), []byte("\nState:\tZ"))
				continue
			}
			readsStdin := false
			switch number, _ := strconv.Atoi(fields[0]); {
			case number == unix.SYS_READ:
				descriptor, _ := strconv.ParseInt(fields[1], 0, 32)
				readsStdin = readDescriptorName(pid, int(descriptor)) == stdinName
			case number == unix.SYS_WAIT4, number == unix.SYS_WAITID:
			case number == unix.SYS_FUTEX && fields[timeoutField] == "0x0":
			default:
				// An event loop also wakes for its timers, so its context switches show no progress.
				isStdin := func(descriptor int) bool { return readDescriptorName(pid, descriptor) == stdinName }
				if calls.hasTimer = true; slices.ContainsFunc(listAwaitedDescriptors(pid, number, fields[1:]), isStdin) {
					calls.stdinReads += thread + " waits "
				}
				continue
			}
			call += strconv.FormatInt(parseField(buffer.read(directory+thread+"/status"), "\nvoluntary_ctxt_switches:"), 10)
			if calls.all += call; readsStdin {
				calls.stdinReads += call
			}
		}
	}
	calls.cpuTime = usage.cpuTime
	return calls
}
