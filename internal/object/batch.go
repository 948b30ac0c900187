package object

import (
	"sync"
	"time"

	"github.com/mobula-store/mobula/internal/blob/blobpb"
	"github.com/mobula-store/mobula/internal/cluster"
	"github.com/mobula-store/mobula/internal/rpc"
)

// A storage node pays for each message and fsync, and little for each blob in them. So a busy writer sends the
// small blobs of one batchInterval to one set of nodes, and the next interval's to another. See journal/copy-batching.md.
const (
	batchInterval = 6 * time.Millisecond
	// A writer is busy while its last rateSampleCount blobs arrived at more than minBatchingRate a second. Below that,
	// a batch would save little, and a short upload keeps one draw of nodes for each blob.
	rateSampleCount = 128
	minBatchingRate = 800
	// A batch is sent early at maxBatchBlobCount blobs or maxBatchBytes.
	maxBatchBlobCount = 32
	maxBatchBytes     = 192 << 10
	// A blob above maxBatchedSize travels alone, since its transfer would delay the others.
	maxBatchedSize = 64 << 10
)

// copyBatcher holds the batches that are still open.
type copyBatcher struct {
	mutex sync.Mutex
	// open is keyed by the copies for each site.
	open map[int]*copyBatch
	// arrivalTimes is a ring, whose oldest element is at arrivalCount modulo its length.
	arrivalTimes [rateSampleCount]time.Time
	arrivalCount uint
}

type copyBatch struct {
	nodes  []rpc.NodeID
	copies []*blobpb.SmallCopy
	// outcomes has the channel of each copy's write.
	outcomes []chan<- copyOutcome
	// content holds the copies' bytes, since a cancelled write releases its own buffer.
	content *buffer
	timer   *time.Timer
}

// recordArrival reports whether the writer is busy.
func (b *copyBatcher) recordArrival(now time.Time) (isBusy bool) {
	oldest := &b.arrivalTimes[b.arrivalCount%rateSampleCount]
	isBusy = now.Sub(*oldest) < rateSampleCount*time.Second/minBatchingRate
	*oldest = now
	b.arrivalCount++
	return isBusy
}

// addToBatch returns the nodes to which small will be sent, each of which yields one outcome.
// It returns nil if the caller must place and send the copies itself.
func (s *Service) addToBatch(small *blobpb.SmallCopy, copiesPerSite int, outcomes chan<- copyOutcome) []rpc.NodeID {
	if len(small.Data) > maxBatchedSize {
		return nil
	}
	b := &s.batcher
	b.mutex.Lock()
	isBusy, batch := b.recordArrival(time.Now()), b.open[copiesPerSite]
	if batch == nil && isBusy {
		batch = s.openBatch(copiesPerSite)
	}
	if batch == nil {
		b.mutex.Unlock()
		return nil
	}
	start := len(batch.content.data)
	batch.content.data = append(batch.content.data, small.Data...)
	small.Data = batch.content.data[start:]
	batch.copies, batch.outcomes = append(batch.copies, small), append(batch.outcomes, outcomes)
	isFull := (len(batch.copies) == maxBatchBlobCount || len(batch.content.data) >= maxBatchBytes) && s.closeBatch(copiesPerSite, batch)
	b.mutex.Unlock()
	if isFull {
		s.sendBatch(batch)
	}
	return batch.nodes
}

// openBatch returns nil if placement fails. The caller holds the batcher's mutex.
func (s *Service) openBatch(copiesPerSite int) *copyBatch {
	const capacity = maxBatchBytes + maxBatchedSize
	nodes, err := s.Member.ChooseNodes(cluster.PlacementRequest{Size: capacity, CopiesPerSite: copiesPerSite, IsBatch: true})
	if err != nil {
		return nil
	}
	for _, node := range nodes {
		s.forgetEndedIncarnation(node)
	}
	b, batch := &s.batcher, &copyBatch{nodes: nodes, content: allocateBuffer(capacity)}
	if b.open == nil {
		b.open = map[int]*copyBatch{}
	}
	b.open[copiesPerSite] = batch
	batch.timer = time.AfterFunc(batchInterval, func() {
		b.mutex.Lock()
		wasOpen := s.closeBatch(copiesPerSite, batch)
		b.mutex.Unlock()
		if wasOpen {
			s.sendBatch(batch)
		}
	})
	return batch
}

// closeBatch reports whether batch was open, in which case sendBatch must follow. The caller holds the batcher's mutex.
func (s *Service) closeBatch(copiesPerSite int, batch *copyBatch) bool {
	if s.batcher.open[copiesPerSite] != batch {
		return false
	}
	delete(s.batcher.open, copiesPerSite)
	batch.timer.Stop()
	s.Member.RecordBatch(batch.nodes, len(batch.copies))
	return true
}

func (s *Service) sendBatch(batch *copyBatch) {
	for _, node := range batch.nodes {
		s.Blobs.StartPuts(node, batch.copies, func(index int, incarnation uint64, err error) {
			batch.outcomes[index] <- copyOutcome{node, incarnation, err}
		})
	}
	batch.content.release()
}
