// Package chunkpool has the buffers in which large blobs pass between sockets, hashes and disks without being copied.
//
// A buffer returns to its pool with its last reference. One that is never released is collected as garbage, so a
// holder that is unsure whether the bytes are still in use must keep its reference.
package chunkpool

import (
	"sync"
	"sync/atomic"
)

const (
	// ChunkSize is the unit of transfers and disk writes.
	ChunkSize = 1 << 20
	// Capacity also holds a chunk's message, or a chunk extended to the boundaries of its blocks.
	Capacity = ChunkSize + 64<<10
)

// Buffer is pooled memory with a reference count. Retain and Release do nothing to a nil Buffer.
type Buffer struct {
	// Memory starts and ends at a page boundary, as O_DIRECT requires. It is not cleared between uses.
	Memory         *[Capacity]byte
	referenceCount atomic.Int32
}

// Slice is bytes that do not change while its holder has a reference to Buffer. Without a Buffer they never change.
type Slice struct {
	Data   []byte
	Buffer *Buffer
}

// The runtime allocates an object of this size at a page boundary.
var buffers = sync.Pool{New: func() any { return &Buffer{Memory: new([Capacity]byte)} }}

// Allocate returns a buffer with one reference.
func Allocate() *Buffer {
	buffer := buffers.Get().(*Buffer)
	buffer.referenceCount.Store(1)
	return buffer
}

// AllocateSlice returns size bytes of any content. They are the end of a buffer, unless they would waste half of it.
func AllocateSlice(size int) Slice {
	if size < ChunkSize/2 || size > Capacity {
		return Slice{Data: make([]byte, size)}
	}
	buffer := Allocate()
	return Slice{buffer.Memory[Capacity-size:], buffer}
}

// Retain adds a reference. The caller already has one.
func (b *Buffer) Retain() {
	if b != nil && b.referenceCount.Add(1) <= 1 {
		panic("chunkpool: Retain of a released buffer")
	}
}

// Release drops a reference.
func (b *Buffer) Release() {
	if b == nil {
		return
	}
	switch count := b.referenceCount.Add(-1); {
	case count == 0:
		buffers.Put(b)
	case count < 0:
		panic("chunkpool: Release of a released buffer")
	}
}
