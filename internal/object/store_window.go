package object

// Small writes beyond the rate of a link or of the disks would queue there until all of them time out. So a writer
// limits the bytes that it is storing to what the path carries in targetStoreLatency. The excess waits here, where it
// costs nothing, and is then refused. See journal/narrow-link.md.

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
	maxWindowWait      = time.Second
	minWindowBytes     = blob.MaxSmallSize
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
	waiters list.List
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
	admitted := make(chan int64, 1)
	element := w.waiters.PushBack(&windowWaiter{size, admitted})
	w.mutex.Unlock()
	select {
	case backlogBytes = <-admitted:
		admitted <- backlogBytes
	case <-time.After(maxWindowWait):
	case <-ctx.Done():
	}
	if w.mutex.Lock(); len(admitted) > 0 {
		return <-admitted, nil
	}
	w.waiters.Remove(element)
	w.congestionEnd = time.Now().Add(congestionDuration)
	return 0, rpc.Errorf(rpc.Overloaded, "%w: %d bytes are being stored, and %d writes wait", ErrCongested, w.reservedBytes, w.waiters.Len())
}

func (w *storeWindow) releaseBytes(size int64) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for w.reservedBytes -= size; w.waiters.Len() > 0 && w.hasRoom(); {
		waiter := w.waiters.Remove(w.waiters.Front()).(*windowWaiter)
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
