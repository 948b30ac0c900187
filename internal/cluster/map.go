package cluster

import (
	"cmp"
	"maps"
	"slices"

	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
	"github.com/mobula-store/mobula/internal/consensus"
	"github.com/mobula-store/mobula/internal/rpc"
)

// ControlGroup holds the cluster map.
const ControlGroup consensus.GroupID = 0

// GetShardGroup returns the Raft group of a metadata shard.
func GetShardGroup(shard uint32) consensus.GroupID { return consensus.GroupID(shard + 1) }

// GetShard is the inverse of GetShardGroup.
func GetShard(group consensus.GroupID) (shard uint32, isShard bool) {
	return uint32(group) - 1, group != ControlGroup
}

// Map is an immutable version of the control group's rows. Getters return nil for an
// absent row, and callers must not modify a result. Users, keys, grants and quotas are
// present on gateways and schedulers only.
type Map struct {
	version uint64
	// topologyVersion is the version of the last change to the settings, a group or a metadata node.
	topologyVersion uint64
	settings        *clusterpb.Settings
	groups          map[consensus.GroupID]groupMembers
	// leaders is derived from the other topology rows.
	leaders       map[consensus.GroupID]rpc.NodeID
	nodes         map[rpc.NodeID]*clusterpb.Node
	nodesByRole   map[clusterpb.Role][]*clusterpb.Node
	users         map[uint64]*clusterpb.User
	accessKeys    map[string]*clusterpb.AccessKey
	buckets       map[uint64]*clusterpb.Bucket
	bucketsByName map[string]*clusterpb.Bucket
	// operatorSettings are by name.
	operatorSettings map[string]*clusterpb.OperatorSetting
	accessTables
}

type groupMembers struct{ initialVoters, replicas []rpc.NodeID }

// GetVersion returns the number of commands that the map includes. Version 0 is the static configuration.
func (m *Map) GetVersion() uint64 { return m.version }

// GetClusterID returns the ID that `mobula init` generated.
func (m *Map) GetClusterID() string { return m.settings.GetClusterId() }

// GetShardCount returns the number of metadata shards, which never changes.
func (m *Map) GetShardCount() uint32 { return m.settings.GetShardCount() }

// GetDataSites returns the sites that hold copies: two, or one after a site removal.
func (m *Map) GetDataSites() []string { return m.settings.GetDataSites() }

// GetWitnessSite returns the site that holds metadata only.
func (m *Map) GetWitnessSite() string { return m.settings.GetWitnessSite() }

// GetReplicas returns the nodes that are assigned a replica of group.
func (m *Map) GetReplicas(group consensus.GroupID) []rpc.NodeID { return m.groups[group].replicas }

// GetInitialVoters returns the membership of group at the creation of the cluster.
func (m *Map) GetInitialVoters(group consensus.GroupID) []rpc.NodeID {
	return m.groups[group].initialVoters
}

// GetNode returns a node in any state.
func (m *Map) GetNode(id rpc.NodeID) *clusterpb.Node { return m.nodes[id] }

// ListNodes returns the nodes that have role and are not removed, in name order.
// ROLE_UNSPECIFIED lists all nodes, the removed ones included.
func (m *Map) ListNodes(role clusterpb.Role) []*clusterpb.Node { return m.nodesByRole[role] }

// GetBucket returns a user's bucket.
func (m *Map) GetBucket(name string) *clusterpb.Bucket { return m.bucketsByName[name] }

// GetBucketByID returns a user's bucket, an intermediate bucket or an image bucket.
func (m *Map) GetBucketByID(id uint64) *clusterpb.Bucket {
	if IsIntermediateBucket(id) {
		return NewIntermediateBucket(id)
	}
	if IsImageBucket(id) {
		return NewImageBucket(id)
	}
	return m.buckets[id]
}

// ListBuckets returns the users' buckets in name order.
func (m *Map) ListBuckets() []*clusterpb.Bucket { return sortByName(m.buckets) }

// ListBucketsWithSecondCopies returns those with more than one copy in each site, in name order.
func (m *Map) ListBucketsWithSecondCopies() []*clusterpb.Bucket {
	selected := map[uint64]*clusterpb.Bucket{}
	for _, bucket := range m.buckets {
		if bucket.CopiesPerSite > 1 {
			selected[bucket.Id] = bucket
		}
	}
	return sortByName(selected)
}

// GetUser returns a user.
func (m *Map) GetUser(id uint64) *clusterpb.User { return m.users[id] }

// ListUsers returns the users in name order.
func (m *Map) ListUsers() []*clusterpb.User { return sortByName(m.users) }

