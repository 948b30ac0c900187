package blob

import (
	"fmt"
	"io"
	"math/rand/v2"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/internal/blob/blobpb"
	"github.com/mobula-store/mobula/internal/checksum"
	"github.com/mobula-store/mobula/internal/chunkpool"
	"github.com/mobula-store/mobula/internal/rpc/rpctest"
)

// newDiskNode returns a store on disk and a client in another site.
func newDiskNode(b *testing.B, roundTrip time.Duration) (testNode, *Client) {
	network := rpctest.NewNetwork(b)
	network.SetRoundTrip(roundTrip)
	return addStorageNode(b, network, "west-1", "west", Config{Directory: b.TempDir()}, defaultTuning), NewClient(network.AddNode("gateway", "east"))
}

// runConcurrently calls operation once for each index below count.
func runConcurrently(b *testing.B, workerCount, count int, operation func(index int) error) {
	var startedCount atomic.Int64
	var workers sync.WaitGroup
	for range workerCount {
		workers.Go(func() {
			for i := int(startedCount.Add(1)); i <= count; i = int(startedCount.Add(1)) {
				if err := operation(i - 1); err != nil {
					assert.NoError(b, err)
					return
				}
			}
		})
	}
	workers.Wait()
}

// makeScatteredID spreads sequences over 16 shards and 64 writers.
func makeScatteredID(sequence int) *blobpb.WriteID {
	hash := uint64(sequence) * 0x9e3779b97f4a7c15
	return &blobpb.WriteID{Shard: uint32(hash >> 60), Writer: hash >> 54 & 63, Sequence: uint64(sequence)}
}

func fillStore(b *testing.B, store *Store, count, size int) {
	data := makeData(1, size)
	runConcurrently(b, 1024, count, func(i int) error { return store.Put(makeScatteredID(i), data, checksum.Compute(data), nil) })
}

func BenchmarkPut4K(b *testing.B) {
	data := makeData(1, 4096)
	for _, writerCount := range []int{1, 64, 512} {
		b.Run(fmt.Sprint("writers=", writerCount), func(b *testing.B) {
			node, client := newDiskNode(b, 0)
			b.ReportAllocs()
			b.ResetTimer()
			runConcurrently(b, writerCount, b.N, func(i int) error {
				result := make(chan error, 1)
				client.StartPut(node.id, makeScatteredID(i), data, checksum.Compute(data), nil, func(_ uint64, err error) { result <- err })
				return <-result
			})
			b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "puts/s")
		})
	}
}

func BenchmarkRead4K(b *testing.B) {
	for _, readerCount := range []int{1, 64} {
		b.Run(fmt.Sprint("readers=", readerCount), func(b *testing.B) {
			node, client := newDiskNode(b, 0)
			data := makeData(1, 4096)
			require.NoError(b, storeData(node.store, 1, data))
			blob := describeBlob(1, data, node)
			b.ReportAllocs()
			b.ResetTimer()
			runConcurrently(b, readerCount, b.N, func(int) error { return discardBlob(b, client, blob) })
		})
	}
}

func discardBlob(b *testing.B, client *Client, blob *blobpb.Blob) error {
	reader, err := client.OpenReader(b.Context(), blob, 0, blob.Size)
	if err != nil {
		return err
	}
	defer reader.Close()
	_, err = io.Copy(io.Discard, reader)
	return err
}

// BenchmarkLargeTransfer writes 1 GiB and then reads it, first from disk and then from the page cache.
func BenchmarkLargeTransfer(b *testing.B) {
	const chunkCount = 1024
	chunk := makeData(1, chunkSize)
	for _, roundTrip := range []time.Duration{0, 20 * time.Millisecond} {
		b.Run(fmt.Sprint("rtt=", roundTrip), func(b *testing.B) {
			node, client := newDiskNode(b, roundTrip)
			blob := describeBlob(1, nil, node)
			for range chunkCount {
				blob.Size, blob.Checksum = blob.Size+chunkSize, checksum.Update(blob.Checksum, chunk)
			}
			for b.Loop() {
				startTime := time.Now()
				reportRate := func(unit string) {
					b.ReportMetric(float64(blob.Size)/1e6/time.Since(startTime).Seconds(), unit)
					startTime = time.Now()
				}
				writer := client.NewWriter(b.Context(), node.id, blob.Id, blob.Size, Part{})
				for range chunkCount {
					require.NoError(b, writer.WriteChunk(chunkpool.Slice{Data: chunk}))
				}
				commitTime := time.Now()
				require.NoError(b, writer.Commit(blob.Checksum, nil))
				b.ReportMetric(time.Since(commitTime).Seconds()*1e3, "commit-ms")
				reportRate("write-MB/s")
				require.NoError(b, discardBlob(b, client, blob))
				reportRate("cold-MB/s")
				require.NoError(b, discardBlob(b, client, blob))
				reportRate("cached-MB/s")
			}
		})
	}
}

