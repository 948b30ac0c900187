package blob

// Most large objects are downloaded once between evictions. Filling the page cache for that costs a sixth of the node's
// CPU time, or half on a guest that returns free memory, and evicts the inputs of jobs. So a stream's chunk enters the
// cache only with its second read. See journal/bulk-cpu.md.

import (
	"hash/maphash"
	"sync/atomic"
)

// readHistorySize is about the number of chunks that are remembered.
const readHistorySize = 1 << 14

// readHistory is a direct-mapped table of hashes. A collision only selects the other way to read the same bytes.
type readHistory struct {
	seed   maphash.Seed
	hashes [readHistorySize]atomic.Uint64
}

// recordRead reports whether the chunk at offset was read recently.
func (h *readHistory) recordRead(k key, offset int64) (isRepeated bool) {
	type position struct {
		key    key
		offset int64
	}
	hash := maphash.Comparable(h.seed, position{k, offset})
	return h.hashes[hash%readHistorySize].Swap(hash) == hash
}
