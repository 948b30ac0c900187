package object

import (
	"cmp"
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
	// A hedge costs one token of the budget for each bytesPerHedgeToken that it has begun.
	bytesPerHedgeToken = 32 << 10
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
	startTime             time.Time
	hasHedged             bool
}

// storeSmall waits for room in the service's window, and makes data durable in every data site.
// Unless staged is nil, it stages the record beside the first copies, and aborts that if one of them fails or is slow.
func (c *copySet) storeSmall(ctx context.Context, data []byte, checksum uint64, preferred []rpc.NodeID, staged *stagedWrite) (*blobpb.Blob, error) {
	c.excluded = nil
	window, size := &c.service.storeWindow, int64(len(data))
	backlogBytes, err := window.reserveBytes(ctx, size)
	if err != nil {
		_, placementErr := c.chooseNodes(size, nil)
		return nil, cmp.Or(placementErr, err)
	}
	store := smallStore{copySet: c, data: data, checksum: checksum, outcomes: make(chan copyOutcome, maxCopiesInFlight), startTime: time.Now()}
	c.service.hedgeBudget.RecordRequests(store.countHedgeTokens())
	stored, err := store.storeCopies(ctx, preferred, staged)
	// An outage says nothing about the path's rate, and neither does a quick failure.
	if latency := store.chain.getStoreTime().Sub(store.startTime); err == nil || latency > targetStoreLatency && c.areDataSitesReachable() {
		window.recordLatency(size, backlogBytes, latency)
	}
	window.releaseBytes(size)
	return stored, err
}

// storeCopies sends the blob to a node in each site, replaces a node that fails, and hedges one that is slow.
func (s *smallStore) storeCopies(ctx context.Context, preferred []rpc.NodeID, staged *stagedWrite) (*blobpb.Blob, error) {
	start, hedgeDelay := s.startTime, s.service.storeLatency.getHedgeDelay()
	hedgeTime := start.Add(hedgeDelay)
	transport, outputSize := s.service.Member.GetTransport(), &s.service.batcher.outputSize
	isOutput := len(preferred) == 1 && preferred[0] == transport.Self().ID && s.part.Number == 0
	if isOutput {
		outputSize.Add(int64(len(s.data)))
		defer outputSize.Add(-int64(len(s.data)))
	}
	if preferred = s.selectPreferred(preferred); len(s.attempted) > 0 {
		s.startCopies(preferred)
	} else {
		s.startFirstCopies(preferred, staged != nil && s.service.canChainCopies())
	}
	staged.start(ctx, s.chain)
	staged.waitForReplies()
	firstNodes := s.attempted
	for {
		if len(s.inFlight) == 0 && s.placementErr != nil {
			if err := s.getError(); rpc.GetCode(err) == rpc.NoSpace || time.Since(start) > placementTimeout {
				return nil, err
			}
		}
		var hedge <-chan time.Time
		var cancelled <-chan struct{}
		if len(s.outcomes) == 0 || s.nodeErr != nil {
			cancelled = ctx.Done()
		}
		if len(s.outcomes) == 0 {
			hedge = time.After(time.Until(hedgeTime))
		}
		select {
		case outcome := <-s.outcomes:
			s.inFlight = slices.DeleteFunc(s.inFlight, func(node rpc.NodeID) bool { return node == outcome.node })
			staged.recordOutcome(outcome)
			if outcome.err != nil {
				s.nodeErr, s.excluded = outcome.err, append(s.excluded, outcome.node)
				s.startCopies(nil)
				continue
			}
			s.durable = append(s.durable, outcome.node)
		case <-hedge:
			hedgeTime = time.Now().Add(hedgeDelay)
			staged.abort()
			if isOutput && outputSize.Load() > maxHedgedOutputSize && s.placementErr == nil && !slices.ContainsFunc(s.inFlight, transport.IsSuspect) {
				continue
			}
			if len(s.inFlight) > 0 && !s.admitHedge(hedgeDelay) {
				continue
			}
			if s.placementErr != nil {
				s.excluded = nil // Every node has failed once; they may have recovered.
			}
			s.excluded = append(s.excluded, s.inFlight...)
			s.startCopies(nil)
		case <-cancelled:
			return nil, s.getError()
		}
		if stored := s.getCompleteBlob(int64(len(s.data)), s.checksum); stored != nil {
			latency := s.chain.getStoreTime().Sub(start)
			// The time of a replacement includes the hedge delay, which one paused node would then raise without bound.
			if slices.Contains(firstNodes, s.durable[len(s.durable)-1]) {
				s.service.storeLatency.addSample(latency)
			}
			slowCopies.addSample(latency)
			return stored, nil
		}
	}
}

func (s *smallStore) countHedgeTokens() int { return 1 + len(s.data)/bytesPerHedgeToken }

// admitHedge takes tokens, except for the first hedge of a silent node. Behind a congested link every node seems silent.
func (s *smallStore) admitHedge(hedgeDelay time.Duration) bool {
	silenceStart := time.Now().Add(-hedgeDelay / 2)
	isSilent := func(node rpc.NodeID) bool { return !s.service.Blobs.HasAnsweredSince(node, silenceStart) }
	isFree := !s.hasHedged && slices.ContainsFunc(s.inFlight, isSilent) && !s.service.storeWindow.isCongested()
	isAdmitted := isFree || s.service.hedgeBudget.TakeTokens(s.countHedgeTokens())
	s.hasHedged = s.hasHedged || isAdmitted
	return isAdmitted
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
	nodes := s.chooseFirstNodes(preferred)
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

// chooseFirstNodes is chooseFurtherNodes that avoids a node whose copy would be hedged. The cluster takes 10 s to find such a node slow.
func (s *smallStore) chooseFirstNodes(preferred []rpc.NodeID) []rpc.NodeID {
	b := s.service.batcher
	b.mutex.Lock()
	s.excluded = b.listStalledNodes(time.Now(), s.service.storeLatency.getHedgeDelay())
	b.mutex.Unlock()
	nodes, hasExcluded := s.chooseFurtherNodes(preferred), len(s.excluded) > 0
	if s.excluded = nil; s.placementErr != nil && hasExcluded { // A whole site is slow.
		return s.chooseFurtherNodes(preferred)
	}
	return nodes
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
		s.service.startPuts(node, copies, func(_ int, incarnation uint64, err error) {
			outcomes <- copyOutcome{node, incarnation, err}
		})
	}
}

// getError returns the error that best names why the blob is not durable.
func (s *smallStore) getError() error {
	if code := rpc.GetCode(s.nodeErr); code == rpc.NoSpace || code == rpc.Overloaded {
		return s.nodeErr
	}
	isAnswering := func(node rpc.NodeID) bool {
		return s.service.Blobs.HasAnsweredSince(node, time.Now().Add(-placementTimeout))
	}
	switch {
	case slices.ContainsFunc(s.inFlight, isAnswering) && s.areDataSitesReachable():
		return rpc.Errorf(rpc.Overloaded, "%w: %d copies were not acknowledged in time", ErrCongested, len(s.inFlight))
	case s.placementErr != nil && s.nodeErr != nil:
		return rpc.Errorf(rpc.GetCode(s.placementErr), "%w; last failure: %w", s.placementErr, s.nodeErr)
	case s.placementErr != nil:
		return s.placementErr
	default:
		return rpc.Errorf(rpc.SiteUnreachable, "a site is unreachable or overloaded: %d storage nodes did not acknowledge their copy in time", len(s.inFlight))
	}
}
