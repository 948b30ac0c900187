package client

import (
	"context"
	"io"
	"net/http"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"
)

const (
	healthPath = "/_mobula/health"
	readyPath  = "/_mobula/ready"
	// silenceInterval is how long a gateway may be silent before a waiting request probes it.
	silenceInterval = 250 * time.Millisecond
	// healthTimeout bounds that probe. Another gateway has to answer in half the time.
	healthTimeout = 750 * time.Millisecond
	// busyEndpointTimeout is the wait for any reply after which RoundRobin prefers other gateways.
	busyEndpointTimeout = 100 * time.Millisecond
	// recoveryInterval separates the readiness probes of a failed endpoint, and bounds each.
	recoveryInterval = 3 * time.Second
)

// clockOrigin lies a century back, so that it also precedes the clock of testing/synctest.
var clockOrigin = time.Now().Add(-100 * 365 * 24 * time.Hour)

// readClock returns a positive monotonic time in nanoseconds, for storage in atomics.
func readClock() int64 { return int64(time.Since(clockOrigin)) }

func measureAge(timestamp int64) time.Duration { return time.Duration(readClock() - timestamp) }

// endpoint is one gateway. Timestamps are from readClock; zero means never.
type endpoint struct {
	scheme, host string
	// isAddress is set if host is an IP address, which cannot be taken for a bucket's name.
	isAddress bool
	lastReply atomic.Int64
	// failedAt is the last failure or readiness probe of a failed endpoint, and zero for a working one.
	failedAt atomic.Int64
	// unansweredSince is the start of the first attempt since one last ended.
	unansweredSince atomic.Int64
	// unresponsiveAt is the end of the last health check that failed.
	unresponsiveAt atomic.Int64
	healthChecks   singleflight.Group
}

func (e *endpoint) isBusy() bool {
	since := e.unansweredSince.Load()
	return since != 0 && measureAge(since) > busyEndpointTimeout
}

// chooseEndpoint returns the first working endpoint after previous, which may be nil, or the next one if none works.
func (c *Client) chooseEndpoint(previous *endpoint) *endpoint {
	count := len(c.endpoints)
	if count == 1 {
		return c.endpoints[0]
	}
	first := slices.Index(c.endpoints, previous) + 1
	if previous == nil && c.config.RoundRobin {
		// A busy or failed endpoint loses its turn, so the others share its load. If all do, the rotation advances by one.
		for range count + 1 {
			first = int(c.rotation.Add(1) % uint64(count))
			if candidate := c.endpoints[first]; candidate == c.findWorkingEndpoint(first) && !candidate.isBusy() {
				break
			}
		}
	}
	return c.findWorkingEndpoint(first)
}

// findWorkingEndpoint searches from index first, and probes the failed endpoints that it passes. If none works, it returns that of first.
func (c *Client) findWorkingEndpoint(first int) *endpoint {
	count := len(c.endpoints)
	for step := range count {
		candidate := c.endpoints[(first+step)%count]
		failedAt := candidate.failedAt.Load()
		if failedAt == 0 {
			return candidate
		}
		if measureAge(failedAt) > recoveryInterval && candidate.failedAt.CompareAndSwap(failedAt, readClock()) {
			go func() {
				if c.probeEndpoint(context.Background(), candidate, readyPath, recoveryInterval) == http.StatusOK {
					candidate.failedAt.Store(0)
				}
			}()
		}
	}
	return c.endpoints[first%count]
}

// probeEndpoint returns the HTTP status of an unsigned GET, or 0 if there is no reply.
func (c *Client) probeEndpoint(ctx context.Context, target *endpoint, path string, timeout time.Duration) int {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, target.scheme+"://"+target.host+path, nil)
	if err != nil {
		return 0
	}
	response, err := c.transport.RoundTrip(request)
	if err != nil {
		return 0
	}
	_, _ = io.Copy(io.Discard, response.Body) // Lets the connection be reused.
	response.Body.Close()
	target.lastReply.Store(readClock())
	return response.StatusCode
}

// isUnresponsive distinguishes a paused or unreachable gateway from one that holds a request. It
// requires that another gateway answers, because otherwise the cause may be the client's own link.
// One failed check applies to all attempts that were waiting at its end.
func (c *Client) isUnresponsive(target *endpoint, waitingSince int64) bool {
	lastReply := target.lastReply.Load()
	if len(c.endpoints) == 1 || measureAge(lastReply) < silenceInterval {
		return false
	}
	if target.unresponsiveAt.Load() > max(waitingSince, lastReply) {
		return true
	}
	result, _, _ := target.healthChecks.Do("", func() (any, error) {
		start := readClock()
		ctx, cancel := context.WithCancel(context.Background())
		defer cancel()
		go func() {
			defer cancel()
			c.probeEndpoint(ctx, target, healthPath, progressTimeout)
		}()
		remainsSilent := func() bool {
			_ = sleep(ctx, healthTimeout/2) // An error means that the probe has ended.
			return target.lastReply.Load() < start
		}
		// The probe spans both waits, so one pause of this process cannot use up its time.
		hasFailed := remainsSilent() && c.isOtherResponsive(target) && remainsSilent()
		if hasFailed {
			target.unresponsiveAt.Store(readClock())
		}
		return hasFailed, nil
	})
	return result.(bool)
}

func (c *Client) isOtherResponsive(target *endpoint) bool {
	replies := make(chan bool, len(c.endpoints))
	for _, other := range c.endpoints {
		go func() {
			replies <- other != target && c.probeEndpoint(context.Background(), other, healthPath, healthTimeout/2) != 0
		}()
	}
	for range c.endpoints {
		if <-replies {
			return true
		}
	}
	return false
}

// isSilent reports whether target has sent nothing for progressTimeout, of which a health check takes the second half.
func (c *Client) isSilent(target *endpoint, waitingSince int64) bool {
	if measureAge(max(waitingSince, target.lastReply.Load())) < progressTimeout/2 {
		return false
	}
	result, _, _ := target.healthChecks.Do("silence", func() (any, error) {
		start := readClock()
		ctx, cancel := context.WithTimeout(context.Background(), progressTimeout/2)
		defer cancel()
		c.probeEndpoint(ctx, target, healthPath, progressTimeout)
		// A gateway that refuses the connection may be draining, and still finish the request.
		return ctx.Err() != nil && target.lastReply.Load() < start, nil
	})
	return result.(bool)
}

// hasConnected reports whether any gateway has ever replied.
func (c *Client) hasConnected() bool {
	return slices.ContainsFunc(c.endpoints, func(e *endpoint) bool { return e.lastReply.Load() != 0 })
}
