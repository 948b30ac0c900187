package object

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
	"github.com/mobula-store/mobula/internal/invocation"
	"github.com/mobula-store/mobula/internal/metadata"
	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
	"github.com/mobula-store/mobula/internal/rpc"
)

// ResolveBucket returns the cached bucket; it refreshes the map before it returns ErrNoSuchBucket.
func (s *Service) ResolveBucket(ctx context.Context, name string) (*clusterpb.Bucket, error) {
	if bucket := s.Member.GetMap().GetBucket(name); bucket != nil {
		return bucket, nil
	}
	clusterMap, err := s.RefreshMap(ctx)
	if err != nil {
		return nil, err
	}
	if bucket := clusterMap.GetBucket(name); bucket != nil {
		return bucket, nil
	}
	return nil, ErrNoSuchBucket
}

// CreateBucket creates a bucket, or fails with ErrBucketExists.
func (s *Service) CreateBucket(ctx context.Context, name string, ownerID uint64) (*clusterpb.Bucket, error) {
	return s.CreateBucketWithLock(ctx, name, ownerID, nil)
}

// CreateBucketWithLock is CreateBucket that also enables versioning and Object Lock, unless lock is nil.
func (s *Service) CreateBucketWithLock(ctx context.Context, name string, ownerID uint64, lock *clusterpb.ObjectLock) (*clusterpb.Bucket, error) {
	ctx, cancel := context.WithTimeout(ctx, getStepTimeout(ctx))
	defer cancel()
	// Clients create an existing bucket before each upload, and that needs no shard.
	if s.Member.GetMap().GetBucket(name) == nil {
		if err := s.skipUsedBucketIDs(ctx); err != nil {
			return nil, err
		}
	}
	bucket, err := s.Member.CreateBucketWithLock(ctx, name, ownerID, lock)
	if rpc.GetCode(err) == rpc.Conflict {
		return nil, ErrBucketExists
	}
	return bucket, err
}

// bucketIDCheckInterval bounds the scans of a bulk creation, each of which reads a row for every bucket.
const bucketIDCheckInterval = 500 * time.Millisecond

// skipUsedBucketIDs keeps a new bucket from inheriting the records of one that an unnoticed rollback has removed from the map.
// A copy proves that its shard has existed, and an empty shard then reports lost metadata. So the first bucket must also follow this read of every shard.
func (s *Service) skipUsedBucketIDs(ctx context.Context) error {
	if checkTime := s.bucketIDCheckTime.Load(); checkTime != nil && time.Since(*checkTime) < bucketIDCheckInterval {
		return nil
	}
	usages, _, err := s.Metadata.GetUsage(ctx)
	if err != nil {
		return fmt.Errorf("a new bucket needs every metadata shard: %w", err)
	}
	if err := s.Member.SkipIDs(invocation.WithoutAttempt(ctx), slices.Collect(maps.Keys(usages))); err != nil {
		return err
	}
	s.bucketIDCheckTime.Store(new(time.Now()))
	return nil
}

// DeleteBucket deletes an empty bucket and its open uploads.
func (s *Service) DeleteBucket(ctx context.Context, bucket *clusterpb.Bucket) error {
	ctx, cancel := context.WithTimeout(ctx, getStepTimeout(ctx))
	defer cancel()
	for {
		// The listing spares the users of a non-empty bucket the fence.
		listing, err := s.ListVersions(ctx, bucket, metadata.ListOptions{Limit: 1}, 0)
		if err != nil {
			return err
		}
		if len(listing.Objects) > 0 {
			return s.refuseDeletion(ctx, bucket.Id)
		}
		deleting, err := s.Member.BeginBucketDeletion(ctx, bucket.Id)
		if rpc.GetCode(err) == rpc.Absent {
			return ErrNoSuchBucket
		}
		if err != nil {
			return err
		}
		if deleted, err := s.resolveDeletion(ctx, deleting); deleted || err != nil {
			return err
		}
	}
}

