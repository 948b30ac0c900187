package rpc

import (
	"context"
	"sync"
	"time"

	"github.com/mobula-store/mobula/internal/chunkpool"
	"github.com/mobula-store/mobula/internal/counter"
	"github.com/mobula-store/mobula/internal/wait"
)

const (
	// maxQueuedBytes bounds the frames that wait for one connection.
	maxQueuedBytes = 2 * MaxMessageSize
	// A small buffer holds many frames; a large one holds one frame of up to a 1 MiB chunk.
	smallBufferSize = 64 << 10
	largeBufferSize = 1<<20 + smallBufferSize
	// minExpiryAge spares a connection without a backlog the search for expired requests.
	minExpiryAge = 100 * time.Millisecond
)

var (
	smallBuffers = sync.Pool{New: func() any { return new([smallBufferSize]byte) }}
	largeBuffers = sync.Pool{New: func() any { return new([largeBufferSize]byte) }}
)

var socketWriteCount = counter.Get("rpc_socket_writes")

func allocateBuffer(size int) []byte {
	switch {
	case size <= smallBufferSize:
		return smallBuffers.Get().(*[smallBufferSize]byte)[:size]
	case size <= largeBufferSize:
		return largeBuffers.Get().(*[largeBufferSize]byte)[:size]
	default:
		return make([]byte, size)
	}
}

func releaseBuffer(buffer []byte) {
	switch cap(buffer) {
	case smallBufferSize:
		smallBuffers.Put((*[smallBufferSize]byte)(buffer[:smallBufferSize]))
	case largeBufferSize:
		largeBuffers.Put((*[largeBufferSize]byte)(buffer[:largeBufferSize]))
	}
}

// queuedBuffer is encoded frames, and the attachment of the last one.
type queuedBuffer struct {
	frames     []byte
	attachment chunkpool.Slice
	// enqueueTime is that of the last frame with a timeout, or zero.
	enqueueTime time.Time
}

// sendQueue holds the encoded frames of one connection, in order.
type sendQueue struct {
	mutex     sync.Mutex
	buffers   []queuedBuffer
	byteCount int
	// wake announces the first frame.
	wake chan struct{}
	cork *cork
	// expireCall fails a call whose request was dropped. Only a queue of requests has it.
	expireCall func(callID uint64, timeout time.Duration)

	// writeMutex is held for each write to stream, which is nil until writeFrames starts.
	writeMutex sync.Mutex
	stream     *stream
	// unwritten is the end of the TLS records of a tryFlush. It precedes buffers.
	unwritten []byte
}

func (t *Transport) newSendQueue() *sendQueue {
	return &sendQueue{wake: make(chan struct{}, 1), cork: &t.cork}
}

// enqueueFrame encodes a frame without blocking on the network. Pings, pongs and
// errors are exempt from the bound: each answers something that the peer sent.
func (q *sendQueue) enqueueFrame(header frameHeader, payload encodable) error {
	payloadSize, attachment := payload.SizeVT(), getUnencodedBytes(payload)
	if messageSize := payloadSize + len(attachment.Data); messageSize > MaxMessageSize {
		return Errorf(Invalid, "message of %d bytes exceeds the limit of %d", messageSize, MaxMessageSize)
	}
	size := frameHeaderSize + payloadSize
	var largeFrame []byte
	if isCompressed := shouldCompress(payload, payloadSize); isCompressed || size > smallBufferSize { // encoded outside the lock
		largeFrame = allocateBuffer(size)
		if err := encodeFrame(largeFrame, header, payload); err != nil {
			return err
		}
		if isCompressed {
			largeFrame = compressFrame(largeFrame)
			size = len(largeFrame)
		}
	}

	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.byteCount+size+len(attachment.Data) > maxQueuedBytes && payloadSize > 0 && header.code == OK {
		return Errorf(Overloaded, "send queue holds %d bytes; the limit is %d", q.byteCount, maxQueuedBytes)
	}
	if largeFrame != nil {
		q.appendEncodedFrame(largeFrame)
	} else if err := q.appendSmallFrame(size, header, payload); err != nil {
		return err
	}
	attachment.Buffer.Retain()
	last := &q.buffers[len(q.buffers)-1]
	if last.attachment = attachment; header.timeout > 0 {
		last.enqueueTime = time.Now()
	}
	if q.byteCount == 0 && !q.cork.holdQueue(q) {
		wait.Notify(q.wake)
	}
	q.byteCount += size + len(attachment.Data)
	return nil
}

