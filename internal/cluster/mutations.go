package cluster

import (
	"context"
	"crypto/rand"

	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
	"github.com/mobula-store/mobula/internal/consensus"
	"github.com/mobula-store/mobula/internal/invocation"
	"github.com/mobula-store/mobula/internal/rpc"
	"github.com/mobula-store/mobula/internal/wallclock"
)

// The mutations in this file are applied at most once and are in GetMap on return. They are durable
// in both sites, except for SetReplicas, SetDataSites and revocations, which need only a majority. They are resent
// until ctx ends; a transient error (rpc.IsTransient) leaves the outcome unknown.

// propose runs command and returns the first row that it wrote.
func (m *Member) propose(ctx context.Context, command *clusterpb.Command) (*clusterpb.Row, error) {
	outcome, err := m.proposeForOutcome(ctx, command)
	return outcome.GetRow(), err
}

func (m *Member) proposeForOutcome(ctx context.Context, command *clusterpb.Command) (*clusterpb.Outcome, error) {
	if m.GetMap().version == 0 {
		if _, err := m.RefreshMap(ctx); err != nil {
			return nil, err
		}
	}
	if command.BaseVersion = m.GetMap().version; command.Id == nil {
		command.Id = []byte(rand.Text())
	}
	if err := attachAttempt(ctx, command); err != nil {
		return nil, err
	}
	sendCommand := func(ctx context.Context, replica rpc.NodeID) (*clusterpb.ProposeResponse, error) {
		return proposeMethod.Call(ctx, m.transport, replica, &clusterpb.ProposeRequest{Command: command, Cursor: m.buildCursor()})
	}
	response, err := consensus.Route(ctx, m.router, ControlGroup, sendCommand)
	if err == nil && restrictsRecoveryKeys(command) {
		// The duplicate has the same outcome. Its append carries the first entry's commit index to both sites.
		response, err = consensus.Route(ctx, m.router, ControlGroup, sendCommand)
	}
	if err != nil {
		return nil, err
	}
	m.applyDeltas(response.Delta, nil)
	if response.Delta.GetIsOversized() {
		if _, err := m.RefreshMap(ctx); err != nil {
			return nil, rpc.Errorf(rpc.Unreachable, "read the cluster map after a change: %s", err.Error())
		}
	}
	m.confirmed.Record(response.ConfirmedTerm, response.ConfirmedNonce, response.ConfirmedIndex)
	if code := rpc.Code(response.Outcome.GetCode()); code != rpc.OK {
		return nil, rpc.Errorf(code, "%s", response.Outcome.Message)
	}
	return response.Outcome, nil
}

// GetConfirmedEntry returns an entry of the control group that is durable in both sites,
// and that no such change which this member has confirmed follows. It is zero before the first.
func (m *Member) GetConfirmedEntry() (term, nonce, index uint64) { return m.confirmed.Get() }

func (m *Member) execute(ctx context.Context, command *clusterpb.Command) error {
	_, err := m.propose(ctx, command)
	return err
}

// CreateBucket fails with Conflict if the name is taken.
func (m *Member) CreateBucket(ctx context.Context, name string, ownerID uint64) (*clusterpb.Bucket, error) {
	return m.CreateBucketWithLock(ctx, name, ownerID, nil)
}

// CreateBucketWithLock is CreateBucket that also enables versioning and Object Lock, unless lock is nil.
func (m *Member) CreateBucketWithLock(ctx context.Context, name string, ownerID uint64, lock *clusterpb.ObjectLock) (*clusterpb.Bucket, error) {
	bucket := &clusterpb.Bucket{Name: name, OwnerId: ownerID, CreatedUnixMs: wallclock.Now().UnixMilli(), ObjectLock: lock}
	if lock != nil {
		bucket.Versioning = clusterpb.Versioning_VERSIONING_ENABLED
	}
	row, err := m.propose(ctx, &clusterpb.Command{Operation: &clusterpb.Command_CreateBucket{CreateBucket: bucket}})
	return row.GetBucket(), err
}

// BeginBucketDeletion sets deleting and returns the bucket. It fails with Absent if id does not exist.
func (m *Member) BeginBucketDeletion(ctx context.Context, id uint64) (*clusterpb.Bucket, error) {
	command := &clusterpb.Command{Operation: &clusterpb.Command_BeginBucketDeletion{BeginBucketDeletion: id}}
	if attempt := invocation.GetAttempt(ctx); attempt != nil && attempt.ID != 0 {
		command.Id = append(encodeDeletionPrefix(attempt.ID), rand.Text()...)
	}
	row, err := m.propose(ctx, command)
	if err == nil && row == nil {
		return nil, rpc.Errorf(rpc.Absent, "another attempt of the request has deleted the bucket")
	}
	return row.GetBucket(), err
}

// FinishBucketDeletion removes the bucket, if it exists. It fails with Conflict if generation has been superseded.
// A later bucket of the same name gets lastSignedUnixS as its PredecessorSignedUnixS.
func (m *Member) FinishBucketDeletion(ctx context.Context, id, generation uint64, lastSignedUnixS int64) error {
	bucket := &clusterpb.BucketGeneration{Id: id, Generation: generation, LastSignedUnixS: lastSignedUnixS}
	return m.execute(ctx, &clusterpb.Command{Operation: &clusterpb.Command_FinishBucketDeletion{FinishBucketDeletion: bucket}})
}

