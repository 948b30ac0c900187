package credit

// A bound on the cost in flight that follows the latency of users' writes. See journal/credit-bursts.md.

import "time"

const (
	windowPeriod = 50 * time.Millisecond
	// The bound falls while the writes take over latencyTolerance times as long as without deferrable work.
	latencyTolerance = 1.25
	minInFlightCost  = 128
)

// latencyWindow belongs to a Gate, whose mutex protects it.
type latencyWindow struct {
	baselineSeconds, sumSeconds, sampleCount float64
	periodStart                              time.Time
}

// RecordUserLatency reports the time in which both sites have acknowledged a user's command.
func (g *Gate) RecordUserLatency(latency time.Duration) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	w := &g.window
	w.sumSeconds, w.sampleCount = w.sumSeconds+latency.Seconds(), w.sampleCount+1
	if time.Since(w.periodStart) < windowPeriod {
		return
	}
	mean := w.sumSeconds / w.sampleCount
	if w.baselineSeconds == 0 {
		w.baselineSeconds = mean
	}
	if g.inFlightCost < minInFlightCost/2 || mean < w.baselineSeconds || g.inFlightLimit <= minInFlightCost {
		w.baselineSeconds += 0.1 * (mean - w.baselineSeconds)
	}
	if target := latencyTolerance * w.baselineSeconds; mean > target {
		g.inFlightLimit = max(minInFlightCost, g.inFlightLimit*max(0.5, 0.9*target/mean))
	} else {
		g.inFlightLimit = min(maxInFlightCost, g.inFlightLimit+minInFlightCost/2)
	}
	w.sumSeconds, w.sampleCount, w.periodStart = 0, 0, time.Now()
}
