package s3

import (
	"context"
	"net/http"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/mobula-store/mobula/internal/rpc"
)

const (
	// Requests that buffer at most smallBufferBytes are bounded by their count alone. Larger ones
	// share maxBufferBytes, so bulk transfers cannot starve small requests.
	smallBufferBytes = 64 << 10
	maxBufferBytes   = 2 << 30
	// streamBufferBytes estimates the memory of one streaming upload or download.
	streamBufferBytes = 4 << 20
	bufferWaitTimeout = time.Second
)

// admission bounds the number of requests in progress and the memory of their buffers.
// Reads have a limiter of their own, so that they continue while writes are overloaded or wait for a site.
type admission struct {
	reads, writes *limiter
	buffers       *semaphore.Weighted
}

func newAdmission(requestLimit int, bufferLimit int64) *admission {
	return &admission{reads: newLimiter(requestLimit), writes: newLimiter(requestLimit), buffers: semaphore.NewWeighted(bufferLimit)}
}

func (a *admission) selectLimiter(method string) *limiter {
	if method == http.MethodGet || method == http.MethodHead {
		return a.reads
	}
	return a.writes
}

func (a *admission) releaseRequest(method string, start time.Time, reservedBytes int64) {
	if reservedBytes > 0 {
		a.buffers.Release(reservedBytes)
	}
	a.selectLimiter(method).releaseRequest(start, time.Now(), reservedBytes == 0)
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
