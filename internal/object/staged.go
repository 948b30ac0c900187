package object

import (
	"context"
	"slices"
	"time"

	"github.com/mobula-store/mobula/internal/metadata"
	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
	"github.com/mobula-store/mobula/internal/rpc"
)

// stagedWrite is the writer's side of parallel commit. A nil one stages nothing.
type stagedWrite struct {
	writer     *Writer
	attributes *metadatapb.Attributes
	// put is set from staging until the write is confirmed or aborted.
	put       *metadata.StagedPut
	chain     *copyChain
	startTime time.Time
}

// start stages the record, if chain has a full set of nodes and each one's incarnation is known. chain may be nil.
func (s *stagedWrite) start(ctx context.Context, chain *copyChain) {
	if s == nil || chain == nil || slices.Contains(chain.incarnations, 0) {
		return
	}
	w := s.writer
	nodes, isComplete := w.copies.selectBySite(chain.nodes)
	if !isComplete || len(nodes) != len(chain.nodes) {
		return
	}
	s.chain, s.startTime, w.copies.mayBeStaged = chain, time.Now(), true
	incarnations := make([]uint64, len(nodes))
	for position, node := range nodes {
		incarnations[position] = chain.getIncarnation(node)
	}
	proposed := w.copies.newBlob(w.digest.Size, w.digest.Checksum, nodes)
	w.recordProposal(proposed)
	// After an error, the unstaged commit meets the same cause and reports it.
	s.put, _ = w.copies.service.Metadata.StagePut(ctx, w.copies.ticket, metadatapb.NewBucketRef(w.copies.bucket),
		w.newObject(proposed, s.attributes), incarnations)
}

// waitForReplies returns once the staged record has its reply and the chain has ended, or the chain is interrupted.
// So the write's goroutine wakes at most twice, and not for each copy. The chain's timer bounds the wait.
func (s *stagedWrite) waitForReplies() {
	if s == nil || s.put == nil {
		return
	}
	select {
	case <-s.put.WatchReply():
	case <-s.chain.interrupted:
	}
	s.chain.waitForEnd()
}

// forgetEndedIncarnation keeps a write from being staged on an incarnation that heartbeats show to have ended. The
// node could not refuse that copy, so the write would be undecidable if its gateway and its other node were lost.
func (s *Service) forgetEndedIncarnation(node rpc.NodeID) {
	current := s.Member.GetNodeStatus(node).GetIncarnation()
	if previous, found := s.nodeIncarnations.Load(node); !found || previous.(uint64) != current {
		if found {
			s.Blobs.ForgetIncarnation(node)
		}
		s.nodeIncarnations.Store(node, current)
	}
}

// recordOutcome aborts unless the named incarnation has acknowledged its copy.
func (s *stagedWrite) recordOutcome(outcome copyOutcome) {
	if s != nil && s.put != nil && (outcome.err != nil || outcome.incarnation != s.chain.getIncarnation(outcome.node)) {
		s.abort()
	}
}

// abort does nothing to a write that is not staged, or that is confirmed.
func (s *stagedWrite) abort() {
	if s != nil && s.put != nil {
		s.put.Abort()
		s.put = nil
	}
}

// confirm follows the success of storeSmall. If it neither confirms nor fails, the record must be committed unstaged.
func (s *stagedWrite) confirm(ctx context.Context) (confirmed bool, err error) {
	if s == nil {
		return false, nil
	}
	if s.put == nil {
		unstagedCount.Add(1)
		return false, nil
	}
	// A change of the map can make storeSmall content with some of the named copies.
	if len(s.writer.copies.durable) != len(s.chain.nodes) {
		s.abort()
		return false, nil
	}
	if err := s.put.Wait(ctx); err != nil {
		if s.abort(); ctx.Err() != nil {
			return false, err
		}
		return false, nil
	}
	if !s.waitForAttestation() {
		s.abort()
		return false, nil
	}
	slowStagedWrites.addSample(time.Since(s.startTime))
	s.put.Finalize()
	s.put = nil
	return true, nil
}

// waitForAttestation reports whether the chain has succeeded within the hedge delay.
func (s *stagedWrite) waitForAttestation() bool {
	if s.chain.hasSucceeded() {
		return true
	}
	select {
	case <-s.chain.ended:
		return s.chain.isAttested
	case <-time.After(s.writer.copies.service.storeLatency.getHedgeDelay()):
		return false
	}
}
