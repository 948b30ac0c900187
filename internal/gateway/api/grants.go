package api

import (
	"cmp"
	"fmt"
	"slices"
	"unicode/utf8"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/internal/cluster"
	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
	"github.com/mobula-store/mobula/internal/object"
	"github.com/mobula-store/mobula/internal/rpc"
)

func (d *directory) resolveBucket(name string) *clusterpb.Bucket {
	bucket := d.GetBucket(name)
	if bucket == nil && d.err == nil {
		d.err = fmt.Errorf("%.80q: %w", name, object.ErrNoSuchBucket)
	}
	return bucket
}

// resolveGrant requires caller to manage the grant's bucket.
func (d *directory) resolveGrant(caller *clusterpb.User, request *api.Grant) *clusterpb.Grant {
	d.require((request.User == "") != (request.Group == ""), rpc.Invalid, "a grant names exactly one of user and group")
	d.require(utf8.ValidString(request.Prefix), rpc.Invalid, "prefix %.80q is not valid UTF-8", request.Prefix)
	bucket := d.resolveBucket(request.Bucket)
	d.require(cluster.IsBucketManager(caller, bucket), rpc.Denied, "user %q is neither the owner of bucket %q nor an administrator", caller.Name, request.Bucket)
	grant := &clusterpb.Grant{BucketId: bucket.GetId(), Prefix: request.Prefix, Write: request.Permission == api.PermissionWrite}
	if request.User != "" {
		grant.GranteeId = d.resolveUser(request.User).GetId()
	} else {
		grant.GranteeId = d.resolveGroup(request.Group).GetId()
	}
	return grant
}

func (h *handler) putGrant(c *call, request *api.Grant) (*api.Grant, error) {
	d := h.openDirectory(c)
	d.require(request.Permission == api.PermissionRead || request.Permission == api.PermissionWrite, rpc.Invalid,
		"permission is %.20q; expected read or write", request.Permission)
	grant := d.resolveGrant(c.user, request)
	if d.IsDowngrade(grant) {
		return request, h.changeAccess(c, d, &clusterpb.AccessChange{Operation: &clusterpb.AccessChange_DowngradeGrant{DowngradeGrant: grant}})
	}
	return request, h.changeAccess(c, d, &clusterpb.AccessChange{Operation: &clusterpb.AccessChange_PutGrant{PutGrant: grant}})
}

func (h *handler) deleteGrant(c *call) error {
	d, query := h.openDirectory(c), c.URL.Query()
	grant := d.resolveGrant(c.user, &api.Grant{Bucket: query.Get("bucket"), Prefix: query.Get("prefix"), User: query.Get("user"), Group: query.Get("group")})
	return h.changeAccess(c, d, &clusterpb.AccessChange{Operation: &clusterpb.AccessChange_DeleteGrant{DeleteGrant: grant}})
}

// listGrants returns the grants that the caller manages or holds.
func (h *handler) listGrants(c *call) (*api.GrantList, error) {
	d, list := h.openDirectory(c), &api.GrantList{Grants: []api.Grant{}}
	var selectedID uint64
	if name := c.URL.Query().Get("bucket"); name != "" {
		selectedID = d.resolveBucket(name).GetId()
	}
	for _, grant := range d.ListGrants(func(bucketID, granteeID uint64) bool {
		if cluster.IsImageBucket(bucketID) {
			return false // The list of images has these.
		}
		return (selectedID == 0 || bucketID == selectedID) && (cluster.IsBucketManager(c.user, d.GetBucketByID(bucketID)) || d.IsGrantee(c.user.Id, granteeID))
	}) {
		list.Grants = append(list.Grants, api.Grant{
			Bucket: d.GetBucketByID(grant.BucketId).GetName(), Prefix: grant.Prefix, Permission: cluster.GetPermission(grant).String(),
			User: d.GetUser(grant.GranteeId).GetName(), Group: d.GetUserGroup(grant.GranteeId).GetName(),
		})
	}
	slices.SortStableFunc(list.Grants, func(a, b api.Grant) int { return cmp.Compare(a.Bucket, b.Bucket) })
	return list, d.err
}
