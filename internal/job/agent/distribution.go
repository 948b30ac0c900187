package agent

import (
	"cmp"
	"context"
	"errors"
	"io"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/mobula-store/mobula/internal/blob/blobpb"
	"github.com/mobula-store/mobula/internal/chunkpool"
	"github.com/mobula-store/mobula/internal/job/jobpb"
	"github.com/mobula-store/mobula/internal/job/shuffle"
	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
	"github.com/mobula-store/mobula/internal/rpc"
)

// A large asset, a shared copy, or the stream of an image, spreads through one tree in each site. The site's holder orders the nodes as they ask, and each node
// reads from its parent's cache while that is still being written, so no node sends the asset more than assetFanout
// times. A node whose parent fails reads the rest from the stored copy. Each node checks the whole against the record.

const (
	minDistributedAssetSize = 256 << 10
	assetFanout             = 2
	assetChunkSize          = chunkpool.ChunkSize
	// assetWindowSize is the number of chunks that a child requests ahead, so that it does not wait for a busy parent's scheduler.
	assetWindowSize = 4
	// assetDataField is the number of AssetResponse.Data.
	assetDataField = 2
	// assetChunkTimeout bounds the wait for one chunk of a parent.
	assetChunkTimeout = 10 * time.Second
	// assetTreeLifetime, counted from the last join, is below the idle timeouts, so parents rarely have evicted the asset.
	assetTreeLifetime = time.Minute
)

var (
	joinAssetTreeMethod = rpc.NewMethod[jobpb.AssetRequest, jobpb.AssetResponse]("job.JoinAssetTree", rpc.Control).ForStorageNodes()
	readAssetMethod     = rpc.NewMethod[jobpb.AssetRequest, jobpb.AssetResponse]("job.ReadAsset", rpc.Bulk).ForStorageNodes()

	errAssetChecksum = errors.New("the fetched asset does not match its checksum")
)

// assetTree is a complete tree in array order. Its root is the stored copy.
type assetTree struct {
	members  []rpc.NodeID
	lastJoin time.Time
}

// join returns the parent of node, or 0 for the stored copy. A member keeps its index, so there is never a cycle.
func (t *assetTree) join(node rpc.NodeID) rpc.NodeID {
	index := slices.Index(t.members, node)
	if index < 0 {
		index, t.members = len(t.members), append(t.members, node)
	}
	if index < assetFanout {
		return 0
	}
	return t.members[index/assetFanout-1]
}

// assetProgress publishes how much of an asset's file children may read.
type assetProgress struct {
	mutex     sync.Mutex
	path      string
	size      int64
	hasFailed bool
	// changed is closed at the next update. It is nil if nobody waits.
	changed chan struct{}
}

func (p *assetProgress) update(path string, size int64, hasFailed bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.path, p.size, p.hasFailed = path, size, hasFailed
	if p.changed != nil {
		close(p.changed)
		p.changed = nil
	}
}

// readChunk waits until the file has bytes at offset. The caller releases the result's buffer.
func (p *assetProgress) readChunk(ctx context.Context, offset int64) (chunkpool.Slice, error) {
	for {
		p.mutex.Lock()
		if p.changed == nil {
			p.changed = make(chan struct{})
		}
		path, size, hasFailed, changed := p.path, p.size, p.hasFailed, p.changed
		p.mutex.Unlock()
		if hasFailed {
			return chunkpool.Slice{}, rpc.Errorf(rpc.Absent, "the node failed to fetch the asset")
		}
		if size > offset {
			file, err := os.Open(path)
			if err != nil {
				return chunkpool.Slice{}, err
			}
			defer file.Close()
			chunk := chunkpool.AllocateSlice(int(min(size-offset, assetChunkSize)))
			if _, err = file.ReadAt(chunk.Data, offset); err != nil {
				return chunkpool.Slice{}, err
			}
			return chunk, nil
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return chunkpool.Slice{}, ctx.Err()
		}
	}
}

// copyFile writes the first size bytes of the file to output, as they arrive.
func (p *assetProgress) copyFile(ctx context.Context, size int64, output io.Writer) error {
	for offset := int64(0); offset < size; {
		chunk, err := p.readChunk(ctx, offset)
		if err != nil {
			return err
		}
		_, err = output.Write(chunk.Data)
		if chunk.Buffer.Release(); err != nil {
			return err
		}
		offset += int64(len(chunk.Data))
	}
	return nil
}

func (c *assetCache) registerMethods(ctx context.Context, transport *rpc.Transport, copies *copyCache) {
	joinAssetTreeMethod.HandleInline(transport, func(from rpc.NodeID, request *jobpb.AssetRequest, reply func(*jobpb.AssetResponse, error)) {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		if c.trees[request.Version] == nil {
			c.trees[request.Version] = &assetTree{}
		}
		tree := c.trees[request.Version]
		tree.lastJoin = time.Now()
		reply(&jobpb.AssetResponse{Parent: uint32(tree.join(from))}, nil)
	})
	readAssetMethod.HandlePooled(transport, func(request *jobpb.AssetRequest) (*jobpb.AssetResponse, rpc.Attachment, error) {
		c.mutex.Lock()
		entry := c.entries[request.Version]
		c.mutex.Unlock()
		progress := copies.findProgress(request.Version)
		if entry != nil {
			progress = &entry.progress
		} else if progress == nil {
			return nil, rpc.Attachment{}, rpc.Errorf(rpc.Absent, "the asset is not cached")
		}
		ctx, cancel := context.WithTimeout(ctx, assetWindowSize*assetChunkTimeout)
		defer cancel()
		chunk, err := progress.readChunk(ctx, request.Offset)
		return &jobpb.AssetResponse{}, rpc.Attachment{Field: assetDataField, Slice: chunk}, err
	})
}

