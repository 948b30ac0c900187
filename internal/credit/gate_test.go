package credit

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

const (
	testRoundTrip = 20 * time.Millisecond
	costDuration  = 10 * time.Microsecond
	// The host can do hostRate of cost per second.
	hostRate  = int(time.Second / costDuration)
	batchCost = 256
)

// testHost is one first-in-first-out processor behind a Gate, in simulated time.
type testHost struct {
	gate      *Gate
	baseline  Baseline
	batchCost uint32

	mutex         sync.Mutex
	busyUntil     time.Time
	roundTrip     time.Duration
	completedCost [classCount]int
	userLatencies []time.Duration
}

func newTestHost() *testHost {
	return &testHost{gate: NewGate(0), roundTrip: testRoundTrip, batchCost: batchCost}
}

func (h *testHost) runWrite(ctx context.Context, work Work) {
	if h.gate.Acquire(ctx, work) != nil {
		return
	}
	start := time.Now()
	h.mutex.Lock()
	h.busyUntil = start.Add(max(h.busyUntil.Sub(start), 0) + time.Duration(work.Cost)*costDuration)
	if work.MayWait() {
		h.busyUntil = h.busyUntil.Add(requestCost * costDuration)
	}
	latency := h.busyUntil.Sub(start) + h.roundTrip
	h.mutex.Unlock()
	time.Sleep(latency)
	h.gate.Release(work)
	h.gate.RecordWrite(&h.baseline, latency)
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.completedCost[work.Class] += int(work.Cost); work.Class == User {
		h.userLatencies = append(h.userLatencies, latency)
	}
}

// runLoad offers users' writes that take userShare of the host, beside clients that each keep one batch of their class in flight.
// It returns the users' p99 and each class's cost per second.
func (h *testHost) runLoad(t *testing.T, duration time.Duration, userShare float64, clientCounts map[Class]int) (p99 time.Duration, rates [classCount]int) {
	ctx, cancel := context.WithTimeout(t.Context(), duration)
	defer cancel()
	h.completedCost, h.userLatencies = [classCount]int{}, nil
	var requests sync.WaitGroup
	for class, count := range clientCounts {
		for range count {
			requests.Go(func() {
				for ctx.Err() == nil {
					h.runWrite(ctx, Work{class, h.batchCost})
				}
			})
		}
	}
	const userInterval = 2 * time.Millisecond
	for ; ctx.Err() == nil; time.Sleep(userInterval) {
		requests.Go(func() { h.runWrite(ctx, Work{User, uint32(userShare * float64(userInterval/costDuration))}) })
	}
	requests.Wait()
	for class, cost := range h.completedCost {
		rates[class] = int(float64(cost) / duration.Seconds())
	}
	slices.Sort(h.userLatencies)
	return h.userLatencies[len(h.userLatencies)*99/100], rates
}

func TestJobTakesWhatUsersLeave(t *testing.T) {
	for _, userShare := range []float64{0.1, 0.5, 0.7} {
		synctest.Test(t, func(t *testing.T) {
			host := newTestHost()
			host.runLoad(t, time.Second, userShare, nil)
			// Without the gate, these batches would always queue for 160 ms or more.
			host.runLoad(t, 2*time.Second, userShare, map[Class]int{Job: 64})
			p99, rates := host.runLoad(t, 30*time.Second, userShare, map[Class]int{Job: 64})
			t.Logf("user share %v: p99 %v, rates %v", userShare, p99, rates)
			require.Less(t, p99, 4*testRoundTrip)
			require.Greater(t, float64(rates[Job]), 0.8*(1-userShare)*float64(hostRate))
		})
	}
}

func TestManySmallBatchesYieldToo(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		host := newTestHost()
		host.batchCost = 2
		host.runLoad(t, time.Second, 0.5, nil)
		host.runLoad(t, 3*time.Second, 0.5, map[Class]int{Job: 1000})
		p99, rates := host.runLoad(t, 10*time.Second, 0.5, map[Class]int{Job: 1000})
		t.Logf("p99 %v, rates %v", p99, rates)
		require.Less(t, p99, 5*testRoundTrip)
		require.Positive(t, rates[Job])
	})
}

