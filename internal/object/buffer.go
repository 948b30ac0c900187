package object

import (
	"sync"

	"github.com/mobula-store/mobula/internal/blob"
	"github.com/mobula-store/mobula/internal/chunkpool"
)

// bufferSizes are the capacities of pooled buffers. The largest exceeds a chunk,
// so that a Writer sees the byte that makes a blob large before it starts to stream.
var bufferSizes = [...]int{8 << 10, 72 << 10, 264 << 10, blob.MaxSmallSize + 8<<10}

// bufferPools lacks the largest size, which comes from chunkpool.
var bufferPools [len(bufferSizes) - 1]sync.Pool

// buffer is a pooled byte slice.
type buffer struct {
	data      []byte
	sizeClass int
	// shared is set for the largest size.
	shared *chunkpool.Buffer
}

// allocateBuffer returns an empty buffer whose capacity exceeds size, or the largest one.
func allocateBuffer(size int64) *buffer {
	sizeClass := 0
	for sizeClass < len(bufferSizes)-1 && int64(bufferSizes[sizeClass]) <= size {
		sizeClass++
	}
	if sizeClass == len(bufferPools) {
		shared := chunkpool.Allocate()
		return &buffer{data: shared.Memory[:0:bufferSizes[sizeClass]], shared: shared}
	}
	if pooled, ok := bufferPools[sizeClass].Get().(*buffer); ok {
		return pooled
	}
	return &buffer{data: make([]byte, 0, bufferSizes[sizeClass]), sizeClass: sizeClass}
}

func (b *buffer) release() {
	if b != nil && b.shared != nil {
		b.shared.Release()
	} else if b != nil {
		b.data = b.data[:0]
		bufferPools[b.sizeClass].Put(b)
	}
}
