package metadata

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/mobula-store/mobula/internal/blob/blobpb"
	"github.com/mobula-store/mobula/internal/consensus"
	"github.com/mobula-store/mobula/internal/credit"
	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
	"github.com/mobula-store/mobula/internal/metadata/shard"
	"github.com/mobula-store/mobula/internal/rpc"
)

// confirmBothSites returns once both sites hold every entry that an earlier read has seen. Without it, a
// copy could be deleted because of an entry that a site, recovered on its own, has never received.
func (c *Client) confirmBothSites(ctx context.Context, shardID uint32) error {
	_, err := c.sendCommand(ctx, shardID, nil, consensus.AllSites)
	return err
}

// ScanGarbage streams the copies on nodes that a shard has queued for deletion.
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

// AcknowledgeGarbage removes deleted copies from a shard's queue. It is idempotent, and cheapest in the order of the scan.
func (c *Client) AcknowledgeGarbage(ctx context.Context, shardID uint32, copies []*blobpb.Copy) error {
	for chunk := range slices.Chunk(copies, maxAcknowledgedCopyCount) {
		acknowledgement := &metadatapb.Mutation_AcknowledgeGarbage{AcknowledgeGarbage: &metadatapb.CopyList{Copies: chunk}}
		ctx := withRowCost(ctx, credit.Maintenance, len(chunk))
		if _, err := c.applyToShard(ctx, shardID, &metadatapb.Mutation{Operation: acknowledgement}, directMajority); err != nil {
			return err
		}
	}
	return nil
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

// ListOpenTickets returns the IDs of the tickets that a shard's writers have last reported as open.
func (c *Client) ListOpenTickets(ctx context.Context, shardID uint32) (ids []*blobpb.WriteID, err error) {
	rows, err := collectShard(ctx, c, shardID, newTableQuery(metadatapb.Table_TABLE_WRITERS), (*metadatapb.Answer).GetWriters)
	for _, row := range rows {
		for _, distance := range row.Progress.GetOpenDistances() {
			ids = append(ids, &blobpb.WriteID{Shard: shardID, Writer: row.Id, Sequence: row.Progress.Mark - distance})
		}
	}
	return ids, err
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

// ExpireUnregisteredWriter is ExpireWriter for a writer that the shard has never heard from, and does nothing to
// any other.
func (c *Client) ExpireUnregisteredWriter(ctx context.Context, shardID uint32, writerID uint64) error {
	expiry := &metadatapb.Mutation_ExpireUnregisteredWriter{ExpireUnregisteredWriter: writerID}
	_, err := c.applyToShard(ctx, shardID, &metadatapb.Mutation{Operation: expiry}, directMajority)
	return err
}
