package maintenance

import (
	"context"
	"errors"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/mobula-store/mobula/internal/blob/blobpb"
	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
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
	err = metadata.ScanWithTimeout(ctx, requestTimeout, scanQueue, func(page []*blobpb.Copy) error {
		idsByNode := map[rpc.NodeID][]*blobpb.WriteID{}
		for _, queued := range page {
			if node := rpc.NodeID(queued.Node); failures[node] == nil && !isRemoved(node) {
				idsByNode[node] = append(idsByNode[node], queued.Id)
			}
		}
		_ = forEachNode(idsByNode, func(node rpc.NodeID, ids []*blobpb.WriteID) error {
			ctx, cancel := context.WithTimeout(ctx, deletionTimeout)
			defer cancel()
			if err := objects.Blobs.DeleteCopies(ctx, node, ids); err != nil {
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
		ctx, cancel := context.WithTimeout(ctx, requestTimeout)
		defer cancel()
		return objects.Metadata.AcknowledgeGarbage(ctx, shardID, deleted)
	})
	for _, failure := range failures {
		return deletedCount, errors.Join(err, failure)
	}
	return deletedCount, err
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
// Both the shard's fence and a fresh map must say that the bucket is deleted.
func emptyDeletedBuckets(ctx context.Context, objects *object.Service, shardID uint32) error {
	buckets, err := objects.Metadata.ListBucketStates(ctx, shardID)
	if err != nil {
		return err
	}
	for _, bucket := range buckets {
		if bucket.FencedGeneration == 0 || bucket.ObjectCount+bucket.PartCount == 0 || objects.Member.GetMap().GetBucketByID(bucket.Id) != nil {
			continue
		}
		clusterMap, err := objects.RefreshMap(ctx)
		if err == nil && clusterMap.GetBucketByID(bucket.Id) == nil {
			err = objects.Metadata.DeletePrefix(ctx, bucket.Id, "")
		}
		if err != nil {
			return err
		}
	}
	return nil
}
