package blob

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/mobula-store/mobula/internal/rpc"
)

const (
	// maxQueuedBytes bounds the records that wait for a group commit.
	maxQueuedBytes = 64 << 20
	// maxBatchBytes bounds one group commit, and so the amount by which a segment exceeds its size.
	maxBatchBytes = 4 << 20
	// maxUnsyncedBytes bounds the end of a segment that a crash can leave unsynced: a batch, and the record that
	// filled it.
	maxUnsyncedBytes = maxBatchBytes + 2*MaxSmallSize
	// preallocationBytes is how far the active segment is allocated beyond its records.
	preallocationBytes = 2 << 20
)

var errSegmentUnlinked = errors.New("the active segment has lost its name")

// appendRequest is one record to append.
type appendRequest struct {
	key      key
	data     []byte
	checksum uint64
	label    []byte
	// source is set by compaction: the record is published only if the index still points to source.
	source *entry
	// done is guarded by appender.mutex, and is nil once it has been claimed.
	done func(error)
}

func (r *appendRequest) getRecordSize() int { return recordHeaderSize + len(r.label) + len(r.data) }

// appender runs the group commit: it writes whatever has queued with one write and one fdatasync.
type appender struct {
	store *Store

	mutex       sync.Mutex
	hasWork     sync.Cond
	queue       []appendRequest
	queuedBytes int
	// batch is being written since batchStartTime.
	batch          []appendRequest
	batchStartTime time.Time
	// rejection is the error for new requests while the disk is stalled.
	rejection error
	// sealed is closed once the active segment has been sealed on request.
	sealed chan struct{}
	closed bool

	// Owned by the goroutine of run.
	active        *segment
	allocatedSize int64
	buffer        []byte
}

func newAppender(store *Store) *appender {
	a := &appender{store: store}
	a.hasWork.L = &a.mutex
	return a
}

// enqueue accepts all of requests or none, and does not block. It calls the done of each exactly once.
func (a *appender) enqueue(requests ...appendRequest) {
	size := 0
	for i := range requests {
		size += requests[i].getRecordSize()
	}
	a.mutex.Lock()
	err := a.rejection
	switch {
	case a.closed:
		err = errClosed
	case a.queuedBytes+size > maxQueuedBytes:
		err = rpc.Errorf(rpc.Overloaded, "%d bytes of small copies are waiting for the disk", a.queuedBytes)
	case err == nil:
		a.queue = append(a.queue, requests...)
		a.queuedBytes += size
		a.hasWork.Signal()
	}
	a.mutex.Unlock()
	if err != nil {
		for i := range requests {
			requests[i].done(err)
		}
	}
}

// sealActiveSegment makes the active segment eligible for compaction. The caller holds compactionMutex.
func (a *appender) sealActiveSegment() {
	sealed := make(chan struct{})
	a.mutex.Lock()
	if a.closed {
		close(sealed)
	} else {
		a.sealed = sealed
		a.hasWork.Signal()
	}
	a.mutex.Unlock()
	<-sealed
}

// close makes run return after it has written the queue.
func (a *appender) close() {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.closed = true
	a.hasWork.Signal()
}

func (a *appender) run() {
	stallTimer := time.AfterFunc(a.store.tuning.stallTimeout, a.failStalledRequests)
	var callbacks []func(error)
	for {
		stallTimer.Stop()
		batch, sealed, closed := a.waitForBatch()
		stallTimer.Reset(a.store.tuning.stallTimeout)
		var err error
		if len(batch) > 0 {
			if err = a.commitBatch(batch); errors.Is(err, errSegmentUnlinked) {
				a.seal()
				err = a.commitBatch(batch)
			}
			err = classifyWriteError(err)
		}
		if err != nil {
			a.store.logger.Error("group commit failed", "copy_count", len(batch), "error", err)
		}
		// A failed segment is never synced again: the kernel may have dropped its dirty pages.
		if a.active != nil && (err != nil || sealed != nil || closed || a.active.size >= a.store.tuning.segmentSize) {
			a.seal()
		}

		a.mutex.Lock()
		callbacks = claimCallbacks(callbacks[:0], batch)
		clear(batch)
		a.batch, a.batchStartTime, a.rejection = batch[:0], time.Time{}, nil
		a.mutex.Unlock()
		for _, done := range callbacks {
			done(err)
		}
		clear(callbacks)
		if sealed != nil {
			close(sealed)
		}
		if closed {
			stallTimer.Stop()
			return
		}
	}
}

