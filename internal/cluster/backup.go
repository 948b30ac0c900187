package cluster

// A backup of the map may predate a site's removal or return, or a revocation. The gateway that restores it sends what it
// knows, and the backup is amended before it becomes the map, so no node acts on the outdated rows.

import (
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"google.golang.org/protobuf/proto"

	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
)

// EncodeBackupAmendment returns the topology, keys, groups and grants of m, for amendBackup.
func (m *Map) EncodeBackupAmendment() ([]byte, error) {
	delta := &clusterpb.MapDelta{Version: m.version, Rows: m.buildTopologyDelta().Rows}
	for _, row := range delta.Rows {
		row.Version = m.topologyVersion
	}
	for _, key := range m.accessKeys {
		delta.Rows = append(delta.Rows, newAccessKeyRow(key))
	}
	for _, group := range m.userGroups {
		delta.Rows = append(delta.Rows, newUserGroupRow(group))
	}
	for _, grant := range m.listAllGrants() {
		delta.Rows = append(delta.Rows, newGrantRow(grant))
	}
	return delta.MarshalVT()
}

func (m *Map) listAllGrants() []*clusterpb.Grant {
	return m.ListGrants(func(_, _ uint64) bool { return true })
}

// amendBackup is the control group's consensus.GroupConfig.PrepareBackup.
func amendBackup(batch *pebble.Batch, amendment []byte) error {
	delta, machine := &clusterpb.MapDelta{}, newStateMachine(func() {})
	if err := delta.UnmarshalVT(amendment); err != nil {
		return err
	}
	if err := machine.Load(batch); err != nil {
		return err
	}
	saved, known := machine.working, new(Map).applyRows(delta.Version, delta.Rows)
	return machine.writeRows(batch, saved.version, slices.Concat(listSiteChanges(saved, known), listRevocations(saved, known)))
}

// listSiteChanges returns the topology of known if a site has been removed or added since saved.
func listSiteChanges(saved, known *Map) []*clusterpb.Row {
	if known.topologyVersion <= saved.topologyVersion || slices.Equal(known.GetDataSites(), saved.GetDataSites()) && known.GetJoiningSite() == saved.GetJoiningSite() {
		return nil
	}
	settings := proto.CloneOf(saved.settings)
	settings.DataSites, settings.JoiningSite = known.GetDataSites(), known.GetJoiningSite()
	// A restored shard may have no copies in a site that has returned since, so that site is scanned again.
	for _, site := range settings.DataSites {
		if len(settings.DataSites) > 1 && settings.JoiningSite == "" && (site == saved.GetJoiningSite() || !slices.Contains(saved.GetDataSites(), site)) {
			settings.JoiningSite = site
		}
	}
	return known.applyRows(known.version, []*clusterpb.Row{newSettingsRow(settings)}).buildTopologyDelta().Rows
}

// listRevocations returns the rows that give the users of saved their keys in known, and no grant or group that known denies.
func listRevocations(saved, known *Map) (rows []*clusterpb.Row) {
	// In another epoch, a row may be absent because it was lost.
	if known.version <= saved.version || known.settings.GetRecoveryVersion() != saved.settings.GetRecoveryVersion() {
		return nil
	}
	hasAdministratorKey := false
	for _, key := range known.accessKeys {
		if user := saved.users[key.UserId]; user != nil {
			rows, hasAdministratorKey = append(rows, newAccessKeyRow(key)), hasAdministratorKey || user.Administrator
		}
	}
	for id, key := range saved.accessKeys {
		if known.accessKeys[id] == nil && (hasAdministratorKey || !saved.users[key.UserId].GetAdministrator()) {
			rows = append(rows, markDeleted(newAccessKeyRow(key)))
		}
	}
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