// GetAccessKey returns an access key that has not been revoked.
func (m *Map) GetAccessKey(id string) *clusterpb.AccessKey { return m.accessKeys[id] }

// ListAccessKeys returns a user's access keys in ID order.
func (m *Map) ListAccessKeys(userID uint64) []*clusterpb.AccessKey {
	var keys []*clusterpb.AccessKey
	for _, key := range m.accessKeys {
		if key.UserId == userID {
			keys = append(keys, key)
		}
	}
	slices.SortFunc(keys, func(a, b *clusterpb.AccessKey) int { return cmp.Compare(a.Id, b.Id) })
	return keys
}

func sortByName[Key comparable, Value interface{ GetName() string }](table map[Key]Value) []Value {
	return slices.SortedFunc(maps.Values(table), func(a, b Value) int { return cmp.Compare(a.GetName(), b.GetName()) })
}

// tableWriter clones a table before its first modification.
type tableWriter[Key comparable, Value any] struct {
	table    *map[Key]Value
	modified bool
}

func newTableWriter[Key comparable, Value any](table *map[Key]Value) tableWriter[Key, Value] {
	return tableWriter[Key, Value]{table: table}
}

func (w *tableWriter[Key, Value]) write(key Key, value Value, deleted bool) {
	if !w.modified {
		w.modified = true
		if *w.table = maps.Clone(*w.table); *w.table == nil {
			*w.table = map[Key]Value{}
		}
	}
	if deleted {
		delete(*w.table, key)
	} else {
		(*w.table)[key] = value
	}
}

// applyRows returns the map at version, with rows applied in order. It shares the unchanged tables with m.
func (m *Map) applyRows(version uint64, rows []*clusterpb.Row) *Map {
	next := *m
	next.version = version
	groups, nodes := newTableWriter(&next.groups), newTableWriter(&next.nodes)
	users, accessKeys := newTableWriter(&next.users), newTableWriter(&next.accessKeys)
	buckets, bucketsByName := newTableWriter(&next.buckets), newTableWriter(&next.bucketsByName)
	operatorSettings := newTableWriter(&next.operatorSettings)
	for _, row := range rows {
		if isTopologyRow(row) {
			next.topologyVersion = max(next.topologyVersion, row.Version)
		}
		switch value := row.Value.(type) {
		case *clusterpb.Row_Settings:
			next.settings = value.Settings
		case *clusterpb.Row_Group:
			members := groupMembers{rpc.ConvertIDs[rpc.NodeID](value.Group.InitialVoters), rpc.ConvertIDs[rpc.NodeID](value.Group.Replicas)}
			groups.write(consensus.GroupID(value.Group.Id), members, row.Deleted)
		case *clusterpb.Row_Node:
			nodes.write(rpc.NodeID(value.Node.Id), value.Node, row.Deleted)
		case *clusterpb.Row_User:
			users.write(value.User.Id, value.User, row.Deleted)
		case *clusterpb.Row_AccessKey:
			accessKeys.write(value.AccessKey.Id, value.AccessKey, row.Deleted)
		case *clusterpb.Row_OperatorSetting:
			operatorSettings.write(value.OperatorSetting.Name, value.OperatorSetting, row.Deleted)
		case *clusterpb.Row_Bucket:
			buckets.write(value.Bucket.Id, value.Bucket, row.Deleted)
			bucketsByName.write(value.Bucket.Name, value.Bucket, row.Deleted)
		}
	}
	next.applyAccessRows(rows)
	if nodes.modified {
		next.nodesByRole = indexNodesByRole(next.nodes)
	}
	if slices.ContainsFunc(rows, isTopologyRow) {
		next.leaders = next.assignLeaders()
	}
	return &next
}

// applyDelta returns m unless delta leads to a newer version. The delta must start at or before m's version.
func (m *Map) applyDelta(delta *clusterpb.MapDelta) *Map {
	switch {
	case delta.GetVersion() <= m.version:
		return m
	case delta.Full:
		return new(Map).applyRows(delta.Version, delta.Rows)
	default:
		return m.applyRows(delta.Version, delta.Rows)
	}
}

func indexNodesByRole(nodes map[rpc.NodeID]*clusterpb.Node) map[clusterpb.Role][]*clusterpb.Node {
	all := sortByName(nodes)
	index := map[clusterpb.Role][]*clusterpb.Node{clusterpb.Role_ROLE_UNSPECIFIED: all}
	for _, node := range all {
		if node.State == clusterpb.NodeState_NODE_STATE_REMOVED {
			continue
		}
		for _, role := range node.Roles {
			index[role] = append(index[role], node)
		}
	}
	for role, list := range index {
		index[role] = slices.Clip(list)
	}
	return index
}
