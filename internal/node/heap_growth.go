package node

// Built without cgo, Pebble keeps its block cache and memtables in the Go heap. They cost a collection nothing, since they
// have no pointers, but they raise its goal by twice their size. Allocations then run through gigabytes of cold memory,
// and a page that is touched for the first time costs a VM 15 µs or more. See journal/metadata-write-cost.md.

import (
	"context"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"github.com/mobula-store/mobula/internal/wait"
)

const (
	// The heap may grow by scannedGrowthFactor times the bytes that a collection scans, and by at least minHeapGrowthBytes.
	scannedGrowthFactor = 2
	minHeapGrowthBytes  = 128 << 20
	// A byte of a stack counts as stackScanWeight bytes. After an overload, the stacks of thousands of idle connections take most of a collection.
	stackScanWeight = 8
	// The scannable bytes include the garbage since the last collection, so the check must follow it closely.
	heapCheckInterval = 250 * time.Millisecond
)

// chooseCollectionPercent returns the GOGC value for a heap of liveBytes, of which scannedBytes hold pointers.
func chooseCollectionPercent(liveBytes, scannedBytes uint64) int {
	growthBytes := max(scannedGrowthFactor*scannedBytes, minHeapGrowthBytes)
	return int(min(100*growthBytes/max(liveBytes, 1)+1, garbageCollectionPercent))
}

// limitHeapGrowth adjusts the collector's goal until ctx ends.
func limitHeapGrowth(ctx context.Context) {
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/gc/scan/heap:bytes"}, {Name: "/gc/scan/stack:bytes"}}
	var previousLiveBytes uint64
	for wait.Sleep(ctx, heapCheckInterval) == nil {
		metrics.Read(samples)
		// The live bytes change with each collection only. Setting the goal stops the world.
		if liveBytes := samples[0].Value.Uint64(); liveBytes != previousLiveBytes {
			previousLiveBytes = liveBytes
			debug.SetGCPercent(chooseCollectionPercent(liveBytes, samples[1].Value.Uint64()+stackScanWeight*samples[2].Value.Uint64()))
		}
	}
}
