package metadata

import (
	"sync"
	"time"
)

const (
	// pacingInterval separates the commands of a busy client.
	pacingInterval = 4 * time.Millisecond
	// A client is busy after two consecutive windows with busyItemCount mutations each, which is 1,200 a second.
	// So a single burst, such as one DeleteObjects, delays nothing.
	rateWindow    = 100 * time.Millisecond
	busyItemCount = 120
)

// pacer makes a busy client's commands to all shards leave together, so that they share packets. See journal/metadata-write-cost.md.
type pacer struct {
	mutex     sync.Mutex
	windowEnd time.Time
	// itemCounts has the current window and then the two before it.
	itemCounts [3]int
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

// waitForSlot returns at the next multiple of pacingInterval on the wall clock, so that
// the commands of other nodes tend to arrive at the same time and share a log entry.
func waitForSlot() {
	time.Sleep(pacingInterval - time.Duration(time.Now().UnixNano())%pacingInterval)
}
