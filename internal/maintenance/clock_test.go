package maintenance

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOneWrongClockCannotAdvanceExpiry(t *testing.T) {
	correct := time.Unix(1_800_000_000, 0)
	for _, offset := range []time.Duration{-400 * day, 400 * day} {
		for readings := []time.Time{correct.Add(offset), correct}; len(readings) <= 5; readings = append(readings, correct) {
			bounds := computeClockBounds(readings, len(readings))
			require.False(t, bounds.notAhead.After(correct), "readings %v", readings)
			require.False(t, bounds.notBehind.Before(correct), "readings %v", readings)
			if len(readings) > 2 {
				require.Equal(t, clockBounds{correct, correct, correct}, bounds)
			}
		}
	}
}

func TestMinorityOfWrongClocksCannotAdvanceExpiryWhileOthersAreSilent(t *testing.T) {
	correct := time.Unix(1_800_000_000, 0)
	for _, offset := range []time.Duration{-400 * day, 400 * day} {
		bounds := computeClockBounds([]time.Time{correct.Add(offset), correct.Add(offset), correct}, 5)
		require.False(t, bounds.notAhead.After(correct))
		require.False(t, bounds.upperLimit.Before(correct))
	}
}

func TestClockRecordContinuesTheAgreedTimeWithinTheReadings(t *testing.T) {
	correct := time.Unix(1_800_000_000, 0)
	for _, offset := range []time.Duration{-400 * day, 400 * day} {
		wrong := correct.Add(offset)
		for _, readings := range [][]time.Time{{wrong, wrong, correct}, {wrong, wrong, correct, correct}} {
			require.Equal(t, correct, clockReading{computeClockBounds(readings, 5), []time.Time{correct.Add(-time.Hour), correct}}.chooseRecord())
		}
		require.Equal(t, correct, clockReading{computeClockBounds([]time.Time{correct, correct, correct}, 5), []time.Time{wrong}}.chooseRecord())
	}
}
