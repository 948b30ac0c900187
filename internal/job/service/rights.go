package service

import (
	"bytes"
	"context"
	"slices"
	"strconv"

	"github.com/mobula-store/mobula/internal/cluster"
	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
	"github.com/mobula-store/mobula/internal/job"
	"github.com/mobula-store/mobula/internal/job/jobpb"
	jobplan "github.com/mobula-store/mobula/internal/job/plan"
	"github.com/mobula-store/mobula/internal/job/table"
	"github.com/mobula-store/mobula/internal/object"
	"github.com/mobula-store/mobula/internal/rpc"
)

// scopeKey identifies the grant that a read relied on.
type scopeKey struct {
	bucketID uint64
	root     string
}

// authorizeRead checks that the user may read every key under prefix, and widens the plan's read scopes to
// include it. The plan has one scope for each grant that it relies on, however many keys it names.
func (r *resolver) authorizeRead(ctx context.Context, bucket *clusterpb.Bucket, prefix string) error {
	objects := r.service.objects
	root, isAllowed := objects.Member.GetMap().FindAllowedRoot(r.user, bucket, prefix, cluster.PermissionRead)
	if !isAllowed {
		if err := objects.Authorize(ctx, r.user, bucket, prefix, cluster.PermissionRead); err != nil {
			return err
		}
		root = prefix
	}
	key := scopeKey{bucket.Id, root}
	scope := r.scopes[key]
	if scope == nil {
		if r.scopes == nil {
			r.scopes = map[scopeKey]*jobpb.ReadScope{}
		}
		r.scopes[key] = &jobpb.ReadScope{BucketId: bucket.Id, Prefix: []byte(prefix)}
		r.plan.ReadScopes = append(r.plan.ReadScopes, r.scopes[key])
		return nil
	}
	scope.Prefix = slices.Clip(scope.Prefix[:countCommonBytes(prefix, scope.Prefix)])
	return nil
}

// checkOwnerRights fails with Denied unless the plan's owner exists, may read scopes and may write the outputs.
func checkOwnerRights(clusterMap *cluster.Map, plan *jobpb.Plan, scopes []*jobpb.ReadScope) error {
	owner := clusterMap.GetUser(plan.OwnerId)
	if owner == nil {
		return rpc.Errorf(rpc.Denied, "the user who submitted the job has been deleted")
	}
	for _, scope := range scopes {
		// A common prefix may end inside a character.
		prefix := string(bytes.ToValidUTF8(scope.Prefix, nil))
		if bucket := jobplan.GetBucket(plan, scope.BucketId); !clusterMap.IsAllowedNow(owner, bucket, prefix, cluster.PermissionRead) {
			return object.NewDenial(clusterMap, owner, bucket, prefix, cluster.PermissionRead)
		}
	}
	// A shell has no output bucket.
	if plan.OutputBucket != nil && !clusterMap.IsAllowedNow(owner, plan.OutputBucket, plan.OutputPrefix, cluster.PermissionWrite) {
		return object.NewDenial(clusterMap, owner, plan.OutputBucket, plan.OutputPrefix, cluster.PermissionWrite)
	}
	if plan.PublishBucket != nil && !clusterMap.IsAllowedNow(owner, plan.PublishBucket, plan.PublishPrefix, cluster.PermissionWrite) {
		return object.NewDenial(clusterMap, owner, plan.PublishBucket, plan.PublishPrefix, cluster.PermissionWrite)
	}
	return nil
}

// CheckOwnerRights fails with Denied if the job's submitter has lost a right that the job needs. It denies only on a fresh map.
func CheckOwnerRights(ctx context.Context, objects *object.Service, plan *jobpb.Plan) error {
	if checkOwnerRights(objects.Member.GetMap(), plan, plan.ReadScopes) == nil {
		return nil
	}
	current, err := objects.RefreshMap(ctx)
	if err != nil {
		return err
	}
	denial := checkOwnerRights(current, plan, plan.ReadScopes)
	if denial == nil || plan.OutputBucket == nil || checkOwnerRights(current, plan, nil) != nil {
		return denial
	}
	// Narrower grants may have replaced the one that covered a scope.
	if err := checkPinnedKeys(ctx, objects, current, plan); err == nil || rpc.IsTransient(err) {
		return err
	}
	return denial
}

// checkPinnedKeys fails at the first input, sidecar or asset that the plan's owner may not read.
func checkPinnedKeys(ctx context.Context, objects *object.Service, clusterMap *cluster.Map, plan *jobpb.Plan) error {
	owner := clusterMap.GetUser(plan.OwnerId)
	checkKey := func(bucketID uint64, key string) error {
		if bucket := jobplan.GetBucket(plan, bucketID); !clusterMap.IsAllowedNow(owner, bucket, key, cluster.PermissionRead) {
			return object.NewDenial(clusterMap, owner, bucket, key, cluster.PermissionRead)
		}
		return nil
	}
	for _, asset := range plan.Assets {
		if err := checkKey(asset.Bucket.Id, asset.Key); err != nil {
			return err
		}
	}
	_, err := table.ScanTasks(ctx, objects, plan, func(tasks []*jobpb.Task) error {
		for _, task := range tasks {
			for _, pinned := range jobplan.ListObjects(task) {
				if err := checkKey(pinned.BucketId, pinned.Key); err != nil {
					return err
				}
			}
		}
		return nil
	})
	return err
}

// ChooseJobScheduler is ChooseScheduler, except that all jobs of a user with a task quota meet on one scheduler.
func ChooseJobScheduler(member *cluster.Member, plan *jobpb.Plan, preferredSite string, excluded ...rpc.NodeID) rpc.NodeID {
	if _, isLimited := member.GetMap().GetTaskQuota(plan.OwnerId); isLimited {
		return job.ChooseScheduler(member, "user "+strconv.FormatUint(plan.OwnerId, 10), "", excluded...)
	}
	return job.ChooseScheduler(member, plan.Id, preferredSite, excluded...)
}
