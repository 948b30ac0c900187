package object

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/mobula-store/mobula/internal/blob/blobpb"
	"github.com/mobula-store/mobula/internal/rpc"
)

const (
	// A copy is hedged to another node after hedgeLatencyFactor times the usual latency. The
	// factor keeps a general overload, in which every node is slow, from doubling the traffic.
	hedgeLatencyFactor = 3
	minHedgeDelay      = 100 * time.Millisecond
	maxHedgeDelay      = 2 * time.Second
	// maxCopiesInFlight bounds one blob's unanswered copies, hedges included.
	maxCopiesInFlight = 8
	// A node that is storing more than maxHedgedOutputSize bytes of job outputs has caused their delay itself, and hedges
	// would multiply its writes (journal/bulk-commit.md). It replaces only the nodes that do not answer at all.
	maxHedgedOutputSize = 4 << 20
)

// latencyEstimate is a moving average. A lost concurrent update is harmless.
type latencyEstimate struct{ nanoseconds atomic.Int64 }

func (e *latencyEstimate) addSample(latency time.Duration) {
	average := e.nanoseconds.Load()
	e.nanoseconds.Store(average + (int64(latency)-average)/64)
}

func (e *latencyEstimate) getHedgeDelay() time.Duration {
	return min(max(hedgeLatencyFactor*time.Duration(e.nanoseconds.Load()), minHedgeDelay), maxHedgeDelay)
}

type copyOutcome struct {
	node        rpc.NodeID
	incarnation uint64
	err         error
}

// smallStore is one attempt to make a buffered blob durable in every data site.
type smallStore struct {
	*copySet
	data     []byte
	checksum uint64
	inFlight []rpc.NodeID
	// chain, if not nil, sends the first copies.
	chain    *copyChain
	outcomes chan copyOutcome
	// nodeErr is the last error that a node returned, and placementErr the current one of placement.
	nodeErr, placementErr error
}

// storeSmall sends data to a node in each site, replaces a node that fails, and hedges one that is slow.
// Unless staged is nil, it stages the record beside the first copies, and aborts that if one of them fails or is slow.
func (c *copySet) storeSmall(ctx context.Context, data []byte, checksum uint64, preferred []rpc.NodeID, staged *stagedWrite) (*blobpb.Blob, error) {
	store := smallStore{copySet: c, data: data, checksum: checksum, outcomes: make(chan copyOutcome, maxCopiesInFlight)}
	c.excluded = nil
	start, hedgeDelay := time.Now(), c.service.storeLatency.getHedgeDelay()
	hedgeTime := start.Add(hedgeDelay)
	transport, outputSize := c.service.Member.GetTransport(), &c.service.batcher.outputSize
	isOutput := len(preferred) == 1 && preferred[0] == transport.Self().ID && c.part.Number == 0
	if isOutput {
		outputSize.Add(int64(len(data)))
		defer outputSize.Add(-int64(len(data)))
	}
	if preferred = c.selectPreferred(preferred); len(c.attempted) > 0 {
		store.startCopies(preferred)
	} else {
		store.startFirstCopies(preferred, staged != nil && c.service.canChainCopies())
	}
	staged.start(ctx, store.chain)
	staged.waitForRecord(ctx)
	firstNodes := c.attempted
	for {
		if len(store.inFlight) == 0 && store.placementErr != nil {
			if err := store.getError(); rpc.GetCode(err) == rpc.NoSpace || time.Since(start) > placementTimeout {
				return nil, err
			}
		}
		var hedge <-chan time.Time
		if len(store.outcomes) == 0 {
			hedge = time.After(time.Until(hedgeTime))
		}
		select {
		case outcome := <-store.outcomes:
			store.inFlight = slices.DeleteFunc(store.inFlight, func(node rpc.NodeID) bool { return node == outcome.node })
			staged.recordOutcome(outcome)
			if outcome.err != nil {
				store.nodeErr, c.excluded = outcome.err, append(c.excluded, outcome.node)
				store.startCopies(nil)
				continue
			}
			c.durable = append(c.durable, outcome.node)
		case <-hedge:
			hedgeTime = time.Now().Add(hedgeDelay)
			staged.abort()
			if isOutput && outputSize.Load() > maxHedgedOutputSize && store.placementErr == nil && !slices.ContainsFunc(store.inFlight, transport.IsSuspect) {
				continue
			}
			if store.placementErr != nil {
				c.excluded = nil // Every node has failed once; they may have recovered.
			}
			c.excluded = append(c.excluded, store.inFlight...)
			store.startCopies(nil)
		case <-ctx.Done():
			return nil, store.getError()
		}
		if stored := c.getCompleteBlob(int64(len(data)), checksum); stored != nil {
			latency := store.chain.getStoreTime().Sub(start)
			// The time of a replacement includes the hedge delay, which one paused node would then raise without bound.
			if slices.Contains(firstNodes, c.durable[len(c.durable)-1]) {
				c.service.storeLatency.addSample(latency)
			}
			slowCopies.addSample(latency)
			return stored, nil
		}
	}
}

