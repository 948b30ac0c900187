package cluster

import (
	"context"

	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
	"github.com/mobula-store/mobula/internal/format"
	"github.com/mobula-store/mobula/internal/rpc"
)

// MaxLifecycleRuleCount bounds the rules of one bucket, as S3 does.
const MaxLifecycleRuleCount = 1000

// SetVersioning enables or suspends versioning, and returns the bucket's new generation. The caller fences the earlier ones.
func (m *Member) SetVersioning(ctx context.Context, bucketID uint64, state clusterpb.Versioning) (*clusterpb.Bucket, error) {
	request := &clusterpb.Bucket{Id: bucketID, Versioning: state}
	row, err := m.propose(ctx, &clusterpb.Command{Operation: &clusterpb.Command_SetVersioning{SetVersioning: request}})
	return row.GetBucket(), err
}

// SetLifecycle replaces the lifecycle rules, and returns the bucket's new generation. The caller fences the earlier ones.
func (m *Member) SetLifecycle(ctx context.Context, bucketID uint64, rules []*clusterpb.LifecycleRule) (*clusterpb.Bucket, error) {
	request := &clusterpb.Bucket{Id: bucketID, LifecycleRules: rules}
	row, err := m.propose(ctx, &clusterpb.Command{Operation: &clusterpb.Command_SetLifecycle{SetLifecycle: request}})
	return row.GetBucket(), err
}

func setVersioning(m *Map, request *clusterpb.Bucket) ([]*clusterpb.Row, error) {
	state := request.Versioning
	if state != clusterpb.Versioning_VERSIONING_ENABLED && state != clusterpb.Versioning_VERSIONING_SUSPENDED {
		return nil, rpc.Errorf(rpc.Invalid, "versioning state is %v, expected enabled or suspended", state)
	}
	if existing := m.buckets[request.Id]; existing.GetObjectLock() != nil && state != existing.Versioning {
		return nil, rpc.Errorf(rpc.Conflict,
			"bucket %q has Object Lock, so its versioning cannot be suspended", existing.Name)
	}
	return reconfigureBucket(m, request.Id, func(bucket *clusterpb.Bucket) { bucket.Versioning = state })
}

// SetObjectLock enables Object Lock or replaces its default retention, and returns the bucket's new generation.
// The caller fences the earlier ones. It fails with Conflict unless versioning is enabled.
func (m *Member) SetObjectLock(ctx context.Context, bucketID uint64,
	lock *clusterpb.ObjectLock,
) (*clusterpb.Bucket, error) {
	request := &clusterpb.Bucket{Id: bucketID, ObjectLock: lock}
	row, err := m.propose(ctx, &clusterpb.Command{Operation: &clusterpb.Command_SetObjectLock{SetObjectLock: request}})
	return row.GetBucket(), err
}

func setObjectLock(m *Map, request *clusterpb.Bucket) ([]*clusterpb.Row, error) {
	if request.ObjectLock == nil {
		return nil, rpc.Errorf(rpc.Invalid, "a bucket's Object Lock cannot be disabled")
	}
	existing := m.buckets[request.Id]
	if existing != nil && existing.Versioning != clusterpb.Versioning_VERSIONING_ENABLED {
		return nil, rpc.Errorf(rpc.Conflict, "bucket %q needs versioning to be enabled before Object Lock", existing.Name)
	}
	return reconfigureBucket(m, request.Id, func(bucket *clusterpb.Bucket) { bucket.ObjectLock = request.ObjectLock })
}

func setLifecycle(m *Map, request *clusterpb.Bucket, formatVersion uint32) ([]*clusterpb.Row, error) {
	if count := len(request.LifecycleRules); count > MaxLifecycleRuleCount {
		return nil, rpc.Errorf(rpc.Invalid, "lifecycle configuration has %d rules, the limit is %d", count, MaxLifecycleRuleCount)
	}
	if formatVersion >= format.Version3 {
		if err := checkLifecycleBytes(m, request); err != nil {
			return nil, err
		}
	}
	return reconfigureBucket(m, request.Id, func(bucket *clusterpb.Bucket) { bucket.LifecycleRules = request.LifecycleRules })
}

// reconfigureBucket starts a new generation, which cancels a deletion of the previous one.
func reconfigureBucket(m *Map, id uint64, update func(*clusterpb.Bucket)) ([]*clusterpb.Row, error) {
	return updateBucket(m, id, func(bucket *clusterpb.Bucket) {
		update(bucket)
		bucket.Deleting = false
		bucket.Generation++
	})
}