// findRoom returns the last buffer if it can take size more bytes, or else nil.
func (q *sendQueue) findRoom(size int) *queuedBuffer {
	if len(q.buffers) == 0 {
		return nil
	}
	if last := &q.buffers[len(q.buffers)-1]; last.attachment.Data == nil && len(last.frames)+size <= cap(last.frames) {
		return last
	}
	return nil
}

// appendEncodedFrame copies a frame that fits in the last buffer, since each buffer costs a system call.
func (q *sendQueue) appendEncodedFrame(frame []byte) {
	if last := q.findRoom(len(frame)); last != nil && len(frame) <= smallBufferSize {
		last.frames = append(last.frames, frame...)
		releaseBuffer(frame)
	} else {
		q.buffers = append(q.buffers, queuedBuffer{frames: frame})
	}
}

func (q *sendQueue) appendSmallFrame(size int, header frameHeader, payload encodable) error {
	last := q.findRoom(size)
	if last == nil {
		q.buffers = append(q.buffers, queuedBuffer{frames: allocateBuffer(0)})
		last = &q.buffers[len(q.buffers)-1]
	}
	start := len(last.frames)
	extended := last.frames[:start+size]
	if err := encodeFrame(extended[start:], header, payload); err != nil {
		return err
	}
	last.frames = extended
	return nil
}

// writeFrames moves queued frames to stream until ctx ends or a write fails.
func (q *sendQueue) writeFrames(ctx context.Context, stream *stream) error {
	q.writeMutex.Lock()
	q.stream = stream
	q.writeMutex.Unlock()
	var buffers []queuedBuffer
	for {
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-q.wake:
		}
		var err error
		if buffers, err = q.flush(buffers); err != nil {
			return err
		}
	}
}

// flush writes all that is queued. It reuses previous, the result of the preceding call.
func (q *sendQueue) flush(previous []queuedBuffer) (buffers []queuedBuffer, err error) {
	q.writeMutex.Lock()
	defer q.writeMutex.Unlock()
	if q.unwritten != nil {
		if _, err := q.stream.socket.Conn.Write(q.unwritten); err != nil {
			return nil, err
		}
		q.unwritten = nil
	}
	socketWriteCount.Add(1)
	q.mutex.Lock()
	buffers, q.buffers, q.byteCount = q.buffers, previous[:0], 0
	q.mutex.Unlock()
	for index, buffer := range buffers {
		q.dropExpiredRequests(&buffer)
		if err := q.stream.writeBuffer(buffer.frames, buffer.attachment.Data); err != nil {
			return nil, err
		}
		releaseBuffer(buffer.frames)
		buffer.attachment.Buffer.Release()
		buffers[index] = queuedBuffer{}
	}
	return buffers, nil
}

// dropExpiredRequests removes the requests whose timeout has passed in the queue. They would keep a narrow link busy after their callers have gone.
func (q *sendQueue) dropExpiredRequests(buffer *queuedBuffer) {
	if buffer.enqueueTime.IsZero() {
		return
	}
	age := time.Since(buffer.enqueueTime)
	if age < minExpiryAge {
		return
	}
	kept := buffer.frames[:0]
	for remaining := buffer.frames; len(remaining) > 0; {
		header, sizeField := decodeHeader(remaining)
		size := frameHeaderSize + int(sizeField&^compressedBit)
		frame := remaining[:min(size, len(remaining))]
		if remaining = remaining[len(frame):]; header.timeout == 0 || age <= header.timeout {
			kept = append(kept, frame...)
			continue
		}
		if size > len(frame) { // The attachment is its remainder.
			buffer.attachment.Data = nil
		}
		q.expireCall(header.callID, header.timeout)
	}
	buffer.frames = kept
}
