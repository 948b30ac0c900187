package maintenance

import (
	"context"
	"errors"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/mobula-store/mobula/internal/blob"
	"github.com/mobula-store/mobula/internal/object"
	"github.com/mobula-store/mobula/internal/rpc"
)

const (
	// minCopyCost is the least number of bytes for which a throttle charges one copy.
	minCopyCost = 8 << 10
	// minLargeCost separates the two classes of a pacer.
	minLargeCost = 16 << 20
	// maxBurst is the unused time that a pacer makes up for.
	maxBurst = 50 * time.Millisecond
	// rateCheckInterval bounds the time until a changed rate applies.
	rateCheckInterval = time.Second
	// A pool runs defaultWindow small transfers at once, or 4 large ones.
	poolWeight        = 64 << 20
	defaultWindow     = 256
	maxTransferWeight = poolWeight / 4
	// backoffFactor multiplies the interval of a backoff.
	backoffFactor = 8
)

// minTransferRate is the rate in bytes per second below which a transfer or verification times out.
const minTransferRate = 1 << 20

// WithTransferTimeout bounds the transfer or verification of size bytes.
func WithTransferTimeout(ctx context.Context, size int64) (context.Context, context.CancelFunc) {
	return context.WithTimeout(ctx, 3*object.RequestTimeout+time.Duration(size/minTransferRate)*time.Second)
}

// pacer spaces operations to an average rate. An operation's cost delays the next one of its class, so a large copy
// holds up no small one. The classes share the rate equally while both have a debt. It is safe for concurrent use.
// Unlike rate.Limiter it accepts any cost, such as a copy of 5 TiB, starts the first operation at once, and takes the rate with each call.
type pacer struct {
	mutex sync.Mutex
	// debts has each class's cost that the rate had not yet permitted at updateTime.
	debts      [2]float64
	updateTime time.Time
	// refunded, unless nil, is closed by the next refund.
	refunded chan struct{}
}

// getCostClass returns an index of pacer.debts.
func getCostClass(cost int64) int {
	if cost < minLargeCost {
		return 0
	}
	return 1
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
	now, class := time.Now(), getCostClass(cost)
	own, other := &p.debts[class], &p.debts[1-class]
	budget := now.Sub(p.updateTime).Seconds() * costPerSecond
	payment := min(max(*other, 0), max(budget/2, budget-max(*own, 0)))
	*own, *other = max(*own-(budget-payment), -maxBurst.Seconds()*costPerSecond), *other-payment
	p.updateTime = now
	remainingCost := *own + min(*own, max(*other, 0))
	if delay = time.Duration(min(remainingCost/costPerSecond*float64(time.Second), float64(rateCheckInterval))); delay <= 0 {
		*own += float64(cost)
	} else if p.refunded == nil {
		p.refunded = make(chan struct{})
	}
	return delay, p.refunded
}

// refundCost reduces a charge of cost to keptCost, for work that was not done.
func (p *pacer) refundCost(cost, keptCost int64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.debts[getCostClass(cost)] -= float64(cost - keptCost); p.refunded != nil {
		close(p.refunded)
		p.refunded = nil
	}
}

// isIdle reports whether no operation has started or waited lately.
func (p *pacer) isIdle() bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return time.Since(p.updateTime) > 2*rateCheckInterval
}

// transferPool runs transfers concurrently, within a rate and a bound on the bytes in flight. One goroutine owns it.
type transferPool struct {
	pacer   *pacer
	getRate func() float64
	// window is the number of small transfers at once.
	window    int64
	weights   *semaphore.Weighted
	transfers sync.WaitGroup

	mutex      sync.Mutex
	firstError error
}

func newTransferPool(shared *pacer, getRate func() float64) *transferPool {
	return &transferPool{pacer: shared, getRate: getRate, window: defaultWindow, weights: semaphore.NewWeighted(poolWeight)}
}

// hasMovedNoBytes reports whether a transfer has failed for want of a source or a target.
func hasMovedNoBytes(err error) bool {
	code := rpc.GetCode(err)
	return blob.IsDamage(err) || code == rpc.NoSpace || code == rpc.SiteUnreachable
}

// startTransfer waits for capacity and runs transfer in the background. It fails only if ctx ends.
func (p *transferPool) startTransfer(ctx context.Context, size int64, transfer func(context.Context) error) error {
	weight, cost := min(max(size, poolWeight/p.window), maxTransferWeight), max(size, minCopyCost)
	if err := p.pacer.waitAtVariableRate(ctx, cost, p.getRate); err != nil {
		return err
	}
	if err := p.weights.Acquire(ctx, weight); err != nil {
		return err
	}
	p.transfers.Go(func() {
		defer p.weights.Release(weight)
		err := transfer(ctx)
		if hasMovedNoBytes(err) {
			p.pacer.refundCost(cost, minCopyCost)
		}
		p.mutex.Lock()
		defer p.mutex.Unlock()
		if p.firstError == nil && !errors.Is(err, errNoSpaceForExtraCopy) {
			p.firstError = err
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
