package cluster

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
)

func TestAmendedBackupAllowsNothingThatTheKnownMapDenies(t *testing.T) {
	const userID, groupID, bucketID = 10, 11, 12
	user, bucket := &clusterpb.User{Id: userID}, &clusterpb.Bucket{Id: bucketID}
	buildGrant := func(granteeID uint64, prefix string, isWritable bool) *clusterpb.Row {
		return newGrantRow(&clusterpb.Grant{BucketId: bucketID, GranteeId: granteeID, Prefix: prefix, Write: isWritable})
	}
	saved := new(Map).applyRows(20, []*clusterpb.Row{
		newUserRow(NewInitialAdministrator()), newAccessKeyRow(&clusterpb.AccessKey{Id: "last", UserId: AdministratorID}),
		newUserRow(user), newBucketRow(bucket), newUserGroupRow(&clusterpb.UserGroup{Id: groupID, MemberIds: []uint64{userID}}),
		buildGrant(userID, "deleted/", true), buildGrant(userID, "reduced/", true), buildGrant(groupID, "shared/", true),
	})
	known := new(Map).applyRows(30, []*clusterpb.Row{newUserGroupRow(&clusterpb.UserGroup{Id: groupID}), buildGrant(userID, "reduced/", false), buildGrant(groupID, "shared/", true)})
	amended := saved.applyRows(saved.version, listRevocations(saved, known))
	grants := amended.ListGrants(func(_, granteeID uint64) bool { return amended.IsGrantee(userID, granteeID) })
	require.Len(t, grants, 1)
	require.Equal(t, "reduced/", grants[0].Prefix)
	require.False(t, grants[0].Write)
	require.NotNil(t, amended.GetAccessKey("last"), "the last administrator key stays")

	require.Empty(t, listRevocations(saved, known.applyRows(19, nil)), "the known map is older")
	require.Empty(t, listRevocations(saved, known.applyRows(30, []*clusterpb.Row{newSettingsRow(&clusterpb.Settings{RecoveryVersion: 25})})), "the known map has another epoch")
}
