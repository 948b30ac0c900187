package credit

import (
	"context"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/mobula-store/mobula/internal/counter"
	"github.com/mobula-store/mobula/internal/rpc"
)

const (
	// MaxWait bounds the wait for credit. The work then starts without it, so that no class starves, unless it is Work.IsRefusable.
	MaxWait = 2 * time.Second
	// usageWindow is the time constant of a gate's average usage. It equals the mean age of the spare rate that is added to that.
	usageWindow = 250 * time.Millisecond
	// maxIdleCost bounds the credit that a level without bursts saves. It is about one batch, which makes up for a late timer.
	maxIdleCost = 128
	// maxInFlightCost bounds the queue where a disk or a link is the limit. It allows 30,000 results a second for a shard at a latency of 50 ms.
	maxInFlightCost = 1536
)

var waitMicroseconds = counter.Get("credit_wait_us")

// Gate admits the work of one replica. It is safe for concurrent use.
type Gate struct {
	budget *Budget
	// The gate's rate stays between floorFactor and ceilingFactor times the budget's minimum share.
	floorFactor, ceilingFactor float64
	// Work starts only while less than inFlightLimit of cost is in flight.
	inFlightLimit float64
	// With allowsBursts, the level of Job saves the credit that it leaves unused, so a burst is paid for before it runs.
	allowsBursts bool

	mutex sync.Mutex
	// The rates are in cost per second. They and the balances are as of updateTime.
	rate, usageRate float64
	levels          [classCount]level
	updateTime      time.Time
	inFlightCost    float64
	timer           *time.Timer
}

// level is one priority. Its work is charged to it and to all later levels, which therefore get what it leaves.
type level struct {
	// Work starts unless balance is negative, and may overdraw it.
	balance float64
	// queue holds the waiting work, oldest first.
	queue []*waiter
	// admissionTime is that of the last work that has started.
	admissionTime time.Time
}

type waiter struct {
	work     Work
	deadline time.Time
	// outcome receives nil if the work may start.
	outcome chan error
}

// NewGate returns the gate of one of the budget's replicas.
func (b *Budget) NewGate() *Gate {
	return &Gate{
		budget: b, floorFactor: 1, ceilingFactor: math.Inf(1), inFlightLimit: maxInFlightCost, allowsBursts: true, updateTime: time.Now(),
	}
}

// NewReconciliationGate returns a replica's gate for the scans that all storage nodes make after a restart. Those would
// fill the queue of repairs and garbage collection in the other gate, and take its whole minimum share from busy users.
// It runs one page at a time, because the cost of a page is known only afterwards, and never fills the host.
func (b *Budget) NewReconciliationGate() *Gate {
	return &Gate{
		budget: b, floorFactor: reconciliationShare, ceilingFactor: 2 * reconciliationShare,
		inFlightLimit: 1, updateTime: time.Now(),
	}
}

// advanceTime adds the credit of the elapsed time. The caller holds mutex.
func (g *Gate) advanceTime() (now time.Time) {
	now = time.Now()
	elapsed := now.Sub(g.updateTime).Seconds()
	g.usageRate *= math.Exp(-elapsed / usageWindow.Seconds())
	rate, burstCost := g.budget.computeRate(now, g.usageRate, g.floorFactor, g.ceilingFactor)
	g.rate, g.updateTime = rate, now
	for class := range classCount {
		maxBalance := float64(maxIdleCost)
		if class == Job && g.allowsBursts {
			maxBalance = max(maxBalance, burstCost)
		}
		g.levels[class].balance = min(g.levels[class].balance+rate*elapsed, maxBalance)
	}
	return now
}

// Acquire returns once work may start, and Release must then follow. It fails if ctx ends, or with Overloaded if work is refused.
func (g *Gate) Acquire(ctx context.Context, work Work) error {
	if !work.MayWait() {
		return nil
	}
	g.mutex.Lock()
	start, own := g.advanceTime(), &g.levels[work.getRank()]
	w := &waiter{work: work, deadline: start.Add(MaxWait), outcome: make(chan error, 1)}
	own.queue = append(own.queue, w)
	g.admitWaiters(start)
	g.mutex.Unlock()
	select {
	case err := <-w.outcome:
		waitMicroseconds.Add(time.Since(start).Microseconds())
		return err
	case <-ctx.Done():
		g.mutex.Lock()
		defer g.mutex.Unlock()
		position := slices.Index(own.queue, w)
		if position < 0 {
			return <-w.outcome // It has been decided meanwhile.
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

// AddCost corrects the estimate with which work was admitted. A negative cost is a refund.
func (g *Gate) AddCost(class Class, cost int) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	now := g.advanceTime()
	g.chargeCost(g.selectLevel(class), float64(cost))
	g.admitWaiters(now)
}

// selectLevel returns the level that pays for work of class. Inputs take part in a burst, and are then bounded in flight too.
func (g *Gate) selectLevel(class Class) Class {
	if class == Input && g.levels[Job].balance > maxIdleCost && g.inFlightCost < g.inFlightLimit {
		return Job
	}
	return class
}

func (g *Gate) hasCredit(class Class) bool {
	class = g.selectLevel(class)
	return g.levels[class].balance >= 0 && (class == Input || g.inFlightCost < g.inFlightLimit)
}

// chargeCost limits a debt to what the rate repays within MaxWait.
func (g *Gate) chargeCost(class Class, cost float64) {
	g.usageRate = max(g.usageRate+cost/usageWindow.Seconds(), 0)
	for ; class < classCount; class++ {
		g.levels[class].balance = max(g.levels[class].balance-cost, -g.rate*MaxWait.Seconds())
	}
}

// admitWaiters decides the work that has credit or is overdue, and schedules its next call. The caller holds mutex.
func (g *Gate) admitWaiters(now time.Time) {
	hasWaiters, delay := false, sampleInterval
	for class := Input; class < classCount; class++ {
		l := &g.levels[class]
		for len(l.queue) > 0 && (g.hasCredit(class) || !now.Before(l.queue[0].deadline)) {
			w := l.queue[0]
			l.queue = l.queue[1:]
			if w.work.IsRefusable && !g.hasCredit(class) && now.Sub(l.admissionTime) < MaxWait {
				w.outcome <- rpc.Errorf(rpc.Overloaded, "the shard has had no credit for a cost of %d within %v", w.work.Cost, MaxWait)
				continue
			}
			g.chargeCost(g.selectLevel(class), w.work.getTotalCost())
			l.admissionTime, g.inFlightCost = now, g.inFlightCost+w.work.getTotalCost()
			w.outcome <- nil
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
