package admission

import (
	"errors"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/internal/rpc"
)

// queueModel is a first-in-first-out server behind a limiter, in simulated time.
type queueModel struct {
	limiter *limiter
	now     time.Time
	starts  []time.Time
	// waiters have not reached maxQueueDelay, and heldWaiters were not refused then.
	waiters, heldWaiters []*waiter
	// A refusal takes refusalCost of a request's capacity, and its client retries after retryDelay, unless that is 0.
	refusalCost, refusalDebt float64
	retryDelay               time.Duration
	retryTimes               []time.Time
}

type queueResult struct {
	completedCount, refusedCount int
	worstLatency                 time.Duration
}

// runLoad takes its rates in requests per millisecond. A request takes at least 25 ms.
func (m *queueModel) runLoad(duration time.Duration, arrivalRate, capacity int) (result queueResult) {
	for range duration / time.Millisecond {
		m.now = m.now.Add(time.Millisecond)
		served := min(int(m.refusalDebt), capacity)
		for m.refusalDebt -= float64(served); served < capacity && len(m.starts) > 0 && m.now.Sub(m.starts[0]) >= 25*time.Millisecond; served++ {
			m.limiter.releaseRequest(m.starts[0], m.now, true)
			result.completedCount++
			result.worstLatency = max(result.worstLatency, m.now.Sub(m.starts[0]))
			m.starts = m.starts[1:]
		}
		for ; len(m.waiters) > 0 && m.now.Sub(m.waiters[0].start) >= maxQueueDelay; m.waiters = m.waiters[1:] {
			if !m.expireWaiter(m.waiters[0], &result) {
				m.heldWaiters = append(m.heldWaiters, m.waiters[0])
			}
		}
		for ; len(m.heldWaiters) > 0 && m.now.Sub(m.heldWaiters[0].start) >= maxHoldDelay; m.heldWaiters = m.heldWaiters[1:] {
			m.expireWaiter(m.heldWaiters[0], &result)
		}
		arrivalCount := arrivalRate
		for ; len(m.retryTimes) > 0 && !m.retryTimes[0].After(m.now); m.retryTimes = m.retryTimes[1:] {
			arrivalCount++
		}
		for range arrivalCount {
			if w, _ := m.limiter.enqueueRequest(m.now, false); w != nil {
				m.waiters = append(m.waiters, w)
			}
		}
		for len(m.starts) < m.limiter.count {
			m.starts = append(m.starts, m.now)
		}
	}
	return result
}

func (m *queueModel) expireWaiter(w *waiter, result *queueResult) (isRefused bool) {
	if m.limiter.expireWaiter(w, m.now) == nil {
		return false
	}
	result.refusedCount++
	if m.refusalDebt += m.refusalCost; m.retryDelay > 0 {
		m.retryTimes = append(m.retryTimes, m.now.Add(m.retryDelay))
	}
	return true
}

