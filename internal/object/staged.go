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
	put          *metadata.StagedPut
	nodes        []rpc.NodeID
	incarnations []uint64
	startTime    time.Time
}

// start stages the record, if nodes are a full set and each one's incarnation is known.
// A storage node stages nothing, because its certificate permits no resolution.
func (s *stagedWrite) start(ctx context.Context, nodes []rpc.NodeID) {
	if s == nil || !s.writer.copies.service.Member.IsControlPlane() {
		return
	}
	w, service := s.writer, s.writer.copies.service
	s.startTime = time.Now()
	var complete bool
	if s.nodes, complete = w.copies.selectBySite(nodes); !complete || len(s.nodes) != len(nodes) {
		return
	}
	s.incarnations = make([]uint64, len(s.nodes))
	for position, node := range s.nodes {
		if s.incarnations[position] = service.Blobs.GetIncarnation(node); s.incarnations[position] == 0 {
			return
		}
	}
	proposed := w.copies.newBlob(w.digest.Size, w.digest.Checksum, s.nodes)
	w.recordProposal(proposed)
	// After an error, the unstaged commit meets the same cause and reports it.
	s.put, _ = service.Metadata.StagePut(ctx, w.copies.ticket, metadatapb.NewBucketRef(w.copies.bucket), w.newObject(proposed, s.attributes), s.incarnations)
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
	if s != nil && s.put != nil && (outcome.err != nil || outcome.incarnation != s.incarnations[slices.Index(s.nodes, outcome.node)]) {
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
	if len(s.writer.copies.durable) != len(s.nodes) {
		s.abort()
		return false, nil
	}
	if err := s.put.Wait(ctx); err != nil {
		if s.abort(); ctx.Err() != nil {
			return false, err
		}
		return false, nil
	}
	slowStagedWrites.addSample(time.Since(s.startTime))
	s.put.Finalize()
	s.put = nil
	return true, nil
}
