package cluster

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
)

func TestIsAllowedMatchesLinearSearch(t *testing.T) {
	const groupID = 20
	user, bucket := &clusterpb.User{Id: 10}, &clusterpb.Bucket{Id: 30, OwnerId: 11}
	rapid.Check(t, func(t *rapid.T) {
		var grants []*clusterpb.Grant
		m := new(Map).applyRows(1, []*clusterpb.Row{newUserGroupRow(&clusterpb.UserGroup{Id: groupID, MemberIds: []uint64{user.Id}})})
		for range rapid.IntRange(0, 20).Draw(t, "change count") {
			grant := &clusterpb.Grant{
				BucketId: rapid.Uint64Range(30, 31).Draw(t, "bucket"), GranteeId: rapid.SampledFrom([]uint64{user.Id, groupID, 12}).Draw(t, "grantee"),
				Prefix: rapid.StringMatching(`([a.0]{0,2}/){0,2}`).Draw(t, "prefix"), Write: rapid.Bool().Draw(t, "write"),
			}
			row := newGrantRow(grant)
			if row.Deleted = len(grants) > 0 && rapid.Bool().Draw(t, "delete"); row.Deleted {
				grant = rapid.SampledFrom(grants).Draw(t, "deleted grant")
				row = markDeleted(newGrantRow(grant))
			}
			grants = slices.DeleteFunc(grants, func(other *clusterpb.Grant) bool {
				return other.BucketId == grant.BucketId && other.GranteeId == grant.GranteeId && other.Prefix == grant.Prefix
			})
			if !row.Deleted {
				grants = append(grants, grant)
			}
			m = m.applyRows(m.version+1, []*clusterpb.Row{row})
			key, permission := rapid.StringMatching(`[a.0/]{0,6}`).Draw(t, "key"), Permission(rapid.IntRange(0, 1).Draw(t, "permission"))
			expected := slices.ContainsFunc(grants, func(grant *clusterpb.Grant) bool {
				return grant.BucketId == bucket.Id && grant.GranteeId != 12 && strings.HasPrefix(key, grant.Prefix) && GetPermission(grant) >= permission
			})
			require.Equal(t, expected, m.IsAllowed(user, bucket, key, permission))
		}
	})
}

// buildSharedMap returns a map in which user 1 is in 5 of 40 groups, and 10,000 grants are on one bucket.
func buildSharedMap() (*Map, *clusterpb.User, *clusterpb.Bucket) {
	var rows []*clusterpb.Row
	for index := range uint64(40) {
		rows = append(rows, newUserGroupRow(&clusterpb.UserGroup{Id: 401 + index, MemberIds: []uint64{1 + index/5}}))
	}
	for index := range uint64(10_000) {
		rows = append(rows, newGrantRow(&clusterpb.Grant{BucketId: 1000, GranteeId: 1 + index%440, Prefix: fmt.Sprintf("runs/%05d/", index)}))
	}
	return new(Map).applyRows(1, rows), &clusterpb.User{Id: 1}, &clusterpb.Bucket{Id: 1000, OwnerId: 2}
}

func TestIsAllowedDoesNotAllocate(t *testing.T) {
	m, user, bucket := buildSharedMap()
	require.Zero(t, testing.AllocsPerRun(100, func() {
		if !m.IsAllowed(user, bucket, "runs/00404/a.vcf", PermissionRead) || m.IsAllowed(user, bucket, "runs/00405/a.vcf", PermissionRead) {
			t.Error("expected only the grants of the user's groups to apply")
		}
	}))
}

func BenchmarkIsAllowedDenial(b *testing.B) {
	m, user, bucket := buildSharedMap()
	for b.Loop() {
		m.IsAllowed(user, bucket, "runs/05001/a.vcf", PermissionRead)
	}
}
