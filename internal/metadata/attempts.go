package metadata

import (
	"context"
	"errors"
	"time"

	"github.com/mobula-store/mobula/internal/invocation"
	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
	"github.com/mobula-store/mobula/internal/metadata/shard"
	"github.com/mobula-store/mobula/internal/retry"
)

// AdmissionInterval separates the calls of AdmitAttempt for an attempt that is still running.
const AdmissionInterval = shard.FenceLifetime / 5

// AlreadyAppliedError reports that another attempt of the invocation has written a version. That version is
// durable in both sites, so the write has succeeded. Version has its ETag, checksum, version ID and time.
type AlreadyAppliedError struct{ Version *metadatapb.Object }

func (e *AlreadyAppliedError) Error() string {
	return "another attempt of the request has been applied"
}

// isRequestedByUser excludes the mutations that a request makes on the side, such as the fence of a deleted bucket.
func isRequestedByUser(mutation *metadatapb.Mutation) bool {
	switch mutation.Operation.(type) {
	case *metadatapb.Mutation_PutObject, *metadatapb.Mutation_DeleteObject, *metadatapb.Mutation_SetTags,
		*metadatapb.Mutation_CreateUpload, *metadatapb.Mutation_PutPart, *metadatapb.Mutation_CompleteUpload, *metadatapb.Mutation_AbortUpload,
		*metadatapb.Mutation_SetLock, *metadatapb.Mutation_RefuseAttempts, *metadatapb.Mutation_AdmitAttempt:
		return true
	}
	return false
}

// attachAttempt gives mutation the attempt of ctx and its deadline. It fails if that attempt must not be proposed any more.
func (c *Client) attachAttempt(ctx context.Context, shardID uint32, mutation *metadatapb.Mutation) error {
	attempt := invocation.GetAttempt(ctx)
	if attempt == nil || !isRequestedByUser(mutation) {
		return nil
	}
	deadline, err := time.Now().Add(invocation.MaxDelay), error(nil)
	// An admission changes nothing, and runs while the body may be silent.
	if mutation.GetAdmitAttempt() == nil {
		if deadline, err = attempt.CheckClient(); err != nil {
			return err
		}
	}
	clock, err := c.getShardClock(ctx, shardID)
	if err != nil {
		return err
	}
	mutation.Attempt = encodeAttempt(attempt)
	mutation.Attempt.ClockId, mutation.Attempt.DeadlineMs = clock.clockID, clock.convertTime(deadline)
	if attempt.HeaderHash != 0 {
		mutation.Attempt.Unidentified = &metadatapb.UnidentifiedRequest{
			HeaderHash: attempt.HeaderHash, SignedUnixS: attempt.SignedAt.Unix(), BegunMs: clock.convertTime(attempt.BegunAt),
			IsCopy: attempt.IsCopy, RetriesUnavailable: attempt.RetriesUnavailable,
		}
	}
	return nil
}

func encodeAttempt(attempt *invocation.Attempt) *metadatapb.Attempt {
	if attempt.ID == 0 {
		return &metadatapb.Attempt{}
	}
	return &metadatapb.Attempt{InvocationId: attempt.ID, Number: attempt.Number, SignedUnixS: attempt.SignedAt.Unix(), AdmittedMs: attempt.AdmittedMs.Load()}
}

// sendAttempt is sendMutation under the attempt of ctx, if there is one.
func (c *Client) sendAttempt(ctx context.Context, ticket *Ticket, mutation *metadatapb.Mutation, mode delivery) (*metadatapb.Outcome, error) {
	for backoff := (retry.Backoff{}); ; {
		if err := c.attachAttempt(ctx, ticket.ID.Shard, mutation); err != nil {
			return nil, err
		}
		switch outcome, err := c.sendMutation(ctx, ticket, mutation, mode); outcome.GetCode() {
		case metadatapb.Code_CODE_LATE:
			// The reply has corrected the estimate of the shard's time, and attachAttempt checks the client again.
		case metadatapb.Code_CODE_KEY_RESERVED:
			if backoff.Wait(ctx) != nil {
				return outcome, errKeyReserved
			}
		case metadatapb.Code_CODE_ALREADY_APPLIED:
			return outcome, &AlreadyAppliedError{outcome.Object}
		case metadatapb.Code_CODE_PRECONDITION_FAILED, metadatapb.Code_CODE_NO_SUCH_KEY:
			if mutation.Attempt != nil {
				invocation.GetAttempt(ctx).IsRefusedByShard.Store(true)
			}
			return outcome, err
		default:
			return outcome, err
		}
	}
}

// RefuseAttempts fences the attempt of ctx and the earlier ones of its invocation. Unless key's shard still serves bucket,
// it does so in all shards. bucket may be nil. If one of them has written a version of key, the error is an *AlreadyAppliedError.
func (c *Client) RefuseAttempts(ctx context.Context, bucket *metadatapb.BucketRef, key string) error {
	refusal := &metadatapb.Mutation_RefuseAttempts{RefuseAttempts: &metadatapb.RefuseAttempts{Key: key, ChecksAnySuccess: true}}
	if bucket != nil && key != "" {
		if err := c.applyWithoutBlob(ctx, key, &metadatapb.Mutation{Bucket: bucket, Operation: refusal}); !errors.Is(err, ErrStaleBucket) {
			return err
		}
		bucket = NewUnfencedBucketRef(bucket.Id)
	} else {
		bucket = nil
	}
	return c.forEachShard(ctx, func(ctx context.Context, shardID uint32) error {
		_, err := c.applyToShard(ctx, shardID, &metadatapb.Mutation{Bucket: bucket, Operation: refusal}, batched)
		return err
	})
}

// CheckForeignFences fails if the attempt of ctx is refused in any shard, or if its invocation was decided in another bucket than bucketID.
func (c *Client) CheckForeignFences(ctx context.Context, bucketID uint64) error {
	request := &metadatapb.FindForeignFence{Attempt: encodeAttempt(invocation.GetAttempt(ctx)), BucketId: bucketID}
	return c.forEachShard(ctx, func(ctx context.Context, shardID uint32) error {
		_, err := c.runQuery(ctx, lookupMethod, &metadatapb.Query{Shard: shardID, Operation: &metadatapb.Query_FindForeignFence{FindForeignFence: request}})
		return err
	})
}

// AdmitAttempt lets the attempt of ctx, a write of key, run for another shard.FenceLifetime, unless its invocation has a fence.
func (c *Client) AdmitAttempt(ctx context.Context, bucketID uint64, key string) error {
	mutation := &metadatapb.Mutation{Operation: &metadatapb.Mutation_AdmitAttempt{AdmitAttempt: &metadatapb.AdmitAttempt{}}}
	outcome, err := c.applyToShard(ctx, c.ComputeShard(bucketID, key), mutation, batched)
	if outcome.GetAdmittedMs() != 0 {
		invocation.GetAttempt(ctx).AdmittedMs.Store(outcome.AdmittedMs)
	}
	return err
}

// CheckEarlierAttempts returns an *AlreadyAppliedError if another attempt of ctx's invocation has written a version of key.
func (c *Client) CheckEarlierAttempts(ctx context.Context, bucket *metadatapb.BucketRef, key string) error {
	admission := &metadatapb.Mutation_AdmitAttempt{AdmitAttempt: &metadatapb.AdmitAttempt{Key: key}}
	return c.applyWithoutBlob(ctx, key, &metadatapb.Mutation{Bucket: bucket, Operation: admission})
}
