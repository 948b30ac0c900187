package cluster

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
	"github.com/mobula-store/mobula/internal/format"
	"github.com/mobula-store/mobula/internal/rpc"
)

// testReplica drives a state machine without Raft.
type testReplica struct {
	*stateMachine
	t            *testing.T
	config       *Config
	database     *pebble.DB
	commandCount int
}

func newTestReplica(t *testing.T) *testReplica {
	database, err := pebble.Open("", &pebble.Options{FS: vfs.NewMem()})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, database.Close()) })
	r := &testReplica{t: t, config: newTestConfig(t), database: database}
	r.reload()
	r.expect(rpc.NotReady, buildCreateBucket("early"))
	r.expect(rpc.OK, &clusterpb.Command{InitialRows: r.config.buildInitialRows()})
	return r
}

func (r *testReplica) reload() {
	r.stateMachine = newStateMachine(func() {})
	require.NoError(r.t, r.Load(r.database))
}

// applyCommands applies commands in one batch. A command that already has an ID is a resend.
func (r *testReplica) applyCommands(commands ...*clusterpb.Command) *clusterpb.Outcome {
	batch, outcome := r.database.NewIndexedBatch(), &clusterpb.Outcome{}
	var result []byte
	for _, command := range commands {
		if command.Id == nil {
			r.commandCount++
			command.Id, command.BaseVersion = fmt.Append(nil, r.commandCount), r.getVersion()
		}
		encoded, err := command.MarshalVT()
		require.NoError(r.t, err)
		result, err = r.Apply(batch, 0, encoded)
		require.NoError(r.t, err)
	}
	require.NoError(r.t, batch.Commit(pebble.NoSync))
	r.Publish(0)
	require.NoError(r.t, outcome.UnmarshalVT(result))
	return outcome
}

func (r *testReplica) expect(code rpc.Code, command *clusterpb.Command) *clusterpb.Row {
	r.t.Helper()
	outcome := r.applyCommands(command)
	require.Equal(r.t, code, rpc.Code(outcome.Code), outcome.Message)
	return outcome.Row
}

func buildCreateBucket(name string) *clusterpb.Command {
	return &clusterpb.Command{Operation: &clusterpb.Command_CreateBucket{CreateBucket: &clusterpb.Bucket{Name: name, OwnerId: AdministratorID}}}
}

func buildBeginDeletion(id uint64) *clusterpb.Command {
	return &clusterpb.Command{Operation: &clusterpb.Command_BeginBucketDeletion{BeginBucketDeletion: id}}
}

func buildFinishDeletion(id, generation uint64) *clusterpb.Command {
	return &clusterpb.Command{Operation: &clusterpb.Command_FinishBucketDeletion{FinishBucketDeletion: &clusterpb.BucketGeneration{Id: id, Generation: generation}}}
}

func buildCancelDeletion(id, generation uint64) *clusterpb.Command {
	return &clusterpb.Command{Operation: &clusterpb.Command_CancelBucketDeletion{CancelBucketDeletion: &clusterpb.BucketGeneration{Id: id, Generation: generation}}}
}

func buildRegistration(name, site string, role clusterpb.Role) *clusterpb.Command {
	node := &clusterpb.Node{Name: name, Site: site, Address: "127.0.0.1:1", Roles: []clusterpb.Role{role}, NewestVersion: format.Current}
	return &clusterpb.Command{Operation: &clusterpb.Command_RegisterNode{RegisterNode: node}}
}

func buildSetState(name string, state clusterpb.NodeState) *clusterpb.Command {
	return &clusterpb.Command{Operation: &clusterpb.Command_SetNodeState{SetNodeState: &clusterpb.Node{Id: uint32(rpc.ComputeNodeID(name)), State: state}}}
}

func buildCreateUser(name string) *clusterpb.Command {
	request := &clusterpb.CreateUser{User: &clusterpb.User{Name: name}, AccessKey: generateAccessKey(0)}
	return &clusterpb.Command{Operation: &clusterpb.Command_CreateUser{CreateUser: request}}
}

