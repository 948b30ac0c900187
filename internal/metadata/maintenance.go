package metadata

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/mobula-store/mobula/internal/blob/blobpb"
	"github.com/mobula-store/mobula/internal/consensus"
	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
	"github.com/mobula-store/mobula/internal/metadata/shard"
	"github.com/mobula-store/mobula/internal/rpc"
)

// This file has the calls for repair, garbage collection and fsck. A scan is not one instant: it includes
// every row that exists throughout the call. If it fails, it says nothing of the rows that it has not visited.

// maxAcknowledgedCopyCount bounds the time for which one acknowledgement delays the writes behind it.
const maxAcknowledgedCopyCount = 1024

func newTableQuery(table metadatapb.Table) *metadatapb.Query {
	return &metadatapb.Query{Operation: &metadatapb.Query_ScanTable{ScanTable: table}}
}

// ScanCopies streams the copies on node that a shard references, in (writer, sequence) order,
// each with its owner and blob. It starts after the copy with ID after, unless that is nil.
// It includes the copies of staged writes that stay undecided for copyScanTimeout.
func (c *Client) ScanCopies(ctx context.Context, shardID uint32, node rpc.NodeID, after *blobpb.WriteID, visit func(page []*metadatapb.BlobRecord) error) error {
	query := &metadatapb.Query{Operation: &metadatapb.Query_ScanCopies{ScanCopies: uint32(node)}}
	if after != nil {
		query.Cursor = shard.MakeCopyCursor(uint32(node), after)
	}
	return scanShard(ctx, c, shardID, query, (*metadatapb.Answer).GetBlobs, visit)
}

// ListCopies returns one page of ScanCopies, of at most limit records besides staged ones. An empty page is the end.
func (c *Client) ListCopies(ctx context.Context, shardID uint32, node rpc.NodeID, after *blobpb.WriteID, limit int) ([]*metadatapb.BlobRecord, error) {
	answer, err := c.runQuery(ctx, scanMethod, &metadatapb.Query{
		Shard: shardID, Cursor: shard.MakeCopyCursor(uint32(node), after), Limit: uint32(limit),
		Operation: &metadatapb.Query_ScanCopies{ScanCopies: uint32(node)},
	})
	return answer.GetBlobs(), err
}

// GetCopyRecord returns the record that references a copy, or nil if none does.
func (c *Client) GetCopyRecord(ctx context.Context, stored *blobpb.Copy) (*metadatapb.BlobRecord, error) {
	id := stored.Id
	records, err := c.ListCopies(ctx, id.Shard, rpc.NodeID(stored.Node), &blobpb.WriteID{Writer: id.Writer, Sequence: id.Sequence - 1}, 1)
	if err != nil || len(records) == 0 || records[0].Copy.Id.Writer != id.Writer || records[0].Copy.Id.Sequence != id.Sequence {
		return nil, err
	}
	return records[0], nil
}

// ScanRecords streams every blob that a shard references: versions, parts and retained versions.
// A version that is superseded during the scan can appear twice.
func (c *Client) ScanRecords(ctx context.Context, shardID uint32, visit func(page []*metadatapb.BlobRecord) error) error {
	return scanShard(ctx, c, shardID, newTableQuery(metadatapb.Table_TABLE_BLOBS), (*metadatapb.Answer).GetBlobs, visit)
}

// ReplaceCopy links the copy named ticket.ID on node, and queues the deletion of replaced. blob is as the caller
// read it; ticket belongs to its shard. If the blob is unlinked, no longer has replaced, or has another
// copy on node, the shard queues the new copy's deletion and the error is ErrBlobChanged.
func (c *Client) ReplaceCopy(ctx context.Context, ticket *Ticket, blob *blobpb.Blob, replaced *blobpb.Copy, node rpc.NodeID) error {
	if shardID := blob.Id.GetShard(); ticket.ID.Shard != shardID {
		return rpc.Errorf(rpc.Invalid, "ticket belongs to shard %d, but the blob to shard %d", ticket.ID.Shard, shardID)
	}
	change := &metadatapb.Mutation_ChangeCopy{ChangeCopy: &metadatapb.ChangeCopy{Blob: blob, Remove: replaced, AddNode: uint32(node)}}
	_, err := c.applyMutation(ctx, ticket, &metadatapb.Mutation{Operation: change}, batched)
	return err
}

