package service

import (
	"context"
	"errors"
	"fmt"
	"path"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/internal/cluster"
	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
	"github.com/mobula-store/mobula/internal/job/jobpb"
	jobplan "github.com/mobula-store/mobula/internal/job/plan"
	"github.com/mobula-store/mobula/internal/job/table"
	"github.com/mobula-store/mobula/internal/metadata"
	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
	"github.com/mobula-store/mobula/internal/object"
	"github.com/mobula-store/mobula/internal/rpc"
)

// maxUserBucketNameCount bounds the names tried for a user's own bucket, since other users may hold some.
const maxUserBucketNameCount = 100

type bucketObserverKey struct{}

// WithBucketObserver makes EnsureUserBucket call observe with the result of each attempt to create a bucket.
func WithBucketObserver(ctx context.Context, observe func(name string, err error)) context.Context {
	return context.WithValue(ctx, bucketObserverKey{}, observe)
}

func formatUserBucketName(userID uint64, index int) string {
	if index == 0 {
		return fmt.Sprintf("mobula-user-%d", userID)
	}
	return fmt.Sprintf("mobula-user-%d-%d", userID, index)
}

// EnsureUserBucket returns the user's own bucket for default outputs and uploaded assets, and creates it if necessary.
func (s *Service) EnsureUserBucket(ctx context.Context, user *clusterpb.User) (*clusterpb.Bucket, error) {
	for index := range maxUserBucketNameCount {
		name := formatUserBucketName(user.Id, index)
		bucket, err := s.objects.ResolveBucket(ctx, name)
		if errors.Is(err, object.ErrNoSuchBucket) {
			bucket, err = s.objects.CreateBucket(ctx, name, user.Id)
			if observe, isSet := ctx.Value(bucketObserverKey{}).(func(string, error)); isSet {
				observe(name, err)
			}
			if errors.Is(err, object.ErrBucketExists) {
				bucket, err = s.objects.ResolveBucket(ctx, name)
			}
		}
		if err != nil || bucket.OwnerId == user.Id {
			return bucket, err
		}
	}
	return nil, rpc.Errorf(rpc.Conflict, "other users own every name for the default bucket of user %s; name an output bucket", user.Name)
}

// resolvedSpec is a specification that the user is permitted to run.
type resolvedSpec struct {
	plan     *jobpb.Plan
	snapshot metadata.SnapshotRequest
	// selectors has the input of each of the first selectors of snapshot.
	selectors []input
	// arguments are the INPUT arguments as they were written.
	arguments []string
	assets    []asset
	// table is nil without tasks and each.
	table          *table.Builder
	undecidedTitle *undecidedTitle
	// queued is nil unless the job has waited in the queue. It is the plan that it had there, whose snapshot pins its images.
	queued *jobpb.Plan
}

// resolver maps locations to buckets and checks the user's permissions.
type resolver struct {
	service    *Service
	user       *clusterpb.User
	plan       *jobpb.Plan
	references map[string]*metadatapb.BucketRef
	scopes     map[scopeKey]*jobpb.ReadScope
}

func (s *Service) resolveBucket(ctx context.Context, name string) (*clusterpb.Bucket, error) {
	bucket, err := s.objects.ResolveBucket(ctx, name)
	if errors.Is(err, object.ErrNoSuchBucket) {
		return nil, rpc.Errorf(rpc.Absent, "bucket %s does not exist", name)
	}
	return bucket, err
}

// resolveReadable adds the bucket of source to the plan if the user may read every key that starts with source.key.
func (r *resolver) resolveReadable(ctx context.Context, source jobplan.Location) (*metadatapb.BucketRef, error) {
	reference := r.references[source.Bucket]
	if reference == nil {
		if len(r.references) == maxBucketCount {
			return nil, rpc.Errorf(rpc.Invalid, "the job reads more than the limit of %d buckets", maxBucketCount)
		}
		bucket, err := r.service.resolveBucket(ctx, source.Bucket)
		if err != nil {
			return nil, err
		}
		reference = metadatapb.NewBucketRef(bucket)
		r.references[source.Bucket] = reference
		r.plan.Buckets = append(r.plan.Buckets, bucket)
	}
	return reference, r.authorizeRead(ctx, jobplan.GetBucket(r.plan, reference.Id), source.Key)
}

// parseSubmittedSpec is parseSpec for the job id of user.
func parseSubmittedSpec(user *clusterpb.User, id string, spec *api.JobSpec) (*parsedSpec, error) {
	parsed, err := parseSpec(spec)
	if err != nil {
		return nil, err
	}
	parsed.plan.Id, parsed.plan.OwnerId = id, user.Id
	parsed.plan.IntermediateBucket = cluster.NewIntermediateBucket(cluster.GetIntermediateBucketID(user.Id))
	return parsed, nil
}

