package imagestore

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"
	"time"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/internal/cluster"
	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
	"github.com/mobula-store/mobula/internal/metadata"
	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
	"github.com/mobula-store/mobula/internal/rpc"
)

const listPageSize = 1000

func (s *Store) listObjects(ctx context.Context, bucket *clusterpb.Bucket, prefix string) ([]*metadatapb.Object, error) {
	var listed []*metadatapb.Object
	for options := (metadata.ListOptions{Prefix: prefix, Limit: listPageSize}); ; {
		page, err := s.objects.ListObjects(ctx, bucket, options)
		if err != nil {
			return nil, err
		}
		if listed, options.StartAfter = append(listed, page.Objects...), page.NextStartAfter; !page.Truncated {
			return listed, nil
		}
	}
}

func describeVersion(viewer *clusterpb.User, version reference, stored *metadatapb.Object) api.Image {
	described := api.Image{
		Reference: version.format(viewer.Name), Name: version.name, Owner: version.owner, Digest: version.digest,
		Size: stored.GetBlob().GetSize(),
	}
	if stored != nil {
		described.AddedAt = time.UnixMilli(stored.ModifiedUnixMs).UTC()
	}
	return described
}

// List returns the versions that user may run: their own, the shared ones and the default, or all for an administrator.
func (s *Store) List(ctx context.Context, user *clusterpb.User) ([]api.Image, error) {
	clusterMap, err := s.objects.RefreshMap(ctx)
	if err != nil {
		return nil, err
	}
	usages, _, err := s.objects.Metadata.GetUsage(ctx)
	if err != nil {
		return nil, err
	}
	images := []api.Image{}
	for _, owner := range clusterMap.ListUsers() {
		bucket := getUserBucket(owner.Id)
		if usages[bucket.Id].ObjectCount > 0 && (cluster.IsBucketManager(user, bucket) || clusterMap.HasGrant(user, bucket)) {
			if images, err = s.appendVersions(ctx, images, clusterMap, user, owner); err != nil {
				return nil, err
			}
		}
	}
	if images, err = s.markDefaultImage(ctx, images, clusterMap, user); err != nil {
		return nil, err
	}
	slices.SortStableFunc(images, func(a, b api.Image) int {
		return cmp.Or(cmp.Compare(a.Owner, b.Owner), cmp.Compare(a.Name, b.Name), b.AddedAt.Compare(a.AddedAt))
	})
	return images, nil
}

func (s *Store) appendVersions(
	ctx context.Context, images []api.Image, clusterMap *cluster.Map, user, owner *clusterpb.User,
) ([]api.Image, error) {
	bucket := getUserBucket(owner.Id)
	listed, err := s.listObjects(ctx, bucket, "")
	if err != nil {
		return nil, err
	}
	grants := clusterMap.ListGrants(func(bucketID, _ uint64) bool {
		return bucketID == bucket.Id && cluster.IsBucketManager(user, bucket)
	})
	// A pointer sorts before the versions of its name.
	var current reference
	for _, stored := range listed {
		name, suffix, _ := strings.Cut(stored.Key, "/")
		switch version := (reference{owner.Name, name, suffix}); {
		case !clusterMap.IsAllowed(user, bucket, stored.Key, cluster.PermissionRead):
		case suffix == pointerName:
			if pointer, err := s.objects.GetObject(ctx, bucket, stored.Key); err == nil {
				current = reference{owner.Name, name, getHeader(pointer, digestHeader)}
			} else if !errors.Is(err, metadata.ErrNoSuchKey) {
				return nil, err
			}
		default:
			described := describeVersion(user, version, stored)
			described.IsCurrent = version == current
			described.Users, described.Groups = listGrantees(clusterMap, grants, version)
			images = append(images, described)
		}
	}
	return images, nil
}

// markDefaultImage appends the default image if images lacks it.
func (s *Store) markDefaultImage(
	ctx context.Context, images []api.Image, clusterMap *cluster.Map, user *clusterpb.User,
) ([]api.Image, error) {
	version := getDefaultReference(clusterMap)
	if version.digest == "" {
		return images, nil
	}
	index := slices.IndexFunc(images, func(image api.Image) bool { return image.Reference == version.format(user.Name) })
	if index < 0 {
		stored, err := s.objects.GetObject(ctx, defaultBucket, clusterMap.GetDefaultImage().Key)
		if err != nil && !errors.Is(err, metadata.ErrNoSuchKey) {
			return nil, err
		}
		index, images = len(images), append(images, describeVersion(user, version, stored))
	}
	images[index].IsDefault = true
	return images, nil
}

// CheckOwnsNoImage fails with Conflict if the deletion of user would leave images that nobody can name.
func (s *Store) CheckOwnsNoImage(ctx context.Context, user *clusterpb.User) error {
	page, err := s.objects.ListObjects(ctx, getUserBucket(user.Id), metadata.ListOptions{Limit: 1})
	if err != nil || len(page.Objects) == 0 {
		return err
	}
	name, _, _ := strings.Cut(page.Objects[0].Key, "/")
	return rpc.Errorf(
		rpc.Conflict,
		"user %q still owns image %s; remove it with 'mobula image rm %[1]s/%[2]s', or name a new owner",
		user.Name,
		name,
	)
}
