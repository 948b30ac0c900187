package object

import (
	"context"
	"time"

	"github.com/mobula-store/mobula/internal/blob/blobpb"
	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
	"github.com/mobula-store/mobula/internal/rpc"
)

// ForceBatching makes the service count as busy for its next rateSampleCount small blobs.
func (s *Service) ForceBatching() {
	s.batcher.mutex.Lock()
	defer s.batcher.mutex.Unlock()
	for index := range s.batcher.arrivalTimes {
		s.batcher.arrivalTimes[index] = time.Now().Add(time.Hour)
	}
}

// AddToBatch returns the nodes of the batch that small has joined, and a function that waits for one node's answer.
func (s *Service) AddToBatch(small *blobpb.SmallCopy) (nodes []rpc.NodeID, waitForOutcome func() error) {
	outcomes := make(chan copyOutcome, maxCopiesInFlight)
	if batch := s.addToBatch(small, batchKind{copiesPerSite: 1}, outcomes); batch != nil {
		nodes = batch.nodes
	}
	return nodes, func() error { return (<-outcomes).err }
}

// RunChain sends small to nodes in a chain, and reports whether all copies are attested.
// With waitsForNearNodes, a slow near node does not end the chain.
func (s *Service) RunChain(small *blobpb.SmallCopy, waitsForNearNodes bool, nodes ...rpc.NodeID) (isAttested bool) {
	batch := &copyBatch{nodes: nodes, chain: s.newChain(nodes), content: allocateBuffer(int64(len(small.Data)))}
	batch.addCopy(small, make(chan copyOutcome, maxCopiesInFlight))
	if waitsForNearNodes {
		s.sendChainWithTimeout(batch, time.Hour)
	} else {
		s.sendChain(batch)
	}
	<-batch.chain.ended
	return batch.chain.isAttested
}

// StoreSlowly calls store for both nodes at once, and completes the set as a long upload does. beforeSlowCopy runs once the copy on fast is old.
func (s *Service) StoreSlowly(
	ctx context.Context, bucket *clusterpb.Bucket, small *blobpb.SmallCopy, fast, slow rpc.NodeID, store func(rpc.NodeID), beforeSlowCopy func(),
) (*blobpb.Blob, error) {
	copies := s.openCopySet(bucket, "key", Destination{})
	small.Id = copies.ticket.ID
	isFastCopyStored := make(chan struct{})
	_ = copies.createCopies([]rpc.NodeID{fast, slow}, func(node rpc.NodeID) error {
		if node == fast {
			defer close(isFastCopyStored)
		} else {
			<-isFastCopyStored
			time.Sleep(2 * maxAcknowledgementAge)
			beforeSlowCopy()
		}
		store(node)
		return nil
	})
	return copies.replicateMissing(ctx, int64(len(small.Data)), small.Checksum)
}

// DuplicateBlob makes the copies of a CopyObject, and discards them.
func (s *Service) DuplicateBlob(ctx context.Context, bucket *clusterpb.Bucket, source *blobpb.Blob) error {
	copies := s.openCopySet(bucket, "key", Destination{})
	defer copies.close()
	_, err := copies.duplicateBlob(ctx, source)
	return err
}

// ChooseFirstNodes returns the nodes to which an idle writer sends its next blob, while stalled has owed an answer for an hour.
func (s *Service) ChooseFirstNodes(bucket *clusterpb.Bucket, stalled ...rpc.NodeID) []rpc.NodeID {
	for _, node := range stalled {
		s.batcher.recordSend(node, time.Now().Add(-time.Hour))
		defer s.batcher.recordAnswer(node, time.Now())
	}
	copies := s.openCopySet(bucket, "key", Destination{})
	defer copies.close()
	s.batcher.mutex.Lock()
	clear(s.batcher.arrivalTimes[:])
	s.batcher.mutex.Unlock()
	store := &smallStore{copySet: &copies, outcomes: make(chan copyOutcome, maxCopiesInFlight)}
	store.startFirstCopies(nil, false)
	for range store.attempted {
		<-store.outcomes
	}
	return store.attempted
}
