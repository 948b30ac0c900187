package object

// After the loss of a site, a staged record's surviving copy must show whether the write may take effect. So its
// copies are stored in a chain:
//
//  1. The near nodes, those in the writer's site, store provisional copies.
//  2. The far nodes store theirs. This put attests that the near copies are durable.
//  3. The writer attests to the near nodes that the far copies are durable.
//
// The writer confirms only after step 3. An attested copy proves that both sites had the bytes, and an unattested one
// that the write was not confirmed. Steps 1 and 3 stay in the writer's site. See journal/overwrites.md.

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/mobula-store/mobula/internal/blob/blobpb"
	"github.com/mobula-store/mobula/internal/rpc"
)

// copyChain sends one batch.
type copyChain struct {
	// nodes has the near nodes first. incarnations are those that were known before any copy was sent, or zero.
	nodes        []rpc.NodeID
	incarnations []uint64
	nearCount    int

	// ended is closed once isAttested and endTime are final.
	ended      chan struct{}
	isAttested bool
	endTime    time.Time
	// interrupted is closed once a step has failed or timer has expired. Until then no write needs its outcomes.
	interrupted   chan struct{}
	interruptOnce sync.Once
	timer         *time.Timer
	// waitingCount counts the writes that have not passed waitForEnd, and so may rely on timer.
	waitingCount atomic.Int32
}

// canChainCopies is false on a storage node, whose certificate permits no resolution,
// and outside the data sites, where a chain would take three round trips.
func (s *Service) canChainCopies() bool {
	return s.Member.IsControlPlane() &&
		slices.Contains(s.Member.GetMap().GetDataSites(), s.Member.GetTransport().Self().Site)
}

// newChain returns nil unless it can divide nodes into near and far ones.
func (s *Service) newChain(nodes []rpc.NodeID) *copyChain {
	clusterMap, site := s.Member.GetMap(), s.Member.GetTransport().Self().Site
	chain := &copyChain{
		nodes: slices.Clone(nodes), incarnations: make([]uint64, len(nodes)),
		ended: make(chan struct{}), interrupted: make(chan struct{}),
	}
	for index, node := range nodes {
		if clusterMap.GetNode(node).GetSite() == site {
			chain.nodes[index], chain.nodes[chain.nearCount] = chain.nodes[chain.nearCount], node
			chain.nearCount++
		}
	}
	if chain.nearCount == len(nodes) { // The cluster has one data site.
		chain.nearCount /= 2
	}
	if chain.nearCount == 0 {
		return nil
	}
	for index, node := range chain.nodes {
		chain.incarnations[index] = s.Blobs.GetIncarnation(node)
	}
	return chain
}

func (c *copyChain) getIncarnation(node rpc.NodeID) uint64 {
	return c.incarnations[slices.Index(c.nodes, node)]
}

func (c *copyChain) recordEnd(isAttested bool) {
	c.isAttested, c.endTime = isAttested, time.Now()
	if close(c.ended); !isAttested {
		c.interruptWaiters()
	}
}

func (c *copyChain) interruptWaiters() { c.interruptOnce.Do(func() { close(c.interrupted) }) }

func (c *copyChain) hasSucceeded() bool {
	select {
	case <-c.ended:
		return c.isAttested
	default:
		return false
	}
}

// waitForEnd also returns at an interruption. Each write calls it at most once.
func (c *copyChain) waitForEnd() {
	if !c.hasSucceeded() {
		select {
		case <-c.ended:
		case <-c.interrupted:
		}
	}
	if c.waitingCount.Add(-1) == 0 && c.hasSucceeded() {
		c.timer.Stop()
	}
}

// getStoreTime returns the time at which the chain succeeded, or else the current time. c may be nil.
func (c *copyChain) getStoreTime() time.Time {
	if c != nil && c.hasSucceeded() {
		return c.endTime
	}
	return time.Now()
}

// joinResults returns a function that takes count results, and passes to done whether all were successes.
func joinResults(count int, done func(isSuccess bool)) (addResult func(isSuccess bool)) {
	var state struct {
		count     atomic.Int32
		hasFailed atomic.Bool
	}
	return func(isSuccess bool) {
		if !isSuccess {
			state.hasFailed.Store(true)
		}
		if int(state.count.Add(1)) == count {
			done(!state.hasFailed.Load())
		}
	}
}

// sendChain sends the far copies also if a near node fails or is slow, since an unstaged commit can use them.
func (s *Service) sendChain(batch *copyBatch) {
	s.sendChainWithTimeout(batch, s.storeLatency.getHedgeDelay()/2)
}

// sendChainWithTimeout attests nothing if the near nodes take longer than nearTimeout.
func (s *Service) sendChainWithTimeout(batch *copyBatch, nearTimeout time.Duration) {
	chain := batch.chain
	// The mutex keeps the far step from changing the copies while they are encoded for a near node.
	var state struct {
		sync.Mutex
		isFarSent bool
	}
	sendFar := func(isNearDurable bool) {
		if !isNearDurable {
			chain.interruptWaiters()
		}
		state.Lock()
		defer state.Unlock()
		if state.isFarSent {
			return
		}
		state.isFarSent = true
		if isNearDurable {
			batch.attestCopies()
		}
		s.putCopies(batch, chain.nodes[chain.nearCount:], func(isFarDurable bool) {
			if isNearDurable && isFarDurable {
				s.attestNearCopies(batch)
			} else {
				chain.recordEnd(false)
			}
		})
		batch.content.release()
	}
	state.Lock()
	defer state.Unlock()
	chain.timer = time.AfterFunc(nearTimeout, func() { sendFar(false) })
	for _, small := range batch.copies {
		small.IsProvisional = true
	}
	s.putCopies(batch, chain.nodes[:chain.nearCount], sendFar)
}

// attestedLabelField sets that field of the encoded label to which it is appended. Encoding cannot fail.
var attestedLabelField, _ = (&blobpb.Label{IsAttested: true}).MarshalVT()

// attestCopies also changes the labels, so that a far node still has the proof after a restart.
func (b *copyBatch) attestCopies() {
	for _, small := range b.copies {
		small.IsProvisional, small.Label = false, slices.Concat(small.Label, attestedLabelField)
	}
}

func (s *Service) attestNearCopies(batch *copyBatch) {
	chain, ids := batch.chain, make([]*blobpb.WriteID, len(batch.copies))
	for index, small := range batch.copies {
		ids[index] = small.Id
	}
	addResult := joinResults(chain.nearCount, chain.recordEnd)
	for index, node := range chain.nodes[:chain.nearCount] {
		s.Blobs.StartAttestation(node, ids, func(incarnation uint64) { addResult(incarnation == chain.incarnations[index]) })
	}
}
