package cluster

import (
	"cmp"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
	"github.com/mobula-store/mobula/internal/consensus"
	"github.com/mobula-store/mobula/internal/format"
	"github.com/mobula-store/mobula/internal/rpc"
)

// Limits of the map, which every gateway keeps in memory.
const (
	MaxNodeCount          = 20_000
	MaxBucketCount        = 100_000
	MaxUserCount          = 100_000
	MaxAccessKeysPerUser  = 16
	maxBucketNameLength   = 255
	MaxCopiesPerSite      = 2
	firstBucketGeneration = 1
)

// executeCommand returns the rows that command writes to m at version. It is deterministic and modifies nothing.
func executeCommand(m *Map, version uint64, command *clusterpb.Command) ([]*clusterpb.Row, error) {
	// Each command has its own map version, so an ID derived from it is never reused.
	newID := computeID(version)
	switch operation := command.Operation.(type) {
	case nil:
		return nil, nil
	case *clusterpb.Command_RegisterNode:
		return registerNode(m, operation.RegisterNode)
	case *clusterpb.Command_SetNodeState:
		return setNodeState(m, rpc.NodeID(operation.SetNodeState.Id), operation.SetNodeState.State, operation.SetNodeState.RemovedUnixMs)
	case *clusterpb.Command_SetNodeCordon:
		return setNodeCordon(m, operation.SetNodeCordon)
	case *clusterpb.Command_SetMaintenance:
		return setMaintenance(m, operation.SetMaintenance)
	case *clusterpb.Command_FinalizeUpgrade:
		return finalizeUpgrade(m, operation.FinalizeUpgrade)
	case *clusterpb.Command_SetReplicas:
		return setReplicas(m, operation.SetReplicas)
	case *clusterpb.Command_SetDataSites:
		return setDataSites(m, operation.SetDataSites.DataSites)
	case *clusterpb.Command_ChangeTopology:
		return changeTopology(m, operation.ChangeTopology, command.FormatVersion)
	case *clusterpb.Command_CreateBucket:
		return createBucket(m, newID, operation.CreateBucket)
	case *clusterpb.Command_BeginBucketDeletion:
		return updateBucket(m, operation.BeginBucketDeletion, func(bucket *clusterpb.Bucket) { bucket.Deleting = true })
	case *clusterpb.Command_FinishBucketDeletion:
		return finishBucketDeletion(m, operation.FinishBucketDeletion)
	case *clusterpb.Command_CancelBucketDeletion:
		return cancelBucketDeletion(m, operation.CancelBucketDeletion)
	case *clusterpb.Command_SetCopiesPerSite:
		return setCopiesPerSite(m, operation.SetCopiesPerSite.Id, operation.SetCopiesPerSite.CopiesPerSite)
	case *clusterpb.Command_SetVersioning:
		return setVersioning(m, operation.SetVersioning)
	case *clusterpb.Command_SetLifecycle:
		return setLifecycle(m, operation.SetLifecycle, command.FormatVersion)
	case *clusterpb.Command_SetObjectLock:
		return setObjectLock(m, operation.SetObjectLock)
	case *clusterpb.Command_CreateUser:
		if command.FormatVersion >= format.Version5 {
			newID = computeUserID(m, operation.CreateUser.GetAccessKey())
		}
		return createUser(m, newID, operation.CreateUser)
	case *clusterpb.Command_DeleteUser:
		return deleteUser(m, operation.DeleteUser)
	case *clusterpb.Command_AddAccessKey:
		return addAccessKey(m, operation.AddAccessKey)
	case *clusterpb.Command_RevokeAccessKey:
		return revokeAccessKey(m, command)
	case *clusterpb.Command_ResumeKeys:
		return resumeKeys(m, operation.ResumeKeys)
	case *clusterpb.Command_SetSalvagePending:
		return setSalvagePending(m, operation.SetSalvagePending), nil
	case *clusterpb.Command_StartSalvage:
		return startSalvage(m), nil
	case *clusterpb.Command_SealSecrets:
		return replaceClearSecrets(m, operation.SealSecrets), nil
	case *clusterpb.Command_ChangeAccess:
		return changeAccess(m, newID, operation.ChangeAccess)
	case *clusterpb.Command_SetSetting:
		return setSetting(m, version, operation.SetSetting)
	default:
		return nil, rpc.Errorf(rpc.Invalid, "unknown operation %T", operation)
	}
}

