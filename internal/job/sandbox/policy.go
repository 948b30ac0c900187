package sandbox

import (
	"path/filepath"
	"slices"
	"strings"
	"time"
)

const (
	// A fast path is tried after a run without it that took less than maxShortRunCPUTime.
	maxShortRunCPUTime = 100 * time.Millisecond
	// Each failure within minFastPathUseCount uses multiplies the number of such runs by fastPathBackoffFactor.
	minFastPathUseCount   = 16
	fastPathBackoffFactor = 8
)

// fastPathPolicy decides when to try a persistent process or the interpreter. Either may fail, which costs a rerun.
type fastPathPolicy struct {
	// Both counts start again at each failure.
	shortRunCount, useCount int
	backoff                 int
}

func (p *fastPathPolicy) isDue() bool { return p.shortRunCount > p.backoff }

func (p *fastPathPolicy) recordPlainRun(cpuTime time.Duration) {
	if cpuTime < maxShortRunCPUTime {
		p.shortRunCount++
	}
}

func (p *fastPathPolicy) backOff() {
	backoff := fastPathBackoffFactor * max(p.backoff, 1)
	if p.useCount >= minFastPathUseCount {
		backoff = 0
	}
	*p = fastPathPolicy{backoff: backoff}
}

// taskDirectories hold or lead to the files of a job or a task.
var taskDirectories = []string{workPath, outputPath, inputPath, temporaryPath, "/var/tmp", "/dev", "/proc"}

// isNodePath reports whether path names a file that the node has installed, and that no task can change.
func isNodePath(path string) bool {
	return filepath.IsAbs(path) && filepath.Clean(path) == path &&
		!slices.ContainsFunc(taskDirectories, func(directory string) bool { return strings.HasPrefix(path+"/", directory+"/") })
}
