package agent

import (
	"io"
	"sync/atomic"
	"time"
)

// minStallDuration tells a stall from the ordinary time of one read or write.
const minStallDuration = time.Second

// stallMeter sums the stalls of a task's stdin and stdout, as while a site is cut off.
type stallMeter struct{ nanoseconds atomic.Int64 }

func (m *stallMeter) recordCall(start time.Time) {
	if duration := time.Since(start); duration >= minStallDuration {
		m.nanoseconds.Add(int64(duration))
	}
}

func (m *stallMeter) getDuration() time.Duration { return time.Duration(m.nanoseconds.Load()) }

type meteredReader struct {
	input  io.Reader
	stalls *stallMeter
}

func (r meteredReader) Read(data []byte) (int, error) {
	defer r.stalls.recordCall(time.Now())
	return r.input.Read(data)
}
