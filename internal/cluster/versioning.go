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
	return reconfigureBucket(m, request.Id, func(bucket *clusterpb.Bucket) { bucket.Versioning = state })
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
