// Package excerpt keeps the first and the last bytes of a stream in bounded memory.
package excerpt

import "slices"

// PartSize bounds each of the head and the tail.
const PartSize = 512 << 10

// Buffer is an io.Writer. Its zero value is empty, and it allocates only as much as it keeps.
type Buffer struct {
	head []byte
	// tail is a ring once it has PartSize bytes, whose oldest is at tailStart.
	tail      []byte
	tailStart int
	size      int64
}

// Write never fails.
func (b *Buffer) Write(data []byte) (int, error) {
	count := len(data)
	if b.size == int64(len(b.head)) {
		headCount := min(len(data), PartSize-len(b.head))
		b.head, data = append(b.head, data[:headCount]...), data[headCount:]
	}
	b.size += int64(count)
	data = data[max(0, len(data)-PartSize):]
	appendedCount := min(len(data), PartSize-len(b.tail))
	b.tail, data = append(b.tail, data[:appendedCount]...), data[appendedCount:]
	for len(data) > 0 {
		copiedCount := copy(b.tail[b.tailStart:], data)
		b.tailStart, data = (b.tailStart+copiedCount)%PartSize, data[copiedCount:]
	}
	return count, nil
}

// Append continues the stream with another of size bytes, of which only head and tail are known.
func (b *Buffer) Append(head, tail []byte, size int64) {
	_, _ = b.Write(head)
	if gapSize := size - int64(len(head)+len(tail)); gapSize > 0 {
		b.size, b.tail, b.tailStart = b.size+gapSize, b.tail[:0], 0
	}
	_, _ = b.Write(tail)
}

// GetSize counts all bytes of the stream.
func (b *Buffer) GetSize() int64 { return b.size }

// CopyParts returns the first and the last bytes, which do not overlap.
func (b *Buffer) CopyParts() (head, tail []byte) {
	return slices.Clone(b.head), slices.Concat(b.tail[b.tailStart:], b.tail[:b.tailStart])
}

// Reset empties the buffer and keeps its memory.
func (b *Buffer) Reset() { *b = Buffer{head: b.head[:0], tail: b.tail[:0]} }
