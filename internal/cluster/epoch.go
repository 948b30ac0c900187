package cluster

// A forced recovery or a restore may have discarded commands whose effects members and shards have seen. So the
// map continues at a version beyond any of an earlier epoch. Bucket and user IDs, bucket generations and the
// placement epoch derive from the version, and so are never reused and pass every fence of the lost history.

import (
	"context"
	"encoding/binary"
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"google.golang.org/protobuf/proto"

	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
)

// epochKey holds the first version of an epoch that began with an empty map.
const epochKey = "e"

// knownNodesKey holds what a restore knew of the nodes and the topology, until an empty map gets its initial rows.
const knownNodesKey = "k"

// accessAmendmentKey holds the rest of that amendment, since format version 4.
const accessAmendmentKey = "K"

func saveAmendment(batch *pebble.Batch, amendment *clusterpb.BackupAmendment) error {
	rows := slices.DeleteFunc(amendment.Known.GetRows(), func(row *clusterpb.Row) bool { return row.GetNode() == nil && !isTopologyRow(row) })
	encoded, err := (&clusterpb.MapDelta{Rows: rows}).MarshalVT()
	if err != nil {
		return err
	}
	if err := batch.Set([]byte(knownNodesKey), encoded, nil); err != nil || !amendment.SuspendsKeys {
		return err
	}
	amendment.Known = nil
	if encoded, err = amendment.MarshalVT(); err != nil {
		return err
	}
	return batch.Set([]byte(accessAmendmentKey), encoded, nil)
}

// loadSavedAmendment returns nil unless a restore has continued an empty map.
func loadSavedAmendment(reader pebble.Reader) (*clusterpb.BackupAmendment, error) {
	encoded, exists, err := getValue(reader, []byte(accessAmendmentKey))
	if err != nil || !exists {
		return nil, err
	}
	amendment := &clusterpb.BackupAmendment{}
	return amendment, amendment.UnmarshalVT(encoded)
}

// adaptInitialRows gives the rows of a new cluster the format version and the buckets of a restored one. It precedes
// their command, so that a replica of version 4 applies the same rows.
func adaptInitialRows(rows []*clusterpb.Row, amendment *clusterpb.BackupAmendment, activeVersion uint32) []*clusterpb.Row {
	settings := rows[0].GetSettings()
	settings.ActiveVersion = min(settings.ActiveVersion, max(activeVersion, amendment.ActiveVersion))
	return append(rows, listLaterBuckets(new(Map).applyRows(1, rows), new(Map).applyRows(0, amendment.KnownBuckets))...)
}

// amendInitialRows does nothing unless saveAmendment has run.
func (s *stateMachine) amendInitialRows(batch *pebble.Batch, commandVersion uint32) error {
	encoded, exists, err := getValue(batch, []byte(knownNodesKey))
	if err != nil || !exists {
		return err
	}
	delta := &clusterpb.MapDelta{}
	if err := delta.UnmarshalVT(encoded); err != nil {
		return err
	}
	known := new(Map).applyRows(0, delta.Rows)
	rows := slices.Concat(listSiteChanges(s.working, known, commandVersion), listNodeRemovals(s.working, known), listLaterStorageNodes(s.working, known))
	if err := errors.Join(batch.Delete([]byte(knownNodesKey), nil), s.writeRows(batch, s.working.version, rows)); err != nil {
		return err
	}
	amendment, err := loadSavedAmendment(batch)
	if err != nil || amendment == nil {
		return err
	}
	amendment.Known = delta
	if err := batch.Delete([]byte(accessAmendmentKey), nil); err != nil {
		return err
	}
	return s.amendAccess(batch, amendment)
}

// BeginEpoch implements consensus.EpochObserver.
func (s *stateMachine) BeginEpoch(batch *pebble.Batch, version uint64) error {
	if s.working.version == 0 {
		return batch.Set([]byte(epochKey), encodeNumericKey("", version), nil)
	}
	settings := proto.CloneOf(s.working.settings)
	settings.PlacementEpoch, settings.RecoveryVersion = version, version
	rows := []*clusterpb.Row{newSettingsRow(settings)}
	for _, bucket := range s.working.ListBuckets() {
		bucket = proto.CloneOf(bucket)
		bucket.Generation, bucket.Deleting = version, false
		rows = append(rows, newBucketRow(bucket))
	}
	s.skippedVersions = true
	return s.writeRows(batch, version, rows)
}

// installInitialRows creates the map, and returns the version of the command that does so.
func (s *stateMachine) installInitialRows(batch *pebble.Batch, rows []*clusterpb.Row, commandVersion uint32) (version uint64, err error) {
	if err := s.writeRows(batch, 1, rows); err != nil {
		return 0, err
	}
	value, exists, err := getValue(batch, []byte(epochKey))
	if err != nil || !exists {
		return 1, err
	}
	if err := s.amendInitialRows(batch, commandVersion); err != nil {
		return 0, err
	}
	version = binary.BigEndian.Uint64(value)
	return version, s.BeginEpoch(batch, version)
}

// computeID returns the ID of what the command at version creates.
func computeID(version uint64) uint64 { return version + max(IntermediateBucketID, AdministratorID) }

// maxSkippedIDDistance exceeds the commands of an unnoticed rollback. It excludes the IDs of intermediate buckets.
const maxSkippedIDDistance = 4096

// SkipIDs commits empty commands until no later command can create one of usedIDs. Unless the map was rolled back, it commits none.
func (m *Member) SkipIDs(ctx context.Context, usedIDs []uint64) error {
	isAhead := func(id uint64) bool {
		lastID := computeID(m.GetMap().version)
		return id > lastID && id-lastID <= maxSkippedIDDistance
	}
	if !slices.ContainsFunc(usedIDs, isAhead) {
		return nil
	}
	_, err := m.RefreshMap(ctx)
	for err == nil && slices.ContainsFunc(usedIDs, isAhead) {
		err = m.execute(ctx, &clusterpb.Command{})
	}
	return err
}

// GetInitialAdministrator returns the key that creating the map installs, or nil if this node lacks its file.
func (m *Member) GetInitialAdministrator() *Credentials { return m.config.Administrator }
