package cluster

import (
	"cmp"
	"context"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
	"github.com/mobula-store/mobula/internal/pki"
	"github.com/mobula-store/mobula/internal/rpc"
)

// Limits of the access tables.
const (
	MaxUserGroupCount    = 10_000
	MaxGrantCount        = 100_000
	maxGrantPrefixLength = 1024
)

// ChangeAccess changes a user group, a grant or a quota. It fails with Absent if the change names a missing row.
func (m *Member) ChangeAccess(ctx context.Context, change *clusterpb.AccessChange) error {
	if grant := change.GetDowngradeGrant(); grant != nil {
		grant.IsDowngraded = true
	}
	return m.execute(ctx, &clusterpb.Command{Operation: &clusterpb.Command_ChangeAccess{ChangeAccess: change}})
}

// isRevocation reports whether command only takes access away. It must be possible during the outage of a site.
func isRevocation(command *clusterpb.Command) bool {
	change := command.GetChangeAccess()
	if _, isIssued := pki.ParseIssuedKey(command.GetRevokeAccessKey()); isIssued {
		return false // A site that had missed this one would accept the key for a forced removal.
	}
	return command.GetRevokeAccessKey() != "" || change.GetDeleteGrant() != nil || change.GetDowngradeGrant() != nil || change.GetRemoveMember() != nil
}

func newUserGroupRow(group *clusterpb.UserGroup) *clusterpb.Row {
	return &clusterpb.Row{Value: &clusterpb.Row_UserGroup{UserGroup: group}}
}

func newGrantRow(grant *clusterpb.Grant) *clusterpb.Row {
	return &clusterpb.Row{Value: &clusterpb.Row_Grant{Grant: grant}}
}

func newQuotaRow(quota *clusterpb.Quota) *clusterpb.Row {
	return &clusterpb.Row{Value: &clusterpb.Row_Quota{Quota: quota}, Deleted: quota.StorageBytes == nil && quota.TaskCount == nil}
}

func changeAccess(m *Map, newID uint64, change *clusterpb.AccessChange) ([]*clusterpb.Row, error) {
	switch operation := change.GetOperation().(type) {
	case *clusterpb.AccessChange_CreateGroup:
		return createUserGroup(m, newID, operation.CreateGroup)
	case *clusterpb.AccessChange_DeleteGroup:
		return deleteUserGroup(m, operation.DeleteGroup)
	case *clusterpb.AccessChange_AddMember:
		return setMembership(m, operation.AddMember, true)
	case *clusterpb.AccessChange_RemoveMember:
		return setMembership(m, operation.RemoveMember, false)
	case *clusterpb.AccessChange_PutGrant:
		return putGrant(m, operation.PutGrant)
	case *clusterpb.AccessChange_DowngradeGrant:
		return downgradeGrant(m, operation.DowngradeGrant)
	case *clusterpb.AccessChange_DeleteGrant:
		return deleteGrant(m, operation.DeleteGrant)
	case *clusterpb.AccessChange_SetQuota:
		return setQuota(m, operation.SetQuota)
	case *clusterpb.AccessChange_TransferAndDeleteUser:
		return transferAndDeleteUser(m, operation.TransferAndDeleteUser)
	default:
		return nil, rpc.Errorf(rpc.Invalid, "unknown access operation %T", operation)
	}
}

func createUserGroup(m *Map, id uint64, name string) ([]*clusterpb.Row, error) {
	switch err := validateName("group", name); {
	case err != nil:
		return nil, err
	case m.FindUserGroup(name) != nil:
		return nil, nil
	case len(m.userGroups) >= MaxUserGroupCount:
		return nil, rpc.Errorf(rpc.Invalid, "the cluster has reached its limit of %d user groups", MaxUserGroupCount)
	}
	return []*clusterpb.Row{newUserGroupRow(&clusterpb.UserGroup{Id: id, Name: name})}, nil
}

func deleteUserGroup(m *Map, id uint64) ([]*clusterpb.Row, error) {
	if m.userGroups[id] == nil {
		return nil, rpc.Errorf(rpc.Absent, "user group %d does not exist", id)
	}
	return append(deleteGrantsOf(m, id), markDeleted(newUserGroupRow(m.userGroups[id]))), nil
}

func setMembership(m *Map, request *clusterpb.GroupMembership, isMember bool) ([]*clusterpb.Row, error) {
	group, user := proto.CloneOf(m.userGroups[request.GroupId]), m.users[request.UserId]
	if group == nil || user == nil {
		return nil, rpc.Errorf(rpc.Absent, "user group %d or user %d does not exist", request.GroupId, request.UserId)
	}
	switch index, wasMember := slices.BinarySearch(group.MemberIds, user.Id); {
	case isMember && wasMember:
		return nil, nil
	case isMember:
		group.MemberIds = slices.Insert(group.MemberIds, index, user.Id)
	case wasMember:
		group.MemberIds = slices.Delete(group.MemberIds, index, index+1)
	default:
		return nil, rpc.Errorf(rpc.Absent, "user %q is not a member of group %q", user.Name, group.Name)
	}
	return []*clusterpb.Row{newUserGroupRow(group)}, nil
}

func (m *Map) containsGrant(grant *clusterpb.Grant) bool {
	set := m.grantSets[grantSetKey{grant.BucketId, grant.GranteeId}]
	return set != nil && set.byPrefix[grant.Prefix] != nil
}