// BenchmarkMillionCopies measures the restart, the index's heap and the deletion of a million small copies.
func BenchmarkMillionCopies(b *testing.B) {
	const copyCount = 1_000_000
	getHeapBytes := func() float64 {
		runtime.GC()
		var statistics runtime.MemStats
		runtime.ReadMemStats(&statistics)
		return float64(statistics.HeapInuse)
	}
	// The segment count is that of 11 KB copies in segments of the default size.
	tuning := manualTuning
	tuning.segmentSize = 3000 * (recordHeaderSize + 64)
	for b.Loop() {
		config := Config{Directory: b.TempDir()}
		store := openTestStore(b, config, tuning)
		fillStore(b, store, copyCount, 64)
		require.NoError(b, store.Close())
		store.index = index{}
		heapBytes, startTime := getHeapBytes(), time.Now()
		store = openTestStore(b, config, tuning)
		b.ReportMetric(time.Since(startTime).Seconds(), "open-s")
		b.ReportMetric((getHeapBytes()-heapBytes)/copyCount, "heap-B/copy")
		require.EqualValues(b, copyCount, store.GetUsage().CopyCount)

		ids := make([]*blobpb.WriteID, copyCount*9/10)
		for i, sequence := range rand.New(rand.NewPCG(1, 1)).Perm(copyCount)[:len(ids)] {
			ids[i] = makeScatteredID(sequence)
		}
		startTime = time.Now()
		require.NoError(b, store.DeleteCopies(ids))
		require.NoError(b, store.Compact(b.Context()))
		b.ReportMetric(float64(len(ids))/time.Since(startTime).Seconds(), "compacted-deletes/s")
	}
}

func BenchmarkCompose10000Parts(b *testing.B) {
	const partCount, partSize = 10_000, 5 << 20
	store, data := openTestStore(b, Config{Directory: b.TempDir()}, manualTuning), makeData(1, partSize)
	require.NoError(b, storeData(store, 0, data))
	partChecksum := checksum.Compute(data)
	runConcurrently(b, 16, partCount, func(i int) error {
		return store.compose(b.Context(), &blobpb.ComposeRequest{Id: makeID(i + 1), Sources: makeIDs(0), Checksum: partChecksum})
	})
	var sources []*blobpb.WriteID
	var sum uint64
	for i := range partCount {
		sources, sum = append(sources, makeID(i+1)), checksum.CRC64NVME.Combine(sum, partChecksum, partSize)
	}
	for b.Loop() {
		require.NoError(b, store.compose(b.Context(), &blobpb.ComposeRequest{Id: makeID(partCount + 1), Sources: sources, Checksum: sum}))
		b.StopTimer()
		require.NoError(b, store.DeleteCopies(makeIDs(partCount+1)))
		b.StartTimer()
	}
}

func BenchmarkConsolidate(b *testing.B) {
	const partCount, partSize = 64, 8<<20 + 1
	store, m := openTestStore(b, Config{Directory: b.TempDir()}, defaultTuning), newModel()
	var sources []int
	for i := range partCount {
		require.NoError(b, m.putCopy(store, i, partSize))
		sources = append(sources, i)
	}
	b.SetBytes(partCount * partSize)
	for b.Loop() {
		b.StopTimer()
		require.NoError(b, m.deleteCopies(store, partCount))
		require.NoError(b, m.composeCopy(store, partCount, sources...))
		b.StartTimer()
		require.NoError(b, consolidateCopy(store, partCount))
	}
}
