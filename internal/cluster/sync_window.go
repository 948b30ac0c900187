package cluster

import (
	"sync"
	"time"
)

const (
	// stallPeriod is shorter than the time for which an outlier must last, so that a single stall makes no node slow.
	stallPeriod = time.Second
	minStall    = minSlowSyncMilliseconds * time.Millisecond
)

// SyncWindow is a LatencyWindow for a disk. Many fast syncs fit between two stalls, so their median can miss a disk
// that is stalled most of the time.
type SyncWindow struct {
	all, stalls LatencyWindow
	mutex       sync.Mutex
	// intervals holds the disjoint times of the last stallPeriod in which a stalled sync was waiting, in order.
	intervals [][2]time.Time
}

// RecordSince adds a sync that has just ended.
func (w *SyncWindow) RecordSince(start time.Time) {
	if w.all.RecordSince(start); time.Since(start) < minStall {
		return
	}
	w.stalls.RecordSince(start)
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for len(w.intervals) > 0 && time.Since(w.intervals[0][1]) > stallPeriod {
		w.intervals = w.intervals[1:]
	}
	if count := len(w.intervals); count > 0 && start.Before(w.intervals[count-1][1]) {
		start = w.intervals[count-1][1]
	}
	w.intervals = append(w.intervals, [2]time.Time{start, time.Now()})
}

// GetMilliseconds returns the median of the stalls if they fill over half of the last stallPeriod, and otherwise that
// of all syncs.
func (w *SyncWindow) GetMilliseconds() uint32 {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	var stalledTime time.Duration
	for _, interval := range w.intervals {
		stalledTime += min(time.Since(interval[0]), stallPeriod) - min(time.Since(interval[1]), stallPeriod)
	}
	if stalledTime > stallPeriod/2 {
		return max(w.stalls.GetMilliseconds(), w.all.GetMilliseconds())
	}
	return w.all.GetMilliseconds()
}
