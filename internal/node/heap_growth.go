package node

// Built without cgo, Pebble keeps its block cache and memtables in the Go heap. Their bytes cost a collection nothing, since they
// have no pointers, but raise its goal by twice their size. Allocations then run through gigabytes of cold memory,
// and a page that is touched for the first time costs a VM 15 µs or more. See journal/metadata-write-cost.md.
// But each block of a full cache is three objects to mark, so the growth also follows the time of a collection (journal/collector-cost.md).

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
	// The heap may also grow by growthBytesPerMarkSecond for each CPU second that marking takes, up to its live bytes.
	growthBytesPerMarkSecond = 4 << 30
	// The scannable bytes include the garbage since the last collection, so the check must follow it closely.
	heapCheckInterval = 250 * time.Millisecond
)

// chooseCollectionPercent returns the GOGC value for a heap of liveBytes, of which scannedBytes hold pointers, and whose collection takes markSeconds.
func chooseCollectionPercent(liveBytes, scannedBytes uint64, markSeconds float64) int {
	growthBytes := max(scannedGrowthFactor*scannedBytes, min(uint64(markSeconds*growthBytesPerMarkSecond), liveBytes), minHeapGrowthBytes)
	return int(min(100*growthBytes/max(liveBytes, 1)+1, garbageCollectionPercent))
}

// limitHeapGrowth adjusts the collector's goal until ctx ends.
func limitHeapGrowth(ctx context.Context) {
	samples := []metrics.Sample{
		{Name: "/gc/heap/live:bytes"}, {Name: "/gc/scan/heap:bytes"}, {Name: "/gc/scan/stack:bytes"},
		{Name: "/gc/cycles/total:gc-cycles"}, {Name: "/cpu/classes/gc/total:cpu-seconds"}, {Name: "/cpu/classes/gc/pause:cpu-seconds"},
	}
	var previousCycleCount uint64
	var previousSeconds float64
	for wait.Sleep(ctx, heapCheckInterval) == nil {
		metrics.Read(samples)
		// Setting the goal stops the world, so that follows a collection only.
		cycleCount, seconds := samples[3].Value.Uint64(), samples[4].Value.Float64()-samples[5].Value.Float64()
		if cycleCount == previousCycleCount {
			continue
		}
		markSeconds := max(seconds-previousSeconds, 0) / float64(cycleCount-previousCycleCount)
		previousCycleCount, previousSeconds = cycleCount, seconds
		scannedBytes := samples[1].Value.Uint64() + stackScanWeight*samples[2].Value.Uint64()
		debug.SetGCPercent(chooseCollectionPercent(samples[0].Value.Uint64(), scannedBytes, markSeconds))
	}
}