// RemoveCopy queues the deletion of a surplus copy. It fails with ErrBlobChanged
// unless every copy in blob is still linked, and it never removes the last one.
// It fails with ErrStalePlacement if placementEpoch, that of the map by which the copy is surplus, is fenced.
func (c *Client) RemoveCopy(ctx context.Context, placementEpoch uint64, blob *blobpb.Blob, removed *blobpb.Copy) error {
	ticket := c.OpenTicket(blob.Id.Shard)
	defer ticket.Close()
	change := &metadatapb.Mutation_ChangeCopy{ChangeCopy: &metadatapb.ChangeCopy{Blob: blob, Remove: removed}}
	_, err := c.sendMutation(ctx, ticket, &metadatapb.Mutation{PlacementEpoch: placementEpoch, Operation: change}, batched)
	return err
}

// confirmBothSites returns once both sites hold every entry that an earlier read has seen. Without it, a
// copy could be deleted because of an entry that a site, recovered on its own, has never received.
func (c *Client) confirmBothSites(ctx context.Context, shardID uint32) error {
	_, err := c.sendCommand(ctx, shardID, nil, consensus.AllSites, nil)
	return err
}

// ScanGarbage streams the copies on nodes that a shard has queued for deletion, in order of node.
// They can never be referenced again. It needs both sites unless the queue is empty.
func (c *Client) ScanGarbage(ctx context.Context, shardID uint32, nodes []rpc.NodeID, visit func(page []*blobpb.Copy) error) error {
	return scanShard(ctx, c, shardID, newGarbageQuery(nodes), (*metadatapb.Answer).GetCopies, func(page []*blobpb.Copy) error {
		if err := c.confirmBothSites(ctx, shardID); err != nil {
			return err
		}
		return visit(page)
	})
}

// CountGarbage returns the number of queued deletions on each of nodes, over all shards. It needs a majority only.
func (c *Client) CountGarbage(ctx context.Context, nodes []rpc.NodeID) (map[rpc.NodeID]int64, error) {
	var mutex sync.Mutex
	counts := map[rpc.NodeID]int64{}
	return counts, c.forEachShard(ctx, func(ctx context.Context, shardID uint32) error {
		return scanShard(ctx, c, shardID, newGarbageQuery(nodes), (*metadatapb.Answer).GetCopies, func(page []*blobpb.Copy) error {
			mutex.Lock()
			defer mutex.Unlock()
			for _, queued := range page {
				counts[rpc.NodeID(queued.Node)]++
			}
			return nil
		})
	})
}

func newGarbageQuery(nodes []rpc.NodeID) *metadatapb.Query {
	list := &metadatapb.NodeList{}
	for _, node := range slices.Compact(slices.Sorted(slices.Values(nodes))) {
		list.Nodes = append(list.Nodes, uint32(node))
	}
	return &metadatapb.Query{Operation: &metadatapb.Query_ScanGarbage{ScanGarbage: list}}
}

// AcknowledgeGarbage removes deleted copies from a shard's queue. It is idempotent.
func (c *Client) AcknowledgeGarbage(ctx context.Context, shardID uint32, copies []*blobpb.Copy) error {
	return forEachChunk(ctx, copies, maxAcknowledgedCopyCount, func(ctx context.Context, chunk []*blobpb.Copy) error {
		acknowledgement := &metadatapb.Mutation_AcknowledgeGarbage{AcknowledgeGarbage: &metadatapb.CopyList{Copies: chunk}}
		_, err := c.applyToShard(ctx, shardID, &metadatapb.Mutation{Operation: acknowledgement}, directMajority)
		return err
	})
}

// ClassifyCopies returns the status of each copy, whatever its shard. Only an unreferenceable copy may be
// deleted, and that answer needs both sites. A dead writer's copies stay undecided until ExpireWriter.
func (c *Client) ClassifyCopies(ctx context.Context, copies []*blobpb.Copy) ([]metadatapb.CopyStatus, error) {
	return c.classifyCopies(ctx, copies, true)
}