func buildDeleteUser(id uint64) *clusterpb.Command {
	return &clusterpb.Command{Operation: &clusterpb.Command_DeleteUser{DeleteUser: id}}
}

func TestResendReturnsFirstOutcome(t *testing.T) {
	r := newTestReplica(t)
	accepted, rejected := buildCreateBucket("runs"), buildCreateBucket("runs")
	bucket := r.expect(rpc.OK, accepted).GetBucket()
	require.Greater(t, bucket.Id, uint64(IntermediateBucketID))
	r.expect(rpc.Conflict, rejected)
	r.expect(rpc.OK, buildBeginDeletion(bucket.Id))
	r.expect(rpc.OK, buildFinishDeletion(bucket.Id, 1))
	r.reload()

	require.Equal(t, bucket.Id, r.expect(rpc.OK, accepted).GetBucket().Id)
	r.expect(rpc.Conflict, rejected)
	require.Nil(t, r.getMap().GetBucket("runs"))
	require.Greater(t, r.expect(rpc.OK, buildCreateBucket("runs")).GetBucket().Id, bucket.Id)
}

func TestResendIsNeverExecutedAfterItsOutcomeExpires(t *testing.T) {
	r := newTestReplica(t)
	creation := buildCreateBucket("runs")
	id := r.expect(rpc.OK, creation).GetBucket().Id
	creationVersion := r.getVersion()
	r.applyCommands(buildBeginDeletion(id), buildFinishDeletion(id, 1))
	for r.getVersion() < creationVersion+retainedOutcomeCount-1 {
		commands := make([]*clusterpb.Command, min(100, creationVersion+retainedOutcomeCount-1-r.getVersion()))
		for index := range commands {
			commands[index] = &clusterpb.Command{}
		}
		r.applyCommands(commands...)
	}
	r.expect(rpc.OK, creation)
	r.expect(rpc.OK, &clusterpb.Command{})
	r.expect(rpc.NotReady, creation)
	require.Nil(t, r.getMap().GetBucket("runs"))
}

func TestBucketDeletionIsFencedByGeneration(t *testing.T) {
	r := newTestReplica(t)
	id := r.expect(rpc.OK, buildCreateBucket("runs")).GetBucket().Id
	r.expect(rpc.Conflict, buildFinishDeletion(id, 1))
	require.True(t, r.expect(rpc.OK, buildBeginDeletion(id)).GetBucket().Deleting)
	r.expect(rpc.OK, buildCancelDeletion(id, 1))
	require.EqualValues(t, 2, r.expect(rpc.OK, buildBeginDeletion(id)).GetBucket().Generation)
	r.expect(rpc.Conflict, buildFinishDeletion(id, 1))
	r.expect(rpc.OK, buildCancelDeletion(id, 1))
	r.expect(rpc.OK, buildFinishDeletion(id, 2))
	require.Nil(t, r.getMap().GetBucketByID(id))
	r.expect(rpc.Absent, buildBeginDeletion(id))
	r.expect(rpc.Absent, buildBeginDeletion(IntermediateBucketID))
}

func TestRegistrationRules(t *testing.T) {
	const storage, gateway = clusterpb.Role_ROLE_STORAGE, clusterpb.Role_ROLE_GATEWAY
	r := newTestReplica(t)
	name, collidingName := findCollidingNames()
	r.expect(rpc.OK, buildRegistration(name, "east", storage))
	r.expect(rpc.Conflict, buildRegistration(collidingName, "east", storage))
	r.expect(rpc.Conflict, buildRegistration(name, "west", storage))
	r.expect(rpc.Conflict, buildRegistration(name, "east", gateway))
	r.expect(rpc.Conflict, buildRegistration("metadata-0", "east", gateway))
	r.expect(rpc.Invalid, buildRegistration("other", "witness", storage))
	r.expect(rpc.Invalid, buildRegistration("other", "north", storage))

	r.expect(rpc.OK, buildSetState(name, clusterpb.NodeState_NODE_STATE_DRAINING))
	require.Equal(t, clusterpb.NodeState_NODE_STATE_DRAINING, r.expect(rpc.OK, buildRegistration(name, "east", storage)).GetNode().State)
	r.expect(rpc.OK, buildSetState(name, clusterpb.NodeState_NODE_STATE_REMOVED))
	require.Empty(t, r.getMap().ListNodes(storage))
	r.expect(rpc.Conflict, buildRegistration(name, "east", storage))
	r.expect(rpc.Conflict, buildSetState(name, clusterpb.NodeState_NODE_STATE_ACTIVE))
	r.expect(rpc.Conflict, buildSetState("metadata-0", clusterpb.NodeState_NODE_STATE_REMOVED))
}

