// Package wallclock dates what a node stores. Other nodes compare those dates, so they must not follow a local clock that is wrong.
package wallclock

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/mobula-store/mobula/internal/wait"
)

const (
	// tolerance is the error of the local clock that Now leaves as it is.
	tolerance = 50 * time.Millisecond
	// maxSpread is the width up to which bounds count as the agreement of most clocks.
	maxSpread = time.Second
)

// bounds enclosed the right time at measuredAt, a reading of wait.ReadBootClock. Go's monotonic clock stops in a suspend.
type bounds struct {
	measuredAt       time.Duration
	earliest, latest time.Time
	// monotonicAt is measuredAt by Go's monotonic clock.
	monotonicAt time.Time
	// isAgreed is set if these or earlier bounds were within maxSpread.
	isAgreed bool
}

// current belongs to the process, which is one node.
var current atomic.Pointer[bounds]

// firstBounds is nil unless requests wait for the first SetBounds.
var firstBounds atomic.Pointer[expectation]

type expectation struct {
	timeout time.Duration
	// ended is closed by whoever removes the expectation from firstBounds.
	ended chan struct{}
}

// ExpectBounds makes WaitForBounds wait for the next SetBounds.
func ExpectBounds(timeout time.Duration) {
	firstBounds.Store(&expectation{timeout, make(chan struct{})})
}

// IsExpectingBounds reports whether WaitForBounds would wait.
func IsExpectingBounds() bool { return firstBounds.Load() != nil }

// WaitForBounds returns once the local clock has been checked. After one wait has timed out, none waits any more.
func WaitForBounds(ctx context.Context) error {
	if expected := firstBounds.Load(); expected != nil {
		select {
		case <-expected.ended:
		case <-time.After(expected.timeout):
			endExpectation()
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

// WaitForCheck is WaitForBounds without a timeout of its own, for work that cannot proceed without the first shard anyway.
func WaitForCheck(ctx context.Context) error {
	if expected := firstBounds.Load(); expected != nil {
		select {
		case <-expected.ended:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

func endExpectation() {
	if expected := firstBounds.Swap(nil); expected != nil {
		close(expected.ended)
	}
}

func newBounds(measuredAt time.Duration, earliest, latest time.Time) *bounds {
	return &bounds{
		measuredAt: measuredAt, monotonicAt: time.Now().Add(measuredAt - wait.ReadBootClock()),
		earliest: earliest.Add(-tolerance).Round(0), latest: latest.Add(tolerance).Round(0), isAgreed: latest.Sub(earliest) <= maxSpread,
	}
}

// SetBounds records that the right time was between earliest and latest at measuredAt, a reading of wait.ReadBootClock.
// Bounds wider than maxSpread may include a wrong local clock, so they only narrow the previous ones. Unless those are agreed,
// peerTimes replace them: the results of GetAgreedTime on other nodes at measuredAt.
func SetBounds(measuredAt time.Duration, earliest, latest time.Time, peerTimes ...time.Time) {
	previous, next := current.Load(), newBounds(measuredAt, earliest, latest)
	if (previous == nil || !previous.isAgreed) && len(peerTimes) > 0 {
		previous = newBounds(measuredAt, slices.MinFunc(peerTimes, time.Time.Compare), slices.MaxFunc(peerTimes, time.Time.Compare))
	}
	if previous != nil && !next.isAgreed {
		elapsed := measuredAt - previous.measuredAt
		next.earliest, next.latest = next.clamp(previous.earliest.Add(elapsed), 0), next.clamp(previous.latest.Add(elapsed), 0)
		next.isAgreed = previous.isAgreed
	}
	current.Store(next)
	endExpectation()
}

// GetAgreedTime returns Now, and whether that continues a time on which most clocks have agreed.
func GetAgreedTime() (now time.Time, isAgreed bool) {
	b := current.Load()
	return Now(), b != nil && b.isAgreed
}

// clamp moves value into the bounds, as they are at elapsed after their measurement.
func (b *bounds) clamp(value time.Time, elapsed time.Duration) time.Time {
	if earliest := b.earliest.Add(elapsed); value.Before(earliest) {
		return earliest
	}
	if latest := b.latest.Add(elapsed); value.After(latest) {
		return latest
	}
	return value
}

// Now returns the local time, moved into the last bounds. Those advance with the boot clock, so a step of the local clock has no effect.
func Now() time.Time {
	now := time.Now()
	// The boot clock costs a system call. A suspend moves the local time out of the bounds by the monotonic clock.
	if b := current.Load(); b != nil && !b.clamp(now, now.Sub(b.monotonicAt)).Equal(now) {
		return b.clamp(now, wait.ReadBootClock()-b.measuredAt)
	}
	return now
}
