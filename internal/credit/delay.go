package credit

import (
	"slices"
	"time"
)

const (
	// DefaultMaxQueueDelay is the default of the delay past which a quiet host is congested.
	DefaultMaxQueueDelay = 20 * time.Millisecond
	// An interval's delay is the one that more than 1/slowDivisor of its writes reach, counting at least minSampleCount writes.
	slowDivisor    = 3
	minSampleCount = 4
	// The background delay is an average over about backgroundIntervalCount intervals. With
	// deviationFactor mean deviations, it can raise the limit of the delay up to maxLimitFactor times.
	backgroundIntervalCount = 60
	deviationFactor         = 3
	maxLimitFactor          = 4
	// baselineWindow is short, so that a longer path, as after the loss of a replica, soon stops counting as a queue.
	baselineWindow = time.Second
)

// delayMeter turns the queueing delays of one host's writes into one figure for each interval.
type delayMeter struct {
	samples       []time.Duration
	previousDelay time.Duration
	// delay is the lower of the last two intervals', so that one short stall does not count.
	delay time.Duration
}

func (m *delayMeter) endInterval() {
	var current time.Duration
	if index := len(m.samples) - 1 - max(len(m.samples), minSampleCount)/slowDivisor; index >= 0 {
		slices.Sort(m.samples)
		current = m.samples[index]
	}
	m.samples, m.previousDelay, m.delay = m.samples[:0], current, min(current, m.previousDelay)
}

// background is the delay that remains without deferrable work, as from a hypervisor. Throttling cannot remove it.
type background struct {
	maxQueueDelay   time.Duration
	mean, deviation time.Duration
}

func (b *background) addSample(delay time.Duration) {
	difference := min(delay, maxLimitFactor*b.maxQueueDelay) - b.mean
	b.mean += difference / backgroundIntervalCount
	b.deviation += (difference.Abs() - b.deviation) / backgroundIntervalCount
}

// getLimit returns the delay past which the host is congested. Its upper bound keeps an overload by users from counting as background.
func (b *background) getLimit() time.Duration {
	return min(max(b.mean+deviationFactor*b.deviation+b.maxQueueDelay/4, b.maxQueueDelay), maxLimitFactor*b.maxQueueDelay)
}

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
