package metadata

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync/atomic"

	"github.com/mobula-store/mobula/internal/blob/blobpb"
	"github.com/mobula-store/mobula/internal/checksum"
	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
	"github.com/mobula-store/mobula/internal/consensus"
	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
	"github.com/mobula-store/mobula/internal/rpc"
)

const (
	// idleReportsPerTick is about how many nodes tell one shard in each progressInterval that their exported tickets are closed.
	idleReportsPerTick = 32
	// maxReportDelayTickCount bounds the time before the first of those reports.
	maxReportDelayTickCount = 8
)

// ErrKeyBusy means that a result's output key has a staged write. The result can be sent again.
var ErrKeyBusy = errors.New("output key has an undecided write")

// An inline blob has no copy that could be collected, so its ID needs no ticket: it only has to be unique.
var (
	inlineWriterID     = generateWriterID()
	lastInlineSequence atomic.Uint64
)

// NewInlineBlob returns a blob that holds data, for a record in a shard.
func NewInlineBlob(shardID uint32, data []byte) *blobpb.Blob {
	id := &blobpb.WriteID{Shard: shardID, Writer: inlineWriterID, Sequence: lastInlineSequence.Add(1)}
	return &blobpb.Blob{Id: id, Size: int64(len(data)), Checksum: checksum.Compute(data), Data: data}
}

// ExportTicket adds to result what another client needs to link its blob, which belongs to the open ticket. That
// replaces the writer's own next report, so a node whose results travel through a committer sends the shard nothing.
func (c *Client) ExportTicket(t *Ticket, bucketID uint64, result *metadatapb.NewResult) (err error) {
	result.Node = uint32(c.transport.Self().ID)
	result.PlacementEpoch = computeCopiesEpoch(c.member.GetMap(), bucketID, result.Blob.Copies)
	result.Progress, err = c.exportProgress(t)
	return err
}

// exportProgress returns the report of the writer of an open ticket, and postpones the writer's own.
func (c *Client) exportProgress(t *Ticket) (*metadatapb.Progress, error) {
	id, progress := t.writer.getProgress()
	if id != t.ID.Writer {
		return nil, ErrTicketExpired
	}
	t.writer.mutex.Lock()
	defer t.writer.mutex.Unlock()
	// All nodes of a job fall idle together, and each then reports to each shard. So a large cluster spreads those reports.
	// It also delays them, because the next export of a job that waits for credit may be seconds away.
	spreadTickCount := len(c.member.GetMap().ListNodes(clusterpb.Role_ROLE_STORAGE)) / idleReportsPerTick
	t.writer.idleTickCount = -min(spreadTickCount, maxReportDelayTickCount) - rand.IntN(1+spreadTickCount)
	return progress, nil
}

// CheckWriter follows the rejection of an exported ticket. It reports to the shard in the background, and the reply replaces an expired writer.
func (c *Client) CheckWriter(shardID uint32) {
	c.runInBackground("check the writer", func(ctx context.Context) error {
		_, err := c.sendCommand(ctx, shardID, nil, consensus.Majority)
		return err
	})
}

// FenceJob makes every shard reject the batches of the job's earlier epochs. On success both sites
// hold all the results of those, so a scan that starts afterwards is complete and durable.
func (c *Client) FenceJob(ctx context.Context, jobID string, epoch uint64) error {
	fence := &metadatapb.Mutation_CommitBatch{CommitBatch: &metadatapb.ResultBatch{JobId: jobID, Epoch: epoch}}
	_, err := c.applyToAllShards(ctx, &metadatapb.Mutation{Operation: fence}, direct)
	return err
}

// CommitResults waits for credit, and commits a batch of one shard's results in one entry, which is durable in both sites on success. Any part of
// it may be sent again. bucket may be nil if no result has an output.
// The error of the whole is ErrJobRevision for a fenced epoch, ErrJobRestored, ErrJobClosed or ErrStaleBucket.
//
// rejections is nil, or has an element for each result: nil, ErrResultExists or ErrKeyBusy; or ErrTicketExpired or
// ErrStalePlacement if the output's copies cannot be linked, and the task must run again.
func (c *Client) CommitResults(ctx context.Context, shardID uint32, bucket *metadatapb.BucketRef, batch *metadatapb.ResultBatch) (rejections []error, err error) {
	for isMapFresh := false; ; isMapFresh = true {
		mutation := &metadatapb.Mutation{Bucket: bucket, Operation: &metadatapb.Mutation_CommitBatch{CommitBatch: batch}}
		outcome, err := c.applyToShard(withBatchCost(ctx, batch), shardID, mutation, direct)
		if err != nil {
			return nil, err
		}
		codes := outcome.GetResultCodes()
		if position := slices.Index(codes, metadatapb.Code_CODE_INVALID); position >= 0 {
			return nil, rpc.Errorf(rpc.Invalid, "result %d of the batch: %s", position, outcome.Message)
		}
		if isMapFresh || !slices.Contains(codes, metadatapb.Code_CODE_STALE_PLACEMENT) {
			return convertResultCodes(codes), nil
		}
		if err := c.refreshPlacementEpochs(ctx, batch); err != nil {
			return nil, err
		}
	}
}

// refreshPlacementEpochs gives each output the current placement epoch, if the current map allows its copies.
func (c *Client) refreshPlacementEpochs(ctx context.Context, batch *metadatapb.ResultBatch) error {
	clusterMap, err := c.member.RefreshMap(ctx)
	var result metadatapb.NewResult
	for position := 0; err == nil && position < len(batch.Results); position++ {
		result.Reset()
		if err = result.UnmarshalVTUnsafe(batch.Results[position]); err == nil && len(result.Blob.GetCopies()) > 0 {
			result.PlacementEpoch = computeCopiesEpoch(clusterMap, batch.Naming.GetBucketId(), result.Blob.Copies)
			batch.Results[position], err = result.MarshalVT()
		}
	}
	return err
}

func convertResultCodes(codes []metadatapb.Code) (rejections []error) {
	for _, code := range codes {
		if code == metadatapb.Code_CODE_DEFERRED {
			rejections = append(rejections, ErrKeyBusy)
		} else {
			rejections = append(rejections, convertCode(code, ""))
		}
	}
	return rejections
}
