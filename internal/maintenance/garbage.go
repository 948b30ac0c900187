package maintenance

import (
	"context"
	"errors"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/mobula-store/mobula/internal/blob/blobpb"
	"github.com/mobula-store/mobula/internal/cluster"
	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
	"github.com/mobula-store/mobula/internal/consensus/consensuspb"
	"github.com/mobula-store/mobula/internal/maintenance/maintenancepb"
	"github.com/mobula-store/mobula/internal/metadata"
	"github.com/mobula-store/mobula/internal/object"
	"github.com/mobula-store/mobula/internal/rpc"
)

const (
	// maxConcurrentCalls bounds one fan-out to nodes.
	maxConcurrentCalls = 256
	// deletionTimeout bounds the time for which one slow node delays the deletions on the others.
	deletionTimeout = 3 * time.Second
)

// forEachNode calls all nodes, whether or not some fail, and returns the first error.
func forEachNode[Value any](values map[rpc.NodeID]Value, call func(rpc.NodeID, Value) error) error {
	var group errgroup.Group
	group.SetLimit(maxConcurrentCalls)
	for node, value := range values {
		group.Go(func() error { return call(node, value) })
	}
	return group.Wait()
}

// drainGarbage deletes the copies in a shard's queue. Those on a node that is down stay queued,
// and those on a removed node are dropped. Each page costs one call to each of its nodes.
func drainGarbage(ctx context.Context, objects *object.Service, shardID uint32) (deletedCount int64, err error) {
	clusterMap := objects.Member.GetMap()
	isRemoved := func(node rpc.NodeID) bool {
		return clusterMap.GetNode(node).GetState() == clusterpb.NodeState_NODE_STATE_REMOVED
	}
	var nodes []rpc.NodeID
	for _, node := range clusterMap.ListNodes(clusterpb.Role_ROLE_UNSPECIFIED) {
		if id := rpc.NodeID(node.Id); node.HasRole(clusterpb.Role_ROLE_STORAGE) && (objects.Member.IsLive(id) || isRemoved(id)) {
			nodes = append(nodes, id)
		}
	}
	var mutex sync.Mutex
	failures := map[rpc.NodeID]error{}
	scanQueue := func(ctx context.Context, visit func([]*blobpb.Copy) error) error {
		return objects.Metadata.ScanGarbage(ctx, shardID, nodes, visit)
	}
	err = metadata.ScanWithTimeout(ctx, object.RequestTimeout, scanQueue, func(page []*blobpb.Copy) error {
		nonce, err := readNonce(ctx, objects.Member, shardID)
		if err != nil {
			return err
		}
		idsByNode := map[rpc.NodeID][]*blobpb.WriteID{}
		for _, queued := range page {
			if node := rpc.NodeID(queued.Node); failures[node] == nil && !isRemoved(node) {
				idsByNode[node] = append(idsByNode[node], queued.Id)
			}
		}
		_ = forEachNode(idsByNode, func(node rpc.NodeID, ids []*blobpb.WriteID) error {
			ctx, cancel := context.WithTimeout(ctx, deletionTimeout)
			defer cancel()
			request := &maintenancepb.GarbageRequest{Shard: shardID, Nonce: nonce, Ids: ids}
			if _, err := deleteGarbageMethod.Call(ctx, objects.Member.GetTransport(), node, request); err != nil {
				mutex.Lock()
				defer mutex.Unlock()
				failures[node] = err
			}
			return nil
		})
		var deleted []*blobpb.Copy
		for _, queued := range page {
			if failures[rpc.NodeID(queued.Node)] == nil {
				deleted = append(deleted, queued)
			}
		}
		deletedCount += int64(len(deleted))
		ctx, cancel := context.WithTimeout(ctx, object.RequestTimeout)
		defer cancel()
		return objects.Metadata.AcknowledgeGarbage(ctx, shardID, deleted)
	})
	for _, failure := range failures {
		return deletedCount, errors.Join(err, failure)
	}
	return deletedCount, err
}

// readNonce returns the nonce of a shard's current term, or 0.
func readNonce(ctx context.Context, member *cluster.Member, shardID uint32) (uint64, error) {
	ctx, cancel := context.WithTimeout(ctx, object.RequestTimeout)
	defer cancel()
	reply, err := requestSuccessor(ctx, member, &consensuspb.MarkReport{Marks: []*consensuspb.Mark{{Group: uint32(cluster.GetShardGroup(shardID))}}})
	if err != nil {
		return 0, err
	}
	return reply.Marks[0].Nonce, nil
}

// deleteGarbage needs no check of the shard if this node's mark is of the same term: no term outlives a rollback.
func (w *storageWorker) deleteGarbage(ctx context.Context, _ rpc.NodeID, request *maintenancepb.GarbageRequest) (*rpc.Empty, error) {
	if request.Shard >= w.objects.Metadata.GetShardCount() {
		return nil, rpc.Errorf(rpc.Invalid, "shard %d does not exist", request.Shard)
	}
	if request.Nonce == 0 || request.Nonce != w.marks.getMark(cluster.GetShardGroup(request.Shard)).Nonce {
		if err := w.marks.checkShard(ctx, request.Shard); err != nil {
			return nil, err
		}
	}
	return &rpc.Empty{}, w.store.DeleteCopies(request.Ids)
}

// abortAbandonedUploads aborts the uploads that were created before cutoff. One that a completion
// races with is either completed whole or aborted, because the shard orders the two.
func abortAbandonedUploads(ctx context.Context, objects *object.Service, shardID uint32, cutoff time.Time) error {
	uploads, err := objects.Metadata.ListOldUploads(ctx, shardID, cutoff)
	if err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentCalls)
	for _, row := range uploads {
		group.Go(func() error {
			err := objects.Metadata.AbortUpload(ctx, metadata.NewUnfencedBucketRef(row.BucketId), row.Upload.Key, row.Upload.Id)
			if errors.Is(err, metadata.ErrNoSuchUpload) {
				return nil
			}
			return err
		})
	}
	return group.Wait()
}

// emptyDeletedBuckets finishes the deletions whose gateway failed before it removed the bucket's uploads.
// It also empties a deleted bucket that a restored shard has again, without its fence. Only the bucket's tombstone proves the deletion.
// deleteKept, by which an operator declares that nothing is missing, waives that proof.
func emptyDeletedBuckets(ctx context.Context, objects *object.Service, shardID uint32, deleteKept bool) error {
	buckets, err := objects.Metadata.ListBucketStates(ctx, shardID)
	if err != nil {
		return err
	}
	for _, bucket := range buckets {
		if bucket.ObjectCount+bucket.PartCount == 0 || objects.Member.GetMap().GetBucketByID(bucket.Id) != nil {
			continue
		}
		readContext, cancel := context.WithTimeout(ctx, object.RequestTimeout)
		isDeleted, err := objects.Member.HasBucketTombstone(readContext, bucket.Id)
		cancel()
		if isDeleted || err == nil && deleteKept && objects.Member.GetMap().IsBucketPresumedDeleted(bucket.Id) {
			err = objects.Metadata.DeletePrefix(ctx, bucket.Id, "")
		}
		if err != nil {
			return err
		}
	}
	return nil
}
