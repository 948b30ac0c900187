package consensus

// Read requests have increasing IDs, and a retry takes a new one. The answer to a request
// serves every batch that arrived before that request was issued, and no other.

import (
	"cmp"
	"encoding/binary"
	"slices"
	"time"

	"go.etcd.io/raft/v3"

	"github.com/mobula-store/mobula/internal/rpc"
)

const (
	// maxInflightReadRequests bounds the pipelined requests, each of which costs a round of heartbeats.
	maxInflightReadRequests = 32
	// readTimeout bounds the wait for a read while there is a leader.
	readTimeout = 3 * time.Second
	// readContextBytes is the incarnation and the request ID.
	readContextBytes = 16
)

// readBatch is the reads that arrived during one iteration of the loop.
type readBatch struct {
	completion
	// firstID is the first request that was issued after the batch arrived.
	firstID uint64
	// index is the answer, or 0.
	index uint64
	// noticeIndex is the last notice that this replica had sent as leader when the batch arrived.
	noticeIndex uint64
}

type reader struct {
	// reads is in order of arrival.
	reads                      []*readBatch
	lastReadID, answeredReadID uint64
	lastReadProgress           time.Duration
	isReadRetryDue             bool
}

func (r *replica) takeRead() {
	g := r.group
	g.mutex.Lock()
	batch := g.openRead
	g.openRead = nil
	g.mutex.Unlock()
	if batch == nil {
		return
	}
	batch.firstID, batch.deadline = r.lastReadID+1, r.loop.now+readTimeout
	if r.isLeader() {
		batch.noticeIndex = r.sentNoticeIndex
	}
	if err := cmp.Or(r.checkRead(batch), r.checkApplyLag()); err != nil {
		batch.complete(err)
	} else {
		r.reads = append(r.reads, batch)
	}
}

// checkRead returns the error with which batch should fail now, if any.
func (r *replica) checkRead(batch *readBatch) error {
	if err := r.checkAvailability(); err != nil {
		return err
	}
	switch isExpired := r.loop.now > batch.deadline; {
	case r.isAwaitingSnapshot() || isExpired && r.isRecovering():
		return r.group.newRecoveringError()
	case isExpired && batch.index != 0:
		return rpc.Errorf(rpc.NotReady, "replica of group %d has applied index %d, and the read needs %d", r.log.group, r.log.appliedIndex, batch.index)
	case isExpired:
		return r.newNoMajorityError()
	default:
		return nil
	}
}

// mayRequestReadIndex guards the library's fast path for a single voter, which
// answers with the commit index even before an entry of its term is committed.
func (r *replica) mayRequestReadIndex() bool {
	return len(r.membership.Voters) > 1 || !r.isLeader() || r.log.getID(r.log.commit).term == r.status.Term
}

func (r *replica) sendReadRequest() {
	hasNewReads := len(r.reads) > 0 && r.reads[len(r.reads)-1].firstID > r.lastReadID
	isDue := r.isReadRetryDue || hasNewReads && r.lastReadID-r.answeredReadID < maxInflightReadRequests
	if !isDue || r.status.Leader == 0 || !r.mayRequestReadIndex() {
		return
	}
	if r.isReadRetryDue || r.lastReadID == r.answeredReadID {
		r.lastReadProgress = r.loop.now
	}
	r.isReadRetryDue = false
	r.lastReadID++
	requestContext := binary.LittleEndian.AppendUint64(make([]byte, 0, readContextBytes), r.group.incarnation)
	r.node.ReadIndex(binary.LittleEndian.AppendUint64(requestContext, r.lastReadID))
}

func (r *replica) receiveReadIndex(state raft.ReadState) {
	if len(state.RequestCtx) != readContextBytes || binary.LittleEndian.Uint64(state.RequestCtx) != r.group.incarnation {
		return
	}
	id := binary.LittleEndian.Uint64(state.RequestCtx[8:])
	r.answeredReadID, r.lastReadProgress = max(r.answeredReadID, id), r.loop.now
	for _, batch := range r.reads {
		if batch.firstID > id {
			break
		}
		if batch.index == 0 {
			// An entry that has since left the log was not committed.
			batch.index = max(state.Index, min(batch.noticeIndex, r.log.getLastIndex()))
		}
	}
	r.confirmProbes(id)
}

// retryReads follows a change of leader. An answer that was raised to a notice may name an entry that never commits.
func (r *replica) retryReads() {
	r.isReadRetryDue = true
	for _, batch := range r.reads {
		if batch.index > r.log.commit {
			batch.index = 0
		}
	}
}

func (r *replica) completeReads() {
	for len(r.reads) > 0 && r.reads[0].index != 0 && r.reads[0].index <= r.log.appliedIndex && !r.isRecovering() {
		r.reads[0].complete(nil)
		r.reads[0], r.reads = nil, r.reads[1:]
	}
}

func (r *replica) tickReads() {
	r.failReads(r.checkRead)
	if r.answeredReadID < r.lastReadID && r.loop.now-r.lastReadProgress >= lossTimeout {
		r.isReadRetryDue = true
	}
}

// failReads fails each batch for which check returns an error.
func (r *replica) failReads(check func(*readBatch) error) {
	r.reads = slices.DeleteFunc(r.reads, func(batch *readBatch) bool {
		err := check(batch)
		if err != nil {
			batch.complete(err)
		}
		return err != nil
	})
}
