package consensus

// All databases of a host compact at about the same time, which occupies a slot's core and the disk for seconds. Such a burst
// is spread over three times as long. A host that cannot keep up at that pace gets the full one. See journal/compaction.md.

import (
	"sync"
	"time"
)

const (
	// After each compactionSlice of work, a compaction sleeps for pauseFactor times that.
	compactionSlice = 2 * time.Millisecond
	pauseFactor     = 2
	// maxPacedDuration bounds the paced part of a burst, and so the flushed tables that accumulate because of it.
	maxPacedDuration = 20 * time.Second
	// A burst ends once no compaction has written for burstGap.
	burstGap = maxPacedDuration / 10
)

// compactionPacer is shared by the compactions of a host.
type compactionPacer struct {
	mutex                sync.Mutex
	burstStart, lastWork time.Time
}

// pauseIfDue is called during a slice of work, and returns the start of the current one.
func (p *compactionPacer) pauseIfDue(sliceStart time.Time) time.Time {
	now := time.Now()
	if now.Sub(sliceStart) < compactionSlice {
		return sliceStart
	}
	p.mutex.Lock()
	if sliceStart.Sub(p.lastWork) > burstGap {
		p.burstStart = now
	}
	p.lastWork = now
	isPaced := now.Sub(p.burstStart) < maxPacedDuration
	p.mutex.Unlock()
	if isPaced {
		time.Sleep(pauseFactor * compactionSlice)
	}
	return time.Now()
}
