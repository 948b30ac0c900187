package object

import (
	"fmt"
	"sync/atomic"
	"time"

	"github.com/mobula-store/mobula/internal/counter"
)

// These show which of a small write's two parallel paths sets its tail latency.
var (
	// slowCopies counts by the time until all copies were durable, and slowStagedWrites until the record was too.
	slowCopies, slowStagedWrites = newLatencyCounters("copies"), newLatencyCounters("staged_writes")
	// unstagedCount counts the writes that could have been staged, and took two steps.
	unstagedCount = counter.Get("unstaged_writes")
)

var latencyThresholds = [...]time.Duration{40 * time.Millisecond, 60 * time.Millisecond, 80 * time.Millisecond}

// latencyCounters count the samples above each of latencyThresholds.
type latencyCounters [len(latencyThresholds)]*atomic.Int64

func newLatencyCounters(name string) (counters latencyCounters) {
	for index, threshold := range latencyThresholds {
		counters[index] = counter.Get(fmt.Sprintf("%s_over_%v", name, threshold))
	}
	return counters
}

func (c *latencyCounters) addSample(latency time.Duration) {
	for index, threshold := range latencyThresholds {
		if latency > threshold {
			c[index].Add(1)
		}
	}
}
