package client

import (
	"context"
	"fmt"
	"net/http"
	"net/url"

	"github.com/mobula-store/mobula/api"
)

// escapeSegment keeps a name with a slash from selecting another operation. It leaves every valid name unchanged.
func escapeSegment(name string) string { return url.PathEscape(name) }

func (c *Client) callWithoutReply(ctx context.Context, method, path string, query url.Values) error {
	_, err := callAPI[struct{}](ctx, c, request{method: method, path: path, query: query}, nil)
	return err
}

// DeleteUser deletes a user with their keys and grants, and fails their running jobs. Their buckets and images
// pass to newOwner; if that is empty, the user must own none. It requires an administrator.
func (c *Client) DeleteUser(ctx context.Context, user, newOwner string) error {
	return c.callWithoutReply(ctx, http.MethodDelete, "admin/users/"+escapeSegment(user), url.Values{"transfer_to": {newOwner}})
}

// AddAccessKey creates another key for user, or for the caller if user is empty. Only an administrator may name another user.
func (c *Client) AddAccessKey(ctx context.Context, user string) (*api.UserCredentials, error) {
	return callAPI[api.UserCredentials](ctx, c, request{method: http.MethodPost, path: "keys", query: url.Values{"user": {user}}}, nil)
}

// AddReadOnlyKey is AddAccessKey for a key that changes nothing: no objects, keys, grants, images or jobs.
func (c *Client) AddReadOnlyKey(ctx context.Context, user string) (*api.UserCredentials, error) {
	query := url.Values{"user": {user}, "read_only": {"true"}}
	key, err := callAPI[api.UserCredentials](ctx, c, request{method: http.MethodPost, path: "keys", query: query}, nil)
	if err == nil && !key.ReadOnly {
		return nil, fmt.Errorf("the gateway predates read-only keys, and has created the ordinary key %s; revoke it", key.AccessKey)
	}
	return key, err
}

// ListAccessKeys returns the keys of user, who is chosen as in AddAccessKey.
func (c *Client) ListAccessKeys(ctx context.Context, user string) ([]api.AccessKey, error) {
	reply, err := callAPI[api.AccessKeyList](ctx, c, request{method: http.MethodGet, path: "keys", query: url.Values{"user": {user}}}, nil)
	if err != nil {
		return nil, err
	}
	return reply.Keys, nil
}

// RevokeAccessKey revokes one of the caller's keys, or any key for an administrator.
func (c *Client) RevokeAccessKey(ctx context.Context, accessKey string) error {
	return c.callWithoutReply(ctx, http.MethodDelete, "keys/"+escapeSegment(accessKey), nil)
}

// ListSuspendedKeys returns the keys of all users that a recovery has suspended. It requires an administrator.
func (c *Client) ListSuspendedKeys(ctx context.Context) ([]api.AccessKey, error) {
	reply, err := callAPI[api.AccessKeyList](ctx, c, request{method: http.MethodGet, path: "admin/keys/suspended"}, nil)
	if err != nil {
		return nil, err
	}
	return reply.Keys, nil
}

// ResumeAccessKeys ends the suspension of keys. It requires an administrator.
func (c *Client) ResumeAccessKeys(ctx context.Context, selection api.KeySelection) error {
	_, err := callAPI[api.KeySelection](ctx, c, request{method: http.MethodPost, path: "admin/keys/resume"}, selection)
	return err
}

// CreateGroup creates a group unless it exists. It requires an administrator.
func (c *Client) CreateGroup(ctx context.Context, group string) error {
	return c.callWithoutReply(ctx, http.MethodPut, "admin/groups/"+escapeSegment(group), nil)
}

// DeleteGroup deletes a group and its grants. It requires an administrator.
func (c *Client) DeleteGroup(ctx context.Context, group string) error {
	return c.callWithoutReply(ctx, http.MethodDelete, "admin/groups/"+escapeSegment(group), nil)
}

// AddGroupMember adds user to group. It requires an administrator.
func (c *Client) AddGroupMember(ctx context.Context, group, user string) error {
	return c.callWithoutReply(ctx, http.MethodPut, "admin/groups/"+escapeSegment(group)+"/members/"+escapeSegment(user), nil)
}

// RemoveGroupMember removes user from group. It requires an administrator.
func (c *Client) RemoveGroupMember(ctx context.Context, group, user string) error {
	return c.callWithoutReply(ctx, http.MethodDelete, "admin/groups/"+escapeSegment(group)+"/members/"+escapeSegment(user), nil)
}

// ListGroups returns all groups by name.
func (c *Client) ListGroups(ctx context.Context) ([]api.Group, error) {
	reply, err := callAPI[api.GroupList](ctx, c, request{method: http.MethodGet, path: "groups"}, nil)
	if err != nil {
		return nil, err
	}
	return reply.Groups, nil
}

// PutGrant adds a grant, or replaces its permission. It requires the bucket's owner or an administrator.
func (c *Client) PutGrant(ctx context.Context, grant api.Grant) error {
	_, err := callAPI[api.Grant](ctx, c, request{method: http.MethodPut, path: "grants"}, grant)
	return err
}

// DeleteGrant deletes a grant, whatever its permission. It requires the bucket's owner or an administrator.
func (c *Client) DeleteGrant(ctx context.Context, grant api.Grant) error {
	query := url.Values{"bucket": {grant.Bucket}, "prefix": {grant.Prefix}, "user": {grant.User}, "group": {grant.Group}}
	return c.callWithoutReply(ctx, http.MethodDelete, "grants", query)
}

// ListGrants returns the grants that the caller manages or holds, on one bucket or on all if bucket is empty.
func (c *Client) ListGrants(ctx context.Context, bucket string) ([]api.Grant, error) {
	reply, err := callAPI[api.GrantList](ctx, c, request{method: http.MethodGet, path: "grants", query: url.Values{"bucket": {bucket}}}, nil)
	if err != nil {
		return nil, err
	}
	return reply.Grants, nil
}

// SetQuota changes the limits that quota sets, and returns the user's limits. It requires an administrator.
func (c *Client) SetQuota(ctx context.Context, user string, quota api.Quota) (*api.Quota, error) {
	return callAPI[api.Quota](ctx, c, request{method: http.MethodPut, path: "admin/quotas/" + escapeSegment(user)}, quota)
}

// GetUsage returns the usage and quota of user, who is chosen as in AddAccessKey.
func (c *Client) GetUsage(ctx context.Context, user string) (*api.Usage, error) {
	return callAPI[api.Usage](ctx, c, request{method: http.MethodGet, path: "usage", query: url.Values{"user": {user}}}, nil)
}

// ListUsages returns every user's usage and quota. It requires an administrator.
func (c *Client) ListUsages(ctx context.Context) ([]api.Usage, error) {
	reply, err := callAPI[api.UsageList](ctx, c, request{method: http.MethodGet, path: "admin/quotas"}, nil)
	if err != nil {
		return nil, err
	}
	return reply.Usages, nil
}
