package metadata

import (
	"cmp"
	"context"
	"sync"
	"time"

	"github.com/mobula-store/mobula/internal/rpc"
)

const (
	// maxBatchesInFlight bounds one client's concurrent batches of one kind to one shard.
	maxBatchesInFlight = 24
	// A batch beyond maxImmediateBatchCount collects items for burstDelay, or until an earlier one is answered.
	// Otherwise a burst fills every slot with a few items, and its remainder waits for a whole round trip.
	maxImmediateBatchCount = 8
	burstDelay             = 1500 * time.Microsecond
	// maxQueuedBatchCount bounds the full batches that wait behind them.
	maxQueuedBatchCount = 256
	// A batch is full at maxBatchItemCount items or maxBatchSize bytes.
	maxBatchItemCount = 256
	maxBatchSize      = 256 << 10
)

// batcher sends the items that have queued as one request. Apart from the pacer and
// burstDelay, an item waits only while maxBatchesInFlight requests are unanswered.
type batcher[Item, Response any] struct {
	// ctx ends with the client.
	ctx context.Context
	// prepare builds a batch's request. done runs once after send, on another goroutine.
	prepare func(ctx context.Context, items []Item, recordFailure func(error), done func(Response, error)) (send func())
	// maxInFlightCount, unless zero, replaces maxBatchesInFlight.
	maxInFlightCount int
	// pacer, if set, is shared by the batchers of all shards.
	pacer *pacer

	mutex         sync.Mutex
	queue         []*batch[Item, Response]
	inFlightCount int
	// awaitsTick is set while the pacer has the batcher for its next tick.
	awaitsTick bool
	// cause is the most telling failure of an attempt since the last success.
	cause error
}

type batch[Item, Response any] struct {
	items []Item
	size  int
	// The request is cancelled when its last caller has left. cancel is set once it is sent.
	callerCount int
	cancel      context.CancelFunc

	done     chan struct{}
	response Response
	err      error
}

func (b *batcher[Item, Response]) hasFreeSlot() bool {
	return b.inFlightCount < cmp.Or(b.maxInFlightCount, maxBatchesInFlight)
}

// submitItem returns the response to the batch that carried item, and item's position in it.
func (b *batcher[Item, Response]) submitItem(ctx context.Context, item Item, size int) (response Response, position int, err error) {
	current, position, err := b.enqueueItem(item, size)
	if err == nil {
		response, err = b.waitForBatch(ctx, current)
	}
	return response, position, err
}

// enqueueItem does not block. Either waitForBatch or leaveBatch follows its success.
func (b *batcher[Item, Response]) enqueueItem(item Item, size int) (current *batch[Item, Response], position int, err error) {
	isPaced := b.pacer != nil && b.pacer.recordItems(1)
	b.mutex.Lock()
	if last := len(b.queue) - 1; last < 0 || len(b.queue[last].items) == maxBatchItemCount || b.queue[last].size+size > maxBatchSize {
		if len(b.queue) == maxQueuedBatchCount {
			b.mutex.Unlock()
			return nil, 0, b.explainFailure(rpc.Errorf(rpc.Overloaded, "%d batches wait for one metadata shard", maxQueuedBatchCount))
		}
		b.queue = append(b.queue, &batch[Item, Response]{done: make(chan struct{})})
		switch {
		case b.awaitsTick || !b.hasFreeSlot():
		case isPaced:
			b.awaitsTick = true
			b.pacer.schedule(false, func() []func() { return b.prepareBatches(true) })
		case b.inFlightCount >= maxImmediateBatchCount:
			time.AfterFunc(burstDelay, b.sendBatches)
		default:
			// The items that arrive until the goroutine runs share the batch.
			go b.sendBatches()
		}
	}
	current = b.queue[len(b.queue)-1]
	position = len(current.items)
	current.items = append(current.items, item)
	current.size += size
	current.callerCount++
	b.mutex.Unlock()
	return current, position, nil
}

func (b *batcher[Item, Response]) waitForBatch(ctx context.Context, current *batch[Item, Response]) (response Response, err error) {
	select {
	case <-current.done: // A staged write has waited already, and ctx.Done may have to allocate.
		return current.response, current.err
	default:
	}
	select {
	case <-current.done:
		return current.response, current.err
	case <-ctx.Done():
		b.leaveBatch(current)
		return response, b.explainFailure(rpc.Errorf(rpc.Unreachable, "metadata shard did not answer: %w", ctx.Err()))
	}
}

func (b *batcher[Item, Response]) leaveBatch(current *batch[Item, Response]) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if current.callerCount--; current.callerCount == 0 && current.cancel != nil {
		current.cancel()
	}
}

func (b *batcher[Item, Response]) sendBatches() {
	for _, send := range b.prepareBatches(false) {
		send()
	}
}

// prepareBatches takes the queued batches for which there is a slot. Those that await a tick are left to it.
func (b *batcher[Item, Response]) prepareBatches(isTick bool) (sends []func()) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.awaitsTick = b.awaitsTick && !isTick
	for len(b.queue) > 0 && b.hasFreeSlot() && !b.awaitsTick {
		current := b.queue[0]
		b.queue[0], b.queue = nil, b.queue[1:]
		if current.callerCount == 0 {
			continue
		}
		ctx, cancel := context.WithCancel(b.ctx)
		current.cancel = cancel
		b.inFlightCount++
		sends = append(sends, b.prepare(ctx, current.items, b.recordFailure, func(response Response, err error) { b.finishBatch(current, response, err) }))
	}
	return sends
}

func (b *batcher[Item, Response]) finishBatch(current *batch[Item, Response], response Response, err error) {
	current.response, current.err = response, err
	close(current.done)
	current.cancel()
	b.mutex.Lock()
	if b.inFlightCount--; err == nil {
		b.cause = nil
	}
	b.mutex.Unlock()
	b.sendBatches()
}

// recordFailure keeps a replica's explanation for callers that leave before their batch has ended.
func (b *batcher[Item, Response]) recordFailure(err error) {
	code := rpc.GetCode(err)
	if !rpc.IsTransient(err) || code == rpc.Unreachable {
		return
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.cause == nil || code != rpc.NotReady {
		b.cause = err
	}
}

func (b *batcher[Item, Response]) explainFailure(fallback error) error {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.cause != nil {
		return b.cause
	}
	return fallback
}
