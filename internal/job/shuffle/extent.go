package shuffle

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"github.com/mobula-store/mobula/internal/blob"
	"github.com/mobula-store/mobula/internal/blob/blobpb"
	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
	"github.com/mobula-store/mobula/internal/job"
	"github.com/mobula-store/mobula/internal/job/inputcheck"
	"github.com/mobula-store/mobula/internal/object"
	"github.com/mobula-store/mobula/internal/rpc"
	"github.com/mobula-store/mobula/internal/wait"
)

const (
	// A batch of small extents is fetched with one call to each node.
	maxBatchExtentCount = 16384
	maxBatchSize        = 8 << 20
	// A batch waits for the slowest of its nodes, so each nodesPerBatch storage nodes add a batch to the read-ahead.
	minReadAheadCount, maxReadAheadCount, nodesPerBatch = 4, 12, 48
	// maxArrivingBatchCount bounds the batches of over nodesPerBatch extents that lack more than their late replies. Further
	// ones would only share the link with the batch that the writer needs next, in a burst that hundreds of nodes send at once.
	maxArrivingBatchCount = 4
	// A larger extent is streamed when its turn has come.
	maxPrefetchedSize = 8 << 20
	outputBufferSize  = 256 << 10
	// rowMemorySize is about the memory of a decoded result.
	rowMemorySize = 1 << 10
	// ScanMemoryPerRow is what a scan of results holds for each row of a page, together with the next page.
	ScanMemoryPerRow = 2 * rowMemorySize
)

// ErrUnavailable means that stored bytes are definitively gone: every copy is absent or
// corrupt, or the output that held them was overwritten or deleted.
var ErrUnavailable = errors.New("data is unavailable")

// Extent is a byte range of a blob.
type Extent struct {
	Blob           *blobpb.Blob
	Offset, Length int64
	Source         Source
	// Checksum is that of blob.Range.
	Checksum uint32
	// joiner, unless nil, makes copyExtents add a newline to text that lacks its last one.
	joiner *Joiner
	// check, unless nil, gets the extent as one part.
	check *inputcheck.Stream
}

// Source is the record that references a blob.
type Source interface {
	fmt.Stringer
	// LocateBlob returns the same blob with its current copies.
	LocateBlob(ctx context.Context, objects *object.Service) (*blobpb.Blob, error)
}

// HaveSameCopies reports whether two records of a blob list the same copies.
func HaveSameCopies(first, second *blobpb.Blob) bool {
	return slices.EqualFunc(first.GetCopies(), second.GetCopies(), func(first, second *blobpb.Copy) bool {
		return first.Node == second.Node && blobpb.IsSameWrite(first.Id, second.Id)
	})
}

// extentWriter advances an extent by the bytes written, and separates write errors from read errors.
type extentWriter struct {
	extent *Extent
	output io.Writer
	err    error
}

func (w *extentWriter) Write(data []byte) (count int, _ error) {
	count, w.err = w.output.Write(data)
	w.extent.Offset += int64(count)
	w.extent.Length -= int64(count)
	return count, w.err
}

func (w *extentWriter) copyFrom(ctx context.Context, objects *object.Service, source *blobpb.Blob) error {
	clusterMap := objects.Member.GetMap()
	isRemoved := func(stored *blobpb.Copy) bool {
		id := rpc.NodeID(stored.Node)
		node := clusterMap.GetNode(id)
		isInRemovedSite := node != nil && node.Site != clusterMap.GetJoiningSite() && !slices.Contains(clusterMap.GetDataSites(), node.Site)
		return node.GetState() == clusterpb.NodeState_NODE_STATE_REMOVED || isInRemovedSite && !objects.Member.IsStoreLive(id)
	}
	// Nothing waits for the return of a removed node or site, so its copy is absent and not merely unreachable.
	if slices.ContainsFunc(source.Copies, isRemoved) {
		source = proto.CloneOf(source)
		if source.Copies = slices.DeleteFunc(source.Copies, isRemoved); len(source.Copies) == 0 {
			return rpc.Errorf(rpc.Absent, "all nodes with a copy have been removed")
		}
	}
	reader, err := objects.Blobs.OpenReader(ctx, source, w.extent.Offset, w.extent.Length)
	if err != nil {
		return err
	}
	defer reader.Close()
	_, err = io.Copy(w, reader)
	return err
}

