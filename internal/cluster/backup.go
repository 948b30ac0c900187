package cluster

// A backup or an old replica of the map may predate a site's removal or return, a revocation, or a change of a bucket. The gateway that restores it
// sends what it knows, and the backup is amended before it becomes the map, so no node acts on the outdated rows.
// A gateway saves that knowledge, without the secret keys, because it may restart between the loss and the restore.

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"google.golang.org/protobuf/proto"

	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
	"github.com/mobula-store/mobula/internal/format"
	"github.com/mobula-store/mobula/internal/rpc"
	"github.com/mobula-store/mobula/internal/wait"
)

// knownMapSaveInterval is the shortest time between two saves of a gateway's map.
const knownMapSaveInterval = 200 * time.Millisecond

// listRemovedNodeRows omits the metadata nodes, to which the groups of an older map may still be assigned.
func (m *Map) listRemovedNodeRows() (rows []*clusterpb.Row) {
	for _, node := range m.nodes {
		if node.State == clusterpb.NodeState_NODE_STATE_REMOVED && !node.HasRole(clusterpb.Role_ROLE_METADATA) {
			rows = append(rows, newNodeRow(node))
		}
	}
	return rows
}

// listStorageNodeRows omits the removed nodes.
func (m *Map) listStorageNodeRows() (rows []*clusterpb.Row) {
	for _, node := range m.nodes {
		if node.State != clusterpb.NodeState_NODE_STATE_REMOVED && node.HasRole(clusterpb.Role_ROLE_STORAGE) {
			rows = append(rows, newNodeRow(node))
		}
	}
	return rows
}

// listAmendingRows returns the keys, groups, grants, buckets, removed nodes and storage nodes.
func (m *Map) listAmendingRows() []*clusterpb.Row {
	rows := append(m.listRemovedNodeRows(), m.listStorageNodeRows()...)
	for _, key := range m.accessKeys {
		rows = append(rows, newAccessKeyRow(key))
	}
	for _, group := range m.userGroups {
		rows = append(rows, newUserGroupRow(group))
	}
	for _, grant := range m.listAllGrants() {
		rows = append(rows, newGrantRow(grant))
	}
	for _, bucket := range m.buckets {
		bucket = proto.CloneOf(bucket)
		bucket.LifecycleRules, bucket.LifecycleDigest = nil, computeLifecycleDigest(bucket)
		rows = append(rows, newBucketRow(bucket))
	}
	return rows
}

// computeLifecycleDigest returns nil for a bucket that has neither rules nor their digest.
func computeLifecycleDigest(bucket *clusterpb.Bucket) []byte {
	if len(bucket.LifecycleRules) == 0 {
		return bucket.LifecycleDigest
	}
	encoded, _ := (&clusterpb.Bucket{LifecycleRules: bucket.LifecycleRules}).MarshalVT() // The message has no field that can fail.
	digest := sha256.Sum256(encoded)
	return digest[:]
}

// runKnownMapSaves never replaces the file with an older map, such as that of a rolled-back replica.
func (m *Member) runKnownMapSaves() {
	if m.knownMapPath == "" || !m.self.HasRole(clusterpb.Role_ROLE_GATEWAY) {
		return
	}
	savedVersion := readDeltaFile(m.knownMapPath).GetVersion()
	for m.WaitUntil(m.ctx, func() bool { return m.GetMap().version > savedVersion }) {
		current := m.GetMap()
		rows := append(current.listAmendingRows(), newSettingsRow(current.settings))
		for index, row := range rows {
			if key := row.GetAccessKey(); key != nil {
				rows[index] = newAccessKeyRow(&clusterpb.AccessKey{Id: key.Id, UserId: key.UserId, IsSuspended: key.IsSuspended, IsVerified: key.IsVerified})
			}
		}
		if err := writeDeltaFile(m.knownMapPath, &clusterpb.MapDelta{Version: current.version, Rows: rows}); err != nil {
			m.logger.Debug("saving the known map failed", "error", err)
		} else {
			savedVersion = current.version
		}
		if wait.Sleep(m.ctx, knownMapSaveInterval) != nil {
			return
		}
	}
}

// GetKnownMap returns the cached map or, if that is older, the one that this gateway has saved.
func (m *Member) GetKnownMap() *Map {
	if saved := readDeltaFile(m.knownMapPath); saved.GetVersion() > m.GetMap().version {
		return new(Map).applyRows(saved.Version, saved.Rows)
	}
	return m.GetMap()
}

// MergeKnownRows returns the topology of m and the other rows of known, for BackupAmendment.Known.
func (m *Map) MergeKnownRows(known *Map) *clusterpb.MapDelta {
	// The epoch describes the rows of known.
	settings := proto.CloneOf(m.settings)
	settings.RecoveryVersion = known.settings.GetRecoveryVersion()
	rows := append(m.buildTopologyDelta().Rows, newSettingsRow(settings))
	for _, row := range rows {
		row.Version = m.topologyVersion
	}
	// A node with both roles has two rows, and that of the topology prevails.
	return &clusterpb.MapDelta{Version: known.version, Rows: append(known.listAmendingRows(), rows...)}
}

