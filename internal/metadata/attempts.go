package metadata

import (
	"context"
	"time"

	"github.com/mobula-store/mobula/internal/invocation"
	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
	"github.com/mobula-store/mobula/internal/metadata/shard"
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
		*metadatapb.Mutation_RefuseAttempts, *metadatapb.Mutation_AdmitAttempt:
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
	deadlineMs, err := c.convertToShardTime(ctx, shardID, deadline)
	if err != nil {
		return err
	}
	mutation.Attempt = &metadatapb.Attempt{DeadlineMs: deadlineMs}
	if attempt.ID != 0 {
		mutation.Attempt.InvocationId, mutation.Attempt.Number = attempt.ID, attempt.Number
		mutation.Attempt.SignedUnixS, mutation.Attempt.AdmittedMs = attempt.SignedAt.Unix(), attempt.AdmittedMs.Load()
	}
	return nil
}

// sendAttempt is sendMutation under the attempt of ctx, if there is one.
func (c *Client) sendAttempt(ctx context.Context, ticket *Ticket, mutation *metadatapb.Mutation, mode delivery) (*metadatapb.Outcome, error) {
	for {
		if err := c.attachAttempt(ctx, ticket.ID.Shard, mutation); err != nil {
			return nil, err
		}
		switch outcome, err := c.sendMutation(ctx, ticket, mutation, mode); outcome.GetCode() {
		case metadatapb.Code_CODE_LATE:
			// The reply has corrected the estimate of the shard's time, and attachAttempt checks the client again.
		case metadatapb.Code_CODE_ALREADY_APPLIED:
			return outcome, &AlreadyAppliedError{outcome.Object}
		default:
			return outcome, err
		}
	}
}

// RefuseAttempts fences the attempt of ctx and the earlier ones of its invocation, in key's shard or, if key is empty,
// in all shards. If one of them has written a version of key, the error is an *AlreadyAppliedError.
func (c *Client) RefuseAttempts(ctx context.Context, bucketID uint64, key string) error {
	mutation := &metadatapb.Mutation{Operation: &metadatapb.Mutation_RefuseAttempts{RefuseAttempts: &metadatapb.RefuseAttempts{Key: key}}}
	if key == "" {
		_, err := c.applyToAllShards(ctx, mutation, batched)
		return err
	}
	mutation.Bucket = NewUnfencedBucketRef(bucketID)
	return c.applyWithoutBlob(ctx, key, mutation)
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
