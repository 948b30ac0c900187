package credit

import "time"

const (
	// controlInterval is the time over which writes are counted.
	controlInterval = 50 * time.Millisecond
	// DefaultMaxQueueDelay is the default of the delay past which a write is slow.
	DefaultMaxQueueDelay = 20 * time.Millisecond
	// A host is congested while more than maxSlowFraction of its writes are slow, both in the last interval and on average. The
	// average ignores a stall of one interval, as from a hypervisor, which slowing a job would not prevent.
	maxSlowFraction = 1.0 / 3
	// minSampleCount keeps one slow write of a nearly idle host from counting as congestion.
	minSampleCount = 4

	// The rates are in cost per second. The first reduction starts from at least minFirstRate, since the
	// average usage says little while a job is starting.
	minRate      = 1000
	minFirstRate = 60_000
	maxRate      = 400_000
	// Each congested interval multiplies the rate by decreaseFactor. As in CUBIC, it then returns quickly, by the inverse,
	// to that fraction of the rate at which the congestion began. Beyond that, the nth clear interval adds n times probeStep of it.
	decreaseFactor = 0.8
	probeStep      = 0.003
	// A congestion is a new one after minClearCount clear intervals.
	minClearCount = 3
	// smoothingWeight is the weight of one interval in an average.
	smoothingWeight = 0.25
)

// controller derives the rate of credit from events. It reads no clock.
type controller struct {
	rate, usageRate, safeRate float64
	meanSlowFraction          float64
	// isCongested describes this host's own writes in the last interval.
	isCongested bool
	clearCount  int

	// These cover the current interval.
	sampleCount, slowCount int
	isPeerCongested        bool
	usedCost               float64
}

// endInterval follows each controlInterval.
func (c *controller) endInterval() {
	c.usageRate += smoothingWeight * (c.usedCost/controlInterval.Seconds() - c.usageRate)
	slowFraction := float64(c.slowCount) / float64(max(c.sampleCount, minSampleCount))
	c.meanSlowFraction += smoothingWeight * (slowFraction - c.meanSlowFraction)
	c.isCongested = min(slowFraction, c.meanSlowFraction) > maxSlowFraction
	c.clearCount++
	switch {
	case c.isCongested || c.isPeerCongested:
		c.rate = max(decreaseFactor*min(c.rate, max(c.usageRate, minFirstRate)), minRate)
		if c.clearCount > minClearCount {
			c.safeRate = c.rate
		}
		c.clearCount = 0
	case c.rate < c.safeRate:
		c.rate = min(c.rate/decreaseFactor, c.safeRate)
	case c.usageRate < c.rate/4: // The rate limits nothing.
		c.rate = min(c.rate/decreaseFactor, maxRate)
	default:
		c.rate = min(c.rate*(1+probeStep*float64(c.clearCount)), maxRate)
	}
	c.sampleCount, c.slowCount, c.isPeerCongested, c.usedCost = 0, 0, false, 0
}

// baselineWindow is short, so that a longer path, as after the loss of a replica, soon stops counting as a queue.
const baselineWindow = time.Second

// Baseline is the lowest latency of one group's writes in the last two windows. The Gate that receives it guards it.
type Baseline struct {
	windowStart       time.Time
	current, previous time.Duration
}

// addSample returns the new baseline. The last window before a stall remains the
// previous one, so the backlog of a failover counts as queued.
func (b *Baseline) addSample(now time.Time, latency time.Duration) time.Duration {
	if b.windowStart.IsZero() {
		b.current = latency
	}
	if now.Sub(b.windowStart) >= baselineWindow {
		b.windowStart, b.previous, b.current = now, b.current, latency
	}
	b.current = min(b.current, latency)
	return min(b.current, b.previous)
}
