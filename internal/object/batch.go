package object

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/mobula-store/mobula/internal/blob/blobpb"
	"github.com/mobula-store/mobula/internal/cluster"
	"github.com/mobula-store/mobula/internal/rpc"
)

// A storage node pays for each message and fsync, and little for each blob in them. So a busy writer sends the
// small blobs of one batchInterval to one set of nodes, and the next interval's to another. See journal/copy-batching.md.
const (
	batchInterval = 9 * time.Millisecond
	// Job outputs, which have a local copy, are released in bursts. They always form batches, of a shorter interval.
	localBatchInterval = 2 * time.Millisecond
	// A writer is busy while its last rateSampleCount blobs arrived at more than minBatchingRate a second. Below that,
	// a batch would save little, and a short upload gives each blob its own nodes.
	rateSampleCount = 128
	minBatchingRate = 800
	// A batch is sent early at maxBatchBlobCount blobs, or before it would exceed maxBatchBytes or TCP's send window.
	maxBatchBlobCount = 32
	maxBatchBytes     = 256 << 10
	// A blob above maxBatchedSize travels alone, since its transfer would delay the others.
	maxBatchedSize = 64 << 10
	// A node that has owed an answer for stalledNodeTimeout loses its turns, long before the transport suspects it.
	stalledNodeTimeout = 50 * time.Millisecond
)

// copyBatcher holds the batches that are open or unanswered.
type copyBatcher struct {
	mutex      sync.Mutex
	open       map[batchKind]*copyBatch
	unanswered map[rpc.NodeID]unansweredBatches
	// arrivalTimes is a ring, whose oldest element is at arrivalCount modulo its length.
	arrivalTimes [rateSampleCount]time.Time
	arrivalCount uint
	// outputSize sums the small job outputs that are being stored, in batches or alone.
	outputSize atomic.Int64
}

type unansweredBatches struct {
	count int
	// since is the time of the first one's send, or of a later answer.
	since time.Time
}

// batchKind is what the blobs of one batch have in common.
type batchKind struct {
	copiesPerSite int
	hasLocalCopy  bool
	// isChained is set for writes that stage their records.
	isChained bool
}

type copyBatch struct {
	kind     batchKind
	nodes    []rpc.NodeID
	maxBytes int
	// chain is nil if all nodes get their copies at once.
	chain  *copyChain
	copies []*blobpb.SmallCopy
	// outcomes has the channel of each copy's write.
	outcomes []chan<- copyOutcome
	// content holds the copies' bytes, since a cancelled write releases its own buffer.
	content *buffer
	timer   *time.Timer
}

func newCopyBatcher() *copyBatcher {
	return &copyBatcher{open: map[batchKind]*copyBatch{}, unanswered: map[rpc.NodeID]unansweredBatches{}}
}

// recordArrival reports whether the writer is busy.
func (b *copyBatcher) recordArrival(now time.Time) (isBusy bool) {
	oldest := &b.arrivalTimes[b.arrivalCount%rateSampleCount]
	isBusy = now.Sub(*oldest) < rateSampleCount*time.Second/minBatchingRate
	*oldest = now
	b.arrivalCount++
	return isBusy
}

func (b *copyBatcher) recordSend(node rpc.NodeID, now time.Time) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	batches := b.unanswered[node]
	if batches.count++; batches.count == 1 {
		batches.since = now
	}
	b.unanswered[node] = batches
}

func (b *copyBatcher) recordAnswer(node rpc.NodeID, now time.Time) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if count := b.unanswered[node].count - 1; count > 0 {
		b.unanswered[node] = unansweredBatches{count: count, since: now}
	} else {
		delete(b.unanswered, node)
	}
}

// listStalledNodes returns those that have owed an answer for timeout. The caller holds mutex.
func (b *copyBatcher) listStalledNodes(now time.Time, timeout time.Duration) (nodes []rpc.NodeID) {
	for node, batches := range b.unanswered {
		if now.Sub(batches.since) > timeout {
			nodes = append(nodes, node)
		}
	}
	return nodes
}