// getDurability lets the commands that recover from a site loss commit without that site.
func getDurability(command *clusterpb.Command) consensus.Durability {
	if isRevocation(command) {
		return consensus.Majority
	}
	if slices.Equal(command.Id, encodeInvocationID(command.InvocationId)) {
		return consensus.AllSites // See ConfirmEarlierChange.
	}
	switch command.Operation.(type) {
	case nil, *clusterpb.Command_RegisterNode, *clusterpb.Command_SetReplicas, *clusterpb.Command_SetDataSites, *clusterpb.Command_ChangeTopology,
		*clusterpb.Command_SetSalvagePending, *clusterpb.Command_StartSalvage:
		return consensus.Majority
	default:
		return consensus.AllSites
	}
}

func registerNode(m *Map, request *clusterpb.Node) ([]*clusterpb.Row, error) {
	if err := validateNode(request, m.settings); err != nil {
		return nil, err
	}
	id := rpc.ComputeNodeID(request.Name)
	existing := m.nodes[id]
	switch {
	case existing == nil && len(m.nodes) >= MaxNodeCount:
		return nil, rpc.Errorf(rpc.Invalid, "the cluster has reached its limit of %d nodes", MaxNodeCount)
	case existing == nil:
	case existing.Name != request.Name:
		return nil, rpc.Errorf(rpc.Conflict, "node name %q has the same ID as node %q; choose another name", request.Name, existing.Name)
	case existing.State == clusterpb.NodeState_NODE_STATE_REMOVED:
		return nil, rpc.Errorf(rpc.Conflict, "node %q has been removed; join under a new name", request.Name)
	case existing.Site != request.Site:
		return nil, rpc.Errorf(rpc.Conflict, "node %q is registered in site %q and cannot move to %q", request.Name, existing.Site, request.Site)
	case existing.HasRole(clusterpb.Role_ROLE_STORAGE) && !request.HasRole(clusterpb.Role_ROLE_STORAGE):
		return nil, rpc.Errorf(rpc.Conflict, "node %q may hold copies and must keep the storage role", request.Name)
	case !request.HasRole(clusterpb.Role_ROLE_METADATA) && m.hasReplica(id):
		return nil, rpc.Errorf(rpc.Conflict, "node %q holds Raft replicas and must keep the metadata role", request.Name)
	}
	if err := cmp.Or(m.checkRack(request), m.checkVersion(request)); err != nil {
		return nil, err
	}
	node := proto.CloneOf(request)
	node.Id = uint32(id)
	copyOperatorFields(node, existing)
	if start := existing.GetAuditStartUnixMs(); start != 0 && start != node.AuditStartUnixMs {
		node.AuditReplacedUnixMs = max(node.AuditReplacedUnixMs, node.AuditStartUnixMs)
	}
	return []*clusterpb.Row{newNodeRow(node)}, nil
}

// copyOperatorFields copies the fields that a node does not choose for itself. source may be nil.
func copyOperatorFields(destination, source *clusterpb.Node) {
	destination.State, destination.Cordoned = source.GetState(), source.GetCordoned()
	destination.MaintenanceUntilUnixMs = source.GetMaintenanceUntilUnixMs()
	destination.AuditReplacedUnixMs = source.GetAuditReplacedUnixMs()
}

func (m *Map) hasReplica(id rpc.NodeID) bool {
	for _, group := range m.groups {
		if slices.Contains(group.replicas, id) {
			return true
		}
	}
	return false
}

func setNodeState(m *Map, id rpc.NodeID, state clusterpb.NodeState, removedUnixMs int64) ([]*clusterpb.Row, error) {
	const removed = clusterpb.NodeState_NODE_STATE_REMOVED
	existing := m.nodes[id]
	switch {
	case existing == nil:
		return nil, rpc.Errorf(rpc.Absent, "node %d does not exist", id)
	case state < 0 || state > removed:
		return nil, rpc.Errorf(rpc.Invalid, "unknown node state %d", state)
	case existing.State == removed && state != removed:
		return nil, rpc.Errorf(rpc.Conflict, "node %q has been removed", existing.Name)
	case state == removed && m.hasReplica(id):
		return nil, rpc.Errorf(rpc.Conflict, "node %q still holds Raft replicas", existing.Name)
	}
	node := proto.CloneOf(existing)
	node.State, node.RemovedUnixMs = state, removedUnixMs
	return []*clusterpb.Row{newNodeRow(node)}, nil
}