// resolveSpec validates and authorizes spec. It leaves the plan's output bucket unset for the default.
// queued is as in resolvedSpec.
func (s *Service) resolveSpec(
	ctx context.Context, user *clusterpb.User, id string, spec *api.JobSpec, queued *jobpb.Plan,
) (*resolvedSpec, error) {
	parsed, err := parseSubmittedSpec(user, id, spec)
	if err != nil {
		return nil, err
	}
	plan := parsed.plan
	plan.StagingBucket = jobplan.SharedBucket
	if err := s.checkLimits(plan); err != nil {
		return nil, err
	}
	if err := s.expandPatterns(ctx, user, parsed); err != nil {
		return nil, err
	}
	resolved := &resolvedSpec{plan: plan, arguments: spec.Inputs, assets: parsed.assets, table: parsed.table, undecidedTitle: parsed.undecidedTitle, queued: queued}
	resolver := &resolver{service: s, user: user, plan: plan, references: map[string]*metadatapb.BucketRef{}}
	if err := resolver.resolveSnapshot(ctx, parsed, resolved); err != nil {
		return nil, err
	}
	images := listQueuedImages(queued)
	if err := s.resolveImages(ctx, user, spec, images); err != nil {
		return nil, err
	}
	resolved.addImages(spec, images)
	if err := checkCommandsRun(spec, plan); err != nil {
		return nil, err
	}
	if plan.OutputBucket, err = s.resolveWritable(ctx, user, parsed.output); err != nil {
		return nil, err
	}
	if plan.PublishBucket, err = s.resolveWritable(ctx, user, parsed.publish); err != nil || plan.ReusedJobId == "" {
		return resolved, err
	}
	return resolved, s.authorizeReuse(ctx, user, plan.ReusedJobId)
}

// resolveWritable returns the bucket of a prefix under which the user may write, or nil for the zero location.
func (s *Service) resolveWritable(ctx context.Context, user *clusterpb.User, prefix jobplan.Location) (*clusterpb.Bucket, error) {
	if prefix.Bucket == "" {
		return nil, nil
	}
	bucket, err := s.resolveBucket(ctx, prefix.Bucket)
	if err != nil {
		return nil, err
	}
	return bucket, s.objects.Authorize(ctx, user, bucket, prefix.Key, cluster.PermissionWrite)
}

// resolveSnapshot fills resolved.snapshot. Its keys are the assets that are objects, and then each named input with its
// sidecars. Its selectors are those of the inputs, and then the directories among the assets.
func (r *resolver) resolveSnapshot(ctx context.Context, parsed *parsedSpec, resolved *resolvedSpec) error {
	snapshot := &resolved.snapshot
	snapshot.Keys = make([]*metadatapb.NamedKey, 0, len(parsed.assets)+len(parsed.inputs))
	if err := r.resolveAssets(ctx, parsed.assets, snapshot); err != nil {
		return err
	}
	for position, source := range parsed.inputs {
		add := r.addNamedKey
		if source.selection != nil {
			add, resolved.selectors = r.addSelector, append(resolved.selectors, source)
		}
		if err := add(ctx, snapshot, source, uint32(position)); err != nil {
			return err
		}
	}
	snapshot.Selectors = append(snapshot.Selectors, listAssetSelectors(parsed.assets)...)
	if parsed.table.HasSheet() {
		resolved.adaptToSheet()
		return nil
	}
	for _, rule := range r.plan.Sidecars {
		snapshot.SidecarRules = append(snapshot.SidecarRules, &metadatapb.SuffixRule{OldSuffix: rule.OldSuffix, NewSuffix: rule.NewSuffix})
	}
	return nil
}

func (r *resolver) addSelector(ctx context.Context, snapshot *metadata.SnapshotRequest, source input, position uint32) error {
	scope := source.Location
	if len(r.plan.Sidecars) > 0 {
		// A sidecar is in its input's directory, since suffixes contain no slash.
		scope.Key, _ = path.Split(scope.Key)
	}
	bucket, err := r.resolveReadable(ctx, scope)
	snapshot.Selectors = append(snapshot.Selectors, &metadatapb.Selector{
		Bucket: bucket, Prefix: source.Key, Glob: source.selection.Glob, Position: position,
		Rules: &metadatapb.MatchRules{
			DotElementCount: uint32(source.selection.DotElementCount), SelectsDirectories: source.selection.SelectsDirectories,
		},
	})
	return err
}

func (r *resolver) addNamedKey(ctx context.Context, snapshot *metadata.SnapshotRequest, source input, position uint32) error {
	bucket, err := r.resolveReadable(ctx, source.Location)
	snapshot.Keys = append(snapshot.Keys, &metadatapb.NamedKey{Bucket: bucket, Key: source.Key, Position: position})
	for _, key := range jobplan.ListMatchingSidecarKeys(r.plan.Sidecars, source.Key) {
		if err == nil {
			_, err = r.resolveReadable(ctx, jobplan.Location{Bucket: source.Bucket, Key: key})
		}
		snapshot.Keys = append(snapshot.Keys, &metadatapb.NamedKey{Bucket: bucket, Key: key, LookupOnly: true})
	}
	return err
}
