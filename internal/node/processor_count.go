package node

// While the Go scheduler has idle processors, each goroutine that becomes runnable wakes a thread, and a request has five
// such events. A gateway that needs two cores of 32 spends a quarter of its CPU time on that. So the number of
// processors follows the load. See journal/write-cpu.md.

import (
	"context"
	"math"
	"runtime"
	"time"

	"golang.org/x/sys/unix"

	"github.com/mobula-store/mobula/internal/wait"
)

const (
	minProcessorCount = 4
	// loadSampleInterval bounds the time for which a sudden load lacks processors.
	loadSampleInterval = 50 * time.Millisecond
	// Above maxUtilization in one sample, the processors are doubled.
	maxUtilization = 0.85
	// After reductionSampleCount samples without that, their mean load gets the processors for targetUtilization.
	reductionSampleCount = 20
	targetUtilization    = 0.65
)

// processorController chooses GOMAXPROCS.
type processorController struct {
	count, maxCount int
	// loadSum and sampleCount cover the samples since the last decision.
	loadSum     float64
	sampleCount int
}

// addSample takes the cores that the process has used on average since the previous sample, and updates count.
func (c *processorController) addSample(load float64) {
	c.loadSum, c.sampleCount = c.loadSum+load, c.sampleCount+1
	switch {
	case load > maxUtilization*float64(c.count):
		c.count = min(2*c.count, c.maxCount)
	case c.sampleCount == reductionSampleCount:
		c.count = min(max(int(math.Ceil(c.loadSum/reductionSampleCount/targetUtilization)), minProcessorCount), c.count)
	default:
		return
	}
	c.loadSum, c.sampleCount = 0, 0
}

func readProcessCPUTime() time.Duration {
	var now unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_PROCESS_CPUTIME_ID, &now) // It fails only for an unknown clock.
	return time.Duration(now.Nano())
}

// adjustProcessorCount sets GOMAXPROCS to at most maxCount until ctx ends.
func adjustProcessorCount(ctx context.Context, maxCount int) {
	controller := processorController{count: maxCount, maxCount: maxCount}
	previousTime, previousCPUTime := time.Now(), readProcessCPUTime()
	for wait.Sleep(ctx, loadSampleInterval) == nil {
		now, cpuTime := time.Now(), readProcessCPUTime()
		controller.addSample(float64(cpuTime-previousCPUTime) / float64(now.Sub(previousTime)))
		runtime.GOMAXPROCS(controller.count) // Only a change stops the world.
		previousTime, previousCPUTime = now, cpuTime
	}
}
