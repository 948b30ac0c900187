package object

import (
	"context"

	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
	"github.com/mobula-store/mobula/internal/metadata"
	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
)

// GetObject returns the key's current version.
func (s *Service) GetObject(ctx context.Context, bucket *clusterpb.Bucket, key string) (*metadatapb.Object, error) {
	return callWithBucket(ctx, s, bucket, func(ctx context.Context, ref *metadatapb.BucketRef) (*metadatapb.Object, error) {
		return s.Metadata.GetObject(ctx, ref, key)
	})
}

// DeleteObject deletes the key's current version, if any.
func (s *Service) DeleteObject(ctx context.Context, bucket *clusterpb.Bucket, key string, condition *metadatapb.Condition) error {
	return s.WithBucket(ctx, bucket, func(ctx context.Context, ref *metadatapb.BucketRef) error {
		return s.Metadata.DeleteObject(ctx, ref, key, condition)
	})
}

// SetObjectTags replaces the tags of the key's current version.
func (s *Service) SetObjectTags(ctx context.Context, bucket *clusterpb.Bucket, key string, tags []*metadatapb.Pair) error {
	return s.WithBucket(ctx, bucket, func(ctx context.Context, ref *metadatapb.BucketRef) error {
		return s.Metadata.SetObjectTags(ctx, ref, key, tags)
	})
}

// ListObjects returns one page of the bucket's keys.
func (s *Service) ListObjects(ctx context.Context, bucket *clusterpb.Bucket, options metadata.ListOptions) (*metadata.Listing, error) {
	return callWithBucket(ctx, s, bucket, func(ctx context.Context, ref *metadatapb.BucketRef) (*metadata.Listing, error) {
		return s.Metadata.ListObjects(ctx, ref, options)
	})
}