// A hypervisor or a garbage collector stalls a host that has capacity to spare, and slowing the job would not help.
func TestShortStallsDoNotSlowJob(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		host := newTestHost()
		_, expected := host.runLoad(t, 10*time.Second, 0.1, map[Class]int{Job: 4})
		var stalls sync.WaitGroup
		stalls.Go(func() {
			for range 33 {
				time.Sleep(303 * time.Millisecond)
				host.mutex.Lock()
				host.busyUntil = time.Now().Add(45 * time.Millisecond)
				host.mutex.Unlock()
			}
		})
		_, rates := host.runLoad(t, 10*time.Second, 0.1, map[Class]int{Job: 4})
		stalls.Wait()
		t.Logf("rate %d, and %d without stalls", rates[Job], expected[Job])
		require.Greater(t, rates[Job], expected[Job]*3/4)
	})
}

func TestDelayThatJobDoesNotCauseDoesNotSlowIt(t *testing.T) {
	// A delay that begins with the job cannot be told from its own until the rate has fallen.
	for idleDuration, minShare := range map[time.Duration]float64{10 * time.Second: 0.9, 0: 0.3} {
		synctest.Test(t, func(t *testing.T) {
			host := newTestHost()
			_, expected := host.runLoad(t, 10*time.Second, 0.1, map[Class]int{Job: 4})
			host = newTestHost()
			ctx, cancel := context.WithCancel(t.Context())
			var peer sync.WaitGroup
			peer.Go(func() {
				for random := rand.New(rand.NewPCG(1, 0)); ctx.Err() == nil; time.Sleep(2 * controlInterval) {
					host.gate.RecordPeerDelay(10*time.Millisecond + time.Duration(random.ExpFloat64()*float64(15*time.Millisecond)))
				}
			})
			host.runLoad(t, idleDuration+time.Second, 0.1, nil)
			_, rates := host.runLoad(t, 20*time.Second, 0.1, map[Class]int{Job: 4})
			cancel()
			peer.Wait()
			t.Logf("rate %d, and %d without a slow peer", rates[Job], expected[Job])
			require.Greater(t, float64(rates[Job]), minShare*float64(expected[Job]))
		})
	}
}

func TestCongestionAtStartDoesNotSlowWholeJob(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		host := newTestHost()
		host.runLoad(t, time.Second, 0.3, nil)
		host.busyUntil = time.Now().Add(150 * time.Millisecond)
		_, rates := host.runLoad(t, 1500*time.Millisecond, 0.3, map[Class]int{Job: 16})
		t.Logf("rate %d", rates[Job])
		require.Greater(t, rates[Job], hostRate*2/5)
	})
}

func TestNoClassStarvesAndOverloadIsForgotten(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		host := newTestHost()
		_, rates := host.runLoad(t, 20*time.Second, 1.1, map[Class]int{Job: 8, Maintenance: 1})
		require.Less(t, rates[Job], hostRate/20)
		require.GreaterOrEqual(t, rates[Maintenance], batchCost/5)

		host.runLoad(t, 8*time.Second, 0.2, map[Class]int{Job: 8})
		p99, rates := host.runLoad(t, 2*time.Second, 0.2, map[Class]int{Job: 8})
		require.Less(t, p99, 2*testRoundTrip)
		require.Greater(t, rates[Job], hostRate/2)
	})
}

func TestLongerPathStopsCountingAsQueue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		host := newTestHost()
		host.runLoad(t, time.Second, 0.1, nil)
		host.roundTrip = 5 * testRoundTrip
		host.runLoad(t, baselineWindow/2, 0.1, nil)
		require.Greater(t, host.gate.GetQueueDelay(), DefaultMaxQueueDelay)
		host.runLoad(t, 2*baselineWindow, 0.1, nil)
		require.Less(t, host.gate.GetQueueDelay(), time.Millisecond)
	})
}

func TestOrderOfWaitingWork(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gate := NewGate(0)
		for range 50 {
			gate.RecordPeerDelay(time.Second)
			time.Sleep(controlInterval)
		}
		require.NoError(t, gate.Acquire(t.Context(), Work{Job, batchCost}))
		gate.Release(Work{Job, batchCost})
		order := make(chan Work, 4)
		for _, work := range []Work{{Maintenance, batchCost}, {Job, batchCost}, {Job, maxSmallCost}, {User, batchCost}} {
			go func() {
				if gate.Acquire(t.Context(), work) == nil {
					order <- work
					gate.Release(work)
				}
			}()
			synctest.Wait()
		}
		require.Equal(t, []Work{{Job, maxSmallCost}, {User, batchCost}, {Job, batchCost}, {Maintenance, batchCost}}, []Work{<-order, <-order, <-order, <-order})
	})
}
