package cluster

import (
	"sync"
	"time"
)

// stallPeriod is the interval over which a disk's stalls are averaged.
const stallPeriod = time.Second

// SyncWindow is a LatencyWindow for a disk. Many fast syncs fit between two stalls, so their median misses a disk that
// is stalled most of the time. A stall is a time in which syncs wait and none ends, so the long sync of a large file
// is none while other syncs pass it. See journal/slow-hosts.md.
type SyncWindow struct {
	syncs   LatencyWindow
	mutex   sync.Mutex
	lastEnd time.Time
	// periodStart is that of meanStalls[0], which the two complete periods follow. Each element is the duration of the
	// stall in progress, averaged over the period's instants. A stall belongs to the period in which it ends.
	periodStart time.Time
	meanStalls  [3]time.Duration
}

// RecordSince adds a sync that has just ended.
func (w *SyncWindow) RecordSince(start time.Time) {
	w.syncs.RecordSince(start)
	w.mutex.Lock()
	defer w.mutex.Unlock()
	end := time.Now()
	w.advancePeriods(end)
	stall := min(end.Sub(start), end.Sub(w.lastEnd), stallPeriod)
	w.meanStalls[0] += stall * stall / stallPeriod
	w.lastEnd = end
}

func (w *SyncWindow) advancePeriods(now time.Time) {
	switch elapsed := now.Sub(w.periodStart); {
	case elapsed >= 2*stallPeriod:
		w.periodStart, w.meanStalls = now, [3]time.Duration{}
	case elapsed >= stallPeriod:
		w.periodStart = w.periodStart.Add(stallPeriod)
		w.meanStalls = [3]time.Duration{0, w.meanStalls[0], w.meanStalls[1]}
	}
}

// GetMilliseconds returns the syncs' median, or the mean stall if that was longer in both complete periods. So a single
// stall does not count. It rounds as LatencyWindow does.
func (w *SyncWindow) GetMilliseconds() uint32 {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.advancePeriods(time.Now())
	return max(w.syncs.GetMilliseconds(), roundMilliseconds(min(w.meanStalls[1], w.meanStalls[2])))
}
