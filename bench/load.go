package bench

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/client"
)

// maxOpenRequests bounds an open-loop client's connections. A request past it counts as an error.
const maxOpenRequests = 8192

var errBacklog = errors.New("too many requests in flight")

// Load says how requests are issued.
type Load struct {
	// Rate is the requests per second of an open loop. If it is zero, Concurrency requests are kept in flight.
	Rate        float64
	Concurrency int
	// Warmup precedes Duration and is not recorded.
	Warmup, Duration time.Duration
}

// requestFunction sends request number index. It returns the request's error, or a wrong answer, which ends the run.
type requestFunction func(ctx context.Context, index int) (requestErr, wrongAnswer error)

// runLoad issues requests until load.Duration has passed or stop is closed, and records them by site.
func (t *Target) runLoad(ctx context.Context, load Load, stop <-chan struct{}, report *Report, name string, send requestFunction) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	start := time.Now()
	measured := start.Add(load.Warmup)
	isRunning := func(scheduled time.Time) bool {
		select {
		case <-stop:
			return false
		default:
			return ctx.Err() == nil && scheduled.Sub(measured) < load.Duration
		}
	}
	siteNames := make([]string, len(t.sites))
	for index, site := range t.sites {
		siteNames[index] = name + " " + site
	}
	runRequest := func(index int, scheduled time.Time) {
		err, wrongAnswer := send(ctx, index)
		if wrongAnswer != nil {
			cancel(wrongAnswer)
		}
		if !scheduled.Before(measured) || err != nil {
			report.recordRequest(scheduled, err, name, siteNames[index%len(siteNames)])
		}
		if interval := t.config.Interval; interval > 0 {
			report.recordRequest(scheduled, err, fmt.Sprintf("%s at %05.1f s", name, scheduled.Sub(start).Truncate(interval).Seconds()))
		}
		if client.GetErrorCode(err) == api.CodeSlowDown {
			report.recordRequest(scheduled, nil, name+" SlowDown")
		}
	}

	var group sync.WaitGroup
	if load.Rate == 0 {
		var next atomic.Int64
		for range load.Concurrency {
			group.Go(func() {
				for now := time.Now(); isRunning(now); now = time.Now() {
					runRequest(int(next.Add(1))-1, now)
				}
			})
		}
		group.Wait()
		return context.Cause(ctx)
	}

	getScheduledTime := func(index int) time.Time {
		return start.Add(time.Duration(float64(index) / load.Rate * float64(time.Second)))
	}
	indexes := make(chan int)
	for index, workerCount := 0, 0; isRunning(getScheduledTime(index)); index++ {
		time.Sleep(time.Until(getScheduledTime(index)))
		select {
		case indexes <- index:
		default:
			if workerCount == maxOpenRequests {
				report.recordRequest(getScheduledTime(index), errBacklog, name)
				continue
			}
			workerCount++
			group.Go(func() {
				for next, open := index, true; open; next, open = <-indexes {
					runRequest(next, getScheduledTime(next))
				}
			})
		}
	}
	close(indexes)
	group.Wait()
	return context.Cause(ctx)
}
