package maintenance

import (
	"context"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/mobula-store/mobula/internal/blob/blobpb"
	"github.com/mobula-store/mobula/internal/metadata"
	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
	"github.com/mobula-store/mobula/internal/object"
	"github.com/mobula-store/mobula/internal/rpc"
)

// References counts the copies on one node that records reference. A drain has ended when CopyCount is 0.
type References struct {
	CopyCount, ByteCount int64
	// SoleCopyCount counts those of which no other node confirms an intact copy.
	SoleCopyCount int64
	// UnreadCopyCount counts those whose other copy is present, and was not read because of the limit.
	UnreadCopyCount int64
}

// CountReferences scans the shards' index of one node, which may be down. Its cost is proportional to that node's copies.
// If verifyByteLimit is positive, it asks the other holders for their copies, and has them read those of up to that many bytes.
func CountReferences(ctx context.Context, objects *object.Service, node rpc.NodeID, verifyByteLimit int64) (References, error) {
	var mutex sync.Mutex
	var references References
	visitPage := func(page []*metadatapb.BlobRecord) error {
		mutex.Lock()
		for _, record := range page {
			references.CopyCount++
			references.ByteCount += record.Blob.Size
		}
		checker := &Checker{Objects: objects, Verify: references.ByteCount <= verifyByteLimit}
		mutex.Unlock()
		if verifyByteLimit <= 0 {
			return nil
		}
		problems := checker.checkCopies(ctx, page)
		mutex.Lock()
		defer mutex.Unlock()
		for _, record := range page {
			switch {
			case !slices.ContainsFunc(record.Blob.Copies, func(other *blobpb.Copy) bool { return rpc.NodeID(other.Node) != node && problems[other] == "" }):
				references.SoleCopyCount++
			case !checker.Verify:
				references.UnreadCopyCount++
			}
		}
		return nil
	}
	group, scanCtx := errgroup.WithContext(ctx)
	for shardID := range objects.Metadata.GetShardCount() {
		group.Go(func() error { return scanCopies(scanCtx, objects, shardID, node, visitPage) })
	}
	err := group.Wait()
	return references, err
}

func scanCopies(ctx context.Context, objects *object.Service, shardID uint32, node rpc.NodeID, visit pageVisitor) error {
	return metadata.ScanWithTimeout(ctx, object.RequestTimeout, func(ctx context.Context, visit pageVisitor) error {
		return objects.Metadata.ScanCopies(ctx, shardID, node, nil, visit)
	}, visit)
}

func hasOtherLiveCopy(objects *object.Service, record *metadatapb.BlobRecord) bool {
	return slices.ContainsFunc(record.Blob.Copies, func(other *blobpb.Copy) bool {
		return other.Node != record.Copy.Node && objects.Member.IsLive(rpc.NodeID(other.Node))
	})
}