// addToBatch returns the batch in which small will be sent, each of whose nodes yields one outcome.
// It returns nil if the caller must place and send the copies itself.
func (s *Service) addToBatch(small *blobpb.SmallCopy, kind batchKind, outcomes chan<- copyOutcome) *copyBatch {
	if len(small.Data) > maxBatchedSize {
		return nil
	}
	b := s.batcher
	b.mutex.Lock()
	defer b.mutex.Unlock()
	isBusy, batch := kind.hasLocalCopy || b.recordArrival(time.Now()), b.open[kind]
	if batch != nil && (len(batch.copies) == maxBatchBlobCount || len(batch.content.data)+len(small.Data) > batch.maxBytes) {
		s.closeBatch(batch)
		go s.sendBatch(batch)
		batch = nil
	}
	if batch == nil && isBusy {
		batch = s.openBatch(kind)
	}
	if batch == nil {
		return nil
	}
	batch.addCopy(small, outcomes)
	return batch
}

func (b *copyBatch) addCopy(small *blobpb.SmallCopy, outcomes chan<- copyOutcome) {
	start := len(b.content.data)
	b.content.data = append(b.content.data, small.Data...)
	small.Data = b.content.data[start:]
	b.copies, b.outcomes = append(b.copies, small), append(b.outcomes, outcomes)
	if b.chain != nil {
		b.chain.waitingCount.Add(1)
	}
}

// openBatch returns nil if placement fails. The caller holds the batcher's mutex.
func (s *Service) openBatch(kind batchKind) *copyBatch {
	b := s.batcher
	request := cluster.PlacementRequest{Size: maxBatchBytes, CopiesPerSite: kind.copiesPerSite, Exclude: b.listStalledNodes(time.Now(), stalledNodeTimeout)}
	interval := batchInterval
	if kind.hasLocalCopy {
		request.Chosen, interval = []rpc.NodeID{s.Member.GetTransport().Self().ID}, localBatchInterval
	}
	nodes, err := s.Member.ChooseNodes(request)
	if err != nil && len(request.Exclude) > 0 {
		request.Exclude = nil // A whole site is slow.
		nodes, err = s.Member.ChooseNodes(request)
	}
	if err != nil {
		return nil
	}
	nodes = append(nodes, request.Chosen...)
	batch := &copyBatch{kind: kind, nodes: nodes, maxBytes: maxBatchBytes, content: allocateBuffer(maxBatchBytes)}
	for _, node := range nodes {
		s.forgetEndedIncarnation(node)
		batch.maxBytes = min(batch.maxBytes, s.Member.GetTransport().GetSendWindow(node, rpc.Data)/8*7) // The rest is for headers.
	}
	if kind.isChained {
		batch.chain = s.newChain(nodes)
	}
	b.open[kind] = batch
	batch.timer = time.AfterFunc(interval, func() {
		b.mutex.Lock()
		isOpen := b.open[kind] == batch
		if isOpen {
			s.closeBatch(batch)
		}
		b.mutex.Unlock()
		if isOpen {
			s.sendBatch(batch)
		}
	})
	return batch
}

// closeBatch precedes sendBatch. The caller holds the batcher's mutex.
func (s *Service) closeBatch(batch *copyBatch) {
	delete(s.batcher.open, batch.kind)
	batch.timer.Stop()
	s.Member.RecordSmallBlobs(batch.nodes, len(batch.copies)-1)
}

func (s *Service) sendBatch(batch *copyBatch) {
	if batch.chain != nil {
		s.sendChain(batch)
		return
	}
	s.putCopies(batch, batch.nodes, func(bool) {})
	batch.content.release()
}

// putCopies sends batch to nodes, and passes each outcome to its write. done must not block.
func (s *Service) putCopies(batch *copyBatch, nodes []rpc.NodeID, done func(areDurable bool)) {
	addResult := joinResults(len(nodes)*len(batch.copies), done)
	for _, node := range nodes {
		s.startPuts(node, batch.copies, func(index int, incarnation uint64, err error) {
			batch.outcomes[index] <- copyOutcome{node, incarnation, err}
			addResult(err == nil)
		})
	}
}

// startPuts is blob.Client.StartPuts that tracks the answers which node owes.
func (s *Service) startPuts(node rpc.NodeID, copies []*blobpb.SmallCopy, done func(index int, incarnation uint64, err error)) {
	if len(copies[0].Data) > maxBatchedSize { // A large copy may be slow without a stall.
		s.Blobs.StartPuts(node, copies, done)
		return
	}
	s.batcher.recordSend(node, time.Now())
	s.Blobs.StartPuts(node, copies, func(index int, incarnation uint64, err error) {
		if index == 0 {
			s.batcher.recordAnswer(node, time.Now())
		}
		done(index, incarnation, err)
	})
}