func putGrant(m *Map, grant *clusterpb.Grant) ([]*clusterpb.Row, error) {
	grantCount := 0
	for _, set := range m.grantSets {
		grantCount += len(set.byPrefix)
	}
	switch {
	case m.buckets[grant.BucketId] == nil && !IsImageBucket(grant.BucketId):
		return nil, rpc.Errorf(rpc.Absent, "bucket %d does not exist", grant.BucketId)
	case m.users[grant.GranteeId] == nil && m.userGroups[grant.GranteeId] == nil:
		return nil, rpc.Errorf(rpc.Absent, "grantee %d does not exist", grant.GranteeId)
	case len(grant.Prefix) > maxGrantPrefixLength:
		return nil, rpc.Errorf(rpc.Invalid, "the prefix has %d bytes and the limit is %d", len(grant.Prefix), maxGrantPrefixLength)
	case grant.Prefix != "" && !strings.HasSuffix(grant.Prefix, "/"):
		return nil, rpc.Errorf(rpc.Invalid, "prefix %q does not end in a slash, and would also match %q; use %q", grant.Prefix, grant.Prefix+"2/", grant.Prefix+"/")
	case grantCount >= MaxGrantCount && !m.containsGrant(grant):
		return nil, rpc.Errorf(rpc.Invalid, "the cluster has reached its limit of %d grants", MaxGrantCount)
	}
	return []*clusterpb.Row{newGrantRow(grant)}, nil
}

// IsDowngrade reports whether grant is a read grant that would replace a write grant, or has replaced one.
func (m *Map) IsDowngrade(grant *clusterpb.Grant) bool {
	if grant.Write || !m.containsGrant(grant) {
		return false
	}
	existing := m.grantSets[grantSetKey{grant.BucketId, grant.GranteeId}].byPrefix[grant.Prefix]
	return existing.Write || existing.IsDowngraded
}

func downgradeGrant(m *Map, grant *clusterpb.Grant) ([]*clusterpb.Row, error) {
	if !m.containsGrant(grant) {
		return nil, rpc.Errorf(rpc.Conflict, "the write grant on prefix %q was deleted during the request; repeat it to add a read grant", grant.Prefix)
	}
	grant.Write = false
	return []*clusterpb.Row{newGrantRow(grant)}, nil
}

func deleteGrant(m *Map, grant *clusterpb.Grant) ([]*clusterpb.Row, error) {
	if !m.containsGrant(grant) {
		return nil, rpc.Errorf(rpc.Absent, "the grantee has no grant on exactly the prefix %q of bucket %q", grant.Prefix, m.buckets[grant.BucketId].GetName())
	}
	return []*clusterpb.Row{markDeleted(newGrantRow(grant))}, nil
}

// deleteGrantsOf deletes the grants of a bucket, a user or a user group, whose IDs never coincide.
func deleteGrantsOf(m *Map, id uint64) (rows []*clusterpb.Row) {
	for _, grant := range m.ListGrants(func(bucketID, granteeID uint64) bool { return bucketID == id || granteeID == id }) {
		rows = append(rows, markDeleted(newGrantRow(grant)))
	}
	return rows
}

func setQuota(m *Map, request *clusterpb.Quota) ([]*clusterpb.Row, error) {
	if m.users[request.UserId] == nil {
		return nil, rpc.Errorf(rpc.Absent, "user %d does not exist", request.UserId)
	}
	mergeLimit := func(requested, previous *int64) *int64 {
		if requested != nil && *requested < 0 {
			return nil
		}
		return cmp.Or(requested, previous)
	}
	previous := cmp.Or(m.quotas[request.UserId], &clusterpb.Quota{})
	return []*clusterpb.Row{newQuotaRow(&clusterpb.Quota{
		UserId: request.UserId, StorageBytes: mergeLimit(request.StorageBytes, previous.StorageBytes), TaskCount: mergeLimit(request.TaskCount, previous.TaskCount),
	})}, nil
}

// deleteUserAccess deletes a user's grants, quota and memberships.
func deleteUserAccess(m *Map, userID uint64) []*clusterpb.Row {
	rows := append(deleteGrantsOf(m, userID), newQuotaRow(&clusterpb.Quota{UserId: userID}))
	for _, groupID := range slices.Sorted(slices.Values(m.groupIDsByUser[userID])) {
		groupRows, _ := setMembership(m, &clusterpb.GroupMembership{GroupId: groupID, UserId: userID}, false) // The membership exists.
		rows = append(rows, groupRows...)
	}
	return rows
}

func transferAndDeleteUser(m *Map, request *clusterpb.UserTransfer) ([]*clusterpb.Row, error) {
	if m.users[request.NewOwnerId] == nil || request.NewOwnerId == request.UserId {
		return nil, rpc.Errorf(rpc.Invalid, "the new owner of the buckets must be another existing user")
	}
	var transfers []*clusterpb.Row
	for _, bucket := range m.ListBuckets() {
		if bucket.OwnerId == request.UserId {
			bucket = proto.CloneOf(bucket)
			bucket.OwnerId = request.NewOwnerId
			transfers = append(transfers, newBucketRow(bucket))
		}
	}
	rows, err := deleteUser(m.applyRows(m.version, transfers), request.UserId)
	if err != nil {
		return nil, err
	}
	return append(transfers, rows...), nil
}
