package recovery

// A relink or a repair after a restore makes a copy that the site already has as a kept one. On full nodes those
// duplicates would take the space that the remaining relinks, the repairs and the salvage need, which in turn keep the kept copies from being deleted.

import (
	"context"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/mobula-store/mobula/internal/blob/blobpb"
	"github.com/mobula-store/mobula/internal/maintenance"
	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
	"github.com/mobula-store/mobula/internal/rpc"
)

// A node counts as nearly full with less than its capacity divided by minFreeSpaceDivisor.
const minFreeSpaceDivisor = 4

// deleteDuplicatesIfDue covers the nearly full nodes, also after the check of the restore has ended. A node without
// kept copies only reads its index for that.
func (c *shardChecker) deleteDuplicatesIfDue(ctx context.Context, state *metadatapb.RecoveryState) error {
	startTime, member := time.Now(), c.objects.Member
	if state.RestoreCount == 0 || startTime.Before(c.dueTime) {
		return nil
	}
	nodes, _ := c.listStorageNodes()
	nodes = slices.DeleteFunc(nodes, func(node rpc.NodeID) bool {
		status := member.GetNodeStatus(node)
		return status.GetFreeBytes() >= status.GetCapacityBytes()/minFreeSpaceDivisor
	})
	err := c.deleteDuplicateCopies(ctx, nodes)
	// A single slow pass has probably waited for a restored shard.
	duration := time.Since(startTime)
	c.dueTime, c.previousDuration = time.Now().Add(checkIdleRatio*min(duration, c.previousDuration)), duration
	return err
}

// deleteDuplicateCopies covers all shards, since they share the nodes' space.
func (c *shardChecker) deleteDuplicateCopies(ctx context.Context, nodes []rpc.NodeID) error {
	var listings errgroup.Group
	listings.SetLimit(maxConcurrentListings)
	for _, node := range nodes {
		listings.Go(func() error {
			return c.visitKeptCopies(ctx, node, 0, c.objects.Metadata.GetShardCount(), func(kept *blobpb.Blob, label *blobpb.Label) {
				ctx, cancel := maintenance.WithTransferTimeout(ctx, kept.Size)
				defer cancel()
				if c.isDuplicate(ctx, kept, label) {
					_ = c.objects.Blobs.DeleteCopies(ctx, node, []*blobpb.WriteID{kept.Id}) // The next check tries again.
				}
			})
		})
	}
	return listings.Wait()
}

// isDuplicate reports whether kept is a copy of a current version whose record names another copy in the same site,
// and that one is later than the restore and has been read in full. An earlier one may be in the garbage queue of a backup that names kept.
func (c *shardChecker) isDuplicate(ctx context.Context, kept *blobpb.Blob, label *blobpb.Label) bool {
	clusterMap := c.objects.Member.GetMap()
	bucket := clusterMap.GetBucket(label.Bucket)
	if bucket == nil || label.Version == nil {
		return false
	}
	current, err := findContent(ctx, c.objects, bucket, label.Key, kept)
	if err != nil || current == nil || !blobpb.IsSameWrite(current.Blob.Id, label.Version) ||
		slices.ContainsFunc(current.Blob.Copies, func(named *blobpb.Copy) bool { return blobpb.IsSameWrite(named.Id, kept.Id) }) {
		return false
	}
	named := findCopyInSite(clusterMap, current.Blob, clusterMap.GetNode(rpc.NodeID(kept.Copies[0].Node)).GetSite())
	if named == nil || !clusterMap.AcceptsCopies(rpc.NodeID(named.Node)) {
		return false
	}
	if _, err := maintenance.CheckNotKeptMethod.Call(ctx, c.objects.Member.GetTransport(), rpc.NodeID(named.Node), named.Id); err != nil {
		return false
	}
	results, err := c.objects.Blobs.CheckCopies(ctx, rpc.NodeID(named.Node), []*blobpb.WriteID{named.Id}, true)
	return err == nil && results[0] == nil
}
