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
	"github.com/mobula-store/mobula/internal/job/inputcheck"
	"github.com/mobula-store/mobula/internal/object"
	"github.com/mobula-store/mobula/internal/rpc"
)

const (
	// A batch of small extents is fetched with one call to each node.
	maxBatchExtentCount = 16384
	maxBatchSize        = 8 << 20
	readAheadBatchCount = 4
	outputBufferSize    = 256 << 10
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

// extentBatch is consecutive extents. data[i] stays nil where extent i is large or its fetch failed.
type extentBatch struct {
	extents []Extent
	size    int64
	data    [][]byte
	fetched chan struct{}
}

// copyExtents writes the concatenation of the extents that list passes to emit, without its first skipSize bytes.
// Listing, fetching and writing overlap, in bounded memory.
func copyExtents(ctx context.Context, objects *object.Service, list func(ctx context.Context, emit func(Extent) error) error, skipSize int64, output io.Writer) error {
	group, ctx := errgroup.WithContext(ctx)
	batches := make(chan *extentBatch, readAheadBatchCount)
	group.Go(func() error {
		defer close(batches)
		batch := &extentBatch{}
		startBatch := func() error {
			full := batch
			batch, full.fetched = &extentBatch{}, make(chan struct{})
			select {
			case batches <- full:
				go full.fetch(ctx, objects)
				return nil
			case <-ctx.Done():
				return ctx.Err()
			}
		}
		err := list(ctx, func(extent Extent) error {
			if extent.Length == 0 {
				return nil
			}
			batch.extents = append(batch.extents, extent)
			batch.size += min(extent.Length, blob.MaxSmallSize)
			if len(batch.extents) < maxBatchExtentCount && batch.size < maxBatchSize {
				return nil
			}
			return startBatch()
		})
		if err != nil {
			return err
		}
		return startBatch()
	})
	group.Go(func() error {
		buffered := bufio.NewWriterSize(output, outputBufferSize)
		skipping := &skipWriter{output: buffered, remainingSize: skipSize}
		for batch := range batches {
			<-batch.fetched
			if err := batch.writeTo(ctx, objects, skipping); err != nil {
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
			extent.check.StartPart(extent.Source, extent.Length)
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

// fetch reads the small extents from their nearest copies, and those that failed from their second nearest.
func (b *extentBatch) fetch(ctx context.Context, objects *object.Service) {
	defer close(b.fetched)
	b.data = make([][]byte, len(b.extents))
	distances := NewNodeDistances(objects)
	type nodeRequest struct {
		indexes []int
		ranges  []blob.Range
	}
	for index, extent := range b.extents {
		if !extent.Blob.IsInline() {
			continue
		}
		if data, err := blob.ReadInline(extent.Blob); err == nil {
			b.data[index] = data[extent.Offset:][:extent.Length]
		}
	}
	attempted := make([]*blobpb.Copy, len(b.extents))
	for range 2 {
		requests := map[uint32]*nodeRequest{}
		for index, extent := range b.extents {
			if b.data[index] != nil || extent.Length > blob.MaxSmallSize {
				continue
			}
			nearest := distances.chooseCopy(extent.Blob, attempted[index])
			if nearest == nil {
				continue
			}
			attempted[index] = nearest
			request := requests[nearest.Node]
			if request == nil {
				request = &nodeRequest{}
				requests[nearest.Node] = request
			}
			request.indexes = append(request.indexes, index)
			request.ranges = append(request.ranges, blob.Range{ID: nearest.Id, Offset: extent.Offset, Length: extent.Length, Checksum: extent.Checksum})
		}
		var calls sync.WaitGroup
		for node, request := range requests {
			calls.Go(func() {
				// CopyExtent reports the error of an extent that stays unread.
				results, _ := objects.Blobs.ReadRanges(ctx, rpc.NodeID(node), request.ranges)
				for position, result := range results {
					if result.Err == nil && int64(len(result.Data)) == request.ranges[position].Length {
						b.data[request.indexes[position]] = result.Data
					}
				}
			})
		}
		calls.Wait()
	}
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