// CancelBucketDeletion clears deleting and increments the generation, if the bucket is still at generation.
func (m *Member) CancelBucketDeletion(ctx context.Context, id, generation uint64) error {
	bucket := &clusterpb.BucketGeneration{Id: id, Generation: generation}
	return m.execute(ctx, &clusterpb.Command{Operation: &clusterpb.Command_CancelBucketDeletion{CancelBucketDeletion: bucket}})
}

// SetCopiesPerSite sets the number of copies, 1 or 2, that new blobs of the bucket have in each site.
func (m *Member) SetCopiesPerSite(ctx context.Context, bucketID uint64, count uint32) error {
	bucket := &clusterpb.Bucket{Id: bucketID, CopiesPerSite: count}
	return m.execute(ctx, &clusterpb.Command{Operation: &clusterpb.Command_SetCopiesPerSite{SetCopiesPerSite: bucket}})
}

func generateAccessKey(userID uint64) *clusterpb.AccessKey {
	credentials := generateCredentials()
	return &clusterpb.AccessKey{Id: credentials.AccessKey, Secret: credentials.SecretKey, UserId: userID, CreatedUnixMs: wallclock.Now().UnixMilli()}
}

// CreateUser creates a user with one access key. It fails with Conflict if the name is taken.
func (m *Member) CreateUser(ctx context.Context, name string, administrator bool) (*clusterpb.User, *clusterpb.AccessKey, error) {
	request := &clusterpb.CreateUser{User: &clusterpb.User{Name: name, Administrator: administrator}, AccessKey: generateAccessKey(0)}
	outcome, err := m.proposeForOutcome(ctx, &clusterpb.Command{Operation: &clusterpb.Command_CreateUser{CreateUser: request}})
	if err != nil {
		return nil, nil, err
	}
	user := outcome.Row.GetUser()
	key, err := m.getCreatedKey(outcome, request.AccessKey, user.GetId())
	return user, key, err
}

// DeleteUser deletes a user and their access keys. It fails with Conflict if the user
// owns a bucket or holds the last access key of any administrator.
func (m *Member) DeleteUser(ctx context.Context, id uint64) error {
	return m.execute(ctx, &clusterpb.Command{Operation: &clusterpb.Command_DeleteUser{DeleteUser: id}})
}

// AddAccessKey creates another access key for a user.
func (m *Member) AddAccessKey(ctx context.Context, userID uint64) (*clusterpb.AccessKey, error) {
	return m.addKey(ctx, generateAccessKey(userID))
}

// AddReadOnlyKey is AddAccessKey for a key that changes nothing.
func (m *Member) AddReadOnlyKey(ctx context.Context, userID uint64) (*clusterpb.AccessKey, error) {
	key := generateAccessKey(userID)
	key.IsReadOnly = true
	return m.addKey(ctx, key)
}

func (m *Member) addKey(ctx context.Context, key *clusterpb.AccessKey) (*clusterpb.AccessKey, error) {
	outcome, err := m.proposeForOutcome(ctx, &clusterpb.Command{Operation: &clusterpb.Command_AddAccessKey{AddAccessKey: key}})
	if err != nil {
		return nil, err
	}
	return m.getCreatedKey(outcome, key, key.UserId)
}

// SetNodeState drains, reactivates or removes a node. Removal is final, and fails with Conflict
// while the node has a Raft replica. The caller fences the shards and moves the node's copies.
func (m *Member) SetNodeState(ctx context.Context, id rpc.NodeID, state clusterpb.NodeState) error {
	node := &clusterpb.Node{Id: uint32(id), State: state}
	if state == clusterpb.NodeState_NODE_STATE_REMOVED {
		node.RemovedUnixMs = wallclock.Now().UnixMilli()
	}
	return m.execute(ctx, &clusterpb.Command{Operation: &clusterpb.Command_SetNodeState{SetNodeState: node}})
}

// SetNodeCordon stops or resumes new tasks on a node.
func (m *Member) SetNodeCordon(ctx context.Context, id rpc.NodeID, isCordoned bool) error {
	node := &clusterpb.Node{Id: uint32(id), Cordoned: isCordoned}
	return m.execute(ctx, &clusterpb.Command{Operation: &clusterpb.Command_SetNodeCordon{SetNodeCordon: node}})
}

// SetReplicas assigns a group to metadata nodes, at least one in each data site. It changes the map only.
func (m *Member) SetReplicas(ctx context.Context, id consensus.GroupID, replicas []rpc.NodeID) error {
	group := &clusterpb.Group{Id: uint32(id), Replicas: rpc.ConvertIDs[uint32](replicas)}
	return m.execute(ctx, &clusterpb.Command{Operation: &clusterpb.Command_SetReplicas{SetReplicas: group}})
}

// SetDataSites selects one or both of the configured data sites. The caller fences the shards.
func (m *Member) SetDataSites(ctx context.Context, sites []string) error {
	settings := &clusterpb.Settings{DataSites: sites}
	return m.execute(ctx, &clusterpb.Command{Operation: &clusterpb.Command_SetDataSites{SetDataSites: settings}})
}
