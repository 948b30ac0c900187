package rpc

import (
	"os"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

// Batching whatever has queued adapts to load only once the CPUs are saturated, and by then every hop
// waits in a run queue. So on a busy machine, traffic that takes a cross-site round trip anyway is
// sent at a bounded packet rate. An idle machine never waits. See journal/pacing.md.
const (
	// pacingInterval is the least time between two writes of deferrable frames to one connection.
	pacingInterval = 2 * time.Millisecond
	// busyFraction is the share of the machine's CPU time above which pacing starts.
	busyFraction = 0.6
	// A network device can saturate while cores are idle, so pacing also starts at busyWriteRate socket
	// writes a second. Pacing itself lowers the rate, and so it ends only below quietWriteRate.
	busyWriteRate      = 5000
	quietWriteRate     = 2000
	loadSampleInterval = 250 * time.Millisecond
)

var loadMonitor struct {
	isBusy atomic.Bool
	// sampledAt is the time since processStart of the last sample.
	sampledAt atomic.Int64
	// writeCount counts the socket writes since then.
	writeCount            atomic.Int64
	isSendingFast         bool
	mutex                 sync.Mutex
	idleTicks, totalTicks uint64
}

var processStart = time.Now()

// IsMachineBusy reports whether the CPUs or the sockets were busy between the last two samples. Only a call takes a sample.
func IsMachineBusy() bool {
	m := &loadMonitor
	if now := int64(time.Since(processStart)); now-m.sampledAt.Load() > int64(loadSampleInterval) && m.mutex.TryLock() {
		defer m.mutex.Unlock()
		writeRate := float64(m.writeCount.Swap(0)) / time.Duration(now-m.sampledAt.Swap(now)).Seconds()
		m.isSendingFast = writeRate > busyWriteRate || m.isSendingFast && writeRate > quietWriteRate
		stat, _ := os.ReadFile("/proc/stat") // Without the file, the machine counts as idle.
		idleTicks, totalTicks := parseCPUTicks(string(stat))
		m.isBusy.Store(m.isSendingFast || float64(idleTicks-m.idleTicks) < (1-busyFraction)*float64(totalTicks-m.totalTicks))
		m.idleTicks, m.totalTicks = idleTicks, totalTicks
	}
	return m.isBusy.Load()
}

// parseCPUTicks sums the first line of proc_stat(5): user, nice, system, idle, iowait, irq, softirq and steal.
func parseCPUTicks(stat string) (idleTicks, totalTicks uint64) {
	line, _, _ := strings.Cut(stat, "\n")
	const idleField, ioWaitField, stealField = 4, 5, 8
	for index, field := range strings.Fields(line) {
		ticks, _ := strconv.ParseUint(field, 10, 64) // The label counts as 0.
		if index <= stealField {
			totalTicks += ticks
		}
		if index == idleField || index == ioWaitField {
			idleTicks += ticks
		}
	}
	return idleTicks, totalTicks
}
