package shuffle

// A batch of small extents is fetched with one call to each node, so it takes as long as the slowest of up to hundreds
// of nodes. See journal/reading-outputs.md.

import (
	"bytes"
	"context"
	"time"

	"github.com/mobula-store/mobula/internal/blob"
	"github.com/mobula-store/mobula/internal/blob/blobpb"
	"github.com/mobula-store/mobula/internal/object"
	"github.com/mobula-store/mobula/internal/rpc"
)

const (
	// Once at most 1/hedgedShare of a batch's bytes are missing, those are also requested from a second copy: after as
	// long again as the batch has taken, and at least minHedgeDelay.
	hedgedShare   = 8
	minHedgeDelay = 30 * time.Millisecond
	// maxReadsPerExtent bounds the copies that a batch tries. CopyExtent reports the error of an extent that stays unread.
	maxReadsPerExtent = 2
)

// batchFetch belongs to the goroutine of extentBatch.fetch.
type batchFetch struct {
	*extentBatch
	ctx       context.Context
	objects   *object.Service
	distances nodeDistances
	// firstCopies and readCounts describe the reads that each extent has started.
	firstCopies []*blobpb.Copy
	readCounts  []uint8
	replies     chan fetchReply
	// missingSize sums the extents that have a read and no data.
	missingSize int64
	callCount   int
}

// fetchReply has the data of extents with these indexes, or less of it after an error.
type fetchReply struct {
	indexes []int
	results []blob.RangeResult
	// node is 0 if the call chooses its copy.
	node rpc.NodeID
}

// fetch reads the extents of up to maxPrefetchedSize from their nearest copies. It calls releaseSlot, which is idempotent,
// once only late replies are missing.
func (b *extentBatch) fetch(ctx context.Context, objects *object.Service, releaseSlot func()) {
	defer close(b.fetched)
	defer releaseSlot()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	b.data = make([][]byte, len(b.extents))
	f := &batchFetch{
		extentBatch: b, ctx: ctx, objects: objects, distances: NewNodeDistances(objects), replies: make(chan fetchReply),
		firstCopies: make([]*blobpb.Copy, len(b.extents)), readCounts: make([]uint8, len(b.extents)),
	}
	var indexes []int
	for index, extent := range b.extents {
		if !extent.Blob.IsInline() && extent.Length <= maxPrefetchedSize {
			indexes, f.missingSize = append(indexes, index), f.missingSize+extent.Length
		} else if data, err := blob.ReadInline(extent.Blob); extent.Blob.IsInline() && err == nil {
			b.data[index] = data[extent.Offset:][:extent.Length]
		}
	}
	start, totalSize := time.Now(), f.missingSize
	defer func() { b.statistics.duration = time.Since(start) }()
	var hedgeTimer <-chan time.Time
	for f.startReads(indexes); f.callCount > 0 && f.missingSize > 0; {
		select {
		case reply := <-f.replies:
			f.acceptReply(reply)
			b.statistics.lastNode = reply.node
		case <-hedgeTimer:
			b.statistics.hedgedSize = f.missingSize
			f.startReads(indexes)
		case <-ctx.Done():
			return
		}
		if hedgeTimer == nil && f.missingSize <= totalSize/hedgedShare {
			releaseSlot()
			hedgeTimer = time.After(max(minHedgeDelay, time.Since(start)))
		}
	}
}

// startReads requests each extent with one of indexes that has no data from its next copy.
func (f *batchFetch) startReads(indexes []int) {
	type nodeRequest struct {
		indexes []int
		ranges  []blob.Range
	}
	requests := map[uint32]*nodeRequest{}
	for _, index := range indexes {
		extent := f.extents[index]
		if f.data[index] != nil || f.readCounts[index] >= maxReadsPerExtent {
			continue
		}
		if extent.Length > blob.MaxSmallSize {
			f.readCounts[index] = maxReadsPerExtent // The reader of a large copy changes to another by itself.
			f.startCall(0, []int{index}, func() []blob.RangeResult {
				buffer := bytes.NewBuffer(make([]byte, 0, extent.Length))
				err := CopyExtent(f.ctx, f.objects, extent, buffer)
				return []blob.RangeResult{{Data: buffer.Bytes(), Err: err}}
			})
			continue
		}
		nearest := f.distances.chooseCopy(extent.Blob, f.firstCopies[index])
		if f.readCounts[index]++; nearest == nil {
			continue
		}
		if f.firstCopies[index] = nearest; requests[nearest.Node] == nil {
			requests[nearest.Node] = &nodeRequest{}
		}
		request := requests[nearest.Node]
		request.indexes = append(request.indexes, index)
		request.ranges = append(request.ranges,
			blob.Range{ID: nearest.Id, Offset: extent.Offset, Length: extent.Length, Checksum: extent.Checksum})
	}
	for node, request := range requests {
		f.startCall(rpc.NodeID(node), request.indexes, func() []blob.RangeResult {
			results, _ := f.objects.Blobs.ReadRanges(f.ctx, rpc.NodeID(node), request.ranges)
			return results
		})
	}
}

func (f *batchFetch) startCall(node rpc.NodeID, indexes []int, call func() []blob.RangeResult) {
	f.callCount++
	f.statistics.callCount++
	go func() {
		select {
		case f.replies <- fetchReply{indexes, call(), node}:
		case <-f.ctx.Done():
		}
	}()
}

func (f *batchFetch) acceptReply(reply fetchReply) {
	f.callCount--
	for position, result := range reply.results[:min(len(reply.results), len(reply.indexes))] {
		index := reply.indexes[position]
		if size := f.extents[index].Length; f.data[index] == nil && result.Err == nil && int64(len(result.Data)) == size {
			f.data[index], f.missingSize = result.Data, f.missingSize-size
		}
	}
	f.startReads(reply.indexes)
}
