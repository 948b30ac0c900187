package agent

import (
	"fmt"
	"os"
	"time"
)

// Short tasks are bound by the CPU cost of their launch. Running more than two of them for each core only adds sandboxes,
// context switches and lock contention, and a node that shares its machine has fewer cores than it offers. So a job has
// launchLimit launch slots. An attempt holds one only at its start, which lets long tasks fill the node. See journal/job-launch-pacing.md.

const (
	launchSlotTimeout = 100 * time.Millisecond
	// On a shared machine that timeout restarts for up to maxLaunchSlotDuration: see extendLaunchSlot.
	maxLaunchSlotDuration = time.Second
	// A job whose tasks have all been long for shortTaskMemory is not paced.
	shortTaskMemory = time.Second
	// On a node with more jobs than launch slots, up to maxSerialCount tasks that take less than maxSerialDuration
	// together share one sandbox. See journal/submission-bursts.md.
	maxSerialCount    = 32
	maxSerialDuration = 250 * time.Millisecond
)

func computeLaunchLimit(millicores uint64, nodesPerMachine int) int {
	divisor := 1000 * max(1, nodesPerMachine)
	return max(2, (2*int(millicores)+divisor-1)/divisor)
}

// isPaced reports whether the job's tasks may be short. The mean duration cannot tell: it grows with the concurrency.
func (j *jobState) isPaced() bool {
	return j.meanDuration == 0 || j.lastTaskEnd.Sub(j.lastShortTaskEnd) < shortTaskMemory
}

// waitsForOwnSandbox reports whether the job's running attempt is expected to free its sandbox so soon that another
// one would not pay.
func (j *jobState) waitsForOwnSandbox() bool {
	if j.runningCount != 1 || len(j.queue) > maxSerialCount {
		return false
	}
	remainingDuration := time.Duration(len(j.queue)) * j.meanDuration
	return j.setupCount > 0 || max(time.Since(j.soleAttemptStart), remainingDuration) < maxSerialDuration
}

// acquireLaunchSlot gives an admitted attempt a slot until releaseLaunchSlot, or for launchSlotTimeout. The caller holds the mutex.
func (a *Agent) acquireLaunchSlot(t *attempt) {
	t.job.launchSlotCount++
	t.launchSlotTimer = time.AfterFunc(launchSlotTimeout, func() {
		isShared := a.config.NodesPerMachine > 1 && a.config.Sandboxes != nil
		isBusy := isShared && 1000*countRunnableThreads() > a.config.Resources.Millicores
		a.mutex.Lock()
		defer a.mutex.Unlock()
		if !isShared || !t.extendLaunchSlot(isBusy) {
			t.releaseLaunchSlot()
			a.startAttempts()
		}
	})
}

// extendLaunchSlot reports whether the attempt keeps its slot, because it may only have waited: for its input, its
// sandbox or a core. More tasks would then cost sandboxes, and make the largest end last. The caller holds the mutex.
func (t *attempt) extendLaunchSlot(isMachineBusy bool) bool {
	commandStart := t.commandStart.Load()
	isLong := !isMachineBusy && commandStart != nil && time.Since(*commandStart) >= launchSlotTimeout/2
	if isLong || t.launchSlotTimer == nil || time.Since(t.startedAt) >= maxLaunchSlotDuration {
		return false
	}
	t.job.lastShortTaskEnd = time.Now()
	t.launchSlotTimer.Reset(launchSlotTimeout)
	return true
}

// countRunnableThreads covers the whole machine, and returns 0 after an error.
func countRunnableThreads() (count uint64) {
	text, _ := os.ReadFile("/proc/loadavg")
	var average float64
	_, _ = fmt.Sscanf(string(text), "%f %f %f %d/", &average, &average, &average, &count)
	return count
}

func (t *attempt) releaseLaunchSlot() {
	if t.launchSlotTimer != nil {
		t.launchSlotTimer.Stop()
		t.launchSlotTimer = nil
		t.job.launchSlotCount--
	}
}
