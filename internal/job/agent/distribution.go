package agent

import (
	"context"
	"errors"
	"io"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/mobula-store/mobula/internal/blob/blobpb"
	"github.com/mobula-store/mobula/internal/checksum"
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
	assetChunkSize          = 512 << 10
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

// readChunk waits until the file has bytes at offset.
func (p *assetProgress) readChunk(ctx context.Context, offset int64) ([]byte, error) {
	for {
		p.mutex.Lock()
		if p.changed == nil {
			p.changed = make(chan struct{})
		}
		path, size, hasFailed, changed := p.path, p.size, p.hasFailed, p.changed
		p.mutex.Unlock()
		if hasFailed {
			return nil, rpc.Errorf(rpc.Absent, "the node failed to fetch the asset")
		}
		if size > offset {
			file, err := os.Open(path)
			if err != nil {
				return nil, err
			}
			defer file.Close()
			data := make([]byte, min(size-offset, assetChunkSize))
			_, err = file.ReadAt(data, offset)
			return data, err
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

func (c *assetCache) registerMethods(transport *rpc.Transport, copies *copyCache) {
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
	readAssetMethod.Handle(transport, func(ctx context.Context, _ rpc.NodeID, request *jobpb.AssetRequest) (*jobpb.AssetResponse, error) {
		c.mutex.Lock()
		entry := c.entries[request.Version]
		c.mutex.Unlock()
		progress := copies.findProgress(request.Version)
		if entry != nil {
			progress = &entry.progress
		} else if progress == nil {
			return nil, rpc.Errorf(rpc.Absent, "the asset is not cached")
		}
		data, err := progress.readChunk(ctx, request.Offset)
		return &jobpb.AssetResponse{Data: data}, err
	})
}

// assetWriter writes an asset's file, publishes its progress, and passes the bytes on to output.
type assetWriter struct {
	file     *spool
	progress *assetProgress
	output   io.Writer
	size     int64
	checksum uint64
}

func (w *assetWriter) Write(data []byte) (int, error) {
	count, err := w.file.Write(data)
	w.size, w.checksum = w.size+int64(count), checksum.Update(w.checksum, data[:count])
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
	if err == nil && hasCachedBytes && writer.checksum != extent.Blob.Checksum {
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

// copyFromParent writes as much of the asset as this node's parent delivers. It returns only the errors of output.
func (a *Agent) copyFromParent(ctx context.Context, asset *metadatapb.Object, output io.Writer) error {
	member, request := a.config.Objects.Member, &jobpb.AssetRequest{Version: asset.FormatVersion()}
	index := slices.IndexFunc(asset.Blob.Copies, func(stored *blobpb.Copy) bool {
		return member.GetMap().GetNode(rpc.NodeID(stored.Node)).GetSite() == a.self.Site && member.IsLive(rpc.NodeID(stored.Node))
	})
	if index < 0 || a.findLocalCopy(asset.Blob) != nil {
		return nil
	}
	call := func(method *rpc.Method[jobpb.AssetRequest, jobpb.AssetResponse], node uint32) *jobpb.AssetResponse {
		ctx, cancel := context.WithTimeout(ctx, assetChunkTimeout)
		defer cancel()
		response, _ := method.Call(ctx, member.GetTransport(), rpc.NodeID(node), request)
		return response
	}
	for parent := call(joinAssetTreeMethod, asset.Blob.Copies[index].Node).GetParent(); parent != 0 && request.Offset < asset.Blob.Size; {
		data := call(readAssetMethod, parent).GetData()
		if len(data) == 0 {
			return nil
		}
		if _, err := output.Write(data); err != nil {
			return err
		}
		request.Offset += int64(len(data))
	}
	return nil
}
