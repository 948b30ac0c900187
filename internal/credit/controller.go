package credit

import "time"

const (
	// controlInterval is the time over which writes are counted.
	controlInterval = 50 * time.Millisecond

	// The rates are in cost per second. The first reduction starts from at least minFirstRate, since the
	// average usage says little while a job is starting.
	minRate      = 1000
	minFirstRate = 60_000
	maxRate      = 400_000
	// Deferrable work below maxIdleUsage, such as steady garbage collection, is part of the background.
	maxIdleUsage = 3000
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
	// clearCount counts the intervals since the last congested one.
	clearCount int
	own        delayMeter
	background background

	// These cover the current interval.
	peerDelay time.Duration
	usedCost  float64
}

// endInterval follows each controlInterval.
func (c *controller) endInterval() {
	c.usageRate += smoothingWeight * (c.usedCost/controlInterval.Seconds() - c.usageRate)
	c.own.endInterval()
	delay := max(c.own.delay, c.peerDelay)
	isCongested := delay > c.background.getLimit()
	// Under load, only a delay below the background's says anything of it.
	if c.rate == minRate || c.usageRate < maxIdleUsage || delay < c.background.mean-c.background.deviation {
		c.background.addSample(delay)
	}
	c.clearCount++
	switch {
	case isCongested:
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
	c.peerDelay, c.usedCost = 0, 0
}
