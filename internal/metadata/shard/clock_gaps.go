package shard

// Between two SetClock commands, only the proposer's clock dates a write. So a
// shard records the long intervals, and expiry counts a date in one from its end.

import (
	"time"

	"github.com/mobula-store/mobula/internal/format"
	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
)

const (
	// MinClockGap is the shortest recorded interval, and so bounds how early a date outside the gaps can be.
	MinClockGap = 10 * time.Minute
	// Above maxClockGapCount the two oldest gaps merge, which can only delay an expiry. The result has the indexes
	// of the later one, so that no retention grows by the time between the two.
	maxClockGapCount = 16
)

func (m *Machine) recordClockGap(unixMs int64) {
	if !m.HasVersion(format.Version3) || unixMs-m.header.ClockUnixMs < MinClockGap.Milliseconds() {
		return
	}
	gap := &metadatapb.ClockGap{StartUnixMs: m.header.ClockUnixMs, EndUnixMs: unixMs}
	if m.HasVersion(format.Version4) {
		gap.StartIndex, gap.EndIndex = m.header.ClockIndex, m.index
	}
	m.header.ClockGaps = append(m.header.ClockGaps, gap)
	if gaps := m.header.ClockGaps; len(gaps) > maxClockGapCount {
		gaps[1].StartUnixMs, gaps[1].EndUnixMs = min(gaps[0].StartUnixMs, gaps[1].StartUnixMs), max(gaps[0].EndUnixMs, gaps[1].EndUnixMs)
		m.header.ClockGaps = gaps[1:]
	}
}

// restartExpiries makes the next gap cover every earlier date. A version that is noncurrent
// in restored state may have become current since, and lifecycle rules must not delete it at once.
func (m *Machine) restartExpiries() {
	if m.header.GetClockUnixMs() != 0 {
		m.header.ClockUnixMs = 0
		m.putRow([]byte{tableHeader}, m.header)
	}
}
