package credit

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/mobula-store/mobula/internal/counter"
)

const (
	// MaxWait bounds the wait for credit, so that no class starves: a client's requests in flight proceed at least that often.
	MaxWait = 2 * time.Second
	// maxIdleIntervalCount is enough intervals for the rate to return to maxRate.
	maxIdleIntervalCount = 100
)

var (
	waitMicroseconds = counter.Get("credit_wait_us")
	congestedCount   = counter.Get("congested_intervals")
)

// Gate admits the work of one host. It is safe for concurrent use.
type Gate struct {
	maxQueueDelay time.Duration

	mutex sync.Mutex
	controller
	intervalEnd time.Time
	// balance is the credit at balanceTime. Work starts unless it is negative, and may overdraw it.
	balance     float64
	balanceTime time.Time
	// inFlightCost is bounded by the rate times the target latency, so a queue stops new work before the controller has seen it.
	inFlightCost float64
	lastBaseline time.Duration
	// queues holds each class's waiting work, oldest first.
	queues [classCount][]*waiter
	timer  *time.Timer
}

type waiter struct {
	cost     uint32
	deadline time.Time
	admitted chan struct{}
}

// NewGate returns a gate that delays nothing until writes queue for maxQueueDelay. Zero selects the default.
func NewGate(maxQueueDelay time.Duration) *Gate {
	now := time.Now()
	return &Gate{maxQueueDelay: cmp.Or(maxQueueDelay, DefaultMaxQueueDelay), controller: controller{rate: maxRate}, intervalEnd: now, balanceTime: now}
}

// advanceTime ends the elapsed intervals and adds their credit. The caller holds mutex.
func (g *Gate) advanceTime() (now time.Time) {
	now = time.Now()
	if elapsed := now.Sub(g.intervalEnd); elapsed >= 0 {
		for range min(1+elapsed/controlInterval, maxIdleIntervalCount) {
			if g.endInterval(); g.isCongested {
				congestedCount.Add(1)
			}
		}
		g.intervalEnd = now.Add(controlInterval - elapsed%controlInterval)
	}
	g.balance = min(g.balance+g.rate*now.Sub(g.balanceTime).Seconds(), g.rate*controlInterval.Seconds())
	g.balanceTime = now
	return now
}

// RecordWrite reports the latency of a write that both sites have acknowledged.
func (g *Gate) RecordWrite(baseline *Baseline, latency time.Duration) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.lastBaseline = baseline.addSample(g.advanceTime(), latency)
	if g.sampleCount++; latency-g.lastBaseline > g.maxQueueDelay {
		g.slowCount++
	}
}

// IsCongested reports whether this host's writes queue. Its peers pass that to RecordPeerCongestion, because their work loads it too.
func (g *Gate) IsCongested() bool {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.advanceTime()
	return g.isCongested
}

// RecordPeerCongestion reports that a host with replicas of the same groups is congested.
func (g *Gate) RecordPeerCongestion() {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.advanceTime()
	g.isPeerCongested = true
}

// Acquire returns once work may start, and Release must then follow. It fails only if ctx ends.
func (g *Gate) Acquire(ctx context.Context, work Work) error {
	if work.Class == User {
		return nil
	}
	g.mutex.Lock()
	start := g.advanceTime()
	if !work.MayWait() {
		g.chargeCost(work.Cost)
		g.mutex.Unlock()
		return nil
	}
	w := &waiter{cost: work.Cost, deadline: start.Add(MaxWait), admitted: make(chan struct{})}
	g.queues[work.Class] = append(g.queues[work.Class], w)
	g.admitWaiters(start)
	g.mutex.Unlock()
	select {
	case <-w.admitted:
		waitMicroseconds.Add(time.Since(start).Microseconds())
		return nil
	case <-ctx.Done():
		g.mutex.Lock()
		defer g.mutex.Unlock()
		position := slices.Index(g.queues[work.Class], w)
		if position < 0 {
			return nil // It has been admitted meanwhile.
		}
		g.queues[work.Class] = slices.Delete(g.queues[work.Class], position, position+1)
		return ctx.Err()
	}
}

// Release ends work.
func (g *Gate) Release(work Work) {
	if work.MayWait() {
		g.mutex.Lock()
		defer g.mutex.Unlock()
		g.inFlightCost -= float64(work.Cost)
		g.admitWaiters(g.advanceTime())
	}
}

func (g *Gate) hasCredit() bool {
	return g.balance >= 0 && g.inFlightCost < g.rate*(g.lastBaseline+g.maxQueueDelay).Seconds()
}

// chargeCost limits the debt to what minRate repays within MaxWait.
func (g *Gate) chargeCost(cost uint32) {
	g.usedCost += float64(cost)
	g.balance = max(g.balance-float64(cost), -minRate*MaxWait.Seconds())
}

// admitWaiters starts the work that has credit or is overdue, and schedules its next call. The caller holds mutex.
func (g *Gate) admitWaiters(now time.Time) {
	hasWaiters := false
	for class, queue := range g.queues {
		for len(queue) > 0 && (g.hasCredit() || !now.Before(queue[0].deadline)) {
			g.chargeCost(queue[0].cost)
			g.inFlightCost += float64(queue[0].cost)
			close(queue[0].admitted)
			queue = queue[1:]
		}
		g.queues[class], hasWaiters = queue, hasWaiters || len(queue) > 0
	}
	if !hasWaiters {
		return
	}
	delay := controlInterval
	if g.balance < 0 {
		delay = min(time.Duration(-g.balance/g.rate*float64(time.Second))+time.Microsecond, delay)
	}
	if g.timer != nil {
		g.timer.Reset(delay)
		return
	}
	g.timer = time.AfterFunc(delay, func() {
		g.mutex.Lock()
		defer g.mutex.Unlock()
		g.admitWaiters(g.advanceTime())
	})
}
