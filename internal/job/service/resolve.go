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

// EnsureUserBucket returns the user's own bucket for default outputs and uploaded assets, and creates it if necessary.
func (s *Service) EnsureUserBucket(ctx context.Context, user *clusterpb.User) (*clusterpb.Bucket, error) {
	for index := range maxUserBucketNameCount {
		name := fmt.Sprintf("mobula-user-%d", user.Id)
		if index > 0 {
			name = fmt.Sprintf("%s-%d", name, index)
		}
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
	// selectorURLs names the leading selectors of snapshot, which select inputs.
	selectorURLs []string
	assets       []asset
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

// resolveSpec validates and authorizes spec. It leaves the plan's output bucket unset for the default.
func (s *Service) resolveSpec(ctx context.Context, user *clusterpb.User, id string, spec *api.JobSpec) (*resolvedSpec, error) {
	parsed, err := parseSpec(spec)
	if err != nil {
		return nil, err
	}
	plan := parsed.plan
	plan.Id, plan.OwnerId = id, user.Id
	plan.IntermediateBucket = cluster.NewIntermediateBucket(cluster.GetIntermediateBucketID(user.Id))
	plan.StagingBucket = jobplan.SharedBucket
	if err := s.checkLimits(plan.Limits); err != nil {
		return nil, err
	}
	if err := s.expandPatterns(ctx, user, parsed); err != nil {
		return nil, err
	}
	resolved := &resolvedSpec{plan: plan, assets: parsed.assets}
	resolver := &resolver{service: s, user: user, plan: plan, references: map[string]*metadatapb.BucketRef{}}
	if resolved.snapshot.Selectors, err = resolver.resolveSelectors(ctx, parsed.selectors); err != nil {
		return nil, err
	}
	if resolved.snapshot.Keys, err = resolver.resolveKeys(ctx, parsed); err != nil {
		return nil, err
	}
	for _, selector := range parsed.selectors {
		resolved.selectorURLs = append(resolved.selectorURLs, selector.url)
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

func (s *Service) checkLimits(limits *jobpb.Limits) error {
	return jobplan.CheckLimitsFit(s.objects.Member.GetMap().ListNodes(clusterpb.Role_ROLE_STORAGE), limits)
}

// resolveSelectors returns the selectors of the inputs, followed by those that pin their sidecars.
func (r *resolver) resolveSelectors(ctx context.Context, selectors []selector) ([]*metadatapb.Selector, error) {
	var inputs, sidecars []*metadatapb.Selector
	isPinned := map[jobplan.Location]bool{}
	for _, selector := range selectors {
		bucket, err := r.resolveReadable(ctx, selector.Location)
		if err != nil {
			return nil, err
		}
		inputs = append(inputs, &metadatapb.Selector{Bucket: bucket, Prefix: selector.Key, Glob: selector.glob})
		if len(r.plan.Sidecars) > 0 && selector.glob != "" {
			// A sidecar is in its input's directory, since suffixes contain no slash.
			directory, _ := path.Split(selector.Key)
			if isPinned[jobplan.Location{Bucket: selector.Bucket, Key: directory}] {
				continue
			}
			isPinned[jobplan.Location{Bucket: selector.Bucket, Key: directory}] = true
			if _, err := r.resolveReadable(ctx, jobplan.Location{Bucket: selector.Bucket, Key: directory}); err != nil {
				return nil, err
			}
			sidecars = append(sidecars, &metadatapb.Selector{Bucket: bucket, Prefix: directory, LookupOnly: true})
		}
	}
	return append(inputs, sidecars...), nil
}

// resolveKeys returns the named inputs, their sidecars and the assets.
func (r *resolver) resolveKeys(ctx context.Context, parsed *parsedSpec) ([]*metadatapb.NamedKey, error) {
	keys := make([]*metadatapb.NamedKey, 0, len(parsed.keys)+len(parsed.assets))
	addKey := func(source jobplan.Location, lookupOnly bool) error {
		bucket, err := r.resolveReadable(ctx, source)
		keys = append(keys, &metadatapb.NamedKey{Bucket: bucket, Key: source.Key, LookupOnly: lookupOnly})
		return err
	}
	if err := r.resolveAssets(ctx, parsed.assets); err != nil {
		return nil, err
	}
	keys = append(keys, r.plan.Assets...)
	for _, input := range parsed.keys {
		if err := addKey(input, false); err != nil {
			return nil, err
		}
		sidecarKeys, _ := jobplan.ListSidecarKeys(r.plan.Sidecars, input.Key)
		for _, key := range sidecarKeys {
			if err := addKey(jobplan.Location{Bucket: input.Bucket, Key: key}, true); err != nil {
				return nil, err
			}
		}
	}
	return keys, nil
}
