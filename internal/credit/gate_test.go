package credit

import (
	"context"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/fstest"
	"testing/synctest"
	"time"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/internal/rpc"
)

const (
	testRoundTrip = 20 * time.Millisecond
	testCoreCount = 4
	// The host can do hostRate of cost per second.
	hostRate      = testCoreCount * costsPerCoreSecond
	minCPUPercent = 20
	minRate       = hostRate * minCPUPercent / 100
	batchCost     = 256
)

// testHost is one first-in-first-out processor behind a Gate, in simulated time.
type testHost struct {
	budget    *Budget
	gate      *Gate
	batchCost uint32
	// costDuration is the true duration of one unit of a job's cost.
	costDuration time.Duration
	// stolenShare is the fraction of the time in which a hypervisor stops the processor.
	stolenShare float64

	mutex                    sync.Mutex
	busyUntil                time.Time
	busyDuration, stolenTime time.Duration
	completedCost            [classCount]int
	userLatencies            []time.Duration
}

func newTestHost() *testHost {
	budget := NewBudget(minCPUPercent)
	return &testHost{budget: budget, gate: budget.NewGate(), batchCost: batchCost, costDuration: time.Second / hostRate}
}

// occupyProcessor adds duration to total, and returns the time until it ends.
func (h *testHost) occupyProcessor(duration time.Duration, total *time.Duration) time.Duration {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	*total += duration
	h.busyUntil = time.Now().Add(max(time.Until(h.busyUntil), 0) + duration)
	return time.Until(h.busyUntil)
}

func (h *testHost) runWrite(ctx context.Context, work Work, duration time.Duration) {
	if h.gate.Acquire(ctx, work) != nil {
		return
	}
	latency := h.occupyProcessor(duration, &h.busyDuration) + testRoundTrip
	time.Sleep(latency)
	h.gate.Release(work)
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.completedCost[work.Class] += int(work.Cost); work.Class == User {
		h.userLatencies = append(h.userLatencies, latency)
	}
}

func (h *testHost) sampleCPU(ctx context.Context) {
	for random := rand.New(rand.NewPCG(1, 0)); ctx.Err() == nil; {
		h.occupyProcessor(time.Duration(2*random.Float64()*h.stolenShare*float64(sampleInterval)), &h.stolenTime)
		time.Sleep(sampleInterval)
		h.mutex.Lock()
		h.budget.RecordCPU(testCoreCount, min(float64(h.busyDuration)/float64(sampleInterval-h.stolenTime), 1))
		h.busyDuration, h.stolenTime = 0, 0
		h.mutex.Unlock()
	}
}

// runLoad offers users' writes that take userShare of the host, beside clients that each keep one batch of their class in flight.
// It returns the users' p99 and each class's cost per second.
func (h *testHost) runLoad(t *testing.T, duration time.Duration, userShare float64, clientCounts map[Class]int) (p99 time.Duration, rates [classCount]int) {
	ctx, cancel := context.WithTimeout(t.Context(), duration)
	defer cancel()
	h.completedCost, h.userLatencies = [classCount]int{}, nil
	var requests sync.WaitGroup
	requests.Go(func() { h.sampleCPU(ctx) })
	for class, count := range clientCounts {
		for range count {
			requests.Go(func() {
				for work := (Work{Class: class, Cost: h.batchCost}); ctx.Err() == nil; {
					h.runWrite(ctx, work, time.Duration(work.getTotalCost())*h.costDuration)
				}
			})
		}
	}
	const userInterval = 2 * time.Millisecond
	for ; ctx.Err() == nil; time.Sleep(userInterval) {
		requests.Go(func() { h.runWrite(ctx, Work{}, time.Duration(userShare*float64(userInterval))) })
	}
	requests.Wait()
	for class, cost := range h.completedCost {
		rates[class] = int(float64(cost) / duration.Seconds())
	}
	slices.Sort(h.userLatencies)
	p99 = h.userLatencies[len(h.userLatencies)*99/100]
	t.Logf("user share %v, clients %v: p99 %v, rates %v", userShare, clientCounts, p99, rates)
	return p99, rates
}

// The rate is right from the job's first second, and also if a result costs half or twice the estimate.
func TestJobTakesSpareCPU(t *testing.T) {
	for _, costFactor := range []float64{0.5, 1, 2} {
		for _, userShare := range []float64{0.1, 0.3, 0.5} {
			synctest.Test(t, func(t *testing.T) {
				host := newTestHost()
				host.costDuration = time.Duration(costFactor * float64(host.costDuration))
				host.runLoad(t, time.Second, userShare, nil)
				p99, rates := host.runLoad(t, 2*time.Second, userShare, map[Class]int{Job: 64})
				require.Less(t, p99, 2*testRoundTrip)
				require.Greater(t, float64(rates[Job]), 0.7*min((targetUtilization-userShare)*hostRate/costFactor, maxInFlightCost/testRoundTrip.Seconds()))
			})
		}
	}
}

