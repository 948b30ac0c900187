package sandbox

import (
	"bytes"
	"os"
	"strconv"
	"strings"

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

// stallDetector finds a worker that waits for its next task while the runner waits for its answer, as one does that
// leaves the answer in a buffer. The end of stdin makes it exit and flush. A wrong finding costs only a new worker.
type stallDetector struct {
	// lastCalls are the system calls in which the threads were blocked at the last check.
	lastCalls string
}

// isWaitingForStdin is called at each check of the limits. stdin is the runner's end of that pipe.
func (d *stallDetector) isWaitingForStdin(stdin int) bool {
	var calls string
	_ = runPrivileged(func() error {
		calls = listBlockedCalls(readDescriptorName(1, stdin))
		return nil
	})
	isUnchanged := calls != "" && calls == d.lastCalls
	d.lastCalls = calls
	return isUnchanged
}

// listBlockedCalls returns "" unless a thread reads the pipe with stdinName, and no other can wake by itself.
// A timer or an event loop may belong to a task that still runs, and that the end of stdin would cut short.
func listBlockedCalls(stdinName string) string {
	var calls strings.Builder
	var buffer procBuffer
	readsStdin := false
	for _, pid := range listProcessIDs() {
		directory := "/proc/" + strconv.Itoa(pid) + "/task/"
		threads, _ := listPath(directory)
		for _, thread := range threads {
			call := string(buffer.read(directory + thread + "/syscall"))
			const timeoutField = 4
			fields := strings.Fields(call)
			if len(fields) <= timeoutField {
				// A zombie is in no call either.
				if bytes.Contains(buffer.read(directory+thread+"/status"), []byte("\nState:\tZ")) {
					continue
				}
				return ""
			}
			switch number, _ := strconv.Atoi(fields[0]); {
			case number == unix.SYS_READ:
				descriptor, _ := strconv.ParseInt(fields[1], 0, 32)
				readsStdin = readsStdin || readDescriptorName(pid, int(descriptor)) == stdinName
			case number == unix.SYS_WAIT4, number == unix.SYS_WAITID:
			case number == unix.SYS_FUTEX && fields[timeoutField] == "0x0":
			default:
				return ""
			}
			// Any progress between two checks changes this count.
			switchCount := parseField(buffer.read(directory+thread+"/status"), "\nvoluntary_ctxt_switches:")
			calls.WriteString(call + strconv.FormatInt(switchCount, 10))
		}
	}
	if !readsStdin {
		return ""
	}
	return calls.String()
}