func (m *Map) listAllGrants() []*clusterpb.Grant {
	return m.ListGrants(func(_, _ uint64) bool { return true })
}

// amendBackup is the control group's consensus.GroupConfig.PrepareBackup.
func amendBackup(batch *pebble.Batch, encoded []byte) error {
	machine := newStateMachine(func() {})
	if err := machine.Load(batch); err != nil {
		return err
	}
	amendment := &clusterpb.BackupAmendment{}
	if err := amendment.UnmarshalVT(encoded); err != nil {
		return err
	}
	return machine.amendMap(batch, encoded, max(format.GetActive(), amendment.ActiveVersion))
}

// EncodeAmendmentCommand returns the command that applies amendment to a control group which continues from an old replica.
func EncodeAmendmentCommand(amendment *clusterpb.BackupAmendment) ([]byte, error) {
	amendment = proto.CloneOf(amendment)
	for _, row := range amendment.Known.GetRows() {
		if row.GetBucket() != nil && amendment.KeepsLaterBuckets {
			amendment.KnownBuckets = append(amendment.KnownBuckets, row)
		}
	}
	encoded, err := amendment.MarshalVT()
	if err != nil {
		return nil, err
	}
	return (&clusterpb.Command{FormatVersion: format.GetActive(), Operation: &clusterpb.Command_AmendMap{AmendMap: encoded}}).MarshalVT()
}

// amendMap leaves an empty map empty, and saves the nodes and the topology for its initial rows. The order of its rows varies, but not their result.
func (s *stateMachine) amendMap(batch *pebble.Batch, encoded []byte, commandVersion uint32) error {
	amendment := &clusterpb.BackupAmendment{}
	if err := amendment.UnmarshalVT(encoded); err != nil {
		return err
	}
	if s.working.version == 0 {
		return saveAmendment(batch, amendment)
	}
	if amendment.Known == nil {
		return s.amendAccess(batch, amendment)
	}
	saved, known := s.working, new(Map).applyRows(amendment.Known.GetVersion(), amendment.Known.GetRows())
	rows := slices.Concat(listSiteChanges(saved, known, commandVersion), listRevocations(saved, known), listBucketChanges(saved, known), listNodeRemovals(saved, known), listLaterStorageNodes(saved, known))
	if commandVersion < format.Version4 {
		rows = keepAdministratorKeys(rows, saved, known)
	}
	if amendment.KeepsLaterBuckets {
		rows = append(rows, listLaterBuckets(saved.applyRows(saved.version, rows), known)...)
	}
	if commandVersion >= format.Version5 {
		rows = append(rows, listFinalization(saved.applyRows(saved.version, rows), commandVersion)...)
	}
	if err := s.writeRows(batch, saved.version, rows); err != nil {
		return err
	}
	return s.amendAccess(batch, amendment)
}

// listFinalization repeats a later finalization, because the nodes and the shards cannot return to an earlier format.
func listFinalization(saved *Map, activeVersion uint32) []*clusterpb.Row {
	if saved.GetActiveVersion() >= activeVersion {
		return nil
	}
	settings := proto.CloneOf(saved.settings)
	settings.ActiveVersion = activeVersion
	return []*clusterpb.Row{newSettingsRow(settings)}
}

// listNodeRemovals returns the removed nodes of known, unless saved has them as metadata nodes.
func listNodeRemovals(saved, known *Map) []*clusterpb.Row {
	return slices.DeleteFunc(known.listRemovedNodeRows(), func(row *clusterpb.Row) bool {
		return saved.GetNode(rpc.NodeID(row.GetNode().Id)).HasRole(clusterpb.Role_ROLE_METADATA)
	})
}

// listLaterStorageNodes returns the storage nodes that saved lacks. They hold copies, and may be down.
func listLaterStorageNodes(saved, known *Map) []*clusterpb.Row {
	return slices.DeleteFunc(known.listStorageNodeRows(), func(row *clusterpb.Row) bool { return saved.GetNode(rpc.NodeID(row.GetNode().Id)) != nil })
}

// isSuccessorOf reports whether m has every change of earlier. In another epoch, a row may be absent because it was lost.
func (m *Map) isSuccessorOf(earlier *Map) bool {
	return m.version >= earlier.version && m.settings.GetRecoveryVersion() == earlier.settings.GetRecoveryVersion()
}

