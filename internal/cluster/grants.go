package cluster

import (
	"cmp"
	"maps"
	"slices"
	"strings"

	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
)

// Permission is a kind of access to a bucket's keys.
type Permission uint8

// Permissions. PermissionWrite includes PermissionRead.
const (
	PermissionRead Permission = iota
	PermissionWrite
)

func (p Permission) String() string { return [...]string{"read", "write"}[p] }

// accessTables holds a Map's user groups, grants and quotas.
type accessTables struct {
	userGroups map[uint64]*clusterpb.UserGroup
	// groupIDsByUser is derived from userGroups.
	groupIDsByUser map[uint64][]uint64
	grantSets      map[grantSetKey]*grantSet
	quotas         map[uint64]*clusterpb.Quota
}

type grantSetKey struct{ bucketID, granteeID uint64 }

// grantSet holds the grants of one grantee on one bucket.
type grantSet struct {
	byPrefix map[string]*clusterpb.Grant
	// roots lists, for each Permission, the sorted prefixes that no other prefix in the list covers.
	roots [2][]string
}

func (s *grantSet) buildRoots() {
	for _, prefix := range slices.Sorted(maps.Keys(s.byPrefix)) {
		for permission, roots := range s.roots {
			isGranted := Permission(permission) == PermissionRead || s.byPrefix[prefix].Write
			if isGranted && (len(roots) == 0 || !strings.HasPrefix(prefix, roots[len(roots)-1])) {
				s.roots[permission] = append(roots, prefix)
			}
		}
	}
}

// findRoot returns the root that covers prefix. Only the greatest root that is not above prefix can.
func (s *grantSet) findRoot(prefix string, permission Permission) (string, bool) {
	if s == nil {
		return "", false
	}
	roots := s.roots[permission]
	index, isEqual := slices.BinarySearch(roots, prefix)
	if !isEqual {
		index--
	}
	if index < 0 || !strings.HasPrefix(prefix, roots[index]) {
		return "", false
	}
	return roots[index], true
}

// applyAccessRows replaces the tables that rows change, and modifies none in place.
func (t *accessTables) applyAccessRows(rows []*clusterpb.Row) {
	userGroups, quotas := newTableWriter(&t.userGroups), newTableWriter(&t.quotas)
	changedSets := map[grantSetKey]*grantSet{}
	for _, row := range rows {
		switch value := row.Value.(type) {
		case *clusterpb.Row_UserGroup:
			userGroups.write(value.UserGroup.Id, value.UserGroup, row.Deleted)
		case *clusterpb.Row_Quota:
			quotas.write(value.Quota.UserId, value.Quota, row.Deleted)
		case *clusterpb.Row_Grant:
			key := grantSetKey{value.Grant.BucketId, value.Grant.GranteeId}
			if changedSets[key] == nil {
				changedSets[key] = &grantSet{byPrefix: map[string]*clusterpb.Grant{}}
				if previous := t.grantSets[key]; previous != nil {
					maps.Copy(changedSets[key].byPrefix, previous.byPrefix)
				}
			}
			if row.Deleted {
				delete(changedSets[key].byPrefix, value.Grant.Prefix)
			} else {
				changedSets[key].byPrefix[value.Grant.Prefix] = value.Grant
			}
		}
	}
	grantSets := newTableWriter(&t.grantSets)
	for key, set := range changedSets {
		set.buildRoots()
		grantSets.write(key, set, len(set.byPrefix) == 0)
	}
	if userGroups.modified {
		t.groupIDsByUser = map[uint64][]uint64{}
		for _, group := range t.userGroups {
			for _, userID := range group.MemberIds {
				t.groupIDsByUser[userID] = append(t.groupIDsByUser[userID], group.Id)
			}
		}
	}
}

// IsBucketManager reports whether user has every permission on bucket and manages its grants and settings.
func IsBucketManager(user *clusterpb.User, bucket *clusterpb.Bucket) bool {
	return user != nil && bucket != nil && (user.Administrator || user.Id == bucket.OwnerId)
}

// IsAllowed reports whether user has permission on every key that starts with prefix. It costs one
// table lookup and one binary search for the user and for each of their groups, and does not allocate.
func (m *Map) IsAllowed(user *clusterpb.User, bucket *clusterpb.Bucket, prefix string, permission Permission) bool {
	_, isAllowed := m.FindAllowedRoot(user, bucket, prefix, permission)
	return isAllowed
}

