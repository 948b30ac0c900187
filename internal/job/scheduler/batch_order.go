package scheduler

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
)

// sortCommits sorts the batch by row key, as its shard requires. Every commit has its outcome.
//
// It sorts integers, each of which has the first bytes after the keys' common prefix and a commit's index. Whole keys are
// compared only where those bytes are equal.
func (b *commitBatch) sortCommits() {
	const indexBitCount, indexMask = 16, 1<<16 - 1
	rowKeys, sorted := make([][]byte, len(b.commits)), make([]uint64, len(b.commits))
	prefixSize := metadatapb.MaxMutationSize
	for index := range b.commits {
		rowKey := metadatapb.PeekResultTask(b.commits[index].outcome.Result)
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
	unsorted := slices.Clone(b.commits)
	for index, sortKey := range sorted {
		b.commits[index] = unsorted[sortKey&indexMask]
	}
}
