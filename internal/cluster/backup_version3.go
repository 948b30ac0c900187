package cluster

import (
	"cmp"
	"maps"
	"slices"

	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
)

// keepAdministratorKeys removes from rows the deletions that an amendment of format version 3 did not make, so that a
// replica which replays one agrees with those that applied it before the upgrade. An administrator without a usable key
// kept the oldest revoked one if that was the initial key, or if no administrator had a key.
func keepAdministratorKeys(rows []*clusterpb.Row, saved, known *Map) []*clusterpb.Row {
	// hasUsableKey has an element for each user that has not been deleted.
	hasUsableKey, hasAdministratorKey := map[uint64]bool{}, false
	for id, key := range known.accessKeys {
		user := saved.users[key.UserId]
		isUsable := user != nil && (key.Secret != "" || key.SealedSecret != nil || saved.accessKeys[id] != nil)
		hasUsableKey[key.UserId] = hasUsableKey[key.UserId] || isUsable
		hasAdministratorKey = hasAdministratorKey || isUsable && user.Administrator
	}
	keys := slices.DeleteFunc(slices.Collect(maps.Values(saved.accessKeys)), func(key *clusterpb.AccessKey) bool {
		return !saved.users[key.UserId].GetAdministrator()
	})
	slices.SortFunc(keys, func(first, second *clusterpb.AccessKey) int {
		return cmp.Or(cmp.Compare(first.CreatedUnixMs, second.CreatedUnixMs), cmp.Compare(first.Id, second.Id))
	})
	hasRemainingAdministrator := slices.ContainsFunc(keys, func(key *clusterpb.AccessKey) bool {
		_, exists := hasUsableKey[key.UserId]
		return exists
	})
	isKept := map[string]bool{}
	for _, key := range keys {
		isUsable, exists := hasUsableKey[key.UserId]
		if isUsable || known.accessKeys[key.Id] != nil {
			continue
		}
		isLastAccess := !hasAdministratorKey && (exists || !hasRemainingAdministrator)
		if exists && key.CreatedUnixMs == 0 || isLastAccess {
			hasUsableKey[key.UserId], isKept[key.Id] = true, true
		}
	}
	return slices.DeleteFunc(rows, func(row *clusterpb.Row) bool {
		return isKeyDeletion(row) && isKept[row.GetAccessKey().Id]
	})
}