// Users alone nearly reach targetUtilization, so the job runs on its minimum share.
func TestMinimumShareBoundsTheDelayOfBusyUsers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		host := newTestHost()
		host.runLoad(t, time.Second, 0.7, nil)
		p99, rates := host.runLoad(t, 30*time.Second, 0.7, map[Class]int{Job: 64})
		require.Less(t, p99, 2*testRoundTrip)
		require.Greater(t, rates[Job], minRate*9/10)
	})
}

func TestManySmallBatchesYieldToo(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		host := newTestHost()
		host.batchCost = 2
		host.runLoad(t, time.Second, 0.5, nil)
		p99, rates := host.runLoad(t, 5*time.Second, 0.5, map[Class]int{Job: 1000})
		require.Less(t, p99, 2*testRoundTrip)
		require.Positive(t, rates[Job])
	})
}

func TestJobKeepsHalfOfItsRateOnNoisyHypervisor(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		host := newTestHost()
		_, expected := host.runLoad(t, 10*time.Second, 0.35, map[Class]int{Job: 8})
		host.stolenShare = 0.3
		_, rates := host.runLoad(t, 10*time.Second, 0.35, map[Class]int{Job: 8})
		require.Greater(t, rates[Job], expected[Job]/2)
	})
}

func TestBusyPeerLeavesMinimumShareUntilItIsSilent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		host := newTestHost()
		ctx, cancel := context.WithCancel(t.Context())
		var peer sync.WaitGroup
		peer.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(sampleInterval) {
				host.budget.RecordPeerSpareRate(1, -hostRate/4)
			}
		})
		host.runLoad(t, time.Second, 0.1, map[Class]int{Job: 8})
		_, rates := host.runLoad(t, 5*time.Second, 0.1, map[Class]int{Job: 8})
		require.InEpsilon(t, minRate, rates[Job], 0.1)
		cancel()
		peer.Wait()
		_, rates = host.runLoad(t, 5*time.Second, 0.1, map[Class]int{Job: 8})
		require.Greater(t, rates[Job], 3*minRate/2)
	})
}

// A peer is beyond targetUtilization throughout, so the lasting rate is the minimum share.
func TestJobSpendsSavedCreditInABurst(t *testing.T) {
	for name, test := range map[string]struct {
		class         Class
		peerSpareRate int32
		isBurst       bool
	}{
		"results":        {Job, -hostRate / 10, true},
		"inputs":         {Input, -hostRate / 10, true},
		"maintenance":    {Maintenance, -hostRate / 10, false},
		"saturated peer": {Job, saturatedSpareRate, false},
	} {
		synctest.Test(t, func(t *testing.T) {
			host := newTestHost()
			ctx, cancel := context.WithCancel(t.Context())
			var peer sync.WaitGroup
			defer peer.Wait()
			defer cancel()
			peer.Go(func() {
				for ; ctx.Err() == nil; time.Sleep(sampleInterval) {
					host.budget.RecordPeerSpareRate(1, test.peerSpareRate)
				}
			})
			clients := map[Class]int{test.class: 8}
			host.runLoad(t, 10*time.Second, 0.3, nil)
			p99, rates := host.runLoad(t, time.Second, 0.3, clients)
			require.Less(t, p99, 2*testRoundTrip, name)
			require.Equal(t, test.isBurst, rates[test.class] > 3*minRate/2, name)
			host.runLoad(t, 20*time.Second, 0.3, clients)
			_, rates = host.runLoad(t, 5*time.Second, 0.3, clients)
			require.InEpsilon(t, minRate, rates[test.class], 0.1, name)
		})
	}
}

func TestSaturatedHostSaysSo(t *testing.T) {
	for utilization, expected := range map[float64]bool{0.9: false, 1: true} {
		budget := NewBudget(0)
		for range 10 {
			budget.RecordCPU(testCoreCount, utilization)
		}
		require.Equal(t, expected, budget.GetSpareRate() == saturatedSpareRate)
	}
}

func TestNoClassStarvesAndOverloadIsForgotten(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		host := newTestHost()
		_, rates := host.runLoad(t, 20*time.Second, 1.1, map[Class]int{Job: 8, Maintenance: 1})
		require.Less(t, rates[Job], hostRate/20)
		require.GreaterOrEqual(t, rates[Maintenance], batchCost/5)

		p99, rates := host.runLoad(t, 2*time.Second, 0.2, map[Class]int{Job: 8})
		require.Less(t, p99, 2*testRoundTrip)
		require.Greater(t, rates[Job], minRate)
	})
}

