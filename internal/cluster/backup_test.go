package cluster

import (
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
	"github.com/mobula-store/mobula/internal/format"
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
	require.Nil(t, amended.GetAccessKey("last"))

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
	amendment, err := known.MergeKnownRows(known).MarshalVT()
	require.NoError(t, err)
	require.Less(t, len(amendment), 1024)
}

func TestRecoverySuspendsAllKeysButTheOperators(t *testing.T) {
	const earlierID, laterID = 10, 30
	saved := new(Map).applyRows(20, []*clusterpb.Row{
		newSettingsRow(&clusterpb.Settings{IsInitialKeyRevoked: true}), newUserRow(&clusterpb.User{Id: earlierID, Name: "bob"}),
		newAccessKeyRow(&clusterpb.AccessKey{Id: "earlier", UserId: earlierID, CreatedUnixMs: 1}),
	})
	amended := saved.applyRows(saved.version, listSuspensions(saved, new(Map), &clusterpb.CreateUser{
		User: &clusterpb.User{Id: laterID, Name: "bob", Administrator: true}, AccessKey: &clusterpb.AccessKey{Id: "later", UserId: laterID},
	}))
	require.True(t, amended.GetAccessKey("earlier").IsSuspended)
	require.False(t, amended.GetAccessKey("later").IsSuspended)
	require.Equal(t, "bob-30", amended.GetFirstAdministrator().Name)

	initial := &clusterpb.CreateUser{User: NewInitialAdministrator(), AccessKey: &clusterpb.AccessKey{Id: "initial", UserId: AdministratorID}}
	require.Nil(t, saved.applyRows(saved.version, listSuspensions(saved, new(Map), initial)).GetAccessKey("initial"))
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
	amended := saved.applyRows(saved.version, listSiteChanges(saved, known, format.Current))
	require.EqualValues(t, 2, amended.GetReplicas(ControlGroup)[0])
	require.NotNil(t, amended.GetNode(2))
	require.Equal(t, clusterpb.NodeState_NODE_STATE_ACTIVE, amended.GetNode(1).State)
}

func TestAmendedBackupKeepsTheLaterKindOfASiteRemoval(t *testing.T) {
	buildMap := func(version uint64, isTemporary bool) *Map {
		row := newSettingsRow(&clusterpb.Settings{DataSites: []string{"east"}, IsRemovalTemporary: isTemporary})
		row.Version = version
		return new(Map).applyRows(version, []*clusterpb.Row{row})
	}
	for _, isTemporary := range []bool{false, true} {
		saved := buildMap(20, !isTemporary)
		amended := saved.applyRows(saved.version, listSiteChanges(saved, buildMap(30, isTemporary), format.Current))
		require.Equal(t, isTemporary, amended.IsRemovalTemporary())
	}
}

func TestAmendedBackupKeepsALaterFinalization(t *testing.T) {
	database, err := pebble.Open("", &pebble.Options{FS: vfs.NewMem()})
	require.NoError(t, err)
	defer database.Close()
	batch, machine := database.NewIndexedBatch(), newStateMachine(func() {})
	defer batch.Close()
	require.NoError(t, machine.Load(batch))
	require.NoError(t, machine.writeRows(batch, 20, []*clusterpb.Row{newSettingsRow(&clusterpb.Settings{ActiveVersion: format.Version4})}))
	amendment, err := (&clusterpb.BackupAmendment{Known: &clusterpb.MapDelta{}}).MarshalVT()
	require.NoError(t, err)
	require.NoError(t, machine.amendMap(batch, amendment, format.Version5))
	require.EqualValues(t, format.Version5, machine.working.GetActiveVersion())
}
