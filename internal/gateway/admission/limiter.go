package admission

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/mobula-store/mobula/internal/rpc"
)

const (
	// maxConcurrentRequests holds a gateway's share of the peak write rate through a leader election.
	maxConcurrentRequests = 16384
	// minConcurrentRequests are always admitted. It covers one `mobula cp -r`.
	minConcurrentRequests = 512
	// targetLatency is ten times that of an idle write, and far below the age at which a leader resolves a staged record.
	targetLatency = 250 * time.Millisecond
	// limiterWindow is the shortest time over which completions are counted.
	limiterWindow = 100 * time.Millisecond
	// overloadWindowCount consecutive slow windows mean overload. The backlog of a failover completes in fewer.
	overloadWindowCount = 3
	// The limit grows by 1/limitGrowthDivisor in each window that is not slow.
	limitGrowthDivisor = 16
)

// limiter bounds the requests in progress, so that past capacity the excess is refused instead of queued.
// A window is slow if most of its small requests exceeded targetLatency. Under overload the limit becomes
// the completion rate times targetLatency, which by Little's law brings latency back to that target.
// A stall completes nothing, and so leaves the limit alone. A request that waits for its client is in no queue
// of the cluster, so it does not count, and neither does that time.
type limiter struct {
	clientWaitCount atomic.Int64

	mutex        sync.Mutex
	limit, count int
	// maximum and minimum bound limit.
	maximum, minimum int

	windowStart                             time.Time
	completedCount, sampledCount, slowCount int
	// These cover the current run of slow windows, or its last overloadWindowCount at most.
	slowWindowCount, runCompletedCount int
	runDuration                        time.Duration
}

func newLimiter(maximum int) *limiter {
	return &limiter{limit: maximum, maximum: maximum, minimum: min(minConcurrentRequests, maximum)}
}

func (l *limiter) admitRequest() error {
	l.mutex.Lock()
	count := l.count - int(l.clientWaitCount.Load())
	admitted := count < l.limit
	if admitted {
		l.count++
	}
	l.mutex.Unlock()
	if !admitted {
		return rpc.Errorf(rpc.Overloaded, "the gateway is overloaded: %d such requests are in progress", count)
	}
	return nil
}

// releaseRequest ends an admitted request. Only a small one's latency indicates a queue.
func (l *limiter) releaseRequest(start, end time.Time, isSmall bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.count--
	if l.completedCount++; isSmall {
		if l.sampledCount++; end.Sub(start) > targetLatency {
			l.slowCount++
		}
	}
	if elapsed := end.Sub(l.windowStart); elapsed >= limiterWindow {
		l.adjustLimit(min(elapsed, time.Minute))
		l.windowStart, l.completedCount, l.sampledCount, l.slowCount = end, 0, 0, 0
	}
}

func (l *limiter) adjustLimit(elapsed time.Duration) {
	if 2*l.slowCount <= l.sampledCount {
		// An idle period counts as that many windows, so that an old overload is forgotten.
		l.limit = min(l.limit+int(elapsed/limiterWindow)*(l.limit/limitGrowthDivisor+1), l.maximum)
	} else {
		l.runCompletedCount, l.runDuration = l.runCompletedCount+l.completedCount, l.runDuration+elapsed
		if l.slowWindowCount++; l.slowWindowCount < overloadWindowCount {
			return
		}
		l.limit = min(max(int(float64(l.runCompletedCount)*targetLatency.Seconds()/l.runDuration.Seconds()), l.minimum), l.limit)
	}
	l.slowWindowCount, l.runCompletedCount, l.runDuration = 0, 0, 0
}
