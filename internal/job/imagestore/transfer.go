package imagestore

import (
	"context"
	"errors"
	"slices"
	"strings"

	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
	"github.com/mobula-store/mobula/internal/invocation"
	"github.com/mobula-store/mobula/internal/metadata"
	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
	"github.com/mobula-store/mobula/internal/object"
	"github.com/mobula-store/mobula/internal/rpc"
)

// Transfer moves every name of owner to newOwner, with its versions and shares. It moves none if newOwner uses one of
// the names for other content. A name is removed only after it has been copied, so an interruption loses nothing.
func (s *Store) Transfer(ctx context.Context, owner, newOwner *clusterpb.User) error {
	if owner.Id == newOwner.Id {
		return rpc.Errorf(rpc.Invalid, "the new owner must be another existing user")
	}
	ctx = invocation.WithoutAttempt(ctx)
	listed, err := s.listObjects(ctx, getUserBucket(owner.Id), "")
	if err != nil || len(listed) == 0 {
		return err
	}
	var names []string
	keysByName := map[string][]string{}
	for _, stored := range listed {
		name, _, _ := strings.Cut(stored.Key, "/")
		names, keysByName[name] = append(names, name), append(keysByName[name], stored.Key)
	}
	names = slices.Compact(names)
	for _, name := range names {
		if err := s.checkNameIsFree(ctx, owner, newOwner, name, keysByName[name]); err != nil {
			return err
		}
	}
	// See PutContent.
	if err := s.objects.RefreshUsage(ctx); err != nil {
		return err
	}
	for _, name := range names {
		if err := s.copyName(ctx, owner, newOwner, name, keysByName[name]); err != nil {
			return err
		}
		if err := s.Remove(ctx, owner, name); err != nil {
			return err
		}
	}
	return nil
}

// checkNameIsFree accepts only what an interrupted copy of keys leaves. So a transfer neither moves a name of newOwner,
// nor shares a version of theirs.
func (s *Store) checkNameIsFree(ctx context.Context, owner, newOwner *clusterpb.User, name string, keys []string) error {
	existing, err := s.listObjects(ctx, getUserBucket(newOwner.Id), reference{name: name}.getKeyPrefix())
	if err != nil || len(existing) == 0 {
		return err
	}
	digest, err := s.getCurrentDigest(ctx, owner, name)
	if err != nil {
		return err
	}
	existingDigest, err := s.getCurrentDigest(ctx, newOwner, name)
	if err != nil {
		return err
	}
	isOtherKey := func(stored *metadatapb.Object) bool { return !slices.Contains(keys, stored.Key) }
	if slices.ContainsFunc(existing, isOtherKey) || existingDigest != "" && existingDigest != digest {
		return rpc.Errorf(rpc.Conflict, "images %s and %s differ; remove one with 'mobula image rm'",
			reference{owner: owner.Name, name: name}, reference{owner: newOwner.Name, name: name})
	}
	return nil
}

// getCurrentDigest returns "" if the owner's name selects no version.
func (s *Store) getCurrentDigest(ctx context.Context, owner *clusterpb.User, name string) (string, error) {
	pointer, err := s.objects.GetObject(ctx, getUserBucket(owner.Id), reference{name: name}.getPointerKey())
	if errors.Is(err, metadata.ErrNoSuchKey) {
		return "", nil
	} else if err != nil {
		return "", err
	}
	return getHeader(pointer, digestHeader), nil
}

// copyName copies the versions, then the pointer, which is the first of keys, and then the grants.
func (s *Store) copyName(ctx context.Context, owner, newOwner *clusterpb.User, name string, keys []string) error {
	source, destination := getUserBucket(owner.Id), getUserBucket(newOwner.Id)
	for _, key := range slices.Backward(keys) {
		if _, err := s.objects.CopyObject(ctx, object.CopyRequest{
			SourceBucket: source, SourceKey: key, Bucket: destination, Key: key,
			Prepare: func(stored *metadatapb.Object) (*metadatapb.Attributes, error) { return stored.Attributes, nil },
		}); err != nil {
			return err
		}
	}
	clusterMap, err := s.objects.RefreshMap(ctx)
	if err != nil {
		return err
	}
	ctx, cancel := object.WithStepTimeout(ctx)
	defer cancel()
	for _, grant := range clusterMap.ListGrants(func(bucketID, _ uint64) bool { return bucketID == source.Id }) {
		if grant.Prefix != (reference{name: name}).getKeyPrefix() || grant.GranteeId == newOwner.Id {
			continue
		}
		copied := &clusterpb.Grant{BucketId: destination.Id, GranteeId: grant.GranteeId, Prefix: grant.Prefix}
		change := &clusterpb.AccessChange{Operation: &clusterpb.AccessChange_PutGrant{PutGrant: copied}}
		if err := s.objects.Member.ChangeAccess(ctx, change); err != nil {
			return err
		}
	}
	return nil
}
