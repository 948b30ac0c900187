package admission

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// queueModel is a first-in-first-out server behind a limiter, in simulated time.
type queueModel struct {
	limiter *limiter
	now     time.Time
	starts  []time.Time
}

type queueResult struct {
	completedCount, refusedCount int
	worstLatency                 time.Duration
}

// runLoad takes its rates in requests per millisecond. A request takes at least 25 ms.
func (m *queueModel) runLoad(duration time.Duration, arrivalRate, capacity int) (result queueResult) {
	for range duration / time.Millisecond {
		m.now = m.now.Add(time.Millisecond)
		for served := 0; served < capacity && len(m.starts) > 0 && m.now.Sub(m.starts[0]) >= 25*time.Millisecond; served++ {
			m.limiter.releaseRequest(m.starts[0], m.now, true)
			result.completedCount++
			result.worstLatency = max(result.worstLatency, m.now.Sub(m.starts[0]))
			m.starts = m.starts[1:]
		}
		for range arrivalRate {
			if m.limiter.admitRequest() == nil {
				m.starts = append(m.starts, m.now)
			} else {
				result.refusedCount++
			}
		}
	}
	return result
}

func newQueueModel() *queueModel {
	return &queueModel{limiter: newLimiter(maxConcurrentRequests), now: time.Unix(0, 0)}
}

func TestLimiterKeepsGoodputAndBoundsLatencyPastCapacity(t *testing.T) {
	const capacity = 3
	for _, arrivalRate := range []int{4, 6, 30} {
		model := newQueueModel()
		model.runLoad(10*time.Second, arrivalRate, capacity)
		result := model.runLoad(10*time.Second, arrivalRate, capacity)
		require.Equal(t, capacity*10_000, result.completedCount)
		require.Less(t, result.worstLatency, 2*targetLatency)

		model.runLoad(10*time.Second, 2, capacity)
		require.Equal(t, maxConcurrentRequests, model.limiter.limit)
	}
}

func TestLimiterRefusesNothingDuringFailover(t *testing.T) {
	model := newQueueModel()
	model.runLoad(time.Second, 3, 20)
	require.Zero(t, model.runLoad(2*time.Second, 3, 0).refusedCount)
	require.Zero(t, model.runLoad(2*time.Second, 3, 20).refusedCount)
}
