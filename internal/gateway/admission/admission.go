// Package admission bounds what a gateway's clients can occupy: the requests that wait for the cluster, the memory
// of requests, and the time for which a connection may stall. A slow client occupies only memory, and only its user's share.
package admission

import (
	"context"
	"io"
	"net/http"
	"time"

	"github.com/mobula-store/mobula/internal/rpc"
)

// Controller holds the limits of one gateway.
type Controller struct {
	// Reads have a limiter of their own, so that they continue while writes are overloaded or wait for a site.
	reads, writes *limiter
	memory        *memoryBudget
}

// NewController returns the default limits.
func NewController() *Controller { return newController(maxConcurrentRequests, maxMemoryBytes) }

func newController(requestLimit int, memoryLimit int64) *Controller {
	return &Controller{reads: newLimiter(requestLimit), writes: newLimiter(requestLimit), memory: newMemoryBudget(memoryLimit)}
}

// SetCPUSignal limits the rate of refusals while lacksCPU is true. It precedes all requests.
func (c *Controller) SetCPUSignal(lacksCPU func() bool) {
	for _, l := range []*limiter{c.reads, c.writes} {
		l.lacksCPU, l.maxHeldCount = lacksCPU, getConnectionLimit()/2
	}
}

// Ticket is what one request occupies, until Release.
type Ticket struct {
	controller *Controller
	response   http.ResponseWriter
	// UserID is set after authentication, and before any reservation.
	UserID uint64

	limiter *limiter
	start   time.Time
	// clientDuration is the time spent in reading the request's body and writing the response.
	clientDuration time.Duration
	reservation    reservation
}

// NewTicket returns a ticket that occupies nothing.
func (c *Controller) NewTicket(response http.ResponseWriter) Ticket {
	return Ticket{controller: c, response: response}
}

// Admit counts the request toward the limit of reads or of writes, or fails with Overloaded within maxHoldDelay.
// hasBackoff means that the client is known to wait before it retries.
func (t *Ticket) Admit(method string, hasBackoff bool) error {
	selected := t.controller.writes
	if method == http.MethodGet || method == http.MethodHead {
		selected = t.controller.reads
	}
	if err := selected.admitRequest(hasBackoff); err != nil {
		return err
	}
	t.limiter, t.start = selected, time.Now()
	return nil
}

// Release frees what the request occupies.
func (t *Ticket) Release() {
	if t.limiter != nil {
		t.limiter.releaseRequest(t.start.Add(t.clientDuration), time.Now(), t.reservation.size <= SmallBytes)
	}
	if t.reservation.size > 0 {
		t.controller.memory.release(t.reservation)
	}
	t.limiter, t.reservation = nil, reservation{}
}

// ReserveMemory raises the request's reservation to size bytes, or fails with Overloaded.
func (t *Ticket) ReserveMemory(ctx context.Context, purpose Purpose, size int64) error {
	if size <= t.reservation.size {
		return nil
	}
	if size <= SmallBytes {
		purpose, size = purposeSmall, max(size, minReservationBytes)
	}
	next := reservation{account{t.UserID, purpose}, size}
	if err := t.controller.memory.replace(ctx, t.reservation, next); err != nil {
		return err
	}
	t.reservation = next
	return nil
}

// ReserveSpareMemory is ReserveMemory for a request that can continue without it. It fails at once unless the gateway has memory to spare.
func (t *Ticket) ReserveSpareMemory(purpose Purpose, size int64) error {
	if next := (reservation{account{t.UserID, purpose}, size}); size > t.reservation.size {
		if !t.controller.memory.tryReplace(t.reservation, next, minSpareBytes) {
			return rpc.Errorf(rpc.Overloaded, "the gateway has no %d bytes to spare", size)
		}
		t.reservation = next
	}
	return nil
}

// GetReservedBytes returns the size of the request's reservation.
func (t *Ticket) GetReservedBytes() int64 { return t.reservation.size }

// ReadBody reads from the request's body, with the idle timeout.
func (t *Ticket) ReadBody(body io.Reader, buffer []byte) (int, error) {
	start := t.beginClientWait()
	defer t.endClientWait(start)
	connection := http.NewResponseController(t.response)
	_ = connection.SetReadDeadline(start.Add(idleTimeout)) // It fails only if the connection is closed, as Read then does.
	count, err := body.Read(buffer)
	if err == io.EOF { //nolint:errorlint // A wrapped EOF is a truncated body.
		// The server keeps reading to detect a disconnect; a deadline would cancel the request.
		_ = connection.SetReadDeadline(time.Time{})
	}
	return count, err
}

// WriteBody writes to the response.
func (t *Ticket) WriteBody(data []byte) (int, error) {
	defer t.endClientWait(t.beginClientWait())
	return t.response.Write(data)
}

func (t *Ticket) beginClientWait() time.Time {
	if t.limiter != nil {
		t.limiter.clientWaitCount.Add(1)
	}
	return time.Now()
}

func (t *Ticket) endClientWait(start time.Time) {
	if t.clientDuration += time.Since(start); t.limiter != nil {
		t.limiter.clientWaitCount.Add(-1)
	}
}
