package cluster

import (
	"maps"
	"slices"
	"strings"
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

func TestAmendedBackupDeletesNothingThatTheKnownMapKeeps(t *testing.T) {
	const oldID, deletedID, laterID = 10, 11, 1 << 20
	removed, unchanged := &clusterpb.LifecycleRule{Id: "removed", Enabled: true}, &clusterpb.LifecycleRule{Id: "unchanged", Enabled: true}
	saved := new(Map).applyRows(20, []*clusterpb.Row{
		newUserRow(NewInitialAdministrator()), newBucketRow(&clusterpb.Bucket{Id: deletedID, Name: "reused"}),
		newBucketRow(&clusterpb.Bucket{Id: oldID, Name: "old", CopiesPerSite: 1, LifecycleRules: []*clusterpb.LifecycleRule{removed, unchanged}}),
	})
	known := new(Map).applyRows(laterID, []*clusterpb.Row{
		newBucketRow(&clusterpb.Bucket{Id: laterID, Name: "reused", OwnerId: laterID - 1}),
		newBucketRow(&clusterpb.Bucket{Id: oldID, Name: "old", CopiesPerSite: 2, Versioning: clusterpb.Versioning_VERSIONING_ENABLED, LifecycleRules: []*clusterpb.LifecycleRule{unchanged}}),
	})
	amended := saved.applyRows(saved.version, append(listBucketChanges(saved, known), listLaterBuckets(saved, known)...))
	old := amended.GetBucket("old")
	require.False(t, old.LifecycleRules[0].Enabled)
	require.EqualValues(t, 2, old.CopiesPerSite)
	require.Equal(t, clusterpb.Versioning_VERSIONING_ENABLED, old.Versioning)
	require.EqualValues(t, laterID, amended.GetBucket("reused").Id)
	require.EqualValues(t, AdministratorID, amended.GetBucket("reused").OwnerId)
	require.EqualValues(t, deletedID, amended.GetBucket("deleted-11").Id)

	unchangedMap := new(Map).applyRows(laterID, saved.listAmendingRows())
	amended = saved.applyRows(saved.version, listBucketChanges(saved, unchangedMap))
	require.True(t, amended.GetBucket("old").LifecycleRules[1].Enabled)
	amended = saved.applyRows(saved.version, listBucketChanges(saved, unchangedMap.applyRows(19, nil)))
	require.False(t, amended.GetBucket("old").LifecycleRules[1].Enabled, "the known map is older")
}

func TestAmendmentOmitsLifecycleRules(t *testing.T) {
	rules := []*clusterpb.LifecycleRule{{Prefix: strings.Repeat("x", 1<<20)}}
	known := new(Map).applyRows(20, []*clusterpb.Row{newSettingsRow(&clusterpb.Settings{}), newBucketRow(&clusterpb.Bucket{Id: 10, LifecycleRules: rules})})
	amendment, err := known.EncodeBackupAmendment(known, true)
	require.NoError(t, err)
	require.Less(t, len(amendment), 1024)
}

// The known keys have no secrets, as after a restart of the gateway.
func TestAmendedBackupKeepsOnlyTheRevokedKeysThatAdministratorsNeed(t *testing.T) {
	const bobID = 10
	saved := new(Map).applyRows(20, []*clusterpb.Row{
		newUserRow(NewInitialAdministrator()), newUserRow(&clusterpb.User{Id: bobID, Administrator: true}),
		newAccessKeyRow(&clusterpb.AccessKey{Id: "initial", UserId: AdministratorID, Secret: "secret"}),
		newAccessKeyRow(&clusterpb.AccessKey{Id: "second", UserId: AdministratorID, Secret: "secret", CreatedUnixMs: 1}),
		newAccessKeyRow(&clusterpb.AccessKey{Id: "bob", UserId: bobID, Secret: "secret", CreatedUnixMs: 2}),
	})
	for name, test := range map[string]struct {
		knownKeys    map[string]uint64
		expectedKeys []string
	}{
		"the other administrator is removed": {map[string]uint64{"later": AdministratorID}, []string{"initial"}},
		"the other administrator remains":    {map[string]uint64{"later": AdministratorID, "bob": bobID}, []string{"initial", "bob"}},
		"the first administrator is removed": {map[string]uint64{"later": bobID}, []string{"bob"}},
		"an earlier key remains":             {map[string]uint64{"second": AdministratorID, "later": bobID}, []string{"second"}},
	} {
		known := new(Map).applyRows(30, nil)
		for id, userID := range test.knownKeys {
			known = known.applyRows(30, []*clusterpb.Row{newAccessKeyRow(&clusterpb.AccessKey{Id: id, UserId: userID})})
		}
		amended := saved.applyRows(saved.version, listRevocations(saved, known))
		require.ElementsMatch(t, test.expectedKeys, slices.Collect(maps.Keys(amended.accessKeys)), name)
	}
}

func TestAmendedBackupKeepsTheLaterHostsOfADrainedNodesReplicas(t *testing.T) {
	buildMap := func(version uint64, host uint32, state clusterpb.NodeState) *Map {
		roles := []clusterpb.Role{clusterpb.Role_ROLE_METADATA}
		rows := []*clusterpb.Row{
			newSettingsRow(&clusterpb.Settings{}), newGroupRow(&clusterpb.Group{Replicas: []uint32{host}}),
			newNodeRow(&clusterpb.Node{Id: host, Roles: roles}), newNodeRow(&clusterpb.Node{Id: 1, Roles: roles, State: state}),
		}
		rows[0].Version = version
		return new(Map).applyRows(version, rows)
	}
	saved, known := buildMap(20, 1, clusterpb.NodeState_NODE_STATE_ACTIVE), buildMap(30, 2, clusterpb.NodeState_NODE_STATE_DRAINING)
	amended := saved.applyRows(saved.version, listSiteChanges(saved, known))
	require.EqualValues(t, 2, amended.GetReplicas(ControlGroup)[0])
	require.NotNil(t, amended.GetNode(2))
	require.Equal(t, clusterpb.NodeState_NODE_STATE_ACTIVE, amended.GetNode(1).State)
}
