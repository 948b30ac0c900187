package object

import (
	"context"

	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
	"github.com/mobula-store/mobula/internal/metadata"
	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
)

// GetObject returns the key's current version.
func (s *Service) GetObject(ctx context.Context, bucket *clusterpb.Bucket, key string) (*metadatapb.Object, error) {
	return s.GetVersion(ctx, bucket, key, "")
}

// DeleteObject deletes the key's current version, if any. A versioned bucket gets a delete marker instead.
func (s *Service) DeleteObject(ctx context.Context, bucket *clusterpb.Bucket, key string, condition *metadatapb.Condition) error {
	_, err := s.DeleteVersion(ctx, bucket, &metadatapb.DeleteObject{Key: key, Condition: condition})
	return err
}

// ListObjects returns one page of the bucket's keys.
func (s *Service) ListObjects(ctx context.Context, bucket *clusterpb.Bucket, options metadata.ListOptions) (*metadata.Listing, error) {
	return callWithBucket(ctx, s, bucket, func(ctx context.Context, ref *metadatapb.BucketRef) (*metadata.Listing, error) {
		return s.Metadata.ListObjects(ctx, ref, options)
	})
}
