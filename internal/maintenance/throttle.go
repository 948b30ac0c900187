package maintenance

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/mobula-store/mobula/internal/blob"
	"github.com/mobula-store/mobula/internal/object"
)

const (
	// minCopyCost is the least number of bytes for which a throttle charges one copy.
	minCopyCost = 8 << 10
	// maxBurst is the unused time that a pacer makes up for.
	maxBurst = 50 * time.Millisecond
	// rateCheckInterval bounds the time until a changed rate applies.
	rateCheckInterval = time.Second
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
	mutex sync.Mutex
	// debt is the cost that the rate had not yet permitted at updateTime.
	debt       float64
	updateTime time.Time
	// refunded, unless nil, is closed by the next refund.
	refunded chan struct{}
}

func fixRate(costPerSecond float64) func() float64 { return func() float64 { return costPerSecond } }

func (p *pacer) waitForTurn(ctx context.Context, cost int64, costPerSecond float64) error {
	return p.waitAtVariableRate(ctx, cost, fixRate(costPerSecond))
}

// waitAtVariableRate serves concurrent callers in no order. A higher rate also shortens a wait that has begun.
func (p *pacer) waitAtVariableRate(ctx context.Context, cost int64, getRate func() float64) error {
	for ctx.Err() == nil {
		delay, refunded := p.tryCharge(cost, getRate())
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

// tryCharge charges cost, unless it returns a positive delay of at most rateCheckInterval.
func (p *pacer) tryCharge(cost int64, costPerSecond float64) (delay time.Duration, refunded <-chan struct{}) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	now := time.Now()
	p.debt = max(p.debt-now.Sub(p.updateTime).Seconds()*costPerSecond, -maxBurst.Seconds()*costPerSecond)
	p.updateTime = now
	if delay = time.Duration(min(p.debt/costPerSecond*float64(time.Second), float64(rateCheckInterval))); delay <= 0 {
		p.debt += float64(cost)
	} else if p.refunded == nil {
		p.refunded = make(chan struct{})
	}
	return delay, p.refunded
}

// refundCost returns the cost of work that was not done.
func (p *pacer) refundCost(cost int64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.debt -= float64(cost); p.refunded != nil {
		close(p.refunded)
		p.refunded = nil
	}
}

// transferPool runs transfers concurrently, within a rate and a bound on the bytes in flight. One goroutine owns it.
type transferPool struct {
	pacer   *pacer
	getRate func() float64
	// maxTransfersPerSecond is 0 for no limit.
	maxTransfersPerSecond float64
	weights               *semaphore.Weighted
	transfers             sync.WaitGroup

	mutex      sync.Mutex
	firstError error
}

func newTransferPool(shared *pacer, getRate func() float64) *transferPool {
	return &transferPool{pacer: shared, getRate: getRate, weights: semaphore.NewWeighted(poolWeight)}
}

// startTransfer waits for capacity and runs transfer in the background. It fails only if ctx ends.
func (p *transferPool) startTransfer(ctx context.Context, size int64, transfer func(context.Context) error) error {
	weight := min(max(size, minTransferWeight), maxTransferWeight)
	minCost := int64(minCopyCost)
	if p.maxTransfersPerSecond > 0 {
		minCost = max(minCost, int64(p.getRate()/p.maxTransfersPerSecond))
	}
	if err := p.pacer.waitAtVariableRate(ctx, max(size, minCost), p.getRate); err != nil {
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
				p.pacer.refundCost(max(size-minCost, 0))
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
