package admission

import (
	"container/list"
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
	// A request that waits for admission is refused after maxQueueDelay, or after up to maxHoldDelay if the gateway cannot afford
	// a refusal. The wait counts toward the request's deadline, so it is still answered within 10 s.
	maxQueueDelay = time.Second
	maxHoldDelay  = 7 * time.Second
	// The budget of refusals gains refusalsPerCompletion for each request that ends, up to maxRefusalBudget.
	refusalsPerCompletion = 1.0 / 16
	maxRefusalBudget      = 512
	// limiterWindow is the shortest time over which completions are counted.
	limiterWindow = 100 * time.Millisecond
	// overloadWindowCount consecutive slow windows mean overload. The backlog of a failover completes in fewer.
	overloadWindowCount = 3
	// The limit grows by 1/limitGrowthDivisor in each window that is not slow.
	limitGrowthDivisor = 16
)

// limiter bounds the requests in progress. Past capacity the excess waits here, where it costs no CPU, and is then refused.
// A refused attempt costs the gateway over half as much as a write, and returns as a retry, so refusals could take the cores from the
// admitted requests and sustain the overload. While the cores are busy, they therefore have a budget. Past it a request
// keeps waiting, which also keeps its client from sending another. See journal/bugs/k24-write-collapse.md.
// Otherwise a client that backs off is refused at once behind a backlog, because its wait costs nothing there, and a connection here.
// A window is slow if most of its small requests exceeded targetLatency. Under overload the limit becomes
// the completion rate times targetLatency, which by Little's law brings latency back to that target.
// A stall completes nothing, and so leaves the limit alone. A request that waits for its client is in no queue
// of the cluster, so it does not count, and neither does that time.
type limiter struct {
	clientWaitCount atomic.Int64
	// While lacksCPU is true, up to maxHeldCount requests are held. Near the limit of connections, each further request would need a new one.
	lacksCPU     func() bool
	maxHeldCount int

	mutex        sync.Mutex
	limit, count int
	// maximum and minimum bound limit.
	maximum, minimum int
	// queue holds elements of type *waiter, oldest first. Each needs less memory than its connection.
	queue         list.List
	refusalBudget float64

	windowStart                             time.Time
	completedCount, sampledCount, slowCount int
	// These cover the current run of slow windows, or its last overloadWindowCount at most.
	slowWindowCount, runCompletedCount int
	runDuration                        time.Duration
}

// waiter is a request that awaits admission. Its element is nil once it is admitted.
type waiter struct {
	start    time.Time
	element  *list.Element
	admitted chan struct{}
}

func newLimiter(maximum int) *limiter {
	return &limiter{limit: maximum, maximum: maximum, minimum: min(minConcurrentRequests, maximum), refusalBudget: maxRefusalBudget}
}

// admitRequest waits for up to maxHoldDelay.
func (l *limiter) admitRequest(hasBackoff bool) error {
	w, err := l.enqueueRequest(time.Now(), hasBackoff)
	if w == nil {
		return err
	}
	timeout := time.NewTimer(maxQueueDelay)
	defer timeout.Stop()
	for {
		select {
		case <-w.admitted:
			return nil
		case <-timeout.C:
			if err := l.expireWaiter(w, time.Now()); err != nil {
				return err
			}
			timeout.Reset(min(maxHoldDelay-time.Since(w.start), maxQueueDelay))
		}
	}
}

// enqueueRequest returns no waiter if the request is admitted or refused at once.
func (l *limiter) enqueueRequest(now time.Time, hasBackoff bool) (*waiter, error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.admitWaiters(now); l.queue.Len() == 0 && l.countActiveRequests() < l.limit {
		l.count++
		return nil, nil
	}
	// Under overload, a queue of this length drains in targetLatency.
	if hasBackoff && l.queue.Len() >= l.limit && l.mayRefuse() {
		return nil, l.recordRefusal()
	}
	w := &waiter{start: now, admitted: make(chan struct{})}
	w.element = l.queue.PushBack(w)
	return w, nil
}

// expireWaiter refuses w, unless it has been admitted, can be now, or has to keep waiting.
func (l *limiter) expireWaiter(w *waiter, now time.Time) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.admitWaiters(now); w.element == nil || !l.mayRefuse() && now.Sub(w.start) < maxHoldDelay {
		return nil
	}
	l.queue.Remove(w.element)
	return l.recordRefusal()
}

func (l *limiter) mayRefuse() bool {
	return l.refusalBudget >= 1 || l.queue.Len() >= l.maxHeldCount || !l.lacksCPU()
}

func (l *limiter) recordRefusal() error {
	l.refusalBudget = max(l.refusalBudget-1, 0)
	return rpc.Errorf(rpc.Overloaded, "the gateway is overloaded: %d such requests are in progress, and %d wait", l.countActiveRequests(), l.queue.Len())
}

// admitWaiters fills the limit. Behind a backlog the newest request goes first, so that the
// usual load has its usual latency while the backlog drains. The caller holds mutex.
func (l *limiter) admitWaiters(now time.Time) {
	for l.queue.Len() > 0 && l.countActiveRequests() < l.limit {
		next := l.queue.Front()
		if now.Sub(next.Value.(*waiter).start) > targetLatency {
			next = l.queue.Back()
		}
		w := l.queue.Remove(next).(*waiter)
		w.element = nil
		l.count++
		close(w.admitted)
	}
}

func (l *limiter) countActiveRequests() int { return l.count - int(l.clientWaitCount.Load()) }

// releaseRequest ends an admitted request. Only a small one's latency indicates a queue.
func (l *limiter) releaseRequest(start, end time.Time, isSmall bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.count--
	l.refusalBudget = min(l.refusalBudget+refusalsPerCompletion, maxRefusalBudget)
	if l.completedCount++; isSmall {
		if l.sampledCount++; end.Sub(start) > targetLatency {
			l.slowCount++
		}
	}
	if elapsed := end.Sub(l.windowStart); elapsed >= limiterWindow {
		l.adjustLimit(min(elapsed, time.Minute))
		l.windowStart, l.completedCount, l.sampledCount, l.slowCount = end, 0, 0, 0
	}
	l.admitWaiters(end)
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
