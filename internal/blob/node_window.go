package blob

// The chunks that uploads have in flight beyond a path's capacity wait in the queues of its links and its disk, and small
// copies and Raft packets wait behind them. So while a client also sends small copies, all its uploads to one node share a
// window that keeps that queue near queueDelayTarget, as LEDBAT does (RFC 6817). The window shrinks only while the
// uploads' own chunks are delayed, so the path stays busy. See journal/large-blobs.md.

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/mobula-store/mobula/internal/rpc"
)

const (
	queueDelayTarget = 10 * time.Millisecond
	// The window applies for sharedPathDuration after a small copy.
	sharedPathDuration = time.Second
	// A chunk is sent after maxWindowWait in any case, so that its writer notices a node that has stalled.
	maxWindowWait = 500 * time.Millisecond
	// A window that was unused for windowLifetime starts anew.
	windowLifetime = 10 * time.Second

	initialNodeWindowChunks = 4
	maxNodeWindowChunks     = sharedWindowBytes / chunkSize
)

// nodeWindow bounds one client's chunks in flight to one node.
type nodeWindow struct {
	mutex         sync.Mutex
	limit         float64
	inFlightCount int
	// minLatency is that of a full chunk without a queue.
	minLatency  time.Duration
	lastUseTime time.Time
	// waiters is in order of arrival. Closing one passes it a slot.
	waiters []chan struct{}
}

// acquireNodeWindow returns nil if no window applies. Otherwise its releaseSlot must follow, even if ctx has ended.
func (c *Client) acquireNodeWindow(ctx context.Context, node rpc.NodeID) *nodeWindow {
	if last := c.lastPutTime.Load(); last == nil || time.Since(*last) > sharedPathDuration {
		return nil
	}
	stored, _ := c.nodeWindows.LoadOrStore(node, &nodeWindow{})
	window := stored.(*nodeWindow)
	if granted := window.requestSlot(time.Now()); granted != nil {
		select {
		case <-granted:
		case <-ctx.Done():
		case <-time.After(maxWindowWait):
		}
		window.forceSlot(granted)
	}
	return window
}

// requestSlot returns nil if it has taken a slot.
func (w *nodeWindow) requestSlot(now time.Time) (granted chan struct{}) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if now.Sub(w.lastUseTime) > windowLifetime {
		w.limit, w.minLatency = initialNodeWindowChunks, time.Hour
	}
	if w.lastUseTime = now; w.inFlightCount < int(w.limit) {
		w.inFlightCount++
		return nil
	}
	granted = make(chan struct{})
	w.waiters = append(w.waiters, granted)
	return granted
}

// forceSlot takes a slot beyond the limit, unless granted has received one.
func (w *nodeWindow) forceSlot(granted chan struct{}) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if index := slices.Index(w.waiters, granted); index >= 0 {
		w.waiters = slices.Delete(w.waiters, index, index+1)
		w.inFlightCount++
	}
}

// releaseSlot takes the latency of a full chunk that was acknowledged, and otherwise zero. It does nothing to a nil window.
func (w *nodeWindow) releaseSlot(latency time.Duration) {
	if w == nil {
		return
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if latency > 0 {
		if w.minLatency = min(w.minLatency, latency); latency > w.minLatency+queueDelayTarget {
			w.limit = max(w.limit-0.5, minWindowChunks)
		} else if w.inFlightCount >= int(w.limit) {
			w.limit = min(w.limit+0.5, maxNodeWindowChunks)
		}
	}
	for w.inFlightCount--; len(w.waiters) > 0 && w.inFlightCount < int(w.limit); w.inFlightCount++ {
		close(w.waiters[0])
		w.waiters = w.waiters[1:]
	}
}
