package maintenance

import (
	"context"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
	"github.com/mobula-store/mobula/internal/metadata"
	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
	"github.com/mobula-store/mobula/internal/object"
	"github.com/mobula-store/mobula/internal/rpc"
)

// Backlog is the maintenance that one storage node still needs.
type Backlog struct {
	// GarbageCount is the number of its copies in the shards' deletion queues.
	GarbageCount int64
	// The other fields come from its last heartbeat. PendingRepairCount is a lower bound while Reconciling is set.
	StoredBytes, PendingRepairCount uint64
	Reconciling                     bool
}

// GetBacklog returns the backlog of every storage node that is not removed. Its cost
// is proportional to the length of the deletion queues, and it needs a majority only.
func GetBacklog(ctx context.Context, objects *object.Service) (map[rpc.NodeID]Backlog, error) {
	var nodes []rpc.NodeID
	for _, node := range objects.Member.GetMap().ListNodes(clusterpb.Role_ROLE_STORAGE) {
		nodes = append(nodes, rpc.NodeID(node.Id))
	}
	garbageCounts, err := objects.Metadata.CountGarbage(ctx, nodes)
	if err != nil {
		return nil, err
	}
	backlog := map[rpc.NodeID]Backlog{}
	for _, node := range nodes {
		status := objects.Member.GetNodeStatus(node)
		backlog[node] = Backlog{garbageCounts[node], status.GetStoredBytes(), status.GetPendingRepairCount(), status.GetReconciling()}
	}
	return backlog, nil
}

// References counts the copies on one node that records reference. A drain has ended when CopyCount is 0.
type References struct {
	CopyCount, ByteCount int64
	// SoleCopyCount counts those whose blob has no other copy on a live node.
	SoleCopyCount int64
}

// CountReferences scans the shards' index of one node, which may be down. Its cost is proportional to that node's copies.
func CountReferences(ctx context.Context, objects *object.Service, node rpc.NodeID) (References, error) {
	var mutex sync.Mutex
	var references References
	group, ctx := errgroup.WithContext(ctx)
	for shardID := range objects.Metadata.GetShardCount() {
		group.Go(func() error {
			return scanCopies(ctx, objects, shardID, node, func(page []*metadatapb.BlobRecord) error {
				mutex.Lock()
				defer mutex.Unlock()
				for _, record := range page {
					references.CopyCount++
					references.ByteCount += record.Blob.Size
					if !hasOtherLiveCopy(objects, record) {
						references.SoleCopyCount++
					}
				}
				return nil
			})
		})
	}
	err := group.Wait()
	return references, err
}

func scanCopies(ctx context.Context, objects *object.Service, shardID uint32, node rpc.NodeID, visit pageVisitor) error {
	return metadata.ScanWithTimeout(ctx, requestTimeout, func(ctx context.Context, visit pageVisitor) error {
		return objects.Metadata.ScanCopies(ctx, shardID, node, nil, visit)
	}, visit)
}

func hasOtherLiveCopy(objects *object.Service, record *metadatapb.BlobRecord) bool {
	for _, other := range record.Blob.Copies {
		if other.Node != record.Copy.Node && objects.Member.IsLive(rpc.NodeID(other.Node)) {
			return true
		}
	}
	return false
}
