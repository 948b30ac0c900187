package scheduler

import (
	"bytes"
	"encoding/binary"
	"slices"
	"sync"

	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
)

type sortBuffers struct {
	rowKeys  [maxBatchResultCount][]byte
	sortKeys [maxBatchResultCount]uint64
}

var sortBufferPool = sync.Pool{New: func() any { return new(sortBuffers) }}

// sortCommits sorts the batch by row key, as its shard requires. Every commit has its outcome.
//
// It sorts integers, each of which has the first bytes after the keys' common prefix and a commit's index. Whole keys are
// compared only where those bytes are equal.
func (b *commitBatch) sortCommits() {
	const indexBitCount, indexMask = 16, 1<<16 - 1
	buffers := sortBufferPool.Get().(*sortBuffers)
	defer sortBufferPool.Put(buffers)
	rowKeys, sorted := buffers.rowKeys[:len(b.commits)], buffers.sortKeys[:len(b.commits)]
	defer clear(rowKeys)
	prefixSize := metadatapb.MaxMutationSize
	for index := range b.commits {
		rowKey := metadatapb.PeekResultTask(b.commits[index].result)
		rowKeys[index], prefixSize = rowKey, min(prefixSize, len(rowKey))
		for !bytes.Equal(rowKey[:prefixSize], rowKeys[0][:prefixSize]) {
			prefixSize--
		}
	}
	for index := range sorted {
		var start [8]byte
		copy(start[:], rowKeys[index][prefixSize:])
		sorted[index] = binary.BigEndian.Uint64(start[:])&^indexMask | uint64(index)
	}
	slices.Sort(sorted)
	for start, end := 0, 1; end <= len(sorted); end++ {
		if end == len(sorted) || sorted[end]>>indexBitCount != sorted[start]>>indexBitCount {
			slices.SortFunc(sorted[start:end], func(first, second uint64) int {
				return bytes.Compare(rowKeys[first&indexMask], rowKeys[second&indexMask])
			})
			start = end
		}
	}
	// Each cycle of the permutation moves in place. A commit that has arrived has its own index in sorted.
	for start := range sorted {
		first, index := b.commits[start], start
		for source := int(sorted[index] & indexMask); source != start; source = int(sorted[index] & indexMask) {
			b.commits[index], sorted[index], index = b.commits[source], uint64(index), source
		}
		b.commits[index], sorted[index] = first, uint64(index)
	}
}
