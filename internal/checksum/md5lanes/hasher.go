// Package md5lanes computes the MD5 of concurrent streams together, one in each lane of the vector registers.
//
// Each step of MD5 depends on the one before, so one stream cannot fill a core, and eight take as long as one.
// A chunk therefore waits for others: until all lanes have work, or its stream has the next chunk or needs the sum.
// No stream ever waits for another to receive bytes. See journal/bulk-cpu.md.
package md5lanes

import (
	"crypto/md5"
	"hash"
	"slices"
	"sync"

	"github.com/mobula-store/mobula/internal/chunkpool"
)

const (
	// maxQueuedChunks is what a stream may have left to hash when Add returns.
	maxQueuedChunks = 2
	// stepSize bounds the wait of a stream for a lane of a running worker.
	stepSize = 256 << 10
)

// Hasher shares workers among its streams. The zero value is ready, and has no goroutine while it has no work.
type Hasher struct {
	mutex sync.Mutex
	// waiting holds the streams that have chunks and no lane, oldest first.
	waiting []*Stream
	// workerCount*laneCount lanes serve runningCount streams.
	workerCount, runningCount int
}

// Stream is one MD5. Its methods must not be concurrent.
type Stream struct {
	hasher *Hasher
	// digest belongs to the worker that has taken the stream from waiting.
	digest hash.Hash
	// chunks and isDraining are guarded by the hasher's mutex.
	chunks     []chunkpool.Slice
	isDraining bool
	shortened  sync.Cond
}

// NewStream returns an empty stream, which must be closed.
func (h *Hasher) NewStream() *Stream {
	return &Stream{hasher: h, digest: md5.New(), shortened: sync.Cond{L: &h.mutex}}
}

// Add appends chunk, to which it takes its own reference. Every chunk but the last must be a multiple of md5.BlockSize.
func (s *Stream) Add(chunk chunkpool.Slice) {
	h := s.hasher
	chunk.Buffer.Retain()
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if s.chunks = append(s.chunks, chunk); len(s.chunks) == 1 {
		h.waiting = append(h.waiting, s)
	}
	s.waitForQueue(maxQueuedChunks)
}

// Sum returns the MD5 of all chunks. It ends the stream.
func (s *Stream) Sum() []byte {
	s.hasher.mutex.Lock()
	defer s.hasher.mutex.Unlock()
	s.isDraining = true
	s.waitForQueue(0)
	return s.digest.Sum(nil)
}

// Close makes the stream, which may be nil, release its chunks soon.
func (s *Stream) Close() {
	if s != nil {
		s.hasher.mutex.Lock()
		defer s.hasher.mutex.Unlock()
		s.isDraining = true
		s.hasher.startWorker()
	}
}

func (s *Stream) waitForQueue(maxLength int) {
	s.hasher.startWorker()
	for len(s.chunks) > maxLength {
		s.shortened.Wait()
	}
}

func (s *Stream) isUrgent() bool { return s.isDraining || len(s.chunks) >= maxQueuedChunks }

func (h *Hasher) hasDueWork() bool {
	return len(h.waiting) >= laneCount || slices.ContainsFunc(h.waiting, (*Stream).isUrgent)
}

// startWorker starts one if there is due work for which the running ones have no lanes.
func (h *Hasher) startWorker() {
	if h.hasDueWork() && h.runningCount+len(h.waiting) > h.workerCount*laneCount {
		h.workerCount++
		go h.runWorker()
	}
}

func (h *Hasher) runWorker() {
	var streams []*Stream
	var digests []hash.Hash
	var inputs [][]byte
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for h.hasDueWork() && h.runningCount+len(h.waiting) > (h.workerCount-1)*laneCount {
		streams = append(streams[:0], h.waiting[:min(len(h.waiting), laneCount)]...)
		h.waiting = slices.Delete(h.waiting, 0, len(streams))
		h.runningCount += len(streams)
		digests, inputs = digests[:0], inputs[:0]
		for _, s := range streams {
			data := s.chunks[0].Data
			digests, inputs = append(digests, s.digest), append(inputs, data[:min(len(data), stepSize)])
		}
		h.mutex.Unlock()
		fastestKernel.writeLanes(digests, inputs)
		h.mutex.Lock()
		h.runningCount -= len(streams)
		for index, s := range streams {
			s.consumeBytes(len(inputs[index]))
		}
	}
	h.workerCount--
}

// consumeBytes drops count hashed bytes, and returns s to waiting if it has more.
func (s *Stream) consumeBytes(count int) {
	first := &s.chunks[0]
	if first.Data = first.Data[count:]; len(first.Data) == 0 {
		first.Buffer.Release()
		s.chunks = slices.Delete(s.chunks, 0, 1)
		s.shortened.Signal()
	}
	if len(s.chunks) > 0 {
		s.hasher.waiting = append(s.hasher.waiting, s)
	}
}
