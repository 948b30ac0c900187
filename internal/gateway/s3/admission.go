package s3

import (
	"context"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/mobula-store/mobula/internal/rpc"
)

const (
	// maxConcurrentRequests holds a gateway's share of the peak write rate through a leader election.
	maxConcurrentRequests = 16384
	// Requests that buffer at most smallBufferBytes are bounded by their count alone. Larger ones
	// share maxBufferBytes, so bulk transfers cannot starve small requests.
	smallBufferBytes = 64 << 10
	maxBufferBytes   = 2 << 30
	// streamBufferBytes estimates the memory of one streaming upload or download.
	streamBufferBytes = 4 << 20
	bufferWaitTimeout = time.Second
)

// admission bounds the number of requests in progress and the memory of their buffers.
type admission struct {
	requestLimit int64
	requestCount atomic.Int64
	buffers      *semaphore.Weighted
}

func newAdmission(requestLimit, bufferLimit int64) *admission {
	return &admission{requestLimit: requestLimit, buffers: semaphore.NewWeighted(bufferLimit)}
}

func (a *admission) admitRequest() error {
	if a.requestCount.Add(1) > a.requestLimit {
		a.requestCount.Add(-1)
		return rpc.Errorf(rpc.Overloaded, "the gateway is overloaded: %d requests are in progress", a.requestLimit)
	}
	return nil
}

func (a *admission) releaseRequest(reservedBytes int64) {
	if reservedBytes > 0 {
		a.buffers.Release(reservedBytes)
	}
	a.requestCount.Add(-1)
}

// reserveMemory raises the request's reservation to size bytes, until the request ends.
func (e *exchange) reserveMemory(size int64) error {
	missing := size - e.reservedBytes
	if size <= smallBufferBytes || missing <= 0 {
		return nil
	}
	if !e.admission.buffers.TryAcquire(missing) {
		ctx, cancel := context.WithTimeout(e.ctx, bufferWaitTimeout)
		defer cancel()
		if e.admission.buffers.Acquire(ctx, missing) != nil {
			return rpc.Errorf(rpc.Overloaded, "the gateway is overloaded: no buffer of %d bytes became free within %s", size, bufferWaitTimeout)
		}
	}
	e.reservedBytes = size
	return nil
}

// reserveStream reserves the memory to transfer size bytes, or an unknown number if size is negative.
func (e *exchange) reserveStream(size int64) error {
	if size < 0 || size > streamBufferBytes {
		size = streamBufferBytes
	}
	return e.reserveMemory(size)
}