func setNodeCordon(m *Map, request *clusterpb.Node) ([]*clusterpb.Row, error) {
	node := proto.CloneOf(m.nodes[rpc.NodeID(request.Id)])
	if node == nil {
		return nil, rpc.Errorf(rpc.Absent, "node %d does not exist", request.Id)
	}
	node.Cordoned = request.Cordoned
	return []*clusterpb.Row{newNodeRow(node)}, nil
}

func setReplicas(m *Map, request *clusterpb.Group) ([]*clusterpb.Row, error) {
	existing, exists := m.groups[consensus.GroupID(request.Id)]
	if !exists {
		return nil, rpc.Errorf(rpc.Absent, "group %d does not exist", request.Id)
	}
	var sites []string
	for index, id := range request.Replicas {
		node := m.nodes[rpc.NodeID(id)]
		if !node.HasRole(clusterpb.Role_ROLE_METADATA) || node.State == clusterpb.NodeState_NODE_STATE_REMOVED {
			return nil, rpc.Errorf(rpc.Invalid, "replica %d of group %d is not a metadata node", id, request.Id)
		}
		if slices.Contains(request.Replicas[:index], id) {
			return nil, rpc.Errorf(rpc.Invalid, "node %q is listed twice in group %d", node.Name, request.Id)
		}
		sites = append(sites, node.Site)
	}
	for _, site := range m.GetDataSites() {
		if !slices.Contains(sites, site) {
			return nil, rpc.Errorf(rpc.Invalid, "group %d would have no replica in data site %q", request.Id, site)
		}
	}
	group := &clusterpb.Group{Id: request.Id, InitialVoters: rpc.ConvertIDs[uint32](existing.initialVoters), Replicas: request.Replicas}
	return []*clusterpb.Row{newGroupRow(group)}, nil
}

func setDataSites(m *Map, sites []string) ([]*clusterpb.Row, error) {
	settings := proto.CloneOf(m.settings)
	settings.DataSites = slices.DeleteFunc(slices.Clone(settings.ConfiguredDataSites), func(site string) bool {
		return !slices.Contains(sites, site)
	})
	if len(sites) == 0 || len(sites) != len(settings.DataSites) {
		return nil, rpc.Errorf(rpc.Invalid, "data sites are %q, expected one or both of %q", sites, settings.ConfiguredDataSites)
	}
	return []*clusterpb.Row{newSettingsRow(settings)}, nil
}

func createBucket(m *Map, id uint64, request *clusterpb.Bucket) ([]*clusterpb.Row, error) {
	switch {
	case request.Name == "" || len(request.Name) > maxBucketNameLength:
		return nil, rpc.Errorf(rpc.Invalid, "bucket name has %d bytes, expected 1 to %d", len(request.Name), maxBucketNameLength)
	case m.bucketsByName[request.Name] != nil:
		return nil, rpc.Errorf(rpc.Conflict, "bucket %q already exists", request.Name)
	case m.users[request.OwnerId] == nil:
		return nil, rpc.Errorf(rpc.Denied, "owner %d of bucket %q does not exist", request.OwnerId, request.Name)
	case len(m.buckets) >= MaxBucketCount:
		return nil, rpc.Errorf(rpc.Invalid, "the cluster has reached its limit of %d buckets", MaxBucketCount)
	}
	bucket := proto.CloneOf(request)
	bucket.Id, bucket.Generation, bucket.CopiesPerSite = id, firstBucketGeneration, 1
	return []*clusterpb.Row{newBucketRow(bucket)}, nil
}

func updateBucket(m *Map, id uint64, update func(*clusterpb.Bucket)) ([]*clusterpb.Row, error) {
	if m.buckets[id] == nil {
		return nil, rpc.Errorf(rpc.Absent, "bucket %d does not exist", id)
	}
	bucket := proto.CloneOf(m.buckets[id])
	update(bucket)
	return []*clusterpb.Row{newBucketRow(bucket)}, nil
}

// finishBucketDeletion succeeds for an absent bucket: a concurrent deletion has removed it.
func finishBucketDeletion(m *Map, request *clusterpb.BucketGeneration) ([]*clusterpb.Row, error) {
	bucket := m.buckets[request.Id]
	switch {
	case bucket == nil:
		return nil, nil
	case bucket.Generation != request.Generation || !bucket.Deleting:
		return nil, rpc.Errorf(rpc.Conflict, "bucket %q is not being deleted at generation %d", bucket.Name, request.Generation)
	}
	return append(deleteGrantsOf(m, bucket.Id), markDeleted(newBucketRow(bucket))), nil
}