// ClassifyCopiesByMajority is ClassifyCopies for a caller that deletes nothing. It needs a majority only.
func (c *Client) ClassifyCopiesByMajority(ctx context.Context, copies []*blobpb.Copy) ([]metadatapb.CopyStatus, error) {
	return c.classifyCopies(ctx, copies, false)
}

func (c *Client) classifyCopies(ctx context.Context, copies []*blobpb.Copy, confirm bool) ([]metadatapb.CopyStatus, error) {
	return lookUpByShard(ctx, c, copies,
		func(blobCopy *blobpb.Copy) uint32 { return blobCopy.Id.GetShard() },
		func(ctx context.Context, shardID uint32, chunk []*blobpb.Copy) ([]metadatapb.CopyStatus, error) {
			answer, err := c.runQuery(ctx, scanMethod, &metadatapb.Query{
				Shard: shardID, Operation: &metadatapb.Query_ClassifyCopies{ClassifyCopies: &metadatapb.CopyList{Copies: chunk}},
			})
			if err == nil && confirm && slices.Contains(answer.CopyStatuses, metadatapb.CopyStatus_COPY_STATUS_UNREFERENCEABLE) {
				err = c.confirmBothSites(ctx, shardID)
			}
			return answer.GetCopyStatuses(), err
		}, shard.MaxPageRowCount)
}

// WriterInfo describes a writer that a shard has heard from and has not expired.
type WriterInfo struct {
	ID   uint64
	Node rpc.NodeID
	// LastActive is by the writer's clock. A live writer renews it every WriterHeartbeatInterval.
	LastActive      time.Time
	OpenTicketCount int
}

// ListWriters returns a shard's writers. One that died within a second of its first ticket may be missing.
func (c *Client) ListWriters(ctx context.Context, shardID uint32) ([]WriterInfo, error) {
	rows, err := collectShard(ctx, c, shardID, newTableQuery(metadatapb.Table_TABLE_WRITERS), (*metadatapb.Answer).GetWriters)
	var writers []WriterInfo
	for _, row := range rows {
		writers = append(writers, WriterInfo{row.Id, rpc.NodeID(row.Node), time.UnixMilli(row.LastActiveUnixMs), len(row.States)})
	}
	return writers, err
}

// GetWriterID returns the client's current incarnation in a shard.
func (c *Client) GetWriterID(shardID uint32) uint64 {
	id, _ := c.shards[shardID].writer.getProgress()
	return id
}

// ExpireWriter closes all of a writer's present and future tickets in a shard, whether or not the shard knows it.
// It is always safe: a live writer's open writes fail with ErrTicketExpired, and it takes a new incarnation.
func (c *Client) ExpireWriter(ctx context.Context, shardID uint32, writerID uint64) error {
	_, err := c.applyToShard(ctx, shardID, &metadatapb.Mutation{Operation: &metadatapb.Mutation_ExpireWriter{ExpireWriter: writerID}}, directMajority)
	return err
}

// SnapshotInfo describes a snapshot that has a pin in some shard.
type SnapshotInfo struct {
	ID string
	// JobID is SnapshotRequest.OpenJobID.
	JobID   string
	Created time.Time
	// Releasing is set if ReleaseSnapshot has begun and must be called again.
	Releasing bool
}

// ListSnapshots returns the snapshots of all shards, in order of ID.
func (c *Client) ListSnapshots(ctx context.Context) ([]SnapshotInfo, error) {
	pinsByShard, err := collectAllShards(ctx, c, newTableQuery(metadatapb.Table_TABLE_PINS), (*metadatapb.Answer).GetPins)
	snapshots := map[string]SnapshotInfo{}
	for _, pin := range slices.Concat(pinsByShard...) {
		known := snapshots[pin.SnapshotId]
		snapshots[pin.SnapshotId] = SnapshotInfo{
			ID: pin.SnapshotId, JobID: cmp.Or(known.JobID, pin.JobId), Created: time.UnixMilli(pin.CreatedUnixMs),
			Releasing: known.Releasing || pin.State == metadatapb.PinState_PIN_STATE_RELEASED,
		}
	}
	return slices.SortedFunc(maps.Values(snapshots), func(first, second SnapshotInfo) int { return cmp.Compare(first.ID, second.ID) }), err
}

