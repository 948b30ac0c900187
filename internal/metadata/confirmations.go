package metadata

// A writer finalizes a staged write only once it has confirmed it, and a confirmed write is never aborted. So a replica
// that has seen the writer's finalization, committed or not, may answer a lookup from the staged record. It sees it in
// the commands that it proposes and, as leader, in those that others forward. That needs no message of its own, and
// reaches the other site in half a round trip. test/model/parallel_commit.pml is the model.

import (
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2"

	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
	"github.com/mobula-store/mobula/internal/metadata/shard"
	"github.com/mobula-store/mobula/internal/rpc"
)

// confirmationCount exceeds the finalizations that a shard proposes during one commit. Forgetting one only delays a read.
const confirmationCount = 512

// flushMethod asks a writer for the finalizations that it holds back for Query.shard.
var flushMethod = rpc.NewMethod[metadatapb.Query, rpc.Empty]("metadata.FlushResolutions", rpc.Control)

// confirmations has the writes that a replica has most recently seen finalized by their writers.
type confirmations struct {
	mutex sync.Mutex
	// writes is a ring.
	writes     [confirmationCount]shard.WriteKey
	addedCount uint
	// added, if not nil, is closed by the next addition.
	added chan struct{}
}

// ObserveProposal implements consensus.ProposalObserver.
func (c *confirmations) ObserveProposal(encoded []byte) {
	var command metadatapb.Command
	if command.UnmarshalVTUnsafe(encoded) != nil || len(command.Resolutions) == 0 {
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, resolution := range command.Resolutions {
		// A resolver's decision can still lose to the writer's abort.
		if resolution.Writer == command.Writer && resolution.Decision == metadatapb.Decision_DECISION_FINALIZE {
			c.writes[c.addedCount%confirmationCount] = shard.WriteKey{Writer: resolution.Writer, Sequence: resolution.Sequence}
			c.addedCount++
		}
	}
	if c.added != nil {
		close(c.added)
		c.added = nil
	}
}

func (c *confirmations) isConfirmed(id shard.WriteKey) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return slices.Contains(c.writes[:], id)
}

// watchConfirmations returns a channel that is closed by the next finalization.
func (c *confirmations) watchConfirmations() <-chan struct{} {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.added == nil {
		c.added = make(chan struct{})
	}
	return c.added
}

// requestFinalization ends the finalizationDelay of write's writer. From the other site the request would come too late.
func (s *Server) requestFinalization(database *pebble.DB, shardID uint32, write *shard.Pending) {
	transport, node := s.member.GetTransport(), shard.FindWriterNode(database, write.ID.Writer)
	if peer, isKnown := transport.GetPeer(node); isKnown && peer.Site == transport.Self().Site {
		_ = flushMethod.Send(transport, node, &metadatapb.Query{Shard: shardID}) // The delay ends by itself.
	}
}

func (c *Client) handleFlush(_ rpc.NodeID, query *metadatapb.Query, reply func(*rpc.Empty, error)) {
	if query.Shard < c.GetShardCount() && !c.shards[query.Shard].resolutions.isEmpty() {
		c.flushResolutions(query.Shard)
	}
	reply(&rpc.Empty{}, nil)
}
