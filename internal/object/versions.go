package object

import (
	"context"
	"errors"
	"fmt"

	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
	"github.com/mobula-store/mobula/internal/metadata"
	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
	"github.com/mobula-store/mobula/internal/rpc"
)

// ErrInvalidBucketState means that a bucket's versioning and Object Lock would contradict each other.
var ErrInvalidBucketState = errors.New("invalid bucket state")

// SetVersioning enables or suspends versioning. On success no shard accepts a write under the previous state.
func (s *Service) SetVersioning(ctx context.Context, bucket *clusterpb.Bucket, state clusterpb.Versioning) error {
	return s.reconfigureBucket(ctx, bucket, func(ctx context.Context) (*clusterpb.Bucket, error) {
		return s.Member.SetVersioning(ctx, bucket.Id, state)
	})
}

// SetLifecycle replaces the lifecycle rules. On success no shard accepts a deletion under the previous rules.
func (s *Service) SetLifecycle(ctx context.Context, bucket *clusterpb.Bucket, rules []*clusterpb.LifecycleRule) error {
	return s.reconfigureBucket(ctx, bucket, func(ctx context.Context) (*clusterpb.Bucket, error) {
		return s.Member.SetLifecycle(ctx, bucket.Id, rules)
	})
}

// SetObjectLock enables Object Lock or replaces its default retention. On success every write gets that default.
func (s *Service) SetObjectLock(ctx context.Context, bucket *clusterpb.Bucket, lock *clusterpb.ObjectLock) error {
	return s.reconfigureBucket(ctx, bucket, func(ctx context.Context) (*clusterpb.Bucket, error) {
		return s.Member.SetObjectLock(ctx, bucket.Id, lock)
	})
}

// reconfigureBucket fences after it has changed the map, because a rejected request needs the new generation to exist.
func (s *Service) reconfigureBucket(ctx context.Context, bucket *clusterpb.Bucket, change func(context.Context) (*clusterpb.Bucket, error)) error {
	ctx, cancel := context.WithTimeout(ctx, getStepTimeout(ctx))
	defer cancel()
	changed, err := change(ctx)
	switch {
	case rpc.GetCode(err) == rpc.Absent && s.Member.GetMap().GetBucket(bucket.Name) != nil:
		return ErrBucketReplaced
	case rpc.GetCode(err) == rpc.Absent:
		return ErrNoSuchBucket
	case rpc.GetCode(err) == rpc.Conflict:
		return fmt.Errorf("%w: %s", ErrInvalidBucketState, err.Error())
	case err != nil:
		return err
	}
	_, err = s.Metadata.FenceBucket(ctx, &metadatapb.BucketRef{Id: changed.Id, Generation: changed.Generation - 1})
	return err
}

// EnforceConfiguration finishes an interrupted change. On success no shard accepts a request under an earlier configuration than bucket's.
func (s *Service) EnforceConfiguration(ctx context.Context, bucket *clusterpb.Bucket) error {
	if bucket.Generation == 1 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, getStepTimeout(ctx))
	defer cancel()
	return s.Metadata.EnsureFence(ctx, &metadatapb.BucketRef{Id: bucket.Id, Generation: bucket.Generation - 1})
}

// GetVersion is metadata.Client.GetVersion under the bucket's current generation.
func (s *Service) GetVersion(ctx context.Context, bucket *clusterpb.Bucket, key, versionID string) (*metadatapb.Object, error) {
	return callWithBucket(ctx, s, bucket, func(ctx context.Context, ref *metadatapb.BucketRef) (*metadatapb.Object, error) {
		return s.Metadata.GetVersion(ctx, ref, key, versionID)
	})
}

// DeleteVersion is metadata.Client.DeleteVersion under the bucket's current generation.
func (s *Service) DeleteVersion(ctx context.Context, bucket *clusterpb.Bucket, request *metadatapb.DeleteObject) (*metadatapb.Object, error) {
	return callWithBucket(ctx, s, bucket, func(ctx context.Context, ref *metadatapb.BucketRef) (*metadatapb.Object, error) {
		return s.Metadata.DeleteVersion(ctx, ref, request)
	})
}

// SetVersionTags is metadata.Client.SetVersionTags under the bucket's current generation.
func (s *Service) SetVersionTags(ctx context.Context, bucket *clusterpb.Bucket, request *metadatapb.SetTags) (*metadatapb.Object, error) {
	return callWithBucket(ctx, s, bucket, func(ctx context.Context, ref *metadatapb.BucketRef) (*metadatapb.Object, error) {
		return s.Metadata.SetVersionTags(ctx, ref, request)
	})
}

// SetLock is metadata.Client.SetLock under the bucket's current generation.
func (s *Service) SetLock(ctx context.Context, bucket *clusterpb.Bucket, request *metadatapb.SetLock) (*metadatapb.Object, error) {
	return callWithBucket(ctx, s, bucket, func(ctx context.Context, ref *metadatapb.BucketRef) (*metadatapb.Object, error) {
		return s.Metadata.SetLock(ctx, ref, request)
	})
}

// ListVersions is metadata.Client.ListVersions under the bucket's current generation.
func (s *Service) ListVersions(ctx context.Context, bucket *clusterpb.Bucket, options metadata.ListOptions, afterOrdinal uint64) (*metadata.Listing, error) {
	return callWithBucket(ctx, s, bucket, func(ctx context.Context, ref *metadatapb.BucketRef) (*metadata.Listing, error) {
		return s.Metadata.ListVersions(ctx, ref, options, afterOrdinal)
	})
}