// assetWriter writes an asset's file, publishes its progress, and passes the bytes on to output.
type assetWriter struct {
	file     *spool
	progress *assetProgress
	output   io.Writer
	size     int64
}

func (w *assetWriter) Write(data []byte) (int, error) {
	count, err := w.file.Write(data)
	w.size += int64(count)
	w.progress.update(w.file.file.Name(), w.size, false)
	if err != nil {
		return count, err
	}
	return w.output.Write(data)
}

// assetDownload is a whole object to fetch. output receives its bytes as they arrive, before they are verified.
type assetDownload struct {
	object   *metadatapb.Object
	extent   shuffle.Extent
	progress *assetProgress
	output   io.Writer
}

// downloadAsset returns a finished file with the object's verified bytes.
func (a *Agent) downloadAsset(ctx context.Context, download assetDownload, usesTree bool) (*spool, error) {
	extent, progress := download.extent, download.progress
	writer := &assetWriter{file: a.newSpool(), progress: progress, output: download.output}
	progress.update("", 0, false)
	err := writer.file.moveToDisk()
	if err == nil && usesTree && extent.Length >= minDistributedAssetSize {
		err = a.copyFromParent(ctx, download.object, writer)
	}
	hasCachedBytes := writer.size > 0
	if err == nil {
		extent.Offset, extent.Length = writer.size, extent.Length-writer.size
		err = shuffle.CopyExtentWithinSite(ctx, a.config.Objects, extent, writer)
	}
	if err == nil && hasCachedBytes && writer.file.checksum != extent.Blob.Checksum {
		err = errAssetChecksum
	}
	if err == nil {
		err = writer.file.finish(0o555)
	}
	if err != nil {
		progress.update("", 0, true)
		writer.file.remove()
		return nil, err
	}
	return writer.file, nil
}

// streamAsset is downloadAsset for an output that may be slow. It gets the bytes from the file, so the children do not wait for it.
func (a *Agent) streamAsset(ctx context.Context, download assetDownload) (*spool, error) {
	output, copied := download.output, make(chan error, 1)
	download.output = io.Discard
	download.progress.update("", 0, false) // The copy must not see the end of an earlier download.
	go func() { copied <- download.progress.copyFile(ctx, download.extent.Length, output) }()
	file, err := a.downloadAsset(ctx, download, true)
	return file, cmp.Or(err, <-copied)
}

// copyFromParent writes as much of the asset as this node's parent delivers. It returns only the errors of output.
func (a *Agent) copyFromParent(ctx context.Context, asset *metadatapb.Object, output io.Writer) error {
	member, request := a.config.Objects.Member, &jobpb.AssetRequest{Version: asset.FormatVersion()}
	index := slices.IndexFunc(asset.Blob.Copies, func(stored *blobpb.Copy) bool {
		return member.GetMap().GetNode(rpc.NodeID(stored.Node)).GetSite() == a.self.Site && member.IsLive(rpc.NodeID(stored.Node))
	})
	if index < 0 || a.findLocalCopy(asset.Blob) != nil {
		return nil
	}
	joinContext, cancel := context.WithTimeout(ctx, assetChunkTimeout)
	defer cancel()
	joined, _ := joinAssetTreeMethod.Call(joinContext, member.GetTransport(), rpc.NodeID(asset.Blob.Copies[index].Node), request)
	if joined.GetParent() == 0 {
		return nil
	}
	return copyChunks(ctx, asset.Blob.Size, output, func(offset int64) <-chan chunkpool.Slice {
		reply, request := make(chan chunkpool.Slice, 1), &jobpb.AssetRequest{Version: request.Version, Offset: offset}
		readAssetMethod.StartPooled(member.GetTransport(), rpc.NodeID(joined.Parent), request, rpc.Attachment{},
			func(response *jobpb.AssetResponse, buffer *chunkpool.Buffer, _ error) {
				reply <- chunkpool.Slice{Data: response.GetData(), Buffer: buffer}
			})
		return reply
	})
}

// copyChunks writes up to size bytes, and stops at a reply that is empty or late. A reply may be shorter than a chunk.
// It returns only the errors of output.
func copyChunks(ctx context.Context, size int64, output io.Writer, requestChunk func(offset int64) <-chan chunkpool.Slice) error {
	var replies []<-chan chunkpool.Slice
	for offset, windowEnd := int64(0), int64(0); offset < size; {
		for ; len(replies) < assetWindowSize && windowEnd < size; windowEnd += assetChunkSize {
			replies = append(replies, requestChunk(windowEnd))
		}
		var chunk chunkpool.Slice
		select {
		case chunk = <-replies[0]:
		case <-time.After(assetChunkTimeout):
		case <-ctx.Done():
		}
		if len(chunk.Data) == 0 {
			return nil
		}
		chunkEnd := min(offset-offset%assetChunkSize+assetChunkSize, size)
		count, err := output.Write(chunk.Data[:min(int64(len(chunk.Data)), chunkEnd-offset)])
		if chunk.Buffer.Release(); err != nil {
			return err
		}
		if offset += int64(count); offset < chunkEnd {
			replies[0] = requestChunk(offset)
		} else {
			replies = replies[1:]
		}
	}
	return nil
}
