package history

// A simulation pays CPU time for each request, and the requests that find bugs are those in flight when something fails or
// returns. So the clients of a paced workload run at full rate only in bursts, which the faults start. See journal/simulation.md.

import (
	"math/rand/v2"
	"sync"
	"time"
)

const (
	// Outside a burst, a paced client waits on average idleInterval plus idleSlowdown times its own interval.
	idleInterval = 2500 * time.Millisecond
	idleSlowdown = 32
	// pacedLargeWriteInterval replaces largeWriteInterval.
	pacedLargeWriteInterval = 8 * time.Second
	// pacedWritesPerDirectory replaces writesPerDirectory, and so shortens the listings and the jobs.
	pacedWritesPerDirectory = 80
	// pacedProbeKeyCount replaces probeKeyCount.
	pacedProbeKeyCount = 3
)

// BurstScope is the longest interval of the clients that a burst wakes for certain. It wakes one of N times that interval with a probability of 1/N.
type BurstScope time.Duration

// The scopes.
const (
	RequestClients = BurstScope(80 * time.Millisecond)
	JobClients     = BurstScope(jobInterval)
	AllClients     = BurstScope(pacedLargeWriteInterval)
)

type pacer struct {
	mutex    sync.Mutex
	burstEnd time.Time
	// burstStarted is closed and replaced by each burst.
	burstStarted chan struct{}
	scope        BurstScope
}

// StartBurst runs a paced workload at full rate for duration.
func (w *Workload) StartBurst(duration time.Duration, scope BurstScope) {
	p := &w.pacer
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if end := time.Now().Add(duration); end.After(p.burstEnd) {
		p.burstEnd = end
	}
	close(p.burstStarted)
	p.burstStarted, p.scope = make(chan struct{}), scope
}

func (p *pacer) getBurst() (isActive bool, scope BurstScope, started <-chan struct{}) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return time.Now().Before(p.burstEnd), p.scope, p.burstStarted
}

// waitForBurst delays the next step of a paced client, whose own interval is meanInterval, until a burst or its idle time has passed.
func (w *Workload) waitForBurst(meanInterval time.Duration, random *rand.Rand) {
	if !w.config.IsPaced {
		return
	}
	idle := time.NewTimer(time.Duration(random.Int64N(2 * int64(idleInterval+idleSlowdown*meanInterval))))
	defer idle.Stop()
	for {
		isActive, scope, started := w.pacer.getBurst()
		if isActive && random.Int64N(int64(meanInterval)+1) <= int64(scope) {
			return
		}
		select {
		case <-started:
		case <-idle.C:
			return
		case <-w.stopping.Done():
			return
		}
	}
}

// choosePaced returns pacedValue if w is paced, and otherwise value.
func choosePaced[Value any](w *Workload, value, pacedValue Value) Value {
	if w.config.IsPaced {
		return pacedValue
	}
	return value
}