func TestReplicaAndSiteChanges(t *testing.T) {
	r := newTestReplica(t)
	buildSetReplicas := func(names ...string) *clusterpb.Command {
		group := &clusterpb.Group{Id: 1}
		for _, name := range names {
			group.Replicas = append(group.Replicas, uint32(rpc.ComputeNodeID(name)))
		}
		return &clusterpb.Command{Operation: &clusterpb.Command_SetReplicas{SetReplicas: group}}
	}
	buildSetSites := func(sites ...string) *clusterpb.Command {
		return &clusterpb.Command{Operation: &clusterpb.Command_SetDataSites{SetDataSites: &clusterpb.Settings{DataSites: sites}}}
	}
	initialVoters := r.getMap().GetInitialVoters(1)
	r.expect(rpc.Invalid, buildSetReplicas("metadata-0", "metadata-2", "absent"))
	r.expect(rpc.Invalid, buildSetReplicas("metadata-0", "metadata-2", "metadata-2"))
	r.expect(rpc.Invalid, buildSetReplicas("metadata-0", "metadata-1", "metadata-4"))
	r.expect(rpc.Invalid, buildSetSites())
	r.expect(rpc.Invalid, buildSetSites("east", "witness"))
	r.expect(rpc.OK, buildSetSites("east"))
	r.expect(rpc.OK, buildSetReplicas("metadata-0", "metadata-1", "metadata-4"))
	require.Len(t, r.getMap().GetReplicas(1), 3)
	require.Equal(t, initialVoters, r.getMap().GetInitialVoters(1))
	require.Equal(t, []string{"east"}, r.getMap().GetDataSites())
}

func TestUsersAndPermissions(t *testing.T) {
	r := newTestReplica(t)
	alice, bob := r.expect(rpc.OK, buildCreateUser("alice")).GetUser(), r.expect(rpc.OK, buildCreateUser("bob")).GetUser()
	r.expect(rpc.Conflict, buildCreateUser("alice"))
	creation := buildCreateBucket("runs")
	creation.GetCreateBucket().OwnerId = alice.Id
	bucket := r.expect(rpc.OK, creation).GetBucket()
	m := r.getMap()
	require.True(t, m.IsAllowed(alice, bucket, "", PermissionWrite))
	require.True(t, m.IsAllowed(m.GetUser(AdministratorID), bucket, "", PermissionWrite))
	require.False(t, m.IsAllowed(bob, bucket, "", PermissionRead))
	require.False(t, m.IsAllowed(nil, bucket, "", PermissionRead))
	require.False(t, m.IsAllowed(alice, m.GetBucketByID(IntermediateBucketID), "", PermissionRead))
	require.Nil(t, m.GetBucket(NewIntermediateBucket(IntermediateBucketID).Name))

	r.expect(rpc.Conflict, buildDeleteUser(alice.Id))
	r.expect(rpc.Conflict, buildDeleteUser(AdministratorID))
	r.expect(rpc.OK, buildDeleteUser(bob.Id))
	require.Nil(t, r.getMap().GetAccessKey(m.ListAccessKeys(bob.Id)[0].Id))

	buildRevocation := func() *clusterpb.Command {
		return &clusterpb.Command{Operation: &clusterpb.Command_RevokeAccessKey{RevokeAccessKey: r.config.Administrator.AccessKey}}
	}
	r.expect(rpc.Conflict, buildRevocation())
	r.expect(rpc.OK, &clusterpb.Command{Operation: &clusterpb.Command_AddAccessKey{AddAccessKey: generateAccessKey(AdministratorID)}})
	r.expect(rpc.OK, buildRevocation())
	// A second initialization must not restore the revoked key.
	r.expect(rpc.OK, &clusterpb.Command{InitialRows: r.config.buildInitialRows()})
	require.Nil(t, r.getMap().GetAccessKey(r.config.Administrator.AccessKey))
}