// listBucketChanges returns the buckets of saved with no setting that would delete what known keeps.
// A bucket's lifecycle rules are disabled unless known shows that they have not changed.
func listBucketChanges(saved, known *Map) (rows []*clusterpb.Row) {
	for id, bucket := range saved.buckets {
		bucket, current := proto.CloneOf(bucket), known.buckets[id]
		if current == nil || known.version < saved.version {
			current = &clusterpb.Bucket{}
		}
		isUnchanged := slices.Equal(computeLifecycleDigest(bucket), computeLifecycleDigest(current))
		for _, rule := range bucket.LifecycleRules {
			rule.Enabled = rule.Enabled && isUnchanged
		}
		if bucket.Versioning != clusterpb.Versioning_VERSIONING_ENABLED && current.Versioning != clusterpb.Versioning_VERSIONING_NEVER_ENABLED {
			bucket.Versioning = current.Versioning
		}
		if current.ObjectLock != nil {
			bucket.ObjectLock = current.ObjectLock
		}
		bucket.CopiesPerSite = max(bucket.CopiesPerSite, current.CopiesPerSite)
		rows = append(rows, newBucketRow(bucket))
	}
	return rows
}

// listLaterBuckets returns the buckets that were created after saved. One whose owner saved lacks goes to an administrator.
func listLaterBuckets(saved, known *Map) (rows []*clusterpb.Row) {
	users := saved.ListUsers()
	for id, bucket := range known.buckets {
		if id <= computeID(saved.version) {
			continue
		}
		// A restored shard may still have records of the deleted bucket of that name.
		if deleted := proto.CloneOf(saved.GetBucket(bucket.Name)); deleted != nil {
			deleted.Name = fmt.Sprint("deleted-", deleted.Id)
			rows = append(rows, newBucketRow(deleted))
		}
		bucket = proto.CloneOf(bucket)
		bucket.LifecycleDigest = nil
		for _, user := range users {
			if saved.users[bucket.OwnerId] == nil && user.Administrator {
				bucket.OwnerId = user.Id
			}
		}
		rows = append(rows, newBucketRow(bucket))
	}
	return rows
}

// listSiteChanges returns the topology of known if that is later, because the hosts of saved's replicas may be gone.
// A later drain is undone unless a site has been removed or added.
func listSiteChanges(saved, known *Map, commandVersion uint32) []*clusterpb.Row {
	hasSameSites := slices.Equal(known.GetDataSites(), saved.GetDataSites()) && known.GetJoiningSite() == saved.GetJoiningSite() && known.GetLastJoiningSite() == saved.GetLastJoiningSite()
	if known.topologyVersion <= saved.topologyVersion {
		return nil
	}
	settings := proto.CloneOf(saved.settings)
	settings.DataSites, settings.JoiningSite = known.GetDataSites(), known.GetJoiningSite()
	settings.LastJoiningSite = cmp.Or(known.GetLastJoiningSite(), saved.GetLastJoiningSite())
	if commandVersion >= format.Version5 {
		settings.IsRemovalTemporary = known.IsRemovalTemporary()
	}
	// A restored shard may have no copies in a site that has returned since, so that site is scanned again.
	for _, site := range settings.DataSites {
		if len(settings.DataSites) > 1 && settings.JoiningSite == "" && (site == saved.GetJoiningSite() || !slices.Contains(saved.GetDataSites(), site)) {
			settings.JoiningSite = site
		}
	}
	rows := known.applyRows(known.version, []*clusterpb.Row{newSettingsRow(settings)}).buildTopologyDelta().Rows
	for index, row := range rows {
		if earlier := saved.GetNode(rpc.NodeID(row.GetNode().GetId())); hasSameSites && earlier != nil && earlier.State != clusterpb.NodeState_NODE_STATE_REMOVED {
			node := proto.CloneOf(row.GetNode())
			node.State = earlier.State
			rows[index] = newNodeRow(node)
		}
	}
	return rows
}

// listRevocations returns the rows that give the users of saved their keys in known, and no grant or group that known denies.
func listRevocations(saved, known *Map) (rows []*clusterpb.Row) {
	if !known.isSuccessorOf(saved) {
		return nil
	}
	rows = listKeyChanges(saved, known)
	for _, grant := range slices.DeleteFunc(saved.listAllGrants(), known.containsGrant) {
		rows = append(rows, markDeleted(newGrantRow(grant)))
	}
	for _, grant := range known.listAllGrants() {
		if !grant.Write && saved.containsGrant(grant) {
			rows = append(rows, newGrantRow(grant))
		}
	}
	for _, group := range saved.userGroups {
		group = proto.CloneOf(group)
		group.MemberIds = slices.DeleteFunc(group.MemberIds, func(id uint64) bool { return !known.IsGrantee(id, group.Id) })
		rows = append(rows, newUserGroupRow(group))
	}
	return rows
}

// listKeyChanges gives the users of saved their keys in known. A gateway that has restarted lacks the secrets of the later ones.
func listKeyChanges(saved, known *Map) (rows []*clusterpb.Row) {
	for _, key := range known.accessKeys {
		if saved.users[key.UserId] != nil && (key.Secret != "" || key.SealedSecret != nil) {
			rows = append(rows, newAccessKeyRow(key))
		}
	}
	for id, key := range saved.accessKeys {
		if known.accessKeys[id] == nil {
			rows = append(rows, markDeleted(newAccessKeyRow(key)))
		}
	}
	return rows
}