func (s *smallStore) newCopy() *blobpb.SmallCopy {
	return &blobpb.SmallCopy{
		Id: s.ticket.ID, Data: s.data, Checksum: s.checksum, Label: s.getLabel(), IsProvisional: s.mayBeStaged,
	}
}

// startFirstCopies sends the copies with those of other writes, unless another node is preferred or the writer is idle.
func (s *smallStore) startFirstCopies(preferred []rpc.NodeID, isChained bool) {
	service := s.service
	kind := batchKind{
		copiesPerSite: service.Member.GetMap().CountCopiesPerSite(s.destination.Bucket.Id), isChained: isChained,
		hasLocalCopy: len(preferred) == 1 && preferred[0] == service.Member.GetTransport().Self().ID,
	}
	if len(preferred) == 0 || kind.hasLocalCopy {
		if batch := service.addToBatch(s.newCopy(), kind, s.outcomes); batch != nil {
			s.recordRequests(batch.nodes)
			s.chain = batch.chain
			return
		}
	}
	nodes := s.chooseFurtherNodes(preferred)
	if isChained {
		s.chain = service.newChain(nodes)
	}
	if s.chain == nil {
		s.sendCopies(nodes)
		return
	}
	batch := &copyBatch{nodes: nodes, chain: s.chain, content: allocateBuffer(int64(len(s.data)))}
	batch.addCopy(s.newCopy(), s.outcomes)
	s.recordRequests(nodes)
	service.sendChain(batch)
}

// startCopies sends the blob to preferred, and to the further nodes that a full set needs.
func (s *smallStore) startCopies(preferred []rpc.NodeID) {
	s.sendCopies(s.chooseFurtherNodes(preferred))
}

// chooseFurtherNodes includes preferred. It sets placementErr.
func (s *smallStore) chooseFurtherNodes(preferred []rpc.NodeID) (nodes []rpc.NodeID) {
	chosen := slices.Concat(s.durable, preferred)
	for _, node := range s.inFlight {
		if !slices.Contains(s.excluded, node) {
			chosen = append(chosen, node)
		}
	}
	if nodes, s.placementErr = s.chooseNodes(int64(len(s.data)), chosen); s.placementErr != nil {
		return nil
	}
	nodes = append(nodes, preferred...)
	for _, node := range nodes {
		s.service.forgetEndedIncarnation(node)
	}
	return nodes[:min(len(nodes), maxCopiesInFlight-len(s.inFlight))]
}

func (s *smallStore) recordRequests(nodes []rpc.NodeID) {
	s.inFlight = append(s.inFlight, nodes...)
	for _, node := range nodes {
		if !slices.Contains(s.attempted, node) {
			s.attempted = append(s.attempted, node)
		}
	}
}

func (s *smallStore) sendCopies(nodes []rpc.NodeID) {
	s.recordRequests(nodes)
	outcomes, copies := s.outcomes, []*blobpb.SmallCopy{s.newCopy()}
	for _, node := range nodes {
		s.service.Blobs.StartPuts(node, copies, func(_ int, incarnation uint64, err error) {
			outcomes <- copyOutcome{node, incarnation, err}
		})
	}
}

// getError returns the error that best names why the blob is not durable.
func (s *smallStore) getError() error {
	if code := rpc.GetCode(s.nodeErr); code == rpc.NoSpace || code == rpc.Overloaded {
		return s.nodeErr
	}
	switch {
	case s.placementErr != nil && s.nodeErr != nil:
		return rpc.Errorf(rpc.GetCode(s.placementErr), "%w; last failure: %w", s.placementErr, s.nodeErr)
	case s.placementErr != nil:
		return s.placementErr
	default:
		return rpc.Errorf(rpc.SiteUnreachable, "a site is unreachable or overloaded: %d storage nodes did not acknowledge their copy in time", len(s.inFlight))
	}
}
