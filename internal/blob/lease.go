package blob

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/mobula-store/mobula/internal/blob/blobpb"
	"github.com/mobula-store/mobula/internal/rpc"
)

const (
	// maxLeaseCount bounds the readers, and separately the uploads, of one store.
	maxLeaseCount = 100_000
	// defaultRenewalInterval allows several lost renewals within tuning.leaseTimeout.
	defaultRenewalInterval = 5 * time.Second
	// A lease's timeout passes in leaseStepCount steps. A pause of this process, during which renewals wait in socket buffers, takes only one.
	leaseStepCount = 10
)

// leaseTable holds resources for remote clients, and releases those that are not renewed.
type leaseTable[Resource interface{ release() }] struct {
	timeout time.Duration
	mutex   sync.Mutex
	leases  map[uint64]*lease[Resource]
}

type lease[Resource any] struct {
	resource Resource
	timer    *time.Timer
	// silentStepCount counts the steps since the last renewal.
	silentStepCount int
}

func newLeaseTable[Resource interface{ release() }](timeout time.Duration) *leaseTable[Resource] {
	return &leaseTable[Resource]{timeout: timeout, leases: map[uint64]*lease[Resource]{}}
}

// renew extends lease id and reports whether it exists. use, if not nil, runs before the resource can be released.
func (t *leaseTable[Resource]) renew(id uint64, use func(Resource)) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	existing, found := t.leases[id]
	if found {
		existing.silentStepCount = 0
		existing.timer.Reset(t.timeout / leaseStepCount)
		if use != nil {
			use(existing.resource)
		}
	}
	return found
}

// acquire returns the resource of lease id, which it creates if necessary. create must not block.
func (t *leaseTable[Resource]) acquire(id uint64, create func() Resource) (resource Resource, _ error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	existing, found := t.leases[id]
	if !found {
		if len(t.leases) >= maxLeaseCount {
			return resource, rpc.Errorf(rpc.Overloaded, "node has reached its limit of %d open transfers", maxLeaseCount)
		}
		existing = &lease[Resource]{resource: create(), timer: time.AfterFunc(t.timeout/leaseStepCount, func() { t.countStep(id) })}
		t.leases[id] = existing
	}
	return existing.resource, nil
}

// countStep releases lease id after its last step.
func (t *leaseTable[Resource]) countStep(id uint64) {
	t.mutex.Lock()
	existing := t.leases[id]
	hasExpired := existing != nil && existing.silentStepCount == leaseStepCount-1
	if existing != nil && !hasExpired {
		existing.silentStepCount++
		existing.timer.Reset(t.timeout / leaseStepCount)
	}
	t.mutex.Unlock()
	if hasExpired {
		t.release(id)
	}
}

func (t *leaseTable[Resource]) countLeases() int {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return len(t.leases)
}

// take ends lease id and makes the caller responsible for releasing its resource.
func (t *leaseTable[Resource]) take(id uint64) (resource Resource, found bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	existing, found := t.leases[id]
	if found {
		existing.timer.Stop()
		delete(t.leases, id)
		resource = existing.resource
	}
	return resource, found
}

func (t *leaseTable[Resource]) release(id uint64) {
	if resource, found := t.take(id); found {
		resource.release()
	}
}

// heldLease is the client's side of a lease. It is renewed until it is released or its context ends.
type heldLease struct {
	client  *Client
	node    rpc.NodeID
	request *blobpb.LeaseRequest

	mutex sync.Mutex
	timer *time.Timer
	// stopWatching is nil once the lease has ended.
	stopWatching func() bool
}

// holdLease starts renewing a new lease. id is the copy that a reader holds, or nil for an upload.
func (c *Client) holdLease(ctx context.Context, node rpc.NodeID, id *blobpb.WriteID) *heldLease {
	l := &heldLease{client: c, node: node, request: &blobpb.LeaseRequest{Lease: rand.Uint64() | 1, Id: id}}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.timer = time.AfterFunc(c.renewalInterval, l.renew)
	l.stopWatching = context.AfterFunc(ctx, l.release)
	return l
}

func (l *heldLease) renew() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.stopWatching != nil {
		_ = renewMethod.Send(l.client.transport, l.node, l.request) // The next renewal replaces a lost one.
		l.timer.Reset(l.client.renewalInterval)
	}
}

// acquireCopy makes the node hold a reader's copy before any read of it. The next renewal replaces a failed call.
func (l *heldLease) acquireCopy() {
	renewMethod.Start(l.client.transport, l.node, l.request, func(_ *rpc.Empty, err error) {
		l.mutex.Lock()
		hasEnded := l.stopWatching == nil
		l.mutex.Unlock()
		if hasEnded && err == nil {
			l.sendRelease() // The call may have arrived after the first release.
		}
	})
}

// stopRenewal reports whether the lease was still held.
func (l *heldLease) stopRenewal() bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.stopWatching == nil {
		return false
	}
	l.timer.Stop()
	l.stopWatching()
	l.stopWatching = nil
	return true
}

func (l *heldLease) release() {
	if l.stopRenewal() {
		l.sendRelease()
	}
}

func (l *heldLease) sendRelease() {
	_ = releaseMethod.Send(l.client.transport, l.node, l.request) // The lease expires otherwise.
}
