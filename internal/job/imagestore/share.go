package imagestore

import (
	"context"
	"slices"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/internal/cluster"
	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
	"github.com/mobula-store/mobula/internal/invocation"
	"github.com/mobula-store/mobula/internal/metadata"
	"github.com/mobula-store/mobula/internal/object"
	"github.com/mobula-store/mobula/internal/rpc"
)

// FindGrant returns the grant that share stands for, if user manages the name.
func FindGrant(clusterMap *cluster.Map, user *clusterpb.User, share *api.ImageShare) (*clusterpb.Grant, error) {
	shared, bucket, err := findManagedName(clusterMap, user, share.Name)
	if err != nil {
		return nil, err
	}
	grant := &clusterpb.Grant{BucketId: bucket.Id, Prefix: shared.getKeyPrefix()}
	switch {
	case shared.digest != "":
		return nil, rpc.Errorf(rpc.Invalid, "a name is shared with all its versions; omit the digest of %s", shared)
	case (share.User == "") == (share.Group == ""):
		return nil, rpc.Errorf(rpc.Invalid, "a share names exactly one of user and group")
	case share.User != "":
		grant.GranteeId = clusterMap.FindUser(share.User).GetId()
	default:
		grant.GranteeId = clusterMap.FindUserGroup(share.Group).GetId()
	}
	if grant.GranteeId == 0 {
		return nil, rpc.Errorf(rpc.Absent, "user or group %.80q does not exist", share.User+share.Group)
	}
	return grant, nil
}

// CheckSharedName fails with Absent unless the name that grant covers has a version.
func (s *Store) CheckSharedName(ctx context.Context, grant *clusterpb.Grant) error {
	options := metadata.ListOptions{Prefix: grant.Prefix, Limit: 1}
	page, err := s.objects.ListObjects(ctx, cluster.NewImageBucket(grant.BucketId), options)
	if err == nil && len(page.Objects) == 0 {
		return newAbsentError(reference{name: grant.Prefix[:len(grant.Prefix)-1]})
	}
	return err
}

func listGrantees(clusterMap *cluster.Map, grants []*clusterpb.Grant, shared reference) (users, groups []string) {
	for _, grant := range grants {
		if grant.Prefix != shared.getKeyPrefix() {
			continue
		}
		if user := clusterMap.GetUser(grant.GranteeId); user != nil {
			users = append(users, user.Name)
		} else {
			groups = append(groups, clusterMap.GetUserGroup(grant.GranteeId).GetName())
		}
	}
	slices.Sort(users)
	slices.Sort(groups)
	return users, groups
}

// deleteGrants proposes without the attempt in ctx, because the control group applies only one change for each
// invocation.
func (s *Store) deleteGrants(
	ctx context.Context,
	clusterMap *cluster.Map,
	bucket *clusterpb.Bucket,
	removed reference,
) error {
	ctx, cancel := object.WithStepTimeout(invocation.WithoutAttempt(ctx))
	defer cancel()
	for _, grant := range clusterMap.ListGrants(func(bucketID, _ uint64) bool { return bucketID == bucket.Id }) {
		if grant.Prefix != removed.getKeyPrefix() {
			continue
		}
		change := &clusterpb.AccessChange{Operation: &clusterpb.AccessChange_DeleteGrant{DeleteGrant: grant}}
		if err := s.objects.Member.ChangeAccess(ctx, change); err != nil && rpc.GetCode(err) != rpc.Absent {
			return err
		}
	}
	return nil
}
