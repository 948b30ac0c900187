package fastpath

import (
	"time"
)

const (
	// A fast path is tried after a run without it that took less than maxShortRunCPUTime.
	maxShortRunCPUTime = 100 * time.Millisecond
	// Each failure within minUseCount uses multiplies the number of such runs by backoffFactor.
	minUseCount   = 16
	backoffFactor = 8
)

// policy decides when to try a persistent process or the interpreter. Either may fail, which costs a rerun.
type policy struct {
	// Both counts start again at each failure.
	shortRunCount, useCount int
	backoff                 int
}

func (p *policy) isDue() bool { return p.shortRunCount > p.backoff }

func (p *policy) recordPlainRun(cpuTime time.Duration) {
	if cpuTime < maxShortRunCPUTime {
		p.shortRunCount++
	}
}

func (p *policy) backOff() {
	backoff := backoffFactor * max(p.backoff, 1)
	if p.useCount >= minUseCount {
		backoff = 0
	}
	*p = policy{backoff: backoff}
}
