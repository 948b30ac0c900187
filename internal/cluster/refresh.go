package cluster

import (
	"context"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
	"github.com/mobula-store/mobula/internal/consensus"
	"github.com/mobula-store/mobula/internal/rpc"
	"github.com/mobula-store/mobula/internal/wait"
)

// refreshTimeout bounds one read of the map, so that its callers learn the cause of a long outage.
const refreshTimeout = 3 * time.Second

// credentialRefreshInterval separates the periodic reads of a member that holds keys and grants.
const credentialRefreshInterval = time.Second

// refreshQueue coalesces linearizable reads. A caller joins only a read that has not been sent.
type refreshQueue struct {
	wake chan struct{}
	// confirmedAt is when the last successful read began.
	confirmedAt atomic.Pointer[time.Time]

	mutex     sync.Mutex
	next      *refresh
	lastError error
}

type refresh struct {
	done chan struct{}
	err  error
}

func (q *refreshQueue) joinNext() *refresh {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.next == nil {
		q.next = &refresh{done: make(chan struct{})}
		wait.Notify(q.wake)
	}
	return q.next
}

// explain returns the error of a caller whose ctx has ended.
func (q *refreshQueue) explain(ctx context.Context) error {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.lastError != nil {
		return q.lastError
	}
	return rpc.Errorf(rpc.Unreachable, "the control group has not answered: %w", ctx.Err())
}

// RefreshMap returns a map that includes every change confirmed before the call.
// It retries transient errors until ctx ends.
func (m *Member) RefreshMap(ctx context.Context) (*Map, error) {
	for {
		read := m.refreshes.joinNext()
		select {
		case <-read.done:
			if read.err == nil {
				return m.GetMap(), nil
			}
			if !rpc.IsTransient(read.err) {
				return nil, read.err
			}
		case <-ctx.Done():
			return nil, m.refreshes.explain(ctx)
		case <-m.ctx.Done():
			return nil, rpc.Errorf(rpc.NotReady, "node %q is shutting down", m.self.Name)
		}
	}
}

// GetMapAge returns a duration such that the cached map includes every change confirmed earlier than that.
func (m *Member) GetMapAge() time.Duration {
	if confirmedAt := m.refreshes.confirmedAt.Load(); confirmedAt != nil {
		return time.Since(*confirmedAt)
	}
	return math.MaxInt64
}

// runCredentialRefreshes keeps GetMapAge low. The watch proves nothing, since its replica may be cut off itself.
func (m *Member) runCredentialRefreshes() {
	for m.withCredentials && m.ctx.Err() == nil {
		wait.Pause(m.ctx, credentialRefreshInterval)
		_, _ = m.RefreshMap(m.ctx) // GetMapAge exposes a failure.
	}
}

func (m *Member) runRefreshes() {
	queue := &m.refreshes
	for {
		select {
		case <-queue.wake:
		case <-m.ctx.Done():
			return
		}
		queue.mutex.Lock()
		read := queue.next
		queue.next = nil
		queue.mutex.Unlock()

		read.err = m.readMap()

		queue.mutex.Lock()
		queue.lastError = read.err
		queue.mutex.Unlock()
		close(read.done)
	}
}

func (m *Member) readMap() error {
	startedAt := time.Now()
	delta, err := readCompleteDelta(m.buildCursor(), func(cursor *clusterpb.MapCursor) (*clusterpb.MapDelta, error) {
		ctx, cancel := context.WithTimeout(m.ctx, refreshTimeout)
		defer cancel()
		return consensus.Route(ctx, m.router, ControlGroup, func(ctx context.Context, replica rpc.NodeID) (*clusterpb.MapDelta, error) {
			return readMapMethod.Call(ctx, m.transport, replica, cursor)
		})
	})
	if err == nil {
		if m.applyDeltas(delta, nil).version < delta.Version {
			return m.refusal
		}
		m.refreshes.confirmedAt.Store(&startedAt)
	}
	return err
}
