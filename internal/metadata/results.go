package metadata

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"

	"github.com/mobula-store/mobula/internal/blob/blobpb"
	"github.com/mobula-store/mobula/internal/checksum"
	"github.com/mobula-store/mobula/internal/credit"
	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
	"github.com/mobula-store/mobula/internal/metadata/shard"
)

// MaxBatchResultCount bounds the results of one call of CommitResults.
const MaxBatchResultCount = shard.MaxBatchResultCount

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

// ExportProgress returns the report with which another client can link the copies of the open ticket. It replaces
// the writer's own next report, so a node whose results travel through a committer sends the shard nothing.
func (t *Ticket) ExportProgress() *metadatapb.Progress {
	id, progress := t.writer.getProgress()
	if id != t.ID.Writer {
		return nil
	}
	t.writer.mutex.Lock()
	defer t.writer.mutex.Unlock()
	t.writer.idleTickCount = 0
	return progress
}

// FenceJob makes every shard reject the batches of the job's earlier epochs. On success both sites
// hold all the results of those, so a scan that starts afterwards is complete and durable.
func (c *Client) FenceJob(ctx context.Context, jobID string, epoch uint64) error {
	fence := &metadatapb.Mutation_CommitBatch{CommitBatch: &metadatapb.ResultBatch{JobId: jobID, Epoch: epoch}}
	_, err := c.applyToAllShards(ctx, &metadatapb.Mutation{Operation: fence}, direct)
	return err
}

// CommitResults waits for credit, and commits a batch of one shard's results in one entry, which is durable in both sites on success. Any part of
// it may be sent again. The error of the whole is ErrJobRevision for a fenced epoch, ErrJobClosed or ErrStaleBucket.
//
// rejections is nil, or has an element for each result: nil, ErrResultExists or ErrKeyBusy; or ErrTicketExpired or
// ErrStalePlacement if the output's copies cannot be linked, and the task must run again.
func (c *Client) CommitResults(ctx context.Context, shardID uint32, bucket *metadatapb.BucketRef, batch *metadatapb.ResultBatch) (rejections []error, err error) {
	if !slices.ContainsFunc(batch.Results, batch.NeedsRecord) {
		bucket = nil
	}
	for clusterMap, isMapFresh := c.member.GetMap(), false; ; isMapFresh = true {
		for _, result := range batch.Results {
			if copies := result.Blob.GetCopies(); len(copies) > 0 {
				result.PlacementEpoch = computeCopiesEpoch(clusterMap, bucket.GetId(), copies)
			}
		}
		mutation := &metadatapb.Mutation{Bucket: bucket, Operation: &metadatapb.Mutation_CommitBatch{CommitBatch: batch}}
		work := credit.Work{Class: credit.Job, Cost: uint32(len(batch.Results))}
		outcome, err := c.applyToShard(credit.WithWork(ctx, work), shardID, mutation, direct)
		if err != nil {
			return nil, err
		}
		if isMapFresh || !slices.Contains(outcome.GetResultCodes(), metadatapb.Code_CODE_STALE_PLACEMENT) {
			return convertResultCodes(outcome.GetResultCodes()), nil
		}
		if clusterMap, err = c.member.RefreshMap(ctx); err != nil {
			return nil, err
		}
	}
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