// FindAllowedRoot is IsAllowed that also returns the granted prefix, which is empty for a manager.
func (m *Map) FindAllowedRoot(user *clusterpb.User, bucket *clusterpb.Bucket, prefix string, permission Permission) (root string, isAllowed bool) {
	if IsBucketManager(user, bucket) {
		return "", true
	}
	root, isAllowed = m.grantSets[grantSetKey{bucket.GetId(), user.GetId()}].findRoot(prefix, permission)
	for groupIDs := m.groupIDsByUser[user.GetId()]; !isAllowed && len(groupIDs) > 0; groupIDs = groupIDs[1:] {
		root, isAllowed = m.grantSets[grantSetKey{bucket.GetId(), groupIDs[0]}].findRoot(prefix, permission)
	}
	return root, isAllowed
}

// HasGrant reports whether user, or one of their groups, has a grant on any part of bucket.
func (m *Map) HasGrant(user *clusterpb.User, bucket *clusterpb.Bucket) bool {
	hasSet := func(granteeID uint64) bool { return m.grantSets[grantSetKey{bucket.Id, granteeID}] != nil }
	return hasSet(user.Id) || slices.ContainsFunc(m.groupIDsByUser[user.Id], hasSet)
}

// IsGrantee reports whether granteeID is the user or one of their groups.
func (m *Map) IsGrantee(userID, granteeID uint64) bool {
	return userID == granteeID || slices.Contains(m.groupIDsByUser[userID], granteeID)
}

// ListGrants returns the grants of the buckets and grantees that isSelected accepts, by bucket ID, prefix and grantee ID.
func (m *Map) ListGrants(isSelected func(bucketID, granteeID uint64) bool) (grants []*clusterpb.Grant) {
	for key, set := range m.grantSets {
		if isSelected(key.bucketID, key.granteeID) {
			grants = slices.AppendSeq(grants, maps.Values(set.byPrefix))
		}
	}
	slices.SortFunc(grants, func(a, b *clusterpb.Grant) int {
		return cmp.Or(cmp.Compare(a.BucketId, b.BucketId), cmp.Compare(a.Prefix, b.Prefix), cmp.Compare(a.GranteeId, b.GranteeId))
	})
	return grants
}

// GetUserGroup returns a user group.
func (m *Map) GetUserGroup(id uint64) *clusterpb.UserGroup { return m.userGroups[id] }

// ListUserGroups returns the user groups in name order.
func (m *Map) ListUserGroups() []*clusterpb.UserGroup { return sortByName(m.userGroups) }

// FindUserGroup scans the user groups for name.
func (m *Map) FindUserGroup(name string) *clusterpb.UserGroup { return findByName(m.userGroups, name) }

// FindUser scans the users for name.
func (m *Map) FindUser(name string) *clusterpb.User { return findByName(m.users, name) }

func findByName[Value interface{ GetName() string }](table map[uint64]Value, name string) (absent Value) {
	for _, value := range table {
		if value.GetName() == name {
			return value
		}
	}
	return absent
}

// GetStorageQuota returns the limit of the bytes in a user's buckets, if there is one.
func (m *Map) GetStorageQuota(userID uint64) (limit int64, isLimited bool) {
	quota := m.quotas[userID]
	return quota.GetStorageBytes(), quota != nil && quota.StorageBytes != nil
}

// GetTaskQuota returns the limit of a user's concurrently running tasks, if there is one.
func (m *Map) GetTaskQuota(userID uint64) (limit int64, isLimited bool) {
	quota := m.quotas[userID]
	return quota.GetTaskCount(), quota != nil && quota.TaskCount != nil
}

// HasQuotas reports whether any user has a quota.
func (m *Map) HasQuotas() bool { return len(m.quotas) > 0 }

// IsAllowedNow is IsAllowed for a bucket row that may be older than m, whose owner may have changed.
func (m *Map) IsAllowedNow(user *clusterpb.User, bucket *clusterpb.Bucket, prefix string, permission Permission) bool {
	return m.IsAllowed(user, cmp.Or(m.buckets[bucket.GetId()], bucket), prefix, permission)
}

// GetPermission returns the permission that grant gives.
func GetPermission(grant *clusterpb.Grant) Permission {
	if grant.Write {
		return PermissionWrite
	}
	return PermissionRead
}
