package maintenance

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/mobula-store/mobula/internal/object"
	"github.com/mobula-store/mobula/internal/wait"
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
}

func (p *pacer) waitForTurn(ctx context.Context, cost int64, costPerSecond float64) error {
	p.mutex.Lock()
	startTime := p.nextTime
	if earliest := time.Now().Add(-maxBurst); startTime.Before(earliest) {
		startTime = earliest
	}
	p.nextTime = startTime.Add(time.Duration(float64(cost) / costPerSecond * float64(time.Second)))
	p.mutex.Unlock()
	wait.Pause(ctx, time.Until(startTime))
	return ctx.Err()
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
