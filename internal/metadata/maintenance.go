package metadata

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"github.com/mobula-store/mobula/internal/blob/blobpb"
	"github.com/mobula-store/mobula/internal/consensus"
	"github.com/mobula-store/mobula/internal/credit"
	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
	"github.com/mobula-store/mobula/internal/metadata/shard"
	"github.com/mobula-store/mobula/internal/rpc"
)

// This file has the calls for repair, garbage collection and fsck. A scan is not one instant: it includes
// every row that exists throughout the call. If it fails, it says nothing of the rows that it has not visited.

// maxAcknowledgedCopyCount bounds the time for which one acknowledgement delays the writes behind it.
const maxAcknowledgedCopyCount = 1024

const (
	// Behind maxCopyBatchesInFlight commands, the changes of copies wait and then share a log entry.
	maxCopyBatchesInFlight = 2
	// copyChangeCost is the credit of one change, with the leader's call for its transfer. See journal/site-return.md.
	copyChangeCost = 4
)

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

// reconciliationPageRowCount bounds the time for which a page takes a core from users' requests to about 4 ms.
const reconciliationPageRowCount = 256

// ScanOwnCopies is ScanCopies for a reconciliation, which all storage nodes may start at once. It fails
// if the shard does not answer for pageTimeout, and waits without a limit while the shard has no credit for it.
func (c *Client) ScanOwnCopies(ctx context.Context, shardID uint32, pageTimeout time.Duration, visit func(page []*metadatapb.BlobRecord) error) error {
	operation := &metadatapb.Query_ScanCopies{ScanCopies: uint32(c.transport.Self().ID)}
	query := &metadatapb.Query{IsReconciliation: true, Limit: reconciliationPageRowCount, Operation: operation}
	return scanShard(context.WithValue(ctx, pageTimeoutKey{}, pageTimeout), c, shardID, query, (*metadatapb.Answer).GetBlobs, visit)
}

// ListCopies returns one page of ScanCopies, of at most limit records besides staged ones. An empty page is the end.
func (c *Client) ListCopies(ctx context.Context, shardID uint32, node rpc.NodeID, after *blobpb.WriteID, limit int) ([]*metadatapb.BlobRecord, error) {
	answer, err := c.runQuery(ctx, scanMethod, newCopiesQuery(shardID, node, after, limit))
	return answer.GetBlobs(), err
}

// IsLastCopy reports whether ListCopies is known to have no record after the copy on node with the given ID. A short page does not show that, because a page also has a size limit.
func (c *Client) IsLastCopy(ctx context.Context, node rpc.NodeID, id *blobpb.WriteID) bool {
	records, err := c.ListCopies(ctx, id.Shard, node, id, 1)
	return err == nil && len(records) == 0
}

// ListCopiesOnReplica is ListCopies on the database of one replica, as of appliedIndex or later. It needs no quorum, and is not linearizable.
func (c *Client) ListCopiesOnReplica(ctx context.Context, replica rpc.NodeID, appliedIndex uint64, shardID uint32, node rpc.NodeID, after *blobpb.WriteID, limit int) ([]*metadatapb.BlobRecord, error) {
	query := newCopiesQuery(shardID, node, after, limit)
	query.MinimumIndex = appliedIndex
	answer, err := scanMethod.Call(ctx, c.transport, replica, query)
	if err != nil {
		return nil, err
	}
	return answer.Blobs, convertCode(answer.Code, answer.Message)
}

func newCopiesQuery(shardID uint32, node rpc.NodeID, after *blobpb.WriteID, limit int) *metadatapb.Query {
	return &metadatapb.Query{
		Shard: shardID, Cursor: shard.MakeCopyCursor(uint32(node), after), Limit: uint32(limit),
		Operation: &metadatapb.Query_ScanCopies{ScanCopies: uint32(node)},
	}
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
	return c.ScanRecordsFrom(ctx, shardID, nil, visit)
}

// ScanRecordsFrom is ScanRecords from a cursor of ListRecords.
func (c *Client) ScanRecordsFrom(ctx context.Context, shardID uint32, cursor []byte, visit pageVisitor) error {
	query := newTableQuery(metadatapb.Table_TABLE_BLOBS)
	query.Cursor = cursor
	return scanShard(ctx, c, shardID, query, (*metadatapb.Answer).GetBlobs, visit)
}

type pageVisitor = func(page []*metadatapb.BlobRecord) error

// ListRecords returns the page of ScanRecords at cursor, and the next cursor, which is empty at the end. A cursor
// holds on every replica and at any later time. It contains an object's key.
func (c *Client) ListRecords(ctx context.Context, shardID uint32, cursor []byte) (
	page []*metadatapb.BlobRecord, nextCursor []byte, err error,
) {
	query := newTableQuery(metadatapb.Table_TABLE_BLOBS)
	query.Shard, query.Cursor = shardID, cursor
	answer, err := c.runQuery(ctx, scanMethod, query)
	return answer.GetBlobs(), answer.GetCursor(), err
}

// setUpCopyBatcher makes the changes of copies yield to users' requests. Each caller bounds its changes in flight,
// so a wait for credit also slows its transfers.
func (c *Client) setUpCopyBatcher(b *batcher[[]byte, *metadatapb.Reply], shardID uint32) {
	c.setUpBatcher(b, shardID, consensus.AllSites, maxCopyBatchesInFlight)
	prepare := b.prepare
	b.prepare = func(
		ctx context.Context, mutations [][]byte, recordFailure func(error), done func(*metadatapb.Reply, error),
	) (send func()) {
		work := credit.Work{Class: credit.Maintenance, Cost: uint32(len(mutations) * copyChangeCost)}
		return prepare(credit.WithWork(ctx, work), mutations, recordFailure, done)
	}
}

// ReplaceCopy links the copy named ticket.ID on node, and queues the deletion of replaced. blob is as the caller
// read it; ticket belongs to its shard. If the blob is unlinked, no longer has replaced, or has another
// copy on node, the shard queues the new copy's deletion and the error is ErrBlobChanged.
func (c *Client) ReplaceCopy(ctx context.Context, ticket *Ticket, blob *blobpb.Blob, replaced *blobpb.Copy, node rpc.NodeID) error {
	if shardID := blob.Id.GetShard(); ticket.ID.Shard != shardID {
		return rpc.Errorf(rpc.Invalid, "ticket belongs to shard %d, but the blob to shard %d", ticket.ID.Shard, shardID)
	}
	change := &metadatapb.Mutation_ChangeCopy{ChangeCopy: &metadatapb.ChangeCopy{Blob: blob, Remove: replaced, AddNode: uint32(node)}}
	_, err := c.applyMutation(ctx, ticket, &metadatapb.Mutation{Operation: change}, deferrable)
	return err
}

// RemoveCopy queues the deletion of a surplus copy. It fails with ErrBlobChanged
// unless every copy in blob is still linked, and it never removes the last one.
// It fails with ErrStalePlacement if placementEpoch, that of the map by which the copy is surplus, is fenced.
func (c *Client) RemoveCopy(ctx context.Context, placementEpoch uint64, blob *blobpb.Blob, removed *blobpb.Copy) error {
	ticket := c.OpenTicket(blob.Id.Shard)
	defer ticket.Close()
	change := &metadatapb.Mutation_ChangeCopy{ChangeCopy: &metadatapb.ChangeCopy{Blob: blob, Remove: removed}}
	_, err := c.sendMutation(ctx, ticket, &metadatapb.Mutation{PlacementEpoch: placementEpoch, Operation: change}, deferrable)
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
