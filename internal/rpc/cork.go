package rpc

// A connection's writer has to be scheduled before its frames leave, which on a busy node takes up to milliseconds,
// and it may start before the sender has queued its last frame. A sender with many small messages writes them itself instead.

import (
	"sync"

	"github.com/mobula-store/mobula/internal/rawtcp"
	"github.com/mobula-store/mobula/internal/wait"
)

// cork holds the queues that have received their first frame during a call of SendTogether.
type cork struct {
	mutex       sync.Mutex
	senderCount int
	queues      []*sendQueue
}

// nonblockingWriter is a connection of package rawtcp.
type nonblockingWriter interface {
	TryWrite(buffer []byte) (count int)
}

// SendTogether calls send, which must not block, and then writes the frames that were queued meanwhile, with one
// system call for each connection. It never waits for the network: a connection's writer takes what does not fit.
func (t *Transport) SendTogether(send func()) {
	c := &t.cork
	c.mutex.Lock()
	c.senderCount++
	c.mutex.Unlock()
	send()
	c.mutex.Lock()
	c.senderCount--
	queues := c.queues
	c.queues = nil
	c.mutex.Unlock()
	for _, q := range queues {
		if !q.tryFlush() {
			wait.Notify(q.wake)
		}
	}
}

// holdQueue reports whether a call of SendTogether will flush q.
func (c *cork) holdQueue(q *sendQueue) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.senderCount > 0 {
		c.queues = append(c.queues, q)
	}
	return c.senderCount > 0
}

// tryFlush reports whether it has left nothing for the connection's writer.
func (q *sendQueue) tryFlush() (isFlushed bool) {
	if !q.writeMutex.TryLock() {
		return false
	}
	defer q.writeMutex.Unlock()
	if q.stream == nil || q.unwritten != nil {
		return false
	}
	writer, isNonblocking := q.stream.socket.Conn.(nonblockingWriter)
	q.mutex.Lock()
	if !isNonblocking || len(q.buffers) != 1 || q.byteCount > rawtcp.MaxRecordSize {
		q.mutex.Unlock()
		return false
	}
	buffer := q.buffers[0].frames // An attachment would exceed rawtcp.MaxRecordSize.
	q.buffers[0], q.buffers, q.byteCount = queuedBuffer{}, q.buffers[:0], 0
	q.mutex.Unlock()

	socketWriteCount.Add(1)
	records, err := q.stream.encryptBuffers(buffer, nil)
	releaseBuffer(buffer)
	if err != nil {
		_ = q.stream.socket.Close() // The connection's reader then fails its calls.
	} else if count := writer.TryWrite(records); count < len(records) {
		q.unwritten = records[count:]
		return false
	}
	releaseBuffer(records)
	return true
}
