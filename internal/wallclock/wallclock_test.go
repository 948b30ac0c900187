package wallclock

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/internal/wait"
)

func runWithFakeClocks(t *testing.T, test func(*testing.T)) {
	original := wait.ReadBootClock
	defer func() { wait.ReadBootClock = original; ClearBounds() }()
	wait.ReadBootClock = func() time.Duration { return time.Duration(time.Now().UnixNano()) }
	synctest.Test(t, test)
}

func TestBoundsAdvanceDuringASuspend(t *testing.T) {
	runWithFakeClocks(t, func(t *testing.T) {
		now := time.Now().Add(time.Minute)
		SetBounds(wait.ReadBootClock(), now, now)
		resumedAt := wait.ReadBootClock() + time.Hour
		wait.ReadBootClock = func() time.Duration { return resumedAt }
		require.InDelta(t, time.Hour+time.Minute, time.Until(Now()), float64(tolerance))
	})
}

func TestOnlyAWrongLocalClockIsCorrected(t *testing.T) {
	runWithFakeClocks(t, func(t *testing.T) {
		const roundTrip = 20 * time.Millisecond
		for offset, expected := range map[time.Duration]time.Duration{
			0: 0, tolerance: 0, time.Hour: time.Hour - tolerance, -time.Hour: -time.Hour + roundTrip + tolerance,
		} {
			now := time.Now()
			SetBounds(wait.ReadBootClock(), now.Add(offset), now.Add(offset+roundTrip))
			time.Sleep(time.Minute)
			require.Equal(t, expected, time.Until(Now()), offset)
		}
	})
}

// With two of five replicas silent, the bounds span the other three readings, of which one is the node's own.
func TestDisagreeingClocksKeepTheCorrection(t *testing.T) {
	runWithFakeClocks(t, func(t *testing.T) {
		for _, offset := range []time.Duration{time.Hour, -time.Hour} {
			now := time.Now()
			SetBounds(wait.ReadBootClock(), now.Add(offset), now.Add(offset))
			for range 3 {
				time.Sleep(time.Minute)
				now = time.Now()
				SetBounds(wait.ReadBootClock(), now.Add(min(offset, 0)), now.Add(max(offset, 0)))
				require.InDelta(t, offset, time.Until(Now()), float64(tolerance))
			}
			// The other clocks prove that the correction is too large.
			SetBounds(wait.ReadBootClock(), now.Add(min(offset/2, 0)), now.Add(max(offset/2, 0)))
			require.InDelta(t, offset/2, time.Until(Now()), float64(tolerance))
			SetBounds(wait.ReadBootClock(), now, now)
			require.Zero(t, time.Until(Now()))
		}
	})
}

func TestOnlyTheFirstWaitForBoundsTimesOut(t *testing.T) {
	runWithFakeClocks(t, func(t *testing.T) {
		ExpectBounds(time.Second)
		start := time.Now()
		for range 2 {
			require.NoError(t, WaitForBounds(t.Context()))
			require.Equal(t, time.Second, time.Since(start))
		}
	})
}

// ClearBounds returns the package to its state at the start of the process.
func ClearBounds() { current.Store(nil) }

// Two replicas are silent at the start, and the other three clocks span an hour. Either the local clock is wrong, or both others are.
func TestStartWithDisagreeingClocksContinuesTheAgreedTimeOfPeers(t *testing.T) {
	runWithFakeClocks(t, func(t *testing.T) {
		for _, offset := range []time.Duration{time.Hour, 0} {
			ClearBounds()
			now := time.Now()
			SetBounds(wait.ReadBootClock(), now, now.Add(time.Hour))
			_, isAgreed := GetAgreedTime()
			require.False(t, isAgreed)

			SetBounds(wait.ReadBootClock(), now, now.Add(time.Hour), now.Add(offset), now.Add(offset))
			SetBounds(wait.ReadBootClock(), now, now.Add(time.Hour), now.Add(time.Hour/2)) // Peers do not move an agreed time.
			agreed, isAgreed := GetAgreedTime()
			require.True(t, isAgreed)
			require.InDelta(t, offset, time.Until(agreed), float64(tolerance))

			ClearBounds()
			SetBounds(wait.ReadBootClock(), now, now, now.Add(offset))
			require.Zero(t, time.Until(Now()), "clocks that agree take precedence")
		}
	})
}
