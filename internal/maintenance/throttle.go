package maintenance

import (
	"github.com/mobula-store/mobula/internal/blob"

	"context"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/mobula-store/mobula/internal/object"
)

const (
	// minCopyCost is the least number of bytes for which a throttle charges one copy.
	minCopyCost = 8 << 10
	// maxBurst is the unused time that a pacer makes up for.
	maxBurst = 50 * time.Millisecond
	// A pool runs 256 small transfers at once, or 4 large ones.
	poolWeight        = 64 << 20
	minTransferWeight = poolWeight / 256
	maxTransferWeight = poolWeight / 4
	// backoffFactor multiplies the interval of a backoff.
	backoffFactor = 8
)

// minTransferRate is the rate in bytes per second below which a transfer or verification times out.
const minTransferRate = 1 << 20

func withTransferTimeout(ctx context.Context, size int64) (context.Context, context.CancelFunc) {
	return context.WithTimeout(ctx, 3*object.RequestTimeout+time.Duration(size/minTransferRate)*time.Second)
}

// pacer spaces operations to an average rate. An operation's cost delays the next one. It is safe for concurrent use.
// Unlike rate.Limiter it accepts any cost, such as a copy of 5 TiB, starts the first operation at once, and takes the rate with each call.
type pacer struct {
	mutex    sync.Mutex
	nextTime time.Time
	// refunded, unless nil, is closed by the next refund.
	refunded chan struct{}
}

func convertCost(cost int64, costPerSecond float64) time.Duration {
	return time.Duration(float64(cost) / costPerSecond * float64(time.Second))
}

// waitForTurn serves concurrent callers in no order.
func (p *pacer) waitForTurn(ctx context.Context, cost int64, costPerSecond float64) error {
	for ctx.Err() == nil {
		delay, refunded := p.tryCharge(convertCost(cost, costPerSecond))
		if delay <= 0 {
			break
		}
		select {
		case <-time.After(delay):
		case <-refunded:
		case <-ctx.Done():
		}
	}
	return ctx.Err()
}

// tryCharge charges duration, unless it returns a positive delay.
func (p *pacer) tryCharge(duration time.Duration) (delay time.Duration, refunded <-chan struct{}) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if delay = time.Until(p.nextTime); delay <= 0 {
		p.nextTime = time.Now().Add(max(delay, -maxBurst) + duration)
	} else if p.refunded == nil {
		p.refunded = make(chan struct{})
	}
	return delay, p.refunded
}

// refundCost returns the cost of work that was not done.
func (p *pacer) refundCost(cost int64, costPerSecond float64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.nextTime = p.nextTime.Add(-convertCost(cost, costPerSecond)); p.refunded != nil {
		close(p.refunded)
		p.refunded = nil
	}
}

// transferPool runs transfers concurrently, within a rate and a bound on the bytes in flight. One goroutine owns it.
type transferPool struct {
	pacer          *pacer
	bytesPerSecond float64
	minCost        int64
	weights        *semaphore.Weighted
	transfers      sync.WaitGroup

	mutex      sync.Mutex
	firstError error
}

func newTransferPool(shared *pacer, bytesPerSecond float64) *transferPool {
	return &transferPool{pacer: shared, bytesPerSecond: bytesPerSecond, minCost: minCopyCost, weights: semaphore.NewWeighted(poolWeight)}
}

// startTransfer waits for capacity and runs transfer in the background. It fails only if ctx ends.
func (p *transferPool) startTransfer(ctx context.Context, size int64, transfer func(context.Context) error) error {
	weight := min(max(size, minTransferWeight), maxTransferWeight)
	if err := p.pacer.waitForTurn(ctx, max(size, p.minCost), p.bytesPerSecond); err != nil {
		return err
	}
	if err := p.weights.Acquire(ctx, weight); err != nil {
		return err
	}
	p.transfers.Go(func() {
		defer p.weights.Release(weight)
		if err := transfer(ctx); err != nil {
			// A blob without an intact copy must not delay the repair of the others.
			if blob.IsDamage(err) {
				p.pacer.refundCost(max(size-p.minCost, 0), p.bytesPerSecond)
			}
			p.mutex.Lock()
			defer p.mutex.Unlock()
			if p.firstError == nil {
				p.firstError = err
			}
		}
	})
	return nil
}

// waitForTransfers returns the first error of any transfer.
func (p *transferPool) waitForTransfers() error {
	p.transfers.Wait()
	return p.firstError
}

// backoff schedules work that recurs at growing intervals. The zero value is due.
type backoff struct {
	dueTime  time.Time
	interval time.Duration
}

func (b *backoff) isDue() bool { return !time.Now().Before(b.dueTime) }

func (b *backoff) postpone(minInterval, maxInterval time.Duration) {
	b.interval = min(max(b.interval*backoffFactor, minInterval), maxInterval)
	b.dueTime = time.Now().Add(b.interval)
}
