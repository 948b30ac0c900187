package wallclock

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnlyAWrongLocalClockIsCorrected(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const roundTrip = 20 * time.Millisecond
		for offset, expected := range map[time.Duration]time.Duration{
			0: 0, tolerance: 0, time.Hour: time.Hour - tolerance, -time.Hour: -time.Hour + roundTrip + tolerance,
		} {
			now := time.Now()
			SetBounds(now, now.Add(offset), now.Add(offset+roundTrip))
			time.Sleep(time.Minute)
			require.Equal(t, expected, time.Until(Now()), offset)
		}
	})
}
