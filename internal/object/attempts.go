package object

import (
	"context"
	"time"

	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
	"github.com/mobula-store/mobula/internal/invocation"
	"github.com/mobula-store/mobula/internal/metadata"
	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
	"github.com/mobula-store/mobula/internal/metadata/shard"
	"github.com/mobula-store/mobula/internal/wait"
)

// RefuseAttempts is metadata.Client.RefuseAttempts with the service's timeout. bucket may be nil.
func (s *Service) RefuseAttempts(ctx context.Context, bucket *clusterpb.Bucket, key string) error {
	ctx, cancel := context.WithTimeout(ctx, getStepTimeout(ctx))
	defer cancel()
	if bucket == nil {
		return s.Metadata.RefuseAttempts(ctx, nil, key)
	}
	return s.Metadata.RefuseAttempts(ctx, metadatapb.NewBucketRef(bucket), key)
}

// CheckEarlierAttempts is metadata.Client.CheckEarlierAttempts under the bucket's current generation.
func (s *Service) CheckEarlierAttempts(ctx context.Context, bucket *clusterpb.Bucket, key string) error {
	ctx, cancel := context.WithTimeout(ctx, getStepTimeout(ctx))
	defer cancel()
	return s.retryStaleBucket(ctx, bucket, func(ctx context.Context, ref *metadatapb.BucketRef) error {
		return s.Metadata.CheckEarlierAttempts(ctx, ref, key)
	})
}

// CheckDeletedBuckets fails if another attempt of ctx's invocation was decided in a deleted bucket of the same name. Its fence is in
// another shard, because keys are hashed with the bucket's ID. Only an attempt that was signed early enough has to ask the shards.
func (s *Service) CheckDeletedBuckets(ctx context.Context, bucket *clusterpb.Bucket) error {
	attempt := invocation.GetAttempt(ctx)
	if attempt == nil || attempt.ID == 0 {
		return nil
	}
	horizon := time.Unix(bucket.PredecessorSignedUnixS, 0)
	if attempt.IsRetry() || attempt.IsPresigned {
		horizon = horizon.Add(shard.FenceLifetime)
	}
	if attempt.SignedAt.After(horizon) {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, getStepTimeout(ctx))
	defer cancel()
	return s.Metadata.CheckForeignFences(ctx, bucket.Id)
}

// FenceControlAttempts is cluster.Member.FenceEarlierAttempts with the service's timeout.
func (s *Service) FenceControlAttempts(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, getStepTimeout(ctx))
	defer cancel()
	return s.Member.FenceEarlierAttempts(ctx)
}

// ConfirmEarlierChange is cluster.Member.ConfirmEarlierChange with the service's timeout.
func (s *Service) ConfirmEarlierChange(ctx context.Context) (isApplied bool, err error) {
	ctx, cancel := context.WithTimeout(ctx, getStepTimeout(ctx))
	defer cancel()
	return s.Member.ConfirmEarlierChange(ctx)
}

// KeepAdmitted lets the attempt of ctx, a write of key, outlast the lifetime of a fence. ctx must end with the attempt.
func (s *Service) KeepAdmitted(ctx context.Context, bucket *clusterpb.Bucket, key string) *time.Timer {
	return time.AfterFunc(metadata.AdmissionInterval, func() {
		for ctx.Err() == nil {
			if err := s.Metadata.AdmitAttempt(ctx, bucket.Id, key); err != nil {
				s.logger.Debug("admission of a long write failed", "bucket", bucket.Name, "key", key, "error", err)
			}
			wait.Pause(ctx, metadata.AdmissionInterval)
		}
	})
}
