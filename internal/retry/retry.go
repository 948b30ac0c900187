// Package retry is the policy for repeating a request inside the cluster.
//
//   - An attempt that replaces one on a failed node starts at once.
//   - Any other attempt that starts early, a hedge or an immediate retry elsewhere, needs a token from a Budget.
//   - Without one, and after a refusal for overload, the request waits for its Backoff.
//
// So an overload multiplies no client's requests by more than about 1.1.
package retry

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/mobula-store/mobula/internal/counter"
	"github.com/mobula-store/mobula/internal/wait"
)

const (
	// The mean of a Backoff doubles from minDelay to maxDelay.
	minDelay = 10 * time.Millisecond
	maxDelay = 250 * time.Millisecond

	// A Budget gains tokensPerRequest for each request, and tokensPerSecond so that an idle client can hedge too.
	tokensPerRequest = 0.1
	tokensPerSecond  = 5
	// maxTokenCount covers the requests that a busy gateway has in flight to one node.
	maxTokenCount = 200
)

var refusalCount = counter.Get("retries_over_budget")

// AddJitter returns a random duration from 0.5 to 1.5 times mean, so that clients that failed together do not return together.
func AddJitter(mean time.Duration) time.Duration { return mean/2 + rand.N(mean+1) }

// Backoff spaces the attempts of one request. The zero value is ready.
type Backoff struct{ mean time.Duration }

// NextDelay returns the wait before the next attempt.
func (b *Backoff) NextDelay() time.Duration {
	b.mean = min(max(2*b.mean, minDelay), maxDelay)
	return AddJitter(b.mean)
}

// Wait sleeps for NextDelay. It fails only if ctx ends.
func (b *Backoff) Wait(ctx context.Context) error { return wait.Sleep(ctx, b.NextDelay()) }

// Budget bounds one client's early attempts. The zero value is full, and it is safe for concurrent use.
type Budget struct {
	mutex      sync.Mutex
	spentCount float64
	refillTime time.Time
}

// RecordRequest precedes each first attempt.
func (b *Budget) RecordRequest() { b.RecordRequests(1) }

// RecordRequests is RecordRequest for an attempt that costs as much as count requests.
func (b *Budget) RecordRequests(count int) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.spentCount = max(b.spentCount-tokensPerRequest*float64(count), 0)
}

// TakeToken reports whether an early attempt may start.
func (b *Budget) TakeToken() bool { return b.TakeTokens(1) }

// TakeTokens is TakeToken for an attempt that costs as much as count requests.
func (b *Budget) TakeTokens(count int) bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	now := time.Now()
	b.spentCount, b.refillTime = max(b.spentCount-tokensPerSecond*now.Sub(b.refillTime).Seconds(), 0), now
	if b.spentCount+float64(count) > maxTokenCount {
		refusalCount.Add(1)
		return false
	}
	b.spentCount += float64(count)
	return true
}