func newQueueModel() *queueModel {
	m := &queueModel{limiter: newLimiter(maxConcurrentRequests), now: time.Unix(0, 0)}
	m.limiter.maxHeldCount, m.limiter.lacksCPU = maxConnectionCount/2, func() bool { return m.refusalCost > 0 }
	return m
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

// The clients retry after 25 ms, and a refusal costs a tenth of a write.
func TestRetriesDoNotSustainAnOverload(t *testing.T) {
	model := newQueueModel()
	model.refusalCost, model.retryDelay = 0.1, 25*time.Millisecond
	model.runLoad(time.Second, 3, 4)
	require.Positive(t, model.runLoad(5*time.Second, 3, 2).refusedCount)
	model.runLoad(10*time.Second, 3, 4)
	require.Equal(t, queueResult{completedCount: 3000, worstLatency: 25 * time.Millisecond}, model.runLoad(time.Second, 3, 4))
}

// The load takes 90% of the capacity, and a refusal costs a fifth of a write.
func TestRetriesDoNotSustainAnOverloadNearCapacity(t *testing.T) {
	model := newQueueModel()
	model.refusalCost, model.retryDelay = 0.2, 25*time.Millisecond
	model.runLoad(time.Second, 9, 10)
	model.runLoad(5*time.Second, 9, 7)
	model.runLoad(10*time.Second, 9, 10)
	require.Zero(t, model.runLoad(time.Second, 9, 10).refusedCount)
}

// The backlog of 20,000 needs 5 s of the spare capacity. Refusing each request after 1 s would cost more than all of the capacity.
func TestCostlyRefusalsDoNotSustainAnOverload(t *testing.T) {
	model := newQueueModel()
	model.refusalCost, model.retryDelay = 0.6, 25*time.Millisecond
	model.runLoad(time.Second, 6, 10)
	require.Greater(t, model.runLoad(2*time.Second, 20, 10).completedCount, 19_000)
	model.runLoad(10*time.Second, 6, 10)
	require.Equal(t, queueResult{completedCount: 6000, worstLatency: 25 * time.Millisecond}, model.runLoad(time.Second, 6, 10))
}

func TestRequestBeyondTheBudgetOfRefusalsIsHeld(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l, start := newLimiter(1), time.Now()
		l.refusalBudget, l.maxHeldCount, l.lacksCPU = 1, 2, func() bool { return true }
		require.NoError(t, l.admitRequest(true))
		for _, expected := range []time.Duration{maxQueueDelay, maxQueueDelay + maxHoldDelay} {
			require.Equal(t, rpc.Overloaded, rpc.GetCode(l.admitRequest(true)))
			require.Equal(t, expected, time.Since(start))
		}
		time.AfterFunc(2*maxQueueDelay, func() { l.releaseRequest(start, time.Now(), true) })
		require.NoError(t, l.admitRequest(true))

		start = time.Now()
		l.lacksCPU = func() bool { return time.Since(start) < 2*maxQueueDelay }
		require.Equal(t, rpc.Overloaded, rpc.GetCode(l.admitRequest(true)))
		require.Equal(t, 2*maxQueueDelay, time.Since(start))
	})
}

func TestOrderOfWaitingRequests(t *testing.T) {
	for delay, expected := range map[time.Duration]int{targetLatency / 2: 0, 2 * targetLatency: 1} {
		synctest.Test(t, func(t *testing.T) {
			l, start := newLimiter(2), time.Now()
			require.NoError(t, errors.Join(l.admitRequest(false), l.admitRequest(false)))
			var outcomes [2]error
			var waiters sync.WaitGroup
			for index := range outcomes {
				waiters.Go(func() { outcomes[index] = l.admitRequest(false) })
				synctest.Wait()
			}
			time.Sleep(delay)
			l.releaseRequest(start, time.Now(), true)
			waiters.Wait()
			require.NoError(t, outcomes[expected])
			require.Equal(t, rpc.Overloaded, rpc.GetCode(outcomes[1-expected]))
			require.Equal(t, maxQueueDelay, time.Since(start))
		})
	}
}

// One limit's worth of requests waits. Behind those, only a client that might retry at once does.
func TestClientWithBackoffIsRefusedAtOnceBehindABacklog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l, start := newLimiter(2), time.Now()
		require.NoError(t, errors.Join(l.admitRequest(true), l.admitRequest(true)))
		var outcomes [3]error
		var waiters sync.WaitGroup
		for index, hasBackoff := range []bool{true, true, false} {
			waiters.Go(func() { outcomes[index] = l.admitRequest(hasBackoff) })
			synctest.Wait()
		}
		require.Equal(t, rpc.Overloaded, rpc.GetCode(l.admitRequest(true)))
		require.Zero(t, time.Since(start))
		for range outcomes {
			l.releaseRequest(start, time.Now(), true)
		}
		waiters.Wait()
		require.NoError(t, errors.Join(outcomes[:]...))
	})
}