// CopyExtent writes the verified bytes of extent to output. It follows copies that repair has moved.
func CopyExtent(ctx context.Context, objects *object.Service, extent Extent, output io.Writer) error {
	writer := &extentWriter{extent: &extent, output: output}
	for extent.Length > 0 {
		err := writer.copyFrom(ctx, objects, extent.Blob)
		if writer.err != nil || extent.Length == 0 {
			return writer.err
		}
		if err == nil {
			err = io.ErrUnexpectedEOF
		}
		if extent.Blob.IsInline() {
			return fmt.Errorf("%w: %s is corrupt: %w", ErrUnavailable, extent.Source, err)
		}
		current, locateErr := extent.Source.LocateBlob(ctx, objects)
		switch {
		case locateErr != nil:
			return locateErr
		case !HaveSameCopies(current, extent.Blob):
			extent.Blob = current
		case blob.IsDamage(err):
			return fmt.Errorf("%w: every copy of %s is absent or corrupt: %w", ErrUnavailable, extent.Source, err)
		default:
			return fmt.Errorf("read %s: %w", extent.Source, err)
		}
	}
	return nil
}

// CopyExtentWithinSite is CopyExtent, but reads another site's copy only after those of this site have failed, however slow they are.
func CopyExtentWithinSite(ctx context.Context, objects *object.Service, extent Extent, output io.Writer) error {
	distances := NewNodeDistances(objects)
	near := proto.CloneOf(extent.Blob)
	near.Copies = slices.DeleteFunc(near.Copies, func(stored *blobpb.Copy) bool { return distances.GetDistance(stored.Node) > rpc.SameSite })
	writer := &extentWriter{extent: &extent, output: output}
	if len(near.Copies) > 0 && extent.Length > 0 {
		if _ = writer.copyFrom(ctx, objects, near); writer.err != nil {
			return writer.err
		}
	}
	return CopyExtent(ctx, objects, extent, output)
}

// extentBatch is consecutive extents. data[i] stays nil where extent i is not prefetched or its fetch failed.
type extentBatch struct {
	extents          []Extent
	size             int64
	data             [][]byte
	fetched, written chan struct{}
	// isFlushed is set if the next batch may be long in coming.
	isFlushed  bool
	statistics fetchStatistics
}

// extentSink receives the extents of copyExtents.
type extentSink struct {
	ctx     context.Context
	objects *object.Service
	batches chan *extentBatch
	batch   *extentBatch
	// arrivalSlots has an element for each batch that counts in maxArrivingBatchCount.
	arrivalSlots chan struct{}
	// unwritten has the batches that have been started, oldest first, from which those that are written are removed.
	unwritten []batchMemory
}

// batchMemory is held until written is closed.
type batchMemory struct {
	size    int64
	written chan struct{}
}

// reserveMemory reads ahead only as far as the request gets memory for that. It fails if there is none for batch alone.
func (s *extentSink) reserveMemory(batch *extentBatch) error {
	rowCount := int64(len(batch.extents))
	own := batchMemory{batch.size + rowCount*rowMemorySize, batch.written}
	for {
		s.unwritten = slices.DeleteFunc(s.unwritten, func(earlier batchMemory) bool { return wait.IsClosed(earlier.written) })
		size := outputBufferSize + own.size + rowCount*ScanMemoryPerRow
		for _, earlier := range s.unwritten {
			size += earlier.size
		}
		if err := job.ReserveMemory(s.ctx, size, len(s.unwritten) > 0); err == nil || len(s.unwritten) == 0 {
			s.unwritten = append(s.unwritten, own)
			return err
		}
		select {
		case <-s.unwritten[0].written:
		case <-s.ctx.Done():
			return s.ctx.Err()
		}
	}
}

func (s *extentSink) addExtent(extent Extent) error {
	if extent.Length == 0 {
		return nil
	}
	// One call to a node may ask for at most blob.MaxRangesBytes, which is above this batch's small extents.
	s.batch.extents, s.batch.size = append(s.batch.extents, extent), s.batch.size+min(extent.Length, maxPrefetchedSize)
	if len(s.batch.extents) < maxBatchExtentCount && s.batch.size < maxBatchSize {
		return nil
	}
	return s.startBatch(false)
}

func (s *extentSink) startBatch(isFlushed bool) error {
	full := s.batch
	s.batch, full.fetched, full.isFlushed = &extentBatch{}, make(chan struct{}), isFlushed
	full.written = make(chan struct{})
	if err := s.reserveMemory(full); err != nil {
		return err
	}
	select {
	case s.batches <- full:
		// The writer waits for every batch that it receives. All fetches end with ctx, and then free their slots.
		releaseSlot := func() {}
		if len(full.extents) > nodesPerBatch {
			s.arrivalSlots <- struct{}{}
			releaseSlot = sync.OnceFunc(func() { <-s.arrivalSlots })
		}
		go full.fetch(s.ctx, s.objects, releaseSlot)
		return nil
	case <-s.ctx.Done():
		return s.ctx.Err()
	}
}

