package object

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/mobula-store/mobula/internal/blob"
)

const (
	// maxRequestWait bounds the sum of a request's waits for the cluster.
	maxRequestWait = 9 * time.Second
	// minStepTimeout lets a request that makes progress finish after its deadline, and a failing step learn its cause.
	minStepTimeout = 500 * time.Millisecond
)

// RequestDeadline makes the steps of one request share maxRequestWait, instead of taking RequestTimeout each. It is safe for concurrent use.
type RequestDeadline struct {
	startedAt time.Time
	// extension is a time.Duration.
	extension atomic.Int64
	isCleared atomic.Bool
}

type requestDeadlineKey struct{}

// Begin starts the deadline, and returns ctx with it.
func (d *RequestDeadline) Begin(ctx context.Context) context.Context {
	d.startedAt = time.Now()
	return context.WithValue(ctx, requestDeadlineKey{}, d)
}

// ExcludeTime extends the deadline by the time since start, which was spent waiting for the client.
func (d *RequestDeadline) ExcludeTime(start time.Time) { d.extension.Add(int64(time.Since(start))) }

// ClearRequestDeadline precedes work that takes time in proportion to an object's size. Each later step has RequestTimeout.
func ClearRequestDeadline(ctx context.Context) {
	if deadline, found := ctx.Value(requestDeadlineKey{}).(*RequestDeadline); found {
		deadline.isCleared.Store(true)
	}
}

// getStepTimeout returns the timeout of the next wait for the cluster.
func getStepTimeout(ctx context.Context) time.Duration {
	deadline, found := ctx.Value(requestDeadlineKey{}).(*RequestDeadline)
	if !found || deadline.isCleared.Load() {
		return RequestTimeout
	}
	return min(deadline.computeRemainingTime(maxRequestWait), RequestTimeout)
}

// WithStepTimeout returns the context of the next wait for the cluster.
func WithStepTimeout(ctx context.Context) (context.Context, context.CancelFunc) {
	return context.WithTimeout(ctx, getStepTimeout(ctx))
}

// withTransferTimeout returns the context for creating the copies of a blob. A large one may take any time,
// unless a data site is unreachable when a small one would end.
func withTransferTimeout(ctx context.Context, size int64, areSitesReachable func() bool) (context.Context, context.CancelFunc) {
	if size <= blob.MaxSmallSize {
		return WithStepTimeout(ctx)
	}
	ctx, cancel := context.WithCancel(ctx)
	check := time.AfterFunc(getStepTimeout(ctx), func() {
		if !areSitesReachable() {
			cancel()
		}
	})
	ClearRequestDeadline(ctx)
	return ctx, func() {
		check.Stop()
		cancel()
	}
}

// WithTotalTimeout is context.WithTimeout for a timeout that counts from the start of ctx's request.
func WithTotalTimeout(ctx context.Context, timeout time.Duration) (context.Context, context.CancelFunc) {
	if deadline, found := ctx.Value(requestDeadlineKey{}).(*RequestDeadline); found {
		timeout = deadline.computeRemainingTime(timeout)
	}
	return context.WithTimeout(ctx, timeout)
}

func (d *RequestDeadline) computeRemainingTime(timeout time.Duration) time.Duration {
	return max(timeout+time.Duration(d.extension.Load())-time.Since(d.startedAt), minStepTimeout)
}
