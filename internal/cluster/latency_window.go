package cluster

import (
	"math/bits"
	"sync"
	"time"
)

const (
	latencySampleCount = 8
	// A median needs minLatencySampleCount samples of the last maxLatencyAge. An idle store syncs every 5 s.
	minLatencySampleCount = 3
	maxLatencyAge         = 20 * time.Second
)

// LatencyWindow holds the latest durations of an operation. It is safe for concurrent use.
type LatencyWindow struct {
	mutex   sync.Mutex
	samples [latencySampleCount]struct{ start, end time.Time }
	count   int
}

// RecordSince adds an operation that has just ended.
func (w *LatencyWindow) RecordSince(start time.Time) {
	end := time.Now()
	w.mutex.Lock()
	defer w.mutex.Unlock()
	sample := &w.samples[w.count%latencySampleCount]
	sample.start, sample.end, w.count = start, end, w.count+1
}

// GetMilliseconds returns the median, rounded down to a power of two from 2 on. So a node's status rarely changes.
func (w *LatencyWindow) GetMilliseconds() uint32 {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	durations := make([]time.Duration, 0, latencySampleCount)
	for _, sample := range w.samples {
		if time.Since(sample.end) < maxLatencyAge {
			durations = append(durations, sample.end.Sub(sample.start))
		}
	}
	if len(durations) < minLatencySampleCount {
		return 0
	}
	return roundMilliseconds(findLowerMedian(durations))
}

func roundMilliseconds(duration time.Duration) uint32 {
	milliseconds := uint32(max(duration, 0).Milliseconds())
	if milliseconds < 2 {
		return 0
	}
	return 1 << (bits.Len32(milliseconds) - 1)
}
