package agent

import (
	"cmp"
	"fmt"
	"io"
	"sync/atomic"
	"time"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/internal/job/jobpb"
	jobplan "github.com/mobula-store/mobula/internal/job/plan"
)

const (
	// minStallDuration tells a stall from the ordinary time of one read or write.
	minStallDuration = time.Second
	// A timeout is not the command's fault if stalls took 1/stallDivisor of it.
	stallDivisor = 10
)

// stallMeter sums the stalls of a task's stdin and stdout, as while a site is cut off.
type stallMeter struct{ nanoseconds atomic.Int64 }

func (m *stallMeter) recordCall(start time.Time) {
	if duration := time.Since(start); duration >= minStallDuration {
		m.nanoseconds.Add(int64(duration))
	}
}

func getTimeout(limits *jobpb.Limits) time.Duration {
	return cmp.Or(time.Duration(limits.GetTimeoutMs())*time.Millisecond, jobplan.DefaultTimeout)
}

// checkFailure returns an error, which discards the attempt, if failure is a timeout that stalls may have caused.
func (m *stallMeter) checkFailure(failure *api.TaskError, limits *jobpb.Limits) error {
	stalled, timeout := time.Duration(m.nanoseconds.Load()), getTimeout(limits)
	if failure == nil || failure.Code != api.Timeout || stalled < timeout/stallDivisor {
		return nil
	}
	return fmt.Errorf("the task reached its time limit of %v, but its input or output had stalled for %v", timeout, stalled.Round(time.Millisecond))
}

type meteredReader struct {
	input  io.Reader
	stalls *stallMeter
}

func (r meteredReader) Read(data []byte) (int, error) {
	defer r.stalls.recordCall(time.Now())
	return r.input.Read(data)
}
