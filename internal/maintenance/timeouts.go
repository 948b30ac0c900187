package maintenance

import (
	"context"
	"time"
)

// minTransferRate is the rate in bytes per second below which a transfer or verification times out.
const minTransferRate = 1 << 20

func withTransferTimeout(ctx context.Context, size int64) (context.Context, context.CancelFunc) {
	return context.WithTimeout(ctx, 3*requestTimeout+time.Duration(size/minTransferRate)*time.Second)
}

// scanWithTimeout fails a scan that waits longer than requestTimeout for a page. The time in visit does not count.
func scanWithTimeout[Row any](ctx context.Context, scan func(context.Context, func([]Row) error) error, visit func([]Row) error) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	timer := time.AfterFunc(requestTimeout, cancel)
	defer timer.Stop()
	return scan(ctx, func(page []Row) error {
		timer.Stop()
		defer timer.Reset(requestTimeout)
		return visit(page)
	})
}
