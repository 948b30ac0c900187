package scheduler

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAgeCountsConsecutiveScans(t *testing.T) {
	var table ageTable
	start := time.Now()
	for _, age := range []time.Duration{0, time.Minute, time.Hour} {
		table.beginScan()
		require.Equal(t, age, table.recordSighting("id", start.Add(age)))
	}
	table.beginScan()
	table.beginScan()
	require.Zero(t, table.recordSighting("id", start.Add(2*time.Hour)))
}
