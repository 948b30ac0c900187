package consensus

// An iteration of the loop costs a packet for each peer, a sync, and a wake-up of each goroutine that it feeds, however little
// it carries. So under load the loop takes packets, proposals and finished syncs only once in pacingInterval, and that
// sets the size of entries, packets, syncs and applied batches at once. The appliers' reports and the reads are never
// delayed. The load is the rate of log bytes, which pacing does not change. See journal/metadata-write-cost.md.

import (
	"time"

	"github.com/mobula-store/mobula/internal/wait"
)

const (
	pacingInterval = 2 * time.Millisecond
	// pacedByteRate is about 2,500 small writes a second. Below it, the loop never waits.
	pacedByteRate = 600_000
	// The rate is a moving average over about this many ticks.
	rateTickCount = 4
)

// loopPacer belongs to the event loop, apart from pacedEvents.
type loopPacer struct {
	pacedEvents *wait.Queue[func()]
	// pause runs while isPaused.
	pause    *time.Timer
	isPaused bool
	// tickByteCount counts the log bytes since the last tick.
	tickByteCount, byteRate int64
}

func newLoopPacer() loopPacer {
	pause := time.NewTimer(time.Hour)
	pause.Stop()
	return loopPacer{pacedEvents: wait.NewQueue[func()](), pause: pause}
}

// getReadyChannel returns the channel that announces paced events, or nil during a pause.
func (p *loopPacer) getReadyChannel() <-chan struct{} {
	if p.isPaused {
		return nil
	}
	return p.pacedEvents.Ready
}

// takePacedEvents returns the queued events, reusing previous. Under load, a pause follows them.
func (p *loopPacer) takePacedEvents(previous []func()) []func() {
	// A notification that is left over would start an empty iteration after the pause.
	select {
	case <-p.pacedEvents.Ready:
	default:
	}
	events := p.pacedEvents.Drain(previous)
	if p.isPaused = len(events) > 0 && p.byteRate >= pacedByteRate; p.isPaused {
		p.pause.Reset(pacingInterval)
	}
	return events
}

func (p *loopPacer) updateByteRate() {
	p.byteRate += (p.tickByteCount*int64(time.Second/tickInterval) - p.byteRate) / rateTickCount
	p.tickByteCount = 0
}
