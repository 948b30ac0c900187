package object

import (
	"time"

	"github.com/mobula-store/mobula/internal/blob/blobpb"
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
	return s.addToBatch(small, batchKind{copiesPerSite: 1}, outcomes), func() error { return (<-outcomes).err }
}
