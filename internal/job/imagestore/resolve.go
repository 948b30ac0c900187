package imagestore

import (
	"cmp"
	"context"
	"errors"

	"google.golang.org/protobuf/proto"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/internal/cluster"
	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
	"github.com/mobula-store/mobula/internal/metadata"
	"github.com/mobula-store/mobula/internal/rpc"
)

var errNoDefaultImage = rpc.Errorf(rpc.Invalid, "no image is named, and the cluster has no default image. "+
	"An administrator sets one with 'mobula image add NAME SOURCE' and 'mobula admin settings set default-image=NAME', "+
	"or selects the nodes' own programs with 'mobula admin settings set default-image=host'")

// newAbsentError does not tell a missing image from one that the user may not see.
func newAbsentError(requested reference) error {
	return rpc.Errorf(
		rpc.Absent,
		"image %s does not exist, or is not shared with you; 'mobula image ls' lists yours",
		requested,
	)
}

// Resolve returns the version that text selects for user, with a name that is valid for that user.
// Empty text selects the default image. The result has no digest for the host.
func (s *Store) Resolve(ctx context.Context, user *clusterpb.User, text string) (*clusterpb.Image, error) {
	image, err := s.resolveInMap(ctx, s.objects.Member.GetMap(), user, text)
	if !errors.Is(err, errNoDefaultImage) && rpc.GetCode(err) != rpc.Absent {
		return image, err
	}
	current, err := s.objects.RefreshMap(ctx)
	if err != nil {
		return nil, err
	}
	return s.resolveInMap(ctx, current, user, text)
}

func (s *Store) resolveInMap(
	ctx context.Context, clusterMap *cluster.Map, user *clusterpb.User, text string,
) (*clusterpb.Image, error) {
	switch text {
	case api.HostImage:
		return &clusterpb.Image{}, nil
	case "":
		return getDefaultImage(clusterMap, user)
	}
	requested, err := parseReference(text)
	if err != nil {
		return nil, err
	}
	// The default image has a copy of its own, which everyone may read.
	isDefault := matchesDefaultImage(clusterMap, user, requested)
	if isDefault && requested.digest != "" {
		return getDefaultImage(clusterMap, user)
	}
	for _, owner := range listCandidateOwners(clusterMap, user, requested) {
		version := reference{owner.Name, requested.name, requested.digest}
		if image, err := s.readVersion(ctx, user, getUserBucket(owner.Id), version); !errors.Is(err, metadata.ErrNoSuchKey) {
			return image, err
		}
	}
	if isDefault {
		return getDefaultImage(clusterMap, user)
	}
	return nil, newAbsentError(requested)
}

// listCandidateOwners returns the users whose image of that name the user may read and may mean.
// A digest identifies the content, so with one the owner may be omitted.
func listCandidateOwners(clusterMap *cluster.Map, user *clusterpb.User, requested reference) []*clusterpb.User {
	var owners []*clusterpb.User
	addOwner := func(owner *clusterpb.User) {
		if owner != nil &&
			clusterMap.IsAllowed(user, getUserBucket(owner.Id), requested.getKeyPrefix(), cluster.PermissionRead) {
			owners = append(owners, owner)
		}
	}
	if requested.owner != "" {
		addOwner(clusterMap.FindUser(requested.owner))
		return owners
	}
	if addOwner(user); requested.digest != "" {
		for _, other := range clusterMap.ListUsers() {
			if other.Id != user.Id {
				addOwner(other)
			}
		}
	}
	return owners
}

func (s *Store) readVersion(
	ctx context.Context, user *clusterpb.User, bucket *clusterpb.Bucket, version reference,
) (*clusterpb.Image, error) {
	if version.digest == "" {
		pointer, err := s.objects.GetObject(ctx, bucket, version.getPointerKey())
		if err != nil {
			return nil, err
		}
		version.digest = getHeader(pointer, digestHeader)
	}
	stored, err := s.objects.GetObject(ctx, bucket, version.getContentKey())
	if err != nil {
		return nil, err
	}
	image := decodeSummary(stored)
	image.Name, image.Digest, image.BucketId = version.formatName(user.Name), version.digest, bucket.Id
	return image, nil
}

// getDefaultReference returns the zero reference unless the default is a stored image.
func getDefaultReference(clusterMap *cluster.Map) reference {
	parsed, _ := parseReference(FormatReference(clusterMap.GetDefaultImage()))
	return parsed
}

func matchesDefaultImage(clusterMap *cluster.Map, user *clusterpb.User, requested reference) bool {
	defaultImage := getDefaultReference(clusterMap)
	if requested.digest == "" {
		return requested.name == defaultImage.name && cmp.Or(requested.owner, user.Name) == defaultImage.owner
	}
	requested.owner = cmp.Or(requested.owner, defaultImage.owner)
	return requested == defaultImage
}

func getDefaultImage(clusterMap *cluster.Map, user *clusterpb.User) (*clusterpb.Image, error) {
	image := proto.CloneOf(clusterMap.GetDefaultImage())
	if image == nil {
		return nil, errNoDefaultImage
	}
	image.Name = getDefaultReference(clusterMap).formatName(user.Name)
	return image, nil
}

// ExplainMissingObject returns the error for an image whose object has gone since Resolve returned it.
func (s *Store) ExplainMissingObject(ctx context.Context, image *clusterpb.Image) error {
	if image.BucketId != cluster.DefaultImageBucketID {
		return rpc.Errorf(rpc.Absent, "image %s has been removed", FormatReference(image))
	}
	current, err := s.objects.RefreshMap(ctx)
	switch {
	case err != nil:
		return err
	case current.GetDefaultImage().GetKey() != image.Key:
		return rpc.Errorf(rpc.NotReady, "the default image changed during the request")
	}
	return rpc.Errorf(rpc.Absent, "a recovery has lost the default image %s; an administrator sets it again "+
		"with 'mobula admin settings set default-image=NAME'", FormatReference(image))
}