// ListOldUploads returns a shard's open uploads, of all buckets, that were created before the given time.
// AbortUpload with NewUnfencedBucketRef removes one even if its bucket is deleted.
func (c *Client) ListOldUploads(ctx context.Context, shardID uint32, createdBefore time.Time) ([]*metadatapb.BucketUpload, error) {
	return collectShard(ctx, c, shardID, newTableQuery(metadatapb.Table_TABLE_UPLOADS), func(answer *metadatapb.Answer) []*metadatapb.BucketUpload {
		return slices.DeleteFunc(answer.GetUploads(), func(row *metadatapb.BucketUpload) bool { return row.Upload.CreatedUnixMs >= createdBefore.UnixMilli() })
	})
}

// ListBucketStates returns a shard's fence and counters for each bucket that it has seen, deleted ones included.
func (c *Client) ListBucketStates(ctx context.Context, shardID uint32) ([]*metadatapb.BucketState, error) {
	return collectShard(ctx, c, shardID, newTableQuery(metadatapb.Table_TABLE_BUCKETS), (*metadatapb.Answer).GetBuckets)
}

// Usage counts referenced blobs and their bytes. A blob counts once, however many copies it has.
type Usage struct {
	ObjectCount, ObjectBytes int64
	// Superseded versions that pins retain.
	RetainedCount, RetainedBytes int64
	// Parts of open uploads.
	PartCount, PartBytes int64
	// Noncurrent versions of versioned buckets.
	NoncurrentCount, NoncurrentBytes int64
}

func (u Usage) addBucket(bucket *metadatapb.BucketState) Usage {
	return Usage{
		u.ObjectCount + bucket.ObjectCount, u.ObjectBytes + bucket.ObjectBytes,
		u.RetainedCount + bucket.RetainedCount, u.RetainedBytes + bucket.RetainedBytes,
		u.PartCount + bucket.PartCount, u.PartBytes + bucket.PartBytes,
		u.NoncurrentCount + bucket.NoncurrentCount, u.NoncurrentBytes + bucket.NoncurrentBytes,
	}
}

// Add returns the sum of two usages.
func (u Usage) Add(other Usage) Usage {
	u.ObjectCount, u.ObjectBytes = u.ObjectCount+other.ObjectCount, u.ObjectBytes+other.ObjectBytes
	u.RetainedCount, u.RetainedBytes = u.RetainedCount+other.RetainedCount, u.RetainedBytes+other.RetainedBytes
	u.PartCount, u.PartBytes = u.PartCount+other.PartCount, u.PartBytes+other.PartBytes
	u.NoncurrentCount, u.NoncurrentBytes = u.NoncurrentCount+other.NoncurrentCount, u.NoncurrentBytes+other.NoncurrentBytes
	return u
}

// GetTotalBytes returns the bytes that count against a storage quota. It must include every byte counter.
func (u Usage) GetTotalBytes() int64 {
	return u.ObjectBytes + u.NoncurrentBytes + u.RetainedBytes + u.PartBytes
}

// GetUsage returns the counters by bucket ID and by shard, without a scan. Deleted buckets stay listed.
func (c *Client) GetUsage(ctx context.Context) (byBucket map[uint64]Usage, byShard []Usage, err error) {
	bucketsByShard, err := collectAllShards(ctx, c, newTableQuery(metadatapb.Table_TABLE_BUCKETS), (*metadatapb.Answer).GetBuckets)
	if err != nil {
		return nil, nil, err
	}
	byBucket, byShard = map[uint64]Usage{}, make([]Usage, len(c.shards))
	for shardID, buckets := range bucketsByShard {
		for _, bucket := range buckets {
			byBucket[bucket.Id], byShard[shardID] = byBucket[bucket.Id].addBucket(bucket), byShard[shardID].addBucket(bucket)
		}
	}
	return byBucket, byShard, nil
}
