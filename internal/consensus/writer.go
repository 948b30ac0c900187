package consensus

import (
	"errors"
	"time"

	"github.com/mobula-store/mobula/internal/consensus/consensuspb"
	"github.com/mobula-store/mobula/internal/consensus/wal"
	"github.com/mobula-store/mobula/internal/rpc"
	"github.com/mobula-store/mobula/internal/wait"
)

// diskStallTimeout is the duration of one log write after which the host gives up leadership.
const diskStallTimeout = time.Second

// writeCallback runs on the loop after the record of its write, and all earlier ones, are synced.
type writeCallback func(segment uint64, err error)

type writeRequest struct {
	records   []*consensuspb.LogRecord
	callbacks []writeCallback
}

// logWriter is the event loop's state for group commit and checkpoints.
type logWriter struct {
	wal           *wal.Log
	writeRequests *wait.Queue[writeRequest]
	// nextWrite collects the writes of this iteration.
	nextWrite         writeRequest
	pendingWriteCount int
	lastWriteProgress time.Duration
	// diskFailure is the first write error. It ends the host's part in all groups.
	diskFailure          error
	bytesSinceCheckpoint int64
	isCheckpointing      bool
}

func (l *eventLoop) replayFrame(payload []byte) error {
	var frame consensuspb.LogFrame
	if err := frame.UnmarshalVT(payload); err != nil {
		return err
	}
	l.bytesSinceCheckpoint += int64(len(payload))
	for _, record := range frame.Records {
		if id := GroupID(record.Group); record.Removed {
			delete(l.logs, id)
		} else {
			l.getLog(id).replayRecord(record)
		}
	}
	return nil
}

func (l *eventLoop) getLog(id GroupID) *memoryLog {
	if l.logs[id] == nil {
		l.logs[id] = newMemoryLog(id)
	}
	return l.logs[id]
}

// write queues record, which may be nil, for the write-ahead log.
func (l *eventLoop) write(record *consensuspb.LogRecord, callback writeCallback) {
	if record != nil {
		l.nextWrite.records = append(l.nextWrite.records, record)
		size := int64(record.SizeVT())
		l.bytesSinceCheckpoint += size
		l.tickByteCount += size - countBulkBytes(record.Entries)
	}
	l.nextWrite.callbacks = append(l.nextWrite.callbacks, callback)
}

func (l *eventLoop) submitWrites() {
	if len(l.nextWrite.callbacks) == 0 {
		return
	}
	if l.bytesSinceCheckpoint >= l.host.config.CheckpointBytes && !l.isCheckpointing {
		l.startCheckpoint()
	}
	if l.pendingWriteCount == 0 {
		l.lastWriteProgress = l.now
	}
	l.pendingWriteCount += len(l.nextWrite.callbacks)
	l.writeRequests.Push(l.nextWrite)
	l.nextWrite = writeRequest{}
}

func (l *eventLoop) isDiskStalled() bool {
	return l.pendingWriteCount > 0 && l.now-l.lastWriteProgress > diskStallTimeout
}

// runLogWriter writes all that has queued during one sync as the next frame.
func (l *eventLoop) runLogWriter() {
	var requests []writeRequest
	var frame consensuspb.LogFrame
	for {
		select {
		case <-l.writeRequests.Ready:
		case <-l.stopping:
			return
		}
		requests = l.writeRequests.Drain(requests)
		var callbacks []writeCallback
		for _, request := range requests {
			frame.Records, callbacks = append(frame.Records, request.records...), append(callbacks, request.callbacks...)
		}
		var segment uint64
		var err error
		if len(frame.Records) > 0 {
			logFrameCount.Add(1)
			l.syncStartTime.Store(new(time.Now()))
			segment, err = l.wal.Append(&frame)
			l.host.disk.tableSlots.diskPacer.recordSync(*l.syncStartTime.Swap(nil))
		}
		clear(frame.Records)
		frame.Records = frame.Records[:0]
		l.pacedEvents.Push(func() { l.completeWrites(callbacks, segment, err) })
		wait.Notify(l.synced)
	}
}

func (l *eventLoop) completeWrites(callbacks []writeCallback, segment uint64, err error) {
	l.pendingWriteCount -= len(callbacks)
	l.lastWriteProgress = l.now
	if err != nil {
		l.failDisk(err)
		wait.Notify(l.host.diskFailed)
	}
	for _, callback := range callbacks {
		callback(segment, l.diskFailure)
	}
}

func (l *eventLoop) failDisk(err error) {
	if l.diskFailure != nil {
		return
	}
	l.host.config.Logger.Error("a metadata write failed; all replicas of this node are out of service until the disk works again", "error", err)
	l.diskFailure = rpc.Errorf(rpc.NotReady, "metadata disk of node %s failed: %w", l.host.self.Name, err)
	for _, r := range l.replicas {
		r.stop(l.diskFailure)
	}
}

// startCheckpoint rewrites each group's hard state, and the entries that its database lacks, in one frame. Once
// the databases are flushed, no earlier segment is needed, even by an idle or stopped group.
func (l *eventLoop) startCheckpoint() {
	l.isCheckpointing = true
	for _, log := range l.logs {
		l.nextWrite.records = append(l.nextWrite.records, log.buildRecord(log.getStoredIndex()))
	}
	l.bytesSinceCheckpoint = 0
	l.write(nil, func(segment uint64, err error) {
		if err != nil {
			return
		}
		l.goroutines.Go(func() {
			err := l.host.flushGroups()
			if err == nil {
				err = l.wal.Truncate(segment)
			}
			if err != nil && !errors.Is(err, errStopped) {
				l.host.config.Logger.Error("Raft log checkpoint failed", "error", err)
			}
			l.post(func() { l.isCheckpointing = false })
		})
	})
}
