package link

import (
	"context"
	"io"
	"net"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"
)

// chunk is the result of one read. One without data is the end of the stream.
type chunk struct {
	data    []byte
	arrival time.Time
}

// maxChunksInFlight bounds the reads that one direction holds.
const maxChunksInFlight = 1024

var chunkBuffers = sync.Pool{New: func() any { return new([chunkSize]byte) }}

func (e *Emulator) relayDirection(ctx context.Context, source, destination net.Conn, from, to Endpoint) {
	chunks := make(chan chunk, maxChunksInFlight)
	window := semaphore.NewWeighted(maxBytesInFlight)
	go e.readChunks(ctx, source, from, to, window, chunks)
	var timer sleeper
	if from.Site != to.Site {
		timer = newSleeper()
		defer timer.close()
	}
	for next := range chunks {
		timer.sleepUntil(next.arrival)
		e.WaitForBandwidth(ctx, from, to, len(next.data))
		if e.WaitUntilOpen(ctx, from, to) != nil || len(next.data) == 0 {
			return
		}
		if _, err := destination.Write(next.data); err != nil {
			// The other direction delivers what is in flight, and then the end of the stream.
			<-ctx.Done()
			return
		}
		window.Release(int64(len(next.data)))
		if cap(next.data) == chunkSize {
			chunkBuffers.Put((*[chunkSize]byte)(next.data[:chunkSize]))
		}
	}
}

func (e *Emulator) readChunks(ctx context.Context, source io.Reader, from, to Endpoint, window *semaphore.Weighted, chunks chan<- chunk) {
	defer close(chunks)
	buffer := chunkBuffers.Get().(*[chunkSize]byte)
	for {
		count, _ := source.Read(buffer[:]) // A connection returns an error without bytes.
		next := chunk{data: buffer[:count], arrival: time.Now().Add(e.getDelay(from, to))}
		if count > chunkSize/8 {
			buffer = chunkBuffers.Get().(*[chunkSize]byte)
		} else {
			next.data = append([]byte(nil), next.data...)
		}
		if window.Acquire(ctx, int64(count)) != nil {
			return
		}
		select {
		case chunks <- next:
		case <-ctx.Done():
			return
		}
		if count == 0 {
			return
		}
	}
}