func TestOrderOfWaitingWork(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		budget := NewBudget(0)
		budget.RecordCPU(1, 1)
		gate := budget.NewGate()
		require.NoError(t, gate.Acquire(t.Context(), Work{Class: Job, Cost: batchCost}))
		gate.Release(Work{Class: Job, Cost: batchCost})
		order := make(chan Work, 4)
		for _, work := range []Work{{Class: Maintenance, Cost: batchCost}, {Class: Job, Cost: batchCost}, {Class: Job, Cost: maxSmallCost}, {Class: User, Cost: batchCost}} {
			go func() {
				if gate.Acquire(t.Context(), work) == nil {
					order <- work
					gate.Release(work)
				}
			}()
			synctest.Wait()
		}
		require.Equal(t, []Work{{Class: Job, Cost: maxSmallCost}, {Class: User, Cost: batchCost}, {Class: Job, Cost: batchCost}, {Class: Maintenance, Cost: batchCost}}, []Work{<-order, <-order, <-order, <-order})
	})
}

// Each job repeats one commit on a host with no spare CPU. If none completes, the bound in flight lets one start in each MaxWait.
func TestManyJobsShareTheMinimumShare(t *testing.T) {
	const jobCount, duration = 1000, 5 * MaxWait
	for _, isReleased := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			budget := NewBudget(minCPUPercent)
			budget.RecordCPU(testCoreCount, 1)
			gate, work := budget.NewGate(), Work{Class: Job, Cost: batchCost, IsRefusable: true}
			ctx, cancel := context.WithTimeout(t.Context(), duration)
			defer cancel()
			var admittedCount, refusedCount atomic.Int64
			var jobs sync.WaitGroup
			for range jobCount {
				jobs.Go(func() {
					for ctx.Err() == nil {
						if err := gate.Acquire(ctx, work); rpc.GetCode(err) == rpc.Overloaded {
							refusedCount.Add(1)
						} else if err == nil {
							if admittedCount.Add(1); isReleased {
								gate.Release(work)
							}
						}
					}
				})
			}
			jobs.Wait()
			require.Positive(t, refusedCount.Load())
			if isReleased {
				require.InEpsilon(t, minRate*duration.Seconds(), float64(admittedCount.Load())*work.getTotalCost(), 0.05)
			} else {
				require.InDelta(t, maxInFlightCost/batchCost+4, admittedCount.Load(), 1)
			}
		})
	}
}

func TestUtilization(t *testing.T) {
	for name, test := range map[string]struct {
		core              procfs.CPUStat
		process, expected float64
	}{
		"other processes count":       {procfs.CPUStat{User: 2, System: 0.5, SoftIRQ: 0.5, Idle: 1}, 0.1, 0.75},
		"stolen time does not":        {procfs.CPUStat{User: 1, Steal: 2, Idle: 1}, 0.1, 0.5},
		"tasks at nice 19 do not":     {procfs.CPUStat{User: 1, Nice: 3}, 0.1, 0.25},
		"the process fills its quota": {procfs.CPUStat{User: 2, Idle: 30}, 2, 1},
		"no tick has passed":          {},
	} {
		after := cpuTimes{process: test.process}
		after.addCore(test.core)
		require.InDelta(t, test.expected, computeUtilization(cpuTimes{}, after, time.Second, 2), 1e-9, name)
	}
	times, err := readCPUTimes()
	require.NoError(t, err)
	require.Positive(t, times.busy)
}

func TestCPUQuota(t *testing.T) {
	for name, test := range map[string]struct {
		membership, rootLimit, parentLimit string
		expected                           float64
	}{
		"container with one core": {"0::/\n", "100000 100000\n", "", 1},
		"quota of an ancestor":    {"1:net_cls:/\n0::/service/node\n", "400000 100000\n", "150000 100000\n", 1.5},
		"no quota":                {"0::/service/node\n", "", "max 100000\n", math.Inf(1)},
		"no cgroup":               {"", "", "", math.Inf(1)},
	} {
		require.Equal(t, test.expected, readCPUQuota(fstest.MapFS{
			"proc/self/cgroup":              {Data: []byte(test.membership)},
			"sys/fs/cgroup/cpu.max":         {Data: []byte(test.rootLimit)},
			"sys/fs/cgroup/service/cpu.max": {Data: []byte(test.parentLimit)},
		}), name)
	}
}

func TestCPUQuotaOfCgroupVersion1(t *testing.T) {
	for membership, expected := range map[string]float64{
		"2:cpu,cpuacct:/service/node\n1:cpuset:/\n0::/\n": 1.5,
		"2:cpuacct:/service\n1:cpu:/\n":                   math.Inf(1),
	} {
		require.Equal(t, expected, readCPUQuota(fstest.MapFS{
			"proc/self/cgroup":                            {Data: []byte(membership)},
			"sys/fs/cgroup/cpu/cpu.cfs_quota_us":          {Data: []byte("-1\n")},
			"sys/fs/cgroup/cpu/cpu.cfs_period_us":         {Data: []byte("100000\n")},
			"sys/fs/cgroup/cpu/service/cpu.cfs_quota_us":  {Data: []byte("150000\n")},
			"sys/fs/cgroup/cpu/service/cpu.cfs_period_us": {Data: []byte("100000\n")},
		}), membership)
	}
}