func cancelBucketDeletion(m *Map, request *clusterpb.BucketGeneration) ([]*clusterpb.Row, error) {
	if bucket := m.buckets[request.Id]; bucket == nil || bucket.Generation != request.Generation {
		return nil, nil
	}
	return updateBucket(m, request.Id, func(bucket *clusterpb.Bucket) {
		bucket.Deleting = false
		bucket.Generation++
	})
}

func setCopiesPerSite(m *Map, id uint64, count uint32) ([]*clusterpb.Row, error) {
	if count < 1 || count > MaxCopiesPerSite {
		return nil, rpc.Errorf(rpc.Invalid, "copies per site is %d, expected 1 to %d", count, MaxCopiesPerSite)
	}
	return updateBucket(m, id, func(bucket *clusterpb.Bucket) { bucket.CopiesPerSite = count })
}

func createUser(m *Map, id uint64, request *clusterpb.CreateUser) ([]*clusterpb.Row, error) {
	name := request.GetUser().GetName()
	if err := validateName("user", name); err != nil {
		return nil, err
	}
	if len(m.users) >= MaxUserCount {
		return nil, rpc.Errorf(rpc.Invalid, "the cluster has reached its limit of %d users", MaxUserCount)
	}
	for _, user := range m.users {
		if user.Name == name {
			return nil, rpc.Errorf(rpc.Conflict, "user %q already exists", name)
		}
	}
	keyRow, err := buildAccessKeyRow(m, id, request.AccessKey)
	if err != nil {
		return nil, err
	}
	return []*clusterpb.Row{newUserRow(&clusterpb.User{Id: id, Name: name, Administrator: request.User.Administrator}), keyRow}, nil
}

func deleteUser(m *Map, id uint64) ([]*clusterpb.Row, error) {
	user := m.users[id]
	if user == nil {
		return nil, rpc.Errorf(rpc.Absent, "user %d does not exist", id)
	}
	for _, bucket := range m.ListBuckets() {
		if bucket.OwnerId == id {
			return nil, rpc.Errorf(rpc.Conflict, "user %q still owns bucket %q; delete the user's buckets, or name a new owner for them", user.Name, bucket.Name)
		}
	}
	rows, err := deleteAccessKeys(m, m.ListAccessKeys(id))
	if err != nil {
		return nil, err
	}
	return append(append(rows, deleteUserAccess(m, id)...), markDeleted(newUserRow(user))), nil
}

func buildAccessKeyRow(m *Map, userID uint64, key *clusterpb.AccessKey) (*clusterpb.Row, error) {
	if m.accessKeys[key.GetId()] != nil {
		return nil, rpc.Errorf(rpc.Conflict, "access key %q already exists", key.GetId())
	}
	return newAccessKeyRow(&clusterpb.AccessKey{
		Id: key.GetId(), Secret: key.GetSecret(), SealedSecret: key.GetSealedSecret(), UserId: userID,
		CreatedUnixMs: key.GetCreatedUnixMs(), IsReadOnly: key.GetIsReadOnly(),
	}), nil
}

func addAccessKey(m *Map, key *clusterpb.AccessKey) ([]*clusterpb.Row, error) {
	user := m.users[key.UserId]
	if user == nil {
		return nil, rpc.Errorf(rpc.Absent, "user %d does not exist", key.UserId)
	}
	if len(m.ListAccessKeys(user.Id)) >= MaxAccessKeysPerUser {
		return nil, rpc.Errorf(rpc.Invalid, "user %q has reached the limit of %d access keys", user.Name, MaxAccessKeysPerUser)
	}
	row, err := buildAccessKeyRow(m, user.Id, key)
	if err != nil {
		return nil, err
	}
	return []*clusterpb.Row{row}, nil
}

// deleteAccessKeys refuses to leave the cluster without an administrator's key that can change it. The rows carry no secret.
func deleteAccessKeys(m *Map, keys []*clusterpb.AccessKey) ([]*clusterpb.Row, error) {
	var rows []*clusterpb.Row
	for _, key := range keys {
		rows = append(rows, markDeleted(newAccessKeyRow(&clusterpb.AccessKey{Id: key.Id})))
	}
	for _, key := range m.accessKeys {
		if m.canAdminister(key) && !slices.Contains(keys, key) {
			return rows, nil
		}
	}
	return nil, rpc.Errorf(rpc.Conflict, "the cluster would have no administrator access key left")
}
