package cluster

import (
	"cmp"
	"context"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
	"github.com/mobula-store/mobula/internal/consensus"
	"github.com/mobula-store/mobula/internal/format"
	"github.com/mobula-store/mobula/internal/rpc"
)

// forcedVersionGap is the number of map versions that a forced topology change skips, so that its
// map supersedes any that the lost replicas have produced. Commands in flight do not expire over it.
const forcedVersionGap = retainedOutcomeCount / 2

// GetTopologyVersion returns the version of the last change to the settings, a group or a metadata node.
func (m *Map) GetTopologyVersion() uint64 { return m.topologyVersion }

// GetPlacementEpoch returns the version of the last change to the data sites, a node's state or a bucket's copy count.
func (m *Map) GetPlacementEpoch() uint64 { return m.settings.GetPlacementEpoch() }

// GetConfiguredDataSites returns both data sites, removed or not.
func (m *Map) GetConfiguredDataSites() []string { return m.settings.GetConfiguredDataSites() }

// GetJoiningSite returns the site that is being restored, or "". It may already be a data site.
func (m *Map) GetJoiningSite() string { return m.settings.GetJoiningSite() }

// GetLastJoiningSite returns the site that is joining or has joined last, or "".
func (m *Map) GetLastJoiningSite() string {
	return cmp.Or(m.GetJoiningSite(), m.settings.GetLastJoiningSite())
}

// GetSiteJoinVersion identifies the return of a site that is a data site and still joins. A check of its copies holds
// only under the same value. It is 0 without such a site, and if the return has begun under format version 4.
func (m *Map) GetSiteJoinVersion() uint64 {
	if m.settings.GetSiteJoinVersion() == 0 || !slices.Contains(m.GetDataSites(), m.GetJoiningSite()) {
		return 0
	}
	return max(m.settings.SiteJoinVersion, m.settings.RecoveryVersion)
}

// GetSiteReturnGenerationSum returns the sum of the shards' recovery generations at the last completed return of a site.
func (m *Map) GetSiteReturnGenerationSum() uint64 { return m.settings.GetSiteReturnGenerationSum() }

// ListGroups returns the control group and the shards' groups.
func (m *Map) ListGroups() []consensus.GroupID {
	groups := []consensus.GroupID{ControlGroup}
	for shard := range m.GetShardCount() {
		groups = append(groups, GetShardGroup(shard))
	}
	return groups
}

// AcceptsCopies reports whether a node is active and in a data site.
func (m *Map) AcceptsCopies(id rpc.NodeID) bool {
	node := m.nodes[id]
	return node != nil && node.State == clusterpb.NodeState_NODE_STATE_ACTIVE && slices.Contains(m.GetDataSites(), node.Site)
}

// isTopologyRow selects the rows that a node needs to find the Raft groups.
func isTopologyRow(row *clusterpb.Row) bool {
	return row.GetSettings() != nil || row.GetGroup() != nil || row.GetNode().HasRole(clusterpb.Role_ROLE_METADATA)
}

// advancePlacementEpoch returns the rows of command, with a new placement epoch if they change where copies may be placed.
func advancePlacementEpoch(m *Map, version uint64, command *clusterpb.Command, rows []*clusterpb.Row) []*clusterpb.Row {
	if len(rows) == 0 {
		return rows
	}
	if settings := rows[0].GetSettings(); settings != nil {
		if !slices.Equal(settings.DataSites, m.GetDataSites()) || command.GetChangeTopology().GetForced() {
			settings.PlacementEpoch = version
		}
	} else if command.GetSetNodeState() != nil || command.GetSetCopiesPerSite() != nil {
		settings = proto.CloneOf(m.settings)
		settings.PlacementEpoch = version
		rows = append(rows, newSettingsRow(settings))
	}
	return rows
}

// advanceSiteJoinVersion follows advancePlacementEpoch. The state of a node and the copy count of a bucket keep the
// version, because a drain is the remedy for a node that the joining site has lost.
func advanceSiteJoinVersion(m *Map, version uint64, command *clusterpb.Command, rows []*clusterpb.Row) {
	if len(rows) == 0 || rows[0].GetSettings() == nil || command.FormatVersion < format.Version5 {
		return
	}
	switch settings := rows[0].GetSettings(); {
	case settings.JoiningSite == "":
		settings.SiteJoinVersion = 0
	case settings.JoiningSite != m.GetJoiningSite() || settings.PlacementEpoch == version:
		settings.SiteJoinVersion = version
	}
}

func changeTopology(m *Map, change *clusterpb.TopologyChange, formatVersion uint32) ([]*clusterpb.Row, error) {
	if change.BaseTopologyVersion != m.topologyVersion {
		return nil, rpc.Errorf(rpc.Stale, "the topology has version %d, and the change was planned for %d", m.topologyVersion, change.BaseTopologyVersion)
	}
	if change.JoiningSite != "" && !slices.Contains(m.GetConfiguredDataSites(), change.JoiningSite) {
		return nil, rpc.Errorf(rpc.Invalid, "joining site is %q, expected one of %q", change.JoiningSite, m.GetConfiguredDataSites())
	}
	rows, err := setDataSites(m, change.DataSites)
	if err != nil {
		return nil, err
	}
	settings := rows[0].GetSettings()
	if formatVersion >= format.Version3 {
		settings.LastJoiningSite = cmp.Or(change.JoiningSite, m.GetLastJoiningSite())
	}
	settings.JoiningSite = change.JoiningSite
	settings.IsRemovalTemporary = change.IsRemovalTemporary && len(settings.DataSites) == 1
	if change.CompletesSiteReturn {
		settings.SiteReturnRecoveryVersion, settings.SiteReturnPlacementEpoch = settings.RecoveryVersion, settings.PlacementEpoch
		settings.SiteReturnGenerationSum = change.GenerationSum
	}
	next := m.applyRows(m.version, rows)
	for _, group := range change.Groups {
		groupRows, err := setReplicas(next, group)
		if err != nil {
			return nil, err
		}
		rows = append(rows, groupRows...)
	}
	return rows, nil
}

// ChangeTopology applies change with a majority. It fails with Stale if the topology has changed since it was planned.
func (m *Member) ChangeTopology(ctx context.Context, change *clusterpb.TopologyChange) error {
	return m.execute(ctx, &clusterpb.Command{Operation: &clusterpb.Command_ChangeTopology{ChangeTopology: change}})
}
