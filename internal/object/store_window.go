package object

// Small writes beyond the rate of a link or of the disks would queue there until all of them time out. So a writer
// limits the bytes that it is storing to what the path carries in targetStoreLatency. The excess waits here, where it
// costs nothing. A burst may wait for most of a request's time, and an overload is refused early. See journal/narrow-link.md.

import (
	"container/list"
	"context"
	"errors"
	"sync"
	"time"

	"github.com/mobula-store/mobula/internal/blob"
	"github.com/mobula-store/mobula/internal/rpc"
)

const (
	targetStoreLatency = time.Second
	// A write waits for up to maxBurstWait, or for maxOverloadWait during an overload.
	maxBurstWait    = RequestTimeout - targetStoreLatency
	maxOverloadWait = time.Second
	minWindowBytes  = blob.MaxSmallSize
	// The path counts as congested for congestionDuration after a write that exceeded targetStoreLatency or was refused.
	congestionDuration = 5 * time.Second
)

// ErrCongested is the cause of an Overloaded error if the storage nodes answer, but more slowly than this node writes.
var ErrCongested = errors.New("the link between the sites or the storage nodes cannot keep up with the writes")

// storeWindow has no limit until a write has exceeded targetStoreLatency.
type storeWindow struct {
	mutex sync.Mutex
	// limitBytes is 0 without a limit. The last admitted write may exceed it.
	limitBytes, reservedBytes int64
	congestionEnd             time.Time
	// waiters holds elements of type *windowWaiter, oldest first.
	waiters      list.List
	waitingBytes int64
	// The remaining fields are reset when waiters becomes non-empty. burstBytes is the peak of waitingBytes until burstEnd.
	burstEnd   time.Time
	burstBytes int64
	// isOverloaded is set once a wait has timed out, or the queue has grown after burstEnd. A fixed number of clients cannot cause the latter.
	isOverloaded bool
}

type windowWaiter struct {
	size int64
	// admitted receives reservedBytes.
	admitted chan int64
}

func (w *storeWindow) hasRoom() bool { return w.limitBytes == 0 || w.reservedBytes < w.limitBytes }

// reserveBytes returns the bytes that are reserved, including size. Unless it fails, releaseBytes must follow.
func (w *storeWindow) reserveBytes(ctx context.Context, size int64) (backlogBytes int64, err error) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.waiters.Len() == 0 && w.hasRoom() {
		w.reservedBytes += size
		return w.reservedBytes, nil
	}
	start, admitted := time.Now(), make(chan int64, 1)
	element := w.addWaiter(&windowWaiter{size, admitted}, start)
	for isExpired := false; !isExpired; {
		w.mutex.Unlock()
		select {
		case backlogBytes = <-admitted:
			admitted <- backlogBytes
		case <-time.After(maxOverloadWait):
		case <-ctx.Done():
		}
		if w.mutex.Lock(); len(admitted) > 0 {
			return <-admitted, nil
		}
		w.isOverloaded = w.isOverloaded || time.Since(start) >= maxBurstWait
		isExpired = w.isOverloaded || ctx.Err() != nil
	}
	w.removeWaiter(element)
	w.congestionEnd = time.Now().Add(congestionDuration)
	return 0, rpc.Errorf(rpc.Overloaded, "%w: %d bytes are being stored, and %d writes wait", ErrCongested, w.reservedBytes, w.waiters.Len())
}

func (w *storeWindow) addWaiter(waiter *windowWaiter, now time.Time) *list.Element {
	if w.waiters.Len() == 0 {
		w.burstEnd, w.burstBytes, w.isOverloaded = now.Add(maxBurstWait), 0, false
	}
	if w.waitingBytes += waiter.size; now.Before(w.burstEnd) {
		w.burstBytes = max(w.burstBytes, w.waitingBytes)
	} else if w.waitingBytes > w.burstBytes+w.limitBytes {
		w.isOverloaded = true
	}
	return w.waiters.PushBack(waiter)
}

func (w *storeWindow) removeWaiter(element *list.Element) *windowWaiter {
	waiter := w.waiters.Remove(element).(*windowWaiter)
	w.waitingBytes -= waiter.size
	return waiter
}

func (w *storeWindow) releaseBytes(size int64) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for w.reservedBytes -= size; w.waiters.Len() > 0 && w.hasRoom(); {
		waiter := w.removeWaiter(w.waiters.Front())
		w.reservedBytes += waiter.size
		waiter.admitted <- w.reservedBytes
	}
}

// recordLatency precedes releaseBytes. A slow write shows the path's rate, since the path has carried its backlog meanwhile.
// Quick writes double the limit in each round trip.
func (w *storeWindow) recordLatency(size, backlogBytes int64, latency time.Duration) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	ratio := float64(latency) / float64(targetStoreLatency)
	if ratio > 1 {
		limitBytes := max(int64(float64(backlogBytes)/ratio), minWindowBytes)
		if w.limitBytes == 0 || limitBytes < w.limitBytes {
			w.limitBytes = limitBytes
		}
		w.congestionEnd = time.Now().Add(congestionDuration)
	} else if w.limitBytes > 0 {
		w.limitBytes += int64(float64(size) * (1 - ratio))
	}
}

func (w *storeWindow) isCongested() bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return time.Now().Before(w.congestionEnd)
}