// refuseDeletion returns ErrBucketNotEmpty once no deletion that has begun, such as that of an earlier attempt, can finish.
func (s *Service) refuseDeletion(ctx context.Context, id uint64) error {
	// This keeps a duplicate of the request from beginning a deletion after the refresh.
	if isApplied, err := s.Member.ConfirmEarlierChange(ctx); isApplied || err != nil {
		return err
	}
	clusterMap, err := s.Member.RefreshMap(ctx)
	if err != nil {
		return err
	}
	if current := clusterMap.GetBucketByID(id); current.GetDeleting() {
		if err := s.Member.CancelBucketDeletion(invocation.WithoutAttempt(ctx), id, current.Generation); err != nil {
			return err
		}
	}
	if s.Member.GetMap().GetBucketByID(id) == nil {
		return nil // That deletion has finished since the listing.
	}
	return ErrBucketNotEmpty
}

// resolveDeletion ends a deletion that has begun. Anyone may run it: a fenced
// generation cannot gain an object, so all who finish it reach the same outcome.
func (s *Service) resolveDeletion(ctx context.Context, bucket *clusterpb.Bucket) (deleted bool, err error) {
	empty, lastSignedUnixS, err := s.Metadata.FenceForDeletion(ctx, metadatapb.NewBucketRef(bucket), bucket.OwnerId)
	if err != nil {
		return false, err
	}
	if !empty {
		return false, s.Member.CancelBucketDeletion(ctx, bucket.Id, bucket.Generation)
	}
	err = s.Member.FinishBucketDeletion(ctx, bucket.Id, bucket.Generation, lastSignedUnixS)
	if rpc.GetCode(err) == rpc.Conflict {
		return false, nil
	}
	if err != nil && rpc.GetCode(err) != rpc.Absent {
		return false, err
	}
	if err := s.Metadata.DeletePrefix(ctx, bucket.Id, ""); err != nil {
		s.logger.Warn("uploads of a deleted bucket are left for garbage collection", "bucket", bucket.Name, "error", err)
	}
	return true, nil
}

// WithBucket runs call under the service's timeout, and runs it again with a
// newer generation while it returns metadata.ErrStaleBucket.
func (s *Service) WithBucket(ctx context.Context, bucket *clusterpb.Bucket, call func(context.Context, *metadatapb.BucketRef) error) error {
	ctx, cancel := context.WithTimeout(ctx, getStepTimeout(ctx))
	defer cancel()
	return s.retryStaleBucket(ctx, bucket, call)
}

func (s *Service) retryStaleBucket(ctx context.Context, bucket *clusterpb.Bucket, call func(context.Context, *metadatapb.BucketRef) error) error {
	for {
		err := call(ctx, metadatapb.NewBucketRef(bucket))
		if !errors.Is(err, metadata.ErrStaleBucket) {
			return err
		}
		if bucket, err = s.getNextGeneration(ctx, bucket); err != nil {
			return err
		}
	}
}

// getNextGeneration returns the successor of a fenced generation, and completes its deletion if that is pending.
func (s *Service) getNextGeneration(ctx context.Context, fenced *clusterpb.Bucket) (*clusterpb.Bucket, error) {
	if cached := s.Member.GetMap().GetBucketByID(fenced.Id); cached.GetGeneration() > fenced.Generation {
		return cached, nil
	}
	for {
		clusterMap, err := s.Member.RefreshMap(ctx)
		if err != nil {
			return nil, err
		}
		current := clusterMap.GetBucketByID(fenced.Id)
		switch {
		case current == nil && clusterMap.GetBucket(fenced.Name) != nil:
			return nil, ErrBucketReplaced
		case current == nil:
			return nil, ErrNoSuchBucket
		case current.Generation > fenced.Generation:
			return current, nil
		}
		if _, err := s.resolveDeletion(ctx, current); err != nil {
			return nil, err
		}
	}
}

// callWithBucket is WithBucket for a call that returns a value.
func callWithBucket[T any](ctx context.Context, s *Service, bucket *clusterpb.Bucket, call func(context.Context, *metadatapb.BucketRef) (T, error)) (result T, err error) {
	err = s.WithBucket(ctx, bucket, func(ctx context.Context, ref *metadatapb.BucketRef) (err error) {
		result, err = call(ctx, ref)
		return err
	})
	return result, err
}
