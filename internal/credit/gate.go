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
	waitMicroseconds      = counter.Get("credit_wait_us")
	congestedMicroseconds = counter.Get("congested_us")
)

// Gate admits the work of one host. It is safe for concurrent use.
type Gate struct {
	mutex sync.Mutex
	controller
	intervalEnd time.Time
	levels      [classCount]level
	balanceTime time.Time
	// inFlightCost is bounded by the rate times the target latency, so a queue stops new work before the controller has seen it.
	inFlightCost float64
	lastBaseline time.Duration
	timer        *time.Timer
}

// level is one priority. Its work is charged to it and to all later levels, which therefore get what it leaves.
type level struct {
	// balance is the credit at balanceTime. Work starts unless it is negative, and may overdraw it.
	balance float64
	// queue holds the waiting work, oldest first.
	queue []*waiter
}

type waiter struct {
	cost     float64
	deadline time.Time
	admitted chan struct{}
}

// NewGate returns a gate that delays nothing until writes queue for maxQueueDelay. Zero selects the default.
func NewGate(maxQueueDelay time.Duration) *Gate {
	now := time.Now()
	idle := background{maxQueueDelay: cmp.Or(maxQueueDelay, DefaultMaxQueueDelay)}
	return &Gate{controller: controller{rate: maxRate, background: idle}, intervalEnd: now, balanceTime: now}
}

// advanceTime ends the elapsed intervals and adds their credit. The caller holds mutex.
func (g *Gate) advanceTime() (now time.Time) {
	now = time.Now()
	if elapsed := now.Sub(g.intervalEnd); elapsed >= 0 {
		for range min(1+elapsed/controlInterval, maxIdleIntervalCount) {
			if g.endInterval(); g.clearCount == 0 {
				congestedMicroseconds.Add(controlInterval.Microseconds())
			}
		}
		g.intervalEnd = now.Add(controlInterval - elapsed%controlInterval)
	}
	for index := range g.levels {
		g.levels[index].balance = min(g.levels[index].balance+g.rate*now.Sub(g.balanceTime).Seconds(), g.rate*controlInterval.Seconds())
	}
	g.balanceTime = now
	return now
}

// RecordWrite reports the latency of a write that both sites have acknowledged.
func (g *Gate) RecordWrite(baseline *Baseline, latency time.Duration) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.lastBaseline = baseline.addSample(g.advanceTime(), latency)
	g.own.samples = append(g.own.samples, latency-g.lastBaseline)
}

// GetQueueDelay returns how long this host's writes queue. Its peers pass that to RecordPeerDelay, because their work loads it too.
func (g *Gate) GetQueueDelay() time.Duration {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.advanceTime()
	return g.own.delay
}

// RecordPeerDelay reports the delay of a host with replicas of the same groups.
func (g *Gate) RecordPeerDelay(delay time.Duration) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.advanceTime()
	g.peerDelay = max(g.peerDelay, delay)
}

// Acquire returns once work may start, and Release must then follow. It fails only if ctx ends.
func (g *Gate) Acquire(ctx context.Context, work Work) error {
	if !work.MayWait() {
		return nil
	}
	g.mutex.Lock()
	start, own := g.advanceTime(), &g.levels[work.getRank()]
	w := &waiter{cost: work.getTotalCost(), deadline: start.Add(MaxWait), admitted: make(chan struct{})}
	own.queue = append(own.queue, w)
	g.admitWaiters(start)
	g.mutex.Unlock()
	select {
	case <-w.admitted:
		waitMicroseconds.Add(time.Since(start).Microseconds())
		return nil
	case <-ctx.Done():
		g.mutex.Lock()
		defer g.mutex.Unlock()
		position := slices.Index(own.queue, w)
		if position < 0 {
			return nil // It has been admitted meanwhile.
		}
		own.queue = slices.Delete(own.queue, position, position+1)
		return ctx.Err()
	}
}

// Release ends work.
func (g *Gate) Release(work Work) {
	if work.MayWait() {
		g.mutex.Lock()
		defer g.mutex.Unlock()
		g.inFlightCost -= work.getTotalCost()
		g.admitWaiters(g.advanceTime())
	}
}

func (g *Gate) hasCredit(class Class) bool {
	return g.levels[class].balance >= 0 && (class == Input || g.inFlightCost < g.rate*(g.lastBaseline+g.background.getLimit()).Seconds())
}

// chargeCost limits a debt to what minRate repays within MaxWait.
func (g *Gate) chargeCost(class Class, cost float64) {
	g.usedCost, g.inFlightCost = g.usedCost+cost, g.inFlightCost+cost
	for ; class < classCount; class++ {
		g.levels[class].balance = max(g.levels[class].balance-cost, -minRate*MaxWait.Seconds())
	}
}

// admitWaiters starts the work that has credit or is overdue, and schedules its next call. The caller holds mutex.
func (g *Gate) admitWaiters(now time.Time) {
	hasWaiters, delay := false, controlInterval
	for class := Input; class < classCount; class++ {
		l := &g.levels[class]
		for len(l.queue) > 0 && (g.hasCredit(class) || !now.Before(l.queue[0].deadline)) {
			g.chargeCost(class, l.queue[0].cost)
			close(l.queue[0].admitted)
			l.queue = l.queue[1:]
		}
		if hasWaiters = hasWaiters || len(l.queue) > 0; len(l.queue) > 0 && l.balance < 0 {
			delay = min(time.Duration(-l.balance/g.rate*float64(time.Second))+time.Microsecond, delay)
		}
	}
	if !hasWaiters {
		return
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
