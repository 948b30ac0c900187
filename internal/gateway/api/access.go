package api

import (
	"context"
	"slices"
	"time"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/internal/cluster"
	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
	"github.com/mobula-store/mobula/internal/object"
	"github.com/mobula-store/mobula/internal/pki"
	"github.com/mobula-store/mobula/internal/rpc"
)

// recoveryRefreshTimeout bounds an administrator's wait for a recent map.
const recoveryRefreshTimeout = time.Second

const restoreChunkPattern = "POST " + api.PathPrefix + backupChunksPath

// recoveryPatterns are the routes that inspect and recover a cluster without a majority.
var recoveryPatterns = []string{
	"GET " + api.PathPrefix + "admin/status", "GET " + api.PathPrefix + "admin/traffic", "POST " + api.PathPrefix + "admin/sites/{name}/remove",
	"POST " + api.PathPrefix + "admin/restore", "POST " + api.PathPrefix + "admin/restore/backup", restoreChunkPattern,
}

func (h *handler) listAccessRoutes() []route {
	return []route{
		{"DELETE", "admin/users/{user}", accessAdministrator, withoutReply(h.deleteUser)},
		{"POST", "keys", accessUser, withReply(h.addAccessKey)},
		{"GET", "keys", accessUser, withReply(h.listAccessKeys)},
		{"DELETE", "keys/{id}", accessUser, withoutReply(h.revokeAccessKey)},
		{"GET", "groups", accessUser, withReply(h.listGroups)},
		{"PUT", "admin/groups/{group}", accessAdministrator, withoutReply(h.createGroup)},
		{"DELETE", "admin/groups/{group}", accessAdministrator, withoutReply(h.deleteGroup)},
		{"PUT", "admin/groups/{group}/members/{user}", accessAdministrator, withoutReply(h.changeMembership)},
		{"DELETE", "admin/groups/{group}/members/{user}", accessAdministrator, withoutReply(h.changeMembership)},
		{"PUT", "grants", accessUser, withBody(maxBodyBytes, h.putGrant)},
		{"GET", "grants", accessUser, withReply(h.listGrants)},
		{"DELETE", "grants", accessUser, withoutReply(h.deleteGrant)},
		{"GET", "usage", accessUser, withReply(h.getUsage)},
		{"GET", "admin/quotas", accessAdministrator, withReply(h.listUsages)},
		{"PUT", "admin/quotas/{user}", accessAdministrator, withBody(maxBodyBytes, h.setQuota)},
	}
}

// requireRecentMap lets only the recovery routes proceed on an old map.
func (h *handler) requireRecentMap(c *call) error {
	if !slices.Contains(recoveryPatterns, c.Pattern) {
		return h.objects.RequireRecentMap(c.Context())
	}
	// A shard has thousands of chunks. They change no replica, and the request that installs them does wait.
	if c.Pattern == restoreChunkPattern {
		return nil
	}
	ctx, cancel := context.WithTimeout(c.Context(), recoveryRefreshTimeout)
	defer cancel()
	_ = h.objects.RequireRecentMap(ctx)
	return nil
}

// directory resolves names in a fresh map. It keeps the first error, and then returns nil rows.
type directory struct {
	*cluster.Map
	err error
}

func (h *handler) openDirectory(c *call) *directory {
	clusterMap, err := h.objects.RefreshMap(c.Context())
	if err != nil {
		return &directory{Map: new(cluster.Map), err: err}
	}
	return &directory{Map: clusterMap}
}

func (d *directory) require(condition bool, code rpc.Code, format string, arguments ...any) {
	if !condition && d.err == nil {
		d.err = rpc.Errorf(code, format, arguments...)
	}
}

func (d *directory) resolveUser(name string) *clusterpb.User {
	user := d.FindUser(name)
	d.require(user != nil, rpc.Absent, "user %.80q does not exist", name)
	return user
}

func (d *directory) resolveGroup(name string) *clusterpb.UserGroup {
	group := d.FindUserGroup(name)
	d.require(group != nil, rpc.Absent, "group %.80q does not exist", name)
	return group
}

// resolveSubject returns the user that the parameter "user" names, by default the caller. Only an administrator may name another.
func (d *directory) resolveSubject(c *call) *clusterpb.User {
	name := c.URL.Query().Get("user")
	if name == "" || name == c.user.Name {
		return c.user
	}
	d.require(c.user.Administrator, rpc.Denied, "user %q is not an administrator, and may not act for %.80q", c.user.Name, name)
	return d.resolveUser(name)
}

// applyChange runs change unless d has an error, and logs it.
func (h *handler) applyChange(c *call, d *directory, subject any, change func(context.Context) error) error {
	if d.err != nil {
		return d.err
	}
	ctx, cancel := object.WithStepTimeout(c.Context())
	defer cancel()
	err := change(ctx)
	h.logger.Info("access change", "user", c.user.Name, "operation", c.Method+" "+c.URL.Path, "subject", subject, "error", err)
	return err
}

