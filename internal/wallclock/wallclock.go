// Package wallclock dates what a node stores. Other nodes compare those dates, so they must not follow a local clock that is wrong.
package wallclock

import (
	"sync/atomic"
	"time"
)

// tolerance is the error of the local clock that Now leaves as it is.
const tolerance = 50 * time.Millisecond

// bounds enclosed the right time at measuredAt, which has a monotonic reading.
type bounds struct{ measuredAt, earliest, latest time.Time }

// current belongs to the process, which is one node.
var current atomic.Pointer[bounds]

// SetBounds records that the right time was between earliest and latest at the local time measuredAt.
func SetBounds(measuredAt, earliest, latest time.Time) {
	current.Store(&bounds{measuredAt, earliest.Add(-tolerance).Round(0), latest.Add(tolerance).Round(0)})
}

// Now returns the local time, moved into the last bounds. Those advance with the monotonic clock, so a step of the local clock has no effect.
func Now() time.Time {
	now := time.Now()
	if b := current.Load(); b != nil {
		elapsed := now.Sub(b.measuredAt)
		if earliest := b.earliest.Add(elapsed); now.Before(earliest) {
			return earliest
		}
		if latest := b.latest.Add(elapsed); now.After(latest) {
			return latest
		}
	}
	return now
}
