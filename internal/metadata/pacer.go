package metadata

import (
	"slices"
	"sync"
	"time"

	"github.com/mobula-store/mobula/internal/consensus"
	"github.com/mobula-store/mobula/internal/rpc"
)

const (
	// A client is busy after two consecutive windows with busyItemCount mutations each, which is 1,200 a second.
	// So a single burst, such as one DeleteObjects, delays nothing.
	rateWindow    = 100 * time.Millisecond
	busyItemCount = 120
)

// preparation builds requests, and returns the functions that queue them on their connections.
type preparation func() (sends []func())

// pacer makes a busy client's commands to all shards leave together, so that they share packets. See journal/metadata-write-cost.md.
type pacer struct {
	transport *rpc.Transport

	mutex     sync.Mutex
	windowEnd time.Time
	// itemCounts has the current window and then the two before it.
	itemCounts [3]int
	// scheduled has the preparations of the next tick.
	scheduled []preparation
}

// recordItems counts mutations, and reports whether the client is busy.
func (p *pacer) recordItems(count int) (isBusy bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if now := time.Now(); now.After(p.windowEnd) {
		if now.Sub(p.windowEnd) > rateWindow {
			p.itemCounts[0] = 0
		}
		p.windowEnd, p.itemCounts = now.Add(rateWindow), [3]int{0, p.itemCounts[0], p.itemCounts[1]}
	}
	p.itemCounts[0] += count
	return min(p.itemCounts[1], p.itemCounts[2]) >= busyItemCount
}

// schedule runs prepare at the next multiple of consensus.PacingInterval on the wall clock, so that the commands of other nodes
// tend to arrive at the same time and share a log entry. With isLast, it follows the tick's other preparations.
func (p *pacer) schedule(isLast bool, prepare preparation) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if len(p.scheduled) == 0 {
		time.AfterFunc(consensus.PacingInterval-time.Duration(time.Now().UnixNano())%consensus.PacingInterval, p.runTick)
	}
	if isLast {
		p.scheduled = append(p.scheduled, prepare)
	} else {
		p.scheduled = slices.Insert(p.scheduled, 0, prepare)
	}
}

// runTick builds all requests before it queues any, so that other senders' frames are held back only briefly.
func (p *pacer) runTick() {
	p.mutex.Lock()
	scheduled := p.scheduled
	p.scheduled = nil
	p.mutex.Unlock()
	var sends []func()
	for _, prepare := range scheduled {
		sends = append(sends, prepare()...)
	}
	p.transport.SendTogether(func() {
		for _, send := range sends {
			send()
		}
	})
}