// flushOutput also flushes an output that has a buffer of its own.
func flushOutput(buffered *bufio.Writer, output io.Writer) error {
	err := buffered.Flush()
	if flusher, hasBuffer := output.(interface{ Flush() error }); hasBuffer && err == nil {
		return flusher.Flush()
	}
	return err
}

// copyExtents writes the concatenation of the extents that list adds, without its first skipSize bytes.
// Listing, fetching and writing overlap, in bounded memory.
func copyExtents(
	ctx context.Context, objects *object.Service, statistics *streamStatistics, list func(context.Context, *extentSink) error,
	skipSize int64, output io.Writer,
) error {
	group, ctx := errgroup.WithContext(ctx)
	nodeCount := len(objects.Member.GetMap().ListNodes(clusterpb.Role_ROLE_STORAGE))
	batches := make(chan *extentBatch, min(minReadAheadCount+nodeCount/nodesPerBatch, maxReadAheadCount))
	group.Go(func() error {
		defer close(batches)
		sink := &extentSink{ctx: ctx, objects: objects, batches: batches, batch: &extentBatch{}}
		sink.arrivalSlots = make(chan struct{}, maxArrivingBatchCount)
		if err := list(ctx, sink); err != nil {
			return err
		}
		return sink.startBatch(false)
	})
	group.Go(func() error {
		buffered := bufio.NewWriterSize(output, outputBufferSize)
		skipping := &skipWriter{output: buffered, remainingSize: skipSize}
		for batch := range batches {
			listingWait := statistics.measureInterval()
			<-batch.fetched
			fetchWait := statistics.measureInterval()
			err := batch.writeTo(ctx, objects, skipping)
			statistics.addBatch(batch, listingWait, fetchWait, statistics.measureInterval())
			if close(batch.written); err == nil && batch.isFlushed {
				err = flushOutput(buffered, output)
			}
			if err != nil {
				return err
			}
		}
		return buffered.Flush()
	})
	return group.Wait()
}

func (b *extentBatch) writeTo(ctx context.Context, objects *object.Service, output *skipWriter) error {
	for index, extent := range b.extents {
		write := writeExtent
		if extent.joiner != nil {
			write = terminateText
		}
		destination := output
		if extent.check != nil {
			extent.check.StartJoinablePart(extent.Source, extent.Length, func(ctx context.Context, output io.Writer) error {
				return CopyExtent(ctx, objects, extent, output)
			})
			destination = &skipWriter{output: io.MultiWriter(extent.check, output)}
		}
		if err := write(ctx, objects, extent, b.data[index], destination); err != nil {
			return err
		}
	}
	return nil
}

// skipWriter discards the first remainingSize bytes.
type skipWriter struct {
	output        io.Writer
	remainingSize int64
}

func (w *skipWriter) skipBytes(size int64) (skippedSize int64) {
	skippedSize = min(size, w.remainingSize)
	w.remainingSize -= skippedSize
	return skippedSize
}

func (w *skipWriter) Write(data []byte) (int, error) {
	skippedSize := int(w.skipBytes(int64(len(data))))
	count, err := w.output.Write(data[skippedSize:])
	return skippedSize + count, err
}

// writeExtent writes data, or reads the bytes of extent that output does not discard if data is nil.
func writeExtent(ctx context.Context, objects *object.Service, extent Extent, data []byte, output *skipWriter) error {
	if data == nil {
		skippedSize := output.skipBytes(extent.Length)
		extent.Offset, extent.Length = extent.Offset+skippedSize, extent.Length-skippedSize
		return CopyExtent(ctx, objects, extent, output)
	}
	_, err := output.Write(data)
	return err
}

// nodeDistances ranks nodes as sources of reads. It caches each distance, so that the order is stable when a node's liveness changes.
type nodeDistances struct {
	objects *object.Service
	byNode  map[uint32]rpc.Distance
}

func NewNodeDistances(objects *object.Service) nodeDistances {
	return nodeDistances{objects: objects, byNode: map[uint32]rpc.Distance{}}
}

func (d nodeDistances) GetDistance(node uint32) rpc.Distance {
	distance, isCached := d.byNode[node]
	if !isCached {
		member := d.objects.Member
		if distance = member.GetTransport().GetDistance(rpc.NodeID(node)); distance != rpc.SameNode && !member.IsLive(rpc.NodeID(node)) {
			distance = rpc.Unavailable
		}
		d.byNode[node] = distance
	}
	return distance
}

func (d nodeDistances) chooseCopy(source *blobpb.Blob, excluded *blobpb.Copy) (nearest *blobpb.Copy) {
	for _, candidate := range source.Copies {
		if candidate != excluded && (nearest == nil || d.GetDistance(candidate.Node) < d.GetDistance(nearest.Node)) {
			nearest = candidate
		}
	}
	return nearest
}