func (h *handler) changeAccess(c *call, d *directory, change *clusterpb.AccessChange) error {
	return h.applyChange(c, d, change, func(ctx context.Context) error { return h.objects.Member.ChangeAccess(ctx, change) })
}

func (h *handler) deleteUser(c *call) error {
	d := h.openDirectory(c)
	user := d.resolveUser(c.PathValue("user"))
	var newOwner *clusterpb.User
	if name := c.URL.Query().Get("transfer_to"); name != "" {
		if newOwner = d.resolveUser(name); d.err == nil {
			d.err = h.images.Transfer(c.Context(), user, newOwner)
		}
	}
	if d.err == nil {
		d.err = h.images.CheckOwnsNoImage(c.Context(), user)
	}
	if newOwner != nil {
		transfer := &clusterpb.UserTransfer{UserId: user.GetId(), NewOwnerId: newOwner.Id}
		return h.changeAccess(c, d, &clusterpb.AccessChange{Operation: &clusterpb.AccessChange_TransferAndDeleteUser{TransferAndDeleteUser: transfer}})
	}
	return h.applyChange(c, d, user.GetName(), func(ctx context.Context) error { return h.objects.Member.DeleteUser(ctx, user.Id) })
}

func (h *handler) addAccessKey(c *call) (credentials *api.UserCredentials, err error) {
	isReadOnly, err := c.parseBoolean("read_only")
	if err != nil {
		return nil, err
	}
	addKey := h.objects.Member.AddAccessKey
	if isReadOnly {
		addKey = h.objects.Member.AddReadOnlyKey
	}
	d := h.openDirectory(c)
	user := d.resolveSubject(c)
	err = h.applyChange(c, d, user.GetName(), func(ctx context.Context) error {
		key, err := addKey(ctx, user.Id)
		credentials = &api.UserCredentials{
			Name: user.Name, AccessKey: key.GetId(), SecretKey: key.GetSecret(), ReadOnly: key.GetIsReadOnly(),
		}
		return err
	})
	return credentials, err
}

func (h *handler) listAccessKeys(c *call) (*api.AccessKeyList, error) {
	d := h.openDirectory(c)
	user, list := d.resolveSubject(c), &api.AccessKeyList{Keys: []api.AccessKey{}}
	for _, key := range d.ListAccessKeys(user.GetId()) {
		list.Keys = append(list.Keys, describeAccessKey(key, user))
	}
	return list, d.err
}

// revokeAccessKey reports another user's key as absent.
func (h *handler) revokeAccessKey(c *call) error {
	d, id := h.openDirectory(c), c.PathValue("id")
	key := d.GetAccessKey(id)
	_, isIssued := pki.ParseIssuedKey(id)
	d.require(c.user.Administrator && (key != nil || isIssued) || key.GetUserId() == c.user.Id, rpc.Absent,
		"access key %.80q does not exist", id)
	return h.applyChange(c, d, id, func(ctx context.Context) error {
		return h.objects.Member.RevokeAccessKeyAs(ctx, c.user.Id, id)
	})
}

// listGroups is open to every user, since an owner must know who a grant to a group admits.
func (h *handler) listGroups(c *call) (*api.GroupList, error) {
	d, list := h.openDirectory(c), &api.GroupList{Groups: []api.Group{}}
	for _, group := range d.ListUserGroups() {
		members := make([]string, len(group.MemberIds))
		for index, id := range group.MemberIds {
			members[index] = d.GetUser(id).GetName()
		}
		list.Groups = append(list.Groups, api.Group{Name: group.Name, Members: members})
	}
	return list, d.err
}

func (h *handler) createGroup(c *call) error {
	return h.changeAccess(c, h.openDirectory(c), &clusterpb.AccessChange{Operation: &clusterpb.AccessChange_CreateGroup{CreateGroup: c.PathValue("group")}})
}

func (h *handler) deleteGroup(c *call) error {
	d := h.openDirectory(c)
	id := d.resolveGroup(c.PathValue("group")).GetId()
	return h.changeAccess(c, d, &clusterpb.AccessChange{Operation: &clusterpb.AccessChange_DeleteGroup{DeleteGroup: id}})
}

func (h *handler) changeMembership(c *call) error {
	d := h.openDirectory(c)
	membership := &clusterpb.GroupMembership{GroupId: d.resolveGroup(c.PathValue("group")).GetId(), UserId: d.resolveUser(c.PathValue("user")).GetId()}
	if c.Method == "DELETE" {
		return h.changeAccess(c, d, &clusterpb.AccessChange{Operation: &clusterpb.AccessChange_RemoveMember{RemoveMember: membership}})
	}
	return h.changeAccess(c, d, &clusterpb.AccessChange{Operation: &clusterpb.AccessChange_AddMember{AddMember: membership}})
}
