package cluster

import (
	"sync"
	"time"
)

// A heartbeat that is answered this late marks a short pause. The tracker sees a longer one as an outage.
const (
	minShortPause = 400 * time.Millisecond
	maxShortPause = livenessTimeoutTicks * trackerTickInterval
)

// pauseCounter counts the pauses that delay too few heartbeats for their median. It is safe for concurrent use.
type pauseCounter struct {
	mutex   sync.Mutex
	count   uint32
	lastEnd time.Time
}

// recordResponse counts a pause once, however many heartbeats were due during it.
func (c *pauseCounter) recordResponse(dueTime time.Time) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	delay := time.Since(dueTime)
	if delay < minShortPause || dueTime.Before(c.lastEnd) {
		return
	}
	if c.lastEnd = time.Now(); delay < maxShortPause {
		c.count++
	}
}

func (c *pauseCounter) getCount() uint32 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.count
}