func (a *appender) waitForBatch() (batch []appendRequest, sealed chan struct{}, closed bool) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	for len(a.queue) == 0 && a.sealed == nil && !a.closed {
		a.hasWork.Wait()
	}
	count, batchBytes := 0, 0
	for ; count < len(a.queue) && batchBytes < maxBatchBytes; count++ {
		batchBytes += a.queue[count].getRecordSize()
	}
	a.batch, a.batchStartTime = append(a.batch, a.queue[:count]...), time.Now()
	a.queue = slices.Delete(a.queue, 0, count)
	a.queuedBytes -= batchBytes
	sealed, a.sealed = a.sealed, nil
	return a.batch, sealed, a.closed && len(a.queue) == 0
}

func claimCallbacks(callbacks []func(error), requests []appendRequest) []func(error) {
	for i := range requests {
		if requests[i].done != nil {
			callbacks, requests[i].done = append(callbacks, requests[i].done), nil
		}
	}
	return callbacks
}

// failStalledRequests answers every waiting request, and rejects new ones until the batch completes.
func (a *appender) failStalledRequests() {
	timeout := a.store.tuning.stallTimeout
	a.mutex.Lock()
	if a.batchStartTime.IsZero() || time.Since(a.batchStartTime) < timeout/2 {
		a.mutex.Unlock()
		return // The timer belongs to an earlier batch.
	}
	err := rpc.Errorf(rpc.NotReady, "disk is stalled: a group commit has not completed in %v", timeout)
	callbacks := claimCallbacks(claimCallbacks(nil, a.batch), a.queue)
	a.queue, a.queuedBytes, a.rejection = nil, 0, err
	a.mutex.Unlock()
	for _, done := range callbacks {
		done(err)
	}
}

func (a *appender) getRejection() error {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.rejection
}

func (a *appender) commitBatch(batch []appendRequest) error {
	if a.active == nil {
		created, err := a.store.createSegment()
		if err != nil {
			return err
		}
		a.active, a.allocatedSize = created, 0
	}
	a.store.diskQueue.recordGroupCommit()
	g := a.active
	a.buffer = a.buffer[:0]
	for i := range batch {
		a.buffer = appendRecord(a.buffer, g.salt, batch[i].key, batch[i].data, batch[i].checksum, batch[i].label)
	}
	if end := g.size + int64(len(a.buffer)); end > a.allocatedSize {
		// On a nearly full disk this fails, and the write may still fit.
		_ = g.file.Preallocate(a.allocatedSize, end+preallocationBytes-a.allocatedSize)
		a.allocatedSize = end + preallocationBytes
	}
	if _, err := g.file.WriteAt(a.buffer, g.size); err != nil {
		return err
	}
	if err := g.file.SyncData(); err != nil {
		return err
	}
	if err := g.checkName(a.store.fs); IsDamage(err) {
		return fmt.Errorf("%w: %s", errSegmentUnlinked, err.Error())
	}
	a.store.space.addUsage(int64(len(a.buffer)))
	a.publishBatch(batch)
	return nil
}

func (a *appender) publishBatch(batch []appendRequest) {
	s, g := a.store, a.active
	var unlinked []*largeCopy
	s.mutex.Lock()
	for i := range batch {
		request := &batch[i]
		e := makeSmallEntry(request.key, g.number, g.size, len(request.data), len(request.label))
		g.size += e.getRecordSize()
		g.liveBytes += e.getRecordSize()
		if request.source != nil && s.findCurrent(*request.source) == nil {
			g.discardRecord(e)
		} else if previous, replaced := s.index.insert(e); replaced {
			unlinked = s.discardEntry(unlinked, previous)
		}
	}
	s.mutex.Unlock()
	releaseAll(unlinked)
}

func (a *appender) seal() {
	// This frees the preallocated blocks and removes a failed batch. Recovery is correct without it.
	_ = truncateFile(a.active.file, a.active.size)
	a.store.mutex.Lock()
	a.active.sealed = true
	a.store.mutex.Unlock()
	a.active = nil
}