// formatMap returns a map's rows as sorted text.
func formatMap(m *Map, withCredentials bool) []string {
	lines := []string{fmt.Sprint(m.version, m.GetDataSites(), m.groups)}
	for _, node := range m.nodes {
		lines = append(lines, fmt.Sprint("node ", node.Name, node.State))
	}
	for name, bucket := range m.bucketsByName {
		lines = append(lines, fmt.Sprint("bucket ", name, bucket.Id, bucket.Generation, bucket.Deleting, m.buckets[bucket.Id] == bucket, len(m.buckets)))
	}
	for _, key := range m.accessKeys {
		if withCredentials {
			lines = append(lines, fmt.Sprint("key ", key.Id, key.Secret, m.users[key.UserId].Name, len(m.users)))
		}
	}
	slices.Sort(lines)
	return lines
}

func TestDeltasReproduceTheMap(t *testing.T) {
	r, random := newTestReplica(t), rand.New(rand.NewPCG(1, 2))
	type follower struct {
		clusterMap      *Map
		withCredentials bool
		period          int
		delayed         []*clusterpb.MapDelta
	}
	followers := []*follower{{withCredentials: true, period: 40}, {period: 90}, {withCredentials: true, period: 5000}}
	for _, f := range followers {
		f.clusterMap = new(Map).applyRows(0, r.config.buildTopologyRows())
	}
	versions := map[uint64][]string{}
	for step := range 30_000 {
		name := fmt.Sprint("name-", random.IntN(8))
		bucket, users := r.getMap().GetBucket(name), r.getMap().ListUsers()
		r.applyCommands([]*clusterpb.Command{
			buildCreateBucket(name), buildBeginDeletion(bucket.GetId()), buildFinishDeletion(bucket.GetId(), bucket.GetGeneration()),
			buildCancelDeletion(bucket.GetId(), bucket.GetGeneration()), buildCreateUser(name),
			buildDeleteUser(users[random.IntN(len(users))].Id), buildRegistration(name, "east", clusterpb.Role_ROLE_STORAGE),
		}[random.IntN(7)])
		if step == 100 {
			r.reload()
		}
		for _, f := range followers {
			if random.IntN(f.period) != 0 {
				continue
			}
			// Responses arrive late and out of order.
			f.delayed = append(f.delayed, r.buildDelta(&clusterpb.MapCursor{Version: f.clusterMap.version, WithCredentials: f.withCredentials}))
			versions[r.getVersion()] = formatMap(r.getMap(), true)
			for len(f.delayed) > 0 && random.IntN(3) > 0 {
				index, previousVersion := random.IntN(len(f.delayed)), f.clusterMap.version
				f.clusterMap, f.delayed = f.clusterMap.applyDelta(f.delayed[index]), slices.Delete(f.delayed, index, index+1)
				require.GreaterOrEqual(t, f.clusterMap.version, previousVersion)
				if f.withCredentials {
					require.Equal(t, versions[f.clusterMap.version], formatMap(f.clusterMap, true))
				}
			}
		}
	}
	require.Greater(t, r.changesBase, uint64(retainedChangeCount), "the change log was never truncated")
	for _, f := range followers {
		final := f.clusterMap.applyDelta(r.buildDelta(&clusterpb.MapCursor{Version: f.clusterMap.version, WithCredentials: f.withCredentials}))
		require.Equal(t, formatMap(r.getMap(), f.withCredentials), formatMap(final, f.withCredentials))
		require.Equal(t, f.withCredentials, len(final.accessKeys)+len(final.users) > 0)
	}
	require.True(t, r.buildDelta(&clusterpb.MapCursor{Version: r.changesBase - 1}).Full)
	expected := formatMap(r.getMap(), true)
	r.reload()
	require.Equal(t, expected, formatMap(r.getMap(), true))
}
